//! Derives the one sequence of commits that each chain of each branch must have had.

use std::collections::HashMap;

use super::{EventIndex, Promise, Report};
use crate::record::*;

#[derive(Clone, Copy)]
pub(super) struct ForestNode<'a> {
    pub transaction: &'a Transaction,
    /// The number of transactions in the chain up to and including this one.
    pub depth: usize,
    /// The sum of those transactions' deltas.
    pub digest: Digest,
}

/// The transactions that were sent COMMIT, each linked to the head that it read.
pub(super) struct Forest<'a> {
    nodes: HashMap<TransactionId, ForestNode<'a>>,
}

impl<'a> Forest<'a> {
    /// Omits a transaction that read an unknown head, which [`Histories::build`] reports.
    pub fn build(index: &EventIndex<'a>) -> Self {
        let mut nodes: HashMap<_, ForestNode> = HashMap::new();
        for &transaction in &index.transactions {
            let (depth, digest) = match nodes.get(&transaction.previous_id) {
                Some(previous) => (previous.depth, previous.digest),
                None if transaction.previous_id == NO_TRANSACTION => (0, Digest::default()),
                None => continue,
            };
            let node = ForestNode {
                transaction,
                depth: depth + 1,
                digest: digest + transaction.delta,
            };
            nodes.insert(transaction.id, node);
        }
        Self { nodes }
    }

    pub fn find_node(&self, id: TransactionId) -> Option<ForestNode<'a>> {
        self.nodes.get(&id).copied()
    }

    pub fn get_depth(&self, id: TransactionId) -> usize {
        self.find_node(id).map_or(0, |node| node.depth)
    }

    /// Returns the chain that ends in `head`, oldest first.
    fn trace_path(&self, head: TransactionId) -> Vec<&'a Transaction> {
        let get_previous = |node: &ForestNode| self.find_node(node.transaction.previous_id);
        let nodes = std::iter::successors(self.find_node(head), get_previous);
        let mut path: Vec<_> = nodes.map(|node| node.transaction).collect();
        path.reverse();
        path
    }
}

/// A client learned at `time` that `head` is committed.
struct Observation {
    head: TransactionId,
    time: Time,
    /// Seen in a copy. The log can be ahead of what the source's compute has made visible.
    is_from_copy: bool,
}

#[derive(Default)]
pub(super) struct ChainHistory<'a> {
    pub path: Vec<&'a Transaction>,
    /// For each transaction of `path`, when a client first knew that it was committed. Ascending.
    confirmation_times: Vec<Time>,
    /// Like `confirmation_times`, but counts what copies have shown too.
    durability_times: Vec<Time>,
    /// How many transactions the branch started with.
    pub inherited_depth: usize,
}

impl<'a> ChainHistory<'a> {
    /// Returns how many transactions were known to be committed before `time`.
    pub fn get_confirmed_depth(&self, time: Time) -> usize {
        self.confirmation_times
            .partition_point(|&confirmation_time| confirmation_time < time)
    }

    /// Returns how many transactions were known to be in the committed log before `time`.
    pub fn get_durable_depth(&self, time: Time) -> usize {
        self.durability_times
            .partition_point(|&durability_time| durability_time < time)
    }

    pub fn describe_transaction(&self, index: usize) -> String {
        let transaction = self.path[index];
        let confirmation = match self.confirmation_times[index] {
            Time::MAX => "seen in a copy".to_owned(),
            time => format!("confirmed at {}", format_time(time)),
        };
        format!(
            "transaction {} (chain {}, COMMIT sent at {}, {confirmation})",
            transaction.id,
            transaction.chain_index,
            format_time(transaction.commit_sent_at)
        )
    }

    pub fn contains_transaction(&self, forest: &Forest, id: TransactionId) -> bool {
        let index = forest.get_depth(id).checked_sub(1);
        let transaction = index.and_then(|index| self.path.get(index));
        transaction.map_or(NO_TRANSACTION, |transaction| transaction.id) == id
    }

    /// Takes the path of the latest observation, extended as far as the others allow.
    fn choose_path(forest: &Forest<'a>, observations: &[Observation]) -> Vec<&'a Transaction> {
        let own_observations = observations.iter().filter(|seen| !seen.is_from_copy);
        let latest = own_observations.max_by_key(|seen| seen.time);
        let latest_head = latest.map_or(NO_TRANSACTION, |seen| seen.head);
        let latest_path = forest.trace_path(latest_head);
        let heads = observations.iter().map(|seen| seen.head);
        let deepest_head = heads.max_by_key(|&head| forest.get_depth(head));
        let deepest_path = forest.trace_path(deepest_head.unwrap_or(NO_TRANSACTION));
        if latest_path.is_empty() || deepest_path[latest_path.len() - 1].id == latest_head {
            deepest_path
        } else {
            latest_path
        }
    }

    fn build(
        forest: &Forest<'a>,
        observations: &[Observation],
        origin: Option<(&Self, TransactionId)>,
    ) -> Self {
        let path = Self::choose_path(forest, observations);
        let mut history = Self {
            confirmation_times: vec![Time::MAX; path.len()],
            durability_times: Vec::new(),
            inherited_depth: origin.map_or(0, |(_, head)| forest.get_depth(head).min(path.len())),
            path,
        };
        if let Some((source, _)) = origin {
            let times = history.confirmation_times.iter_mut();
            let pairs = times.zip(&source.confirmation_times);
            pairs
                .take(history.inherited_depth)
                .for_each(|(time, source)| *time = *source);
        }
        let own_observations = observations.iter().filter(|seen| !seen.is_from_copy);
        history.confirmation_times = history.compute_earliest_times(forest, own_observations);
        history.durability_times = history.compute_earliest_times(forest, observations.iter());
        history
    }

    /// Returns `confirmation_times`, each lowered to the first of `observations` that holds its transaction.
    fn compute_earliest_times<'b>(
        &self,
        forest: &Forest,
        observations: impl Iterator<Item = &'b Observation>,
    ) -> Vec<Time> {
        let mut times = self.confirmation_times.clone();
        for seen in observations {
            if seen.head != NO_TRANSACTION && self.contains_transaction(forest, seen.head) {
                let time = &mut times[forest.get_depth(seen.head) - 1];
                *time = seen.time.min(*time);
            }
        }
        let mut earliest_time = Time::MAX;
        for time in times.iter_mut().rev() {
            earliest_time = earliest_time.min(*time);
            *time = earliest_time;
        }
        times
    }

