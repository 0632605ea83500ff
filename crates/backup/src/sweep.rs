//! Lists the primary's records and manifests, and requests a copy of each that has changed.

use crate::{
    Backup,
    jobs::Job,
    layer_copy::parse_shard,
    record_copy::{CLUSTER_KEY, TENANT_PREFIX},
};
use node::NodeRecord;
use object_client::ObjectInfo;
use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};
use tokio::time::{sleep, timeout};

/// Also exceeds the rounding of a modification time.
const SWEEP_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// An object that is older cannot get another write with the same modification time.
const SETTLED_AGE: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Sweeper {
    /// By key, the modification time, and whether a later write would change that time.
    listed: HashMap<String, (SystemTime, bool)>,
    copied_nodes: Vec<NodeRecord>,
}

impl Sweeper {
    /// Returns the keys that may have changed since the previous call.
    fn find_changed_keys(&mut self, listing: Vec<ObjectInfo>) -> Vec<String> {
        let (previous, mut changed) = (std::mem::take(&mut self.listed), Vec::new());
        for ObjectInfo {
            key, modified_at, ..
        } in listing
        {
            let seen = previous.get(&key).filter(|(time, _)| *time == modified_at);
            if !matches!(seen, Some((_, true))) {
                changed.push(key.clone());
            }
            let is_settled = seen.is_some() || modified_at + SETTLED_AGE < SystemTime::now();
            self.listed.insert(key, (modified_at, is_settled));
        }
        changed
    }
}

impl Backup {
    pub async fn run_sweeps(self: Arc<Self>) {
        let mut sweeper = Sweeper::default();
        self.sweep_request.notified().await;
        loop {
            let result = self.sweep_primary(&mut sweeper).await;
            sleep(SWEEP_INTERVAL_MIN).await;
            if let Err(error) = result {
                crate::report_failure("list the primary", &error);
            } else {
                let interval = self.options.layer_interval - SWEEP_INTERVAL_MIN;
                let _ = timeout(interval, self.sweep_request.notified()).await;
            }
        }
    }

    async fn sweep_primary(self: &Arc<Self>, sweeper: &mut Sweeper) -> anyhow::Result<()> {
        let started_at = Instant::now();
        let nodes = self.node.directory.get_known_nodes();
        if nodes != sweeper.copied_nodes || self.count_node_records().await? < nodes.len() {
            self.copy_node_records().await?;
            sweeper.copied_nodes = nodes;
        }
        let (mut listing, manifests, stored, ()) = tokio::try_join!(
            async { anyhow::Ok(self.primary.list_objects(TENANT_PREFIX).await?) },
            async { anyhow::Ok(self.primary.list_objects("manifests").await?) },
            async { anyhow::Ok(self.destination.objects.list_objects(TENANT_PREFIX).await?) },
            self.copy_shared_objects(),
        )?;
        // Active tenants come first.
        listing.sort_by_key(|info| std::cmp::Reverse(info.modified_at));
        let stored_keys = HashSet::<_>::from_iter(stored.into_iter().map(|info| info.key));
        for key in listing.iter().map(|info| &info.key).chain(&stored_keys) {
            // The backup may have lost a record that has not changed.
            if !stored_keys.contains(key) || !self.records.lock().contains_key(key) {
                self.request_record(key.clone());
            }
        }
        listing.extend(
            manifests
                .into_iter()
                .filter(|it| parse_shard(&it.key).is_some()),
        );
        (self.records.lock().entry(CLUSTER_KEY.to_owned())).or_default();
        self.request_job(Job::Record(CLUSTER_KEY.to_owned()));
        for key in sweeper.find_changed_keys(listing) {
            if key.starts_with(TENANT_PREFIX) {
                self.request_job(Job::Record(key));
            } else if let Some(Ok(id)) = key.split('/').nth(1).map(str::parse) {
                self.request_job(Job::Layers(id));
            }
        }
        *self.swept_at.lock() = Some(started_at);
        Ok(())
    }
}
