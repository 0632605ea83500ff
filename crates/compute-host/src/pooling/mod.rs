//! The pooled URL: lends a backend to a client for one transaction at a time, and moves its session with it.
//!
//! Each role of a branch has its own pool, which outlives the compute's runs. `pool_protocol` describes the move.
//!
//! **Invariant:** a pool knows one verifier for its whole life. A client reaches it, and it opens a
//! backend, only while that verifier is the role's current one.

mod attachment;
mod backend;
mod connector;
mod login;
mod pool;
mod relay;
mod roles;
mod scheduler;
mod scram;
mod session;
mod wire;

use crate::{compute::ComputeGuard, host::Host};
use connector::Connector;
use login::Login;
use parking_lot::Mutex;
use pool::Pool;
use pool_protocol::MessageReader;
use relay::{CancelTarget, Relay};
use roles::{RoleReader, RoleVerifier};
use rpc::{Stream, ingress::CancelQuery};
use rustix::process::{Resource, getrlimit};
use session::{Session, ValueStore};
use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::sync::Semaphore;
use types::{BranchKey, ComputeSpec};
use wire::ErrorBody;

const BRANCH_POOL_COUNT_MAX: usize = 32;
const POOL_CLIENT_COUNT_MAX: usize = 10_000;
/// The rest of the host's descriptors stay available to its computes and to the pools' backends.
const DESCRIPTOR_PERCENT_MAX: u64 = 75;
/// PostgreSQL's default.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(60);
/// A transaction that stays open for longer is aborted by a clean stop.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(3);
/// The length and the request code precede the key.
const CANCEL_KEY_OFFSET: usize = 8;
/// Linux has no such process ID, so a client's ID names no backend.
const CLIENT_PROCESS_IDS: std::ops::Range<u64> = 1 << 30..1 << 31;

#[derive(Clone, PartialEq, Eq)]
struct PoolKey {
    branch: BranchKey,
    /// The name in the clients' URL, which a promotion gives to another branch.
    branch_name: String,
    role: String,
    verifier: RoleVerifier,
}

#[derive(Default)]
struct BranchPools {
    roles: Weak<RoleReader>,
    values: Arc<ValueStore>,
    pools: Vec<Weak<Pool>>,
}

pub struct Poolers {
    client_permits: Semaphore,
    branches: Mutex<HashMap<BranchKey, BranchPools>>,
    /// By the client's ID, which is the body of its `BackendKeyData`.
    cancel_targets: Mutex<HashMap<u64, Arc<CancelTarget>>>,
}

impl Default for Poolers {
    fn default() -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile)
            .current
            .unwrap_or(u32::MAX.into());
        let client_count = descriptor_limit / 100 * DESCRIPTOR_PERCENT_MAX;
        Self {
            client_permits: Semaphore::new(client_count as usize),
            branches: Mutex::default(),
            cancel_targets: Mutex::default(),
        }
    }
}

/// The pools hold new transactions until this is dropped.
pub struct Pause(Vec<Arc<Pool>>);

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.iter().for_each(|pool| pool.set_paused(false));
    }
}

struct CancelRegistration<'a>(&'a Poolers, u64);

impl Drop for CancelRegistration<'_> {
    fn drop(&mut self) {
        self.0.cancel_targets.lock().remove(&self.1);
    }
}

impl Poolers {
    fn get_role_reader(&self, key: BranchKey) -> Arc<RoleReader> {
        let mut branches = self.branches.lock();
        if let Some(reader) = branches.get(&key).and_then(|it| it.roles.upgrade()) {
            return reader;
        }
        branches.retain(|_, branch| branch.roles.strong_count() > 0);
        let reader = Arc::default();
        branches.entry(key).or_default().roles = Arc::downgrade(&reader);
        reader
    }

    /// Returns `None` at the branch's limit.
    fn get_or_start_pool(&self, connector: Connector) -> Option<Arc<Pool>> {
        let mut branches = self.branches.lock();
        let BranchPools { pools, values, .. } = branches.entry(connector.key.branch).or_default();
        pools.retain(|pool| {
            pool.upgrade()
                .is_some_and(|pool| !pool.ended.is_cancelled())
        });
        let existing =
            (pools.iter().filter_map(Weak::upgrade)).find(|it| it.connector.key == connector.key);
        if existing.is_some() || pools.len() >= BRANCH_POOL_COUNT_MAX {
            return existing;
        }
        let pool = Pool::start(connector, values.clone());
        pools.push(Arc::downgrade(&pool));
        Some(pool)
    }

    fn list_pools(&self, is_selected: impl Fn(BranchKey) -> bool) -> Vec<Arc<Pool>> {
        let branches = self.branches.lock();
        let selected = branches.iter().filter(|(key, _)| is_selected(**key));
        let pools = selected.flat_map(|(_, branch)| &branch.pools);
        pools.filter_map(Weak::upgrade).collect()
    }

    /// Returns once the pools of branch `key` have closed their backends, each between two transactions.
    pub async fn pause_pools(&self, key: BranchKey) -> Pause {
        let pause = Pause(self.list_pools(|it| it == key));
        let wait_for_pools = futures::future::join_all(pause.0.iter().map(async |pool| {
            pool.set_paused(true);
            let mut counts = pool.connector.backend_count.subscribe();
            let wait = counts.wait_for(|count| *count == 0);
            pool.ended.run_until_cancelled(wait).await;
        }));
        let _ = tokio::time::timeout(PAUSE_TIMEOUT, wait_for_pools).await;
        pause
    }

