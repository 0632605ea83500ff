//! The nodes of the cluster that is being replaced, and the catalog records that its log nodes keep.

use crate::{NodeRecords, Refusal, state::Backup};
use anyhow::Context;
use catalog::Catalog;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use node::{NodeRecord, NodeStatus, Ping, Role};
use rpc::recovery::{FreezeLogs, ListKeptRecords, ReadKeptRecord};
use std::{collections::BTreeMap, time::Duration};
use types::{
    NodeAddress, Timestamp,
    backup::{HOLD_START_KEY, LOG_NODE_LIST_PREFIX, decode_log_nodes},
};

/// Below a handshake's timeout, whose error would look like a refusal.
const PING_TIMEOUT: Duration = Duration::from_millis(2500);
/// A node counts as silent after this many pings.
const PING_COUNT_MAX: usize = 8;
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
const CONCURRENT_RECORDS_MAX: usize = 256;
/// A controller stores each record on one more log node than this.
const MISSING_NODE_COUNT_MAX: usize = 1;

pub struct LogNodes {
    client: rpc::Client,
    /// By name, the addresses of those that answer.
    pub reachable: BTreeMap<String, String>,
    /// The names of the others, and of those that have lost their disk.
    pub unreachable: Vec<String>,
    /// Those of `unreachable` whose disk may still exist.
    silent: Vec<String>,
    /// Whether the nodes have kept all that this backup lacks, and released nothing to another.
    has_hold: bool,
    /// Each may be that of a log node which was not asked.
    damaged_record_count: usize,
}

/// The bucket also accepts each secret from before a rotation, with which running log nodes would count as lost.
pub async fn check_secret(client: &rpc::Client, records: &[NodeRecord]) -> anyhow::Result<()> {
    let log_nodes = records.iter().filter(|it| it.role == Role::LogNode);
    let checks = log_nodes.map(async |record| {
        let NodeAddress { name, address } = record.node.clone();
        let has_other_secret = client.has_other_credentials(&address).await;
        anyhow::ensure!(!has_other_secret, Refusal::OtherSecret { name, address });
        Ok(())
    });
    join_all(checks).await.into_iter().collect()
}

/// Repeats a ping that gets no response, because its node may only be stalled. A refusal is final.
async fn ping_node(client: &rpc::Client, address: &str) -> Option<NodeStatus> {
    for _ in 0..PING_COUNT_MAX {
        let client = client.create_separate_pool(None);
        let ping = client.call_with_timeout(address, &Ping, CALL_TIMEOUT);
        if let Ok(response) = tokio::time::timeout(PING_TIMEOUT, ping).await {
            return response.ok();
        }
    }
    None
}

impl LogNodes {
    /// Changes nothing. Refuses if a controller of the cluster answers. `records` are the backup's, and
    /// the log nodes among them name those that were added since.
    pub async fn find_survivors(
        client: rpc::Client,
        backup: &Backup,
        records: &NodeRecords,
    ) -> anyhow::Result<Self> {
        let mut nodes = Self {
            client,
            reachable: BTreeMap::new(),
            unreachable: Vec::new(),
            silent: Vec::new(),
            has_hold: true,
            damaged_record_count: records.damaged_keys.len(),
        };
        let store_id = Some(node::StoreId(backup.state.primary_id));
        let is_same = |left: &NodeRecord, right: &NodeRecord| {
            (&left.node, left.disk) == (&right.node, right.disk)
        };
        let (mut found, mut visited) = (records.intact.clone(), Vec::new());
        while !found.is_empty() {
            let visited_count = visited.len();
            for record in std::mem::take(&mut found) {
                if matches!(record.role, Role::Controller | Role::LogNode)
                    && !visited.iter().any(|it| is_same(it, &record))
                {
                    visited.push(record);
                }
            }
            let records = &visited[visited_count..];
            let pings = (records.iter()).map(|it| ping_node(&nodes.client, &it.node.address));
            for (record, status) in records.iter().zip(join_all(pings).await) {
                let NodeAddress { name, address } = record.node.clone();
                let status = status.filter(|it| it.record.node == record.node);
                let member = status.as_ref().filter(|it| it.store_id == store_id);
                let is_member = member.is_some_and(|it| is_same(&it.record, record));
                found.extend(member.map(|it| it.record.clone()));
                match (record.role, is_member) {
                    (Role::Controller, true) => {
                        return Err(Refusal::RunningPrimary(format!("{name} answers")).into());
                    }
                    (Role::LogNode, true) => {
                        nodes.reachable.insert(name.clone(), address);
                        found.extend(nodes.read_announcements(&name, backup).await?);
                    }
                    (Role::LogNode, false) => {
                        if status.is_none_or(|it| it.record.disk == record.disk) {
                            nodes.silent.push(name.clone());
                        }
                        nodes.unreachable.push(name);
                    }
                    _ => {}
                }
            }
        }
        Ok(nodes)
    }

