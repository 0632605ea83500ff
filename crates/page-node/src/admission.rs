//! Fair shares of page reads between tenants, and their rate limits.
//!
//! The runtime and the object client serve work in arrival order, so a tenant's share of both is
//! its share of the pages in flight. Each of `n` reading tenants may have `1/n` of a fixed number
//! in flight, and always one request, so within its share it waits for no other tenant. Small reads
//! are counted apart from bulk reads, and never queue behind a scan. Requests that are larger than
//! their tenant's share also take turns within one budget, which bounds their memory for any `n`.
//! Reads that wait for the object store can fill that budget, so a part of it is kept for reads that
//! only the caches serve.

use log_reader::{ReadBudget, ReadReservation};
use node::RecentTenants;
use parking_lot::Mutex;
use rpc::ErrorKind;
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use types::{BranchKey, PAGE_BYTES, RateSchedule, TenantId};

const SMALL_READ_PAGES_MAX: u64 = 16;
/// Cache-only reads get one in this many bytes of the budget for oversized reads.
const CACHE_ONLY_BUDGET_DIVISOR: u64 = 8;
/// A tenant may read this far ahead of its rate.
const READ_BURST: Duration = Duration::from_secs(1);
/// A read that would wait longer is refused at no charge, well before its caller's timeout.
const READ_DELAY_MAX: Duration = Duration::from_secs(5);
/// One in this many pages of a tenant's rate may be expedited, in total and for one branch.
const EXPEDITED_TENANT_DIVISOR: u64 = 2;
const EXPEDITED_BRANCH_DIVISOR: u64 = 8;
/// Past this many schedules, those without a reservation are forgotten.
const LIMITED_TENANTS_MAX: usize = 10_000;

pub(crate) struct Admission {
    pages_in_flight_max: u32,
    small_reads: Queues,
    bulk_reads: Queues,
    small_readers: Mutex<RecentTenants>,
    /// Holds only tenants with a rate limit.
    schedules: Mutex<HashMap<ScheduleKey, RateSchedule>>,
}

/// An expedited read is a small one that counts towards its tenant's rate, but does not wait for it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ScheduleKey {
    AllReads(TenantId),
    ExpeditedByTenant(TenantId),
    ExpeditedByBranch(BranchKey),
}

/// Holds a tenant only while one of its reads runs or waits.
struct Queues {
    tenants: Mutex<HashMap<TenantId, Queue>>,
    oversized_read_budget: ReadBudget,
    /// For oversized reads that find `oversized_read_budget` full.
    cache_only_budget: ReadBudget,
}

impl Queues {
    fn new(pages_in_flight_max: u32) -> Self {
        let byte_count = u64::from(pages_in_flight_max) * PAGE_BYTES as u64;
        let cache_only_bytes = byte_count / CACHE_ONLY_BUDGET_DIVISOR;
        Self {
            tenants: Mutex::default(),
            oversized_read_budget: ReadBudget::new(byte_count - cache_only_bytes),
            cache_only_budget: ReadBudget::new(cache_only_bytes),
        }
    }
}

struct Queue {
    permits: Arc<Semaphore>,
    read_count: usize,
}

pub(crate) struct ReadPermit<'a> {
    queues: &'a Queues,
    tenant: TenantId,
    _permit: Option<OwnedSemaphorePermit>,
    _reservation: ReadReservation,
    /// The size of the reservation, if it is from `cache_only_budget`.
    cache_only_bytes: Option<u64>,
}

impl Admission {
    pub fn new(pages_in_flight_max: u32) -> Self {
        Self {
            pages_in_flight_max,
            small_reads: Queues::new(pages_in_flight_max),
            bulk_reads: Queues::new(pages_in_flight_max),
            small_readers: Mutex::default(),
            schedules: Mutex::default(),
        }
    }

    pub fn record_small_reader(&self, tenant: TenantId) {
        let now = Instant::now().into_std();
        self.small_readers.lock().record_request(tenant, now);
    }

    pub fn list_small_readers(&self) -> Vec<TenantId> {
        Vec::from_iter(
            self.small_readers
                .lock()
                .iter_tenants(Instant::now().into_std()),
        )
    }

    /// Returns whether the read is large, and another tenant's small reads could wait behind it.
    pub fn may_delay_neighbour(&self, tenant: TenantId, page_count: u64) -> bool {
        page_count > SMALL_READ_PAGES_MAX
            && self
                .list_small_readers()
                .iter()
                .any(|other| *other != tenant)
    }

