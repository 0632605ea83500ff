//! A tenant's catalog record, and what is derived from it. No I/O.

use crate::{Authority, HistoryStart, PasswordSeed, Protection, Refusal, TokenHash, TokenScope};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use types::{
    Ancestor, BranchId, BranchKey, BranchSpec, ComputeSettings, ComputeSpec, LogConfiguration,
    LogPoint, LogSpec, Lsn, MajorVersion, NodeAddress, PageShard, Password, Successor, TemplateId,
    TenantId, Timestamp,
};

/// Everything known about one tenant. It is replaced as a whole by compare-and-swap.
///
/// Invariant: the `start` of each branch is at or above its parent's horizon, or was so when the
/// branch was added. Adding a branch and advancing a horizon change this same record, so one of
/// them always sees the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantRecord {
    pub id: TenantId,
    pub name: String,
    /// Incremented by every write, because an ETag is only a hash of the content.
    pub version: u64,
    pub created_at: Timestamp,
    /// Once set, only `Catalog::update_logs` and `Catalog::update_deletion` change the record.
    pub is_deleted: bool,
    /// The time of a deletion that can still be reversed. Nothing is purged while it is set, and both
    /// an undelete and a purge begin by clearing it, so only one of them succeeds.
    pub recoverable_since: Option<Timestamp>,
    pub template: TemplateId,
    /// That of the template. See [`Self::get_postgres_version`].
    pub postgres_major_version: MajorVersion,
    /// The secret from which each branch's owner password is derived.
    pub password_key: Password,
    /// The API tokens that reach only this tenant.
    #[serde(with = "crate::access::token_list")]
    pub tokens: BTreeMap<TokenHash, TokenScope>,
    /// Incremented by a revocation, so that no request derives a revoked token again.
    pub token_generation: u32,
    pub settings: ComputeSettings,
    pub page_shards: Vec<PageShard>,
    /// The latest horizon time of any branch. No earlier instant is restorable.
    pub horizon_time: Timestamp,
    pub branches: BTreeMap<BranchId, Arc<BranchRecord>>,
    /// The latest requests that changed the record, oldest first, each with the branch that it named.
    pub recent_operations: Vec<(OperationId, Option<BranchId>)>,
    /// While it is set, no horizon advances and no branch's purge starts.
    #[serde(default)]
    pub cleanup_hold: Option<crate::CleanupHold>,
    /// How often the layers were rewound. A page that was read at a lower count may be wrong.
    #[serde(default)]
    pub reingest_count: u32,
    /// No manifest of a later assignment precedes the last rewind. Needs format version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rewound_assignment: Option<u32>,
}

/// Identifies one client request across its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OperationId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BranchRecord {
    pub id: BranchId,
    /// Unique among the tenant's live branches.
    pub name: String,
    pub state: BranchState,
    pub creation: OperationId,
    /// The last promotion of this branch, and the branch that it replaced.
    pub promotion: Option<(OperationId, BranchId)>,
    /// Set until that promotion has advanced this branch's sequences. No client is admitted meanwhile.
    pub is_promotion_pending: bool,
    /// That promotion relies on the branch's log up to here: its contents, and then its advanced sequences.
    /// Needs format version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub promotion_lsn: Option<Lsn>,
    pub created_at: Timestamp,
    pub expires_at: Option<Timestamp>,
    /// The branch that the user branched from, which the API reports as the parent. It may have been purged.
    pub source: Option<BranchId>,
    /// The branch whose own log contains `start`; `None` if `start` is the template's end.
    pub parent: Option<BranchId>,
    pub start: LogPoint,
    /// For a restore: the branch whose log was searched, and the instant of which `start` is the cut.
    pub restored_instant: Option<(BranchId, Timestamp)>,
    /// By ascending time, from the horizon on. Needs format version 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cut_bounds: Vec<crate::CutBound>,
    /// Those of API tokens, the oldest first. Needs format version 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub undo_commits: Vec<crate::UndoCommit>,
    pub horizon: Horizon,
    pub log_configuration: LogConfiguration,
    pub compute_host: NodeAddress,
    pub writer_generation: u32,
    /// No writer of a lower generation can commit or serve a read.
    pub fenced_generation: u32,
    /// The names that promotions have taken from this branch since its last recorded fence, or are
    /// about to take.
    pub previous_names: Vec<String>,
    /// `None` selects the password that all branches had in format version 1: the key itself.
    pub password_seed: Option<PasswordSeed>,
    /// The least authority that manages this branch.
    pub manager: Authority,
    #[serde(default)]
    pub lost_slots: types::LostSlots,
    #[serde(default)]
    pub protection: Protection,
    #[serde(default)]
    pub history_start: HistoryStart,
    /// What recoveries from a backup have lost of the branch's history, oldest first.
    #[serde(default)]
    pub lost_intervals: Vec<crate::LostInterval>,
    /// A recovery has accepted a gap in the log below this LSN, which the layers reach. Needs format version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted_gap_end: Option<Lsn>,
    /// The branch that a recovery has put in its place. This one then only holds the log before that.
    #[serde(default)]
    pub continuation: Option<BranchId>,
    /// The upgrade with which this branch's own log, or an ancestor's, begins.
    #[serde(default)]
    pub upgrade: Option<types::upgrade::Upgrade>,
    /// Rises while an upgrade keeps the branch closed, and is 0 otherwise.
    #[serde(default)]
    pub closure_renewal_count: u32,
    /// Every process that may have campaigned above `writer_generation`, or still may, by ascending
    /// generation. One leaves only by attesting that it never will, or when a move overtakes it.
    pub successors: Vec<Successor>,
}

