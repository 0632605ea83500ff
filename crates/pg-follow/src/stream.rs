//! Reads the slot on a thread of its own, so that the source decodes while the target applies.

use crate::{Import, connection::Connection, messages::encode_feedback};
use anyhow::{Context, Result};
use bytes::Bytes;
use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, RecvTimeoutError, SyncSender, TrySendError, sync_channel},
    },
    time::{Duration, Instant},
};
use types::Lsn;

const CHUNK_BYTES: usize = 256 << 10;
const CHUNK_DURATION: Duration = Duration::from_millis(5);
const QUEUED_CHUNKS_MAX: usize = 128;
/// Bounds the wait for the source's position while it sends no changes.
const FEEDBACK_INTERVAL: Duration = Duration::from_millis(100);

type Chunk = Result<VecDeque<Bytes>>;

/// Dropping it ends the thread and its connection.
pub struct Stream {
    chunks: Receiver<Chunk>,
    pub pending: VecDeque<Bytes>,
    confirmed_lsn: Arc<AtomicU64>,
}

impl Stream {
    /// The first transaction is the first that commits at or after `lsn`.
    pub fn open(import: &Import, lsn: Lsn) -> Result<Self> {
        let (name, connection) = (&import.name, import.source.connect_for_replication()?);
        connection.execute_sql(&format!(
            "START_REPLICATION SLOT {name} LOGICAL {lsn} (proto_version '1', publication_names '{name}')"
        ))?;
        let (sender, chunks) = sync_channel(QUEUED_CHUNKS_MAX);
        let confirmed_lsn = Arc::new(AtomicU64::new(lsn.0));
        let position = confirmed_lsn.clone();
        std::thread::spawn(move || {
            if let Err(error) = read_chunks(&connection, &sender, &position) {
                let _ = sender.send(Err(error));
            }
        });
        Ok(Self {
            chunks,
            pending: VecDeque::new(),
            confirmed_lsn,
        })
    }

    /// Returns `None` after a short wait.
    pub fn read_message(&mut self) -> Result<Option<Bytes>> {
        if self.pending.is_empty() {
            match self.chunks.recv_timeout(2 * CHUNK_DURATION) {
                Err(RecvTimeoutError::Timeout) => {}
                chunk => self.pending = chunk?.context("the source's stream has ended")?,
            }
        }
        Ok(self.pending.pop_front())
    }

    /// Lets the source remove its log before `lsn`.
    pub fn confirm_position(&self, lsn: Lsn) {
        self.confirmed_lsn.store(lsn.0, Relaxed);
    }
}

/// The feedback continues while the queue is full, or the source would end the connection.
fn read_chunks(
    connection: &Connection,
    sender: &SyncSender<Chunk>,
    confirmed_lsn: &Arc<AtomicU64>,
) -> Result<()> {
    let (mut messages, mut byte_count) = (VecDeque::new(), 0);
    let mut feedback_time = Instant::now();
    while Arc::strong_count(confirmed_lsn) > 1 {
        let start_time = Instant::now();
        if start_time >= feedback_time {
            let feedback = encode_feedback(Lsn(confirmed_lsn.load(Relaxed)));
            connection.raw.write_message(&feedback)?;
            feedback_time = start_time + FEEDBACK_INTERVAL;
        }
        while byte_count < CHUNK_BYTES && start_time.elapsed() < CHUNK_DURATION {
            if let Some(message) = connection.raw.read_message(CHUNK_DURATION)? {
                byte_count += message.len();
                messages.push_back(message);
            }
        }
        if messages.is_empty() {
            continue;
        }
        match sender.try_send(Ok(std::mem::take(&mut messages))) {
            Err(TrySendError::Full(chunk)) => {
                messages = chunk?;
                std::thread::sleep(CHUNK_DURATION);
            }
            _ => byte_count = 0,
        }
    }
    Ok(())
}
