//! A tenant's manifests in the backup, which can be newer than its record.

use crate::Refusal;
use backup_protocol::inventory::LayerBounds;
use catalog::{BranchRecord, TenantRecord};
use futures::{StreamExt, TryStreamExt, stream};
use layers::{RootSummary, ShardRoot};
use object_client::ObjectClient;
use std::collections::{BTreeMap, BTreeSet};
use types::{BranchId, Lsn, PageShard, ShardId, envelope::EnvelopeError};

const CONCURRENT_READS_MAX: usize = 128;

pub struct StoredShards {
    /// By branch, shard count and shard index.
    roots: BTreeMap<(BranchId, u8, u8), RootSummary>,
    /// With the same keys.
    decoded_roots: BTreeMap<(BranchId, u8, u8), ShardRoot>,
    /// Covers each split that a manifest shows.
    shard_count: u8,
    /// Those that have a manifest and are purged, or whose creation is lost.
    pub unknown_branches: BTreeSet<BranchId>,
}

fn parse_root_key(key: &str) -> Option<(BranchId, u8, u8)> {
    let mut segments = key.rsplit('/');
    let (index, count) = segments.next()?.split_once("of")?;
    let branch = segments.next()?.parse().ok()?;
    Some((branch, count.parse().ok()?, index.parse().ok()?))
}

/// Reads a manifest's root or segment.
pub async fn read_envelope<T>(
    objects: &ObjectClient,
    key: &str,
    decode: impl FnOnce(&[u8]) -> Result<T, EnvelopeError>,
) -> anyhow::Result<T> {
    let object = objects.get_object(key).await?;
    let object = object.ok_or_else(|| Refusal::Damaged(format!("object {key} is missing")))?;
    let result = decode(&object.bytes);
    Ok(result.map_err(|error| Refusal::Damaged(format!("object {key}: {error}")))?)
}

impl StoredShards {
    pub async fn read(objects: &ObjectClient, tenant: &TenantRecord) -> anyhow::Result<Self> {
        let prefix = format!("manifests/{}", tenant.id);
        let listing = objects.list_objects(&prefix).await?.into_iter();
        let mut unknown_branches = BTreeSet::new();
        let reads = listing.filter_map(|info| {
            let root = parse_root_key(&info.key)?;
            if tenant.get_branch(root.0).is_err() {
                unknown_branches.insert(root.0);
                return None;
            }
            Some(async move {
                let stored = read_envelope(objects, &info.key, ShardRoot::decode).await?;
                anyhow::Ok((root, stored))
            })
        });
        let roots = stream::iter(Vec::from_iter(reads)).buffer_unordered(CONCURRENT_READS_MAX);
        let decoded_roots: BTreeMap<_, ShardRoot> = roots.try_collect().await?;
        let roots = (decoded_roots.iter()).map(|(key, root)| (*key, root.get_summary()));
        let shards = Self::new(roots.collect(), tenant.page_shards.len() as u8);
        Ok(Self {
            decoded_roots,
            unknown_branches,
            ..shards
        })
    }

    fn new(roots: BTreeMap<(BranchId, u8, u8), RootSummary>, recorded_count: u8) -> Self {
        let counts = roots
            .iter()
            .map(|((_, count, _), root)| match root.assignment {
                Some(_) => *count,
                None => count.saturating_mul(2),
            });
        Self {
            shard_count: counts.fold(recorded_count, u8::max),
            roots,
            decoded_roots: BTreeMap::new(),
            unknown_branches: BTreeSet::new(),
        }
    }

    /// Yields for each shard the root from which it starts: its own, or that of the shard that it was split from.
    fn iter_roots(
        &self,
        branch: BranchId,
    ) -> impl Iterator<Item = Option<(ShardId, &RootSummary)>> {
        (0..self.shard_count).map(move |index| {
            let halve = |count: &u8| Some(count / 2).filter(|half| *half > 0);
            std::iter::successors(Some(self.shard_count), halve).find_map(|count| {
                let index = index % count;
                Some((
                    ShardId { index, count },
                    self.roots.get(&(branch, count, index))?,
                ))
            })
        })
    }

