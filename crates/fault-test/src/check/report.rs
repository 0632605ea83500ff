//! The result of a check: how much the record covers, and what it violates.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::Serialize;

use super::Promise;
use super::delays::check_commit_gap;
use crate::record::*;

/// One fault can spoil every later read, so only the earliest violations are kept.
const EXAMPLE_COUNT_MAX: usize = 8;

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub acknowledged_commit_count: usize,
    /// COMMIT was sent, and no acknowledgement arrived.
    pub unacknowledged_commit_count: usize,
    pub read_count: usize,
    /// Reads that compared a digest of all rows.
    pub full_read_count: usize,
    pub replica_read_count: usize,
    pub long_snapshot_count: usize,
    pub branch_count: usize,
    pub restore_count: usize,
    pub refusal_count: usize,
    pub failed_copy_request_count: usize,
    /// Computes that acknowledged a commit on a branch where another had done so before.
    pub compute_restart_count: usize,
    pub stale_writer_probe_count: usize,
    pub quorum_outage_count: usize,
    pub history_listing_count: usize,
    pub dense_read_count: usize,
    pub undo_count: usize,
    pub streamed_commit_count: usize,
    pub operation_counts: BTreeMap<OperationKind, usize>,
    pub scenarios: BTreeMap<String, ScenarioSummary>,
    pub sqlstate_counts: BTreeMap<String, usize>,
    pub violations: BTreeMap<Promise, Violations>,
}

#[derive(Debug, Default, Serialize)]
pub struct ScenarioSummary {
    pub run_count: usize,
    /// The longest time without an acknowledgement on a branch under load. Includes the time for
    /// which the scenario kept a quorum down.
    pub commit_gap_max_seconds: f64,
}

#[derive(Debug, Default, Serialize)]
pub struct Violations {
    pub count: usize,
    /// The earliest ones, each beginning with its time.
    pub examples: Vec<String>,
}

impl Report {
    pub(super) fn summarize_events(events: &[Event]) -> Self {
        let mut report = Self::default();
        let mut pending_transactions = HashMap::new();
        let mut computes_by_branch: HashMap<_, HashSet<_>> = HashMap::new();
        let mut acknowledgement_times = HashMap::new();
        let mut commit_gap_max = 0;
        // The administrator's branches lose their clients by design.
        let administered_branches: HashSet<_> = events
            .iter()
            .filter_map(|event| match event {
                Event::Lookup(lookup) => lookup.value.as_ref(),
                _ => None,
            })
            .collect();
        for event in events {
            match event {
                Event::Transaction(transaction) => {
                    pending_transactions.insert(transaction.id, transaction);
                }
                Event::Acknowledgement { id, time } => {
                    report.acknowledged_commit_count += 1;
                    if let Some(transaction) = pending_transactions.remove(id) {
                        let computes = computes_by_branch.entry(&transaction.branch).or_default();
                        computes.insert(transaction.compute_id);
                        if transaction.chain_index != SINGLE_COMMIT_CHAIN_INDEX
                            && !administered_branches.contains(&transaction.branch)
                        {
                            let previous = acknowledgement_times.insert(&transaction.branch, *time);
                            commit_gap_max = commit_gap_max.max(time - previous.unwrap_or(*time));
                        }
                    }
                }
                Event::Read(read) => {
                    report.read_count += 1;
                    report.full_read_count += usize::from(read.digest.is_some());
                    report.replica_read_count += usize::from(read.kind == ReadKind::Replica);
                }
                Event::CopyRequest(request) => match (&request.outcome, request.restore_time) {
                    (CopyOutcome::Created, None) => report.branch_count += 1,
                    (CopyOutcome::Created, Some(_)) => report.restore_count += 1,
                    (CopyOutcome::Refused { .. }, _) => report.refusal_count += 1,
                    (CopyOutcome::Failed { .. }, _) => report.failed_copy_request_count += 1,
                },
                Event::Operation(operation) => {
                    *report.operation_counts.entry(operation.kind).or_default() += 1;
                }
                Event::HistoryListing(_) => report.history_listing_count += 1,
                Event::StreamedCommit(_) => report.streamed_commit_count += 1,
                Event::LedgerRead { .. } => report.dense_read_count += 1,
                Event::LongSnapshot { .. } => report.long_snapshot_count += 1,
                Event::Undo(undo) => {
                    report.undo_count += usize::from(undo.outcome == UndoOutcome::Applied)
                }
                Event::Scenario { name, interval } => {
                    let open_gaps = acknowledgement_times
                        .values()
                        .map(|time| interval.end - time);
                    commit_gap_max = open_gaps.fold(commit_gap_max, Time::max);
                    check_commit_gap(name, interval.start, commit_gap_max, &mut report);
                    let summary = report.scenarios.entry(name.clone()).or_default();
                    let gap_seconds = std::mem::take(&mut commit_gap_max) as f64 / 1e6;
                    summary.commit_gap_max_seconds =
                        summary.commit_gap_max_seconds.max(gap_seconds);
                    summary.run_count += 1;
                }
                Event::QuorumOutage { .. } => report.quorum_outage_count += 1,
                Event::StaleWriterProbe { .. } => report.stale_writer_probe_count += 1,
                Event::SqlError { sqlstate, .. } => {
                    *report.sqlstate_counts.entry(sqlstate.clone()).or_default() += 1;
                }
                Event::Settings(_)
                | Event::Tenant(_)
                | Event::Lookup(_)
                | Event::Opening(_)
                | Event::Stream { .. }
                | Event::Failure { .. } => {}
            }
        }
        report.unacknowledged_commit_count = pending_transactions.len();
        let restart_counts = computes_by_branch.values().map(|ids| ids.len() - 1);
        report.compute_restart_count = restart_counts.sum();
        report
    }

