//! Sends entries as JSON lines, in chunks and with backpressure.

use crate::Result;
use api::{ErrorCode, UndoEntry, UndoProgress};
use bytes::Bytes;
use serde::Serialize;
use std::time::Duration;
use tokio::sync::mpsc;

const CHUNK_BYTES: usize = 64 << 10;
const QUEUED_CHUNK_COUNT_MAX: usize = 8;
/// A receiver that stops reading must not hold two snapshots open for ever.
const SEND_TIMEOUT: Duration = Duration::from_secs(600);

pub struct Output {
    buffer: Vec<u8>,
    sender: mpsc::Sender<Bytes>,
}

impl Output {
    /// Each received chunk holds whole lines.
    pub fn create_channel() -> (Self, mpsc::Receiver<Bytes>) {
        let (sender, receiver) = mpsc::channel(QUEUED_CHUNK_COUNT_MAX);
        (
            Self {
                buffer: Vec::new(),
                sender,
            },
            receiver,
        )
    }

    /// Completes when the receiver is dropped.
    pub fn wait_until_closed(&self) -> impl Future<Output = ()> + use<> {
        let sender = self.sender.clone();
        async move { sender.closed().await }
    }

    pub(crate) async fn send_entry(&mut self, entry: &(impl Serialize + Sync)) -> Result<()> {
        serde_json::to_writer(&mut self.buffer, entry).expect("an entry must serialize");
        self.buffer.push(b'\n');
        match self.buffer.len() >= CHUNK_BYTES {
            true => self.flush_buffer().await,
            false => Ok(()),
        }
    }

    /// Sends the next part of a script, which is the same entry for a comparison and an undo.
    pub(crate) async fn send_sql(&mut self, text: &str) -> Result<()> {
        self.send_entry(&UndoEntry::Sql(text.to_owned())).await
    }

    /// Never waits, because the caller may hold locks. A slow receiver misses the entry.
    pub fn report_progress(&self, step: &str, row_count: u64) {
        let step = step.to_owned();
        let entry = serde_json::json!(UndoEntry::Progress(UndoProgress { step, row_count }));
        let _ = self.sender.try_send(format!("{entry}\n").into());
    }

    pub(crate) async fn flush_buffer(&mut self) -> Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let chunk = std::mem::take(&mut self.buffer).into();
        let sent = self.sender.send_timeout(chunk, SEND_TIMEOUT).await;
        sent.map_err(|_| {
            ErrorCode::Unavailable.with_message("the client stopped reading the comparison")
        })
    }

    pub async fn write_last_entry(mut self, last_entry: &(impl Serialize + Sync)) -> Result<()> {
        self.send_entry(last_entry).await?;
        self.flush_buffer().await
    }
}
