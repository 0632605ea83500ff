//! A semaphore for each key, which gives each tenant a share of a shared limit.

use parking_lot::Mutex;
use std::{collections::HashMap, hash::Hash, sync::Arc};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

type Semaphores<K> = Arc<Mutex<HashMap<K, Arc<Semaphore>>>>;

/// A key takes memory only while it has a permit or a waiter.
pub struct KeyedSemaphore<K> {
    semaphores: Semaphores<K>,
    permits_per_key: usize,
}

pub struct KeyedPermit<K: Eq + Hash> {
    semaphores: Semaphores<K>,
    key: K,
    /// `None` during the wait.
    permit: Option<OwnedSemaphorePermit>,
}

impl<K: Clone + Eq + Hash> KeyedSemaphore<K> {
    pub fn new(permits_per_key: usize) -> Self {
        Self {
            semaphores: Arc::default(),
            permits_per_key,
        }
    }

    fn register_key(&self, key: K) -> (KeyedPermit<K>, Arc<Semaphore>) {
        let mut semaphores = self.semaphores.lock();
        let entry = semaphores.entry(key.clone());
        let semaphore = entry.or_insert_with(|| Arc::new(Semaphore::new(self.permits_per_key)));
        let guard = KeyedPermit {
            semaphores: self.semaphores.clone(),
            key,
            permit: None,
        };
        (guard, semaphore.clone())
    }

    /// The waiters of one key are served in order.
    pub async fn acquire_permit(&self, key: K) -> KeyedPermit<K> {
        let (mut guard, semaphore) = self.register_key(key);
        let permit = semaphore.acquire_owned().await;
        guard.permit = Some(permit.expect("the semaphore must stay open"));
        guard
    }

    pub fn try_acquire_permit(&self, key: K) -> Option<KeyedPermit<K>> {
        let (mut guard, semaphore) = self.register_key(key);
        guard.permit = Some(semaphore.try_acquire_owned().ok()?);
        Some(guard)
    }
}

impl<K: Eq + Hash> Drop for KeyedPermit<K> {
    fn drop(&mut self) {
        self.permit = None;
        let mut semaphores = self.semaphores.lock();
        // Each permit and each waiter holds a reference.
        if (semaphores.get(&self.key)).is_some_and(|it| Arc::strong_count(it) == 1) {
            semaphores.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn key_waits_only_for_its_own_permits_and_leaves_no_entry() {
        let semaphore = KeyedSemaphore::new(1);
        let first = semaphore.try_acquire_permit("a").unwrap();
        assert!(semaphore.try_acquire_permit("a").is_none());
        assert!(semaphore.acquire_permit("b").now_or_never().is_some());
        let mut waiter = Box::pin(semaphore.acquire_permit("a"));
        assert!(waiter.as_mut().now_or_never().is_none());
        drop(first);
        assert!(semaphore.try_acquire_permit("a").is_none());
        drop(waiter);
        assert!(semaphore.semaphores.lock().is_empty());
    }
}
