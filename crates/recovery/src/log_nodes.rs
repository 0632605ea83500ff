//! The nodes of the cluster that is being replaced, and the catalog records that its log nodes keep.

use crate::{Refusal, state::Backup};
use anyhow::Context;
use catalog::Catalog;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use node::{NodeRecord, NodeStatus, Ping, Role};
use rpc::recovery::{FreezeLogs, ListKeptRecords, ReadKeptRecord};
use std::{collections::BTreeMap, time::Duration};
use types::NodeAddress;

/// Below a handshake's timeout, whose error would look like a refusal.
const PING_TIMEOUT: Duration = Duration::from_millis(2500);
/// A silent node counts as lost after this many pings, with every commit that only it could prove.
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
    /// Changes nothing. Refuses if a controller of the cluster answers.
    pub async fn find_survivors(
        client: rpc::Client,
        backup: &Backup,
        records: &[NodeRecord],
    ) -> anyhow::Result<Self> {
        let records = records.iter();
        let records = records.filter(|it| matches!(it.role, Role::Controller | Role::LogNode));
        let pings = records.map(async |record| {
            let ping = ping_node(&client, &record.node.address);
            let is_member = |status: &NodeStatus| {
                status.store_id == Some(node::StoreId(backup.primary_id))
                    && status.record == *record
            };
            (record, ping.await.as_ref().is_some_and(is_member))
        });
        let (mut reachable, mut unreachable) = (BTreeMap::new(), Vec::new());
        for (record, is_answering) in join_all(pings).await {
            let name = record.node.name.clone();
            match (record.role, is_answering) {
                (Role::Controller, true) => {
                    return Err(Refusal::RunningPrimary(format!("{name} answers")).into());
                }
                (Role::LogNode, true) => drop(reachable.insert(name, record.node.address.clone())),
                (Role::LogNode, false) => unreachable.push(name),
                _ => {}
            }
        }
        Ok(Self {
            client,
            reachable,
            unreachable,
        })
    }

    /// Returns whether the reachable nodes hold every catalog change that the backup lacks.
    pub fn have_all_records(&self) -> bool {
        !self.reachable.is_empty() && self.unreachable.len() <= MISSING_NODE_COUNT_MAX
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
            for kept in listing? {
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