    /// Returns the log nodes that the controllers have announced to node `name`, and updates `has_hold`.
    async fn read_announcements(
        &mut self,
        name: &str,
        backup: &Backup,
    ) -> anyhow::Result<Vec<NodeRecord>> {
        let mut records = Vec::new();
        for kept in self.call_node(name, &ListKeptRecords).await? {
            if kept.key == HOLD_START_KEY {
                self.has_hold &= Timestamp(kept.version as i64) <= backup.complete_until;
            } else if kept.key.starts_with(LOG_NODE_LIST_PREFIX)
                && let Some(list) = self
                    .call_node(name, &ReadKeptRecord { key: kept.key })
                    .await?
            {
                records.extend(decode_log_nodes(&list.bytes)?);
            }
        }
        Ok(records)
    }

    /// If a log node answers, the region is not lost, and a silent one may hold commits that no other has.
    pub fn check_silent_nodes(&self, is_lost: impl Fn(&str) -> bool) -> Result<(), Refusal> {
        let names = Vec::from_iter(self.silent.iter().filter(|name| !is_lost(name)).cloned());
        if self.reachable.is_empty() || names.is_empty() {
            return Ok(());
        }
        Err(Refusal::SilentLogNodes(names.join(",")))
    }

    pub fn is_lost(&self, name: &str) -> bool {
        !self.reachable.contains_key(name) && self.unreachable.iter().any(|it| it == name)
    }

    /// Returns whether the reachable nodes hold every catalog change that the backup lacks.
    pub fn have_all_records(&self) -> bool {
        self.has_hold
            && !self.reachable.is_empty()
            && self.unreachable.len() + self.damaged_record_count <= MISSING_NODE_COUNT_MAX
    }

    /// A node that fails now ends the command, because a repetition may get more from it.
    pub async fn call_node<R: rpc::Request>(
        &self,
        name: &str,
        request: &R,
    ) -> anyhow::Result<R::Response> {
        let call = self
            .client
            .call_with_timeout(&self.reachable[name], request, CALL_TIMEOUT);
        call.await.with_context(|| {
            format!("log node {name} has failed; start or stop it, and repeat the command")
        })
    }

    pub async fn freeze_all(&self) -> anyhow::Result<()> {
        let calls = (self.reachable.keys()).map(|name| self.call_node(name, &FreezeLogs));
        join_all(calls).await.into_iter().collect()
    }

    /// Stores the newest version of each kept record. Returns how many of them the backup lacked.
    pub async fn restore_records(&self, catalog: &Catalog) -> anyhow::Result<usize> {
        let listings = (self.reachable.keys())
            .map(async |name| (name, self.call_node(name, &ListKeptRecords).await));
        let mut holders = BTreeMap::<String, Vec<(u64, &String)>>::new();
        for (name, listing) in join_all(listings).await {
            for kept in (listing?.into_iter()).filter(|it| it.key.starts_with("catalog/")) {
                let key_holders = holders.entry(kept.key).or_default();
                key_holders.push((kept.version, name));
            }
        }
        let restorations = Vec::from_iter(holders.into_iter().map(async |(key, mut holders)| {
            holders.sort_unstable();
            let request = ReadKeptRecord { key };
            for (_, name) in holders.into_iter().rev() {
                if let Some(record) = self.call_node(name, &request).await? {
                    return Ok(catalog.restore_without_layers(&record).await?);
                }
            }
            anyhow::Ok(false)
        }));
        let results = stream::iter(restorations).buffer_unordered(CONCURRENT_RECORDS_MAX);
        let results: Vec<bool> = results.try_collect().await?;
        Ok(results.into_iter().filter(|is_new| *is_new).count())
    }
}
