//! The backends of one role, which its clients borrow.

use super::{
    backend::{Backend, Registration},
    connector::{Connector, OpenError},
    scheduler::{Client, Grant, Scheduler},
    session::ValueStore,
    wire::ErrorBody,
};
use crate::options::Limits;
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

/// Four roles can fill their pools, unless direct sessions use the connections.
const POOLS_PER_COMPUTE: u32 = 4;
const IDLE_TIMEOUT_MAX: Duration = Duration::from_secs(10);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
const TOO_MANY_CONNECTIONS: &str = "53300";

type PoolScheduler = Scheduler<Backend, oneshot::Sender<Lease>>;

/// Its clients and its idle backends keep it.
pub struct Pool {
    pub connector: Connector,
    pub values: Arc<ValueStore>,
    scheduler: Mutex<PoolScheduler>,
    /// Disconnects the clients.
    pub ended: CancellationToken,
}

/// Dropping it closes the backend, and then frees the slot.
pub struct Lease {
    pool: Arc<Pool>,
    backend: Option<Backend>,
    /// Whether `backend` is of the client's database.
    is_backend_matching: bool,
    has_slot: bool,
}

impl Drop for Lease {
    fn drop(&mut self) {
        if let Some(backend) = self.backend.take() {
            let has_slot = std::mem::take(&mut self.has_slot);
            let slot = Lease::new(&self.pool, None, has_slot);
            tokio::spawn(async move {
                backend.close().await;
                drop(slot);
            });
        } else if self.has_slot {
            self.pool.update_scheduler(Scheduler::remove_slot);
        }
    }
}

impl Lease {
    fn new(pool: &Arc<Pool>, backend: Option<Backend>, has_slot: bool) -> Self {
        Self {
            pool: pool.clone(),
            backend,
            is_backend_matching: true,
            has_slot,
        }
    }

    pub fn get_backend(&mut self) -> &mut Backend {
        self.backend
            .as_mut()
            .expect("a client's lease must have a backend")
    }

    /// The backend becomes one of the compute's ordinary sessions, so that other clients keep a whole pool.
    pub fn pin_backend(&mut self) {
        self.get_backend().registration = None;
        if std::mem::take(&mut self.has_slot) {
            self.pool.update_scheduler(Scheduler::remove_slot);
        }
    }

    /// The backend must be idle and reusable.
    pub fn release_backend(mut self, client: &Client) {
        let pool = self.pool.clone();
        pool.update_scheduler(|scheduler| {
            if !self.has_slot && scheduler.add_slot() {
                self.has_slot = true;
                self.get_backend().registration =
                    Some(Registration::new(&pool.connector.backend_count));
            }
            if let Some(backend) = self.backend.take_if(|_| self.has_slot) {
                self.backend = scheduler.release_backend(backend, client, Instant::now());
                self.has_slot = self.backend.is_some();
            }
        });
    }
}

fn compute_capacity(limits: &Limits) -> usize {
    (limits.max_connections / POOLS_PER_COMPUTE).max(1) as usize
}

impl Pool {
    pub fn start(connector: Connector, values: Arc<ValueStore>) -> Arc<Self> {
        let pool = Arc::new(Self {
            scheduler: Mutex::new(Scheduler::new(compute_capacity(&connector.get_limits()))),
            connector,
            values,
            ended: CancellationToken::new(),
        });
        tokio::spawn(pool.clone().maintain_pool());
        pool
    }

    /// Returns once the pool has neither a client nor a backend.
    async fn maintain_pool(self: Arc<Self>) {
        let (pool, mut _owner) = (Arc::downgrade(&self), Some(self));
        loop {
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            let Some(pool) = pool.upgrade() else { return };
            pool.close_expired_backends();
            let slot_count = pool.update_scheduler(|scheduler| {
                scheduler.remove_waiters(oneshot::Sender::is_closed);
                scheduler.is_compute_full = false;
                scheduler.get_slot_count()
            });
            _owner = (slot_count > 0).then_some(pool);
        }
    }

    fn close_expired_backends(self: &Arc<Self>) {
        let timeout = if self.ended.is_cancelled() {
            Duration::ZERO
        } else {
            self.connector
                .get_limits()
                .idle_timeout
                .min(IDLE_TIMEOUT_MAX)
        };
        let expired = self.scheduler.lock().take_expired(Instant::now(), timeout);
        for backend in expired {
            drop(Lease::new(self, Some(backend), true));
        }
    }

    /// Then serves the waiters that the update allows.
    fn update_scheduler<T>(self: &Arc<Self>, update: impl FnOnce(&mut PoolScheduler) -> T) -> T {
        let (mut scheduler, mut unclaimed) = (self.scheduler.lock(), Vec::new());
        let result = update(&mut scheduler);
        loop {
            if scheduler
                .get_first_waiter()
                .is_some_and(oneshot::Sender::is_closed)
            {
                scheduler.remove_waiters(oneshot::Sender::is_closed);
            }
            let Some((waiter, grant)) = scheduler.take_grant(Instant::now()) else {
                break;
            };
            let mut lease = Lease::new(self, None, true);
            (lease.backend, lease.is_backend_matching) = match grant {
                Grant::Backend(backend) => (Some(backend), true),
                Grant::Slot(backend) => (backend, false),
            };
            unclaimed.extend(waiter.send(lease).err());
        }
        // Dropping a lease takes the lock.
        drop(scheduler);
        result
    }

    /// While it is paused, the pool lends no backend, and closes each idle one.
    pub fn set_paused(self: &Arc<Self>, is_paused: bool) {
        self.update_scheduler(|scheduler| scheduler.is_paused = is_paused);
        self.close_expired_backends();
    }

    pub fn remove_client(&self, client: &Client) {
        self.scheduler.lock().remove_owner(client.id);
    }

    /// If the compute has no free connection, waits for one. A login waits only for the pool's own backends.
    pub async fn acquire_backend(
        self: &Arc<Self>,
        client: &Client,
        is_login: bool,
    ) -> Result<Lease, ErrorBody> {
        loop {
            let (sender, receiver) = oneshot::channel();
            self.update_scheduler(|scheduler| scheduler.add_waiter(client.clone(), sender));
            let mut lease = receiver
                .await
                .expect("the scheduler must keep an open waiter");
            if lease.is_backend_matching && lease.get_backend().is_usable() {
                return Ok(lease);
            }
            if let Some(backend) = lease.backend.take() {
                backend.close().await;
            }
            match self.connector.open_backend(&client.database).await {
                Ok(backend) => {
                    lease.backend = Some(backend);
                    let capacity = compute_capacity(&self.connector.get_limits());
                    let is_paused = self.update_scheduler(|scheduler| {
                        scheduler.capacity = capacity;
                        scheduler.is_paused
                    });
                    // The pause may have ended its wait before this backend was counted.
                    if !is_paused {
                        return Ok(lease);
                    }
                }
                Err(OpenError::Refused(error)) if error.has_sqlstate(TOO_MANY_CONNECTIONS) => {
                    let mut scheduler = self.scheduler.lock();
                    if is_login && scheduler.get_slot_count() == 1 {
                        return Err(error);
                    }
                    scheduler.is_compute_full = true;
                }
                Err(OpenError::Refused(error)) => return Err(error),
                Err(OpenError::Unavailable(error)) => {
                    tracing::info!(branch = %self.connector.key.branch, "a pool ends: {error:#}");
                    self.ended.cancel();
                    return Err(ErrorBody::new_fatal(
                        "57P01",
                        &format!("{error:#}; connect again"),
                    ));
                }
            }
        }
    }
}
