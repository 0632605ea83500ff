//! The error of the wall clock, kept relative to `CLOCK_BOOTTIME` so that it includes later steps.

use crate::layout::get_boot_time_nanoseconds;
use std::{
    sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst},
    time::{Duration, SystemTime},
};

const MEASUREMENT_NANOSECONDS_MAX: u64 = 1_000_000;
/// The writer stops at a smaller error.
const WAIT_MAX: Duration = Duration::from_secs(1);

/// Bounds on the log nodes' wall clocks minus this machine's `CLOCK_BOOTTIME`, in nanoseconds.
#[repr(C)]
pub(crate) struct ReferenceOffset {
    lower: AtomicI64,
    upper: AtomicI64,
    /// When those clocks pass the highest commit timestamp so far, on `CLOCK_BOOTTIME`.
    lead_end: AtomicU64,
}

impl ReferenceOffset {
    pub fn set_error(&self, lead: Duration, lag: Duration) {
        let offset = measure_offset();
        self.lower.store(offset - lead.as_nanos() as i64, SeqCst);
        self.upper.store(offset + lag.as_nanos() as i64, SeqCst);
    }

    pub fn record_lead(&self) {
        let lead = convert_to_wait(measure_offset() - self.lower.load(SeqCst));
        if !lead.is_zero() {
            let end = get_boot_time_nanoseconds() + lead.as_nanos() as u64;
            self.lead_end.fetch_max(end, SeqCst);
        }
    }

    /// Includes the lead of earlier commits, because a restore ends before the first later timestamp.
    pub fn get_lead(&self) -> Duration {
        self.record_lead();
        let end = self.lead_end.load(SeqCst);
        Duration::from_nanos(end.saturating_sub(get_boot_time_nanoseconds()))
    }

    pub fn get_lag(&self) -> Duration {
        convert_to_wait(self.upper.load(SeqCst) - measure_offset())
    }
}

fn convert_to_wait(nanoseconds: i64) -> Duration {
    match u64::try_from(nanoseconds) {
        Ok(error) if error > MEASUREMENT_NANOSECONDS_MAX => {
            Duration::from_nanos(error).min(WAIT_MAX)
        }
        _ => Duration::ZERO,
    }
}

/// Repeats a measurement during which the thread was descheduled.
fn measure_offset() -> i64 {
    loop {
        let start = get_boot_time_nanoseconds();
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        if get_boot_time_nanoseconds().abs_diff(start) <= MEASUREMENT_NANOSECONDS_MAX {
            return wall_time.as_nanos() as i64 - start as i64;
        }
    }
}
