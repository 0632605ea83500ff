//! Checks the migrations that `bunting history` listed.

use std::collections::HashSet;

use super::history::{Forest, Histories};
use super::{EventIndex, Promise, Report};
use crate::record::*;

pub(super) fn check_listings(
    index: &EventIndex,
    forest: &Forest,
    histories: &Histories,
    report: &mut Report,
) {
    let tolerance = index.settings.clock_tolerance;
    for listing in &index.history_listings {
        let mut report_problem = |id: TransactionId, problem: &str| {
            let message = format!("history of {}: migration {id} {problem}", listing.branch);
            report.add_violation(Promise::History, listing.interval.start, message);
        };
        let chains = histories.get_chains(&listing.branch);
        let mut listed_ids = HashSet::new();
        for migration in &listing.migrations {
            let (id, restore_time) = (migration.id, migration.restore_time);
            if migration.action_restore_time + 1 + tolerance < migration.connection_time {
                report_problem(id, "is in an action that starts before its session");
            }
            if !listed_ids.insert(id) {
                report_problem(id, "is listed twice");
            }
            let Some(chain_index) = chains
                .iter()
                .position(|chain| chain.contains_transaction(forest, id))
            else {
                report_problem(id, "is listed, but the branch did not commit it");
                continue;
            };
            let depth = forest.get_depth(id);
            if restore_time + 1 + tolerance < chains[chain_index].path[depth - 1].commit_sent_at {
                report_problem(id, "has a commit_time before its COMMIT was sent");
            }
            for (time, earlier_commit_count) in migration.list_restore_times() {
                let restores = index.copy_requests.iter().filter(|request| {
                    request.restore_time == Some(time) && request.source == listing.branch
                });
                let mut heads = restores.filter_map(|request| {
                    index
                        .find_first_read(&request.branch)?
                        .heads
                        .get(chain_index)
                });
                if heads.any(|&head| forest.get_depth(head) + earlier_commit_count >= depth) {
                    let time = format_time(time);
                    report_problem(id, &format!("or its action is in a copy at {time}"));
                }
            }
        }
        for chain in chains {
            for transaction in
                &chain.path[..chain.get_confirmed_depth(listing.interval.start - tolerance)]
            {
                if transaction.is_migration
                    && transaction.commit_sent_at > listing.since + tolerance
                    && !listed_ids.contains(&transaction.id)
                {
                    report_problem(transaction.id, "is committed, but not listed");
                }
            }
        }
    }
}
