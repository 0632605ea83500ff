//! The change that a recovery from a backup makes to a tenant's record. No I/O.
//!
//! The lost region may have written past the end of a log, and the backup's layers may be ahead of it
//! too. So no log is extended: each branch gets a *continuation*, a child with a new ID that takes over
//! its name, password and references.

use crate::{
    BranchRecord, BranchState, Horizon, OperationId, Protection, TenantRecord, TokenScope,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use types::{BranchId, LogBase, LogConfiguration, LogPoint, Lsn, Term, Timestamp};

/// One replacement of the cluster's store by its backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// Random, and not 0, which is the epoch of a cluster that was never recovered.
    pub epoch: u64,
    pub started_at: Timestamp,
}

/// Commits that were acknowledged after `start` and up to `end` may be missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LostInterval {
    pub start: Timestamp,
    pub end: Timestamp,
}

/// What the backup holds of one branch's own log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecoveredEnd {
    pub point: LogPoint,
    /// Every commit acknowledged by this time is at or below `point`. `None` if all commits are.
    pub complete_until: Option<Timestamp>,
}

impl Recovery {
    /// Gives the same ID in each repetition of this recovery.
    fn derive_id(self, branch: BranchId) -> BranchId {
        let input = [self.epoch.to_le_bytes(), branch.0.to_le_bytes()].concat();
        let hash = blake3::derive_key("bunting branch continuation", &input);
        BranchId(u64::from_le_bytes(hash.as_chunks().0[0]))
    }
}

impl BranchRecord {
    pub fn find_lost_interval(&self, time: Timestamp) -> Option<LostInterval> {
        let mut intervals = self.lost_intervals.iter().copied();
        intervals.find(|interval| interval.start < time && time <= interval.end)
    }

    /// Returns the LSN from which a backup needs this branch's log, and up to which it needs its layers.
    pub fn get_log_start_lsn(&self) -> Lsn {
        (self.horizon.cut.lsn).max(self.accepted_gap_end.unwrap_or_default())
    }

    /// Returns whether a user can undelete this branch.
    pub fn is_recoverable(&self) -> bool {
        matches!(self.state, BranchState::Deleted { .. })
            && self.continuation.is_none()
            && self.upgrade.is_none_or(|upgrade| upgrade.is_complete())
    }

    /// Returns whether this branch has a writer now, or can get one.
    pub fn needs_continuation(&self) -> bool {
        self.state == BranchState::Live || self.is_recoverable()
    }

    /// Ends the log at `end`, and forgets its members and its writers.
    fn park_at(&mut self, end: LogPoint) {
        self.log_configuration = self.log_configuration.build_parked(LogBase {
            lsn: end.lsn,
            term: Term::ZERO,
            max_commit_time: end.max_commit_time,
            writer_generation: self.writer_generation,
        });
        self.fenced_generation = self.writer_generation;
        self.previous_names.clear();
        self.successors.clear();
    }
}

impl TenantRecord {
    pub fn is_recovered_by(&self, recovery: Recovery) -> bool {
        self.find_operation(OperationId(recovery.epoch)).is_some()
    }

