//! Stores the part of PostgreSQL's log that the tenant may read. It never blocks the server.

use object_client::ObjectClient;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio_util::sync::{CancellationToken, DropGuard};
use types::{
    BranchKey, Timestamp,
    reports::{SERVER_LOG_FORMAT, ServerLogBatch, format_server_log_prefix, format_time_key},
};

const UPLOAD_DELAY: Duration = Duration::from_secs(2);
const BATCH_BYTES_MAX: usize = 256 << 10;
const STORED_BYTES_MAX: u64 = 8 << 20;
const STORED_BATCHES_MAX: usize = 900;
const UPLOADS_PER_TRIM: u64 = 16;

#[derive(Default)]
struct Pending {
    lines: ServerLogBatch,
    byte_count: usize,
}

pub struct LogCapture {
    pending: Arc<(Mutex<Pending>, Notify)>,
    last_time: Timestamp,
    /// Whether the continuation lines of the current message are stored.
    is_message_visible: bool,
    _closure: DropGuard,
}

impl LogCapture {
    pub fn start(objects: ObjectClient, key: BranchKey) -> Self {
        let (pending, closed) = (Arc::default(), CancellationToken::new());
        tokio::spawn(upload_batches(
            objects,
            key,
            Arc::clone(&pending),
            closed.clone(),
        ));
        Self {
            pending,
            last_time: Timestamp::ZERO,
            is_message_visible: false,
            _closure: closed.drop_guard(),
        }
    }

    pub fn capture_line(&mut self, line: &str) {
        if !line.starts_with('\t') {
            // A line without the SQLSTATE and the process ID is not PostgreSQL's.
            self.is_message_visible = line.get(5..7) == Some(" [");
        }
        if self.is_message_visible {
            self.append_line(line.to_owned());
        }
    }

    pub fn skip_overlong_line(&mut self) {
        self.is_message_visible = false;
        self.append_line(
            "[omitted: a line above the length limit, and the rest of its message]".into(),
        );
    }

    fn append_line(&mut self, mut line: String) {
        let mut pending = self.pending.0.lock();
        if pending.byte_count > BATCH_BYTES_MAX {
            return;
        }
        pending.byte_count += line.len() + size_of::<(Timestamp, String)>();
        if pending.byte_count > BATCH_BYTES_MAX {
            line = "[omitted: lines above the rate limit]".into();
        }
        self.last_time = Timestamp::now().max(Timestamp(self.last_time.0 + 1));
        pending.lines.push((self.last_time, line));
        self.pending.1.notify_one();
    }
}

async fn upload_batches(
    objects: ObjectClient,
    key: BranchKey,
    pending: Arc<(Mutex<Pending>, Notify)>,
    closed: CancellationToken,
) {
    let prefix = format_server_log_prefix(key);
    let (mut upload_count, mut is_closed) = (0u64, false);
    while !is_closed {
        closed
            .run_until_cancelled(async {
                pending.1.notified().await;
                tokio::time::sleep(UPLOAD_DELAY).await;
            })
            .await;
        is_closed = closed.is_cancelled();
        let lines = std::mem::take(&mut *pending.0.lock()).lines;
        let Some((time, _)) = lines.last() else {
            continue;
        };
        let bytes = SERVER_LOG_FORMAT.encode(&lines).into();
        let mut result = objects
            .put_object(&format_time_key(&prefix, *time), bytes)
            .await;
        if result.is_ok() && upload_count.is_multiple_of(UPLOADS_PER_TRIM) {
            result = trim_batches(&objects, &prefix).await;
        }
        match result {
            Ok(()) => upload_count += 1,
            Err(error) => tracing::info!(prefix, %error, "cannot store the server log"),
        }
    }
}

async fn trim_batches(objects: &ObjectClient, prefix: &str) -> Result<(), object_client::Error> {
    let mut byte_count = 0;
    for (index, batch) in objects
        .list_objects(prefix)
        .await?
        .into_iter()
        .rev()
        .enumerate()
    {
        byte_count += batch.size;
        if byte_count > STORED_BYTES_MAX || index >= STORED_BATCHES_MAX {
            objects.delete_object(&batch.key).await?;
        }
    }
    Ok(())
}
