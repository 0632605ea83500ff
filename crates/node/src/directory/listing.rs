//! Brings the known node records up to date with the object store.
//!
//! The listing decides which nodes exist. The *summary* only saves reads: it is one object with every
//! record that a controller knows, so that a start of N nodes needs no N² reads (journal/fleet-control-traffic.md).

use super::{FORMAT, NodeDirectory, PREFIX};
use crate::NodeRecord;
use futures::{StreamExt, stream};
use object_client::ObjectInfo;
use rand::seq::SliceRandom;
use std::{
    collections::BTreeMap,
    time::{Duration, Instant, SystemTime},
};
use types::envelope::Format;

const SUMMARY_KEY: &str = "node-summary";
const SUMMARY_FORMAT: Format = Format {
    name: "node summary",
    magic: *b"BNSM",
    version: 1,
};
/// At most this many changed records are read without the summary, so a smaller cluster has none.
const RECORD_READ_COUNT_MAX: usize = 16;
/// Of more, this many are read for each listing, which lets a node progress without a controller.
const PARTIAL_READ_COUNT: usize = 4;
/// A controller that has written no summary for this long is down, or of the previous release.
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_READ_COUNT: usize = 64;

/// By object key, with the object's modification time.
pub(super) type Records = BTreeMap<String, (SystemTime, NodeRecord)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Completeness {
    /// Reads every changed record itself.
    Exact,
    /// Leaves most of those that the summary lacks to a later listing.
    Eventual,
}

fn is_current(records: &Records, info: &ObjectInfo) -> bool {
    let entry = records.get(&info.key);
    entry.is_some_and(|(modified_at, _)| *modified_at == info.modified_at)
}

impl NodeDirectory {
    /// Keeps the records that it has read, even if it fails.
    pub(super) async fn read_records(&self, completeness: Completeness) -> anyhow::Result<()> {
        let mut listing = self.objects.list_objects(PREFIX).await?;
        let mut known = self.state.lock().records.clone();
        let mut records = Records::from_iter(
            listing
                .iter()
                .filter_map(|info| known.remove_entry(&info.key)),
        );
        listing.retain(|info| !is_current(&records, info));
        if completeness == Completeness::Eventual
            && listing.len() > RECORD_READ_COUNT_MAX
            && let Some(mut summary) = self.read_summary().await
        {
            for info in &listing {
                if is_current(&summary, info) || !records.contains_key(&info.key) {
                    records.extend(summary.remove_entry(&info.key));
                }
            }
            listing.retain(|info| !is_current(&records, info));
            if listing.len() > RECORD_READ_COUNT_MAX {
                listing.shuffle(&mut rand::rng());
                listing.sort_by_key(|info| records.contains_key(&info.key));
                listing.truncate(PARTIAL_READ_COUNT);
            }
        }
        let reads = Vec::from_iter(
            listing
                .iter()
                .map(|info| self.objects.get_object(&info.key)),
        );
        let results: Vec<_> = stream::iter(reads)
            .buffered(CONCURRENT_READ_COUNT)
            .collect()
            .await;
        let (mut state, mut outcome) = (self.state.lock(), Ok(()));
        let reported_keys = std::mem::take(&mut state.damaged_keys);
        for (info, result) in listing.into_iter().zip(results) {
            match result.map(|object| object.map(|object| FORMAT.decode(&object.bytes))) {
                Ok(Some(Ok(record))) => drop(records.insert(info.key, (info.modified_at, record))),
                Ok(Some(Err(error))) => {
                    if !reported_keys.contains(&info.key) {
                        tracing::warn!(key = info.key, %error, "a node record is damaged; restart that node, or delete the object if the node is gone");
                    }
                    state.damaged_keys.insert(info.key);
                }
                Ok(None) => drop(records.remove(&info.key)),
                Err(error) => outcome = Err(error.into()),
            }
        }
        state.set_records(records);
        outcome
    }

    /// Returns `None` if there will be no usable summary, and an empty one if there may be later.
    async fn read_summary(&self) -> Option<Records> {
        match self.objects.get_object(SUMMARY_KEY).await {
            Ok(Some(object)) => SUMMARY_FORMAT.decode_named(&object.bytes).ok(),
            Ok(None) => {
                let missed_at = *self
                    .state
                    .lock()
                    .summary_missed_at
                    .get_or_insert_with(Instant::now);
                (missed_at.elapsed() < SUMMARY_TIMEOUT).then(Records::new)
            }
            Err(_) => Some(Records::new()),
        }
    }

    /// Stores the known records as the summary, unless this process has done so already.
    pub async fn publish_summary(&self) -> object_client::Result<()> {
        let records = {
            let state = self.state.lock();
            if state.records.len() <= RECORD_READ_COUNT_MAX || state.records == state.published {
                return Ok(());
            }
            state.records.clone()
        };
        let bytes = SUMMARY_FORMAT.encode_named(&records).into();
        self.objects.put_object(SUMMARY_KEY, bytes).await?;
        self.state.lock().published = records;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;
    use object_client::ObjectClient;

    fn open_directory(objects: &ObjectClient) -> NodeDirectory {
        let credentials = rpc::Credentials::from_secret(&"s".repeat(32)).unwrap();
        NodeDirectory::new(objects.clone(), rpc::Client::new(credentials))
    }

    async fn register_nodes(directory: &NodeDirectory, indexes: std::ops::Range<usize>) {
        for name in indexes.map(|index| format!("proxy-{index}")) {
            let address = name.clone();
            let record = NodeRecord {
                node: types::NodeAddress { name, address },
                role: Role::Proxy,
                zone: String::new(),
                disk: None,
            };
            directory.create_record(&record).await.unwrap();
        }
    }

    #[tokio::test]
    async fn summary_saves_reads_and_never_overrides_the_listing() {
        let objects = ObjectClient::in_memory();
        let controller = open_directory(&objects);
        register_nodes(&controller, 0..100).await;
        controller.read_records(Completeness::Exact).await.unwrap();
        controller.publish_summary().await.unwrap();
        controller.remove_record("proxy-7").await.unwrap();
        register_nodes(&controller, 100..120).await;

        let (host, [read_count, _]) = (open_directory(&objects), objects.count_successful_calls());
        for expected_count in [99 + PARTIAL_READ_COUNT, 119] {
            host.read_records(Completeness::Eventual).await.unwrap();
            assert_eq!(host.get_known_nodes().len(), expected_count);
        }
        // Two listings, the summary, and the records that it lacks.
        assert_eq!(objects.count_successful_calls()[0] - read_count, 2 + 1 + 20);
        let expected = controller.list_current_nodes().await.unwrap();
        assert_eq!(host.get_known_nodes(), expected);

        objects
            .put_object(SUMMARY_KEY, "damaged".into())
            .await
            .unwrap();
        assert_eq!(
            open_directory(&objects).get_recent_nodes(Role::Proxy).await,
            expected
        );
    }
}