    pub(super) fn add_violation(&mut self, promise: Promise, time: Time, message: String) {
        let violations = self.violations.entry(promise).or_default();
        violations.count += 1;
        let message = message.replace('\n', " ");
        violations
            .examples
            .push(format!("{} {message}", format_time(time)));
        violations.examples.sort_unstable();
        violations.examples.truncate(EXAMPLE_COUNT_MAX);
    }

    pub fn is_passed(&self) -> bool {
        self.violations.is_empty()
    }

    pub fn format_text(&self) -> String {
        let counts = [
            ("acknowledged commits", self.acknowledged_commit_count),
            ("unacknowledged commits", self.unacknowledged_commit_count),
            ("reads", self.read_count),
            ("reads of all rows", self.full_read_count),
            ("reads on replicas", self.replica_read_count),
            ("long snapshots on replicas", self.long_snapshot_count),
            ("branches", self.branch_count),
            ("restores", self.restore_count),
            ("refusals", self.refusal_count),
            ("failed copy requests", self.failed_copy_request_count),
            ("compute restarts", self.compute_restart_count),
            ("stale writer probes", self.stale_writer_probe_count),
            ("quorum outages", self.quorum_outage_count),
            ("history listings", self.history_listing_count),
            ("reads of dense rows", self.dense_read_count),
            ("undos", self.undo_count),
            ("streamed commits", self.streamed_commit_count),
        ];
        let mut lines = Vec::from(counts.map(|(name, count)| format!("{count:>9} {name}")));
        for (kind, count) in &self.operation_counts {
            lines.push(format!("{count:>9} operations of kind {kind:?}"));
        }
        for (name, summary) in &self.scenarios {
            let (count, gap) = (summary.run_count, summary.commit_gap_max_seconds);
            lines.push(format!(
                "{count:>9} runs of {name}, longest commit gap {gap:.1} s"
            ));
        }
        for (sqlstate, count) in &self.sqlstate_counts {
            lines.push(format!("{count:>9} errors with SQLSTATE {sqlstate}"));
        }
        for (promise, Violations { count, examples }) in &self.violations {
            lines.push(format!("VIOLATED: {promise:?}, {count} times"));
            lines.extend(examples.iter().map(|example| format!("  {example}")));
        }
        if self.is_passed() {
            lines.push("Every promise held.".to_owned());
        }
        lines.join("\n")
    }
}
