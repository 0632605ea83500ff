//! The tenants that a storage node has served last, from which a compute host learns of neighbours.

use std::time::{Duration, Instant};
use types::TenantId;

/// Exceeds the pause between two requests of a quiet tenant.
const AGE_MAX: Duration = Duration::from_secs(5);

/// Holds two different tenants, latest first, so one of them differs from any tenant that asks.
#[derive(Default)]
pub struct RecentTenants([Option<(TenantId, Instant)>; 2]);

impl RecentTenants {
    pub fn record_request(&mut self, tenant: TenantId, now: Instant) {
        let previous = self.0[0].replace((tenant, now));
        if previous.is_some_and(|(other, _)| other != tenant) {
            self.0[1] = previous;
        }
    }

    pub fn iter_tenants(&self, now: Instant) -> impl Iterator<Item = TenantId> {
        let entries = self.0.iter().flatten();
        entries.filter_map(move |(tenant, time)| (now < *time + AGE_MAX).then_some(*tenant))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_tenant_does_not_displace_a_quiet_one_until_that_expires() {
        let (mut tenants, start) = (RecentTenants::default(), Instant::now());
        tenants.record_request(TenantId(1), start);
        (0..9).for_each(|_| tenants.record_request(TenantId(2), start + AGE_MAX / 2));
        let list_tenants = |age| Vec::from_iter(tenants.iter_tenants(start + age));
        assert_eq!(list_tenants(AGE_MAX / 2), [TenantId(2), TenantId(1)]);
        assert_eq!(list_tenants(AGE_MAX), [TenantId(2)]);
    }
}
