//! A compute's handle on its log.

use crate::{LogClient, driver::SessionHandle, session::Session, timer::get_now};
use bytes::Bytes;
use log_protocol::{
    ClockError, Goal, LEASE_DURATION, MissingConfirmation, Proposer, StopReason, WriterStart,
};
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;
use types::{Attestation, LogSpec, Lsn, Payload, Timestamp};

/// Called on the client's tasks, with no lock held; methods must not block. On a multi-threaded
/// runtime calls can overlap and overtake each other, so keep the maximum of the reported values.
pub trait WriterObserver: Send + Sync {
    /// A quorum holds the log up to `lsn`.
    fn on_commit(&self, lsn: Lsn);
    /// Reads may be served until `expiry`, on `CLOCK_BOOTTIME`.
    fn on_lease(&self, expiry: Duration);
    /// Precedes each `on_lease`. A writer that stamps commits must wait out the error.
    fn on_clock_error(&self, _error: ClockError) {}
    /// No later writer had been elected at `time`, on `CLOCK_BOOTTIME`, and a lease of at least
    /// `LEASE_DURATION_MIN` counts from then. `is_local` says that every member is on this machine.
    fn on_verification(&self, _time: Duration, _is_local: bool) {}
    /// The writer will neither commit nor renew its lease again.
    fn on_stop(&self, reason: StopReason);
    /// An election, a commit, a lease or an inquiry has made no progress for 0.5 s; repeats until
    /// it does. See [`LogWriter::update_spec`] and [`LogWriter::confirm_members`].
    fn on_stall(&self);
}

/// The observer of a writer that serves no reads.
pub struct CommitWatcher(watch::Sender<Lsn>);

impl CommitWatcher {
    /// Also returns the receiver of the committed position.
    pub fn new() -> (Arc<Self>, watch::Receiver<Lsn>) {
        let (sender, receiver) = watch::channel(Lsn::ZERO);
        (Arc::new(Self(sender)), receiver)
    }
}

impl WriterObserver for CommitWatcher {
    fn on_commit(&self, lsn: Lsn) {
        self.0.send_modify(|known| *known = lsn.max(*known));
    }

    fn on_lease(&self, _: Duration) {}

    fn on_stop(&self, reason: StopReason) {
        tracing::warn!(%reason, "the log writer has stopped");
    }

    fn on_stall(&self) {}
}

/// The payload of the frame that starts at one position.
pub struct CompressedWal {
    start_lsn: Lsn,
    payload: Payload,
}

impl CompressedWal {
    pub fn new(start_lsn: Lsn, wal: Bytes) -> Self {
        let payload = Payload::compress_wal(start_lsn, wal);
        Self { start_lsn, payload }
    }
}

/// Dropping it without [`LogWriter::close`] makes the next writer wait for the lease to expire.
pub struct LogWriter {
    session: SessionHandle,
    _client: LogClient,
}

impl LogClient {
    /// Starts an election for a term within `writer_generation`.
    pub fn start_writer(
        &self,
        spec: LogSpec,
        writer_generation: u32,
        observer: Arc<dyn WriterObserver>,
    ) -> LogWriter {
        let proposer = Proposer::start(spec, Goal::Write { writer_generation });
        LogWriter {
            session: self
                .driver
                .add_session(Session::new(proposer, Some(observer))),
            _client: self.clone(),
        }
    }
}

impl LogWriter {
    /// Waits, without a timeout, until the recovered tail is committed and no earlier writer holds
    /// a lease. The first lease has been requested by then.
    pub async fn wait_until_started(&self) -> Result<WriterStart, StopReason> {
        let check = |proposer: &Proposer| match proposer.get_stop_reason() {
            Some(reason) => Some(Err(reason)),
            None => proposer.get_writer_start().map(Ok),
        };
        self.session.wait_until(check).await
    }