    /// Charges the tenant for a read of `branch`, and returns when it may start.
    pub fn schedule_read(
        &self,
        branch: BranchKey,
        page_count: u64,
        pages_per_second: u64,
    ) -> rpc::Result<Instant> {
        let (mut schedules, now) = (self.schedules.lock(), Instant::now().into_std());
        if schedules.len() > LIMITED_TENANTS_MAX {
            schedules.retain(|_, schedule| schedule.get_end_time() > now);
        }
        let get_delay = |key| {
            let end_time = schedules.get(&key).map_or(now, |it| it.get_end_time());
            (end_time - now).saturating_sub(READ_BURST)
        };
        let tenant = branch.tenant;
        let shares = [
            (ScheduleKey::AllReads(tenant), 1),
            (
                ScheduleKey::ExpeditedByTenant(tenant),
                EXPEDITED_TENANT_DIVISOR,
            ),
            (
                ScheduleKey::ExpeditedByBranch(branch),
                EXPEDITED_BRANCH_DIVISOR,
            ),
        ];
        let is_expedited = page_count <= SMALL_READ_PAGES_MAX
            && shares[1..].iter().all(|&(key, _)| get_delay(key).is_zero());
        let (delay, charged_shares) = if is_expedited {
            (Duration::ZERO, &shares[..])
        } else {
            (get_delay(shares[0].0), &shares[..1])
        };
        if delay > READ_DELAY_MAX {
            let message =
                format!("tenant {tenant} exceeds {pages_per_second} page reads per second");
            return Err(ErrorKind::LimitExceeded.with_message(message));
        }
        for &(key, divisor) in charged_shares {
            let schedule = schedules.entry(key).or_insert(RateSchedule::new(now));
            schedule.reserve_units(page_count * divisor, pages_per_second, now);
        }
        Ok((now + delay).into())
    }

    /// Waits until `tenant` may start a read of `page_count` pages, which must begin with
    /// [`ReadPermit::try_cached_read`]. Cancel-safe.
    pub async fn admit_read(&self, tenant: TenantId, page_count: u64) -> ReadPermit<'_> {
        let queues = if page_count <= SMALL_READ_PAGES_MAX {
            self.record_small_reader(tenant);
            &self.small_reads
        } else {
            &self.bulk_reads
        };
        let (permits, tenant_count) = {
            let mut tenants = queues.tenants.lock();
            let queue = tenants.entry(tenant).or_insert_with(|| Queue {
                permits: Arc::new(Semaphore::new(self.pages_in_flight_max as usize)),
                read_count: 0,
            });
            queue.read_count += 1;
            (queue.permits.clone(), tenants.len() as u64)
        };
        let mut read = ReadPermit {
            queues,
            tenant,
            _permit: None,
            _reservation: ReadReservation::default(),
            cache_only_bytes: None,
        };
        let cost = (page_count * tenant_count).min(self.pages_in_flight_max.into());
        read._permit = permits.acquire_many_owned(cost as u32).await.ok();
        if page_count * tenant_count > cost {
            let byte_count = page_count * PAGE_BYTES as u64;
            let reserve = queues.oversized_read_budget.reserve_bytes(byte_count);
            let reserve_cache_only = queues.cache_only_budget.reserve_bytes(byte_count);
            (read._reservation, read.cache_only_bytes) = tokio::select! {
                biased;
                reservation = reserve => (reservation, None),
                reservation = reserve_cache_only => (reservation, Some(byte_count)),
            };
        }
        read
    }
}

