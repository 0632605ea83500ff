//! Replaces the damaged objects that no page node owns. The caller verifies the result.

use crate::Controller;
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{ClusterView, calls::call_while_up, error::Result};
use log_archive::{Archive, ArchivedObject, VerifyReport, decode_object};
use log_reader::read_object_frames;
use node::Role;
use rpc::{
    backup::{FindBackupLog, RefreshBackupState},
    integrity::RestoreTemplate,
};
use std::{ops::Range, time::Duration};
use types::{BranchKey, Lsn, TemplateId};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The backup's position normally trails the present by less.
const BACKUP_WAIT_TIMEOUT: Duration = Duration::from_secs(20);
const BACKUP_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns whether it has replaced the record, which the caller has found damaged or missing. No change
/// of it can be acknowledged after that, so a backup that is complete until now has the newest version.
pub async fn restore_record(controller: &Controller, name: &str) -> Result<bool> {
    let (nodes, required_time) = (
        &controller.node.directory,
        crate::backup_status::get_latest_time(&controller.node) + types::CLOCK_SKEW_MAX,
    );
    let wait_for_backup = async {
        while nodes
            .call_backup_node(&RefreshBackupState)
            .await?
            .get_complete_until()
            < Some(required_time)
        {
            tokio::time::sleep(BACKUP_POLL_INTERVAL).await;
        }
        nodes
            .fetch_backup_object(format!("catalog/tenants/{name}"))
            .await
    };
    match tokio::time::timeout(BACKUP_WAIT_TIMEOUT, wait_for_backup).await {
        Ok(Some(copy)) => Ok(controller.catalog.restore_tenant(name, copy.into()).await?),
        _ => Ok(false),
    }
}

/// Has the first page node with a copy upload it, or else uploads the backup's.
pub async fn restore_template(controller: &Controller, id: TemplateId) -> Result<()> {
    let topology = controller.get_topology();
    for view in Vec::from_iter(
        topology
            .iter_role(Role::PageNode)
            .filter(|view| view.is_answering),
    ) {
        let request = RestoreTemplate(id);
        if call_while_up(controller, &view.record.node, &request, REQUEST_TIMEOUT).await == Ok(true)
        {
            return Ok(());
        }
    }
    let (node, key) = (&controller.node, id.get_object_key());
    if let Some(copy) = node.directory.fetch_backup_object(key.clone()).await
        && crate::verify::check_template(copy.clone()).await.is_ok()
    {
        node.objects.put_object(&key, copy).await?;
    }
    Ok(())
}

/// Verifies `range` of the archive, and repairs it. Returns what remains wrong, and the number of repairs.
pub async fn scrub_log(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    range: Range<Lsn>,
) -> Result<(VerifyReport, u64)> {
    let archive = Archive::new(controller.node.objects.clone(), tenant.get_key(branch));
    let mut report = archive.verify_range(range.clone()).await?;
    let (mut repair_count, mut repaired_lsn) = (0, Lsn::ZERO);
    let mut damaged_ranges = report.problem_ranges.clone();
    damaged_ranges.sort_by_key(|range| (range.start, std::cmp::Reverse(range.end)));
    // A damaged object is also reported as a gap.
    for damaged in damaged_ranges {
        if damaged.end > repaired_lsn
            && restore_log(controller, tenant, branch, damaged.clone()).await?
        {
            (repair_count, repaired_lsn) = (repair_count + 1, damaged.end);
        }
    }
    if !report.problems.is_empty() {
        report = archive.verify_range(range).await?;
    }
    Ok((report, repair_count))
}

/// Archives `range` again from a log node that has not trimmed it yet, or else from a reingest's copy or the backup.
/// Returns whether they had all of it.
async fn restore_log(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    damaged_range: Range<Lsn>,
) -> Result<bool> {
    let mut range = damaged_range.clone();
    let key = tenant.get_key(branch);
    let archive = Archive::new(controller.node.objects.clone(), key);
    for member in Vec::from_iter(branch.log_configuration.iter_members()) {
        let send_request = |request| async move {
            call_while_up(controller, &member.node, &request, REQUEST_TIMEOUT).await
        };
        // The range of a damaged object fits into one, so the upload replaces it.
        while let Some(frames) = read_object_frames(key, range.clone(), send_request).await {
            range.start = archive.upload_frames(frames).await?.end_lsn;
            if range.is_empty() {
                return Ok(true);
            }
        }
    }
    let objects = &controller.node.objects;
    while !range.is_empty() {
        let copy = match archive.find_copy(range.start).await? {
            None => fetch_backup_log(controller, key, range.start).await,
            copy => copy,
        };
        let Some((object, bytes)) = copy else {
            return Ok(false);
        };
        objects.put_object(&object.get_key(key), bytes).await?;
        range.start = object.end_lsn;
    }
    // The backup may divide the log into other objects, and a reader could still choose the damaged one.
    let (start_lsn, end_lsn) = (damaged_range.start, damaged_range.end);
    let damaged = ArchivedObject { start_lsn, end_lsn };
    if let Err(log_archive::Error::Corrupt { object_key, .. }) = archive.read_object(damaged).await
    {
        objects.delete_object(&object_key).await?;
    }
    Ok(true)
}

/// Returns an intact object that holds the log at `lsn`.
async fn fetch_backup_log(
    controller: &Controller,
    key: BranchKey,
    lsn: Lsn,
) -> Option<(ArchivedObject, bytes::Bytes)> {
    let nodes = &controller.node.directory;
    let object_key = nodes
        .call_backup_node(&FindBackupLog { key, lsn })
        .await??;
    let object = ArchivedObject::parse_key(&object_key)
        .filter(|it| (it.start_lsn..it.end_lsn).contains(&lsn))?;
    let bytes = nodes.fetch_backup_object(object_key).await?;
    let verify = move || {
        decode_object(key, object, &bytes)
            .is_ok()
            .then_some((object, bytes))
    };
    tokio::task::spawn_blocking(verify).await.ok()?
}
