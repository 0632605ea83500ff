//! Tests a record against each promise. Uses no I/O and no knowledge of the service's internals.
//!
//! Every transaction names the head that it read in its chain, so the transactions form a forest.
//! The service is correct if, for each branch and chain, all that clients saw lies on one path of
//! that forest, and each snapshot is as far along the path as the times of the events require.

mod copies;
mod delays;
mod history;
mod listings;
mod operations;
mod report;
mod snapshots;
mod streams;
#[cfg(test)]
mod tests;
mod undos;

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use crate::record::*;
use history::{Forest, Histories};
pub use report::Report;

/// SQLSTATE classes and codes that mean "try again": connection, rollback, connection limit, lock
/// timeout and shutdown. A read waits for its page, so no fault excuses an I/O error.
const TRANSIENT_SQLSTATE_CLASSES: [&str; 5] = ["08", "40", "53300", "55P03", "57"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// A commit that was acknowledged or read is never lost.
    Durability,
    /// A snapshot holds whole, committed transactions, undamaged.
    Atomicity,
    /// A read sees every commit that was acknowledged before it began.
    FreshReads,
    /// No commit is acknowledged while fewer than two log nodes are reachable.
    Quorum,
    /// A restore or branch holds exactly a prefix of its source's log, cut at the requested time.
    ExactCopies,
    /// No branch sees another's later commits.
    Independence,
    /// A time outside the window is refused with the nearest instant, which is restorable.
    Refusals,
    /// A URL reaches the branch that has its name, through promotion, expiry and undeletion.
    Routing,
    /// A deleted branch or tenant is recoverable for the retention window.
    Undeletion,
    /// A password opens only its own branch, and only until a rotation.
    Passwords,
    /// The history lists exactly the committed schema changes, each with the instant before it.
    History,
    /// Every row of the dense tenant is the one that its snapshot's heads determine.
    DenseRows,
    /// An undo reverses its commits wholly and once, and keeps all others.
    Undo,
    /// A replication slot delivers every commit in order, and only after its quorum.
    ChangeStream,
    /// The cluster serves again with no operator.
    Recovery,
    /// A copy opens within a minute. Its request fails only during a fault, and only as `unavailable`.
    Opening,
}

/// The events of a record, by type.
#[derive(Default)]
struct EventIndex<'a> {
    settings: Settings,
    tenants: Vec<&'a Tenant>,
    transactions: Vec<&'a Transaction>,
    acknowledgement_times: HashMap<TransactionId, Time>,
    reads_by_branch: HashMap<&'a str, Vec<&'a Read>>,
    /// A source comes before its copies.
    copy_requests: Vec<&'a CopyRequest>,
    operations: Vec<&'a Operation>,
    lookups: Vec<&'a Lookup>,
    history_listings: Vec<&'a HistoryListing>,
    undos: Vec<&'a Undo>,
    streams: Vec<(&'a str, Interval, Vec<&'a StreamedCommit>)>,
    openings: Vec<&'a Opening>,
    scenario_intervals: Vec<Interval>,
    /// Until this time, something other than the test may have kept nodes down.
    external_faults_end: Time,
    quorum_outages: Vec<Interval>,
}

impl<'a> EventIndex<'a> {
    fn get_reads(&self, branch: &str) -> &[&'a Read] {
        self.reads_by_branch.get(branch).map_or(&[], Vec::as_slice)
    }

    fn has_fault(&self, interval: Interval) -> bool {
        let mut scenarios = self.scenario_intervals.iter();
        scenarios.any(|fault| fault.start <= interval.end && interval.start <= fault.end)
    }

    fn find_first_read(&self, branch: &str) -> Option<&'a Read> {
        let mut reads = self.get_reads(branch).iter().copied();
        reads.find(|read| read.kind == ReadKind::First)
    }

    fn find_tenant(&self, branch: &str) -> Option<&'a Tenant> {
        let mut tenants = self.tenants.iter().copied();
        tenants.find(|tenant| tenant.branch.split('/').next() == branch.split('/').next())
    }
}

