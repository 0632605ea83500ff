//! A change stream has every commit of its branch in order, and nothing else. It may repeat commits.

use super::history::{Forest, Histories};
use super::{EventIndex, Promise, Report};
use crate::record::*;

pub(super) fn check_streams(
    index: &EventIndex,
    forest: &Forest,
    histories: &Histories,
    report: &mut Report,
) {
    for (branch, interval, commits) in &index.streams {
        let chains = histories.get_chains(branch);
        let mut report_violation = |time, message| {
            report.add_violation(Promise::ChangeStream, time, format!("{branch}: {message}"));
        };
        // A commit that was sent before the slot existed may be in the stream or not.
        let mut depths = Vec::from_iter(chains.iter().map(|chain| {
            (chain.path).partition_point(|transaction| transaction.commit_sent_at < interval.start)
        }));
        for &&StreamedCommit { id, time, .. } in commits.iter().filter(|it| it.id != NO_TRANSACTION)
        {
            let Some(node) = forest.find_node(id).filter(|node| {
                let chain = chains.get(node.transaction.chain_index);
                chain.is_some_and(|chain| chain.contains_transaction(forest, id))
            }) else {
                report_violation(
                    time,
                    format!("transaction {id} was streamed, and is not committed"),
                );
                continue;
            };
            let (chain_index, sent_at) = (
                node.transaction.chain_index,
                node.transaction.commit_sent_at,
            );
            if node.depth > depths[chain_index] + 1 {
                let missing = chains[chain_index].describe_transaction(depths[chain_index]);
                report_violation(time, format!("the stream skipped {missing}"));
            }
            depths[chain_index] = depths[chain_index].max(node.depth);
            let mut outages = index.quorum_outages.iter();
            if outages.any(|outage| outage.start <= sent_at && time <= outage.end) {
                report_violation(
                    time,
                    format!("transaction {id} was streamed without a quorum"),
                );
            }
        }
        for (chain, depth) in chains.iter().zip(depths) {
            if depth < chain.get_confirmed_depth(interval.end) {
                let missing = chain.describe_transaction(depth);
                report_violation(interval.end, format!("the stream ended without {missing}"));
            }
        }
    }
}
