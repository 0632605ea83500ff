//! Fetches the blocks that a start and a first connection read, while PostgreSQL initializes.

use crate::compute::{Compute, retry_on_timeout};
use block_cache::{FileName, Priority};
use pg_wal::CheckPoint;
use rpc::page::BootState;
use std::sync::Arc;

pub async fn prefetch_startup_blocks(
    compute: &Arc<Compute>,
    _state: &BootState,
    checkpoint: &CheckPoint,
) {
    let mut claims = Vec::new();
    for (file, block) in pg_boot::list_current_slru_blocks(checkpoint) {
        let (name, block) = FileName::locate_block(file, block);
        if let Some(file) = retry_on_timeout(|| compute.cache.find_file(name)).await {
            claims.extend(compute.claim_blocks(file, block..block + 1, true).await);
        }
    }
    compute.start_fetch(claims, Priority::Demand);
}
