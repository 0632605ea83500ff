//! Grants read-only sessions at a past instant. Only its cut is recorded, and no history is pinned.

use crate::{Controller, format_version::require_format};
use api::ErrorCode;
use catalog::{Authority, TenantRecord};
use control_protocol::{
    ClusterView, Storage, assignments,
    clock::RequestClock,
    computes::START_TIMEOUT,
    error::{Error, Result},
    fork::{self, InstantCut},
    records::RECORD_AGE_MAX,
};
use rpc::instants::{InstantGrant, InstantSpec, PrepareInstant, RenewInstant, ResolveInstant};
use std::{sync::Arc, time::Duration};
use types::{BranchId, FormatVersion, Timestamp};

/// The commits that were in progress at an instant normally reach the log within this time. Each cut
/// that misses one stays in the tenant's record for the retention window.
const COMMIT_DELAY: Duration = Duration::from_millis(50);

pub async fn resolve_instant(
    controller: Arc<Controller>,
    request: ResolveInstant,
) -> rpc::Result<InstantSpec> {
    let clock = controller.start_request_clock().await;
    let grant = controller.grant_instant(&request, clock, Authority::Tenant);
    match grant.await {
        Ok((_, instant, _)) => Ok(instant),
        Err(error)
            if matches!(
                error.0.code,
                ErrorCode::TimeOutOfRange | ErrorCode::InvalidValue
            ) =>
        {
            Err(rpc::ErrorKind::InvalidRequest.with_message(error))
        }
        Err(error) => Err(error.into()),
    }
}

pub async fn renew_instant(
    controller: Arc<Controller>,
    request: RenewInstant,
) -> rpc::Result<Duration> {
    let RenewInstant { tenant_name, grant } = request;
    let has_branch = |tenant: &TenantRecord| {
        let branch = tenant.find_live_branch(&grant.branch_name);
        branch.is_ok_and(|branch| {
            tenant.get_key(branch) == grant.key
                && tenant.derive_password(branch) == grant.password
                && tenant.reingest_count == grant.reingest_count
                && (tenant.settings.allowed_addresses).covers_list(&grant.allowed_addresses)
        })
    };
    let read = async {
        match controller.get_tenant(&tenant_name, RECORD_AGE_MAX).await {
            Ok(tenant) if has_branch(&tenant) => Ok(tenant),
            // A cached record may predate the branch or its password.
            _ => controller.get_current_tenant(&tenant_name).await,
        }
    };
    match read.await {
        Ok(tenant) if has_branch(&tenant) => Ok(controller.get_grant_duration(&tenant, grant.time)),
        Err(error) if error.0.code != ErrorCode::NotFound => Err(error.into()),
        _ => Ok(Duration::ZERO),
    }
}

impl Controller {
    /// The spec has the password of a record that was read after the call. Its compute starts during that read.
    /// Also returns the hash of the cut.
    pub async fn grant_instant(
        &self,
        request: &ResolveInstant,
        clock: RequestClock,
        authority: Authority,
    ) -> Result<(Arc<TenantRecord>, InstantSpec, u32)> {
        require_format(self, FormatVersion::V3, "a session at a past instant")?;
        if request.time <= clock.received_at {
            self.wait_for_host_clocks(request.time).await;
            tokio::time::sleep((request.time + COMMIT_DELAY).duration_since(clock.received_at))
                .await;
        }
        // Each repetition follows another request's write that has decided this instant or an earlier one.
        loop {
            let (tenant, instant, cut) = self.prepare_instant(request, clock, authority).await?;
            let cut_hash = cut.compute_hash();
            if fork::record_instant(self, &tenant, cut).await? {
                return Ok((tenant, instant, cut_hash));
            }
        }
    }

    async fn prepare_instant(
        &self,
        request: &ResolveInstant,
        clock: RequestClock,
        authority: Authority,
    ) -> Result<(Arc<TenantRecord>, InstantSpec, InstantCut)> {
        let prepare = |tenant: Arc<TenantRecord>| async move {
            let (instant, cut) = self
                .locate_instant(&tenant, request, clock, authority)
                .await?;
            let (client, request) = (self.node.client.clone(), PrepareInstant(instant.clone()));
            tokio::spawn(async move {
                let address = &request.0.spec.host.address;
                client
                    .call_with_timeout(address, &request, START_TIMEOUT)
                    .await
            });
            Ok::<_, Error>((tenant, instant, cut))
        };
        let name = &request.tenant_name;
        let early = async {
            let cached = self.get_cached_tenant(name)?;
            Some(((cached.id, cached.version), prepare(cached).await))
        };
        let (early, current) = tokio::join!(early, self.get_current_tenant(name));
        let current = current?;
        match early.filter(|(version, _)| *version == (current.id, current.version)) {
            Some((_, Ok(result))) => Ok(result),
            Some((_, Err(error))) if error.0.code != ErrorCode::Unavailable => Err(error),
            _ => assignments::run_with_failover(self, current, None, prepare).await,
        }
    }

    async fn locate_instant(
        &self,
        tenant: &TenantRecord,
        request: &ResolveInstant,
        clock: RequestClock,
        authority: Authority,
    ) -> Result<(InstantSpec, InstantCut)> {
        let branch = tenant.find_managed_branch(&request.branch_name, authority)?;
        let allowed = &tenant.settings.allowed_addresses;
        allowed.check_address(request.client_address)?;
        let (segment, cut) = fork::find_instant(self, tenant, branch, request.time, clock).await?;
        if request.cut_hash.is_some_and(|it| it != cut.compute_hash()) {
            return Err(Error::new_invalid_value(format!(
                "branch {:?} was replaced, and has other contents at {} than this URL had. Run \
                 `bunting branch url --at` for the branch that you want",
                branch.name, request.time
            )));
        }
        let mut spec = tenant.build_compute_spec(segment);
        spec.owner_password = tenant.derive_password(branch);
        spec.postgres_version = tenant.get_postgres_version_at(segment, cut.point.lsn);
        // One host has all of a tenant's instants, so sessions share them and that host can count them.
        let topology = self.get_topology();
        let topology = topology.require_version(spec.postgres_version)?;
        let host = topology.choose_compute_host(BranchId(tenant.id.0))?;
        spec.host = host.record.node.clone();
        let grant = InstantGrant {
            key: tenant.get_key(branch),
            branch_name: branch.name.clone(),
            password: spec.owner_password.clone(),
            reingest_count: tenant.reingest_count,
            allowed_addresses: allowed.clone(),
            lsn: cut.point.lsn,
            time: request.time,
            duration: self.get_grant_duration(tenant, request.time),
        };
        Ok((InstantSpec { spec, grant }, cut))
    }

    /// Cleanup stays one margin behind the window, so the grant ends before the horizon passes `time`.
    fn get_grant_duration(&self, tenant: &TenantRecord, time: Timestamp) -> Duration {
        if time < tenant.horizon_time {
            return Duration::ZERO;
        }
        (time + self.get_retention().0).duration_since(Timestamp::now())
    }
}
