//! Creating and configuring tenants.

use crate::{Controller, maintenance, templates, tenant_deletion::finish_deletion};
use api::ErrorCode;
use catalog::{
    Authority, ClientRequest, NewBranch, OperationId, PasswordSeed, Refusal, TenantRecord,
};
use control_protocol::{
    ClusterView, computes,
    error::{Error, Result},
    records::RECORD_AGE_MAX,
    shards::{self, SHARD_COUNT_MAX},
};
use futures::StreamExt;
use rand::distr::{Alphanumeric, SampleString};
use std::{sync::Arc, time::Duration};
use types::{BranchId, ComputeSettings, PageShard, Password, TenantId, Timestamp, UnloggedTables};

const SECRET_CHARACTER_COUNT: usize = 28;

fn generate_password_key() -> Password {
    Password(Alphanumeric.sample_string(&mut rand::rng(), SECRET_CHARACTER_COUNT))
}

pub async fn create_tenant(
    controller: &Controller,
    name: &str,
    postgres_version: Option<u32>,
    operation: OperationId,
) -> Result<Arc<TenantRecord>> {
    let template = templates::choose_template(controller, postgres_version).await?;
    let topology = controller
        .get_topology()
        .require_version(template.postgres_major_version)?;
    let (id, branch_id) = (TenantId::generate(), BranchId::generate());
    let topology = topology.restrict_to_home_zone(id);
    let clock = controller.start_request_clock().await;
    let mut record = TenantRecord {
        id,
        name: name.to_owned(),
        version: 0,
        created_at: clock.received_at,
        is_deleted: false,
        recoverable_since: None,
        template: template.id,
        postgres_major_version: template.postgres_major_version,
        password_key: generate_password_key(),
        tokens: Default::default(),
        token_generation: 0,
        settings: ComputeSettings::default(),
        page_shards: vec![PageShard {
            node: topology.choose_page_node(id, &[])?.record.node.clone(),
            assignment_generation: 1,
            standby: None,
            displaced_owner: None,
        }],
        horizon_time: Timestamp::ZERO,
        branches: Default::default(),
        recent_operations: Vec::new(),
        cleanup_hold: None,
        reingest_count: 0,
        rewound_assignment: None,
    };
    record.add_branch(NewBranch {
        id: branch_id,
        operation,
        name: api::DEFAULT_BRANCH.to_owned(),
        created_at: record.created_at,
        expires_at: None,
        source: None,
        parent: None,
        restored_time: None,
        start: template.end,
        password_seed: PasswordSeed::generate(),
        manager: Authority::Tenant,
        log_configuration: topology.choose_log_configuration(branch_id)?,
        compute_host: topology.choose_compute_host(branch_id)?.record.node.clone(),
    })?;
    // No earlier instant will ever be restorable.
    let confirm_time = control_protocol::log_clocks::confirm_request_time(
        controller,
        record.get_branch(branch_id)?,
        clock,
    );
    let check_name = async { Ok(controller.catalog.check_record_not_lost(name).await?) };
    tokio::try_join!(confirm_time, check_name)?;
    match controller.catalog.create_tenant(record.clone()).await {
        Err(catalog::Error::Refused(Refusal::Outdated)) => {
            let deleted = controller.catalog.read_unfinished_deletion(name).await?;
            if deleted.is_some_and(|tenant| tenant.recoverable_since.is_some()) {
                let message = format!(
                    "tenant {name:?} is deleted but recoverable; run `bunting tenant undelete {name}`, or free the name with `bunting tenant delete {name} --purge`"
                );
                return Err(Error::new(ErrorCode::AlreadyExists, message));
            }
            finish_deletion(controller, name).await?
        }
        result => return Ok(result?),
    }
    Ok(controller.catalog.create_tenant(record).await?)
}

