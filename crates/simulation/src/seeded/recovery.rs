//! What must hold once the faults have ended.

use super::{
    control::{Controller, get_host},
    page_node::PageNode,
    world::World,
};
use crate::{Violation, require};
use catalog::{BranchRecord, TenantRecord};
use control_protocol::logs;
use futures::TryStreamExt;
use log_archive::Archive;
use std::{collections::BTreeSet, rc::Rc, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const UNASKED_UPLOAD_MILLISECONDS_MAX: u64 = 2000;

/// Every log gets three confirmed members, commits again, archives that unasked, and has an exact archive. A page node with
/// an empty cache then reads every retained position exactly.
pub async fn check_recovery(world: &Rc<World>, controller: &Controller) -> Result<(), Violation> {
    let record = repair_logs(world, controller).await;
    let mut commits = Vec::new();
    for branch in record.iter_branches() {
        let spec = record.build_log_spec(branch);
        repeat_until_success(controller, branch.id, async |record, branch| {
            logs::confirm_members(controller, record, branch).await
        })
        .await;
        let get_acknowledged = || world.update_oracle(&spec, |oracle| oracle.log.acknowledged_lsn);
        let acknowledged_lsn = get_acknowledged();
        while get_acknowledged() == acknowledged_lsn {
            world.scheduler.sleep(POLL_INTERVAL).await;
        }
        commits.push((branch, acknowledged_lsn));
    }
    for (branch, lsn) in commits {
        let spec = record.build_log_spec(branch);
        // A run with a longer interval would mostly wait.
        while world.profile.upload_interval_milliseconds <= UNASKED_UPLOAD_MILLISECONDS_MAX
            && world.update_oracle(&spec, |oracle| oracle.archived_lsn <= lsn)
        {
            world.scheduler.sleep(POLL_INTERVAL).await;
        }
        check_archive(world, controller, &record, branch).await?;
    }
    PageNode::start(world).await.check_all_branches().await
}

async fn repeat_until_success<T>(
    controller: &Controller,
    id: types::BranchId,
    operation: impl AsyncFn(&TenantRecord, &BranchRecord) -> control_protocol::error::Result<T>,
) -> T {
    loop {
        let record = controller.get_record().await;
        let attempt = operation(&record, &record.branches[&id]);
        if let Some(value) = controller.attempt_operation(attempt).await {
            return value;
        }
    }
}

async fn repair_logs(world: &World, controller: &Controller) -> std::sync::Arc<TenantRecord> {
    loop {
        let record = controller.get_record().await;
        let is_damaged = record.iter_branches().any(|branch| {
            let configuration = &branch.log_configuration;
            let hosts = configuration
                .iter_members()
                .map(|member| get_host(&member.node));
            let zones: BTreeSet<_> = hosts.map(|host| host % 3).collect();
            configuration.next_members.is_some()
                || (world.profile.has_placement_faults && zones.len() < 3)
                || configuration
                    .iter_members()
                    .any(|member| world.is_disk_lost(member.disk))
        });
        if !is_damaged {
            return record;
        }
        controller
            .attempt_operation(controller.repair_logs(record))
            .await;
    }
}

async fn check_archive(
    world: &World,
    controller: &Controller,
    record: &TenantRecord,
    branch: &BranchRecord,
) -> Result<(), Violation> {
    let spec = record.build_log_spec(branch);
    let head = repeat_until_success(controller, branch.id, async |record, branch| {
        let head = logs::resolve_head(controller, record, branch).await?;
        logs::archive_head(controller, &head).await?;
        Ok(head.position)
    })
    .await;
    let start_lsn = branch.horizon.cut.lsn;
    let archive = Archive::new(controller.store.objects.clone(), spec.key);
    let read = async { archive.read_from(start_lsn).try_collect::<Vec<_>>().await };
    let chunks = controller
        .store
        .run_operation(read)
        .await
        .map_err(|error| error.to_string())?;
    let archived: Vec<u8> = chunks.iter().flat_map(|chunk| chunk.wal.to_vec()).collect();
    let expected = world.update_oracle(&spec, |oracle| {
        oracle.log.read_committed(start_lsn..head.lsn)
    });
    require!(
        archived.starts_with(&expected),
        "the archive of branch {} differs from its log in {start_lsn}..{}",
        branch.id,
        head.lsn
    );
    Ok(())
}
