//! An experiment: busy polling before a sleep, for as many microseconds as a variable gives.

use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

pub static CLIENT_TIME: LazyLock<Duration> = LazyLock::new(|| read_time("BUNTING_POLL_CLIENT"));
pub static COMMIT_TIME: LazyLock<Duration> = LazyLock::new(|| read_time("BUNTING_POLL_COMMIT"));

fn read_time(name: &str) -> Duration {
    Duration::from_micros(std::env::var(name).map_or(0, |text| text.parse().unwrap_or(0)))
}

pub fn poll_until(duration: Duration, mut is_ready: impl FnMut() -> bool) {
    let deadline = Instant::now() + duration;
    while !is_ready() && Instant::now() < deadline {
        std::thread::yield_now();
    }
}
