//! Twice a second, asks the log nodes what the backup lacks, and stores how far it is complete.

use crate::{Backup, jobs::Job};
use backup_protocol::{backlog::Backlog, order};
use futures::future::join_all;
use node::{NodeRecord, Ping, Role};
use rpc::{
    backup::{ExchangeBackedUp, PendingLog},
    recovery::{KeptVersion, ListKeptRecords, ReleaseKeptRecords},
};
use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::{MissedTickBehavior, interval, timeout};
use types::{
    BranchKey, Lsn, Timestamp,
    backup::{PROGRESS_KEY, SlotSet},
};

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// After this silence, the other backup nodes take over a node's tenants.
const PEER_TIMEOUT: Duration = Duration::from_secs(3);
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// A record usually follows its log within this time.
const UNKNOWN_LOG_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Rounds {
    nodes: Vec<NodeRecord>,
    /// By name, when each other backup node last answered.
    peers: HashMap<String, Instant>,
    /// By log node, its last reply.
    replies: HashMap<String, (Vec<PendingLog>, Vec<KeptVersion>)>,
    /// The logs that no record names, with the time of their first report.
    unknown_logs: HashMap<BranchKey, Instant>,
    logs: Backlog<BranchKey, Lsn>,
    records: Backlog<String, u64>,
    /// The start of the last poll that has seen every acknowledged commit.
    polled_at: Option<Timestamp>,
}

