//! The cache of routes, whose memory is bounded also for long chains of branches.

use crate::route::Route;
use quick_cache::{Weighter, sync::Cache};
use std::sync::Arc;
use types::{Ancestor, ComputeSpec};

pub const CACHED_ROUTES_MAX: usize = 50_000;
/// A spec lists every ancestor, and counts as one more route for each 4 KiB of them.
const ANCESTORS_PER_ROUTE: usize = 4096 / size_of::<Ancestor>();

pub type SpecCache = Cache<Route, Arc<ComputeSpec>, SpecWeighter>;

#[derive(Clone)]
pub struct SpecWeighter;

impl Weighter<Route, Arc<ComputeSpec>> for SpecWeighter {
    fn weight(&self, _: &Route, spec: &Arc<ComputeSpec>) -> u64 {
        (1 + spec.branch.ancestors.len() / ANCESTORS_PER_ROUTE) as u64
    }
}

pub fn create_spec_cache() -> SpecCache {
    Cache::with_weighter(CACHED_ROUTES_MAX, CACHED_ROUTES_MAX as u64, SpecWeighter)
}

#[cfg(test)]
mod tests {
    use super::*;
    use types::*;

    fn create_spec(depth: usize) -> ComputeSpec {
        let (branch, start) = (
            BranchId(1),
            LogPoint {
                lsn: Lsn::ZERO,
                last_record_lsn: Lsn::ZERO,
                max_commit_time: Default::default(),
            },
        );
        let log = LogSpec {
            key: BranchKey {
                tenant: TenantId(1),
                branch,
            },
            start,
            configuration: LogConfiguration {
                generation: 1,
                members: Vec::new(),
                next_members: None,
                initial_incarnations: Default::default(),
                credentials_version: None,
                is_sealed: false,
                base: None,
            },
        };
        ComputeSpec {
            branch: BranchSpec {
                catalog_version: 1,
                log,
                ancestors: vec![Ancestor { branch, start }; depth],
                template: TemplateId(1),
                upgrade: None,
                page_shards: Vec::new(),
            },
            tenant_name: "shop".into(),
            postgres_version: MajorVersion::V18,
            host: NodeAddress {
                name: String::new(),
                address: String::new(),
            },
            writer_generation: 1,
            owner_password: Password(String::new()),
            settings: Default::default(),
            is_read_only: false,
            lost_slots: Default::default(),
            horizon_lsn: Default::default(),
            created_at: Default::default(),
            successors: Vec::new(),
            is_fence_pending: false,
            is_promotion_pending: false,
        }
    }

    #[test]
    fn routes_of_a_long_chain_take_bounded_memory() {
        let cache = create_spec_cache();
        for depth in 0..5000 {
            let route = Route::new("shop".into(), depth.to_string());
            cache.insert(route.clone(), Arc::new(create_spec(depth)));
            assert!(cache.contains_key(&route));
        }
        let list_sizes = cache
            .iter()
            .map(|(_, spec)| size_of_val(&spec.branch.ancestors[..]));
        let byte_count: usize = list_sizes.sum();
        assert!(byte_count <= 200 << 20, "{byte_count} bytes");
    }
}
