//! Rereads the journal, so that damage is found and repaired while the other members are intact.
//! Otherwise it would show only at a restart, which a power loss brings to all nodes at once.

use crate::{
    journal,
    shared::{Failure, Shared, run_blocking},
};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// One step reads 1 MiB, so a pass takes at most 20 MiB/s from the disk.
const STEP_SECTORS: u64 = 2048;
const STEP_DELAY: Duration = Duration::from_millis(50);

pub async fn scrub_journal(shared: Arc<Shared>) -> anyhow::Result<()> {
    let get_start_sector = || shared.store.lock().appender.start_sector;
    loop {
        sleep(shared.settings.scrub_interval).await;
        let (mut sector, end_sector) = (0, *shared.durable_sector.borrow());
        while let first = sector.max(get_start_sector())
            && first < end_sector
        {
            sector = end_sector.min(first + STEP_SECTORS);
            let segments = shared.segments.clone();
            match run_blocking(move || segments.verify_sectors(first..sector)).await {
                // Sectors below the start may have been recycled during the read.
                Err(error @ journal::Error::Damaged(_)) if first >= get_start_sector() => {
                    shared.report_failure(Failure::DiskInvalid(error.to_string()));
                    return std::future::pending().await;
                }
                Err(journal::Error::Io(error)) => {
                    tracing::warn!(%error, "cannot scrub the journal")
                }
                Ok(()) | Err(journal::Error::Damaged(_)) => {}
            }
            sleep(STEP_DELAY).await;
        }
    }
}
