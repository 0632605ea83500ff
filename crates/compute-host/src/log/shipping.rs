//! The task that moves one compute's WAL from shared memory to the log writer.

use super::{
    clock::StepDetector, framing::Framer, observer::Observer, rate_limit::RateLimiter,
    window::SharedWindow,
};
use crate::readiness::register_descriptor;
use commit_channel::HostEnd;
use compute_storage::ComputeStorage;
use log_client::{CompressedWal, LogWriter};
use rpc::ErrorKind;
use std::{
    convert::Infallible,
    os::fd::OwnedFd,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::{io::unix::AsyncFd, sync::watch};
use types::{ComputeSpec, Lsn};

/// Keeps one compute's bulk load from delaying the commits of the others on its thread.
const READ_BYTES_MAX: usize = 256 << 10;
/// For the same reason, a larger frame is compressed on another thread.
const INLINE_COMPRESSION_BYTES_MAX: usize = 64 << 10;

/// The log rate at the lag limit, and the lowest to which lag can push it.
const LAG_RATE_MAX: u64 = 512 << 20;
const LAG_RATE_MIN: u64 = 1 << 20;

pub struct Shipper {
    pub writer: Arc<LogWriter>,
    pub observer: Arc<Observer>,
    pub framer: Framer,
    pub step_detector: StepDetector,
    pub throttle: Throttle,
    pub last_awaited_time: u64,
}

/// Why no WAL was read. While it stays unread, the ring fills and PostgreSQL's writers block.
enum Pause {
    NoWal,
    NoSpace,
    ThrottledUntil(Instant),
}

impl Shipper {
    pub async fn ship_log(mut self) {
        let shipping = tasks::catch_panic("WAL shipping", self.ship_until_failure());
        let Err(error) = shipping.await.unwrap_or_else(|panic| Err(panic.into()));
        self.observer
            .report_failure(ErrorKind::Internal.with_message(error));
    }

    async fn ship_until_failure(&mut self) -> anyhow::Result<Infallible> {
        let observer = self.observer.clone();
        let channel = &observer.channel;
        let wakeup = register_descriptor(channel.get_wakeup_descriptor().try_clone_to_owned()?)?;
        let byte_counter = metrics::counter!("bunting_compute_log_bytes_total");
        let mut is_armed = false;
        loop {
            self.forward_lease_requests()?;
            let pause = match self.get_allowance() {
                Ok(byte_count_max) => {
                    byte_counter.increment(self.ship_wal(byte_count_max, &wakeup).await? as u64);
                    is_armed = false;
                    // Acknowledgements come first, and commits that arrive meanwhile share a frame.
                    tokio::task::yield_now().await;
                    continue;
                }
                Err(pause) => pause,
            };
            if !is_armed {
                // Look once more, for an event that came before the wake-up was armed.
                channel.arm_wakeup();
                is_armed = true;
                continue;
            }
            tokio::select! {
                readiness = wakeup.readable() => readiness?.clear_ready(),
                () = self.wait_for_end_of_pause(pause) => {}
            }
            is_armed = false;
        }
    }

    fn forward_lease_requests(&mut self) -> anyhow::Result<()> {
        let channel = &self.observer.channel;
        let awaited_time = channel.get_awaited_time();
        if std::mem::replace(&mut self.last_awaited_time, awaited_time) != awaited_time {
            self.step_detector.check_clock()?;
            self.writer.verify_term(Duration::from_nanos(awaited_time));
        }
        if channel.is_lease_requested() {
            self.step_detector.check_clock()?;
            self.writer.request_lease();
        }
        Ok(())
    }

    /// Returns how many bytes may be read now.
    fn get_allowance(&mut self) -> Result<usize, Pause> {
        if self.observer.channel.get_unread_byte_count() == 0 {
            return Err(Pause::NoWal);
        }
        if !self.writer.has_space() {
            return Err(Pause::NoSpace);
        }
        let allowance = self
            .throttle
            .get_allowance(self.framer.get_framed_lsn(), &self.observer.channel);
        Ok(allowance
            .map_err(Pause::ThrottledUntil)?
            .min(READ_BYTES_MAX))
    }

    async fn ship_wal(
        &mut self,
        byte_count_max: usize,
        wakeup: &AsyncFd<OwnedFd>,
    ) -> anyhow::Result<usize> {
        let byte_count_max = byte_count_max.min(self.framer.get_free_byte_count());
        let byte_count = self
            .observer
            .channel
            .read_wal(byte_count_max, |bytes| self.framer.add_bytes(bytes));
        self.throttle.record_bytes(byte_count);
        let start_lsn = self.framer.get_framed_lsn();
        if let Some((wal, max_commit_time)) = self.framer.take_frame()? {
            // After the read, so that it covers every timestamp in the frame.
            self.step_detector.check_clock()?;
            let compressed = if wal.len() <= INLINE_COMPRESSION_BYTES_MAX {
                CompressedWal::new(start_lsn, wal)
            } else {
                let mut task =
                    tokio::task::spawn_blocking(move || CompressedWal::new(start_lsn, wal));
                loop {
                    self.observer.channel.arm_wakeup();
                    self.forward_lease_requests()?;
                    tokio::select! {
                        result = &mut task => break result?,
                        readiness = wakeup.readable() => readiness?.clear_ready(),
                    }
                }
            };
            self.writer.append_compressed(compressed, max_commit_time);
        }
        Ok(byte_count)
    }

    async fn wait_for_end_of_pause(&self, pause: Pause) {
        match pause {
            Pause::NoWal => std::future::pending().await,
            Pause::NoSpace => self.writer.wait_for_space().await,
            Pause::ThrottledUntil(time) => {
                // A commit makes space in the window.
                let _ =
                    tokio::time::timeout_at(time.into(), self.observer.committed.notified()).await;
            }
        }
    }
}

pub struct LogLimit {
    /// `u64::MAX` if there is no limit.
    pub bytes_per_second: AtomicU64,
    /// Whether the limit protects neighbours, and so comes with a window.
    pub is_shared: AtomicBool,
    /// Set once the server runs. A lower limit applies before the compute's task has seen its spec.
    pub specs: OnceLock<watch::Receiver<Arc<ComputeSpec>>>,
}

impl LogLimit {
    fn get_rate(&self) -> u64 {
        let specs = self.specs.get();
        let setting = specs.and_then(|specs| specs.borrow().settings.log_bytes_per_second);
        let rate = self.bytes_per_second.load(Ordering::Relaxed);
        rate.min(setting.unwrap_or(u64::MAX))
    }
}

/// Applies the lower of the tenant's limit and the rate that ingest lag allows.
pub struct Throttle {
    limiter: RateLimiter,
    window: SharedWindow,
    limit: Arc<LogLimit>,
    storage: Arc<ComputeStorage>,
    lag_max: u64,
}

impl Throttle {
    pub fn new(limit: Arc<LogLimit>, storage: Arc<ComputeStorage>, lag_max: u64) -> Self {
        Self {
            limiter: RateLimiter::new(Instant::now()),
            window: SharedWindow::new(Instant::now()),
            limit,
            storage,
            lag_max,
        }
    }

    fn get_allowance(&mut self, framed_lsn: Lsn, channel: &HostEnd) -> Result<usize, Instant> {
        let (lag, now) = (self.storage.get_ingest_lag(framed_lsn), Instant::now());
        let tenant_rate = self.limit.get_rate();
        let rate = get_lag_rate(lag, self.lag_max).min(tenant_rate);
        let rate = (rate < u64::MAX).then_some(rate);
        channel.set_rate_limit(rate);
        self.limiter.set_rate(rate);
        let allowance = self.limiter.get_allowance(now)?;
        if !self.limit.is_shared.load(Ordering::Relaxed) {
            return Ok(allowance);
        }
        self.window.add_credit(channel.count_small_commits());
        let uncommitted_bytes = framed_lsn.bytes_since(Lsn(channel.get_durable_lsn()));
        Ok(allowance.min(
            self.window
                .get_allowance(tenant_rate, uncommitted_bytes, now)?,
        ))
    }

    fn record_bytes(&mut self, byte_count: usize) {
        let now = Instant::now();
        self.limiter.record_bytes(byte_count, now);
        self.window.record_bytes(byte_count, now);
    }
}

/// Past `lag_max`, each further eighth of it halves the rate. The rate thus settles at the page
/// node's, without the stalls that a hard limit would cause.
fn get_lag_rate(lag: u64, lag_max: u64) -> u64 {
    let Some(excess) = lag.checked_sub(lag_max) else {
        return u64::MAX;
    };
    let halving_count = excess as f64 * 8.0 / lag_max.max(1) as f64;
    ((LAG_RATE_MAX as f64 / halving_count.exp2()) as u64).max(LAG_RATE_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_slows_the_log_but_never_stops_it() {
        let rates = [799, 800, 900, 1200, u64::MAX].map(|lag| get_lag_rate(lag, 800));
        assert_eq!(rates, [u64::MAX, 512 << 20, 256 << 20, 32 << 20, 1 << 20]);
    }
}
