//! The API tokens that reach one tenant.

use crate::{Controller, changes::QUERY_TIMEOUT, format_version::require_format, former_values};
use catalog::{
    Authority, BranchRecord, ClientRequest, HistoryStart, Protection, Refusal, TenantRecord,
    TokenHash, TokenScope,
};
use control_protocol::{
    Storage, assignments,
    clock::RequestClock,
    error::{Error, Result},
    fork, logs,
    records::{READ_TIMEOUT, RECORD_AGE_MAX},
    revocations, undo_commits,
};
use std::{pin::pin, sync::Arc, time::Duration};
use types::FormatVersion;

const TOKEN_SECRET_BYTES: usize = 20;
/// These outlast the snapshot of an autovacuum worker that analyzes a small table.
const VACUUM_COUNT_MAX: u32 = 3;
const VACUUM_RETRY_DELAY: Duration = Duration::from_secs(2);

pub fn hash_token(token: &str) -> blake3::Hash {
    blake3::hash(token.as_bytes())
}

pub fn format_token_id(hash: TokenHash) -> String {
    blake3::Hash::from(hash).to_hex()[..16].to_owned()
}

/// The scope of a new token.
pub enum RequestedScope<'a> {
    Tenant,
    Branches,
    /// The token copies only `source_name`, as of the time `after` or later. Without that time, a copy
    /// has every commit that was acknowledged before the request.
    CopiesOf {
        source_name: &'a str,
        after: Option<&'a str>,
    },
}

async fn find_restricted_scope(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    source_name: &str,
    after: Option<&str>,
) -> Result<TokenScope> {
    require_format(controller, FormatVersion::V3, "a token with --from")?;
    let source = tenant.find_live_branch(source_name)?;
    let id = source.id;
    let may_write = after.is_none() && source.protection != Protection::ReadOnly;
    let (mut attempt_count, mut outdated_indexes) = (0, former_values::IndexNames::new());
    loop {
        attempt_count += 1;
        if may_write {
            former_values::remove_former_values(controller, tenant, id, &outdated_indexes).await?;
        }
        let clock = controller.start_clock_for(after.as_slice()).await?;
        let tenant = controller.get_current_tenant(&tenant.name).await?;
        let find_start = |tenant: Arc<TenantRecord>| async move {
            let source = tenant.find_expected_branch(source_name, Some(id), Authority::Tenant)?;
            find_history_start(controller, &tenant, source, after, clock).await
        };
        let start =
            assignments::run_with_failover(controller, tenant.clone(), None, find_start).await?;
        match former_values::find_former_value(controller, &tenant, id, start.lsn, may_write)
            .await?
        {
            // Only a check finds the indexes to rebuild, so that takes one more attempt.
            Some(value)
                if value.may_be_transient
                    && attempt_count
                        < VACUUM_COUNT_MAX + u32::from(!value.outdated_indexes.is_empty()) =>
            {
                outdated_indexes = value.outdated_indexes;
                if outdated_indexes.is_empty() {
                    tokio::time::sleep(VACUUM_RETRY_DELAY).await;
                }
            }
            Some(value) => return Err(Error::new_invalid_value(value.description)),
            None => {
                return Ok(TokenScope::CopiesOf {
                    source: id,
                    start,
                    is_checked: controller.node.format.supports(FormatVersion::V4),
                });
            }
        }
    }
}

/// Refuses a copy of `source_name` by a token that is tied to it and has not been checked for former values,
/// if the earliest state that the copy could read has one.
pub async fn check_tied_source(
    controller: &Controller,
    name: &str,
    source_name: &str,
    authority: Authority,
) -> Result<()> {
    let Authority::Token(hash) = authority else {
        return Ok(());
    };
    // The request's authentication has cached a record with its token.
    let tenant = controller.catalog.get_tenant(name, Duration::MAX).await?;
    let Some(&TokenScope::CopiesOf {
        is_checked: false, ..
    }) = tenant.tokens.get(&hash)
    else {
        return Ok(());
    };
    let tenant = controller.get_current_tenant(name).await?;
    let Some((id, lsn)) = tenant.find_tied_start(hash, source_name) else {
        return Ok(());
    };
    if let Some(former_values::FormerValue { description, .. }) =
        former_values::find_former_value(controller, &tenant, id, lsn, false).await?
    {
        let message = format!("this API token must be replaced, because {description}");
        return Err(Error::new(api::ErrorCode::Forbidden, message));
    }
    if controller.node.format.supports(FormatVersion::V4) {
        let update = controller.update_tenant(&tenant, move |record| {
            if let Some(TokenScope::CopiesOf { is_checked, .. }) = record.tokens.get_mut(&hash) {
                *is_checked = true;
            }
            Ok(())
        });
        update.await?;
    }
    Ok(())
}

