//! One bounded step of a tenant's scrub, on a record that is read for that step.

use super::progress::{Part, Position, Totals};
use super::repair;
use crate::{Controller, verify};
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{
    assignments,
    calls::call_while_up,
    computes, deleted_logs,
    error::Result,
    records::{is_purging, iter_shards},
};
use log_archive::Archive;
use parking_lot::Mutex;
use rpc::{integrity::ScrubLayers, page::VerifyReport};
use std::{collections::HashSet, ops::Range, sync::Arc, time::Duration};
use types::{Lsn, ShardId, TemplateId};

const ARCHIVE_OBJECTS_PER_STEP_MAX: usize = 256;
/// A step may rebuild a run.
const LAYER_STEP_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// The templates that this pass has found intact.
#[derive(Default)]
pub struct CheckedTemplates(Mutex<HashSet<TemplateId>>);

pub struct Step {
    pub position: Position,
    pub is_last: bool,
    pub totals: Totals,
}

pub async fn run_step(
    controller: &Controller,
    templates: &CheckedTemplates,
    name: &str,
    position: Position,
    byte_count: u64,
) -> Result<Step> {
    let mut step = Step {
        position: Position {
            failure_count: 0,
            ..position
        },
        is_last: true,
        totals: Totals::default(),
    };
    let Some(tenant) = read_tenant(controller, name, &mut step).await? else {
        return Ok(step);
    };
    if step.position.branch.is_none() {
        step.totals.object_count += 1;
        scrub_template(controller, templates, &tenant, &mut step).await?;
    }
    let Position {
        branch: last_id,
        part,
        ..
    } = &mut step.position;
    let is_next = |branch: &&BranchRecord| {
        !is_purging(branch)
            && (Some(branch.id) > *last_id
                || Some(branch.id) == *last_id && *part != Part::Complete)
    };
    let Some(branch) = tenant.iter_branches().find(is_next) else {
        return Ok(step);
    };
    if last_id.replace(branch.id) != Some(branch.id) {
        *part = Part::default();
    }
    let first_shard = Part::Layers {
        shard: ShardId {
            index: 0,
            count: tenant.page_shards.len() as u8,
        },
        cursor: None,
    };
    let mut scrub = BranchScrub {
        controller,
        tenant: &tenant,
        branch,
        totals: &mut step.totals,
        problems: Vec::new(),
    };
    *part = match part.clone() {
        Part::SavedState | Part::Complete => scrub.scrub_saved_state().await?,
        Part::Archive { start_lsn, end_lsn } => {
            let next = scrub.scrub_archive(start_lsn..end_lsn, byte_count).await?;
            next.unwrap_or(first_shard)
        }
        // A split replaces every shard.
        Part::Layers { shard, .. } if usize::from(shard.count) != tenant.page_shards.len() => {
            first_shard
        }
        Part::Layers { shard, cursor } => scrub.scrub_layers(shard, cursor, byte_count).await?,
    };
    for problem in scrub.list_lasting_problems().await? {
        tracing::error!(
            tenant = name,
            branch = branch.name,
            problem,
            "the scrub cannot repair an object"
        );
        step.position
            .record_problem(&format!("branch {}: {problem}", branch.name));
    }
    step.is_last = false;
    Ok(step)
}

/// Returns `None` if the tenant is being purged, or if its record is damaged.
async fn read_tenant(
    controller: &Controller,
    name: &str,
    step: &mut Step,
) -> Result<Option<Arc<TenantRecord>>> {
    let mut result = controller.catalog.read_stored_tenant(name).await;
    if matches!(result, Err(catalog::Error::Corrupt { .. }))
        && repair::restore_record(controller, name).await?
    {
        step.totals.repair_count += 1;
        result = controller.catalog.read_stored_tenant(name).await;
    }
    match result {
        Ok(tenant) if !tenant.is_deleted || tenant.recoverable_since.is_some() => {
            return Ok(Some(tenant));
        }
        Ok(_) | Err(catalog::Error::Refused(_)) => step.position.problem = None,
        Err(error @ catalog::Error::Corrupt { .. }) => {
            tracing::error!(tenant = name, %error, "the scrub cannot repair an object");
            step.position.record_problem(&error.to_string());
        }
        Err(error) => return Err(error.into()),
    }
    Ok(None)
}

async fn scrub_template(
    controller: &Controller,
    templates: &CheckedTemplates,
    tenant: &TenantRecord,
    step: &mut Step,
) -> Result<()> {
    if templates.0.lock().contains(&tenant.template) {
        return Ok(());
    }
    let mut problem = verify::verify_template(controller, tenant).await?;
    if problem.is_some() {
        repair::restore_template(controller, tenant.template).await?;
        problem = verify::verify_template(controller, tenant).await?;
        step.totals.repair_count += u64::from(problem.is_none());
    }
    step.totals.object_count += 1;
    match problem {
        Some(problem) => step.position.record_problem(&problem),
        None => _ = templates.0.lock().insert(tenant.template),
    }
    Ok(())
}