impl BranchRecord {
    /// Returns the highest generation in which any writer may campaign.
    pub fn get_reserved_generation(&self) -> u32 {
        let last = self.successors.last();
        last.map_or(self.writer_generation, |last| last.writer_generation)
    }

    /// Enters a generation whose fence ends the writer and all its successors.
    pub(crate) fn revoke_writers(&mut self) {
        self.writer_generation = self.get_reserved_generation() + 1;
        self.successors.clear();
    }

    /// Returns whether a writer that this record no longer names may still be running.
    pub fn is_fence_pending(&self) -> bool {
        self.fenced_generation < self.writer_generation
    }

    /// Returns whether a write that takes this branch's name may be in flight.
    pub fn is_closed(&self) -> bool {
        self.state == BranchState::Live
            && self.is_fence_pending()
            && self.previous_names.contains(&self.name)
    }

    /// Returns whether a proxy may get a route to this branch.
    pub fn admits_clients(&self) -> bool {
        !self.is_promotion_pending && !self.is_closed()
    }

    /// Iterates over the names that this branch has lost, but whose cached routes may still reach it.
    /// No new branch may take one until the fence is recorded.
    pub fn iter_reserved_names(&self) -> impl Iterator<Item = &str> {
        let is_deleted = matches!(self.state, BranchState::Deleted { .. });
        let is_reachable =
            self.is_fence_pending() && (is_deleted || self.state == BranchState::Live);
        self.previous_names
            .iter()
            .filter(|name| **name != self.name)
            .chain(is_deleted.then_some(&self.name))
            .filter(move |_| is_reachable)
            .map(String::as_str)
    }

    pub fn reserves_name(&self, name: &str) -> bool {
        self.iter_reserved_names().any(|reserved| reserved == name)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BranchState {
    Live,
    /// Recoverable, and kept for as long as it has children.
    Deleted {
        at: Timestamp,
    },
    /// Has no children and accepts none; its objects are being removed.
    Purging {
        at: Timestamp,
    },
}

/// Cleanup keeps every instant at or after `time`, whose cut in the branch's own log is `cut`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Horizon {
    pub time: Timestamp,
    pub cut: LogPoint,
}

/// The part of a lineage that holds the cut for some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LineageSegment<'a> {
    pub branch: &'a BranchRecord,
    /// Where the lineage leaves `branch`; `None` if it ends there.
    pub end: Option<Lsn>,
}

impl TenantRecord {
    pub fn get_branch(&self, id: BranchId) -> Result<&BranchRecord, Refusal> {
        let branch = self.branches.get(&id).map(Arc::as_ref);
        branch.ok_or_else(|| self.refuse_unknown_branch(id))
    }

    pub fn get_live_branch(&self, id: BranchId) -> Result<&BranchRecord, Refusal> {
        let branch = self.get_branch(id)?;
        match branch.state {
            BranchState::Live => Ok(branch),
            _ => Err(self.refuse_unknown_branch(&branch.name)),
        }
    }

    pub fn find_live_branch(&self, name: &str) -> Result<&BranchRecord, Refusal> {
        self.iter_branches()
            .find(|branch| branch.state == BranchState::Live && branch.name == name)
            .ok_or_else(|| self.refuse_unknown_branch(name))
    }

    /// Returns the most recently deleted branch of that name that is still recoverable.
    pub fn find_deleted_branch(&self, name: &str) -> Result<&BranchRecord, Refusal> {
        self.iter_branches()
            .filter(|branch| branch.is_recoverable())
            .filter_map(|branch| match branch.state {
                BranchState::Deleted { at } if branch.name == name => Some((at, branch)),
                _ => None,
            })
            .max_by_key(|(at, _)| *at)
            .map(|(_, branch)| branch)
            .ok_or_else(|| Refusal::UnknownDeletedBranch {
                tenant: self.name.clone(),
                branch: name.to_owned(),
            })
    }

    pub fn find_created_branch(&self, operation: OperationId) -> Option<&BranchRecord> {
        self.iter_branches()
            .find(|branch| branch.creation == operation)
    }

