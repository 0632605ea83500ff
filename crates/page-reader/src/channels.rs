//! Which page nodes serve a compute's misses on page channels, and the opening of those channels.

use crate::hedging::CallKind;
use crate::{PageReader, ReadPolicy, get_address, list_shards};
use page_channel::{ChannelKey, Grant, Request, Route};
use rpc::ErrorKind;
use rpc::ingress::{get_socket, read_value, write_value};
use std::{
    collections::BTreeMap,
    os::fd::{AsFd, OwnedFd},
    time::Duration,
};
use types::{Lsn, ShardId};

/// Without a standby, the host can only wait for the same node, or for a new assignment.
const UNHEDGED_TIMEOUT: Duration = Duration::from_millis(100);
const GRANT_TIMEOUT: Duration = Duration::from_secs(3);

/// A page node that may have channels.
#[derive(Clone, Debug)]
pub struct ChannelNode {
    /// Has every shard of which the node is a replica, so that a change of preference closes no channel.
    pub route: Route,
    /// The shards whose misses go to this node now.
    pub preferred_shards: Vec<ShardId>,
    /// The least time for which a miss waits there.
    pub timeout: Duration,
}

impl PageReader {
    /// A shard has no node while its preferred replica is slow, and a tenant with a read limit has none
    /// at all.
    pub fn plan_channels(&self) -> Vec<ChannelNode> {
        let (spec, mut nodes) = (self.spec.borrow().clone(), BTreeMap::new());
        let shards = list_shards(&spec).zip(&spec.branch.page_shards);
        for (shard, assignment) in shards.filter(|_| spec.settings.page_reads_per_second.is_none())
        {
            let (mut preferred, mut timeout) = (Some(&assignment.node), UNHEDGED_TIMEOUT);
            if assignment.standby.is_some() {
                let hedger = self.get_hedger(shard, CallKind::SmallRead);
                let (replica, delay) = hedger.plan_small_reads();
                (preferred, timeout) = (replica.and_then(|it| assignment.get_node(it)), delay);
            }
            for replica in assignment.iter_nodes() {
                let node = nodes
                    .entry(&replica.address)
                    .or_insert_with(|| ChannelNode {
                        route: Route {
                            address: replica.address.clone(),
                            shards: Vec::new(),
                            first_shard_address: get_address(&spec, ShardId { index: 0, ..shard })
                                .into(),
                        },
                        preferred_shards: Vec::new(),
                        timeout: UNHEDGED_TIMEOUT,
                    });
                node.route.shards.push(shard);
                if preferred == Some(replica) {
                    node.preferred_shards.push(shard);
                    node.timeout = node.timeout.min(timeout);
                }
            }
        }
        nodes.into_values().collect()
    }

    /// Completes a request for `request.blocks`, whose slots must be reserved.
    pub fn set_request_position(&self, request: &mut Request) {
        let ended = &self.position.ended_transactions;
        request.ended.clone_from(&ended.lock());
        request.lsn = (self.position).choose_request_lsn(request.blocks.iter().copied());
    }

    /// Returns a connection on which the page node serves only this compute's reads of `route`. Its
    /// pages may have `PageEncoding::Zstd` if the round trip takes at least `zstd_round_trip_min`.
    pub async fn open_channel(
        &self,
        route: &Route,
        zstd_round_trip_min: Duration,
    ) -> rpc::Result<(OwnedFd, Option<ChannelKey>)> {
        let convert_error = |error: std::io::Error| ErrorKind::Unavailable.with_message(error);
        let mut stream = self.clients.small.open_stream(&route.address).await?;
        let last_lsn = match self.position.policy {
            ReadPolicy::Writer | ReadPolicy::Follower => Lsn(u64::MAX),
            ReadPolicy::Fixed => self.position.boot_lsn,
        };
        let round_trip =
            rpc::tcp_options::read_lowest_round_trip(get_socket(&stream)).map_err(convert_error)?;
        let grant = Grant {
            branch: self.key,
            route: route.clone(),
            lsns: self.position.boot_lsn..=last_lsn,
            key: matches!(stream, rpc::Stream::Right(_)).then(|| ChannelKey(rand::random())),
            prefers_zstd: round_trip >= zstd_round_trip_min,
        };
        write_value(&mut stream, &grant).await?;
        let answer = tokio::time::timeout(GRANT_TIMEOUT, read_value(&mut stream)).await;
        if !answer.unwrap_or(Ok(false))? {
            return Err(
                ErrorKind::Unavailable.with_message("the page node has not accepted the grant")
            );
        }
        let socket = get_socket(&stream).as_fd().try_clone_to_owned();
        let socket = socket.map_err(convert_error)?;
        Ok((socket, grant.key))
    }
}
