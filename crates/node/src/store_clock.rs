//! The object store's clock, which no fault of the nodes' time source reaches.

use crate::Node;
use anyhow::Context;
use boot_clock::BootInstant;
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};
use types::Timestamp;

const KEY: &str = "clock";
/// A modification time has whole seconds. Amazon S3 rounds it up, and other stores truncate it.
const RESOLUTION: Duration = Duration::from_secs(1);
/// Covers a rounding in either direction, and the latency of the write.
const TOLERANCE: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A time that the store's clock had reached at an instant of the monotonic clock.
pub type StoreClock = Arc<Mutex<Option<(Timestamp, BootInstant)>>>;

impl Node {
    /// Returns the latest time that agrees with the store's clock. Only a controller reads that clock.
    pub fn get_store_time_limit(&self) -> Option<Timestamp> {
        Some(self.get_store_time()? + TOLERANCE)
    }

    /// Returns a time that the store's clock has reached.
    pub fn get_store_time(&self) -> Option<Timestamp> {
        let (time, instant) = (*self.store_clock.lock())?;
        Some(time + instant.elapsed())
    }

    /// Reads the store's clock at the start, and again while the wall clock exceeds its limit.
    pub(crate) async fn watch_store_clock(self) {
        loop {
            if self.get_store_time_limit() < Some(Timestamp::now())
                && let Err(error) = self.read_store_clock().await
            {
                tracing::debug!("cannot read the object store's clock: {error:#}");
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    async fn read_store_clock(&self) -> anyhow::Result<()> {
        self.objects.put_object(KEY, Default::default()).await?;
        let object = self.objects.head_object(KEY).await?;
        let modified_at = object.context("the object is missing")?.modified_at;
        let time = Timestamp(0) + modified_at.duration_since(UNIX_EPOCH)? - RESOLUTION;
        *self.store_clock.lock() = Some((time, BootInstant::now()));
        Ok(())
    }
}
