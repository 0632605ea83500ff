//! Makes the kernel end a process of the tenant that uses the most memory, when the host has none left.
//!
//! By itself it ends the largest process, and a tenant can fill the host with many small ones.

use crate::postgres::list_children;
use std::{
    collections::HashMap,
    time::{Duration, Instant},
};
use types::TenantId;

/// Values of `oom_score_adj`. Their difference counts as half of the machine's memory. A compute
/// starts with the first.
const LARGEST_TENANT_SCORE: &str = "1000";
const OTHER_TENANT_SCORE: &str = "500";
/// All computes are sampled at about the same time, and share one pass over the samples.
const RESULT_AGE_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct LargestTenant(Option<(Instant, Option<TenantId>)>);

impl LargestTenant {
    /// `samples` has the memory of each compute, in bytes.
    pub fn find_tenant(
        &mut self,
        samples: impl Iterator<Item = (TenantId, u64)>,
    ) -> Option<TenantId> {
        self.0.take_if(|(time, _)| time.elapsed() >= RESULT_AGE_MAX);
        let find_largest = || {
            let mut totals = HashMap::<_, u64>::new();
            for (tenant, byte_count) in samples {
                *totals.entry(tenant).or_default() += byte_count;
            }
            let largest = totals.into_iter().max_by_key(|(_, total)| *total);
            (Instant::now(), largest.map(|(tenant, _)| tenant))
        };
        self.0.get_or_insert_with(find_largest).1
    }
}

pub fn set_memory_score(postmaster_pid: u32, is_largest_tenant: bool) {
    let score = if is_largest_tenant {
        LARGEST_TENANT_SCORE
    } else {
        OTHER_TENANT_SCORE
    };
    // A process may have exited since.
    let write_score = |pid| drop(std::fs::write(format!("/proc/{pid}/oom_score_adj"), score));
    // A child that the list omits inherits the postmaster's new score.
    write_score(postmaster_pid);
    list_children(postmaster_pid)
        .into_iter()
        .for_each(write_score);
}
