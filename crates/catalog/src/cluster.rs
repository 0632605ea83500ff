//! The cluster's own record. It changes rarely, and no request of a tenant writes it.

use crate::{
    Catalog, Error, LocalVersion, RetentionRecord, VersionState,
    encoding::{StoredRecord, decode_record, encode_record},
    store::STORE_TIMEOUT,
    version_1, version_2,
};
use object_client::{CasOutcome, Version};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};
use types::{DiskId, Incarnation, MajorVersion, TemplateInfo, Timestamp};

pub(crate) const KEY: &str = "catalog/cluster";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// Grows with every write. The upper 32 bits count the requests of operators.
    pub version: u64,
    /// What new tenants start from.
    pub templates: BTreeMap<MajorVersion, TemplateInfo>,
    pub draining_nodes: BTreeSet<String>,
    #[serde(default)]
    pub repair_pass: Option<RepairPass>,
    /// Format version 2 has only this hash of `repair_pass`. It is 0 once that is set.
    pub repaired_topology: u64,
    /// The log nodes' incarnations that the last completed repair found confirmed for every log.
    pub confirmed_incarnations: BTreeSet<Incarnation>,
    /// The log disks that were removed or replaced. One with which a node is registered has returned.
    pub destroyed_disks: BTreeSet<DiskId>,
    /// When each log node that has been down for longer than the repair delay was last up.
    pub lost_log_nodes: BTreeMap<String, Timestamp>,
    pub retention: RetentionRecord,
    /// Whether the index of active tenants covers those that an earlier release has written.
    #[serde(default)]
    pub is_activity_indexed: bool,
    /// The last replacement of the store by its backup.
    #[serde(default)]
    pub recovery: Option<crate::Recovery>,
}

/// The last pass over all tenants that has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairPass {
    /// A hash of the nodes' states.
    pub topology_hash: u64,
    pub state: PassState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PassState {
    Running,
    /// Draining nodes are empty, but some log has a member that is unavailable.
    Degraded,
    /// Each log has three confirmed members, in as many zones as the available nodes allow.
    Repaired,
}

impl StoredRecord for ClusterRecord {
    const NAME: &str = "cluster record";
    const MAGIC: [u8; 4] = *b"BCLU";
    type Version1 = version_1::ClusterRecord;
    type Version2 = version_2::ClusterRecord;
}

impl ClusterRecord {
    pub fn get_request_count(&self) -> u64 {
        self.version >> u32::BITS
    }

    pub fn count_request(&mut self) {
        self.version += 1 << u32::BITS;
    }
}

impl Catalog {
    pub async fn get_cluster(&self) -> Result<ClusterRecord, Error> {
        Ok(self.read_cluster().await?.0)
    }

    /// Applies the idempotent `change`, and returns a published record that includes it.
    pub async fn update_cluster(
        &self,
        change: impl Fn(&mut ClusterRecord),
    ) -> Result<ClusterRecord, Error> {
        let deadline = Instant::now() + STORE_TIMEOUT;
        while Instant::now() < deadline {
            let (current, version) = self.read_cluster().await?;
            let mut record = current.clone();
            change(&mut record);
            if record == current {
                // This can confirm an earlier attempt.
                if version.is_some() {
                    self.store_cluster_version(&record).await;
                }
                return Ok(record);
            }
            record.version += 1;
            if version.is_none() && current.retention == RetentionRecord::LOST {
                // Nodes keep the highest version, so this must exceed the lost record's request count.
                let seconds = Timestamp::now().duration_since(Timestamp::ZERO).as_secs();
                record.version = record.version.max(seconds << u32::BITS);
            }
            let bytes = encode_record(&record, self.format.get_version())?.into();
            let outcome = self
                .objects
                .compare_and_swap(KEY, version.as_ref(), bytes)
                .await?;
            if let CasOutcome::Written(_) = outcome {
                self.observe_cluster(&record);
                tokio::join!(
                    self.store_cluster_version(&record),
                    self.keep_cluster(&record)
                );
                return Ok(record);
            }
        }
        Err(Error::unconfirmed_write())
    }

    async fn store_cluster_version(&self, record: &ClusterRecord) {
        let version = LocalVersion {
            number: record.version,
            state: VersionState::Observed,
            tenant: None,
        };
        self.store_local_version(KEY, version).await;
    }

    /// A record from a backup may have a shorter window and fewer destroyed disks than the one that
    /// it has replaced.
    async fn read_cluster(&self) -> Result<(ClusterRecord, Option<Version>), Error> {
        let observed = self.observed_cluster.lock().clone();
        let (mut record, version) = self.read_stored_cluster().await?;
        if record.version < observed.version {
            (record.version, record.retention) = (observed.version, RetentionRecord::LOST);
            record.destroyed_disks = observed.destroyed_disks;
        }
        self.observe_cluster(&record);
        Ok((record, version))
    }

    fn observe_cluster(&self, record: &ClusterRecord) {
        let mut observed = self.observed_cluster.lock();
        if record.version > observed.version {
            observed.clone_from(record);
        }
    }

    async fn read_stored_cluster(&self) -> Result<(ClusterRecord, Option<Version>), Error> {
        let Some(object) = self.objects.get_object(KEY).await? else {
            let mut record = ClusterRecord::default();
            if !self.list_stored_tenants().await?.is_empty() {
                record.retention = RetentionRecord::LOST;
            }
            return Ok((record, None));
        };
        let record = decode_record(KEY, &object.bytes, &self.format)?;
        Ok((record, Some(object.version)))
    }
}
