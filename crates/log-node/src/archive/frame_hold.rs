//! An experiment: keeps archived frames until later heartbeats and a listing have confirmed their upload.
//! `BUNTING_HOLDS_FRAMES` turns it on. `journal/bugs/incomplete-copy-at-new-url.md` has its cost.

use crate::{
    reads::{Visibility, read_frames},
    shared::Shared,
};
use log_archive::Archive;
use std::{
    ops::Range,
    sync::{Arc, LazyLock},
    time::Duration,
};
use types::{BranchKey, Lsn};

pub static HOLDS_FRAMES: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("BUNTING_HOLDS_FRAMES").is_some());

pub async fn confirm_uploads(shared: Arc<Shared>) -> anyhow::Result<()> {
    while *HOLDS_FRAMES {
        let ranges = Vec::from_iter(shared.store.lock().active.iter().filter_map(|(key, log)| {
            let start_lsn = log.index.get_start_lsn()?.max(log.confirmed_lsn);
            Some((*key, start_lsn..log.get_progress().archived))
        }));
        // Only the third heartbeat that this node records is certainly written after the uploads.
        let read_heartbeat =
            || std::fs::read(shared.settings.data_directory.join("store.heartbeat")).ok();
        for _ in 0..3 {
            let previous = read_heartbeat();
            while read_heartbeat() == previous {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        for (key, range) in ranges {
            let end_lsn = range.end;
            if let Err(error) = fill_gaps(&shared, key, range).await {
                tracing::warn!(%key, "cannot confirm the uploads: {error:#}");
            } else if let Some(log) = shared.store.lock().active.get_mut(&key) {
                log.confirmed_lsn = log.confirmed_lsn.max(end_lsn);
            }
        }
    }
    std::future::pending().await
}

async fn fill_gaps(shared: &Shared, key: BranchKey, mut range: Range<Lsn>) -> anyhow::Result<()> {
    let archive = Archive::new(shared.objects.clone(), key);
    while !range.is_empty() {
        range.start = archive.find_contiguous_end(range.start).await?;
        if !range.is_empty() {
            let end_lsn = range.end.min(Lsn(range.start.0 + (4 << 20)));
            let frames =
                read_frames(shared, key, range.start..end_lsn, Visibility::Committed).await?;
            anyhow::ensure!(!frames.is_empty(), "no frame is at {}", range.start);
            range.start = archive.upload_frames(frames).await?.end_lsn;
        }
    }
    Ok(())
}