async fn find_history_start(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    source: &BranchRecord,
    after: Option<&str>,
    clock: RequestClock,
) -> Result<HistoryStart> {
    let Some(text) = after else {
        let head = logs::resolve_head(controller, tenant, source)
            .await?
            .position;
        let time = head.max_commit_time.max(clock.received_at);
        let cut = fork::find_cut(controller, tenant, source, time, head.lsn, QUERY_TIMEOUT);
        let lsn = cut.await?.lsn;
        return Ok(HistoryStart { time, lsn });
    };
    let time = api::time::parse_time(text, clock.received_at)?;
    if time <= clock.received_at {
        controller.wait_for_host_clocks(time).await;
    }
    let (_, cut) = fork::find_instant(controller, tenant, source, time, clock).await?;
    Ok(HistoryStart {
        time,
        lsn: cut.point.lsn,
    })
}

/// The secret is derived from `request.operation`, so a repeated request returns the same token.
pub async fn create_token(
    controller: &Controller,
    name: &str,
    scope: RequestedScope<'_>,
    request: ClientRequest,
) -> Result<String> {
    let tenant = controller.read_expected_tenant(name, &request).await?;
    let derive_token = |secret: &str| {
        let key = blake3::derive_key("bunting tenant token", secret.as_bytes());
        // The start of a repeated request can differ.
        let kind = match scope {
            RequestedScope::Tenant => TokenScope::Tenant,
            _ => TokenScope::Branches,
        };
        let input = format!(
            "{:?}",
            (tenant.id, tenant.token_generation, kind, request.operation)
        );
        format!(
            "{name}.{}",
            &blake3::keyed_hash(&key, input.as_bytes()).to_hex()[..2 * TOKEN_SECRET_BYTES]
        )
    };
    let (secret, accepted_secret) = controller.options.node.get_secrets();
    // During a rotation, a controller with the other secret may have run an earlier attempt.
    let tokens = Vec::from_iter(
        std::iter::once(secret)
            .chain(accepted_secret)
            .map(derive_token),
    );
    let (hash, generation) = (*hash_token(&tokens[0]).as_bytes(), tenant.token_generation);
    let record = if tenant.is_applied(request.operation) {
        tenant
    } else {
        let scope = match scope {
            RequestedScope::Tenant => TokenScope::Tenant,
            RequestedScope::Branches => TokenScope::Branches,
            RequestedScope::CopiesOf { source_name, after } => {
                find_restricted_scope(controller, &tenant, source_name, after).await?
            }
        };
        let update = controller.update_once(&tenant, request, None, move |record| {
            record.add_token(hash, scope, generation)
        });
        update.await?
    };
    let is_stored = |token: &String| record.tokens.contains_key(hash_token(token).as_bytes());
    let token = tokens.into_iter().find(is_stored);
    Ok(token.ok_or(Refusal::RemovedResult { subject: "token" })?)
}

/// Returns once no controller accepts any of the tenant's tokens, and none of their undos can commit.
pub async fn revoke_tokens(
    controller: &Controller,
    name: &str,
    request: ClientRequest,
) -> Result<()> {
    let tenant = controller.read_expected_tenant(name, &request).await?;
    let format_version = controller.node.format.get_version();
    let update = controller.update_once(&tenant, request, None, move |record| {
        record.revoke_tokens(format_version);
        Ok(())
    });
    let tenant = update.await?;
    let (result, ()) = tokio::join!(
        revocations::store_revocation(controller, &tenant),
        tokio::time::sleep(RECORD_AGE_MAX)
    );
    result.map_err(|error| {
        Error::new_unavailable(format!(
            "the tokens are revoked, but a controller without the object store may still accept them; repeat the revocation: {error}"
        ))
    })?;
    let result = undo_commits::end_undo_commits(controller, &tenant).await;
    result.map_err(|error| {
        Error::new_unavailable(format!(
            "the tokens are revoked, but an undo that one of them has started may still commit; repeat the revocation: {error}"
        ))
    })
}

/// Returns a record that has every successful revocation of tenant `name`, if `age_max` is at most
/// `RECORD_AGE_MAX`. While the catalog does not answer, that is the cached one, if a log quorum confirms it.
pub async fn read_token_record(
    controller: &Controller,
    name: &str,
    age_max: Duration,
) -> std::result::Result<Arc<TenantRecord>, catalog::Error> {
    let mut read = pin!(controller.catalog.get_tenant(name, age_max));
    let mut confirmation = pin!(async {
        tokio::time::sleep(READ_TIMEOUT).await;
        let cached = controller.catalog.get_cached_tenant(name, Duration::MAX)?;
        revocations::confirm_tokens(controller, &cached)
            .await
            .then_some(cached)
    });
    tokio::select! {
        biased;
        result = &mut read => match result {
            Err(error @ catalog::Error::Unavailable(_)) => confirmation.await.ok_or(error),
            result => result,
        },
        cached = &mut confirmation => match cached {
            Some(cached) => Ok(cached),
            None => read.await,
        },
    }
}