    pub fn list_used_roots(&self, branch: BranchId) -> Vec<&ShardRoot> {
        let shards = self.iter_roots(branch).flatten();
        let keys = BTreeSet::from_iter(shards.map(|(it, _)| (branch, it.count, it.index)));
        Vec::from_iter(keys.iter().map(|key| &self.decoded_roots[key]))
    }

    pub fn get_bounds(&self, branch: &BranchRecord) -> LayerBounds {
        let roots = self.iter_roots(branch.id);
        let lsns = roots.map(|root| root.map_or(branch.start.lsn, |(_, it)| it.durable_lsn));
        let horizons = self
            .iter_roots(branch.id)
            .flatten()
            .map(|(_, it)| it.horizon);
        LayerBounds {
            durable_lsn: lsns.min().unwrap_or(branch.start.lsn),
            horizon_lsn: horizons.max().unwrap_or_default(),
        }
    }

    /// Returns false if cleanup has removed the pages of `branch` at `lsn`.
    pub fn has_pages(&self, branch: BranchId, lsn: Lsn) -> bool {
        (self.list_used_roots(branch).iter()).all(|root| root.has_pages(lsn))
    }

    /// Refuses if cleanup has removed the pages at `end_lsn`.
    pub fn check_readable(&self, branch: &BranchRecord, end_lsn: Lsn) -> Result<(), Refusal> {
        let mut roots = self.iter_roots(branch.id).flatten();
        match roots.find(|(_, root)| root.horizon > end_lsn) {
            Some((shard, root)) => Err(Refusal::Damaged(format!(
                "the log of branch {:?} ends at {end_lsn}, but shard {shard} has no pages before {}",
                branch.name, root.horizon
            ))),
            None => Ok(()),
        }
    }

    /// Returns assignments that outrank every manifest. A node that the recovered cluster lacks fails over.
    pub fn reassign_shards(&self, recorded: &[PageShard]) -> Vec<PageShard> {
        let stored = self.roots.values().filter_map(|root| root.assignment);
        let generations = recorded.iter().map(|it| it.assignment_generation);
        let assignment_generation = generations.chain(stored).max().unwrap_or_default() + 1;
        let shards = recorded.iter().cycle().take(self.shard_count.into());
        Vec::from_iter(shards.map(|shard| PageShard {
            node: shard.node.clone(),
            assignment_generation,
            standby: None,
            displaced_owner: None,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use types::NodeAddress;

    fn build_root(assignment: Option<u32>, durable_lsn: u64) -> RootSummary {
        RootSummary {
            assignment,
            durable_lsn: Lsn(durable_lsn),
            horizon: Lsn::ZERO,
        }
    }

    #[test]
    fn split_and_takeover_that_only_manifests_show_are_followed() {
        let branch = BranchId(1);
        let roots = [
            ((branch, 1, 0), build_root(None, 10)),
            ((branch, 2, 0), build_root(Some(7), 30)),
            ((branch, 2, 1), build_root(None, 20)),
        ];
        let shards = StoredShards::new(roots.into(), 1);
        let durable_lsns = shards
            .iter_roots(branch)
            .map(|it| it.unwrap().1.durable_lsn.0);
        assert_eq!(Vec::from_iter(durable_lsns), [30, 20, 30, 20]);
        let recorded = PageShard {
            node: NodeAddress {
                name: "page-1".to_owned(),
                address: "127.0.0.1:1".to_owned(),
            },
            assignment_generation: 3,
            standby: None,
            displaced_owner: None,
        };
        let assigned = shards.reassign_shards(&[recorded]);
        let generations = assigned.iter().map(|it| it.assignment_generation);
        assert_eq!(Vec::from_iter(generations), [8; 4]);
    }
}
