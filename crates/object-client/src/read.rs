//! Whole and partial reads. One request transfers about 100 MB/s, so a large read is split into
//! ranges that run in parallel.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::{GetOptions, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, path::Path};

use crate::request::{Method, Request, map_absence};
use crate::{Error, Object, ObjectClient, ObjectInfo, Result, Version, parse_key};

const PART_BYTES: u64 = 2 << 20;
const PARALLEL_PARTS_MAX: usize = 16;

/// The response to one GET.
struct Part {
    bytes: Bytes,
    version: Version,
    object_size: u64,
}

impl ObjectClient {
    /// Reads a whole object. Returns `None` only if the store answers that the key is absent.
    pub async fn get_object(&self, key: &str) -> Result<Option<Object>> {
        let path = parse_key(key)?;
        read_object(self.start_request(Method::Get, &path)).await
    }

    /// Reads exactly the bytes of `range` from an object that is never overwritten.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        let path = parse_key(key)?;
        let request = self.start_request(Method::Get, &path);
        let parts = read_parts(request, range.clone()).await?;
        let parts = parts.ok_or_else(|| Error::NotFound { key: key.into() })?;
        match parts.iter().find(|part| part.object_size < range.end) {
            None => Ok(concatenate_parts(parts)),
            Some(part) => Err(Error::OutOfRange {
                key: key.into(),
                start: range.start,
                end: range.end,
                size: part.object_size,
            }),
        }
    }

    /// Reads an object's metadata. Returns `None` only if the store answers that it is absent.
    pub async fn head_object(&self, key: &str) -> Result<Option<ObjectInfo>> {
        let path = parse_key(key)?;
        let store = self.get_partition(&path);
        let request = self.start_request(Method::Get, &path);
        let attempt = || read_metadata(store, &path);
        Ok(request
            .send_with_retries(attempt)
            .await?
            .map(ObjectInfo::from))
    }
}

/// The response to a HEAD has no error code, so a GET must confirm that the key is absent.
async fn read_metadata(
    store: &dyn ObjectStore,
    path: &Path,
) -> object_store::Result<Option<ObjectMeta>> {
    match store.head(path).await {
        Err(object_store::Error::NotFound { .. }) => {
            map_absence(store.get(path).await.map(|response| response.meta))
        }
        result => result.map(Some),
    }
}

pub(crate) async fn read_object(request: Request<'_>) -> Result<Option<Object>> {
    let store = request.client.get_partition(request.path);
    let attempt = || async {
        match map_absence(store.get(request.path).await)? {
            Some(response) => receive_part(request, response).await.map(Some),
            None => Ok(None),
        }
    };
    // Starts again if the object is replaced or deleted between two parts.
    loop {
        let Some(first) = request.send_with_retries(attempt).await? else {
            return Ok(None);
        };
        let version = first.version.clone();
        let remainder = first.bytes.len() as u64..first.object_size;
        if let Some(mut parts) = read_parts(request, remainder).await?
            && parts.iter().all(|part| part.version == version)
        {
            parts.insert(0, first);
            let bytes = concatenate_parts(parts);
            return Ok(Some(Object { bytes, version }));
        }
    }
}

async fn read_parts(request: Request<'_>, range: Range<u64>) -> Result<Option<Vec<Part>>> {
    let starts = range.clone().step_by(PART_BYTES as usize);
    let parts: Vec<Option<Part>> = stream::iter(starts)
        .map(|start| {
            read_part(
                request,
                start..range.end.min(start.saturating_add(PART_BYTES)),
            )
        })
        .buffered(PARALLEL_PARTS_MAX)
        .try_collect()
        .boxed()
        .await?;
    Ok(parts.into_iter().collect())
}

async fn read_part(mut request: Request<'_>, range: Range<u64>) -> Result<Option<Part>> {
    request.byte_count = range.end - range.start;
    let store = request.client.get_partition(request.path);
    let attempt = || async {
        let options = GetOptions::new().with_range(Some(range.clone()));
        match map_absence(store.get_opts(request.path, options).await) {
            Ok(Some(response)) => receive_part(request, response).await.map(Some),
            Ok(None) => Ok(None),
            Err(error) if is_range_unsatisfiable(&error) => {
                let meta = read_metadata(store, request.path).await?;
                meta.map(|meta| {
                    if meta.size > range.start {
                        return Err(error);
                    }
                    Ok(Part {
                        bytes: Bytes::new(),
                        version: Version::from_etag(meta.e_tag)?,
                        object_size: meta.size,
                    })
                })
                .transpose()
            }
            Err(error) => Err(error),
        }
    };
    request.send_with_retries(attempt).await
}

/// `object_store` reports a range that starts past the end as a generic error: status 416 from S3,
/// or this message from its own stores. The caller confirms it with the object's size.
fn is_range_unsatisfiable(error: &object_store::Error) -> bool {
    let message = error.to_string();
    message.contains("416 Range Not Satisfiable") || message.contains("Wanted range starting at")
}

/// Receives the body of `response`, up to `PART_BYTES`.
async fn receive_part(request: Request<'_>, response: GetResult) -> object_store::Result<Part> {
    let version = Version::from_etag(response.meta.e_tag.clone())?;
    let object_size = response.meta.size;
    let body_size = response.range.end - response.range.start;
    let part_size = body_size.min(PART_BYTES) as usize;
    // An exact allocation: a cached chunk of the connection's buffer would pin all of that buffer.
    let mut buffer = BytesMut::with_capacity(part_size);
    let mut body = response.into_stream();
    while let Some(chunk) = body.try_next().await? {
        buffer.extend_from_slice(&chunk[..chunk.len().min(part_size - buffer.len())]);
        if body_size > PART_BYTES && buffer.len() == part_size {
            break;
        }
    }
    if buffer.len() != part_size {
        return Err(object_store::Error::Generic {
            store: "S3",
            source: format!("the body ended after {} of {part_size} bytes", buffer.len()).into(),
        });
    }
    request.record_bytes(part_size);
    Ok(Part {
        bytes: buffer.freeze(),
        version,
        object_size,
    })
}

fn concatenate_parts(mut parts: Vec<Part>) -> Bytes {
    if parts.len() == 1 {
        return parts.remove(0).bytes;
    }
    let slices: Vec<&[u8]> = parts.iter().map(|part| &part.bytes[..]).collect();
    slices.concat().into()
}
