//! Twice a second, asks the log nodes what the backup lacks, and stores how far it is complete.

use crate::{
    Backup, jobs::Job, log_copy::Log, poll_order::poll_in_order, record_copy::TENANT_PREFIX,
};
use backup_protocol::{
    backlog::Backlog, order, poll_time::choose_poll_time, record_barrier::RecordBarrier,
};
use boot_clock::BootInstant;
use futures::future::join_all;
use node::{NodeRecord, Ping, Role};
use rpc::{
    backup::{ExchangeBackedUp, PendingLog},
    recovery::{KeepRecord, KeptVersion, ListKeptRecords, ReleaseKeptRecords},
};
use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::{MissedTickBehavior, interval, timeout};
use types::{
    BranchKey, FormatVersion, Lsn, Timestamp,
    backup::{HOLD_START_KEY, PROGRESS_KEY, SlotSet, build_hold_start},
};

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// After this silence, the other backup nodes take over a node's tenants.
const PEER_TIMEOUT: Duration = Duration::from_secs(3);
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// A record usually follows its log within this time.
const UNKNOWN_LOG_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
struct PollReply {
    logs: Vec<PendingLog>,
    records: Vec<KeptVersion>,
    /// The version of the node's `HOLD_START_KEY`.
    hold_start: Option<u64>,
    /// What the node's clock showed at the poll's start, or a little earlier.
    clock: Timestamp,
}

#[derive(Default)]
struct Rounds {
    nodes: Vec<NodeRecord>,
    /// By name, when each other backup node last answered.
    peers: HashMap<String, Instant>,
    /// By log node, its last reply.
    replies: HashMap<String, PollReply>,
    /// The logs that no record names, with the time of their first report.
    unknown_logs: HashMap<BranchKey, Instant>,
    logs: Backlog<BranchKey, Lsn>,
    records: Backlog<String, u64>,
    record_barrier: RecordBarrier<Instant>,
    /// The start of the last poll that has seen every acknowledged commit of the present slots.
    polled_at: Option<Timestamp>,
    /// The start of the last poll that any log node has answered.
    clock: Option<Timestamp>,
    /// A sweep that began earlier may have missed a tenant that a peer has copied, or a log node's record.
    changed_at: Option<Instant>,
    /// Whether every tenant of the present slots is known, and its record is copied.
    has_all_tenants: bool,
    /// Whether a poll of the present slots and log nodes was complete while `has_all_tenants` held.
    has_polled_all_tenants: bool,
    /// Whether the last poll had answers, but too few for some log.
    lacks_members: bool,
}

impl Rounds {
    /// Earlier polls show nothing about the commits of another slot, or on another log node.
    fn forget_polls(&mut self) {
        (self.polled_at, self.changed_at) = (None, Some(Instant::now()));
        self.record_barrier = RecordBarrier::default();
        self.has_polled_all_tenants = false;
    }
}

