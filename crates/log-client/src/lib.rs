//! Runs the log protocol's proposers over streams to the log nodes.
//!
//! All logs of one [`LogClient`] share one stream per log node. An append writes to the sockets on
//! the caller's thread, and the task that reads an acknowledgement calls the observer, so a commit
//! on a current-thread runtime involves no other thread.

mod deferral;
mod deferral_trial;
mod driver;
mod link;
mod maintenance;
mod session;
mod timer;
mod writer;

pub use log_protocol::{
    ClockError, Designations, EndedDesignations, LEASE_DURATION, LEASE_DURATION_MIN, LogPosition,
    MissingConfirmation, StopReason, WriterStart,
};
pub use maintenance::{CatalogLog, Head, MaintenanceError, MemberState, ReadIndex};
pub use timer::get_monotonic_time;
pub use writer::{CommitWatcher, CompressedWal, LogWriter, WriterObserver};

use driver::Driver;
use std::sync::Arc;
use tokio_util::sync::DropGuard;

/// Cheap to clone. Its tasks end when the last clone and the last writer are dropped.
#[derive(Clone)]
pub struct LogClient {
    driver: Arc<Driver>,
    _shutdown: Arc<DropGuard>,
}

impl LogClient {
    /// Must be called within a Tokio runtime, on which all the client's tasks then run.
    pub fn new(client: rpc::Client) -> Self {
        let driver = Driver::start(client);
        Self {
            _shutdown: Arc::new(driver.shutdown.clone().drop_guard()),
            driver,
        }
    }

    /// Lets many writers batch their appends for the slowest member, while that lengthens the time
    /// to a quorum by at most `latency_percent_max`.
    pub fn with_member_deferral(self, latency_percent_max: u16) -> Self {
        self.driver.set_deferral_limit(latency_percent_max);
        self
    }
}
