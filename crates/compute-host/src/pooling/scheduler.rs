//! Which waiting client gets which backend of a pool. No I/O.
//!
//! A slot is the right to one backend. **Invariant:** every slot is in the idle list, or is lent by a grant.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

/// A pool that may grow leaves a backend to its last client for this long. That keeps the client's
/// plans, and its `lastval`.
const RESERVATION_DURATION: Duration = Duration::from_millis(100);
/// For a backend whose last client has left. `DROP DATABASE` waits 5 s for it.
const UNOWNED_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Client {
    pub id: u64,
    pub database: Arc<str>,
}

struct Idle<B> {
    backend: B,
    database: Arc<str>,
    /// `None` once the last client has left.
    owner_id: Option<u64>,
    release_time: Instant,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Grant<B> {
    Backend(B),
    /// The client closes the slot's backend, if there is one, and opens its own.
    Slot(Option<B>),
}

pub struct Scheduler<B, W> {
    pub capacity: usize,
    /// While the compute has no free connection, the pool does not grow.
    pub is_compute_full: bool,
    pub is_paused: bool,
    slot_count: usize,
    /// In the order of release.
    idle: Vec<Idle<B>>,
    waiters: VecDeque<(Client, W)>,
    /// The grants to later waiters since the first one became first.
    bypass_count: usize,
}

impl<B, W> Scheduler<B, W> {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            is_compute_full: false,
            is_paused: false,
            slot_count: 0,
            idle: Vec::new(),
            waiters: VecDeque::new(),
            bypass_count: 0,
        }
    }

    pub fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    pub fn get_first_waiter(&self) -> Option<&W> {
        self.waiters.front().map(|(_, waiter)| waiter)
    }

    pub fn add_waiter(&mut self, client: Client, waiter: W) {
        self.waiters.push_back((client, waiter));
    }

    pub fn remove_waiters(&mut self, is_removed: impl Fn(&W) -> bool) {
        self.waiters.retain(|(_, waiter)| !is_removed(waiter));
    }

    pub fn remove_owner(&mut self, client_id: u64) {
        for idle in &mut self.idle {
            idle.owner_id.take_if(|id| *id == client_id);
        }
    }

    /// For a backend that is no longer pinned. Returns false if the pool is full.
    pub fn add_slot(&mut self) -> bool {
        let has_room = self.slot_count < self.capacity;
        self.slot_count += usize::from(has_room);
        has_room
    }

    pub fn remove_slot(&mut self) {
        self.slot_count -= 1;
    }

    /// Returns the backend, with its slot, if it must close.
    pub fn release_backend(&mut self, backend: B, client: &Client, now: Instant) -> Option<B> {
        if self.is_paused || self.slot_count > self.capacity {
            return Some(backend);
        }
        self.idle.push(Idle {
            backend,
            database: client.database.clone(),
            owner_id: Some(client.id),
            release_time: now,
        });
        None
    }

    /// Returns the backends that must close, with their slots.
    pub fn take_expired(&mut self, now: Instant, timeout: Duration) -> Vec<B> {
        let expired = self.idle.extract_if(.., |idle| {
            let duration = now.saturating_duration_since(idle.release_time);
            self.is_paused
                || duration >= timeout
                || idle.owner_id.is_none() && duration >= UNOWNED_TIMEOUT
        });
        expired.map(|idle| idle.backend).collect()
    }

    /// Prefers the client's last backend, and then the latest that is not reserved, so that others expire.
    fn find_idle(&self, client: &Client, may_grow: bool, now: Instant) -> Option<usize> {
        let entries = self.idle.iter().enumerate();
        let mut candidates = entries.filter(|(_, idle)| idle.database == client.database);
        let is_reserved = |idle: &Idle<B>| {
            idle.owner_id.is_some() && now < idle.release_time + RESERVATION_DURATION
        };
        (candidates
            .clone()
            .rfind(|(_, it)| it.owner_id == Some(client.id)))
        .or_else(|| candidates.clone().rfind(|(_, it)| !is_reserved(it)))
        .or_else(|| candidates.next().filter(|_| !may_grow))
        .map(|(index, _)| index)
    }

    /// Serves the waiters in order. Starting a backend is slow, so one of another database goes to a later
    /// waiter, until a whole pool of backends has bypassed the first.
    pub fn take_grant(&mut self, now: Instant) -> Option<(W, Grant<B>)> {
        let (first, _) = self.waiters.front().filter(|_| !self.is_paused)?;
        let may_grow = self.slot_count < self.capacity && !self.is_compute_full;
        let grant = if let Some(index) = self.find_idle(first, may_grow, now) {
            Grant::Backend(self.idle.remove(index).backend)
        } else if may_grow {
            self.slot_count += 1;
            Grant::Slot(None)
        } else {
            let database = &self.idle.first()?.database;
            let index = (self.waiters.iter()).position(|(it, _)| it.database == *database);
            let backend = self.idle.remove(0).backend;
            if let Some(index) = index.filter(|_| self.bypass_count < self.capacity) {
                self.bypass_count += 1;
                return Some((self.waiters.remove(index)?.1, Grant::Backend(backend)));
            }
            Grant::Slot(Some(backend))
        };
        self.bypass_count = 0;
        Some((self.waiters.pop_front()?.1, grant))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type TestScheduler = Scheduler<&'static str, u64>;

    fn create_client(id: u64, database: &str) -> Client {
        let database = database.into();
        Client { id, database }
    }

    fn request_backend(
        pool: &mut TestScheduler,
        id: u64,
        now: Instant,
    ) -> Option<Grant<&'static str>> {
        pool.add_waiter(create_client(id, "app"), id);
        pool.take_grant(now).map(|(_, grant)| grant)
    }

    #[test]
    fn client_keeps_its_backend_while_the_pool_can_grow() {
        let (mut pool, now) = (TestScheduler::new(2), Instant::now());
        assert_eq!(request_backend(&mut pool, 1, now), Some(Grant::Slot(None)));
        pool.release_backend("first", &create_client(1, "app"), now);
        assert_eq!(request_backend(&mut pool, 2, now), Some(Grant::Slot(None)));
        pool.release_backend("second", &create_client(2, "app"), now);
        assert_eq!(
            request_backend(&mut pool, 2, now),
            Some(Grant::Backend("second"))
        );
        assert_eq!(
            request_backend(&mut pool, 3, now),
            Some(Grant::Backend("first"))
        );
        assert_eq!(request_backend(&mut pool, 4, now), None);
    }

    #[test]
    fn client_of_another_database_is_bypassed_by_at_most_one_pool() {
        let (mut pool, now) = (TestScheduler::new(3), Instant::now());
        while pool.add_slot() {}
        pool.add_waiter(create_client(0, "billing"), 0);
        let grants = Vec::from_iter((1..=4).map(|id| {
            pool.add_waiter(create_client(id, "app"), id);
            pool.release_backend("app", &create_client(9, "app"), now);
            pool.take_grant(now).unwrap()
        }));
        assert_eq!(grants[2], (3, Grant::Backend("app")));
        assert_eq!(grants[3], (0, Grant::Slot(Some("app"))));
    }

    #[test]
    fn backend_expires_sooner_without_its_client_and_at_once_in_a_pause() {
        let (mut pool, now, timeout) = (TestScheduler::new(2), Instant::now(), 2 * UNOWNED_TIMEOUT);
        while pool.add_slot() {}
        pool.release_backend("first", &create_client(1, "app"), now);
        pool.release_backend("second", &create_client(2, "app"), now);
        pool.remove_owner(2);
        assert_eq!(
            pool.take_expired(now + UNOWNED_TIMEOUT, timeout),
            ["second"]
        );
        pool.is_paused = true;
        assert_eq!(request_backend(&mut pool, 1, now), None);
        assert_eq!(pool.take_expired(now, timeout), ["first"]);
    }
}
