//! All logs of this node in memory. Performs no I/O: changes go to the journal's open batch.

use crate::{
    appender::Appender,
    budget::{Budget, LogUsage},
    index::FrameIndex,
    space::Consumer,
    stored_state::{decode_state, encode_state},
    waiters::Waiters,
};
use log_protocol::{
    Acceptor, AcceptorState, Command, Confirmation, Context, EarlyGrants, LogPosition, Now,
    Progress, Record, Reply, Request, Threshold,
};
use std::{
    borrow::Cow,
    collections::{BTreeMap, HashMap, hash_map::Entry},
    time::Duration,
};
use tokio::sync::oneshot;
use types::{BranchId, BranchKey, DiskId, Incarnation, Lsn, TenantId};

/// Exceeds the lease duration, because an idle log does not remember its lease.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const _: () = assert!(IDLE_TIMEOUT.as_millis() > log_protocol::GRANTED_LEASE_DURATION.as_millis());
/// A typical size of a state entry.
const STATE_ENTRY_BYTES: u64 = 256;

/// A log that was used recently, or has frames that the archive or the backup lacks.
pub struct ActiveLog {
    pub acceptor: Acceptor,
    pub early_grants: EarlyGrants,
    pub index: FrameIndex,
    /// The batch of the log's last state entry.
    pub state_sector: u64,
    pub has_archiver: bool,
    pub requested_lsn: Lsn,
    /// As last reported by a backup node.
    pub backed_up_lsn: Lsn,
    /// Frames below it are not held for the backup, although that may lack them.
    pub released_lsn: Lsn,
    /// The archived position at the node's start, until the store is known to have the log before it.
    pub unchecked_lsn: Option<Lsn>,
    /// The rank of the member that last reported an upload, until the archiver takes it.
    pub reported_uploader_rank: Option<usize>,
    used_at: Duration,
    /// Frames are refused until this time.
    paused_until: Duration,
}

impl ActiveLog {
    pub fn new(acceptor: Acceptor, index: FrameIndex, state_sector: u64) -> Self {
        Self {
            acceptor,
            early_grants: EarlyGrants::default(),
            index,
            state_sector,
            has_archiver: false,
            requested_lsn: Lsn::ZERO,
            backed_up_lsn: Lsn::ZERO,
            released_lsn: Lsn::ZERO,
            unchecked_lsn: None,
            reported_uploader_rank: None,
            used_at: Duration::ZERO,
            paused_until: Duration::ZERO,
        }
    }

    pub fn get_progress(&self) -> Progress {
        Progress::new(self.acceptor.get_state(), self.requested_lsn)
    }

    fn apply_record(&mut self, key: BranchKey, record: Record, appender: &mut Appender) {
        match record {
            Record::State(state) => {
                self.index.retain_range(state.first_lsn..state.end.lsn);
                self.index.assert_coverage(&state);
                self.state_sector = appender.append_state(key, &encode_state(&state));
            }
            Record::Frames(frames) => appender.append_frames(key, &frames, &mut self.index),
            Record::Commit(commit) => appender.append_commit(key, commit),
        }
    }
}

/// A completely archived log, reduced to its encoded state.
pub struct IdleLog {
    pub encoded_state: Box<[u8]>,
    confirmation: Confirmation,
    pub state_sector: u64,
}

impl IdleLog {
    fn decode_state(&self) -> AcceptorState {
        decode_state(&self.encoded_state).expect("an encoded state must decode")
    }
}

/// Work for other tasks, which is handed over after the store's lock is released.
#[derive(Default)]
pub struct Notifications {
    /// Dropping a sender wakes its waiter.
    pub waiters: Vec<oneshot::Sender<()>>,
    /// Logs that need an archiver task.
    pub unarchived_logs: Vec<BranchKey>,
}

/// Monotonic times count from the start of the node.
pub struct Store {
    pub disk: DiskId,
    pub incarnation: Incarnation,
    pub active: HashMap<BranchKey, ActiveLog>,
    pub idle: BTreeMap<BranchKey, IdleLog>,
    pub appender: Appender,
    pub budget: Budget,
    /// When a backup node last called, or `None` if the cluster has no backup.
    pub backup_seen_at: Option<Duration>,
    /// The end of the segment files, as last read. It only grows.
    pub allocated_end_sector: u64,
    pub waiters: Waiters,
    pub notifications: Notifications,
    /// The changes of the current round, which the restart record needs before its replies.
    pub changed_confirmations: Vec<(BranchKey, Confirmation)>,
    /// See [`crate::freeze`].
    pub is_frozen: bool,
}