    /// Returns the promoted branch and the one that it replaced.
    pub fn find_promotion(&self, operation: OperationId) -> Option<(BranchId, BranchId)> {
        self.iter_branches()
            .find_map(|branch| match branch.promotion {
                Some((id, replaced)) if id == operation => Some((branch.id, replaced)),
                _ => None,
            })
    }

    /// Returns the pending promotion of the live branch `id`, with the branch that it has replaced.
    pub fn find_pending_promotion(&self, id: BranchId) -> Option<(OperationId, BranchId)> {
        let branch = self.branches.get(&id)?;
        let is_pending = branch.is_promotion_pending && branch.state == BranchState::Live;
        branch.promotion.filter(|_| is_pending)
    }

    /// Returns `base`, with a numeric suffix if a branch has or reserves that name.
    pub fn choose_free_name(&self, base: &str) -> String {
        let used: BTreeSet<&str> = self
            .iter_branches()
            .filter(|branch| branch.state == BranchState::Live)
            .map(|branch| branch.name.as_str())
            .chain(
                self.iter_branches()
                    .flat_map(BranchRecord::iter_reserved_names),
            )
            .filter(|name| name.starts_with(base))
            .collect();
        std::iter::once(base.to_owned())
            .chain((2..).map(|suffix| format!("{base}-{suffix}")))
            .find(|name| !used.contains(name.as_str()))
            .expect("the sequence of names is infinite")
    }

    pub fn iter_branches(&self) -> impl Iterator<Item = &BranchRecord> {
        self.branches.values().map(Arc::as_ref)
    }

    /// Iterates over `branch` and then its ancestors, parent first.
    pub fn iter_lineage<'a>(
        &'a self,
        branch: &'a BranchRecord,
    ) -> impl Iterator<Item = &'a BranchRecord> {
        std::iter::successors(Some(branch), |branch| {
            branch.parent.map(|parent| &*self.branches[&parent])
        })
    }

    /// Returns the segment of `branch`'s lineage that holds the first commit stamped after `time`,
    /// or the last segment if no earlier one does.
    pub fn find_segment<'a>(
        &'a self,
        branch: &'a BranchRecord,
        time: Timestamp,
    ) -> LineageSegment<'a> {
        let mut segment = LineageSegment { branch, end: None };
        for parent in self.iter_lineage(branch).skip(1) {
            if segment.branch.start.max_commit_time <= time {
                break;
            }
            segment = LineageSegment {
                branch: parent,
                end: Some(segment.branch.start.lsn),
            };
        }
        segment
    }

    /// Returns the sorted, distinct branch points of the children of `id`.
    pub fn get_pins(&self, id: BranchId) -> Vec<Lsn> {
        let children = self
            .iter_branches()
            .filter(|child| child.parent == Some(id));
        let mut pins: Vec<Lsn> = children.map(|child| child.start.lsn).collect();
        pins.sort_unstable();
        pins.dedup();
        pins
    }

    pub fn get_key(&self, branch: &BranchRecord) -> BranchKey {
        BranchKey {
            tenant: self.id,
            branch: branch.id,
        }
    }

    pub fn build_log_spec(&self, branch: &BranchRecord) -> LogSpec {
        LogSpec {
            key: self.get_key(branch),
            start: branch.start,
            configuration: branch.log_configuration.clone(),
        }
    }

    pub fn build_branch_spec(&self, branch: &BranchRecord) -> BranchSpec {
        let ancestors = self.iter_lineage(branch).skip(1).map(|ancestor| Ancestor {
            branch: ancestor.id,
            start: ancestor.start,
        });
        BranchSpec {
            catalog_version: self.version,
            log: self.build_log_spec(branch),
            ancestors: ancestors.collect(),
            template: self.template,
            upgrade: branch.upgrade,
            page_shards: self.page_shards.clone(),
        }
    }

    pub fn build_compute_spec(&self, branch: &BranchRecord) -> ComputeSpec {
        ComputeSpec {
            branch: self.build_branch_spec(branch),
            tenant_name: self.name.clone(),
            postgres_version: self.get_postgres_version(branch),
            host: branch.compute_host.clone(),
            writer_generation: branch.writer_generation,
            owner_password: self.derive_password(branch),
            settings: self.settings.clone(),
            is_read_only: branch.protection == Protection::ReadOnly,
            lost_slots: branch.lost_slots.clone(),
            horizon_lsn: branch.horizon.cut.lsn,
            created_at: branch.created_at,
            successors: branch.successors.clone(),
            is_fence_pending: branch.is_fence_pending(),
            is_promotion_pending: branch.is_promotion_pending,
        }
    }

    pub(crate) fn refuse_unknown_branch(&self, branch: impl ToString) -> Refusal {
        Refusal::UnknownBranch {
            tenant: self.name.clone(),
            branch: branch.to_string(),
        }
    }
}
