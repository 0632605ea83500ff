//! Copies the end of a log from its frozen members to the backup's archive.

use crate::log_nodes::LogNodes;
use futures::{TryStreamExt, future::try_join_all};
use log_archive::{Archive, OBJECT_WAL_BYTES_TARGET};
use log_protocol::{Command, Reply, Request, Status, find_complete_copy};
use rpc::{log::ReadStoredFrames, recovery::InspectFrozenLog};
use std::collections::{BTreeMap, BTreeSet};
use tokio::sync::Semaphore;
use types::{BranchKey, DiskId, Frame, LogSpec, Lsn, decompress_frames};

/// Bounds the objects in memory.
static TRANSFER_PERMITS: Semaphore = Semaphore::const_new(64);

pub struct Drain<'a> {
    pub nodes: &'a LogNodes,
    pub archive: &'a Archive,
    pub key: BranchKey,
    /// The contiguous end of `archive`.
    pub end_lsn: Lsn,
}

#[derive(Default)]
struct Copies {
    statuses: BTreeMap<DiskId, Status>,
    node_names: BTreeMap<DiskId, String>,
    lost_disks: BTreeSet<DiskId>,
    /// The log has a later configuration than its record.
    is_outdated: bool,
}

impl Drain<'_> {
    /// Returns whether the archive now holds every acknowledged commit of the log of `spec`.
    pub async fn copy_log(&mut self, spec: &LogSpec) -> anyhow::Result<bool> {
        let copies = self.inspect_members(spec).await?;
        // One member can lack a part that it has skipped, which another has.
        loop {
            let previous_lsn = self.end_lsn;
            for (disk, status) in &copies.statuses {
                self.copy_frames(&copies.node_names[disk], status.commit.lsn)
                    .await?;
            }
            if self.end_lsn == previous_lsn {
                break;
            }
        }
        let complete_copy =
            find_complete_copy(&spec.configuration, &copies.statuses, copies.lost_disks);
        let Some(disk) = complete_copy.filter(|_| !copies.is_outdated) else {
            return Ok(false);
        };
        let (name, status) = (&copies.node_names[&disk], copies.statuses[&disk]);
        let is_tail_needed = (status.commit.lsn..status.end.lsn).contains(&self.end_lsn);
        if is_tail_needed && self.has_diverged(name, status.commit.lsn).await? {
            return Ok(true);
        }
        self.copy_frames(name, status.end.lsn).await?;
        Ok(self.end_lsn >= status.end.lsn)
    }

    async fn inspect_members(&self, spec: &LogSpec) -> anyhow::Result<Copies> {
        let members = spec.configuration.iter_members();
        let reachable = members.filter(|it| self.nodes.reachable.contains_key(&it.node.name));
        let calls = Vec::from_iter(reachable.map(|member| async move {
            let request = InspectFrozenLog(Request::new(spec, member.disk, Command::Query));
            let reply = self.nodes.call_node(&member.node.name, &request).await?;
            anyhow::Ok((member, reply))
        }));
        let mut copies = Copies::default();
        // If a member answers, the operator has declared each silent one lost. The others then count even after a reboot.
        let members = spec.configuration.iter_members();
        let lost = members.filter(|it| self.nodes.is_lost(&it.node.name));
        copies.lost_disks.extend(lost.map(|member| member.disk));
        for (member, reply) in try_join_all(calls).await? {
            match reply {
                Reply::Answered { status, .. } => {
                    copies.is_outdated |= status.generation > spec.configuration.generation;
                    copies.statuses.insert(member.disk, status);
                    (copies.node_names).insert(member.disk, member.node.name.clone());
                }
                Reply::WrongDisk => drop(copies.lost_disks.insert(member.disk)),
                Reply::SpecRequired | Reply::Deleted => {}
            }
        }
        Ok(copies)
    }

    /// Returns some of the frames from `start_lsn` up to `limit`, or none if the node lacks the first.
    async fn read_frames(
        &self,
        name: &str,
        start_lsn: Lsn,
        limit: Lsn,
    ) -> anyhow::Result<Vec<Frame>> {
        let request = ReadStoredFrames {
            key: self.key,
            start_lsn,
            max_bytes: OBJECT_WAL_BYTES_TARGET as u32,
        };
        let mut frames = self.nodes.call_node(name, &request).await?;
        frames.retain(|frame| frame.get_end_lsn() <= limit);
        Ok(frames)
    }

    async fn copy_frames(&mut self, name: &str, limit: Lsn) -> anyhow::Result<()> {
        while self.end_lsn < limit {
            let _permit = TRANSFER_PERMITS.acquire().await;
            let frames = self.read_frames(name, self.end_lsn, limit).await?;
            if frames.is_empty() {
                break;
            }
            self.end_lsn = self.archive.upload_frames(frames).await?.end_lsn;
        }
        Ok(())
    }

    /// An interrupted recovery may have stored the undecided tail of another quorum. No commit was
    /// acknowledged past the point where two such tails differ, so the archive is then complete.
    async fn has_diverged(&self, name: &str, commit_lsn: Lsn) -> anyhow::Result<bool> {
        let _permit = TRANSFER_PERMITS.acquire().await;
        let mut held = Vec::new();
        while commit_lsn + (held.len() as u64) < self.end_lsn {
            let lsn = commit_lsn + held.len() as u64;
            let frames = self.read_frames(name, lsn, self.end_lsn).await?;
            if frames.is_empty() {
                // No frame of this member ends where the archive does.
                return Ok(true);
            }
            held.extend_from_slice(&decompress_frames(&frames)?);
        }
        let chunks: Vec<_> = self.archive.read_from(commit_lsn).try_collect().await?;
        let archived = chunks.iter().flat_map(|chunk| &chunk.wal[..]);
        Ok(!archived.take(held.len()).eq(&held))
    }
}