impl Store {
    pub fn new(disk: DiskId, incarnation: Incarnation, appender: Appender, budget: Budget) -> Self {
        Self {
            disk,
            incarnation,
            active: HashMap::new(),
            idle: BTreeMap::new(),
            appender,
            budget,
            backup_seen_at: None,
            allocated_end_sector: 0,
            waiters: Waiters::default(),
            notifications: Notifications::default(),
            changed_confirmations: Vec::new(),
            is_frozen: false,
        }
    }

    pub fn add_recovered_log(&mut self, key: BranchKey, mut log: ActiveLog) {
        let (first_lsn, archived_lsn) = (log.index.get_start_lsn(), log.get_progress().archived);
        log.unchecked_lsn = first_lsn
            .filter(|it| *it < archived_lsn)
            .map(|_| archived_lsn);
        self.active.insert(key, log);
        self.publish_progress(key);
        self.deactivate_log(key);
    }

    pub fn finish_archive_check(&mut self, key: BranchKey) {
        if let Some(log) = self.active.get_mut(&key) {
            log.unchecked_lsn = None;
        }
    }

    fn build_context(&self, now: Now, frame_bytes: u64) -> Context {
        Context {
            disk: self.disk,
            incarnation: self.incarnation,
            started_at: Duration::ZERO,
            now,
            has_space: self.has_space(Consumer::Frames, frame_bytes),
        }
    }

    /// Returns a reply that need not wait for the journal, if `request` has one.
    pub fn grant_lease_early(&mut self, request: &Request, now: Now) -> Option<Reply> {
        let context = self.build_context(now, 0);
        let log = self
            .active
            .get_mut(&request.key)
            .filter(|_| !self.is_frozen)?;
        log.used_at = now.monotonic;
        log.early_grants
            .grant_lease(&mut log.acceptor, request, &context)
    }

    /// Returns the reply that `request` would get, and changes no log.
    pub fn preview_request(&mut self, request: Request, now: Now) -> Reply {
        let context = self.build_context(now, 0);
        self.activate_log(request.key);
        let mut acceptor = match self.active.get(&request.key) {
            Some(log) => log.acceptor.clone(),
            None => match Acceptor::create(&request, &context) {
                Ok(acceptor) => acceptor,
                Err(reply) => return reply,
            },
        };
        acceptor.handle_request(request, &context).reply
    }

    /// The reply must not be sent until the journal has written all that it requires.
    pub fn handle_request(&mut self, request: Request, now: Now) -> Reply {
        let (key, frame_bytes) = (request.key, get_frame_bytes(&request));
        let mut context = self.build_context(now, frame_bytes);
        self.activate_log(key);
        let mut previous_confirmation = Confirmation::new(self.incarnation);
        let log = match self.active.entry(key) {
            Entry::Occupied(log) => {
                previous_confirmation = log.get().acceptor.get_confirmation();
                log.into_mut()
            }
            Entry::Vacant(vacant) => match Acceptor::create(&request, &context) {
                Ok(acceptor) => vacant.insert(ActiveLog::new(acceptor, FrameIndex::default(), 0)),
                Err(reply) => return reply,
            },
        };
        log.used_at = now.monotonic;
        let before = log.get_progress();
        let usage = LogUsage {
            index: &log.index,
            archived_lsn: before.archived,
        };
        let journal_bytes = self.appender.get_journal_bytes();
        let pause = self.budget.admit_frames(journal_bytes, &usage, frame_bytes);
        context.has_space &= pause.is_some() && now.monotonic >= log.paused_until;
        let outcome = log.acceptor.handle_request(request, &context);
        for record in outcome.records {
            if let Record::Frames(_) = record {
                log.paused_until = now.monotonic + pause.unwrap_or_default();
            }
            log.apply_record(key, record, &mut self.appender);
        }
        log.index.assert_coverage(log.acceptor.get_state());
        let confirmation = log.acceptor.get_confirmation();
        if confirmation != previous_confirmation {
            self.changed_confirmations.push((key, confirmation));
        }
        let after = log.get_progress();
        if after.end < before.end && after.commit >= before.commit {
            metrics::counter!("bunting_log_node_truncations_total").increment(1);
        }
        if after != before {
            self.publish_progress(key);
        }
        outcome.reply
    }

    /// Notes that the archive holds the whole log up to `archived`.
    pub fn advance_archived(&mut self, key: BranchKey, archived: LogPosition) {
        if self.get_progress(key).archived >= archived.lsn {
            return;
        }
        self.activate_log(key);
        if let Some(log) = self.active.get_mut(&key)
            && let Some(record) = log.acceptor.advance_archived(archived)
        {
            log.apply_record(key, record, &mut self.appender);
            self.publish_progress(key);
        }
    }

    /// Asks the log's archiver to upload up to the committed position `lsn` at once.
    pub fn request_archive(&mut self, key: BranchKey, lsn: Lsn) {
        if let Some(log) = self.active.get_mut(&key) {
            log.requested_lsn = log.requested_lsn.max(lsn);
            self.publish_progress(key);
        }
    }

