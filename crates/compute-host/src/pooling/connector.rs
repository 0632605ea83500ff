//! Opens a pool's backends, in whichever run of the branch's compute is current.

use super::{
    PoolKey,
    backend::{Backend, Registration},
    roles::RoleReader,
    scram,
    wire::ErrorBody,
};
use crate::{compute::ComputeGuard, host::Host, options::Limits};
use parking_lot::Mutex;
use rpc::{
    ErrorKind,
    controller::{BranchSelector, GetComputeSpec},
};
use std::{
    collections::HashMap,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::watch;
use types::{ComputeSpec, Term};

const WAKE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Of a compute that stops.
const TRANSIENT_SQLSTATES: [&str; 3] = ["57P01", "57P02", "57P03"];

pub enum OpenError {
    /// PostgreSQL's error concerns this client only.
    Refused(ErrorBody),
    /// The pool must end.
    Unavailable(anyhow::Error),
}

pub struct Connector {
    host: Arc<Host>,
    pub key: PoolKey,
    client_key: scram::Key,
    /// Of the compute that the last backend reached.
    spec: Mutex<Arc<ComputeSpec>>,
    roles: Arc<RoleReader>,
    /// The number of connected clients from each address.
    client_counts: Mutex<HashMap<IpAddr, usize>>,
    /// The last run of the compute that allowed all of those addresses.
    allowing_term: Mutex<Option<Term>>,
    /// Omits pinned backends.
    pub backend_count: watch::Sender<usize>,
}

/// Counts a client until it is dropped.
pub struct AddressRegistration<'a>(&'a Connector, IpAddr);

impl Drop for AddressRegistration<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.client_counts.lock();
        if let Some(count @ 2..) = counts.remove(&self.1) {
            counts.insert(self.1, count - 1);
        }
    }
}

impl Connector {
    pub fn new(
        host: Arc<Host>,
        key: PoolKey,
        client_key: scram::Key,
        spec: Arc<ComputeSpec>,
        roles: Arc<RoleReader>,
    ) -> Self {
        Self {
            host,
            key,
            client_key,
            spec: Mutex::new(spec),
            roles,
            client_counts: Mutex::default(),
            allowing_term: Mutex::default(),
            backend_count: watch::Sender::new(0),
        }
    }

    pub fn get_limits(&self) -> Limits {
        self.host.options.get_limits(&self.spec.lock().settings)
    }

    pub fn count_clients(&self) -> usize {
        self.client_counts.lock().values().sum()
    }

    pub fn register_address(&self, address: IpAddr) -> AddressRegistration<'_> {
        *self.client_counts.lock().entry(address).or_default() += 1;
        AddressRegistration(self, address)
    }

    /// As with a direct session, a client's address stays allowed until the compute's run ends.
    fn allows_clients(&self, guard: &ComputeGuard) -> bool {
        let (mut allowing_term, term) = (self.allowing_term.lock(), guard.get_status().term);
        let is_allowed =
            |address: &IpAddr| guard.get_compute().check_address(Some(*address)).is_ok();
        if *allowing_term != Some(term) && self.client_counts.lock().keys().all(is_allowed) {
            *allowing_term = Some(term);
        }
        *allowing_term == Some(term)
    }

    /// Wakes the compute if needed.
    pub async fn open_backend(&self, database: &str) -> Result<Backend, OpenError> {
        let deadline = Instant::now() + WAKE_TIMEOUT;
        loop {
            match self.try_open_backend(database).await {
                Ok(result) => return result,
                Err(error) if Instant::now() >= deadline => {
                    return Err(OpenError::Unavailable(error));
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }

    /// After the outer error, another attempt may succeed.
    async fn try_open_backend(&self, database: &str) -> anyhow::Result<Result<Backend, OpenError>> {
        let end_pool =
            |reason: &'static str| Ok(Err(OpenError::Unavailable(anyhow::anyhow!(reason))));
        let Some(guard) = self.acquire_compute().await? else {
            return end_pool("the branch has moved or is replaced");
        };
        if !self.allows_clients(&guard) {
            return end_pool("the allowed addresses have changed");
        }
        guard.record_client();
        let role = &self.key.role;
        if self.roles.read_verifier(&guard, role, None).await?.as_ref() != Some(&self.key.verifier)
        {
            return end_pool("the role's login has changed");
        }
        *self.spec.lock() = guard.get_compute().get_spec();
        let mut backend = Backend::connect(guard.get_socket_path(), role, database).await?;
        backend.registration = Some(Registration::new(&self.backend_count));
        match backend.log_in(&self.client_key).await? {
            Ok(()) => Ok(Ok(backend)),
            Err(error) if TRANSIENT_SQLSTATES.iter().any(|it| error.has_sqlstate(it)) => {
                anyhow::bail!("the compute accepts no connections")
            }
            Err(error) => Ok(Err(OpenError::Refused(error))),
        }
    }

    /// Finds the compute as a proxy does. Returns `None` if the name no longer leads to this branch and host.
    async fn acquire_compute(&self) -> rpc::Result<Option<ComputeGuard>> {
        let (host, cached) = (&self.host, ComputeSpec::clone(&self.spec.lock()));
        let running = host.find_compute(&cached).await;
        if let Ok(Some(guard)) = running {
            return Ok(Some(guard));
        }
        let request = GetComputeSpec {
            tenant_name: cached.tenant_name.clone(),
            branch: BranchSelector::Name(self.key.branch_name.clone()),
            failed_version: Some(cached.branch.catalog_version),
            client_address: None,
        };
        let spec = match host.node.directory.call_controller(&request).await {
            Ok(spec) => spec,
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
            Err(_) => cached,
        };
        if spec.branch.log.key != self.key.branch || spec.host.name != host.node.address.name {
            return Ok(None);
        }
        host.acquire_compute(spec).await.map(Some)
    }
}
