//! Requests copies, and checks each against the commits that were acknowledged before the request.

use super::Controller;
use crate::{Violation, fixture::TENANT_NAME, require};
use catalog::{Authority, BranchRecord, OperationId, TenantRecord};
use control_protocol::{
    clock::RequestClock,
    error::Error,
    fork::{ForkRequest, Target, fork_branch},
};
use log_archive::Archive;
use std::{cmp::Ordering, collections::BTreeMap, time::Duration};
use types::{BranchId, Lsn, Timestamp};

const CLOCK_ERROR: Duration = Duration::from_secs(3600);

impl Controller {
    /// Branches at the head or at a past time, which cleanup may have given up meanwhile.
    pub(super) async fn request_copy(
        &self,
        record: &TenantRecord,
        source: &BranchRecord,
    ) -> Result<Option<BranchId>, Violation> {
        let (world, received_at) = (&self.world, self.world.get_true_wall_time());
        let window = world.profile.retention_window;
        let age = world.draw_choice(&[Duration::ZERO, window / 8, window / 2, window]);
        // A controller whose clock is ahead takes a future instant for a past one.
        let true_time = received_at;
        let received_at = true_time + CLOCK_ERROR * world.draw_fault(0.05).into();
        let (target, time) = match world.draw_number(0..4) {
            0 => (Target::Head, Timestamp::MAX),
            // The refusal stores an archived head, which later requests may use.
            _ if world.draw_fault(0.1) => (
                Target::Time(received_at + CLOCK_ERROR),
                received_at + CLOCK_ERROR,
            ),
            _ => (Target::Time(received_at - age), received_at - age),
        };
        let request = ForkRequest {
            operation: OperationId(world.draw_number(2..u64::MAX)),
            source: source.name.clone(),
            name: None,
            target,
            expires_at: None,
            expected: Default::default(),
            clock: RequestClock {
                received_at,
                origin: world.get_time(),
                lag: std::time::Duration::ZERO,
            },
            authority: Authority::Tenant,
        };
        // A promotion can give the name of `source` to any other branch.
        let find_entry = |branch: &BranchRecord| {
            let required_lsn = self.find_required_lsn(record, branch, time);
            // An earlier request for this or a later time may have fixed the cut, even one that failed.
            let lsn_min = world.update_oracle(&record.build_log_spec(branch), |oracle| {
                if time <= true_time {
                    oracle.restore_lsns.entry(time).or_insert(required_lsn);
                }
                let earlier_lsns = oracle.restore_lsns.range(time..).map(|(_, lsn)| *lsn);
                earlier_lsns.fold(required_lsn, Lsn::min)
            });
            (branch.id, (required_lsn, lsn_min))
        };
        let required_lsns = BTreeMap::from_iter(record.iter_branches().map(find_entry));
        let published = match fork_branch(self, TENANT_NAME, &request).await {
            Ok(published) => published,
            Err(error) => {
                world.record_event("refused branch", (source.id, time, error.0.code as u16));
                return Ok(None);
            }
        };
        let copy = published
            .find_created_branch(request.operation)
            .ok_or("the copy is not in the returned record")?;
        require!(
            matches!(target, Target::Head) || time <= true_time,
            "branch {} is a copy as of the future instant {time}",
            copy.id
        );
        world.record_event("branch", (source.id, time, copy.id, copy.start));
        let (required_lsn, lsn_min) = copy
            .source
            .and_then(|id| required_lsns.get(&id).copied())
            .unwrap_or_default();
        let repeated = published.branches.values().find(|other| {
            other.id != copy.id
                && copy
                    .restored_instant
                    .is_some_and(|it| other.restored_instant == Some(it))
        });
        // A copy as of a later time may precede a commit that was in progress at both times. That
        // copy has every commit that was acknowledged by its time, and this one must be its prefix.
        let iter_cuts = |order: Ordering| {
            published.branches.values().filter_map(move |other| {
                let (own, others) = copy.restored_instant.zip(other.restored_instant)?;
                (others.0 == own.0 && others.1.cmp(&own.1) == order).then_some(other.start.lsn)
            })
        };
        let lsn_max = iter_cuts(Ordering::Greater).min().unwrap_or(Lsn::MAX);
        let lsn_min = iter_cuts(Ordering::Less).fold(lsn_min, Lsn::max);
        let is_in_range = (required_lsn.min(lsn_max)..=lsn_max).contains(&copy.start.lsn);
        require!(
            repeated.map_or(is_in_range, |other| other.start == copy.start)
                && copy.start.lsn >= lsn_min
                && copy.start.max_commit_time <= time,
            "wrong cut: a copy of {} as of {time} needs {required_lsn} and at least {lsn_min}, and starts at {:?}",
            source.id,
            copy.start
        );
        let is_archived = self.store.run_operation(self.is_start_archived(copy)).await;
        require!(
            is_archived.map_err(|error| error.to_string())?,
            "branch {} is published before its start is archived",
            copy.id
        );
        Ok(Some(copy.id))
    }

    /// Returns the end of the lineage's last acknowledged commit at or before `time`.
    fn find_required_lsn(
        &self,
        record: &TenantRecord,
        source: &BranchRecord,
        time: Timestamp,
    ) -> Lsn {
        let mut child_start_lsn = None;
        let cut = record.iter_lineage(source).find_map(|branch| {
            let end_lsn = child_start_lsn.replace(branch.start.lsn);
            self.world
                .update_oracle(&record.build_log_spec(branch), |oracle| {
                    oracle
                        .log
                        .find_cut(time, end_lsn.unwrap_or(oracle.log.acknowledged_lsn))
                })
        });
        cut.map_or(Lsn::ZERO, |cut| cut.lsn)
    }

    async fn is_start_archived(&self, copy: &BranchRecord) -> Result<bool, Error> {
        let record = self.catalog.get_tenant(TENANT_NAME, Duration::ZERO).await?;
        let Some(parent) = copy.parent.map(|id| &record.branches[&id]) else {
            return Ok(true);
        };
        let archive = Archive::new(self.store.objects.clone(), record.get_key(parent));
        Ok(archive.find_contiguous_end(parent.horizon.cut.lsn).await? >= copy.start.lsn)
    }
}
