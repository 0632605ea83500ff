//! Limits how many computes start at once.
//!
//! A start takes about 0.1 s of CPU time. A burst of restores would take every core from the computes
//! that are committing, and the wakes after another host's failure would keep this one from answering pings.

use std::{num::NonZeroUsize, time::Duration};
use tasks::KeyedSemaphore;
use tokio::sync::{Mutex, watch};
use tokio_util::task::AbortOnDropHandle;
use types::TenantId;

const CORES_PER_COPY_START: usize = 8;
const START_COUNT_MIN: usize = 2;
/// A start that takes longer is waiting for storage, and must not hold up the others.
const PERMIT_DURATION: Duration = Duration::from_millis(250);

pub struct StartLimit {
    fixed_count: Option<NonZeroUsize>,
    cores_per_start: usize,
    /// One start of each tenant is in `queue`, so tenants take turns.
    tenant_turns: KeyedSemaphore<TenantId>,
    /// Held by the next start in line.
    queue: Mutex<()>,
    permit_count: watch::Sender<usize>,
}

struct Permit(watch::Sender<usize>);

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl StartLimit {
    pub fn for_copies(fixed_count: Option<NonZeroUsize>) -> Self {
        Self {
            fixed_count,
            cores_per_start: CORES_PER_COPY_START,
            tenant_turns: KeyedSemaphore::new(1),
            queue: Mutex::default(),
            permit_count: watch::Sender::default(),
        }
    }

    /// Their clients are waiting in an outage, so wakes may use every core.
    pub fn for_wakes() -> Self {
        Self {
            cores_per_start: 1,
            ..Self::for_copies(None)
        }
    }

    /// A container's cores can change while the host runs.
    fn compute_limit(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let default_count = (core_count / self.cores_per_start).max(START_COUNT_MIN);
        self.fixed_count.map_or(default_count, usize::from)
    }

    /// The permit lasts until the result is dropped, or for `PERMIT_DURATION`.
    pub async fn acquire_permit(&self, tenant: TenantId) -> AbortOnDropHandle<()> {
        let _tenant_turn = self.tenant_turns.acquire_permit(tenant).await;
        let (_turn, limit) = (self.queue.lock().await, self.compute_limit());
        let mut counts = self.permit_count.subscribe();
        // `self` holds the sender, so the channel stays open.
        let _ = counts.wait_for(|count| *count < limit).await;
        self.permit_count.send_modify(|count| *count += 1);
        let permit = Permit(self.permit_count.clone());
        AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::time::sleep(PERMIT_DURATION).await;
            drop(permit);
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use tokio::time::Instant;

    #[tokio::test]
    async fn start_waits_until_another_ends_or_is_overdue() {
        let (limit, start) = (StartLimit::for_copies(NonZeroUsize::new(2)), Instant::now());
        let (first, _second) = (
            limit.acquire_permit(TenantId(1)).await,
            limit.acquire_permit(TenantId(1)).await,
        );
        drop(first);
        tokio::task::yield_now().await;
        let _third = limit.acquire_permit(TenantId(1)).now_or_never().unwrap();
        let _fourth = limit.acquire_permit(TenantId(1)).await;
        assert!(start.elapsed() >= PERMIT_DURATION);
    }

    #[tokio::test]
    async fn tenant_waits_for_one_start_of_another_tenants_backlog() {
        let limit = StartLimit::for_copies(NonZeroUsize::new(1));
        let (first, order) = (
            limit.acquire_permit(TenantId(1)).await,
            Mutex::new(Vec::new()),
        );
        let starts = [1, 1, 1, 2].map(async |id| {
            let _permit = limit.acquire_permit(TenantId(id)).await;
            order.lock().await.push(id);
        });
        futures::join!(futures::future::join_all(starts), async { drop(first) });
        assert_eq!(order.into_inner(), [1, 2, 1, 1]);
    }
}
