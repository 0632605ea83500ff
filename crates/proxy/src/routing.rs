//! Finds a route's compute host and gets a client admitted there.
//!
//! A cached spec only reaches a compute that already runs under the same writer generation.
//! Moving, renaming or deleting a branch increments that generation, so an outdated route fails
//! instead of reaching the wrong branch. A start uses a controller's spec whenever one answers.

mod instants;
mod replicas;

use crate::{
    liveness::HostWatcher,
    refusal::Refusal,
    route::{Route, extract_route},
    spec_cache::{CACHED_ROUTES_MAX, SpecCache, create_spec_cache},
    takeovers::Takeovers,
};
use bytes::Bytes;
use futures::future::join_all;
use governor::{DefaultKeyedRateLimiter, Quota};
use node::{HostLabel, Node, Role};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rpc::{
    ErrorKind, Stream,
    controller::{BranchSelector, GetComputeSpec, ResolveHostName},
    ingress::{self, Admission, CancelQuery, ConnectClient},
};
use std::{
    collections::HashMap, net::IpAddr, num::NonZeroU32, ops::Range, sync::Arc, time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use types::ComputeSpec;

const RATE_LIMITED_ADDRESSES_MAX: usize = 100_000;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(60);
/// An error that has not changed for this long is reported before the client's own timeout hides it.
const REPEATED_ERROR_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// While a compute host does not answer, how often to ask whether the branch has moved.
const MOVE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The same for a client that is not admitted yet, while its host may be about to count as down.
const EARLY_MOVE_POLL_INTERVAL: Duration = Duration::from_millis(60);
const EARLY_MOVE_POLLS: Range<u32> = 2..10;
const LONG_PAUSE_DURATION: Duration = Duration::from_secs(5);
const CANCEL_TIMEOUT: Duration = Duration::from_secs(2);
/// Applies while no host has accepted the request, so that a silent one may run the backend.
const UNACCEPTED_CANCEL_TIMEOUT: Duration = Duration::from_secs(10);

/// A connection to a compute host, and the spec with which the host admitted the client.
pub struct Admitted {
    pub host: Stream,
    pub admission: Admission,
    pub spec: Arc<ComputeSpec>,
}

/// What a client reaches instead of the branch's writer.
enum ReadOnlyTarget {
    Instant(rpc::instants::InstantGrant),
    Replica(Box<rpc::replicas::ReplicaTarget>),
}

pub struct Router {
    node: Node,
    hosts: HostWatcher,
    pub takeovers: Takeovers,
    specs: SpecCache,
    replica_grants: Cache<Route, replicas::CachedGrant>,
    /// A label always stands for the same route.
    host_routes: Cache<HostLabel, Route>,
    /// The address of each compute host that has admitted a client, by name.
    used_hosts: Mutex<HashMap<String, String>>,
    wake_limiter: DefaultKeyedRateLimiter<IpAddr>,
}

impl Router {
    pub fn new(node: Node, wakes_per_second: NonZeroU32) -> Self {
        let burst = wakes_per_second.saturating_mul(const { NonZeroU32::new(10).unwrap() });
        Self {
            hosts: HostWatcher::new(node.client.clone()),
            takeovers: Takeovers::default(),
            node,
            specs: create_spec_cache(),
            replica_grants: Cache::new(CACHED_ROUTES_MAX / 10),
            host_routes: Cache::new(CACHED_ROUTES_MAX),
            used_hosts: Mutex::default(),
            wake_limiter: governor::RateLimiter::keyed(
                Quota::per_second(wakes_per_second).allow_burst(burst),
            ),
        }
    }

    pub fn get_peer_zone(&self, address: &str) -> rpc::traffic::PeerZone {
        self.node.client.get_peer_zone(address)
    }

    /// Like `extract_route`, for a client that has sent `server_name` in its TLS handshake.
    pub async fn resolve_route(
        &self,
        packet: &[u8],
        server_name: &str,
        peer: IpAddr,
    ) -> Result<(Route, Bytes), Refusal> {
        let (key, result) = (&self.node.host_labels, extract_route(packet, None));
        let Some(label) = key.verify_label(server_name) else {
            return result;
        };
        if result
            .as_ref()
            .is_ok_and(|(route, _)| key.derive_label(&route.tenant, &route.branch) == label)
        {
            return result;
        }
        let ask_controller = async {
            self.check_rate(peer)?;
            let request = ResolveHostName {
                host_name: server_name.to_owned(),
            };
            let (tenant, branch) = self.node.directory.call_controller(&request).await?;
            Ok::<_, Refusal>(Route::new(tenant, branch))
        };
        let route = self
            .host_routes
            .get_or_insert_async(&label, ask_controller)
            .await?;
        extract_route(packet, Some(route))
    }

    pub async fn admit_client(&self, route: &Route, peer: IpAddr) -> Result<Admitted, Refusal> {
        if let Some(time) = route.time {
            return Box::pin(self.admit_at_instant(route, time, peer)).await;
        }
        if route.is_replica {
            return Box::pin(self.admit_to_replica(route, peer)).await;
        }
        let Some(spec) = self.specs.get(route) else {
            return self.admit_by_route(route, peer).await;
        };
        // A lookup can wait for a controller or the object store, which a successor does not need.
        let admit_at_successor = async {
            let successor = self.takeovers.wait_for_successor(&spec).await;
            self.specs.insert(route.clone(), successor.clone());
            self.request_admission(route, &successor, false, peer, None)
                .await
        };
        if let Some(successor) = self.takeovers.find_successor(&spec) {
            self.specs.insert(route.clone(), successor);
            return self.admit_by_route(route, peer).await;
        }
        tokio::select! {
            result = self.admit_by_route(route, peer) => result,
            Ok(admitted) = Box::pin(admit_at_successor) => Ok(admitted),
        }
    }

    async fn admit_by_route(&self, route: &Route, peer: IpAddr) -> Result<Admitted, Refusal> {
        let mut failed_version = None;
        if let Some(spec) = self.specs.get(route) {
            match self.connect_unless_moved(route, &spec, false, peer).await {
                Ok(admitted) => return Ok(admitted),
                Err(error) if error.kind == ErrorKind::NotOpen => {}
                Err(error) if error.kind == ErrorKind::Forbidden => return Err(error.into()),
                Err(_) => failed_version = Some(spec.branch.catalog_version),
            }
        }
        self.check_rate(peer)?;
        let deadline = Instant::now() + ADMISSION_TIMEOUT;
        let mut retried_version = None;
        let mut last_error: Option<(rpc::Error, Instant)> = None;
        loop {
            let attempt = async {
                let spec = self.get_spec(route, failed_version, Some(peer)).await?;
                failed_version = Some(spec.branch.catalog_version);
                self.connect_unless_moved(route, &spec, true, peer).await
            };
            let error = match tokio::time::timeout_at(deadline, attempt).await {
                Ok(Ok(admitted)) => return Ok(admitted),
                Ok(Err(error)) => error,
                Err(_) => {
                    let message = format!("its compute did not start in {ADMISSION_TIMEOUT:?}");
                    let timeout_error = ErrorKind::Unavailable.with_message(message);
                    return Err(last_error.map_or(timeout_error, |(error, _)| error).into());
                }
            };
            let first_seen_at = last_error
                .filter(|(previous, _)| is_same_error(previous, &error))
                .map_or_else(Instant::now, |(_, time)| time);
            let is_transient = matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Superseded);
            if !is_transient || first_seen_at.elapsed() >= REPEATED_ERROR_TIMEOUT {
                return Err(error.into());
            }
            last_error = Some((error, first_seen_at));
            let cached_version = self
                .specs
                .get(route)
                .map(|spec| spec.branch.catalog_version);
            // A newer route is tried at once.
            if failed_version.is_none() || cached_version <= failed_version.max(retried_version) {
                sleep(RETRY_DELAY).await;
            }
            retried_version = cached_version;
        }
    }

    /// Returns once a session with the writer of `spec` can neither commit nor read, and its host
    /// may never close it.
    pub async fn wait_until_abandoned(&self, route: &Route, spec: &ComputeSpec) {
        if route.time.is_some() || route.is_replica {
            return self.wait_for_long_silence(spec).await;
        }
        tokio::select! {
            _ = self.takeovers.wait_for_successor(spec) => {}
            () = self.wait_for_failover(route, spec) => {}
        }
    }

    /// Like `wait_until_abandoned`, but only while the host has been silent for `LONG_PAUSE_DURATION`.
    /// The lookups start the next writer, which a host that resumes sooner does not need.
    pub async fn wait_for_long_pause(&self, route: &Route, spec: &ComputeSpec) {
        let mut silence = self.hosts.watch_silence(&spec.host.address);
        loop {
            drop(silence.wait_for(|is_silent| *is_silent).await);
            let wait_until_abandoned = async {
                sleep(LONG_PAUSE_DURATION).await;
                self.wait_until_abandoned(route, spec).await;
            };
            tokio::select! {
                () = Box::pin(wait_until_abandoned) => return,
                _ = silence.wait_for(|is_silent| !is_silent) => {}
            }
        }
    }

    /// Returns once the host of `spec` is silent and the branch has another writer or is deleted.
    async fn wait_for_failover(&self, route: &Route, spec: &ComputeSpec) {
        let mut silence = self.hosts.watch_silence(&spec.host.address);
        loop {
            drop(silence.wait_for(|is_silent| *is_silent).await);
            // Another session of this branch may have asked already.
            let cached = self
                .specs
                .get(route)
                .filter(|cached| !is_same_writer(cached, spec));
            if cached.is_some()
                || match self.get_spec(route, None, None).await {
                    Ok(current) => !is_same_writer(&current, spec),
                    Err(error) => error.kind == ErrorKind::NotFound,
                }
            {
                return;
            }
            sleep(MOVE_POLL_INTERVAL).await;
        }
    }

    pub async fn cancel_query(&self, request: CancelQuery, peer: IpAddr) -> Result<(), Refusal> {
        self.check_rate(peer)?;
        let is_accepted = watch::Sender::new(false);
        let send_request = async |address: &String| {
            let client = &self.node.client;
            let wait_for_other_host = async {
                sleep(CANCEL_TIMEOUT).await;
                drop(
                    is_accepted
                        .subscribe()
                        .wait_for(|is_accepted| *is_accepted)
                        .await,
                );
            };
            // A paused host would forward the request after its completion, to a later statement.
            tokio::select! {
                result = client.call_with_timeout(address, &node::Ping, UNACCEPTED_CANCEL_TIMEOUT) => result?,
                () = wait_for_other_host => return Err(ErrorKind::Unavailable.with_message("the host does not answer")),
            };
            client
                .call_with_timeout(address, &request, UNACCEPTED_CANCEL_TIMEOUT)
                .await?;
            is_accepted.send_replace(true);
            Ok(())
        };
        // These hosts need no listing, which waits or fails during an outage of the object store.
        let used = self.used_hosts.lock().clone();
        let send_to_others = async {
            let mut hosts = self
                .node
                .directory
                .get_recent_nodes(Role::ComputeHost)
                .await;
            hosts.retain(|host| used.get(&host.node.name) != Some(&host.node.address));
            join_all(hosts.iter().map(|host| send_request(&host.node.address))).await
        };
        // Only the host that runs the backend succeeds, and the protocol reports no outcome.
        let (responses, _) =
            tokio::join!(join_all(used.values().map(send_request)), send_to_others);
        for (name, response) in used.keys().zip(responses) {
            // A retired host must not delay every later request.
            if response.is_err_and(|error| error.kind == ErrorKind::Unavailable) {
                self.used_hosts.lock().remove(name);
            }
        }
        Ok(())
    }

    fn check_rate(&self, peer: IpAddr) -> Result<(), Refusal> {
        if self.wake_limiter.len() > RATE_LIMITED_ADDRESSES_MAX {
            self.wake_limiter.retain_recent();
        }
        self.wake_limiter.check_key(&peer).map_err(|_| {
            Refusal::over_limit(format!(
                "too many connections from {peer} to suspended or unknown branches; retry later"
            ))
        })
    }

    /// Asks a controller. While none can answer, the cached spec serves.
    async fn get_spec(
        &self,
        route: &Route,
        failed_version: Option<u64>,
        client_address: Option<IpAddr>,
    ) -> rpc::Result<Arc<ComputeSpec>> {
        let request = GetComputeSpec {
            tenant_name: route.tenant.clone(),
            branch: BranchSelector::Name(route.branch.clone()),
            failed_version,
            client_address,
        };
        match self.node.directory.call_controller(&request).await {
            Ok(spec) => {
                let spec = self
                    .takeovers
                    .find_successor(&spec)
                    .unwrap_or_else(|| Arc::new(spec));
                self.specs.insert(route.clone(), spec.clone());
                Ok(spec)
            }
            Err(error) if error.kind == ErrorKind::Unavailable => {
                self.specs.get(route).ok_or(error)
            }
            Err(error) if error.kind == ErrorKind::Forbidden => Err(error),
            Err(error) => {
                self.specs.remove(route);
                Err(error)
            }
        }
    }

    /// A paused host accepts connections but never answers, so this also watches for a move.
    async fn connect_unless_moved(
        &self,
        route: &Route,
        spec: &Arc<ComputeSpec>,
        may_start: bool,
        peer: IpAddr,
    ) -> rpc::Result<Admitted> {
        let wait_for_move = async {
            let mut poll_count = 0;
            loop {
                let is_early = EARLY_MOVE_POLLS.contains(&poll_count);
                sleep(if is_early {
                    EARLY_MOVE_POLL_INTERVAL
                } else {
                    MOVE_POLL_INTERVAL
                })
                .await;
                poll_count += 1;
                match self.get_spec(route, None, Some(peer)).await {
                    Ok(current) if is_same_writer(&current, spec) => {}
                    Ok(_) => return ErrorKind::Superseded.with_message("the branch has moved"),
                    Err(error) => return error,
                }
            }
        };
        tokio::select! {
            result = self.request_admission(route, spec, may_start, peer, None) => result,
            error = wait_for_move => Err(error),
        }
    }

    async fn request_admission(
        &self,
        route: &Route,
        spec: &Arc<ComputeSpec>,
        may_start: bool,
        peer: IpAddr,
        target: Option<ReadOnlyTarget>,
    ) -> rpc::Result<Admitted> {
        let (instant, replica) = match target {
            Some(ReadOnlyTarget::Instant(grant)) => (Some(grant), None),
            Some(ReadOnlyTarget::Replica(target)) => (None, Some(target)),
            None => (None, None),
        };
        let connect = async {
            let mut stream = self.node.client.open_stream(&spec.host.address).await?;
            let request = ConnectClient {
                service: None,
                pooled_branch: route.is_pooled.then(|| route.branch.clone()),
                instant,
                replica,
                spec: ComputeSpec::clone(spec),
                may_start,
                client_address: Some(peer),
            };
            ingress::write_value(&mut stream, &request).await?;
            let admission = ingress::read_value::<rpc::Result<Admission>>(&mut stream).await??;
            let host = spec.host.clone();
            self.used_hosts.lock().insert(host.name, host.address);
            Ok(Admitted {
                host: stream,
                admission,
                spec: spec.clone(),
            })
        };
        let result = timeout(ADMISSION_TIMEOUT, connect).await;
        result.map_err(|error| ErrorKind::Unavailable.with_message(error))?
    }
}

/// PostgreSQL's messages hold times and process IDs. In `Superseded`, a new number is progress.
fn is_same_error(left: &rpc::Error, right: &rpc::Error) -> bool {
    let remove_digits = |error: &rpc::Error| error.to_string().replace(char::is_numeric, "");
    left == right
        || (right.kind != ErrorKind::Superseded && remove_digits(left) == remove_digits(right))
}

fn is_same_writer(left: &ComputeSpec, right: &ComputeSpec) -> bool {
    left.branch.log.key == right.branch.log.key && left.writer_generation == right.writer_generation
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_start_repeats_although_its_process_id_changes() {
        let [first, second, other] = [
            "[99] FATAL: no memory",
            "[100] FATAL: no memory",
            "[99] FATAL: no disk",
        ]
        .map(|message| ErrorKind::Unavailable.with_message(message));
        assert!(is_same_error(&first, &second));
        assert!(!is_same_error(&first, &other));
    }
}
