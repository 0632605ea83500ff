//! The object store as the rest of Bunting uses it: bounded calls with retries, hedged requests,
//! parallel range reads, and conditional writes whose outcome is never guessed.
//!
//! A key is a string of non-empty segments separated by `/`. A prefix is a whole number of
//! segments, with or without the trailing `/`: `log/a` matches `log/a/1` and not `log/ab/1`.

mod assumptions;
mod check;
mod credentials;
mod error;
mod list;
mod listing_check;
mod options;
mod read;
mod request;
mod retry_budget;
mod write;
mod write_durations;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use object_store::ObjectStore;
use object_store::path::Path;
use tokio::sync::{Semaphore, watch};

pub use assumptions::AssumptionResult;
pub use error::{Error, Result};
pub use options::{ObjectStoreOptions, is_cleartext_outside_loopback};
pub use write::{CasOutcome, RetryCondition};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
const READ_REQUESTS_MAX: usize = 512;
/// The fraction by which a retry delay varies at random.
const RETRY_JITTER: f64 = 0.5;
const WRITE_REQUESTS_MAX: usize = 256;
/// Bounds the extra load from hedging when the store is slow for every request.
const HEDGED_REQUESTS_MAX: usize = 32;
/// Keys that share this many leading segments (`log/TENANT/BRANCH`) share a partition.
const PARTITION_SEGMENT_COUNT: usize = 3;
const LAYER_PREFIX: &str = "layers/";

/// An object's ETag. It may be a hash of the content, so a record that is replaced by
/// compare-and-swap must never repeat a body.
#[derive(Debug, Clone, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Version(String);

/// A whole object.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Object {
    pub bytes: Bytes,
    pub version: Version,
}

/// An object's metadata.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ObjectInfo {
    pub key: String,
    pub size: u64,
    /// By the store's clock, which is independent of the caller's. It is rounded to seconds, up or down.
    pub modified_at: SystemTime,
}

/// A handle to one bucket. Clones share connections and concurrency limits.
#[derive(Debug, Clone)]
pub struct ObjectClient {
    shared: Arc<Shared>,
    timeout: Duration,
    is_bulk: bool,
    is_extensible: bool,
    accepts_slow_writes: bool,
    is_hedged: bool,
    is_background: bool,
    gate: Option<watch::Receiver<bool>>,
    write_gate: Option<watch::Receiver<bool>>,
}

#[derive(Debug)]
struct Shared {
    partitions: Vec<Arc<dyn ObjectStore>>,
    /// Names the store in log messages.
    endpoints: String,
    spreads_layers: bool,
    hedge_delay: Option<Duration>,
    retry_jitter: f64,
    // Separate limits, so that stalled uploads never block reads.
    read_permits: Semaphore,
    write_permits: Semaphore,
    hedge_permits: Semaphore,
    retry_budgets: retry_budget::RetryBudgets,
    /// Of reads, and of writes.
    successful_call_counts: [std::sync::atomic::AtomicU64; 2],
    write_durations: write_durations::WriteDurations,
}

impl ObjectClient {
    /// Builds an S3 client. Sends no request. With a credentials command, it needs a Tokio runtime.
    pub fn new(options: &ObjectStoreOptions) -> Result<Self> {
        let hedge_delay = Some(options.hedge_delay).filter(|delay| !delay.is_zero());
        Ok(Self::from_partitions(
            options.build_stores()?,
            options.endpoints.join(","),
            options.spreads_layers,
            hedge_delay,
            RETRY_JITTER,
        ))
    }

    /// An empty store in this process, for tests.
    pub fn in_memory() -> Self {
        Self::from_store(Arc::new(object_store::memory::InMemory::new()))
    }

    /// Wraps `store`, without hedging or random delays. It must not retry conditional writes itself.
    pub fn from_store(store: Arc<dyn ObjectStore>) -> Self {
        Self::from_partitions(vec![store], String::new(), false, None, 0.0)
    }

    fn from_partitions(
        partitions: Vec<Arc<dyn ObjectStore>>,
        endpoints: String,
        spreads_layers: bool,
        hedge_delay: Option<Duration>,
        retry_jitter: f64,
    ) -> Self {
        let shared = Shared {
            partitions,
            endpoints,
            spreads_layers,
            hedge_delay,
            retry_jitter,
            read_permits: Semaphore::new(READ_REQUESTS_MAX),
            write_permits: Semaphore::new(WRITE_REQUESTS_MAX),
            hedge_permits: Semaphore::new(HEDGED_REQUESTS_MAX),
            retry_budgets: Default::default(),
            successful_call_counts: Default::default(),
            write_durations: Default::default(),
        };
        Self {
            shared: Arc::new(shared),
            timeout: DEFAULT_TIMEOUT,
            is_bulk: false,
            is_extensible: false,
            accepts_slow_writes: false,
            is_hedged: true,
            is_background: false,
            gate: None,
            write_gate: None,
        }
    }

