//! Bounds the bytes that all readers of a process have fetched and not yet consumed.

use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

/// A consumer that holds WAL can wait for another reader: that of an ancestor, or of a repair. The
/// budget therefore grows by one reservation after this time, until half of it is free again.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct ReadBudget {
    byte_count: usize,
    permits: Arc<Semaphore>,
    /// The permits that were added after `STALL_TIMEOUT`. The first waiter holds the lock.
    added_bytes: Arc<Mutex<usize>>,
}

/// A share of a [`ReadBudget`], which is returned when the last clone is dropped.
#[derive(Clone, Default)]
pub struct ReadReservation(Option<Arc<OwnedSemaphorePermit>>);

struct ReservedWal {
    wal: Bytes,
    _permit: Arc<OwnedSemaphorePermit>,
}

impl ReadBudget {
    pub fn new(byte_count: u64) -> Self {
        let byte_count = byte_count.min(u32::MAX.into()) as usize;
        Self {
            byte_count,
            permits: Arc::new(Semaphore::new(byte_count)),
            added_bytes: Arc::default(),
        }
    }

    /// Reserves memory without which a reader cannot continue, in arrival order. Cancel-safe.
    pub async fn reserve_bytes(&self, byte_count: u64) -> ReadReservation {
        let byte_count = self.byte_count.min(byte_count as usize);
        let mut added_bytes = self.added_bytes.lock().await;
        self.remove_added_permits(&mut added_bytes);
        loop {
            let acquire = self.permits.clone().acquire_many_owned(byte_count as u32);
            if let Ok(permit) = tokio::time::timeout(STALL_TIMEOUT, acquire).await {
                return ReadReservation(permit.ok().map(Arc::new));
            }
            self.permits.add_permits(byte_count);
            *added_bytes += byte_count;
        }
    }

    /// Reserves memory for a prefetch, if a quarter of the budget stays free for `reserve_bytes`.
    pub(crate) fn try_reserve_prefetch(&self, byte_count: u64) -> Option<ReadReservation> {
        self.remove_added_permits(&mut *self.added_bytes.try_lock().ok()?);
        if self.permits.available_permits() < byte_count as usize + self.byte_count / 4 {
            return None;
        }
        let permit = self
            .permits
            .clone()
            .try_acquire_many_owned(byte_count as u32);
        Some(ReadReservation(Some(Arc::new(permit.ok()?))))
    }

    fn remove_added_permits(&self, added_bytes: &mut usize) {
        let surplus = self
            .permits
            .available_permits()
            .saturating_sub(self.byte_count / 2);
        *added_bytes -= self.permits.forget_permits(surplus.min(*added_bytes));
    }
}

impl ReadReservation {
    /// Returns `wal` as a buffer that holds the reservation until its last slice is dropped.
    pub fn attach_to(&self, wal: Bytes) -> Bytes {
        match self.0.clone() {
            Some(_permit) => Bytes::from_owner(ReservedWal { wal, _permit }),
            None => wal,
        }
    }
}

impl AsRef<[u8]> for ReservedWal {
    fn as_ref(&self) -> &[u8] {
        &self.wal
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test]
    async fn prefetch_leaves_a_quarter_and_wal_holds_its_reservation() {
        let budget = ReadBudget::new(100);
        let reservation = budget.try_reserve_prefetch(75).unwrap();
        let wal = reservation.attach_to(Bytes::from_static(b"wal")).slice(1..);
        drop(reservation);
        assert!(budget.try_reserve_prefetch(1).is_none());
        assert!(budget.reserve_bytes(25).now_or_never().is_some());
        assert!(budget.reserve_bytes(26).now_or_never().is_none());
        drop(wal);
        assert!(budget.reserve_bytes(1000).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_consumer_grows_the_budget_by_one_reservation_until_it_continues() {
        let budget = ReadBudget::new(100);
        let stalled = budget.reserve_bytes(100).await;
        let reads = (0..10).map(|_| budget.reserve_bytes(20).map(drop));
        futures::future::join_all(reads).await;
        assert_eq!(budget.permits.available_permits(), 20);
        drop(stalled);
        drop(budget.try_reserve_prefetch(1));
        assert_eq!(budget.permits.available_permits(), 100);
    }
}
