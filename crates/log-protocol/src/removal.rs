//! Decides which logs a node may serve, given that its disk may have been declared destroyed.
//!
//! A controller skips such a disk when it fences a log, so two of them would be a quorum for the old
//! writer. After a start or a pause, a log therefore needs evidence from the catalog, from a peer that
//! has such evidence, or from all of its other members. Two removed members cannot give each other any.

use crate::{AcceptorState, Command, Request};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use types::{DiskId, LogSpec, Term};

/// The list of the cluster record with that `version`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DestroyedDisks {
    pub version: u64,
    pub disks: BTreeSet<DiskId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RemovalReport {
    /// The newest list that the node has seen, also before its last start.
    pub destroyed: DestroyedDisks,
    /// Whether the node has evidence for all of its logs since its last start or pause.
    pub is_confirmed: bool,
}

#[derive(Clone, Debug)]
pub struct RemovalCheck {
    disk: DiskId,
    report: RemovalReport,
    /// The addresses that have answered since the last start or pause.
    answered_peers: BTreeSet<String>,
    /// The other members of the logs whose requests were refused since then.
    awaited_peers: BTreeSet<String>,
    has_catalog_fences: bool,
    has_pending_fences: bool,
}

impl RemovalCheck {
    pub fn new(disk: DiskId, destroyed: DestroyedDisks) -> Self {
        Self {
            disk,
            report: RemovalReport {
                destroyed,
                is_confirmed: false,
            },
            answered_peers: BTreeSet::new(),
            awaited_peers: BTreeSet::new(),
            has_catalog_fences: false,
            has_pending_fences: false,
        }
    }

    /// Follows a start or a pause, which outdates every earlier response.
    pub fn restart_check(&mut self) {
        *self = Self::new(self.disk, self.report.destroyed.clone());
    }

    pub fn get_destroyed(&self) -> &DestroyedDisks {
        &self.report.destroyed
    }

    pub fn is_destroyed(&self) -> bool {
        self.get_destroyed().disks.contains(&self.disk)
    }

    pub fn is_confirmed(&self) -> bool {
        self.report.is_confirmed
    }

    /// Keeps `destroyed` unless a newer list is known.
    pub fn record_list(&mut self, destroyed: DestroyedDisks) {
        if destroyed.version > self.report.destroyed.version {
            self.report.destroyed = destroyed;
        }
    }

    pub fn record_cluster_read(&mut self, destroyed: DestroyedDisks) {
        self.record_list(destroyed);
        self.report.is_confirmed = true;
    }

    /// Notes whether the last attempt to raise every log's term to the catalog's has succeeded.
    pub fn record_catalog_fences(&mut self, has_succeeded: bool) {
        self.has_catalog_fences = has_succeeded;
    }

    /// Notes whether the catalog keeps fences for this disk that are not applied yet.
    pub fn record_pending_fences(&mut self, has_pending_fences: bool) {
        self.has_pending_fences = has_pending_fences;
    }

    /// `peers` holds the addresses of the other members of all logs that this node holds.
    pub fn record_report(
        &mut self,
        address: &str,
        report: RemovalReport,
        peers: &BTreeSet<String>,
    ) {
        self.record_list(report.destroyed);
        self.answered_peers.insert(address.to_owned());
        let have_all_answered = !peers.is_empty() && peers.is_subset(&self.answered_peers);
        self.report.is_confirmed |= report.is_confirmed || have_all_answered;
    }

    pub fn may_serve_all_logs(&self) -> bool {
        !self.lacks_fences() && self.is_confirmed()
    }

    /// `peers` yields the addresses of the log's other members.
    pub fn may_serve_log<'a>(&self, mut peers: impl Iterator<Item = &'a String>) -> bool {
        self.may_serve_all_logs()
            || (!self.lacks_fences() && peers.all(|peer| self.answered_peers.contains(peer)))
    }

    /// Like `may_serve_log`, but a refusal adds `peers` to the awaited ones. Only a request names the
    /// members of a log that this node does not hold yet.
    pub fn admit_request(&mut self, peers: Vec<String>) -> bool {
        let may_serve = self.may_serve_log(peers.iter());
        if !may_serve {
            self.awaited_peers.extend(peers);
        }
        may_serve
    }

    pub fn get_awaited_peers(&self) -> &BTreeSet<String> {
        &self.awaited_peers
    }

    fn lacks_fences(&self) -> bool {
        self.has_pending_fences || (self.is_destroyed() && !self.has_catalog_fences)
    }
}

/// Returns the vote that fences the writers below the catalog's `writer_generation` on `disk`, unless
/// `state` has it. A member without a `state` needs it too, because any writer's request creates the log.
pub fn build_missed_fence(
    spec: &LogSpec,
    writer_generation: u32,
    disk: DiskId,
    state: Option<&AcceptorState>,
) -> Option<Request> {
    let term = Term::new(writer_generation, 0);
    let mut members = spec.configuration.iter_members();
    let is_unfenced = match state {
        Some(state) => {
            let (known, current) = (&state.spec.configuration, &spec.configuration);
            // The mark of a rotation or revocation only raises the generation. The vote installs it.
            let lacks_mark = known.generation < current.generation
                && known.iter_members().eq(current.iter_members());
            state.term < term || lacks_mark
        }
        None => writer_generation > 1 && members.any(|member| member.disk == disk),
    };
    is_unfenced.then(|| Request::new(spec, disk, Command::Vote { term }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_report(version: u64, disks: &[u64]) -> RemovalReport {
        let disks = disks.iter().copied().map(DiskId).collect();
        RemovalReport {
            destroyed: DestroyedDisks { version, disks },
            is_confirmed: false,
        }
    }

    #[test]
    fn log_needs_all_of_its_members_and_the_newest_list_decides() {
        let addresses = ["b", "c", "d"].map(str::to_owned);
        let peers = BTreeSet::from(addresses.clone());
        let get_open_logs = |check: &RemovalCheck| {
            [&addresses[..2], &addresses[1..]].map(|members| check.may_serve_log(members.iter()))
        };
        let mut check = RemovalCheck::new(DiskId(1), DestroyedDisks::default());
        for (address, report, expected) in [
            ("b", build_report(1, &[]), [false, false]),
            ("c", build_report(2, &[1]), [false, false]),
            ("b", build_report(3, &[]), [true, false]),
            ("d", build_report(2, &[1]), [true, true]),
            ("d", build_report(4, &[1]), [false, false]),
        ] {
            check.record_report(address, report, &peers);
            assert_eq!(get_open_logs(&check), expected, "{check:?}");
        }
        check.record_catalog_fences(true);
        assert_eq!(get_open_logs(&check), [true, true]);
        check.restart_check();
        assert_eq!(get_open_logs(&check), [false, false]);
    }

    /// The two receive the same messages as in an outage of the store and of the third member, in which they must serve.
    #[test]
    #[should_panic(expected = "known issue: two removed members form a quorum")]
    fn running_members_that_reach_only_each_other_stop_after_their_removal() {
        let peers = BTreeSet::from(["other", "third"].map(str::to_owned));
        let mut checks = [1, 2].map(|disk| RemovalCheck::new(DiskId(disk), Default::default()));
        for check in &mut checks {
            check.record_cluster_read(build_report(1, &[]).destroyed);
        }
        // Version 2 of the cluster record lists both disks, and reaches neither.
        for index in [0, 1] {
            let report = checks[1 - index].report.clone();
            checks[index].record_report("other", report, &peers);
        }
        assert!(
            !checks.iter().all(|check| check.may_serve_log(peers.iter())),
            "known issue: two removed members form a quorum"
        );
    }
}