impl Backup {
    pub async fn run_rounds(self: Arc<Self>) {
        tasks::spawn_critical_loop("the backup's progress", self.clone().publish_progress());
        let (mut rounds, mut ticks) = (Rounds::default(), interval(ROUND_INTERVAL));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let (slots, time) = self.run_round(&mut rounds).await;
            let update = timeout(
                STORE_TIMEOUT,
                self.advance_state(slots, time.zip(rounds.clock)),
            );
            if let Err(error) = update.await.unwrap_or_else(|error| Err(error.into())) {
                crate::report_failure("store the backup's state", &error);
            }
        }
    }

    /// `times` are the time until which `slots` are complete, and the present one.
    async fn advance_state(
        &self,
        slots: SlotSet,
        times: Option<(Timestamp, Timestamp)>,
    ) -> anyhow::Result<()> {
        let listed_slots = match times {
            Some(_) => self.store_inventories(slots).await?,
            None => SlotSet::default(),
        };
        let update = self.destination.update_state(|state| {
            state.inventory_slots.0 |= listed_slots.0;
            if let Some((time, now)) = times {
                state.advance_slots(slots, time, now);
            }
        });
        self.state.send_replace(update.await?);
        Ok(())
    }

    /// Lets a controller tell the lag while no backup node answers.
    async fn publish_progress(self: Arc<Self>) {
        let mut states = self.state.subscribe();
        while states.changed().await.is_ok() {
            let bytes = states.borrow().encode().into();
            if let Err(error) = self.primary.put_object(PROGRESS_KEY, bytes).await {
                crate::report_failure("store the backup's progress", &error.into());
            }
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    }

    /// Returns this node's slots, and the time until which they are complete.
    async fn run_round(self: &Arc<Self>, rounds: &mut Rounds) -> (SlotSet, Option<Timestamp>) {
        self.node.directory.get_recent_nodes(Role::LogNode).await;
        let nodes = self.node.directory.get_known_nodes();
        if nodes != rounds.nodes {
            if iter_log_nodes(&nodes).any(|node| !rounds.nodes.contains(node)) {
                rounds.forget_polls();
            }
            rounds.nodes = nodes;
            self.sweep_request.notify_one();
        }
        let slots = self.update_slots(rounds).await;
        let swept_at = (*self.swept_at.lock()).filter(|it| Some(*it) > rounds.changed_at);
        self.poll_log_nodes(rounds, slots).await;
        self.forget_purged_tenants();
        self.update_record_backlog(rounds, slots);
        rounds.has_all_tenants = !self.request_missing_records(slots) && swept_at.is_some();
        let is_poll_complete = self.check_poll(rounds);
        self.update_record_barrier(rounds, slots, swept_at.filter(|_| is_poll_complete));
        self.update_log_addresses(rounds);
        self.update_log_backlog(rounds, slots, is_poll_complete);
        self.request_overdue_logs(rounds);
        if is_poll_complete {
            rounds.polled_at = rounds.clock;
        }
        let time = rounds.records.get_complete_until(rounds.polled_at);
        let time = rounds.logs.get_complete_until(time);
        // The copy of an announcement may have found a log node that this round has not asked.
        let nodes = self.node.directory.get_known_nodes();
        let is_known = rounds.has_all_tenants
            && iter_log_nodes(&nodes).eq(iter_log_nodes(&rounds.nodes))
            && self.damaged_tenants.lock().is_empty();
        (slots, time.filter(|_| is_known))
    }

    async fn update_slots(&self, rounds: &mut Rounds) -> SlotSet {
        let own_name = &self.node.address.name;
        let is_peer = |it: &&NodeRecord| it.role == Role::BackupNode && it.node.name != *own_name;
        let client = &self.node.client;
        let pings = Vec::from_iter(rounds.nodes.iter().filter(is_peer).map(|peer| async move {
            let ping = client.call_with_timeout(&peer.node.address, &Ping, CALL_TIMEOUT);
            ping.await
                .ok()
                .map(|_| (peer.node.name.clone(), Instant::now()))
        }));
        rounds
            .peers
            .extend(join_all(pings).await.into_iter().flatten());
        rounds
            .peers
            .retain(|_, answered_at| answered_at.elapsed() < PEER_TIMEOUT);
        let peer_names = Vec::from_iter(rounds.peers.keys().map(String::as_str));
        let slots = order::assign_slots(own_name, &peer_names);
        let previous = std::mem::replace(&mut *self.slots.lock(), slots);
        if previous != slots {
            tracing::info!(slot_count = slots.0.count_ones(), "copying other tenants");
        }
        if slots.0 & !previous.0 != 0 {
            rounds.forget_polls();
            self.sweep_request.notify_one();
        }
        // A job may have added a tenant after this node had left it.
        self.retain_slots(SlotSet(slots.0 & previous.0));
        slots
    }

    async fn poll_log_nodes(&self, rounds: &mut Rounds, slots: SlotSet) {
        let (previous, own_time, started_at) = (&*rounds, Timestamp::now(), BootInstant::now());
        let list_logs = async |node| {
            let reply = self.exchange_logs(previous, node, slots, started_at);
            rpc::Result::Ok((node, reply.await?))
        };
        let list_records = async |(node, reply): (&types::NodeAddress, PollReply)| {
            Ok((node.name.clone(), self.exchange_records(node, reply).await?))
        };
        let nodes = Vec::from_iter(iter_log_nodes(&previous.nodes).map(|it| &it.node));
        let replies = poll_in_order(nodes, list_logs, list_records).await;
        rounds.replies = HashMap::from_iter(replies);
        let log_times = rounds.replies.values().map(|reply| reply.clock);
        rounds.clock = choose_poll_time(own_time, log_times.collect()).or(rounds.clock);
    }

    /// Returns whether every acknowledged commit of the known logs is on a node that has answered.
    fn check_poll(&self, rounds: &mut Rounds) -> bool {
        let names = iter_log_nodes(&rounds.nodes).map(|it| it.node.name.as_str());
        let log_nodes = HashMap::from_iter(names.map(|it| (it, rounds.replies.contains_key(it))));
        let get_configuration = |log: &Arc<Log>| log.state.lock().configuration.clone();
        let configurations =
            Vec::from_iter(self.logs.lock().values().filter_map(get_configuration));
        let is_complete =
            order::is_poll_complete(&log_nodes, &configurations, &self.destroyed_disks.lock());
        if is_complete {
            rounds.has_polled_all_tenants |= rounds.has_all_tenants;
        } else if !rounds.has_polled_all_tenants {
            // The earlier polls were complete only for the logs that were known then.
            rounds.polled_at = None;
        }
        let lacks_members = !is_complete && !rounds.replies.is_empty();
        if !std::mem::replace(&mut rounds.lacks_members, lacks_members) && lacks_members {
            tracing::warn!(
                ?log_nodes,
                "the lag grows, because two members of a log do not answer or have no intact record under nodes/"
            );
        }
        is_complete
    }

    /// The result has the records of the node's previous reply.
    async fn exchange_logs(
        &self,
        rounds: &Rounds,
        node: &types::NodeAddress,
        slots: SlotSet,
        started_at: BootInstant,
    ) -> rpc::Result<PollReply> {
        let PollReply {
            logs,
            records,
            hold_start,
            ..
        } = rounds.replies.get(&node.name).cloned().unwrap_or_default();
        // The configuration must precede the poll, or the present members could answer without a commit.
        let is_abandoned = |pending: &&PendingLog| {
            self.find_log(pending.key).is_some_and(|log| {
                let configuration = log.state.lock().configuration.clone();
                configuration.is_some_and(|it| {
                    order::is_former_member(&it, &node.name, pending.generation)
                        || pending.generation <= it.generation
                            && self.has_lost_quorum(&log, &rounds.nodes)
                })
            })
        };
        let abandoned = logs.iter().filter(is_abandoned);
        let abandoned = HashSet::<_>::from_iter(abandoned.map(|it| (it.key, it.generation)));
        let find_position = |log: PendingLog| match self.find_log(log.key) {
            Some(known) => Some((log.key, known.get_recoverable_lsn())),
            None => (self.is_orphan(rounds, log.key)).then_some((log.key, log.end_lsn)),
        };
        let positions = logs.into_iter().filter_map(find_position).collect();
        let (client, address) = (&self.node.client, &node.address);
        let exchange = ExchangeBackedUp { positions };
        let exchange = client.call_with_timeout(address, &exchange, CALL_TIMEOUT);
        let read_clock = async {
            let status = client
                .call_with_timeout(address, &Ping, CALL_TIMEOUT)
                .await?;
            Ok(status.clock - started_at.elapsed())
        };
        let (mut logs, clock) = tokio::try_join!(exchange, read_clock)?;
        logs.retain(|log| slots.contains_tenant(log.key.tenant));
        for log in &mut logs {
            if abandoned.contains(&(log.key, log.generation)) {
                log.end_lsn = log.end_lsn.min(log.archived_lsn);
            }
        }
        Ok(PollReply {
            logs,
            records,
            hold_start,
            clock,
        })
    }

    /// Releases the records of `reply` that the backup has, and replaces them by the node's present ones.
    async fn exchange_records(
        &self,
        node: &types::NodeAddress,
        mut reply: PollReply,
    ) -> rpc::Result<PollReply> {
        let (client, address) = (&self.node.client, &node.address);
        if let Some(record) = self.destination.claim.replaced_at.map(build_hold_start)
            && reply.hold_start < Some(record.version)
            && self.node.format.supports(FormatVersion::V4)
        {
            // A node with a full disk needs the releases all the more.
            let _ = client
                .call_with_timeout(address, &KeepRecord(record), CALL_TIMEOUT)
                .await;
        }
        let mut records = reply.records;
        records.retain(|kept| self.has_record(&kept.key, kept.version, SlotSet::ALL));
        if !records.is_empty() {
            let release = ReleaseKeptRecords { records };
            client
                .call_with_timeout(address, &release, CALL_TIMEOUT)
                .await?;
        }
        let listing = client.call_with_timeout(address, &ListKeptRecords, CALL_TIMEOUT);
        reply.records = listing.await?;
        let hold_starts = (reply.records).extract_if(.., |kept| kept.key == HOLD_START_KEY);
        reply.hold_start = hold_starts.last().map(|kept| kept.version);
        Ok(reply)
    }

    pub fn has_lost_quorum(&self, log: &Log, nodes: &[NodeRecord]) -> bool {
        let configuration = &log.state.lock().configuration;
        (configuration.as_ref())
            .is_some_and(|it| order::has_lost_quorum(it, &self.destroyed_disks.lock(), nodes))
    }

    /// A record precedes its logs, so a log that no later record names belongs to a purged branch.
    /// A record that only the log nodes have may name it.
    fn is_orphan(&self, rounds: &Rounds, key: BranchKey) -> bool {
        (rounds.unknown_logs.get(&key)).is_some_and(|it| rounds.record_barrier.has_passed(*it))
            && rounds.has_all_tenants
            && self.find_log(key).is_none()
            && !self.is_log_in_stored_record(key)
    }

    /// This node leaves a log when it reads the branch's purge, before the backup has that record.
    fn is_log_in_stored_record(&self, key: BranchKey) -> bool {
        let tenant = self.tenants.lock().get(&key.tenant).cloned();
        let record = tenant.and_then(|tenant| tenant.stored_record.lock().clone());
        record.is_some_and(|it| order::find_needed_branch(&it, key.branch).is_some())
    }

    /// Returns whether the log nodes have had a later record of the tenant of `key` than the backup has.
    fn is_record_behind(&self, records: &Backlog<String, u64>, key: BranchKey) -> bool {
        let tenant = self.tenants.lock().get(&key.tenant).cloned();
        let record_key = tenant.map(|it| format!("{TENANT_PREFIX}{}", it.record.lock().name));
        record_key.is_some_and(|it| records.contains_key(&it))
    }

    /// `swept_at` is the start of a sweep that had ended before this round's poll, if that is complete.
    fn update_record_barrier(
        &self,
        rounds: &mut Rounds,
        slots: SlotSet,
        swept_at: Option<Instant>,
    ) {
        let (barrier, versions) = (&mut rounds.record_barrier, rounds.records.iter_targets());
        if let Some(swept_at) = swept_at {
            let versions = versions.map(|(key, version)| (key.clone(), version));
            barrier.add_sweep(swept_at, Instant::now(), versions);
        }
        barrier.note_copies(self.jobs.find_oldest_record_request(), |key, version| {
            self.has_record(key, version, slots)
        });
    }

    fn update_log_backlog(
        self: &Arc<Self>,
        rounds: &mut Rounds,
        slots: SlotSet,
        is_poll_complete: bool,
    ) {
        let mut end_lsns = HashMap::<BranchKey, Lsn>::new();
        for pending in rounds.replies.values().flat_map(|reply| &reply.logs) {
            let end_lsn = end_lsns.entry(pending.key).or_default();
            *end_lsn = pending.end_lsn.max(*end_lsn);
            rounds
                .logs
                .add_target(pending.key, pending.end_lsn, rounds.polled_at);
            if let Some(log) = self.find_log(pending.key) {
                let mut state = log.state.lock();
                state.archived_lsn = state.archived_lsn.max(pending.archived_lsn);
                if state.archived_lsn > state.progress.backed_up_lsn {
                    self.request_job(Job::Log(pending.key));
                }
            }
        }
        if is_poll_complete {
            rounds.logs.limit_targets(|key| {
                let end_lsn = end_lsns.get(key).copied().unwrap_or_default();
                // After a purge, the log nodes stop reporting acknowledged commits too.
                if self.is_record_behind(&rounds.records, *key) {
                    return Lsn::MAX;
                }
                let log = self.find_log(*key);
                log.map_or(Lsn::MAX, |log| log.state.lock().archived_lsn.max(end_lsn))
            });
        }
        for key in rounds
            .logs
            .iter_keys()
            .filter(|key| self.find_log(**key).is_none())
        {
            let reported_at = *rounds.unknown_logs.entry(*key).or_insert_with(Instant::now);
            let is_swept = *self.swept_at.lock() > Some(reported_at);
            if reported_at.elapsed() > UNKNOWN_LOG_DELAY && !is_swept {
                self.sweep_request.notify_one();
            }
        }
        let mut logs = std::mem::take(&mut rounds.logs);
        logs.remove_reached(|key, lsn| match self.find_log(*key) {
            _ if !slots.contains_tenant(key.tenant) => true,
            Some(log) => log.get_recoverable_lsn() >= lsn,
            None => self.is_orphan(rounds, *key),
        });
        let pending = HashSet::<_>::from_iter(logs.iter_keys().chain(end_lsns.keys()));
        rounds
            .unknown_logs
            .retain(|key, _| pending.contains(key) && self.find_log(*key).is_none());
        rounds.logs = logs;
    }

    fn update_log_addresses(&self, rounds: &Rounds) {
        let mut copies = HashMap::<BranchKey, BTreeSet<(Lsn, &String)>>::new();
        for NodeRecord { node, .. } in &rounds.nodes {
            for log in rounds
                .replies
                .get(&node.name)
                .iter()
                .flat_map(|it| &it.logs)
            {
                copies
                    .entry(log.key)
                    .or_default()
                    .insert((log.end_lsn, &node.address));
            }
        }
        for (key, copies) in copies {
            if let Some(log) = self.find_log(key) {
                let addresses = copies.into_iter().rev().map(|(_, it)| it.clone());
                log.state.lock().reported_addresses = addresses.collect();
            }
        }
    }

    fn request_overdue_logs(self: &Arc<Self>, rounds: &Rounds) {
        let due_time = rounds.clock.unwrap_or_default() - self.options.log_delay;
        for (key, end_lsn) in rounds.logs.iter_overdue(due_time) {
            if let Some(log) = self.find_log(*key) {
                log.state.lock().overdue_lsn = end_lsn;
                self.request_job(Job::Log(*key));
            }
        }
    }

    fn update_record_backlog(self: &Arc<Self>, rounds: &mut Rounds, slots: SlotSet) {
        for kept in rounds.replies.values().flat_map(|reply| &reply.records) {
            rounds
                .records
                .add_target(kept.key.clone(), kept.version, rounds.polled_at);
        }
        (rounds.records).remove_reached(|key, version| self.has_record(key, version, slots));
        for key in rounds.records.iter_keys() {
            self.request_job(Job::Record(key.clone()));
        }
    }
}

fn iter_log_nodes(nodes: &[NodeRecord]) -> impl Iterator<Item = &NodeRecord> {
    nodes.iter().filter(|it| it.role == Role::LogNode)
}
