//! The pooled URL: PgBouncer in transaction mode, between a proxy's relay and the branch's compute.
//!
//! Each role of a branch has its own process, which exists only while it has clients, and outlives the compute's runs.
//!
//! **Invariant:** a process knows one verifier for its whole life. A client reaches it, and it gets a server
//! connection, only while that verifier is the role's current one.

mod clients;
mod configuration;
mod pooler;
mod roles;

use crate::{compute::ComputeGuard, host::Host};
use configuration::{Login, RESERVED_DATABASE};
use parking_lot::Mutex;
use pooler::Pooler;
use roles::RoleReader;
use rpc::{Stream, ingress::CancelQuery};
use rustix::process::{Resource, Signal, getrlimit};
use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::{OnceCell, Semaphore},
};
use types::BranchKey;

const BRANCH_POOL_COUNT_MAX: usize = 32;
/// The rest of the host's descriptors stay available to its computes.
const DESCRIPTOR_PERCENT_MAX: u64 = 90;
const DESCRIPTORS_PER_CLIENT: u64 = 2;
/// A pool stays for this long after a client, for applications that connect for each request.
const LINGER_DURATION: Duration = Duration::from_secs(10);
/// A transaction that stays open for longer is aborted by a clean stop.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(3);
/// The length and the request code precede the key.
const CANCEL_KEY_OFFSET: usize = 8;

type CancelKey = [u8; 8];

#[derive(Clone, PartialEq, Eq)]
struct PoolKey {
    branch: BranchKey,
    /// The name in the clients' URL, which a promotion gives to another branch.
    branch_name: String,
    role: String,
    verifier: String,
}

/// Its clients own it. Dropping it ends the process.
struct Pool {
    key: PoolKey,
    pooler: OnceCell<Arc<Pooler>>,
}

impl Drop for Pool {
    fn drop(&mut self) {
        if let Some(pooler) = self.pooler.get() {
            pooler.ended.cancel();
        }
    }
}

#[derive(Default)]
struct BranchPools {
    roles: Weak<RoleReader>,
    pools: Vec<Weak<Pool>>,
}

pub struct Poolers {
    client_permits: Semaphore,
    branches: Mutex<HashMap<BranchKey, BranchPools>>,
    by_cancel_key: Mutex<HashMap<CancelKey, Arc<Pooler>>>,
}

impl Default for Poolers {
    fn default() -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile)
            .current
            .unwrap_or(u32::MAX.into());
        let client_count = descriptor_limit / 100 * DESCRIPTOR_PERCENT_MAX / DESCRIPTORS_PER_CLIENT;
        Self {
            client_permits: Semaphore::new(client_count as usize),
            branches: Mutex::default(),
            by_cancel_key: Mutex::default(),
        }
    }
}