    fn report_conflicts(
        &self,
        branch: &str,
        forest: &Forest,
        observations: &[Observation],
        report: &mut Report,
    ) {
        for seen in observations {
            let id = seen.head;
            if id != NO_TRANSACTION && forest.find_node(id).is_none() {
                let message = format!("{branch}: transaction {id} is visible without a COMMIT");
                report.add_violation(Promise::Atomicity, seen.time, message);
            } else if !self.contains_transaction(forest, id) {
                let (promise, evidence) = if seen.is_from_copy {
                    (Promise::ExactCopies, "is in a copy")
                } else {
                    (Promise::Durability, "was acknowledged or read")
                };
                let message =
                    format!("{branch}: transaction {id} {evidence}, but later history lacks it");
                report.add_violation(promise, seen.time, message);
            }
        }
        let mut own_transactions = self.path[self.inherited_depth..].iter();
        if let Some(foreign) = own_transactions.find(|transaction| transaction.branch != branch) {
            let (id, other_branch) = (foreign.id, &foreign.branch);
            let message = format!("{branch}: holds transaction {id} of {other_branch}");
            report.add_violation(Promise::Independence, foreign.commit_sent_at, message);
        }
    }
}

pub(super) struct Histories<'a> {
    chains_by_branch: HashMap<&'a str, Vec<ChainHistory<'a>>>,
}

impl<'a> Histories<'a> {
    /// Reports every observation that does not fit its branch's history.
    pub fn build(index: &EventIndex<'a>, forest: &Forest<'a>, report: &mut Report) -> Self {
        let mut observations = collect_observations(index);
        let roots = index.tenants.iter().map(|tenant| (&*tenant.branch, None));
        let copies = index.copy_requests.iter().filter_map(|request| {
            let heads = &index.find_first_read(&request.branch)?.heads;
            Some((&*request.branch, Some((&*request.source, heads))))
        });
        let mut chains_by_branch: HashMap<_, Vec<ChainHistory>> = HashMap::new();
        for (branch, origin) in roots.chain(copies) {
            let mut observations = observations.remove(branch).unwrap_or_default();
            observations.resize_with(index.settings.chain_count, Vec::new);
            let chains = (0..observations.len()).map(|chain_index| {
                let origin = origin.and_then(|(source, heads)| {
                    let source_chain = &chains_by_branch.get(source)?[chain_index];
                    Some((source_chain, *heads.get(chain_index)?))
                });
                let history = ChainHistory::build(forest, &observations[chain_index], origin);
                history.report_conflicts(branch, forest, &observations[chain_index], report);
                history
            });
            chains_by_branch.insert(branch, chains.collect());
        }
        Self { chains_by_branch }
    }

    pub fn get_chains(&self, branch: &str) -> &[ChainHistory<'a>] {
        self.chains_by_branch
            .get(branch)
            .map_or(&[], |chains| chains)
    }
}

fn collect_observations<'a>(index: &EventIndex<'a>) -> HashMap<&'a str, Vec<Vec<Observation>>> {
    let mut observations: HashMap<_, Vec<Vec<_>>> = HashMap::new();
    let mut add_observation = |branch: &'a str, chain_index: usize, head, time, is_from_copy| {
        let chains = observations.entry(branch).or_default();
        chains.resize_with(index.settings.chain_count, Vec::new);
        if let Some(chain) = chains.get_mut(chain_index) {
            chain.push(Observation {
                head,
                time,
                is_from_copy,
            });
        }
    };
    for transaction in &index.transactions {
        let (branch, chain_index) = (&*transaction.branch, transaction.chain_index);
        let (previous_id, sent_at) = (transaction.previous_id, transaction.commit_sent_at);
        add_observation(branch, chain_index, previous_id, sent_at, false);
        if let Some(&time) = index.acknowledgement_times.get(&transaction.id) {
            add_observation(branch, chain_index, transaction.id, time, false);
        }
    }
    for read in index.reads_by_branch.values().flatten() {
        for (chain_index, &head) in read.heads.iter().enumerate() {
            add_observation(&read.branch, chain_index, head, read.interval.end, false);
        }
    }
    for request in &index.copy_requests {
        let heads = index
            .find_first_read(&request.branch)
            .into_iter()
            .flat_map(|read| &read.heads);
        for (chain_index, &head) in heads.enumerate() {
            let time = request.interval.end;
            add_observation(&request.source, chain_index, head, time, true);
        }
    }
    observations
}
