//! One node's connection to a shared in-memory bucket.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

#[derive(Clone, Debug, Default)]
pub struct Faults {
    pub error_rate: f64,
    pub lost_response_rate: f64,
    pub latency: Duration,
    /// Requests whose method and key start with this, such as `PUT layers/`, wait until it is reset.
    pub paused_prefix: Option<&'static str>,
    /// This many of those requests start without waiting.
    pub unpaused_request_count: usize,
    /// Once the node has written this much, its further writes never start.
    pub written_bytes_max: Option<u64>,
    /// Layers are stored with one bit flipped.
    pub corrupts_layers: bool,
    /// Added to the age of every object.
    pub object_age: Duration,
}

#[derive(Debug)]
pub struct FaultyStore {
    bucket: Arc<InMemory>,
    random: Mutex<StdRng>,
    pub faults: Mutex<Faults>,
    pub statistics: Mutex<Statistics>,
}

#[derive(Clone, Debug, Default)]
pub struct Statistics {
    pub read_starts: Vec<Instant>,
    pub range_bytes: u64,
    pub written_bytes: u64,
    pub paused_request_count: usize,
}

impl FaultyStore {
    pub fn new(bucket: Arc<InMemory>, seed: u64) -> Self {
        Self {
            bucket,
            random: Mutex::new(StdRng::seed_from_u64(seed)),
            faults: Mutex::default(),
            statistics: Mutex::default(),
        }
    }

    async fn start_request(&self, request: String) -> Result<Faults> {
        let is_paused = || {
            self.faults
                .lock()
                .paused_prefix
                .is_some_and(|it| request.starts_with(it))
        };
        let is_exempt = is_paused() && {
            let count = &mut self.faults.lock().unpaused_request_count;
            std::mem::replace(count, count.saturating_sub(1)) > 0
        };
        let is_paused = || !is_exempt && is_paused();
        self.statistics.lock().paused_request_count += usize::from(is_paused());
        while is_paused() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        let faults = self.faults.lock().clone();
        if !faults.latency.is_zero() {
            tokio::time::sleep(faults.latency).await;
        }
        self.fail_at_random(faults.error_rate).map(|()| faults)
    }

    fn fail_at_random(&self, probability: f64) -> Result<()> {
        if self.random.lock().random_bool(probability) {
            Err(Error::Generic {
                store: "faulty",
                source: "injected error".into(),
            })
        } else {
            Ok(())
        }
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("faulty store")
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        mut payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let faults = self.start_request(format!("PUT {path}")).await?;
        if faults
            .written_bytes_max
            .is_some_and(|limit| self.statistics.lock().written_bytes >= limit)
        {
            self.statistics.lock().paused_request_count += 1;
            return std::future::pending().await;
        }
        self.statistics.lock().written_bytes += payload.content_length() as u64;
        if faults.corrupts_layers && path.as_ref().starts_with("layers/") {
            let mut bytes = bytes::Bytes::from(payload).to_vec();
            bytes[0] ^= 1;
            payload = bytes.into();
        }
        let result = self.bucket.put_opts(path, payload, options).await;
        self.fail_at_random(faults.lost_response_rate)?;
        result
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.statistics.lock().read_starts.push(Instant::now());
        if let Some(object_store::GetRange::Bounded(range)) = &options.range {
            self.statistics.lock().range_bytes += range.end - range.start;
        }
        let faults = self.start_request(format!("GET {path}")).await?;
        let mut result = self.bucket.get_opts(path, options).await?;
        result.meta.last_modified -= faults.object_age;
        Ok(result)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let error_rate = self.faults.lock().error_rate;
        match self.fail_at_random(error_rate) {
            Ok(()) => self.bucket.delete_stream(paths),
            Err(error) => futures::stream::iter([Err(error)]).boxed(),
        }
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.bucket.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.bucket.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.bucket.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.bucket.copy_opts(from, to, options).await
    }
}
