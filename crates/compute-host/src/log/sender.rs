//! One compute's hold on its log, from the election to the release of the lease.

use super::{
    clock::{StepDetector, wait_for_commit_time, wait_for_creation_time},
    framing::Framer,
    lease::Lease,
    observer::{Observer, convert_stop_reason},
    shipping::{LogLimit, Shipper, Throttle},
    threads::{LogThread, LogThreads},
};
use crate::{compute::HostedCompute, host::Host, succession::writer::read_current_writers};
use bytes::Bytes;
use commit_channel::HostEnd;
use compute_storage::ComputeStorage;
use log_client::{LogWriter, WriterStart};
use rpc::ErrorKind;
use std::{
    io,
    sync::{Arc, atomic::Ordering},
};
use tokio_util::sync::CancellationToken;
use types::{ComputeSpec, Lsn, Timestamp};

/// Dropping it has the effect of `close`, without the wait.
pub struct LogSender {
    thread: Arc<LogThread>,
    writer: Arc<LogWriter>,
    observer: Arc<Observer>,
    step_detector: StepDetector,
    branch_created_at: Timestamp,
    limit: Arc<LogLimit>,
    closed: CancellationToken,
}

impl LogSender {
    /// Starts an election.
    pub fn start(threads: &LogThreads, spec: &ComputeSpec) -> io::Result<Self> {
        // Before the log nodes compare clocks, so that no step goes unseen by both checks.
        let step_detector = StepDetector::new();
        let thread = threads.choose_thread();
        let observer = Arc::new(Observer::new(HostEnd::create()?));
        let writer = thread.state.start_writer(
            spec.branch.log.clone(),
            spec.writer_generation,
            observer.clone(),
        );
        Ok(Self {
            thread,
            writer: Arc::new(writer),
            observer,
            step_detector,
            branch_created_at: spec.created_at,
            limit: Arc::new(LogLimit {
                bytes_per_second: u64::MAX.into(),
                is_shared: false.into(),
                specs: Default::default(),
            }),
            closed: CancellationToken::new(),
        })
    }

    pub fn get_channel(&self) -> &HostEnd {
        &self.observer.channel
    }

    /// Returns once the recovered tail is committed, no earlier writer holds a lease, and the wall
    /// clock has passed the branch's creation and the log's last commit time.
    pub async fn wait_until_elected(&self) -> rpc::Result<WriterStart> {
        let start = tokio::select! {
            result = self.writer.wait_until_started() => result.map_err(convert_stop_reason)?,
            error = self.writer.wait_for_missing_confirmation() => {
                return Err(ErrorKind::Unavailable.with_message(error));
            }
        };
        wait_for_creation_time(self.branch_created_at).await;
        let result = wait_for_commit_time(start.end.max_commit_time).await;
        result.map_err(|error| ErrorKind::Unavailable.with_message(error))?;
        Ok(start)
    }

    /// Appends `checkpoint_wal`, and from then on whatever PostgreSQL writes. Returns the end of
    /// the checkpoint.
    pub fn start_shipping(
        &self,
        start: &WriterStart,
        checkpoint_wal: Bytes,
        storage: Arc<ComputeStorage>,
        ingest_lag_max: u64,
    ) -> Lsn {
        let checkpoint_end = start.end.lsn + checkpoint_wal.len() as u64;
        self.get_channel().set_start_lsn(checkpoint_end.0);
        self.writer
            .append_payload(checkpoint_wal, start.end.max_commit_time);
        let observer = self.observer.clone();
        storage.track_committed_lsn(Arc::new(move || Lsn(observer.channel.get_durable_lsn())));
        let shipper = Shipper {
            writer: self.writer.clone(),
            observer: self.observer.clone(),
            framer: Framer::new(checkpoint_end, start.end.max_commit_time),
            step_detector: self.step_detector,
            throttle: Throttle::new(self.limit.clone(), storage, ingest_lag_max),
            last_awaited_time: 0,
        };
        self.thread.runtime.spawn(
            self.closed
                .clone()
                .run_until_cancelled_owned(shipper.ship_log()),
        );
        tokio::spawn(self.observer.clone().count_requests(self.closed.clone()));
        checkpoint_end
    }

    pub fn get_lease(&self) -> Lease {
        Lease {
            writer: self.writer.clone(),
            observer: self.observer.clone(),
            step_detector: self.step_detector,
        }
    }

    pub fn get_credentials_version(&self) -> u64 {
        self.writer.get_credentials_version()
    }

    pub fn update_spec(&self, spec: &ComputeSpec) {
        self.writer.update_spec(spec.branch.log.clone());
    }

    pub fn watch_rate_setting(&self, specs: tokio::sync::watch::Receiver<Arc<ComputeSpec>>) {
        let _ = self.limit.specs.set(specs);
    }

    pub fn set_rate(&self, bytes_per_second: Option<u64>, is_shared: bool) {
        self.limit
            .bytes_per_second
            .store(bytes_per_second.unwrap_or(u64::MAX), Ordering::Relaxed);
        self.limit.is_shared.store(is_shared, Ordering::Relaxed);
    }

    pub async fn wait_until_durable(&self, lsn: Lsn) {
        loop {
            let committed = self.observer.committed.notified();
            if self.get_channel().get_durable_lsn() >= lsn.0 {
                return;
            }
            committed.await;
        }
    }

    /// Returns when the log makes no progress for a while.
    pub async fn wait_for_stall(&self) {
        self.observer.stalled.notified().await;
    }

    /// Lets a restarted log node count toward quorums while another one is unreachable.
    pub async fn confirm_members(&self, host: &Host, compute: &HostedCompute) {
        let read_catalog = async || read_current_writers(host, compute).await;
        self.writer.confirm_members(read_catalog).await;
    }

    /// Returns when the writer has stopped for good. PostgreSQL serves nothing by then.
    pub async fn wait_for_failure(&self) -> rpc::Error {
        self.observer.failure.wait().await.clone()
    }

    /// Stops shipping and releases the lease, so that the next writer need not wait for its expiry.
    pub async fn close(&self) {
        self.stop_serving();
        self.writer.close().await;
    }

    /// Must precede the release, because backends can outlive their postmaster.
    fn stop_serving(&self) {
        self.get_channel().revoke_lease();
        self.closed.cancel();
    }
}

impl Drop for LogSender {
    fn drop(&mut self) {
        if !self.closed.is_cancelled() {
            self.stop_serving();
            let writer = self.writer.clone();
            self.thread
                .runtime
                .spawn(async move { writer.close().await });
        }
    }
}
