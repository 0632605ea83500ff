//! Copies a branch's archive, without a gap.

use crate::{Backup, jobs::NotReady};
use backup_protocol::{order::find_needed_branch, steps::BranchProgress};
use catalog::BranchRecord;
use futures::TryStreamExt;
use log_archive::{Archive, ArchivedObject};
use parking_lot::Mutex;
use std::{pin::pin, sync::Arc};
use tokio_util::task::AbortOnDropHandle;
use types::{BranchKey, LogConfiguration, Lsn};

const CONCURRENT_OBJECTS_MAX: usize = 32;

pub struct Log {
    pub key: BranchKey,
    pub state: Mutex<LogState>,
    copy_lock: tokio::sync::Mutex<()>,
}

pub struct LogState {
    pub progress: BranchProgress,
    /// The branch's horizon in the backup's record of the tenant, once that has the branch.
    pub stored_horizon: Option<Lsn>,
    /// The copy has continued here after log that the primary has lost. Layers replace that part.
    pub lost_end_lsn: Lsn,
    /// The highest archived position that a log node has reported.
    pub archived_lsn: Lsn,
    /// The log up to here does not wait for the archive.
    pub overdue_lsn: Lsn,
    /// The log nodes that have reported the log in the last round, the longest copy first.
    pub reported_addresses: Vec<String>,
    /// The backup has all that was archived when this configuration was read.
    pub configuration: Option<Arc<LogConfiguration>>,
}

impl LogState {
    /// Returns whether a recovery would end at lost log, because the backup's layers do not reach past it.
    pub fn lacks_layers_for_loss(&self) -> bool {
        self.progress.covered_lsn < self.lost_end_lsn
    }
}

impl Log {
    pub fn get_backed_up_lsn(&self) -> Lsn {
        self.state.lock().progress.backed_up_lsn
    }

    pub fn get_recoverable_lsn(&self) -> Lsn {
        let state = self.state.lock();
        if state.lacks_layers_for_loss() {
            return Lsn::ZERO;
        }
        state.progress.get_recoverable_lsn(state.stored_horizon)
    }

    /// Returns where to read frames. The members of a new log have not reported it yet.
    pub fn list_addresses(&self) -> Vec<String> {
        let state = self.state.lock();
        let members = state.configuration.iter().flat_map(|it| it.iter_members());
        if state.reported_addresses.is_empty() {
            members.map(|member| member.node.address.clone()).collect()
        } else {
            state.reported_addresses.clone()
        }
    }

    pub fn advance_backed_up(&self, lsn: Lsn) {
        let progress = &mut self.state.lock().progress;
        progress.backed_up_lsn = progress.backed_up_lsn.max(lsn);
    }
}

impl Backup {
    pub fn find_log(&self, key: BranchKey) -> Option<Arc<Log>> {
        self.logs.lock().get(&key).cloned()
    }

    /// At the first call for `key`, finds how far the backup has it.
    pub async fn open_log(
        &self,
        key: BranchKey,
        branch: &BranchRecord,
    ) -> anyhow::Result<Arc<Log>> {
        if let Some(log) = self.find_log(key) {
            return Ok(log);
        }
        let roots = crate::layer_copy::read_roots(&self.destination.objects, key).await?;
        let covered_lsn = crate::layer_copy::find_covered_lsn(&roots).unwrap_or(branch.start.lsn);
        let archive = Archive::new(self.destination.objects.clone(), key);
        let last_object = recovery::find_last_object(&archive, branch, covered_lsn).await?;
        let state = LogState {
            progress: BranchProgress {
                gap_end_lsn: Lsn::ZERO,
                backed_up_lsn: last_object.map_or(branch.start.lsn, |object| object.end_lsn),
                covered_lsn,
            },
            stored_horizon: None,
            lost_end_lsn: Lsn::ZERO,
            archived_lsn: Lsn::ZERO,
            overdue_lsn: Lsn::ZERO,
            reported_addresses: Vec::new(),
            configuration: None,
        };
        let log = Arc::new(Log {
            key,
            state: Mutex::new(state),
            copy_lock: Default::default(),
        });
        // `branch` can be from an earlier record. Nothing would remove the log, and it would hold the backup's time.
        let tenants = self.tenants.lock();
        let is_followed = (tenants.get(&key.tenant))
            .is_some_and(|it| find_needed_branch(&it.record.lock(), key.branch).is_some());
        anyhow::ensure!(
            is_followed,
            NotReady(format!("this node no longer copies log {key}"))
        );
        Ok(self.logs.lock().entry(key).or_insert(log).clone())
    }

