//! Drops the changes of a record that rely on log which a recovery lacks. No I/O.
//!
//! A record can be newer than the logs. A continuation writes other contents at the LSNs past the end of
//! its log, so no branch point, promotion or token that names such an LSN may remain.

use crate::{BranchState, PasswordSeed, Protection, RecoveredEnd, TenantRecord, TokenScope};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use types::{BranchId, Lsn, Timestamp};

/// A promotion puts this into the name that it gives to the replaced branch.
pub const REPLACED_NAME_INFIX: &str = "-before-";

impl TenantRecord {
    /// Returns a description of each dropped change. `has_pages` tells whether cleanup has kept an LSN of a branch.
    pub fn drop_unsupported_changes(
        &mut self,
        ends: &mut BTreeMap<BranchId, RecoveredEnd>,
        has_pages: impl Fn(BranchId, Lsn) -> bool,
        now: Timestamp,
    ) -> Vec<String> {
        // A parent starts below its children.
        let mut branches = Vec::from_iter(self.branches.values().cloned());
        branches.sort_by_key(|branch| branch.start.lsn);
        branches.retain(|branch| !matches!(branch.state, BranchState::Purging { .. }));
        let (mut lost_ids, mut unsupported_ids) = (BTreeSet::new(), BTreeSet::new());
        for branch in &branches {
            if let Some((upgrade, end)) = branch.upgrade.zip(ends.get_mut(&branch.id))
                && upgrade.start_lsn == branch.start.lsn
                && end.point.lsn < upgrade.end_lsn
            {
                // No position within an upgrade has a consistent state.
                end.point = branch.start;
            }
            let lacks_lsn = |id, lsn| ends.get(&id).is_some_and(|end| end.point.lsn < lsn);
            let start_lsn = branch.start.lsn;
            if branch.parent.is_some_and(|id| {
                lost_ids.contains(&id) || lacks_lsn(id, start_lsn) || !has_pages(id, start_lsn)
            }) {
                lost_ids.insert(branch.id);
                unsupported_ids.insert(branch.id);
            } else if (branch.promotion_lsn).is_some_and(|lsn| lacks_lsn(branch.id, lsn)) {
                unsupported_ids.insert(branch.id);
            }
        }
        let mut descriptions = Vec::new();
        let unsupported = (branches.iter()).filter(|it| unsupported_ids.contains(&it.id));
        let unsupported =
            unsupported.map(|it| (it, self.find_replaced_branch(it.id, &unsupported_ids)));
        for (branch, replaced) in Vec::from_iter(unsupported) {
            let (name, is_lost) = (&branch.name, lost_ids.contains(&branch.id));
            let holds_name = branch.state == BranchState::Live && !is_replaced_name(name);
            let free_name = self.choose_free_name(&format!("unpromoted-{}", branch.id));
            let dropped = Arc::make_mut(self.branches.get_mut(&branch.id).expect("listed above"));
            (dropped.promotion, dropped.is_promotion_pending) = (None, false);
            dropped.protection = Protection::None;
            if is_lost {
                dropped.state = BranchState::Purging { at: now };
                (dropped.parent, dropped.restored_instant) = (None, None);
                ends.remove(&branch.id);
                if branch.needs_continuation() {
                    descriptions.push(format!(
                        "branch {name:?} is dropped, because the log up to its branch point is lost"
                    ));
                }
            } else {
                // The users of its URL must not see the state from before its preparation.
                dropped.password_seed = Some(PasswordSeed::generate());
                if holds_name {
                    descriptions.push(format!(
                        "the promotion of {name:?} is dropped, because its log is lost; the promoted branch is {free_name:?}"
                    ));
                    dropped.name = free_name;
                }
            }
            let replaced = replaced.filter(|_| holds_name);
            if let Some((id, end)) = replaced.and_then(|id| Some((id, ends.get_mut(&id)?))) {
                end.complete_until.get_or_insert(Timestamp::ZERO);
                let previous = Arc::make_mut(self.branches.get_mut(&id).expect("found above"));
                descriptions.push(format!("branch {:?} is {name:?} again", previous.name));
                (previous.state, previous.name) = (BranchState::Live, name.clone());
                previous.password_seed = branch.password_seed;
                (previous.protection, previous.expires_at) = (branch.protection, branch.expires_at);
            }
        }
        let token_count = self.tokens.len();
        self.tokens.retain(|_, scope| {
            let TokenScope::CopiesOf { source, start, .. } = *scope else {
                return true;
            };
            let is_lost = lost_ids.contains(&source)
                || (ends.get(&source)).is_some_and(|end| end.point.lsn < start.lsn);
            if let Some(branch) = branches.iter().find(|it| is_lost && it.id == source) {
                descriptions.push(format!(
                    "a token for copies of {:?} is revoked, because the log before its start {} is lost",
                    branch.name, start.time
                ));
            }
            !is_lost
        });
        self.token_generation += u32::from(self.tokens.len() < token_count);
        descriptions
    }

    /// Follows the promotions from branch `id` to the last holder of its name that is not in `skipped_ids`.
    fn find_replaced_branch(
        &self,
        id: BranchId,
        skipped_ids: &BTreeSet<BranchId>,
    ) -> Option<BranchId> {
        let get_replaced = |id: &BranchId| Some(self.branches.get(id)?.promotion?.1);
        // Reversed promotions form a cycle.
        let mut chain = std::iter::successors(Some(id), get_replaced).take(skipped_ids.len() + 1);
        let id = chain.find(|id| !skipped_ids.contains(id))?;
        // A later promotion may have given it another name, which it keeps.
        is_replaced_name(&self.branches.get(&id)?.name).then_some(id)
    }
}

/// Users' names have the infix too, but not the time that follows it, such as `20270106T142355Z`.
fn is_replaced_name(name: &str) -> bool {
    let suffix = name.rsplit_once(REPLACED_NAME_INFIX).unwrap_or_default().1;
    (suffix.replace(|it: char| it.is_ascii_digit(), "0")).starts_with("00000000T000000Z")
}