pub async fn update_settings(
    controller: &Controller,
    name: &str,
    new: api::TenantSettings,
    request: ClientRequest,
) -> Result<Arc<TenantRecord>> {
    fn assign_setting<T: Default + PartialEq>(setting: &mut Option<T>, value: Option<T>) {
        if let Some(value) = value {
            *setting = (value != T::default()).then_some(value);
        }
    }
    check_settings(&new)?;
    if new.unlogged_tables == Some(api::UnloggedTables::Ephemeral) {
        let subject = "--unlogged-tables ephemeral";
        crate::format_version::require_format(controller, types::FormatVersion::V3, subject)?;
    }
    if new.logical_replication == Some(true) {
        let subject = "--logical-replication";
        crate::format_version::require_format(controller, types::FormatVersion::V3, subject)?;
    }
    if new.replica_count.is_some() {
        crate::format_version::require_format(controller, types::FormatVersion::V3, "--replicas")?;
    }
    if new.read_verification.is_some() {
        let subject = "--read-verification";
        crate::format_version::require_format(controller, types::FormatVersion::V3, subject)?;
    }
    let addresses = new.allowed_addresses.as_deref();
    let addresses = addresses
        .map(types::AllowedAddresses::parse_list)
        .transpose();
    let addresses = addresses.map_err(Error::new_invalid_value)?;
    let changes_addresses = addresses.is_some();
    if changes_addresses {
        let subject = "--allow-address";
        crate::format_version::require_format(controller, types::FormatVersion::V3, subject)?;
    }
    let tenant = controller.read_expected_tenant(name, &request).await?;
    let update = controller.update_once(&tenant, request, None, move |record| {
        if let Some(addresses) = &addresses {
            record.settings.allowed_addresses = addresses.clone();
            record.mark_credentials(types::FormatVersion::V3);
        }
        let settings = &mut record.settings;
        assign_setting(&mut settings.shared_buffers_bytes, new.shared_buffers_bytes);
        assign_setting(&mut settings.disk_budget_bytes, new.disk_budget_bytes);
        assign_setting(&mut settings.memory_limit_bytes, new.memory_limit_bytes);
        assign_setting(&mut settings.cpu_limit_millicores, new.cpu_limit_millicores);
        assign_setting(&mut settings.max_connections, new.max_connections);
        assign_setting(&mut settings.log_bytes_per_second, new.log_bytes_per_second);
        assign_setting(
            &mut settings.page_reads_per_second,
            new.page_reads_per_second,
        );
        assign_setting(
            &mut settings.idle_timeout,
            new.idle_timeout_seconds.map(Duration::from_secs),
        );
        settings.early_lock_release = new.early_lock_release.or(settings.early_lock_release);
        settings.logical_replication =
            (new.logical_replication).unwrap_or(settings.logical_replication);
        settings.replica_count = new.replica_count.or(settings.replica_count);
        settings.may_have_slots |= settings.logical_replication;
        settings.unlogged_tables = match new.unlogged_tables {
            None => settings.unlogged_tables,
            Some(api::UnloggedTables::Logged) => UnloggedTables::Logged,
            Some(api::UnloggedTables::Ephemeral) => UnloggedTables::Ephemeral,
        };
        settings.read_verification = match new.read_verification {
            None => settings.read_verification,
            Some(api::ReadVerification::Auto) => Some(types::ReadVerification::Auto),
            Some(api::ReadVerification::Quorum) => Some(types::ReadVerification::Quorum),
        };
        Ok(())
    });
    let tenant = update.await?;
    // A wake starts the compute from a cached record of any age, and so with its settings.
    let request = rpc::controller::RereadTenant {
        tenant_name: name.to_owned(),
    };
    crate::routes::call_other_controllers(controller, &request, RECORD_AGE_MAX)
        .count()
        .await;
    if changes_addresses {
        // Until then, another controller may answer from its cached record.
        tokio::time::sleep(RECORD_AGE_MAX * 2).await;
        computes::distribute_password(controller, &tenant).await.map_err(|error| {
            Error::new_unavailable(format!(
                "the addresses are stored, but a compute may still allow the previous ones; repeat the command: {error}"
            ))
        })?;
    } else {
        computes::distribute_settings(controller, &tenant).await?;
    }
    Ok(tenant)
}

