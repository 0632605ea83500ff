//! Decides which appends wait when the memtables of a process exceed their budget.

use foldhash::HashMap;
use types::TenantId;

use crate::store::StoreCore;

/// A tenant with at most one in this many bytes of the budget can append beyond it.
const SMALL_TENANT_DIVISOR: u64 = 8;
/// Such tenants together exceed the budget by at most one in this many bytes.
const EXCESS_DIVISOR: u64 = 4;

impl StoreCore {
    /// Returns whether an append of `tenant` must wait. Beyond the budget it freezes the largest
    /// memtables, until those that still grow fill at most half of it. With `is_stalled` it also
    /// freezes those of `tenant`, unless it has frozen ones, so that the tenant becomes small.
    ///
    /// Closed branches do not count: no flush can free their memtables, so an append that waited
    /// for them would wait until their handles are dropped.
    pub fn relieve_memory_pressure(&self, tenant: TenantId, is_stalled: bool) -> bool {
        let budget = self.get_memtable_budget();
        if self.memtable_usage.get_byte_count() <= budget {
            return false;
        }
        let (mut closed_bytes, mut tenant_bytes) = (0, HashMap::<TenantId, u64>::default());
        let mut active_sizes = Vec::new();
        for branch in self.list_branches() {
            if branch.is_closed() {
                closed_bytes += branch.get_memtable_bytes();
            } else {
                *tenant_bytes.entry(branch.key.tenant).or_default() += branch.get_memtable_bytes();
                active_sizes.push((branch.get_active_bytes(), branch));
            }
        }
        if self.memtable_usage.get_byte_count() <= budget + closed_bytes {
            return false;
        }
        let own_bytes = tenant_bytes.get(&tenant).copied().unwrap_or(0);
        // The last appends of a tenant's many branches can take it far beyond the budget.
        let total_bytes: u64 = tenant_bytes.values().map(|bytes| budget.min(*bytes)).sum();
        let must_wait = own_bytes > budget / SMALL_TENANT_DIVISOR
            || total_bytes > budget + budget / EXCESS_DIVISOR;
        let own_sizes = active_sizes.iter().filter(|it| it.1.key.tenant == tenant);
        let freezes_own =
            must_wait && is_stalled && own_sizes.map(|it| it.0).sum::<u64>() == own_bytes;
        active_sizes.sort_unstable_by_key(|(byte_count, _)| *byte_count);
        let mut growing_bytes = 0;
        for (byte_count, branch) in active_sizes {
            growing_bytes += byte_count;
            if growing_bytes > budget / 2
                || freezes_own && byte_count > 0 && branch.key.tenant == tenant
            {
                branch.freeze_memtable();
            }
        }
        must_wait
    }
}
