//! Which page nodes a compute's processes may read from directly, and the opening of those channels.

use crate::hedging::CallKind;
use crate::{PageReader, ReadPolicy, get_address, list_shards};
use page_channel::{ChannelKey, Grant, Route};
use rpc::ErrorKind;
use rpc::ingress::{get_socket, read_value, write_value};
use std::{
    os::fd::{AsFd, OwnedFd},
    time::Duration,
};
use types::{Lsn, ShardId};

/// Without a standby, the host can only wait for the same node, or for a new assignment.
const UNHEDGED_TIMEOUT: Duration = Duration::from_millis(100);
const GRANT_TIMEOUT: Duration = Duration::from_secs(3);

impl PageReader {
    /// Returns the routes that may have channels now, and how long a process waits on one. A shard has
    /// no route while its preferred replica is slow, and a tenant with a read limit has none at all.
    pub fn plan_channels(&self) -> (Vec<Route>, Duration) {
        let spec = self.spec.borrow().clone();
        let (mut routes, mut hedge_delay) = (Vec::<Route>::new(), None);
        let shards = list_shards(&spec).zip(&spec.branch.page_shards);
        for (shard, assignment) in shards.filter(|_| spec.settings.page_reads_per_second.is_none())
        {
            let mut node = Some(&assignment.node);
            if assignment.standby.is_some() {
                let hedger = self.get_hedger(shard, CallKind::SmallRead);
                let (replica, delay) = hedger.plan_small_reads();
                node = replica.and_then(|replica| assignment.get_node(replica));
                hedge_delay = hedge_delay.max(Some(delay));
            }
            let Some(node) = node else { continue };
            match routes
                .iter_mut()
                .find(|route| route.address == node.address)
            {
                Some(route) => route.shards.push(shard),
                None => routes.push(Route {
                    address: node.address.clone(),
                    shards: vec![shard],
                    first_shard_address: get_address(&spec, ShardId { index: 0, ..shard }).into(),
                }),
            }
        }
        (routes, hedge_delay.unwrap_or(UNHEDGED_TIMEOUT))
    }

    /// Returns a connection on which the page node serves only this compute's reads of `route`.
    pub async fn open_channel(&self, route: &Route) -> rpc::Result<(OwnedFd, Option<ChannelKey>)> {
        let mut stream = self.clients.small.open_stream(&route.address).await?;
        let last_lsn = match self.position.policy {
            ReadPolicy::Writer | ReadPolicy::Follower => Lsn(u64::MAX),
            ReadPolicy::Fixed => self.position.boot_lsn,
        };
        let grant = Grant {
            branch: self.key,
            route: route.clone(),
            lsns: self.position.boot_lsn..=last_lsn,
            key: matches!(stream, rpc::Stream::Right(_)).then(|| ChannelKey(rand::random())),
        };
        write_value(&mut stream, &grant).await?;
        let answer = tokio::time::timeout(GRANT_TIMEOUT, read_value(&mut stream)).await;
        if !answer.unwrap_or(Ok(false))? {
            return Err(
                ErrorKind::Unavailable.with_message("the page node has not accepted the grant")
            );
        }
        let socket = get_socket(&stream).as_fd().try_clone_to_owned();
        let socket = socket.map_err(|error| ErrorKind::Unavailable.with_message(error))?;
        Ok((socket, grant.key))
    }
}
