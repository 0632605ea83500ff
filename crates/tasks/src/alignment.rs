//! Deadlines that coincide, so that the periodic work of many tenants shares wake-ups and packets.

use std::{sync::LazyLock, time::Duration};
use tokio::time::Instant;

pub const DEADLINE_ALIGNMENT: Duration = Duration::from_millis(100);

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Rounds to the nearest step, so that a period which starts just after a step keeps its length.
pub fn align_deadline(deadline: Instant) -> Instant {
    let latest = deadline + DEADLINE_ALIGNMENT / 2;
    let excess = (latest - *ORIGIN).as_nanos() % DEADLINE_ALIGNMENT.as_nanos();
    latest - Duration::from_nanos(excess as u64)
}

pub async fn sleep_aligned(duration: Duration) {
    tokio::time::sleep_until(align_deadline(Instant::now() + duration)).await;
}