    pub fn get_state(&self, key: BranchKey) -> Option<Cow<'_, AcceptorState>> {
        match self.active.get(&key) {
            Some(log) => Some(Cow::Borrowed(log.acceptor.get_state())),
            None => Some(Cow::Owned(self.idle.get(&key)?.decode_state())),
        }
    }

    pub fn get_progress(&self, key: BranchKey) -> Progress {
        match (self.active.get(&key), self.idle.get(&key)) {
            (Some(log), _) => log.get_progress(),
            (None, Some(log)) => Progress::new(&log.decode_state(), Lsn::ZERO),
            (None, None) => Progress::default(),
        }
    }

    /// Returns the address at which the logs' configurations expect this disk, if there is a log.
    pub fn find_own_address(&self) -> Option<String> {
        self.active.keys().chain(self.idle.keys()).find_map(|&key| {
            let state = self.get_state(key)?;
            let mut members = state.spec.configuration.iter_members();
            Some(
                members
                    .find(|member| member.disk == self.disk)?
                    .node
                    .address
                    .clone(),
            )
        })
    }

    pub fn list_tenant_logs(&self, tenant: TenantId) -> Vec<BranchKey> {
        let [first, last] = [0, u64::MAX].map(|id| BranchKey {
            tenant,
            branch: BranchId(id),
        });
        let active = self.active.keys().filter(|key| key.tenant == tenant);
        let idle = self.idle.range(first..=last).map(|(key, _)| key);
        active.chain(idle).copied().collect()
    }

    pub fn get_state_bytes(&self) -> u64 {
        (self.active.len() + self.idle.len()) as u64 * STATE_ENTRY_BYTES
    }

    /// Estimates the journal bytes that recovery needs.
    pub fn estimate_live_bytes(&self) -> u64 {
        let get_bytes =
            |log: &ActiveLog| log.index.estimate_bytes_above(self.get_trimmable_lsn(log));
        self.active.values().map(get_bytes).sum::<u64>() + self.get_state_bytes()
    }

    pub fn list_unused_logs(&self, now: Duration) -> Vec<BranchKey> {
        let unused = self
            .active
            .iter()
            .filter(|(_, log)| log.used_at + IDLE_TIMEOUT <= now);
        unused.map(|(key, _)| *key).collect()
    }

    pub fn deactivate_if_unused(&mut self, key: BranchKey, now: Duration) {
        if self
            .active
            .get(&key)
            .is_some_and(|log| log.used_at + IDLE_TIMEOUT <= now)
        {
            self.deactivate_log(key);
        }
    }

    fn deactivate_log(&mut self, key: BranchKey) {
        let is_complete = |log: &ActiveLog| {
            let progress = log.get_progress();
            let is_held = self.backup_seen_at.is_some() && log.is_backup_pending()
                || log.unchecked_lsn.is_some();
            progress.archived == progress.end && !log.has_archiver && !is_held
        };
        if self.active.get(&key).is_some_and(is_complete)
            && let Entry::Occupied(log) = self.active.entry(key)
        {
            let log = log.remove();
            let idle_log = IdleLog {
                encoded_state: encode_state(log.acceptor.get_state()),
                confirmation: log.acceptor.get_confirmation(),
                state_sector: log.state_sector,
            };
            self.idle.insert(key, idle_log);
        }
    }

    fn activate_log(&mut self, key: BranchKey) {
        if let Entry::Vacant(vacant) = self.active.entry(key)
            && let Some(log) = self.idle.remove(&key)
        {
            let acceptor = Acceptor::recover(log.decode_state(), log.confirmation, Duration::ZERO);
            let log = ActiveLog::new(acceptor, FrameIndex::default(), log.state_sector);
            vacant.insert(ActiveLog {
                backed_up_lsn: log.get_progress().end,
                ..log
            });
        }
    }

    fn publish_progress(&mut self, key: BranchKey) {
        let log = self.active.get_mut(&key).expect("the log must be active");
        let progress = log.get_progress();
        let is_complete = progress.archived == progress.end;
        if !is_complete && !std::mem::replace(&mut log.has_archiver, true) {
            self.notifications.unarchived_logs.push(key);
        }
        // A discarded log is complete without reaching a threshold, and its archiver must stop.
        let is_ready = |threshold: &Threshold| is_complete || threshold.is_reached(&progress);
        self.waiters
            .take_waiters(key, is_ready, &mut self.notifications.waiters);
    }
}

pub fn get_frame_bytes(request: &Request) -> u64 {
    match &request.command {
        Command::Append { frames, .. } => frames
            .iter()
            .map(|frame| frame.get_encoded_length() as u64)
            .sum(),
        _ => 0,
    }
}
