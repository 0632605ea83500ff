//! Limits how many new copies start at once.
//!
//! A start takes about 0.1 s of CPU time, so a burst of restores would take every core from the
//! computes that are committing. Wakes and restarts, whose clients are already waiting in an
//! outage, are not limited.

use std::{num::NonZeroUsize, sync::Arc, time::Duration};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

const CORES_PER_START: usize = 8;
const START_COUNT_MIN: usize = 2;
/// A start that takes longer is waiting for storage, and must not hold up the others.
const PERMIT_DURATION: Duration = Duration::from_millis(250);

pub struct CopyStarts(Arc<Semaphore>);

impl CopyStarts {
    pub fn new(start_count: Option<NonZeroUsize>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let default_count = (core_count / CORES_PER_START).max(START_COUNT_MIN);
        let start_count = start_count.map_or(default_count, usize::from);
        Self(Arc::new(Semaphore::new(
            start_count.min(Semaphore::MAX_PERMITS),
        )))
    }

    /// The permit lasts until the result is dropped, or for `PERMIT_DURATION`.
    pub async fn acquire_permit(&self) -> AbortOnDropHandle<()> {
        let permit = self.0.clone().acquire_owned().await;
        AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::time::sleep(PERMIT_DURATION).await;
            drop(permit);
        }))
    }
}