pub fn check_record(events: &[Event]) -> Report {
    let mut report = Report::summarize_events(events);
    let index = index_events(events, &mut report);
    let forest = Forest::build(&index);
    let histories = Histories::build(&index, &forest, &mut report);
    snapshots::check_snapshots(&index, &forest, &histories, &mut report);
    copies::check_copies(&index, &forest, &histories, &mut report);
    listings::check_listings(&index, &forest, &histories, &mut report);
    operations::check_operations(&index, &mut report);
    streams::check_streams(&index, &forest, &histories, &mut report);
    undos::check_undos(&index, &mut report);
    delays::check_openings(&index, &mut report);
    check_quorum_outages(&index, &mut report);
    report
}

/// Also reports the events that are violations by themselves.
fn index_events<'a>(events: &'a [Event], report: &mut Report) -> EventIndex<'a> {
    let mut index = EventIndex::default();
    let mut streamed_commits: HashMap<&str, Vec<_>> = HashMap::new();
    for event in events {
        match event {
            Event::Settings(settings) => index.settings = *settings,
            Event::Tenant(tenant) => index.tenants.push(tenant),
            Event::Transaction(transaction) => index.transactions.push(transaction),
            Event::Acknowledgement { id, time } => {
                index.acknowledgement_times.insert(*id, *time);
            }
            Event::Read(read) => {
                let reads = index.reads_by_branch.entry(&read.branch).or_default();
                reads.push(read);
            }
            Event::CopyRequest(request) => index.copy_requests.push(request),
            Event::Operation(operation) => index.operations.push(operation),
            Event::Lookup(lookup) => index.lookups.push(lookup),
            Event::HistoryListing(listing) => index.history_listings.push(listing),
            Event::Opening(opening) => index.openings.push(opening),
            Event::Scenario { name, interval } => {
                index.scenario_intervals.push(*interval);
                if name == EXTERNAL_SCENARIO {
                    index.external_faults_end = interval.end;
                }
            }
            Event::QuorumOutage { interval } => index.quorum_outages.push(*interval),
            Event::Undo(undo) => index.undos.push(undo),
            Event::StreamedCommit(commit) => streamed_commits
                .entry(&commit.branch)
                .or_default()
                .push(commit),
            Event::Stream { branch, interval } => {
                let commits = streamed_commits.remove(&**branch).unwrap_or_default();
                index.streams.push((branch, *interval, commits));
            }
            Event::LedgerRead {
                branch,
                time,
                counts,
                expected,
            } => {
                if counts != expected {
                    let message = format!("{branch}: row counts {counts:?}, expected {expected:?}");
                    report.add_violation(Promise::DenseRows, *time, message);
                }
            }
            Event::LongSnapshot {
                branch,
                time,
                counts,
                expected,
            } => {
                if counts != expected {
                    let message = format!(
                        "{branch}: a replica's snapshot has {counts:?} rows, expected {expected:?}"
                    );
                    report.add_violation(Promise::Atomicity, *time, message);
                }
            }
            Event::StaleWriterProbe { .. } => {}
            Event::SqlError {
                branch,
                time,
                sqlstate,
                message,
            } => {
                let mut classes = TRANSIENT_SQLSTATE_CLASSES.iter();
                if !classes.any(|class| sqlstate.starts_with(class)) {
                    let message = format!("{branch}: SQLSTATE {sqlstate}: {message}");
                    report.add_violation(Promise::Atomicity, *time, message);
                }
            }
            Event::Failure {
                promise,
                time,
                message,
            } => report.add_violation(*promise, *time, message.clone()),
        }
    }
    index
}

fn check_quorum_outages(index: &EventIndex, report: &mut Report) {
    for transaction in &index.transactions {
        let Some(&time) = index.acknowledgement_times.get(&transaction.id) else {
            continue;
        };
        let mut outages = index.quorum_outages.iter();
        if outages.any(|outage| outage.start <= transaction.commit_sent_at && time <= outage.end) {
            let message = format!(
                "{}: transaction {} was sent and acknowledged without a quorum",
                transaction.branch, transaction.id
            );
            report.add_violation(Promise::Quorum, time, message);
        }
    }
}