    /// Returns only if the log lacks a quorum for seconds, because of members that have restarted.
    pub async fn wait_for_missing_confirmation(&self) -> MissingConfirmation {
        self.session.wait_for_missing_confirmation().await
    }

    /// Confirms the restarted members whose peers are unreachable, if there are any. `read_catalog`
    /// must bypass every cache, and return the branch's log, its writer generation, and an attestation
    /// for each of its successors.
    pub async fn confirm_members(
        &self,
        read_catalog: impl AsyncFnOnce() -> Option<(LogSpec, u32, Vec<Attestation>)>,
    ) {
        let incarnations = self
            .session
            .inspect_proposer(Proposer::list_unconfirmed_incarnations);
        if !incarnations.is_empty()
            && let Some((spec, writer_generation, attestations)) = read_catalog().await
        {
            let generation = spec.configuration.generation;
            self.session.update_session(|session| {
                session.proposer.confirm_from_catalog(
                    &incarnations,
                    writer_generation,
                    generation,
                    &attestations,
                );
            });
        }
    }

    /// Sends one frame, and returns its end LSN, or `Lsn::ZERO` if the writer is not running.
    /// `wal` continues the log, ends on a record boundary, and has 1 to `FRAME_PAYLOAD_BYTES_MAX`
    /// bytes. Appends must not overlap in time.
    pub fn append_payload(&self, wal: Bytes, max_commit_time: Timestamp) -> Lsn {
        let end = self.session.inspect_proposer(Proposer::get_end);
        end.map_or(Lsn::ZERO, |end| {
            self.append_compressed(CompressedWal::new(end.lsn, wal), max_commit_time)
        })
    }

    /// Like [`Self::append_payload`], for a caller that chooses the thread which compresses.
    pub fn append_compressed(&self, wal: CompressedWal, max_commit_time: Timestamp) -> Lsn {
        let CompressedWal { start_lsn, payload } = wal;
        let end = self.session.update_session(|session| {
            let end_lsn = session.proposer.get_end()?.lsn;
            assert_eq!(start_lsn, end_lsn, "wal must continue the log");
            session.proposer.append_frame(payload, max_commit_time)
        });
        end.map_or(Lsn::ZERO, |end| end.lsn)
    }

    /// Returns false while 64 MiB are uncommitted. The caller must then stop appending.
    pub fn has_space(&self) -> bool {
        self.session.inspect_proposer(Proposer::has_space)
    }

    /// Also returns when the writer stops.
    pub async fn wait_for_space(&self) {
        let check = |proposer: &Proposer| proposer.has_space().then_some(());
        self.session.wait_until(check).await;
    }

    /// Extends the lease, unless a request is outstanding. Retries until it is granted.
    pub fn request_lease(&self) {
        self.session
            .update_session(|session| session.proposer.request_lease(get_now()));
    }

    /// Retries until `on_verification` has reported a time after `time`.
    pub fn verify_term(&self, time: Duration) {
        self.session
            .update_session(|session| session.proposer.verify_term(time, get_now()));
    }

    /// After the start, covers every configuration that a quorum had stored before the election.
    pub fn get_credentials_version(&self) -> u64 {
        self.session.inspect_proposer(|proposer| {
            proposer.get_spec().configuration.get_credentials_version()
        })
    }

    /// Ignores a configuration that is not newer than the writer's.
    pub fn update_spec(&self, spec: LogSpec) {
        self.session
            .update_session(|session| session.proposer.update_configuration(spec.configuration));
    }

    /// Sends the final commit position and releases the lease, which must no longer be in use.
    /// The observer gets no further events. Also valid after a stop.
    pub async fn close(&self) {
        let observer = self.session.update_session(|session| {
            session.proposer.close();
            session.observer.take()
        });
        drop(observer);
        // After `LEASE_DURATION` there is nothing left to release.
        let release = self.session.wait_until(Proposer::get_stop_reason);
        let _ = tokio::time::timeout(LEASE_DURATION, release).await;
    }
}
