//! Follows the committed log of one branch, from its log nodes or from the archive.

mod archived_records;
mod batching;
mod follower;
mod link;
mod members;
mod messages;
mod object_frames;

pub use batching::get_poll_interval_min;
pub use follower::BUSY_CHUNK_BYTES_MIN;
pub use log_archive::{Error, ReadBudget, ReadReservation, WalChunk};
pub use messages::{
    EncodedFrames, READ_WAIT_MAX, ReadArchivedRecords, ReadCommitted, ReadOutcome, WaitForCommit,
};

pub use object_frames::read_object_frames;

use follower::Follower;
use log_archive::Archive;
use object_client::ObjectClient;
use pg_filter::LogInput;
use std::sync::{Arc, Weak, atomic::AtomicBool};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;
use types::{BranchKey, LogConfiguration, Lsn, ShardId};

/// The reader fetches the next chunk while the consumer processes the current one.
const QUEUED_CHUNKS_MAX: usize = 1;

/// Yields contiguous chunks of committed WAL. Dropping it stops all of its requests.
pub struct LogReader {
    chunks: mpsc::Receiver<Result<(Lsn, LogInput), Error>>,
    control: ReaderControl,
    is_behind: Weak<AtomicBool>,
    _follower: AbortOnDropHandle<()>,
}

/// Steers a [`LogReader`] from other tasks. Cheap to clone.
#[derive(Clone)]
pub struct ReaderControl {
    demand: watch::Sender<Demand>,
}

/// Selects one shard's records.
pub struct ShardFilter {
    pub shard: ShardId,
    /// The log nodes that filter the archive while the log has no known members. Any may do that.
    pub splitter_addresses: Vec<String>,
}

#[derive(Clone)]
struct Demand {
    configuration: Option<LogConfiguration>,
    /// The highest committed position that a caller waits for.
    requested_lsn: Lsn,
}

impl LogReader {
    /// Starts reading at the record boundary `start_lsn` of the branch's own log. Without a
    /// `configuration` it reads only the archive. Must be called inside a Tokio runtime.
    /// With `filter`, the log nodes filter the log where they can.
    pub fn open(
        client: rpc::Client,
        objects: ObjectClient,
        budget: ReadBudget,
        key: BranchKey,
        configuration: Option<LogConfiguration>,
        start_lsn: Lsn,
        filter: Option<ShardFilter>,
    ) -> Self {
        let (output, chunks) = mpsc::channel(QUEUED_CHUNKS_MAX);
        let (demand, demand_receiver) = watch::channel(Demand {
            configuration,
            requested_lsn: start_lsn,
        });
        let follower = Follower {
            client,
            archive: Archive::new(objects, key),
            budget,
            key,
            shard: filter.as_ref().map(|filter| filter.shard),
            splitter_addresses: filter.map_or(Vec::new(), |filter| filter.splitter_addresses),
            lsn: start_lsn,
            demand: demand_receiver,
            output,
            substitute: None,
            has_backlog: false,
            is_behind: Arc::default(),
            link: link::LinkEstimate::default(),
        };
        Self {
            is_behind: Arc::downgrade(&follower.is_behind),
            chunks,
            control: ReaderControl { demand },
            _follower: AbortOnDropHandle::new(tokio::spawn(follower.follow_log())),
        }
    }

    /// Waits for the next chunk, which is never empty and starts where the previous one ended.
    /// Cancel-safe.
    ///
    /// An error means that committed WAL exists but the archive did not deliver it: the log nodes
    /// have trimmed it, or it was requested and there is no configuration. The reader retries after
    /// a delay, so the caller may call this again.
    pub async fn read_input(&mut self) -> Result<(Lsn, LogInput), Error> {
        let chunk = self.chunks.recv().await;
        chunk.expect("the follower must run until the reader is dropped")
    }

    /// Like [`Self::read_input`], for a reader that was opened without a shard.
    pub async fn read_chunk(&mut self) -> Result<WalChunk, Error> {
        match self.read_input().await? {
            (start_lsn, LogInput::Wal(wal)) => Ok(WalChunk { start_lsn, wal }),
            (_, LogInput::Records(_)) => panic!("read_chunk needs a reader without a shard"),
        }
    }

    /// Returns a flag that is set while the reader knows of log that its consumer has not taken.
    pub fn get_backlog_flag(&self) -> Weak<AtomicBool> {
        self.is_behind.clone()
    }

    pub fn get_control(&self) -> ReaderControl {
        self.control.clone()
    }
}

impl ReaderControl {
    /// Declares that a caller waits for the committed position `lsn`. Up to that position the
    /// reader adds no batching delay and turns to the other members after 2 ms without a response.
    pub fn request_lsn(&self, lsn: Lsn) {
        self.demand.send_if_modified(|demand| {
            let is_higher = lsn > demand.requested_lsn;
            demand.requested_lsn = demand.requested_lsn.max(lsn);
            is_higher
        });
    }

    /// Switches to `configuration`, unless its generation is not higher than the current one.
    pub fn set_configuration(&self, configuration: LogConfiguration) {
        self.demand.send_if_modified(|demand| {
            let generation = demand.configuration.as_ref().map(|known| known.generation);
            let is_newer = generation < Some(configuration.generation);
            if is_newer {
                demand.configuration = Some(configuration);
            }
            is_newer
        });
    }
}