struct BranchScrub<'a> {
    controller: &'a Controller,
    tenant: &'a Arc<TenantRecord>,
    branch: &'a BranchRecord,
    totals: &'a mut Totals,
    /// Each with the horizon from which it no longer matters.
    problems: Vec<(String, Lsn)>,
}

impl BranchScrub<'_> {
    fn add_report(&mut self, report: VerifyReport) {
        self.totals.object_count += report.object_count;
        self.totals.byte_count += report.byte_count;
        self.problems.extend(
            report
                .problems
                .into_iter()
                .map(|problem| (problem, Lsn::MAX)),
        );
    }

    /// Also fixes the part of the archive that this pass checks.
    async fn scrub_saved_state(&mut self) -> Result<Part> {
        let Self {
            controller,
            tenant,
            branch,
            ..
        } = *self;
        let (objects, key) = (&controller.node.objects, tenant.get_key(branch));
        let is_suspended = computes::get_compute(controller, tenant, branch)
            .await
            .is_none();
        self.add_report(saved_state::verify_saved_state(objects, key, is_suspended).await?);
        let start_lsn = branch.horizon.cut.lsn;
        let end_lsn = match verify::find_archive_end(controller, tenant, branch).await {
            Ok(lsn) => lsn,
            Err(error) => {
                match deleted_logs::report_deleted_log(controller, tenant, branch).await {
                    Some(report) => {
                        self.add_report(report);
                        return Ok(Part::Complete);
                    }
                    None => return Err(error),
                }
            }
        };
        Ok(Part::Archive { start_lsn, end_lsn })
    }

    /// Returns `None` after the last part.
    async fn scrub_archive(&mut self, range: Range<Lsn>, byte_count: u64) -> Result<Option<Part>> {
        let Self {
            controller,
            tenant,
            branch,
            ..
        } = *self;
        let (start_lsn, end_lsn) = (range.start.max(branch.horizon.cut.lsn), range.end);
        if start_lsn >= end_lsn {
            return Ok(None);
        }
        let archive = Archive::new(controller.node.objects.clone(), tenant.get_key(branch));
        let step_end = archive.find_step_end(start_lsn, byte_count, ARCHIVE_OBJECTS_PER_STEP_MAX);
        let step_end = step_end.await?.map_or(end_lsn, |lsn| lsn.min(end_lsn));
        let (report, repair_count) =
            repair::scrub_log(controller, tenant, branch, start_lsn..step_end).await?;
        self.totals.add_totals(Totals {
            object_count: report.object_count,
            byte_count: report.byte_count,
            repair_count,
        });
        let end_lsns = report.problem_ranges.iter().map(|range| range.end);
        self.problems
            .extend(report.problems.into_iter().zip(end_lsns));
        Ok((step_end < end_lsn).then_some(Part::Archive {
            start_lsn: step_end,
            end_lsn,
        }))
    }

    async fn scrub_layers(
        &mut self,
        shard: ShardId,
        cursor: Option<bytes::Bytes>,
        byte_count: u64,
    ) -> Result<Part> {
        let controller = self.controller;
        // A parked tenant may name a page node that was removed.
        let tenant = assignments::fail_over(controller, self.tenant.clone(), None).await?;
        let Some((_, node)) = iter_shards(&tenant).find(|(current, _)| *current == shard) else {
            return Ok(Part::Layers { shard, cursor });
        };
        let branch = tenant.get_branch(self.branch.id)?;
        let (spec, horizon_lsn) = (tenant.build_branch_spec(branch), branch.horizon.cut.lsn);
        let format_version = controller.node.format.get_version();
        let rewound_assignment = tenant.find_rewound_assignment(format_version);
        let request = ScrubLayers {
            spec,
            shard,
            horizon_lsn,
            is_never_rewound: rewound_assignment.is_none(),
            rewound_assignment,
            cursor,
            byte_count,
        };
        let response = call_while_up(controller, node, &request, LAYER_STEP_TIMEOUT).await?;
        self.totals.repair_count += response.repair_count;
        self.add_report(response.report);
        let index = shard.index + u8::from(response.cursor.is_none());
        Ok(if index < shard.count {
            Part::Layers {
                shard: ShardId { index, ..shard },
                cursor: response.cursor,
            }
        } else {
            Part::Complete
        })
    }

    /// Omits the problems that a cleanup or a purge has caused since the record was read.
    async fn list_lasting_problems(mut self) -> Result<Vec<String>> {
        if !self.problems.is_empty() {
            let current = self
                .controller
                .catalog
                .read_stored_tenant(&self.tenant.name)
                .await?;
            let branch = current
                .get_branch(self.branch.id)
                .ok()
                .filter(|it| !is_purging(it));
            let horizon = branch.map_or(Lsn::MAX, |branch| branch.horizon.cut.lsn);
            self.problems.retain(|(_, end_lsn)| *end_lsn > horizon);
        }
        Ok(self
            .problems
            .into_iter()
            .map(|(problem, _)| problem)
            .collect())
    }
}
