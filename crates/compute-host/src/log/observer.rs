//! Passes the log writer's events to PostgreSQL and to the compute's task.

use commit_channel::HostEnd;
use log_client::{ClockError, LEASE_DURATION_MIN, StopReason, WriterObserver};
use rpc::ErrorKind;
use std::{
    sync::{Arc, Once},
    time::Duration,
};
use tokio::sync::{Notify, SetOnce, watch};
use tokio_util::sync::CancellationToken;
use types::Lsn;

const COUNTING_INTERVAL: Duration = Duration::from_secs(1);

pub struct Observer {
    pub channel: HostEnd,
    pub committed: Notify,
    pub stalled: Notify,
    /// On `CLOCK_BOOTTIME`.
    pub lease_expiry: watch::Sender<Duration>,
    pub failure: SetOnce<rpc::Error>,
    clock_warning: Once,
}

impl Observer {
    pub fn new(channel: HostEnd) -> Self {
        channel.set_lease_duration(LEASE_DURATION_MIN);
        Self {
            channel,
            committed: Notify::new(),
            stalled: Notify::new(),
            lease_expiry: watch::Sender::default(),
            failure: SetOnce::new(),
            clock_warning: Once::new(),
        }
    }

    /// Adds PostgreSQL's requests to the metrics, until `closed`.
    pub async fn count_requests(self: Arc<Self>, closed: CancellationToken) {
        while !closed.is_cancelled() {
            let _ = tokio::time::timeout(COUNTING_INTERVAL, closed.cancelled()).await;
            let [total, verified] = self.channel.take_request_counts();
            metrics::counter!("bunting_compute_requests_total").increment(total);
            metrics::counter!("bunting_compute_verified_requests_total").increment(verified);
        }
    }

    /// Stops PostgreSQL from serving, and reports the first `error`.
    pub fn report_failure(&self, error: rpc::Error) {
        self.channel.revoke_lease();
        let _ = self.failure.set(error);
    }
}

impl WriterObserver for Observer {
    fn on_commit(&self, lsn: Lsn) {
        self.channel.set_durable_lsn(lsn.0);
        self.committed.notify_waiters();
    }

    fn on_lease(&self, expiry: Duration) {
        self.channel.set_lease(expiry.as_nanos() as u64);
        self.lease_expiry
            .send_modify(|latest| *latest = expiry.max(*latest));
    }

    fn on_verification(&self, time: Duration, is_local: bool) {
        if is_local {
            self.channel
                .set_locally_verified_time(time.as_nanos() as u64);
        }
        self.channel.set_verified_time(time.as_nanos() as u64);
    }

    fn on_clock_error(&self, error: ClockError) {
        self.channel.set_clock_error(error.lead, error.lag);
        if error != ClockError::default() {
            self.clock_warning.call_once(|| {
                tracing::warn!(
                    ?error,
                    "the wall clock differs from the log nodes' clocks, which delays each commit"
                );
            });
        }
    }

    fn on_stop(&self, reason: StopReason) {
        self.report_failure(convert_stop_reason(reason));
    }

    fn on_stall(&self) {
        metrics::counter!("bunting_compute_log_stalls_total").increment(1);
        self.stalled.notify_waiters();
    }
}

pub fn convert_stop_reason(reason: StopReason) -> rpc::Error {
    let kind = match reason {
        // The name of a deleted log may belong to another by now, which only a controller can tell.
        StopReason::Deleted
        | StopReason::Sealed
        | StopReason::Fenced { .. }
        | StopReason::ConfigurationSuperseded { .. } => ErrorKind::Superseded,
        StopReason::ClockSkew | StopReason::ElectionAbandoned { .. } | StopReason::Closed => {
            ErrorKind::Unavailable
        }
    };
    kind.with_message(reason)
}
