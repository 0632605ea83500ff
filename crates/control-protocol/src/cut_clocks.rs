//! Decides whether an instant is past on enough clocks to record its cut as a bound.
//!
//! A bound outlasts the clocks that have confirmed its time. One in the future would hide every commit until
//! then. A search recognizes that only by the commit of a later writer, so no running writer's clock may lag.

use crate::{Environment, calls::call_while_up};
use catalog::{BranchRecord, TenantRecord};
use rpc::compute::GetCompute;
use std::time::Duration;
use types::{CLOCK_SKEW_MAX, FormatVersion, Timestamp};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) async fn may_record_cut(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    time: Timestamp,
) -> bool {
    let is_behind = |clock: Timestamp| clock + CLOCK_SKEW_MAX < time;
    if environment.get_format_version() < FormatVersion::V4
        || environment.get_trusted_time().is_some_and(is_behind)
    {
        return false;
    }
    let clocks = environment.list_host_clocks();
    let request = GetCompute {
        key: tenant.get_key(branch),
    };
    let successor_hosts = branch.successors.iter().map(|it| &it.host);
    for host in successor_hosts.chain([&branch.compute_host]) {
        // The other hosts substitute for one that has never answered.
        let may_be_behind = match clocks.get(&host.name) {
            Some(clock) => is_behind(*clock),
            None => clocks.values().copied().any(is_behind),
        };
        // A host whose own clock is wrong runs no writer, and must not keep a late commit from being bounded.
        if may_be_behind {
            let status = call_while_up(environment, host, &request, STATUS_TIMEOUT).await;
            if !matches!(status, Ok(None)) {
                return false;
            }
        }
    }
    true
}
