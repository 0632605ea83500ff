//! The committed log of every branch, in the object store.
//!
//! An object holds the WAL of one LSN range, and both ends of the range are record boundaries.
//! Only committed WAL is archived, so objects that overlap agree on the bytes that they share.
//! `docs/formats/archive.md` describes the keys and the encoding.

mod contiguous_end;
mod copies;
mod format;
mod listing;
mod read;
mod read_budget;
mod verify;

pub use format::{decode_max_commit_time, decode_object};
pub use listing::ArchivedObject;
pub use read_budget::{ReadBudget, ReadReservation};
pub use verify::VerifyReport;

use bytes::Bytes;
use futures::{TryStreamExt, future::select_ok};
use object_client::ObjectClient;
use types::{BranchKey, FRAME_PAYLOAD_BYTES_MAX, Frame, Lsn};

/// An uploader closes an object once it holds this much WAL.
pub const OBJECT_WAL_BYTES_TARGET: u64 = 16 << 20;
/// No object holds more WAL, which bounds the search for the object that contains an LSN.
pub const OBJECT_WAL_BYTES_MAX: u64 = OBJECT_WAL_BYTES_TARGET + FRAME_PAYLOAD_BYTES_MAX as u64;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A retry may succeed.
    #[error(transparent)]
    Store(#[from] object_client::Error),
    /// No object contains `lsn`: it is not archived yet, below the horizon, or lost.
    #[error("the log archive of branch {key} does not contain {lsn}")]
    Missing { key: BranchKey, lsn: Lsn },
    #[error("log object {object_key} is unreadable: {reason}")]
    Corrupt { object_key: String, reason: String },
}

/// Committed WAL, page headers included, that starts and ends on record boundaries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalChunk {
    pub start_lsn: Lsn,
    pub wal: Bytes,
}

impl WalChunk {
    pub fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.wal.len() as u64
    }
}

/// An object that is ready for upload.
pub struct EncodedObject {
    object: ArchivedObject,
    encoded: Bytes,
}

impl EncodedObject {
    pub fn get_length(&self) -> usize {
        self.encoded.len()
    }

    pub fn into_parts(self) -> (ArchivedObject, Bytes) {
        (self.object, self.encoded)
    }

    /// Keeps `guard` until the last request that sends this object has ended.
    pub fn attach_guard(self, guard: impl Send + 'static) -> Self {
        struct Guarded<T>(Bytes, T);
        impl<T> AsRef<[u8]> for Guarded<T> {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        let encoded = Bytes::from_owner(Guarded(self.encoded, guard));
        Self { encoded, ..self }
    }
}

/// The archive of one branch's own log. Cheap to create and to clone.
#[derive(Clone, Debug)]
pub struct Archive {
    objects: ObjectClient,
    key: BranchKey,
}

impl Archive {
    pub fn new(objects: ObjectClient, key: BranchKey) -> Self {
        Self { objects, key }
    }

    /// Compresses `frames` into one object, and frees them.
    ///
    /// # Panics
    /// If `frames` hold no WAL or more than [`OBJECT_WAL_BYTES_MAX`], or are not contiguous.
    pub async fn encode_frames(&self, frames: Vec<Frame>) -> Result<EncodedObject> {
        let (object, encoded) = format::encode_object(self.key, frames).await?;
        Ok(EncodedObject { object, encoded })
    }

    /// Stores `frames` as one object, with the result and the panics of the two steps.
    pub async fn upload_frames(&self, frames: Vec<Frame>) -> Result<ArchivedObject> {
        self.upload_encoded(self.encode_frames(frames).await?).await
    }

    /// `Ok` means that the store holds the object's WAL.
    pub async fn upload_encoded(
        &self,
        EncodedObject { object, encoded }: EncodedObject,
    ) -> Result<ArchivedObject> {
        let object_key = object.get_key(self.key);
        match self
            .objects
            .put_immutable(&object_key, encoded.clone())
            .await
        {
            // The existing object is damaged or another encoding of the same WAL, so any version
            // that a delayed write leaves behind is at least as good.
            Err(object_client::Error::AlreadyExists { .. }) => {
                if self.read_object(object).await.is_err() {
                    self.objects.put_object(&object_key, encoded).await?;
                }
            }
            result => result?,
        }
        Ok(object)
    }

    /// Like [`Archive::upload_encoded`], but sends `request_count` identical requests and returns when the
    /// first succeeds, which cuts the tail of the store's latency. Panics if `request_count` is 0.
    pub async fn upload_redundantly(
        &self,
        EncodedObject { object, encoded }: EncodedObject,
        request_count: usize,
    ) -> Result<ArchivedObject> {
        // Every version of a key holds the same WAL, so these writes need no precondition. The
        // slower ones run to completion, which keeps their connections usable.
        let requests = (0..request_count).map(|_| {
            let (objects, key, encoded) = (
                self.objects.clone(),
                object.get_key(self.key),
                encoded.clone(),
            );
            let request = tokio::spawn(async move { objects.put_object(&key, encoded).await });
            Box::pin(join_task(request))
        });
        select_ok(requests).await?;
        Ok(object)
    }

    /// Deletes the objects that end below `horizon`, and returns their number.
    pub async fn delete_below(&self, horizon: Lsn) -> Result<usize> {
        let mut pages = std::pin::pin!(self.list_pages(Lsn::ZERO));
        let mut deleted_count = 0;
        while let Some(page) = pages.try_next().await? {
            let expired = page.iter().take_while(|object| object.end_lsn < horizon);
            let keys: Vec<String> = expired.map(|object| object.get_key(self.key)).collect();
            self.objects.delete_batch(&keys).await?;
            deleted_count += keys.len();
            if keys.len() < page.len() {
                break;
            }
        }
        Ok(deleted_count)
    }
}

/// Runs CPU-bound work outside the async worker threads.
async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    join_task(tokio::task::spawn_blocking(work)).await
}

async fn join_task<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and drops this task too.
        Err(_) => std::future::pending().await,
    }
}