impl ReadPermit<'_> {
    /// Runs `read_cached`, which must not wait for the object store, if the permit allows nothing
    /// else. Returns its value, or else `None` once the permit allows any read.
    pub async fn try_cached_read<T, E, F>(&mut self, read_cached: impl FnOnce() -> F) -> Option<T>
    where
        F: Future<Output = Result<T, E>>,
    {
        let byte_count = self.cache_only_bytes.take()?;
        if let Ok(value) = read_cached().await {
            return Some(value);
        }
        drop(std::mem::take(&mut self._reservation));
        let budget = &self.queues.oversized_read_budget;
        self._reservation = budget.reserve_bytes(byte_count).await;
        None
    }
}

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        let mut tenants = self.queues.tenants.lock();
        if let Some(queue) = tenants.get_mut(&self.tenant) {
            queue.read_count -= 1;
            if queue.read_count == 0 {
                tenants.remove(&self.tenant);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use futures::future::{join_all, ready};
    use std::ops::Range;
    use tokio::task::unconstrained;

    const PAGES_IN_FLIGHT_MAX: u32 = 16_384;
    const BULK_PAGE_COUNT: u64 = 1024;

    /// Starts bulk reads until one would wait.
    fn fill_share(admission: &Admission, tenant: TenantId) -> Vec<ReadPermit<'_>> {
        std::iter::from_fn(|| admission.admit_read(tenant, BULK_PAGE_COUNT).now_or_never())
            .collect()
    }

    #[test]
    fn divides_the_pages_in_flight_between_the_reading_tenants() {
        let admission = Admission::new(PAGES_IN_FLIGHT_MAX);
        let first = fill_share(&admission, TenantId(1));
        assert_eq!(first.len(), 16);
        let second = fill_share(&admission, TenantId(2));
        assert_eq!(second.len(), 8);
        drop(first);
        assert_eq!(fill_share(&admission, TenantId(1)).len(), 8);
        drop(second);
        assert_eq!(fill_share(&admission, TenantId(1)).len(), 16);
        assert!(admission.bulk_reads.tenants.lock().is_empty());
    }

    fn build_key(tenant_id: u64, branch_id: u64) -> BranchKey {
        BranchKey {
            tenant: TenantId(tenant_id),
            branch: types::BranchId(branch_id),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn small_reads_pass_the_scan_of_another_branch_within_half_of_the_rate() {
        let admission = Admission::new(PAGES_IN_FLIGHT_MAX);
        let schedule = |id, page_count| {
            admission
                .schedule_read(build_key(1, id), page_count, 800)
                .ok()
        };
        while schedule(0, BULK_PAGE_COUNT).is_some() {}
        let count_immediate_reads = |id| {
            std::iter::from_fn(|| schedule(id, 1).filter(|time| *time == Instant::now())).count()
        };
        assert_eq!(
            [0, 1, 2, 3, 4, 5].map(count_immediate_reads),
            [101, 101, 101, 98, 0, 0]
        );
    }

    #[test]
    fn delays_reads_past_the_rate_and_refuses_a_long_queue() {
        let (admission, start) = (Admission::new(PAGES_IN_FLIGHT_MAX), Instant::now());
        let schedule = |id| admission.schedule_read(build_key(id, 0), 2000, 1000);
        let times: Vec<Instant> = std::iter::from_fn(|| schedule(1).ok()).collect();
        assert!((4..=5).contains(&times.len()), "{times:?}");
        assert!(times[3] - start >= Duration::from_secs(5));
        assert_eq!(schedule(1).unwrap_err().kind, ErrorKind::LimitExceeded);
        assert!(schedule(2).unwrap() <= Instant::now());
    }

    async fn start_read(admission: &Admission, id: u64, is_cached: bool) -> ReadPermit<'_> {
        let mut permit = admission.admit_read(TenantId(id), BULK_PAGE_COUNT).await;
        let read_cached = || ready(is_cached.then_some(()).ok_or(()));
        permit.try_cached_read(read_cached).await;
        permit
    }

    /// Returns the permits of the tenants among `ids` whose read starts without waiting.
    fn start_reads(admission: &Admission, ids: Range<u64>, is_cached: bool) -> Vec<ReadPermit<'_>> {
        ids.filter_map(|id| unconstrained(start_read(admission, id, is_cached)).now_or_never())
            .collect()
    }

    #[tokio::test(start_paused = true)]
    async fn bounds_the_reads_of_many_tenants_and_admits_one_beside_stalled_reads() {
        let admission = Admission::new(PAGES_IN_FLIGHT_MAX);
        let stalled_reads = start_reads(&admission, 0..100, false);
        assert_eq!(stalled_reads.len(), 30);
        start_read(&admission, 100, false).await;
    }

    #[tokio::test(start_paused = true)]
    async fn cached_reads_pass_stalled_and_queued_reads_within_the_memory_bound() {
        let admission = Admission::new(PAGES_IN_FLIGHT_MAX);
        let stalled_reads = start_reads(&admission, 0..100, false);
        let queued_reads = (100..110).map(|id| start_read(&admission, id, false));
        let mut queued_reads = unconstrained(join_all(queued_reads));
        assert!((&mut queued_reads).now_or_never().is_none());
        for _ in 0..3 {
            let cached_reads = start_reads(&admission, 200..300, true);
            assert_eq!((stalled_reads.len(), cached_reads.len()), (30, 2));
        }
    }

    #[test]
    fn admits_one_read_of_each_tenant_and_small_reads_during_a_scan() {
        let admission = Admission::new(PAGES_IN_FLIGHT_MAX);
        let shares = (0..16).map(|id| fill_share(&admission, TenantId(id)));
        let shares: Vec<_> = shares.collect();
        assert!(shares.iter().all(|share| !share.is_empty()));
        assert!(
            admission
                .admit_read(TenantId(0), 1)
                .now_or_never()
                .is_some()
        );
    }
}
