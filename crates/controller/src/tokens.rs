//! The API tokens that reach one tenant.

use crate::{Controller, changes::QUERY_TIMEOUT, format_version::require_format, stale_statistics};
use catalog::{
    BranchRecord, ClientRequest, HistoryStart, Protection, Refusal, TenantRecord, TokenHash,
    TokenScope,
};
use control_protocol::{
    Storage,
    clock::RequestClock,
    error::{Error, Result},
    fork, logs,
    records::{READ_TIMEOUT, RECORD_AGE_MAX},
    revocations,
};
use std::{pin::pin, sync::Arc, time::Duration};
use types::FormatVersion;

const TOKEN_SECRET_BYTES: usize = 20;

pub fn hash_token(token: &str) -> blake3::Hash {
    blake3::hash(token.as_bytes())
}

pub fn format_token_id(hash: TokenHash) -> String {
    blake3::Hash::from(hash).to_hex()[..16].to_owned()
}

/// Returns the scope of a token that copies only `source_name`, as of the time `after` or later.
/// Without that time, a copy has every commit that was acknowledged before this call.
pub async fn find_restricted_scope(
    controller: &Controller,
    name: &str,
    source_name: &str,
    after: Option<&str>,
) -> Result<TokenScope> {
    require_format(controller, FormatVersion::V3, "a token with --from")?;
    let mut may_delete_statistics = after.is_none();
    loop {
        let clock = controller.start_clock_for(after.as_slice()).await?;
        let tenant = controller.get_current_tenant(name).await?;
        let source = tenant.find_live_branch(source_name)?;
        let start = find_history_start(controller, &tenant, source, after, clock).await?;
        let (id, is_writable) = (source.id, source.protection != Protection::ReadOnly);
        let tables = stale_statistics::find_tables(controller, &tenant, id, start.lsn).await?;
        let Some(table) = tables.first() else {
            return Ok(TokenScope::CopiesOf { source: id, start });
        };
        if !std::mem::take(&mut may_delete_statistics) || !is_writable {
            return Err(Error::new_invalid_value(format!(
                "the statistics of the empty table {} in database {:?} hold its former values; to delete them, repeat the command without --after, while {source_name:?} is not read-only",
                table.name, table.database
            )));
        }
        for table in tables {
            stale_statistics::delete_statistics(controller, &tenant, id, table.database).await?;
        }
    }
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
    scope: TokenScope,
    request: ClientRequest,
) -> Result<String> {
    let tenant = controller.read_expected_tenant(name, &request).await?;
    let derive_token = |secret: &str| {
        let key = blake3::derive_key("bunting tenant token", secret.as_bytes());
        // The start of a repeated request can differ.
        let kind = match scope {
            TokenScope::CopiesOf { .. } => TokenScope::Branches,
            scope => scope,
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
    let update = controller.update_once(&tenant, request, None, move |record| {
        record.add_token(hash, scope, generation)
    });
    let record = update.await?;
    let is_stored = |token: &String| record.tokens.contains_key(hash_token(token).as_bytes());
    let token = tokens.into_iter().find(is_stored);
    Ok(token.ok_or(Refusal::RemovedResult { subject: "token" })?)
}

/// Returns once no controller accepts any of the tenant's tokens.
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
    })
}

/// Returns a record that has every successful revocation of tenant `name`. While the catalog does not
/// answer, that is the cached one, if a log quorum confirms it.
pub async fn read_token_record(
    controller: &Controller,
    name: &str,
) -> std::result::Result<Arc<TenantRecord>, catalog::Error> {
    let mut read = pin!(controller.catalog.get_tenant(name, RECORD_AGE_MAX));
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