/// Returns once no new connection to any branch succeeds with the previous password.
pub async fn rotate_password(
    controller: &Controller,
    name: &str,
    request: ClientRequest,
) -> Result<Arc<TenantRecord>> {
    let tenant = controller.read_expected_tenant(name, &request).await?;
    let update = maintenance::change_before_job(controller, name, |deadline| {
        let (password_key, format_version) = (
            generate_password_key(),
            controller.node.format.get_version(),
        );
        controller.update_once(&tenant, request, None, move |record| {
            deadline.check_attempt()?;
            record.rotate_passwords(&password_key, format_version);
            Ok(())
        })
    });
    let tenant = update.await?;
    // Until then, another controller may start a compute from its cached record.
    tokio::time::sleep(RECORD_AGE_MAX * 2).await;
    computes::distribute_password(controller, &tenant).await.map_err(|error| {
            Error::new_unavailable(format!(
                "the password is replaced, but a compute may still accept the previous one; repeat the rotation: {error}"
            ))
        })?;
    Ok(tenant)
}

/// Doubles the shard count until it reaches `shard_count`, while the tenant keeps running.
pub async fn split_shards(
    controller: &Controller,
    name: &str,
    shard_count: u8,
    request: ClientRequest,
) -> Result<Arc<TenantRecord>> {
    let mut tenant = controller.read_expected_tenant(name, &request).await?;
    let current_count = tenant.page_shards.len();
    if !shard_count.is_power_of_two()
        || !(current_count..=SHARD_COUNT_MAX.into()).contains(&shard_count.into())
    {
        return Err(Error::new_invalid_value(format!(
            "shard count {shard_count} is not a power of two from {current_count} to {SHARD_COUNT_MAX}"
        )));
    }
    // The next tenant of this name must refuse a repetition.
    tenant = controller
        .update_once(&tenant, request, None, |_| Ok(()))
        .await?;
    if tenant.page_shards.len() < shard_count.into() {
        shards::flush_before_split(controller, &tenant).await;
    }
    while tenant.page_shards.len() < shard_count.into() {
        tenant = shards::split_shards(controller, &tenant).await?;
    }
    computes::update_running_computes(controller, &tenant).await?;
    Ok(tenant)
}

/// Refuses values with which no compute would start.
fn check_settings(settings: &api::TenantSettings) -> Result<()> {
    let replica_count_max = crate::replicas::REPLICA_COUNT_MAX;
    if settings.replica_count > Some(replica_count_max) {
        let message = format!("replica_count must be at most {replica_count_max}");
        return Err(Error::new_invalid_value(message));
    }
    const MIB: u64 = 1 << 20;
    for (name, value, range) in [
        (
            "shared_buffers_bytes",
            settings.shared_buffers_bytes,
            MIB..=MIB << 20,
        ),
        (
            "disk_budget_bytes",
            settings.disk_budget_bytes,
            16 * MIB..=u64::MAX,
        ),
        (
            "memory_limit_bytes",
            settings.memory_limit_bytes,
            64 * MIB..=u64::MAX,
        ),
        (
            "cpu_limit_millicores",
            settings.cpu_limit_millicores.map(u64::from),
            10..=1_000_000,
        ),
        (
            "max_connections",
            settings.max_connections.map(u64::from),
            5..=5000,
        ),
        (
            "idle_timeout_seconds",
            settings.idle_timeout_seconds,
            1..=u32::MAX.into(),
        ),
    ] {
        if let Some(value) = value.filter(|value| *value != 0 && !range.contains(value)) {
            let (minimum, maximum) = range.into_inner();
            let message =
                format!("{name} is {value}; expected {minimum} to {maximum}, or 0 for the default");
            return Err(Error::new_invalid_value(message));
        }
    }
    Ok(())
}
