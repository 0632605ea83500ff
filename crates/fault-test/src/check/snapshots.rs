//! Checks what reads and transactions saw against their branch's history.

use super::history::{ChainHistory, Forest, Histories};
use super::{EventIndex, Promise, Report};
use crate::record::*;

pub(super) fn check_snapshots(
    index: &EventIndex,
    forest: &Forest,
    histories: &Histories,
    report: &mut Report,
) {
    for read in index.reads_by_branch.values().flatten() {
        check_content(read, index.settings.chain_count, forest, report);
        check_freshness(read, forest, histories.get_chains(&read.branch), report);
    }
    for transaction in &index.transactions {
        let chains = histories.get_chains(&transaction.branch);
        let Some(chain) = chains.get(transaction.chain_index) else {
            continue;
        };
        let depth = forest.get_depth(transaction.previous_id);
        let confirmed_depth = chain.get_confirmed_depth(transaction.started_at);
        if depth < confirmed_depth.max(chain.inherited_depth) {
            let message = format!(
                "{}: transaction {} did not see {}",
                transaction.branch,
                transaction.id,
                chain.describe_transaction(depth)
            );
            report.add_violation(Promise::FreshReads, transaction.started_at, message);
        }
    }
}

/// Returns when the last of the transactions up to `heads` was sent COMMIT. Whatever was confirmed
/// before then precedes it in the log, so a prefix that holds `heads` holds that too.
pub(super) fn get_last_commit_time(forest: &Forest, heads: &[TransactionId]) -> Time {
    let nodes = heads.iter().filter_map(|&head| forest.find_node(head));
    let times = nodes.map(|node| node.transaction.commit_sent_at);
    times.max().unwrap_or(Time::MIN)
}

fn check_content(read: &Read, chain_count: usize, forest: &Forest, report: &mut Report) {
    let (branch, heads) = (&read.branch, &read.heads);
    // Whether a copy may lack the tables depends on its restore time.
    if heads.len() != chain_count && !(heads.is_empty() && read.kind == ReadKind::First) {
        let message = format!("{branch}: expected {chain_count} heads, but read {heads:?}");
        report.add_violation(Promise::Atomicity, read.interval.end, message);
    }
    let nodes = heads.iter().filter_map(|&head| forest.find_node(head));
    let expected_digest = nodes.fold(Digest::default(), |sum, node| sum + node.digest);
    if let Some(digest) = read.digest.filter(|&digest| digest != expected_digest) {
        let message = format!(
            "{branch}: a {:?} read of heads {heads:?} has {digest:?}, expected {expected_digest:?}",
            read.kind
        );
        report.add_violation(Promise::Atomicity, read.interval.end, message);
    }
}

fn check_freshness(read: &Read, forest: &Forest, chains: &[ChainHistory], report: &mut Report) {
    let threshold = get_last_commit_time(forest, &read.heads).max(read.interval.start);
    for (chain, &head) in chains.iter().zip(&read.heads) {
        let confirmed_depth = match read.kind {
            ReadKind::Replica => chain.get_durable_depth(threshold),
            _ => chain.get_confirmed_depth(threshold),
        };
        let (promise, required_depth) = match read.kind {
            ReadKind::Last => (Promise::Durability, chain.path.len()),
            _ => (
                Promise::FreshReads,
                confirmed_depth.max(chain.inherited_depth),
            ),
        };
        let depth = forest.get_depth(head);
        if depth < required_depth {
            let message = format!(
                "{}: a {:?} read lacks {} commits, from {} on",
                read.branch,
                read.kind,
                required_depth - depth,
                chain.describe_transaction(depth)
            );
            report.add_violation(promise, read.interval.start, message);
        }
    }
}
