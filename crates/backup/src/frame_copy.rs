//! Copies log from the log nodes, where the primary's archive is late, unreachable or damaged.

use crate::{Backup, log_copy::Log};
use log_archive::{Archive, OBJECT_WAL_BYTES_MAX};
use std::time::Duration;
use types::Lsn;

const CALL_TIMEOUT: Duration = Duration::from_secs(3);

impl Backup {
    /// Copies frames until the backup reaches `end_lsn`, or no member has more committed ones.
    pub async fn copy_frames(&self, log: &Log, end_lsn: Lsn) -> anyhow::Result<()> {
        (self.copy_frames_from(log, log.list_addresses(), end_lsn)).await
    }

    pub async fn copy_frames_from(
        &self,
        log: &Log,
        addresses: Vec<String>,
        end_lsn: Lsn,
    ) -> anyhow::Result<()> {
        let archive = Archive::new(self.destination.objects.clone(), log.key);
        let client = &self.node.client;
        for address in &addresses {
            while let range = (log.get_backed_up_lsn()..end_lsn)
                && !range.is_empty()
            {
                // Holds the frames, their WAL and the object.
                let byte_count = 2 * range.end.bytes_since(range.start).min(OBJECT_WAL_BYTES_MAX);
                let _permit = self.log_bytes.acquire_many(byte_count as u32).await;
                let send_request = |request| async move {
                    client
                        .call_with_timeout(address, &request, CALL_TIMEOUT)
                        .await
                };
                let read = log_reader::read_object_frames(log.key, range, send_request);
                let Some(frames) = read.await else {
                    break;
                };
                let encoded = archive.encode_frames(frames).await?;
                let (object, bytes) = encoded.into_parts();
                self.destination
                    .upload_object(&object.get_key(log.key), bytes)
                    .await?;
                log.advance_backed_up(object.end_lsn);
            }
        }
        Ok(())
    }
}