/// The pools hold new transactions until this is dropped.
pub struct Pause(Vec<Arc<Pooler>>);

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.iter().for_each(|it| it.send_signal(Signal::USR2));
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
    fn get_or_insert_pool(&self, key: PoolKey) -> Option<Arc<Pool>> {
        let mut branches = self.branches.lock();
        let pools = &mut branches.entry(key.branch).or_default().pools;
        let has_ended = |pool: &Pool| pool.pooler.get().is_some_and(|it| it.ended.is_cancelled());
        pools.retain(|pool| pool.upgrade().is_some_and(|pool| !has_ended(&pool)));
        let existing = pools
            .iter()
            .filter_map(Weak::upgrade)
            .find(|it| it.key == key);
        if existing.is_some() || pools.len() >= BRANCH_POOL_COUNT_MAX {
            return existing;
        }
        let pooler = OnceCell::new();
        let pool = Arc::new(Pool { key, pooler });
        pools.push(Arc::downgrade(&pool));
        Some(pool)
    }

    fn list_poolers(&self, is_selected: impl Fn(BranchKey) -> bool) -> Vec<Arc<Pooler>> {
        let branches = self.branches.lock();
        let selected = branches.iter().filter(|(key, _)| is_selected(**key));
        let pools = selected.flat_map(|(_, branch)| &branch.pools);
        Vec::from_iter(pools.filter_map(|pool| pool.upgrade()?.pooler.get().cloned()))
    }

    /// Returns once the pools of branch `key` have closed their server connections, each between two transactions.
    pub async fn pause_pools(&self, key: BranchKey) -> Pause {
        let pause = Pause(self.list_poolers(|it| it == key));
        let wait_for_pools = futures::future::join_all(pause.0.iter().map(async |pooler| {
            pooler.send_signal(Signal::USR1);
            let mut counts = pooler.backend_count.subscribe();
            let wait = counts.wait_for(|count| *count == 0);
            pooler.ended.run_until_cancelled(wait).await;
        }));
        let _ = tokio::time::timeout(PAUSE_TIMEOUT, wait_for_pools).await;
        pause
    }

    pub fn end_pools(&self, is_selected: impl Fn(BranchKey) -> bool) {
        for pooler in self.list_poolers(is_selected) {
            pooler.ended.cancel();
        }
    }

    /// Returns `None` unless `request` has the key of a pooled client.
    pub async fn cancel_query(&self, request: &CancelQuery) -> Option<std::io::Result<()>> {
        let key = request.packet.get(CANCEL_KEY_OFFSET..)?;
        let pooler = self.by_cancel_key.lock().get(key)?.clone();
        let forward = async {
            let mut socket = pooler.connect_client().await?;
            socket.write_all(&request.packet).await?;
            socket.read(&mut [0]).await.map(drop)
        };
        Some(forward.await)
    }
}

/// Serves the client until it disconnects. Returns the arguments if PostgreSQL itself must refuse the
/// login, so that an unknown role gets the same answer as a wrong password.
pub async fn serve_client(
    host: &Arc<Host>,
    guard: ComputeGuard,
    branch_name: String,
    client: Stream,
    client_address: IpAddr,
    startup: &[u8],
) -> anyhow::Result<Option<(ComputeGuard, Stream)>> {
    let Some(login) = Login::from_startup(startup) else {
        return Ok(Some((guard, client)));
    };
    let refuse = async |client, sqlstate, message: String| {
        clients::refuse_client(client, sqlstate, &message).await?;
        Ok(None)
    };
    if login.is_replication || login.database == RESERVED_DATABASE {
        let message = format!(
            "replication and a database named {RESERVED_DATABASE} need the URL without --pooled"
        );
        return refuse(client, "08004", message).await;
    }
    let Ok(permit) = host.poolers.client_permits.try_acquire() else {
        let message = "the compute host's limit of open files allows no more pooled clients";
        return refuse(client, "53300", message.to_owned()).await;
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
                format!("cannot read the role; retry: {error}"),
            )
            .await;
        }
    };
    let key = PoolKey {
        branch,
        branch_name,
        role: login.role,
        verifier,
    };
    let Some(pool) = host.poolers.get_or_insert_pool(key) else {
        let message = format!("{BRANCH_POOL_COUNT_MAX} roles already use this branch's pooled URL");
        return refuse(client, "53300", message).await;
    };
    let spec = guard.get_compute().get_spec();
    drop(guard);
    let start = || Pooler::start(host, pool.key.clone(), spec, roles.clone());
    let pooler = match pool.pooler.get_or_try_init(start).await {
        Ok(pooler) => pooler,
        Err(error) => {
            tracing::warn!("cannot start a pool: {error:#}");
            return refuse(client, "57P03", format!("cannot start the pool: {error:#}")).await;
        }
    };
    let registration = pooler.register_address(client_address);
    let relay = clients::relay_client(&host.poolers, pooler, client, startup);
    let result = pooler.ended.run_until_cancelled(relay).await;
    drop((permit, registration));
    let linger = tokio::time::sleep(LINGER_DURATION);
    pooler.ended.run_until_cancelled(linger).await;
    result.transpose()?;
    Ok(None)
}
