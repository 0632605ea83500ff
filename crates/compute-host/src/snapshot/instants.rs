//! The read-only computes on which clients read past instants.
//!
//! **Invariant:** a compute runs only while a controller's grant lasts, and a login is checked against
//! the password of a catalog record that was read for that connection.

use super::{Access, SnapshotServer};
use crate::{host::Host, verifiers::VerifierSource};
use commit_channel::OWNER_VERIFIER_FILE;
use parking_lot::Mutex;
use rpc::{
    ErrorKind,
    instants::{InstantGrant, InstantSpec, PrepareInstant, RenewInstant},
};
use rustix::process::Signal;
use std::{path::PathBuf, sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use types::ComputeSpec;

const TENANT_COMPUTE_COUNT_MAX: usize = 16;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// An admitted client counts only once it has authenticated, so its compute stays for this long.
const LOGIN_DURATION: Duration = Duration::from_secs(1);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// Least recently admitted first.
#[derive(Default)]
pub struct Instants(Mutex<Vec<Arc<InstantCompute>>>);

struct InstantCompute {
    state: Mutex<State>,
    server: watch::Sender<Option<rpc::Result<Arc<SnapshotServer>>>>,
    verifiers: VerifierSource,
    /// The server has the verifier of its grant's password.
    has_verifier: Mutex<bool>,
    eviction: CancellationToken,
}

struct State {
    /// Several times can have one LSN. This is the grant of the latest.
    grant: InstantGrant,
    granted_at: Instant,
    guard_count: usize,
    last_guard_end: Option<Instant>,
}

/// Keeps the compute from being evicted.
pub struct InstantGuard {
    compute: Arc<InstantCompute>,
    pub socket_path: PathBuf,
}

impl Drop for InstantGuard {
    fn drop(&mut self) {
        let mut state = self.compute.state.lock();
        state.guard_count -= 1;
        state.last_guard_end = Some(Instant::now());
    }
}

pub async fn prepare_compute(host: Arc<Host>, request: PrepareInstant) -> rpc::Result<()> {
    let InstantSpec { spec, grant } = request.0;
    let mut computes = host.snapshots.instants.0.lock();
    if !computes.iter().any(|it| it.matches_grant(&grant))
        && count_computes(&computes, &grant) < TENANT_COMPUTE_COUNT_MAX
    {
        computes.push(start_compute(&host, spec, grant));
    }
    Ok(())
}

/// Returns once the compute accepts connections with the password of `spec`.
pub async fn admit_client(
    host: &Arc<Host>,
    spec: ComputeSpec,
    grant: InstantGrant,
) -> rpc::Result<InstantGuard> {
    let deadline = Instant::now() + 2 * LOGIN_DURATION;
    let mut guard = loop {
        match host
            .snapshots
            .instants
            .try_acquire_guard(host, &spec, &grant)
        {
            Some(guard) => break guard,
            None if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            None => {
                return Err(ErrorKind::LimitExceeded.with_message(format!(
                    "tenant {:?} has sessions at {TENANT_COMPUTE_COUNT_MAX} past instants; close those \
                     of one, or use `bunting restore`",
                    spec.tenant_name
                )));
            }
        }
    };
    let compute = &guard.compute;
    let verifier = compute.verifiers.get_scram_verifier(Arc::new(spec)).await;
    let mut receiver = compute.server.subscribe();
    let started = receiver.wait_for(Option::is_some).await;
    let server = (started.ok().and_then(|it| it.clone())).expect("the guard keeps the sender")?;
    let mut has_verifier = compute.has_verifier.lock();
    if !*has_verifier {
        let result = server.directory.write_file(OWNER_VERIFIER_FILE, &verifier);
        result.map_err(|error| ErrorKind::Unavailable.with_message(error))?;
        *has_verifier = true;
    }
    drop(has_verifier);
    guard.socket_path = server.get_socket_path();
    Ok(guard)
}

fn count_computes(computes: &[Arc<InstantCompute>], grant: &InstantGrant) -> usize {
    computes.iter().filter(|it| it.has_tenant_of(grant)).count()
}

impl Instants {
    pub fn find_socket_path(&self, postmaster_pid: u32) -> Option<PathBuf> {
        let computes = self.0.lock();
        let mut servers = computes.iter().filter_map(|it| it.get_server());
        let server = servers.find(|it| it.postmaster.get_id() == postmaster_pid)?;
        Some(server.get_socket_path())
    }

    /// At the tenant's limit, evicts a compute without clients. Returns `None` if there is none.
    fn try_acquire_guard(
        &self,
        host: &Arc<Host>,
        spec: &ComputeSpec,
        grant: &InstantGrant,
    ) -> Option<InstantGuard> {
        let mut computes = self.0.lock();
        let compute = match computes.iter().position(|it| it.matches_grant(grant)) {
            Some(index) => computes.remove(index),
            None => {
                if count_computes(&computes, grant) >= TENANT_COMPUTE_COUNT_MAX {
                    let index = (computes.iter()).position(|it| {
                        it.has_tenant_of(grant) && it.is_unused_for(Duration::ZERO)
                    })?;
                    computes.remove(index).eviction.cancel();
                }
                start_compute(host, spec.clone(), grant.clone())
            }
        };
        computes.push(compute.clone());
        compute.extend_grant(grant.clone(), Instant::now());
        compute.state.lock().guard_count += 1;
        Some(InstantGuard {
            compute,
            socket_path: PathBuf::new(),
        })
    }

    /// Returns whether `compute` is removed, so that no client is admitted to it any more.
    fn remove_if(&self, compute: &Arc<InstantCompute>, condition: impl FnOnce() -> bool) -> bool {
        let mut computes = self.0.lock();
        let is_met = condition();
        computes.retain(|it| !(is_met && Arc::ptr_eq(it, compute)));
        is_met
    }
}

fn start_compute(host: &Arc<Host>, spec: ComputeSpec, grant: InstantGrant) -> Arc<InstantCompute> {
    let compute = Arc::new(InstantCompute {
        state: Mutex::new(State {
            grant,
            granted_at: Instant::now(),
            guard_count: 0,
            last_guard_end: None,
        }),
        server: watch::Sender::new(None),
        verifiers: VerifierSource::new(None),
        has_verifier: Mutex::default(),
        eviction: CancellationToken::new(),
    });
    let (host, running) = (host.clone(), compute.clone());
    tokio::spawn(async move {
        let run = running
            .eviction
            .run_until_cancelled(running.run_server(&host, &spec));
        let error = run.await.and_then(Result::err);
        host.snapshots.instants.remove_if(&running, || true);
        let error = error.unwrap_or(ErrorKind::Unavailable.with_message("the compute has stopped"));
        if let Some(Ok(server)) = running.server.send_replace(Some(Err(error))) {
            // A fast shutdown tells the clients. Dropping the server kills what remains.
            server.postmaster.send_signal(Signal::INT);
            let _ = timeout(SHUTDOWN_TIMEOUT, server.output.wait_until_closed()).await;
        }
    });
    compute
}

impl InstantCompute {
    fn matches_grant(&self, other: &InstantGrant) -> bool {
        let grant = &self.state.lock().grant;
        (grant.key, grant.lsn, &grant.branch_name) == (other.key, other.lsn, &other.branch_name)
            && (&grant.password, grant.reingest_count) == (&other.password, other.reingest_count)
            && grant.allowed_addresses == other.allowed_addresses
    }

    fn has_tenant_of(&self, grant: &InstantGrant) -> bool {
        self.state.lock().grant.key.tenant == grant.key.tenant
    }

    fn get_server(&self) -> Option<Arc<SnapshotServer>> {
        self.server.borrow().clone()?.ok()
    }

    fn extend_grant(&self, grant: InstantGrant, granted_at: Instant) {
        let mut state = self.state.lock();
        if (grant.time, granted_at) >= (state.grant.time, state.granted_at) {
            (state.grant, state.granted_at) = (grant, granted_at);
        }
    }

    fn is_unused_for(&self, duration: Duration) -> bool {
        let state = self.state.lock();
        let has_clients = self.get_server().is_some_and(|server| {
            let activity = server.channel.get_activity();
            activity.client_count > 0 || activity.time_since_disconnect < duration
        });
        let may_have_login = (state.last_guard_end).is_some_and(|it| it.elapsed() < LOGIN_DURATION);
        state.guard_count == 0 && !has_clients && !may_have_login
    }

    async fn run_server(self: &Arc<Self>, host: &Arc<Host>, spec: &ComputeSpec) -> rpc::Result<()> {
        let lsn = self.state.lock().grant.lsn;
        let server =
            Arc::new(SnapshotServer::start_standby(host, spec, lsn, Access::ReadOnly).await?);
        self.server.send_replace(Some(Ok(server.clone())));
        let is_over = || {
            let state = self.state.lock();
            let has_expired = state.granted_at.elapsed() >= state.grant.duration;
            drop(state);
            has_expired || self.is_unused_for(IDLE_TIMEOUT)
        };
        let wait_for_end = async {
            loop {
                sleep(POLL_INTERVAL).await;
                if host.snapshots.instants.remove_if(self, is_over) {
                    return;
                }
            }
        };
        tokio::select! {
            () = wait_for_end => {}
            () = server.output.wait_until_closed() => {}
            () = host.node.shutdown.cancelled() => {}
            never = self.renew_grant(host, &spec.tenant_name) => match never {},
        }
        Ok(())
    }

    /// While no controller answers, the last grant stands.
    async fn renew_grant(&self, host: &Host, tenant_name: &str) -> std::convert::Infallible {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let request = RenewInstant {
                tenant_name: tenant_name.to_owned(),
                grant: self.state.lock().grant.clone(),
            };
            let requested_at = Instant::now();
            if let Ok(duration) = host.node.directory.call_controller(&request).await {
                let mut grant = request.grant;
                grant.duration = duration;
                self.extend_grant(grant, requested_at);
            }
        }
    }
}
