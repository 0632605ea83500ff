//! Renews a compute's read lease on behalf of a client that is not admitted yet.

use super::{clock::StepDetector, observer::Observer};
use commit_channel::{HostEnd, get_boot_time_nanoseconds};
use log_client::LogWriter;
use rpc::ErrorKind;
use std::{sync::Arc, time::Duration};

pub struct Lease {
    pub(super) writer: Arc<LogWriter>,
    pub(super) observer: Arc<Observer>,
    pub(super) step_detector: StepDetector,
}

impl Lease {
    pub fn get_channel(&self) -> &HostEnd {
        &self.observer.channel
    }

    /// By the boot clock.
    pub fn get_expiry(&self) -> Duration {
        *self.observer.lease_expiry.borrow()
    }

    pub fn is_valid(&self) -> bool {
        self.get_expiry() > Duration::from_nanos(get_boot_time_nanoseconds())
    }

    pub fn request_renewal(&self) {
        match self.step_detector.check_clock() {
            Ok(()) => self.writer.request_lease(),
            Err(error) => self
                .observer
                .report_failure(ErrorKind::Internal.with_message(error)),
        }
    }

    /// Never returns if the lease has expired and the writer has stopped.
    pub async fn wait_until_valid(&self) {
        let now = Duration::from_nanos(get_boot_time_nanoseconds());
        let mut expiries = self.observer.lease_expiry.subscribe();
        if *expiries.borrow() > now {
            return;
        }
        self.request_renewal();
        // `self` holds the sender, so the channel stays open.
        let _ = expiries.wait_for(|expiry| *expiry > now).await;
    }
}
