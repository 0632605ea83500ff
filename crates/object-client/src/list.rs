//! Listing and deletion.

use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use object_store::path::Path;

use crate::request::{Method, map_absence};
use crate::{ObjectClient, ObjectInfo, Result, parse_key};

/// The most keys that S3 lists or deletes in one request.
const KEYS_PER_REQUEST: usize = 1000;

impl ObjectClient {
    /// Lists every object under `prefix`, in ascending key order.
    pub async fn list_objects(&self, prefix: &str) -> Result<Vec<ObjectInfo>> {
        self.list_page(prefix, None, usize::MAX).await
    }

    /// Lists the first `limit` objects under `prefix` whose key is greater than `start_after`, in
    /// ascending key order. A result shorter than `limit` is the end of the listing. `start_after`
    /// is a full key, which need not exist.
    pub async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>> {
        let prefix = parse_key(prefix)?;
        let start_after = start_after.map(parse_key).transpose()?;
        let mut partitions = &self.shared.partitions[..];
        if prefix.parts().count() >= self.count_partition_segments(&prefix) {
            partitions = &partitions[self.get_partition_index(&prefix)..][..1];
        }
        let listings = partitions
            .iter()
            .map(|store| self.list_partition(&**store, &prefix, start_after.clone(), limit));
        let mut objects = try_join_all(listings).await?.concat();
        objects.sort_by(|left, right| left.key.cmp(&right.key));
        objects.truncate(limit);
        Ok(objects)
    }

    async fn list_partition(
        &self,
        store: &dyn ObjectStore,
        prefix: &Path,
        mut start_after: Option<Path>,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>> {
        let mut objects = Vec::new();
        while objects.len() < limit {
            let page_size = KEYS_PER_REQUEST.min(limit - objects.len());
            let attempt = || {
                let listing = match &start_after {
                    Some(offset) => store.list_with_offset(Some(prefix), offset),
                    None => store.list(Some(prefix)),
                };
                listing.take(page_size).try_collect::<Vec<_>>().boxed()
            };
            let request = self.start_request(Method::List, prefix);
            let page = request.send_with_retries(attempt).await?;
            let is_last_page = page.len() < page_size;
            start_after = page.last().map(|meta| meta.location.clone());
            objects.extend(page.into_iter().map(ObjectInfo::from));
            if is_last_page {
                break;
            }
        }
        Ok(objects)
    }

    /// Deletes one object. An absent key is not an error.
    pub async fn delete_object(&self, key: &str) -> Result<()> {
        self.delete_batch(&[key]).await
    }

    /// Deletes `keys`, in no particular order. Absent keys are not an error.
    pub async fn delete_batch(&self, keys: &[impl AsRef<str> + Sync]) -> Result<()> {
        let mut paths_by_partition = vec![Vec::new(); self.shared.partitions.len()];
        for key in keys {
            let path = parse_key(key.as_ref())?;
            paths_by_partition[self.get_partition_index(&path)].push(path);
        }
        let deletions = paths_by_partition
            .iter()
            .map(|paths| self.delete_paths(paths));
        try_join_all(deletions).await?;
        Ok(())
    }

    /// Deletes `paths`, which all belong to one partition.
    async fn delete_paths(&self, paths: &[Path]) -> Result<()> {
        for batch in paths.chunks(KEYS_PER_REQUEST) {
            let store = self.get_partition(&batch[0]);
            let attempt = || async {
                let paths: Vec<_> = batch.iter().cloned().map(Ok).collect();
                let mut results = store.delete_stream(stream::iter(paths).boxed());
                while let Some(result) = results.next().await {
                    map_absence(result)?;
                }
                Ok(())
            };
            let request = self.start_request(Method::Delete, &batch[0]);
            request.send_with_retries(attempt).await?;
        }
        Ok(())
    }

    /// Deletes every object under `prefix`, and returns their number.
    pub async fn delete_prefix(&self, prefix: &str) -> Result<usize> {
        if parse_key(prefix)?.as_ref().is_empty() {
            return Err(crate::Error::Rejected {
                key: prefix.into(),
                message: "the prefix to delete must not be empty".into(),
            });
        }
        let mut deleted_count = 0;
        loop {
            let page = self.list_page(prefix, None, KEYS_PER_REQUEST).await?;
            let keys: Vec<String> = page.into_iter().map(|object| object.key).collect();
            self.delete_batch(&keys).await?;
            deleted_count += keys.len();
            if keys.len() < KEYS_PER_REQUEST {
                return Ok(deleted_count);
            }
        }
    }
}
