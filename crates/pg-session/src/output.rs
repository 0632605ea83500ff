//! Sends entries as JSON lines, in chunks.
//!
//! **Invariant:** only the last entry waits for the receiver. Until then the sender may hold locks on
//! a branch, so what the receiver does not take goes to a temporary file.

use crate::Result;
use crate::spool::{Extent, Spool};
use bytes::Bytes;
use outcomes::{ErrorCode, UndoEntry, UndoProgress};
use serde::Serialize;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

const CHUNK_BYTES: usize = 64 << 10;
const QUEUED_CHUNK_COUNT_MAX: usize = 8;
/// A receiver that stops reading must not hold its temporary file for ever.
const SEND_TIMEOUT: Duration = Duration::from_secs(600);

pub struct Output {
    buffer: Vec<u8>,
    sender: mpsc::Sender<Bytes>,
    spool: Option<Arc<Spool>>,
    /// The chunks that did not fit into the channel, oldest first.
    backlog: VecDeque<Extent>,
}

impl Output {
    /// Each received chunk holds whole lines.
    pub fn create_channel() -> (Self, mpsc::Receiver<Bytes>) {
        let (sender, receiver) = mpsc::channel(QUEUED_CHUNK_COUNT_MAX);
        (
            Self {
                buffer: Vec::new(),
                sender,
                spool: None,
                backlog: VecDeque::new(),
            },
            receiver,
        )
    }

    pub async fn send_entry(&mut self, entry: &(impl Serialize + Sync)) -> Result<()> {
        serde_json::to_writer(&mut self.buffer, entry).expect("an entry must serialize");
        self.buffer.push(b'\n');
        if self.buffer.len() >= CHUNK_BYTES {
            self.flush_buffer().await
        } else {
            Ok(())
        }
    }

    /// Sends the next part of a script, which is the same entry for a comparison and an undo.
    pub async fn send_sql(&mut self, text: &str) -> Result<()> {
        self.send_entry(&UndoEntry::Sql(text.to_owned())).await
    }

    /// Never waits, because the caller may hold locks. A slow receiver misses the entry.
    pub fn report_progress(&self, step: &str, row_count: u64) {
        let step = step.to_owned();
        let entry = serde_json::json!(UndoEntry::Progress(UndoProgress { step, row_count }));
        let _ = self.sender.try_send(format!("{entry}\n").into());
    }

    pub async fn flush_buffer(&mut self) -> Result<()> {
        while self.sender.capacity() > 0 && self.send_from_backlog().await? {}
        let chunk = std::mem::take(&mut self.buffer);
        if chunk.is_empty() {
            return Ok(());
        }
        if self.backlog.is_empty() && self.sender.capacity() > 0 {
            return self.send_chunk(chunk.into()).await;
        }
        let spool = match &self.spool {
            Some(spool) => spool,
            None => self.spool.insert(Spool::create()?),
        };
        self.backlog.push_back(spool.append_bytes(chunk).await?);
        Ok(())
    }

    /// Returns false if the backlog is empty.
    async fn send_from_backlog(&mut self) -> Result<bool> {
        let Some((extent, spool)) = self.backlog.pop_front().zip(self.spool.as_ref()) else {
            return Ok(false);
        };
        self.send_chunk(spool.read_extent(&extent).await?).await?;
        Ok(true)
    }

    async fn send_chunk(&self, chunk: Bytes) -> Result<()> {
        let sent = self.sender.send_timeout(chunk, SEND_TIMEOUT).await;
        sent.map_err(|_| {
            ErrorCode::Unavailable.with_message("the client stopped reading the response")
        })
    }

    pub async fn write_last_entry(mut self, last_entry: &(impl Serialize + Sync)) -> Result<()> {
        self.send_entry(last_entry).await?;
        self.flush_buffer().await?;
        while self.send_from_backlog().await? {}
        Ok(())
    }
}
