//! The same copies with an inventory, and the backup's check after the loss of any one object.
//!
//! A crash of the node also stands for a peer that takes over. The property is: an intact backup passes
//! the check, and one that passes holds every reported position and every instant of its window.

use super::{
    Action, BackupModel, BackupState, Bucket, get_horizon, iter_objects, to_lsn, to_offset,
};
use crate::fixture::LOG_KEY;
use backup_protocol::inventory::{Inventory, LayerBounds, find_required_log};
use stateright::{Model, Property};
use types::Lsn;

#[derive(Clone, Copy, Debug)]
pub struct LossModel(pub BackupModel);

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct LossState {
    copies: BackupState,
    inventory: Inventory,
    /// The offset that the backup's time stands for, once it has one.
    reported: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossAction {
    Copy(Action),
    Report,
}

impl Bucket {
    fn list_losses(&self) -> Vec<Self> {
        let mut losses = Vec::new();
        let mut add_loss = |lose: &dyn Fn(&mut Self)| {
            losses.push(self.clone());
            losses.last_mut().map(lose);
        };
        add_loss(&|bucket| bucket.roots.record = None);
        add_loss(&|bucket| bucket.roots.manifest = None);
        iter_objects(self.log).for_each(|it| add_loss(&|bucket| bucket.log &= !(1 << it)));
        iter_objects(self.runs).for_each(|it| add_loss(&|bucket| bucket.runs &= !(1 << it)));
        losses
    }

    /// Returns where a recovery continues the branch, as `recovery::find_last_object` finds it.
    fn find_recovered_end(&self, horizon: u64) -> u64 {
        let durable = self.roots.manifest.unwrap_or_default().durable;
        let last = (1..=durable.max(1)).rfind(|number| self.log >> number & 1 == 1);
        last.map_or(0, |number| self.find_contiguous_end(number))
            .max(horizon)
    }

    fn passes_check(&self, inventory: &Inventory) -> bool {
        let Some(record) = &self.roots.record else {
            return inventory.tenants.is_empty();
        };
        let manifest = self.roots.manifest.unwrap_or_default();
        let bounds = LayerBounds {
            durable_lsn: to_lsn(manifest.durable),
            horizon_lsn: to_lsn(manifest.horizon),
        };
        let (branch, entry) = (
            &record.0.branches[&LOG_KEY.branch],
            inventory.tenants.get(&record.0.name),
        );
        let end = self.find_recovered_end(get_horizon(record));
        let has_log = find_required_log(&record.0, branch, bounds, entry).is_some_and(|range| {
            let required = to_offset(range.end).max(end).max(manifest.horizon);
            self.find_contiguous_end(to_offset(range.start)).min(end) >= required
        });
        has_log && manifest.runs & !self.runs == 0
    }

    /// The primary had deleted that log before it was copied. The next record's horizon passes it.
    fn has_skipped_log(&self) -> bool {
        let horizon = self.roots.record.as_deref().map_or(0, get_horizon);
        self.log >> (self.find_contiguous_end(horizon) + 1) != 0
    }

    /// Returns whether layers or the log hold every offset from the horizon to `reported`.
    fn holds_window(&self, reported: u64) -> bool {
        self.roots.record.as_ref().is_some_and(|record| {
            let manifest = self.roots.manifest.unwrap_or_default();
            let end = self.find_recovered_end(get_horizon(record));
            manifest.runs & !self.runs == 0
                && (manifest.horizon.max(reported)..=self.find_contiguous_end(manifest.durable))
                    .contains(&end)
        })
    }
}

impl Model for LossModel {
    type State = LossState;
    type Action = LossAction;

    fn init_states(&self) -> Vec<LossState> {
        Vec::from_iter(self.0.init_states().into_iter().map(|copies| LossState {
            copies,
            inventory: Inventory::default(),
            reported: None,
        }))
    }

    fn actions(&self, state: &LossState, actions: &mut Vec<LossAction>) {
        let mut copies = Vec::new();
        self.0.actions(&state.copies, &mut copies);
        actions.extend(copies.into_iter().map(LossAction::Copy));
        actions.push(LossAction::Report);
    }

    fn next_state(&self, state: &LossState, action: LossAction) -> Option<LossState> {
        let mut next = state.clone();
        match action {
            LossAction::Copy(action) => next.copies = self.0.next_state(&state.copies, action)?,
            LossAction::Report => {
                let record = state.copies.backup.roots.record.as_ref()?;
                let progress = state.copies.node.progress;
                let lsn = progress.get_recoverable_lsn(Some(to_lsn(get_horizon(record))));
                let get_end = |id| if id == LOG_KEY.branch { lsn } else { Lsn::ZERO };
                next.inventory.add_tenant(&record.0, get_end);
                next.reported = next.reported.max(Some(to_offset(lsn)));
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &LossState| {
                let (bucket, inventory) = (&state.copies.backup, &state.inventory);
                state.reported.is_none_or(|reported| {
                    let mut buckets = bucket.list_losses().into_iter().chain([bucket.clone()]);
                    (bucket.passes_check(inventory) || bucket.has_skipped_log())
                        && buckets
                            .all(|it| !it.passes_check(inventory) || it.holds_window(reported))
                })
            }),
            Property::sometimes("only the inventory shows a loss", |_, state: &LossState| {
                let losses = state.copies.backup.list_losses();
                losses.iter().any(|it| {
                    it.roots.record.is_some()
                        && it.passes_check(&Inventory::default())
                        && !it.passes_check(&state.inventory)
                })
            }),
        ]
    }
}