    pub async fn copy_pending_log(self: &Arc<Self>, key: BranchKey) -> anyhow::Result<()> {
        let Some(log) = self.find_log(key) else {
            return Ok(());
        };
        let archived_lsn = log.state.lock().archived_lsn;
        if let Err(error) = self.copy_log(&log, archived_lsn).await {
            crate::report_failure(format_args!("copy the archive of log {key}"), &error);
        }
        let overdue_lsn = log.state.lock().overdue_lsn;
        self.copy_frames(&log, archived_lsn.max(overdue_lsn))
            .await?;
        self.copy_archived_log(&log, archived_lsn).await?;
        let lsn = log.get_backed_up_lsn();
        anyhow::ensure!(
            lsn >= archived_lsn,
            "neither the archive nor a log node has {lsn}"
        );
        Ok(())
    }

    /// Copies objects until the backup reaches `end_lsn`, or the primary's archive has no more.
    pub async fn copy_log(self: &Arc<Self>, log: &Log, end_lsn: Lsn) -> anyhow::Result<()> {
        if log.get_backed_up_lsn() >= end_lsn {
            return Ok(());
        }
        let _guard = log.copy_lock.lock().await;
        loop {
            let Err(error) = (self.copy_objects(log, log.get_backed_up_lsn(), end_lsn)).await
            else {
                return Ok(());
            };
            let is_damaged = matches!(
                error.downcast_ref(),
                Some(log_archive::Error::Corrupt { .. })
            );
            if !is_damaged || !self.pass_lost_log(log).await? {
                return Err(error);
            }
            crate::report_failure(format_args!("copy the archive of log {}", log.key), &error);
        }
    }

    /// Like `copy_log`, for an `archived_lsn` below which a gap is a loss, and no upload in flight.
    pub async fn copy_archived_log(
        self: &Arc<Self>,
        log: &Log,
        archived_lsn: Lsn,
    ) -> anyhow::Result<()> {
        loop {
            self.copy_log(log, archived_lsn).await?;
            if log.get_backed_up_lsn() >= archived_lsn || !self.pass_lost_log(log).await? {
                return Ok(());
            }
        }
    }

    /// Continues at the horizon of `branch` if the primary's cleanup has deleted the log before it. Layers replace that part.
    /// The end of an accepted gap counts as the horizon, here and in `stored_horizon`.
    pub async fn copy_log_past_horizon(
        self: &Arc<Self>,
        log: &Log,
        branch: &BranchRecord,
    ) -> anyhow::Result<()> {
        let horizon = branch.get_log_start_lsn();
        self.copy_log(log, horizon).await?;
        // The log nodes keep what the backup lacks. With a gap, a recovery is refused until the record follows.
        let members = branch.log_configuration.iter_members();
        let addresses = Vec::from_iter(members.map(|member| member.node.address.clone()));
        self.copy_frames_from(log, addresses, horizon).await?;
        if log.get_backed_up_lsn() < horizon {
            let _guard = log.copy_lock.lock().await;
            log.state.lock().progress.gap_end_lsn = horizon;
            // Cleanup keeps the object that ends at the horizon, which a recovery reads.
            self.copy_objects(log, Lsn(horizon.0 - 1), horizon).await?;
        }
        Ok(())
    }

    async fn copy_objects(
        self: &Arc<Self>,
        log: &Log,
        start_lsn: Lsn,
        end_lsn: Lsn,
    ) -> anyhow::Result<()> {
        if start_lsn >= end_lsn {
            return Ok(());
        }
        let (backup, key) = (self.clone(), log.key);
        let start_copy = move |object| {
            let task = tokio::spawn(backup.clone().copy_log_object(key, object));
            let task = AbortOnDropHandle::new(task);
            async move { task.await? }
        };
        let objects = Archive::new(self.primary.clone(), key).list_contiguous(start_lsn);
        let copies = objects
            .try_take_while(move |object| std::future::ready(Ok(object.start_lsn < end_lsn)))
            .map_err(anyhow::Error::from)
            .map_ok(start_copy);
        let mut copies = pin!(copies.try_buffered(CONCURRENT_OBJECTS_MAX));
        while let Some(lsn) = copies.try_next().await? {
            log.advance_backed_up(lsn);
        }
        Ok(())
    }

    pub async fn copy_log_object(
        self: Arc<Self>,
        key: BranchKey,
        object: ArchivedObject,
    ) -> anyhow::Result<Lsn> {
        // The check decompresses the object.
        let byte_count = 2 * object
            .get_wal_length()
            .min(log_archive::OBJECT_WAL_BYTES_MAX);
        let _permit = self.log_bytes.acquire_many(byte_count as u32).await;
        let object_key = object.get_key(key);
        let bytes = self.download_object(&object_key).await?;
        let check = move || log_archive::decode_object(key, object, &bytes).map(|_| bytes);
        let bytes = tokio::task::spawn_blocking(check).await??;
        self.destination.upload_object(&object_key, bytes).await?;
        Ok(object.end_lsn)
    }
}
