//! Reads one shard's share of the archive. The members take turns splitting its objects, and every
//! shard asks the same member for an object, so each is downloaded and parsed once.

use crate::ReadArchivedRecords;
use crate::follower::Follower;
use futures::{StreamExt, TryStreamExt};
use log_archive::{ArchivedObject, OBJECT_WAL_BYTES_TARGET};
use pg_filter::LogInput;
use rpc::ErrorKind;
use std::time::Duration;
use tokio_util::task::AbortOnDropHandle;
use types::ShardId;

const OBJECTS_IN_FLIGHT_MAX: usize = 12;
/// After this time the reader downloads the archive itself.
const OBJECT_TIMEOUT: Duration = Duration::from_secs(2);
/// For reserving memory.
const ASSUMED_COMPRESSION_RATIO: u64 = 2;

impl Follower {
    /// Forwards the records of `shard` up to the archive's first gap. `addresses` must not be empty.
    pub async fn copy_archived_records(
        &mut self,
        shard: ShardId,
        addresses: &[&str],
    ) -> rpc::Result<()> {
        let window_bytes = OBJECTS_IN_FLIGHT_MAX as u64 * OBJECT_WAL_BYTES_TARGET;
        let reserved_bytes = window_bytes / ASSUMED_COMPRESSION_RATIO / u64::from(shard.count);
        let _reservation = self.budget.reserve_bytes(reserved_bytes).await;
        let (client, key, mut next_lsn) = (self.client.clone(), self.key, self.lsn);
        let start_request = move |object: ArchivedObject| {
            let request = ReadArchivedRecords {
                key,
                shard,
                start_lsn: std::mem::replace(&mut next_lsn, object.end_lsn),
                object_start_lsn: object.start_lsn,
                object_end_lsn: object.end_lsn,
            };
            let member_index = (object.end_lsn.0 / OBJECT_WAL_BYTES_TARGET) as usize;
            let (client, address) = (
                client.clone(),
                addresses[member_index % addresses.len()].to_owned(),
            );
            let call = async move {
                client
                    .call_with_timeout(&address, &request, OBJECT_TIMEOUT)
                    .await
            };
            let task = AbortOnDropHandle::new(tokio::spawn(call));
            async move {
                task.await
                    .map_err(|error| ErrorKind::Unavailable.with_message(error))?
            }
        };
        let mut responses = self
            .archive
            .list_contiguous(self.lsn)
            .map_err(|error| ErrorKind::Unavailable.with_message(error))
            .map_ok(start_request)
            .try_buffered(OBJECTS_IN_FLIGHT_MAX)
            .boxed();
        while let Some(batches) = responses.try_next().await? {
            // The previous response came from a cached split, which need not end with its object.
            if batches
                .first()
                .is_none_or(|batch| batch.start_lsn != self.lsn)
            {
                break;
            }
            for batch in batches {
                self.send_input(LogInput::Records(batch), "archive").await;
            }
        }
        Ok(())
    }
}
