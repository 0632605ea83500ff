//! The changes of a record that a hold of cleanup and a reingest make. No I/O.
//!
//! Invariant: the end of a hold raises every shard's assignment. A cleanup takes over the manifests
//! before it deletes log, so a rewind that was requested under the hold cannot follow that deletion.

use crate::{BranchState, Refusal, TenantRecord};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use types::{FormatVersion, PageShard};

/// The value of `rewound_assignment` from the start of a rewind until it is recorded.
const ALL_ASSIGNMENTS: u32 = u32::MAX;

/// Who releases a hold. A stronger one replaces a weaker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CleanupHold {
    /// The reingest that completes.
    Reingest,
    Operator,
}

impl TenantRecord {
    pub fn hold_cleanup(&mut self, hold: CleanupHold) {
        self.cleanup_hold = self.cleanup_hold.max(Some(hold));
    }

    /// Ends a hold that is no stronger than `hold`.
    pub fn release_cleanup(&mut self, hold: CleanupHold) {
        if self
            .cleanup_hold
            .take_if(|current| *current <= hold)
            .is_some()
        {
            self.raise_assignments();
            if self.rewound_assignment == Some(ALL_ASSIGNMENTS) {
                self.mark_rewound_assignment();
            }
        }
    }

    /// Precedes the first request of a rewind, under a hold. Needs format version 4.
    pub fn begin_rewind(&mut self) {
        self.rewound_assignment = Some(ALL_ASSIGNMENTS);
    }

    /// Returns the last assignment whose manifests may precede a rewind, or `None` if none has begun.
    pub fn find_rewound_assignment(&self, format_version: FormatVersion) -> Option<u32> {
        // Without `begin_rewind`, an operator's hold hides that of a reingest.
        let may_be_rewinding = (self.cleanup_hold).is_some_and(|hold| {
            hold == CleanupHold::Reingest || format_version < FormatVersion::V4
        });
        if may_be_rewinding {
            return Some(ALL_ASSIGNMENTS);
        }
        (self.rewound_assignment).or((self.reingest_count > 0).then_some(ALL_ASSIGNMENTS))
    }

    /// Records that the owners of `rewound_shards` have rewound their layers, and revokes every
    /// standby and compute that may hold a page from before. The caller completes the fences.
    pub fn record_rewind(&mut self, rewound_shards: &[PageShard]) -> Result<(), Refusal> {
        if self.page_shards != rewound_shards {
            return Err(Refusal::Outdated);
        }
        self.reingest_count += 1;
        self.raise_assignments();
        self.page_shards
            .iter_mut()
            .for_each(|shard| shard.standby = None);
        for branch in self.branches.values_mut() {
            if branch.state == BranchState::Live && branch.has_active_log() {
                Arc::make_mut(branch).revoke_writers();
            }
        }
        Ok(())
    }

    /// Follows a rise of the assignments. Gives all shards one assignment, which tells later manifests from earlier ones.
    pub fn mark_rewound_assignment(&mut self) {
        let assignments = self.page_shards.iter().map(|it| it.assignment_generation);
        let assignment = assignments.max().unwrap_or_default();
        self.rewound_assignment = assignment.checked_sub(1);
        for shard in &mut self.page_shards {
            shard.assignment_generation = assignment;
        }
    }

    fn raise_assignments(&mut self) {
        for shard in &mut self.page_shards {
            shard.assignment_generation += 1;
        }
    }
}
