//! Replaces the damaged objects that no page node owns. The caller verifies the result.

use crate::Controller;
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{ClusterView, calls::call_while_up, error::Result};
use log_archive::{Archive, OBJECT_WAL_BYTES_MAX};
use log_reader::{ReadCommitted, ReadOutcome};
use node::Role;
use rpc::integrity::RestoreTemplate;
use std::{ops::Range, time::Duration};
use types::{BranchKey, Frame, Lsn, NodeAddress, TemplateId};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Has the first page node with a copy upload it.
pub async fn restore_template(controller: &Controller, id: TemplateId) {
    let topology = controller.get_topology();
    for view in Vec::from_iter(
        topology
            .iter_role(Role::PageNode)
            .filter(|view| view.is_answering),
    ) {
        let request = RestoreTemplate(id);
        if call_while_up(controller, &view.record.node, &request, REQUEST_TIMEOUT).await == Ok(true)
        {
            return;
        }
    }
}

/// Archives `range` again from a log node that has not trimmed it yet. Returns whether one had all of it.
pub async fn restore_log(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    mut range: Range<Lsn>,
) -> Result<bool> {
    let key = tenant.get_key(branch);
    let archive = Archive::new(controller.node.objects.clone(), key);
    for member in Vec::from_iter(branch.log_configuration.iter_members()) {
        while let Some(frames) = read_frames(controller, &member.node, key, &range).await {
            range.start = archive.upload_frames(frames).await?.end_lsn;
            if range.is_empty() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Returns the committed frames from the start of `range`, as far as they fit into one object. The
/// range of a damaged object does, so their upload replaces it.
async fn read_frames(
    controller: &Controller,
    node: &NodeAddress,
    key: BranchKey,
    range: &Range<Lsn>,
) -> Option<Vec<Frame>> {
    let (mut frames, mut start_lsn) = (Vec::<Frame>::new(), range.start);
    loop {
        let request = ReadCommitted {
            key,
            start_lsn,
            shard: None,
        };
        let outcome = call_while_up(controller, node, &request, REQUEST_TIMEOUT).await;
        let Ok(ReadOutcome::Frames {
            frames: encoded, ..
        }) = outcome
        else {
            return None;
        };
        let received = encoded.decode_frames(start_lsn).ok()?;
        for frame in received
            .into_iter()
            .filter(|frame| frame.get_end_lsn() > frame.start_lsn)
        {
            let first_lsn = frames.first().unwrap_or(&frame).start_lsn;
            if frame.get_end_lsn().bytes_since(first_lsn) > OBJECT_WAL_BYTES_MAX {
                return Some(frames);
            }
            start_lsn = frame.get_end_lsn();
            frames.push(frame);
            if start_lsn >= range.end {
                return Some(frames);
            }
        }
    }
}