    /// Counts the reads and the PUTs of all clones.
    pub fn count_successful_calls(&self) -> [u64; 2] {
        let counts = self.shared.successful_call_counts.each_ref();
        counts.map(|count| count.load(std::sync::atomic::Ordering::Relaxed))
    }

    /// Returns how long the last small PUT of any clone took.
    pub fn get_write_duration(&self) -> Duration {
        self.shared.write_durations.get_duration(0)
    }

    /// A clone whose calls fail after `timeout`, queueing and retries included. The default is
    /// 30 s. For a listing or a batch delete, it applies to each 1,000 keys.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout,
            is_extensible: false,
            accepts_slow_writes: false,
            ..self.clone()
        }
    }

    /// Like [`Self::with_timeout`], but a slow attempt is neither hedged nor cancelled before
    /// `timeout`. On a saturated link, both would only waste bandwidth.
    #[must_use]
    pub fn with_bulk_timeout(&self, timeout: Duration) -> Self {
        Self {
            is_bulk: true,
            ..self.with_timeout(timeout)
        }
    }

    /// A clone for background uploads, which must complete however slow the store is. A call fails
    /// at the first error after `timeout`, but a slow attempt is repeated with twice the time.
    #[must_use]
    pub fn with_extensible_timeout(&self, timeout: Duration) -> Self {
        Self {
            is_extensible: true,
            ..self.with_timeout(timeout)
        }
    }

    /// Like [`Self::with_timeout`], but a PUT that is only slow gets up to a minute more, as long as
    /// the store answers reads.
    #[must_use]
    pub fn with_slow_writes(&self, timeout: Duration) -> Self {
        Self {
            accepts_slow_writes: true,
            ..self.with_timeout(timeout)
        }
    }

    /// A clone that sends a slow request a second time only if `is_hedged`.
    #[must_use]
    pub fn with_hedging(&self, is_hedged: bool) -> Self {
        Self {
            is_hedged,
            ..self.clone()
        }
    }

    /// A clone for calls that no client waits for. They are not hedged, and while the store fails,
    /// even their first attempts wait for the retry budget.
    #[must_use]
    pub fn with_background_priority(&self) -> Self {
        Self {
            is_background: true,
            ..self.with_hedging(false)
        }
    }

    /// Returns a clone whose requests wait, within their timeout, until the sender has sent `true`.
    pub fn with_gate(&self) -> (Self, watch::Sender<bool>) {
        let (sender, receiver) = watch::channel(false);
        let mut client = self.clone();
        client.gate = Some(receiver);
        (client, sender)
    }

    /// Like [`Self::with_gate`], for writes and deletions only.
    pub fn with_write_gate(&self) -> (Self, watch::Sender<bool>) {
        let sender = watch::Sender::new(false);
        let write_gate = Some(sender.subscribe());
        (
            Self {
                write_gate,
                ..self.clone()
            },
            sender,
        )
    }

    /// Returns one key under `prefix` for each partition. The keys name the partitioning scheme.
    pub fn choose_partition_keys(&self, prefix: &str) -> Vec<String> {
        let count = self.shared.partitions.len();
        let scheme = if self.shared.spreads_layers {
            "-spread"
        } else {
            ""
        };
        let find_key = |index| {
            let mut keys = (0..).map(|suffix| format!("{prefix}/{count}{scheme}-{suffix}"));
            keys.find(|key| self.get_partition_index(&Path::from(key.as_str())) == index)
        };
        (0..count).filter_map(find_key).collect()
    }

    /// Returns how many leading segments of `path`, or of a key under it, select the partition.
    fn count_partition_segments(&self, path: &Path) -> usize {
        if self.shared.spreads_layers && path.as_ref().starts_with(LAYER_PREFIX) {
            usize::MAX
        } else {
            PARTITION_SEGMENT_COUNT
        }
    }

    fn get_partition_index(&self, path: &Path) -> usize {
        let segments = path.parts().take(self.count_partition_segments(path));
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
        segments.for_each(|segment| digest.update(segment.as_ref().as_bytes()));
        digest.finalize() as usize % self.shared.partitions.len()
    }

    fn get_partition(&self, path: &Path) -> &dyn ObjectStore {
        &*self.shared.partitions[self.get_partition_index(path)]
    }
}

fn parse_key(key: &str) -> Result<Path> {
    Path::parse(key).map_err(|error| Error::Rejected {
        key: key.to_owned(),
        message: error.to_string(),
    })
}

impl Version {
    fn from_etag(etag: Option<String>) -> object_store::Result<Self> {
        etag.map(Self).ok_or(object_store::Error::NotSupported {
            source: "the response has no ETag".into(),
        })
    }
}

impl From<object_store::ObjectMeta> for ObjectInfo {
    fn from(meta: object_store::ObjectMeta) -> Self {
        Self {
            key: meta.location.into(),
            size: meta.size,
            modified_at: meta.last_modified.into(),
        }
    }
}