    /// Iterates over `branch` and the ancestors that it continues, which users know as one branch.
    pub fn iter_continued<'a>(
        &'a self,
        branch: &'a BranchRecord,
    ) -> impl Iterator<Item = &'a BranchRecord> {
        self.iter_lineage(branch)
            .take_while(|it| it.id == branch.id || it.continuation == Some(branch.id))
    }

    /// Notes that the layers of branch `id` have no pages before `point`, because they are newer than this record.
    /// The log before `point` stays needed unless `has_layers`, which says that every shard's layers reach it.
    pub fn follow_layer_horizon(&mut self, id: BranchId, point: LogPoint, has_layers: bool) {
        if let Ok(branch) = self.get_branch_mut(id) {
            branch.horizon.time = branch.horizon.time.max(point.max_commit_time);
            if has_layers {
                branch.horizon.cut = point;
            }
            self.horizon_time = self.horizon_time.max(point.max_commit_time);
        }
    }

    /// Notes that the log of branch `id` has a gap below `lsn`, which its layers reach.
    pub fn accept_gap(&mut self, id: BranchId, lsn: Lsn) {
        if let Ok(branch) = self.get_branch_mut(id) {
            branch.accepted_gap_end = Some(lsn);
        }
    }

    /// Leaves the logs of a tenant that is being purged without members.
    pub fn abandon_logs(&mut self) {
        for branch in self.branches.values_mut().map(Arc::make_mut) {
            branch.park_at(branch.start);
        }
    }

    /// Has maintenance purge the objects of `ids`, which the backup holds although this record names no such branch.
    pub fn purge_unknown_branches(&mut self, ids: &BTreeSet<BranchId>, now: Timestamp) {
        let Some(template) = self.branches.values().next().cloned() else {
            return;
        };
        for &id in ids {
            self.branches.entry(id).or_insert_with(|| {
                let mut branch = BranchRecord {
                    id,
                    state: BranchState::Purging { at: now },
                    creation: OperationId(id.0),
                    promotion: None,
                    source: None,
                    parent: None,
                    restored_instant: None,
                    cut_bounds: Vec::new(),
                    undo_commits: Vec::new(),
                    protection: Protection::None,
                    continuation: None,
                    ..BranchRecord::clone(&template)
                };
                branch.park_at(branch.start);
                Arc::new(branch)
            });
        }
    }

    /// Follows `drop_unsupported_changes`. `ends` has an entry for each branch that needs a continuation.
    /// Afterwards every log is parked.
    pub fn continue_branches(
        &mut self,
        recovery: Recovery,
        ends: &BTreeMap<BranchId, RecoveredEnd>,
    ) {
        let new_ids = BTreeMap::from_iter(ends.keys().map(|id| (*id, recovery.derive_id(*id))));
        for branch in Vec::from_iter(self.branches.values().cloned()) {
            let mut previous = BranchRecord::clone(&branch);
            previous.promotion_lsn = None;
            let Some(end) = ends.get(&branch.id).copied() else {
                if !branch.log_configuration.is_parked() {
                    previous.park_at(branch.start);
                }
                self.branches.insert(branch.id, Arc::new(previous));
                continue;
            };
            // The branch whose own log holds that end.
            let holder = if end.point.lsn == branch.start.lsn {
                branch.parent
            } else {
                Some(branch.id)
            };
            let new_id = new_ids[&branch.id];
            let continuation = self.build_continuation(&branch, new_id, holder, end, recovery);
            self.branches.insert(new_id, Arc::new(continuation));
            previous.park_at(end.point);
            if previous.horizon.cut.lsn > end.point.lsn {
                previous.horizon.cut = end.point;
            }
            if previous.state == BranchState::Live {
                previous.state = BranchState::Deleted {
                    at: recovery.started_at,
                };
            }
            previous.continuation = Some(new_id);
            previous.creation = OperationId(new_id.0);
            (previous.promotion, previous.is_promotion_pending) = (None, false);
            (previous.protection, previous.expires_at) = (Protection::None, None);
            self.branches.insert(branch.id, Arc::new(previous));
        }
        self.replace_references(&new_ids);
        self.record_operation(OperationId(recovery.epoch), None);
    }

    fn build_continuation(
        &self,
        branch: &BranchRecord,
        id: BranchId,
        parent: Option<BranchId>,
        end: RecoveredEnd,
        recovery: Recovery,
    ) -> BranchRecord {
        let mut continuation = BranchRecord {
            id,
            parent,
            start: end.point,
            restored_instant: None,
            cut_bounds: Vec::new(),
            undo_commits: Vec::new(),
            promotion_lsn: None,
            upgrade: branch.upgrade.filter(|it| it.end_lsn <= end.point.lsn),
            closure_renewal_count: 0,
            accepted_gap_end: None,
            horizon: Horizon {
                time: Timestamp::ZERO,
                cut: end.point,
            },
            log_configuration: LogConfiguration {
                generation: 0,
                members: Vec::new(),
                next_members: None,
                initial_incarnations: Vec::new(),
                credentials_version: None,
                is_sealed: true,
                base: None,
            },
            writer_generation: 1,
            lost_slots: types::LostSlots {
                event_id: recovery.epoch,
                slots: None,
                continued: Some(Box::new((branch.id, branch.lost_slots.clone()))),
            },
            ..branch.clone()
        };
        continuation.park_at(end.point);
        let intervals = &mut continuation.lost_intervals;
        intervals.retain(|interval| interval.end >= self.horizon_time);
        if let Some(time) = end.complete_until {
            let start = time.max(end.point.max_commit_time).max(self.created_at);
            // A backup that lags behind an earlier recovery extends that interval.
            let overlapping = intervals.pop_if(|earlier| earlier.end >= start);
            intervals.push(LostInterval {
                start: overlapping.map_or(start, |earlier| earlier.start.min(start)),
                end: recovery.started_at.max(start),
            });
        }
        continuation
    }

    /// `parent` and `restored_instant` name logs, and stay. Every other ID names what a user sees.
    fn replace_references(&mut self, new_ids: &BTreeMap<BranchId, BranchId>) {
        let replace_id = |id: &mut BranchId| *id = new_ids.get(id).copied().unwrap_or(*id);
        for branch in self.branches.values_mut().map(Arc::make_mut) {
            let replaced = branch.promotion.iter_mut().map(|(_, replaced)| replaced);
            (branch.source.iter_mut())
                .chain(&mut branch.continuation)
                .chain(replaced)
                .for_each(replace_id);
        }
        let operations = self.recent_operations.iter_mut();
        operations.flat_map(|(_, id)| id).for_each(replace_id);
        for scope in self.tokens.values_mut() {
            if let TokenScope::CopiesOf { source, .. } = scope {
                replace_id(source);
            }
        }
    }
}