    pub fn end_pools(&self, is_selected: impl Fn(BranchKey) -> bool) {
        for pool in self.list_pools(is_selected) {
            pool.ended.cancel();
        }
    }
}

/// Returns `None` unless `request` has the key of a pooled client.
pub async fn cancel_query(host: &Arc<Host>, request: &CancelQuery) -> Option<rpc::Result<()>> {
    let (header, key) = request.packet.split_at_checked(CANCEL_KEY_OFFSET)?;
    let client_id = u64::from_be_bytes(key.try_into().ok()?);
    let target = host.poolers.cancel_targets.lock().get(&client_id)?.clone();
    let (host, header) = (host.clone(), header.to_vec());
    // The lock must outlast a caller that stops waiting.
    let forward = tokio::spawn(async move {
        let backend_key = target.backend_key.lock().await;
        let Some((key, pid)) = backend_key
            .as_ref()
            .and_then(|key| Some((key, key.first_chunk()?)))
        else {
            target.waiting_request.notify_waiters();
            return Ok(());
        };
        let request = CancelQuery {
            backend_pid: u32::from_be_bytes(*pid),
            packet: [&header[..], key].concat().into(),
        };
        crate::ingress::cancel_backend_query(&host, request).await
    });
    forward.await.ok()
}

/// What the host knows of a client before it has authenticated.
struct Candidate {
    login: Login,
    address: SocketAddr,
    key: PoolKey,
    spec: Arc<ComputeSpec>,
    roles: Arc<RoleReader>,
}

/// Serves the client until it disconnects. Returns the arguments if PostgreSQL itself must refuse the
/// login, so that an unknown role gets the same answer as a wrong password.
pub async fn serve_client(
    host: &Arc<Host>,
    guard: ComputeGuard,
    branch_name: String,
    mut client: Stream,
    address: SocketAddr,
    startup: &[u8],
) -> anyhow::Result<Option<(ComputeGuard, Stream)>> {
    let Some(login) = Login::from_startup(startup) else {
        return Ok(Some((guard, client)));
    };
    let refuse = async |mut client, sqlstate, message: &str| {
        relay::close_client(&mut client, Some(ErrorBody::new_fatal(sqlstate, message))).await?;
        Ok(None)
    };
    if login.is_replication {
        return refuse(
            client,
            "08004",
            "replication needs the URL without --pooled",
        )
        .await;
    }
    let Ok(_permit) = host.poolers.client_permits.try_acquire() else {
        let message = "the compute host's limit of open files allows no more pooled clients";
        return refuse(client, "53300", message).await;
    };
    let branch = guard.get_status().key;
    let roles = host.poolers.get_role_reader(branch);
    let verifier = roles.read_verifier(&guard, &login.role, Some(&login.database));
    let verifier = match verifier.await {
        Ok(Some(verifier)) => verifier,
        Ok(None) => return Ok(Some((guard, client))),
        Err(error) => {
            return refuse(
                client,
                "57P03",
                &format!("cannot read the role; retry: {error}"),
            )
            .await;
        }
    };
    let candidate = Candidate {
        key: PoolKey {
            branch,
            branch_name,
            role: login.role.clone(),
            verifier,
        },
        login,
        address,
        spec: guard.get_compute().get_spec(),
        roles,
    };
    drop(guard);
    let result = serve_candidate(host, candidate, &mut client).await;
    relay::close_client(&mut client, result.err()).await?;
    Ok(None)
}

async fn serve_candidate(
    host: &Arc<Host>,
    candidate: Candidate,
    stream: &mut Stream,
) -> Result<(), ErrorBody> {
    let Candidate {
        login,
        address,
        key,
        spec,
        roles,
    } = candidate;
    let mut reader = MessageReader::default();
    let authenticate = login.authenticate_client(stream, &mut reader, &key.verifier.text);
    let Ok(client_key) = tokio::time::timeout(AUTHENTICATION_TIMEOUT, authenticate).await else {
        return Ok(());
    };
    let connector = Connector::new(host.clone(), key, client_key?, spec, roles);
    let Some(pool) = host.poolers.get_or_start_pool(connector) else {
        let message = format!("{BRANCH_POOL_COUNT_MAX} roles already use this branch's pooled URL");
        return Err(ErrorBody::new_fatal("53300", &message));
    };
    let _address_registration = pool.connector.register_address(address.ip());
    if pool.connector.count_clients() > POOL_CLIENT_COUNT_MAX {
        let message = format!("the role already has {POOL_CLIENT_COUNT_MAX} pooled clients");
        return Err(ErrorBody::new_fatal("53300", &message));
    }
    let id = rand::random_range(CLIENT_PROCESS_IDS) << 32 | u64::from(rand::random::<u32>());
    let cancel_target = Arc::<CancelTarget>::default();
    host.poolers
        .cancel_targets
        .lock()
        .insert(id, cancel_target.clone());
    let _cancel_registration = CancelRegistration(&host.poolers, id);
    let relay = Relay {
        pool: &pool,
        client: scheduler::Client {
            id,
            database: login.database.into(),
        },
        address,
        stream,
        reader,
        session: Session::new(pool.values.clone(), login.parameters),
        cancel_target: &cancel_target,
    };
    let cancel_key = id.to_be_bytes();
    (pool
        .ended
        .run_until_cancelled(relay.serve_session(&cancel_key))
        .await)
        .unwrap_or(Ok(()))
}