impl Backup {
    pub async fn run_rounds(self: Arc<Self>) {
        tasks::spawn_critical_loop("the backup's progress", self.clone().publish_progress());
        let (mut rounds, mut ticks) = (Rounds::default(), interval(ROUND_INTERVAL));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let (slots, time) = self.run_round(&mut rounds).await;
            match timeout(STORE_TIMEOUT, self.destination.advance_state(slots, time)).await {
                Ok(Ok(state)) => drop(self.state.send_replace(state)),
                Ok(Err(error)) => crate::report_failure("store the backup's state", &error),
                Err(error) => crate::report_failure("store the backup's state", &error.into()),
            }
        }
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
            rounds.nodes = nodes;
            self.sweep_request.notify_one();
        }
        let slots = self.update_slots(rounds).await;
        let started_at = Timestamp::now();
        let is_poll_complete = self.poll_log_nodes(rounds, slots).await;
        self.update_record_backlog(rounds, slots);
        self.update_log_addresses(rounds);
        self.update_log_backlog(rounds, slots, is_poll_complete);
        self.request_overdue_logs(rounds);
        if is_poll_complete {
            rounds.polled_at = Some(started_at);
        }
        let is_swept = self.last_sweep.lock().is_some_and(|it| it.slots == slots);
        let time = rounds.records.get_complete_until(rounds.polled_at);
        let time = rounds.logs.get_complete_until(time);
        (
            slots,
            time.filter(|_| is_swept && !self.jobs.has_required_job()),
        )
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
        if std::mem::replace(&mut *self.slots.lock(), slots) != slots {
            tracing::info!(slot_count = slots.0.count_ones(), "copying other tenants");
            *self.last_sweep.lock() = None;
            // Another node may change the logs that this one has left.
            self.logs
                .lock()
                .retain(|key, _| slots.contains_tenant(key.tenant));
            self.tenants
                .lock()
                .retain(|id, _| slots.contains_tenant(*id));
            self.sweep_request.notify_one();
        }
        slots
    }

    /// Returns whether every acknowledged commit is on a node that has answered.
    async fn poll_log_nodes(&self, rounds: &mut Rounds, slots: SlotSet) -> bool {
        let log_nodes = rounds.nodes.iter().filter(|it| it.role == Role::LogNode);
        let previous = &*rounds;
        let polls = Vec::from_iter(log_nodes.map(|it| async move {
            let reply = self.poll_log_node(previous, &it.node, slots).await;
            (it.node.name.clone(), reply)
        }));
        let polls = join_all(polls).await;
        let node_count = polls.len();
        let replies = polls
            .into_iter()
            .filter_map(|(name, it)| Some((name, it.ok()?)));
        rounds.replies = replies.collect();
        let misses_quorum = |log: &Arc<crate::log_copy::Log>| {
            let state = log.state.lock();
            let members = state.configuration.iter().flat_map(|it| it.iter_members());
            let silent = members.filter(|it| !rounds.replies.contains_key(&it.node.name));
            HashSet::<_>::from_iter(silent.map(|it| it.disk)).len() > 1
        };
        let silent_count = node_count - rounds.replies.len();
        !rounds.replies.is_empty()
            && (silent_count <= 1 || !self.logs.lock().values().any(misses_quorum))
    }

    async fn poll_log_node(
        &self,
        rounds: &Rounds,
        node: &types::NodeAddress,
        slots: SlotSet,
    ) -> rpc::Result<(Vec<PendingLog>, Vec<KeptVersion>)> {
        let (logs, mut records) = rounds.replies.get(&node.name).cloned().unwrap_or_default();
        // The configuration must precede the poll, or the present members could answer without a commit.
        let is_abandoned = |pending: &&PendingLog| {
            self.find_log(pending.key).is_some_and(|log| {
                let configuration = &log.state.lock().configuration;
                (configuration.as_ref())
                    .is_some_and(|it| order::is_former_member(it, &node.name, pending.generation))
            })
        };
        let abandoned = logs.iter().filter(is_abandoned);
        let abandoned = HashSet::<_>::from_iter(abandoned.map(|it| (it.key, it.generation)));
        let find_position = |log: PendingLog| match self.find_log(log.key) {
            Some(known) => Some((log.key, known.get_recoverable_lsn())),
            None => (self.is_orphan(rounds, log.key)).then_some((log.key, log.end_lsn)),
        };
        let positions = logs.into_iter().filter_map(find_position).collect();
        records.retain(|kept| {
            let read = self.records.lock().get(&kept.key).copied();
            read.is_some_and(|it| it.skipped_tenant.is_none() && it.version >= kept.version)
        });
        let (client, address) = (&self.node.client, &node.address);
        let list_records = async {
            if !records.is_empty() {
                let release = ReleaseKeptRecords { records };
                client
                    .call_with_timeout(address, &release, CALL_TIMEOUT)
                    .await?;
            }
            client
                .call_with_timeout(address, &ListKeptRecords, CALL_TIMEOUT)
                .await
        };
        let exchange = ExchangeBackedUp { positions };
        let exchange = client.call_with_timeout(address, &exchange, CALL_TIMEOUT);
        let (mut logs, records) = tokio::try_join!(exchange, list_records)?;
        logs.retain(|log| slots.contains_tenant(log.key.tenant));
        for log in &mut logs {
            if abandoned.contains(&(log.key, log.generation)) {
                log.end_lsn = log.end_lsn.min(log.archived_lsn);
            }
        }
        Ok((logs, records))
    }

    /// A record precedes its logs, so a log that no later record names belongs to a purged branch.
    /// A record that only the log nodes have may name it.
    fn is_orphan(&self, rounds: &Rounds, key: BranchKey) -> bool {
        let times = rounds.unknown_logs.get(&key).zip(*self.last_sweep.lock());
        times.is_some_and(|(reported_at, sweep)| *reported_at < sweep.started_at)
            && !self.jobs.has_record_job()
            && rounds.records.iter_keys().next().is_none()
            && self.find_log(key).is_none()
    }

    fn update_log_backlog(
        self: &Arc<Self>,
        rounds: &mut Rounds,
        slots: SlotSet,
        is_poll_complete: bool,
    ) {
        let mut end_lsns = HashMap::<BranchKey, Lsn>::new();
        for pending in rounds.replies.values().flat_map(|(logs, _)| logs) {
            let end_lsn = end_lsns.entry(pending.key).or_default();
            *end_lsn = pending.end_lsn.max(*end_lsn);
            rounds
                .logs
                .add_target(pending.key, pending.end_lsn, rounds.polled_at);
            if let Some(log) = self.find_log(pending.key) {
                let mut state = log.state.lock();
                state.archived_lsn = state.archived_lsn.max(pending.archived_lsn);
                if state.archived_lsn > state.progress.backed_up_lsn {
                    self.request_job(Job::Log(pending.key), false);
                }
            }
        }
        if is_poll_complete {
            rounds.logs.limit_targets(|key| {
                let end_lsn = end_lsns.get(key).copied().unwrap_or_default();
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
            let is_swept = self
                .last_sweep
                .lock()
                .is_some_and(|it| it.started_at > reported_at);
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
            for log in rounds.replies.get(&node.name).iter().flat_map(|it| &it.0) {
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
        let due_time = Timestamp::now() - self.options.log_delay;
        for (key, end_lsn) in rounds.logs.iter_overdue(due_time) {
            if let Some(log) = self.find_log(*key) {
                log.state.lock().overdue_lsn = end_lsn;
                self.request_job(Job::Log(*key), false);
            }
        }
    }

    fn update_record_backlog(self: &Arc<Self>, rounds: &mut Rounds, slots: SlotSet) {
        for kept in rounds.replies.values().flat_map(|(_, records)| records) {
            rounds
                .records
                .add_target(kept.key.clone(), kept.version, rounds.polled_at);
        }
        rounds.records.remove_reached(|key, version| {
            let read = self.records.lock().get(key).copied();
            read.is_some_and(|read| read.is_finished(version, slots))
        });
        for key in rounds.records.iter_keys() {
            self.request_job(Job::Record(key.clone()), false);
        }
    }
}
