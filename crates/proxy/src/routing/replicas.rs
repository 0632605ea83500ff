//! Admits a client to one of a branch's read replicas, in turn. A cached grant is safe, because the replica
//! checks it against the branch's log before it admits anyone.

use super::{Admitted, REPEATED_ERROR_TIMEOUT, RETRY_DELAY, ReadOnlyTarget, Router};
use crate::{refusal::Refusal, route::Route};
use rpc::{
    ErrorKind,
    replicas::{ReplicaGrant, ReplicaTarget, ResolveReplicas},
};
use std::{
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};
use types::ComputeSpec;

/// After this time, a connection asks for the current number and hosts of the replicas.
const GRANT_AGE_MAX: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct CachedGrant {
    grant: Arc<ReplicaGrant>,
    resolved_at: Instant,
    connection_count: Arc<AtomicUsize>,
}

impl Router {
    pub(super) async fn admit_to_replica(
        &self,
        route: &Route,
        peer: IpAddr,
    ) -> Result<Admitted, Refusal> {
        if self.replica_grants.get(route).is_none() {
            self.check_rate(peer)?;
        }
        let (deadline, mut has_failed) = (Instant::now() + REPEATED_ERROR_TIMEOUT, false);
        loop {
            let attempt = async {
                let cached = self.get_replica_grant(route, peer, has_failed).await?;
                let grant = ReplicaGrant::clone(&cached.grant);
                let index = cached.connection_count.fetch_add(1, Relaxed) % grant.hosts.len();
                let spec = Arc::new(ComputeSpec {
                    host: grant.hosts[index].clone(),
                    ..grant.spec.clone()
                });
                let target = ReadOnlyTarget::Replica(Box::new(ReplicaTarget { grant, index }));
                self.request_read_only_admission(route, &spec, peer, target)
                    .await
            };
            let error = match attempt.await {
                Ok(admitted) => return Ok(admitted),
                Err(error) => error,
            };
            match error.kind {
                ErrorKind::InvalidRequest => return Err(Refusal::new_rejection(error.message)),
                ErrorKind::Unavailable | ErrorKind::Superseded if Instant::now() < deadline => {}
                _ => return Err(error.into()),
            }
            if std::mem::replace(&mut has_failed, true) {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// While no controller can answer, the cached grant serves.
    async fn get_replica_grant(
        &self,
        route: &Route,
        peer: IpAddr,
        has_failed: bool,
    ) -> rpc::Result<CachedGrant> {
        let cached = self.replica_grants.get(route);
        let is_usable = |it: &&CachedGrant| !has_failed && it.resolved_at.elapsed() < GRANT_AGE_MAX;
        if let Some(cached) = cached.as_ref().filter(is_usable) {
            return Ok(cached.clone());
        }
        let mut request = ResolveReplicas {
            tenant_name: route.tenant.clone(),
            branch_name: route.branch.clone(),
            client_address: Some(peer),
            needs_current_record: has_failed,
        };
        let mut result = self.node.directory.call_controller(&request).await;
        // Without the object store, a controller still replaces a failed host in a grant from its cached record.
        if has_failed
            && result
                .as_ref()
                .is_err_and(|it| it.kind == ErrorKind::Unavailable)
        {
            request.needs_current_record = false;
            result = self.node.directory.call_controller(&request).await;
        }
        let grant = match (result, &cached) {
            (Ok(grant), _) => Arc::new(grant),
            (Err(error), Some(cached)) if error.kind == ErrorKind::Unavailable => {
                cached.grant.clone()
            }
            (Err(error), _) => {
                if error.kind != ErrorKind::Forbidden {
                    self.replica_grants.remove(route);
                }
                return Err(error);
            }
        };
        let renewed = CachedGrant {
            grant,
            resolved_at: Instant::now(),
            connection_count: cached.map(|it| it.connection_count).unwrap_or_default(),
        };
        self.replica_grants.insert(route.clone(), renewed.clone());
        Ok(renewed)
    }
}
