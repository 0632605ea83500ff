//! The fences that lost log disks have missed, kept until each disk returns.
//!
//! They outlast the purge of their branch, and an earlier version of any record.

use crate::{Catalog, Error};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use types::{DiskId, LogSpec, PositionalLogSpec, envelope::Format};

const FORMAT: Format = Format {
    name: "missed fence",
    magic: *b"BFEN",
    version: 2,
};
/// Holds a fence without a credentials version, which programs of format version 2 can read.
const POSITIONAL_FORMAT: Format = Format {
    version: 1,
    ..FORMAT
};
const CONCURRENT_REQUESTS_MAX: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissedFence {
    pub spec: LogSpec,
    pub writer_generation: u32,
}

fn encode_fence(fence: &MissedFence) -> Vec<u8> {
    match PositionalLogSpec::split_spec(fence.spec.clone()) {
        (spec, None) => POSITIONAL_FORMAT.encode(&(spec, fence.writer_generation)),
        (_, Some(_)) => FORMAT.encode_named(fence),
    }
}

fn decode_fence(bytes: &[u8]) -> Option<MissedFence> {
    FORMAT.decode_named(bytes).ok().or_else(|| {
        let (spec, writer_generation): (PositionalLogSpec, _) =
            POSITIONAL_FORMAT.decode(bytes).ok()?;
        Some(MissedFence {
            spec: spec.into_spec(None),
            writer_generation,
        })
    })
}

fn get_fence_prefix(disk: DiskId) -> String {
    format!("catalog/fences/{disk}/")
}

/// The key has the generations, so that a delayed DELETE removes no later fence.
fn get_fence_key(disk: DiskId, fence: &MissedFence) -> String {
    format!(
        "{}{}.{}.{}",
        get_fence_prefix(disk),
        fence.spec.key.branch,
        fence.writer_generation,
        fence.spec.configuration.generation
    )
}

impl Catalog {
    pub async fn store_missed_fence(&self, disk: DiskId, fence: &MissedFence) -> Result<(), Error> {
        let (key, bytes) = (get_fence_key(disk, fence), encode_fence(fence));
        Ok(self.objects.put_object(&key, bytes.into()).await?)
    }

    /// Omits a damaged object, which must not close the disk's other logs.
    pub async fn list_missed_fences(&self, disk: DiskId) -> Result<Vec<MissedFence>, Error> {
        let listing = self.objects.list_objects(&get_fence_prefix(disk)).await?;
        let objects: Vec<_> = stream::iter(listing)
            .map(|info| async move { self.objects.get_object(&info.key).await })
            .buffer_unordered(CONCURRENT_REQUESTS_MAX)
            .try_collect()
            .await?;
        let fences = objects.iter().flatten();
        Ok(fences.flat_map(|it| decode_fence(&it.bytes)).collect())
    }

    /// `fences` must be durable on `disk`.
    pub async fn delete_missed_fences(
        &self,
        disk: DiskId,
        fences: Vec<MissedFence>,
    ) -> Result<(), Error> {
        let deletions = stream::iter(fences)
            .map(|it| async move { self.objects.delete_object(&get_fence_key(disk, &it)).await })
            .buffer_unordered(CONCURRENT_REQUESTS_MAX);
        Ok(deletions.try_collect().await?)
    }
}
