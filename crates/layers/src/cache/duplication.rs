//! Sends the first small downloads of a restore twice.
//!
//! Through an empty cache, a restore waits for about 25 requests in series. The faster of two takes
//! two thirds of the time, and hedging starts too late for that (journal/week-of-history.md).

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::{FutureExt, future::select_ok};
use object_client::ObjectClient;
use parking_lot::Mutex;
use tokio::time::Instant;
use types::TenantId;

use crate::run::RunReader;

const RESTORE_DURATION: Duration = Duration::from_secs(2);
/// For a tenant, in `RESTORE_DURATION`.
const DUPLICATES_MAX: u32 = 256;
/// A larger duplicate would delay other downloads.
const DUPLICATED_BYTES_MAX: u64 = 64 << 10;

/// For each tenant with a recent restore: when it began, and the duplicates since.
#[derive(Default)]
pub(crate) struct Duplication(Mutex<HashMap<TenantId, (Instant, u32)>>);

impl Duplication {
    pub fn start_restore(&self, tenant: TenantId) {
        let mut restores = self.0.lock();
        restores.retain(|_, (start, _)| start.elapsed() < RESTORE_DURATION);
        restores.entry(tenant).or_insert((Instant::now(), 0));
    }

    fn take_duplicate(&self, tenant: TenantId) -> bool {
        let mut restores = self.0.lock();
        restores.get_mut(&tenant).is_some_and(|(start, count)| {
            *count = count.saturating_add(1);
            *count <= DUPLICATES_MAX && start.elapsed() < RESTORE_DURATION
        })
    }

    /// The slower request runs to its end, which keeps its connection usable.
    pub async fn download_range(
        &self,
        reader: &RunReader,
        objects: &ObjectClient,
        range: Range<u64>,
    ) -> object_client::Result<Bytes> {
        if range.end - range.start > DUPLICATED_BYTES_MAX
            || !self.take_duplicate(reader.branch.tenant)
        {
            return reader.download_range(objects, range).await;
        }
        let start_request = |_| {
            let (reader, objects, range) = (reader.clone(), objects.clone(), range.clone());
            let request = async move { reader.download_range(&objects, range).await };
            let request = Box::pin(request).shared();
            tokio::spawn(request.clone());
            request
        };
        Ok(select_ok([0, 1].map(start_request)).await?.0)
    }
}
