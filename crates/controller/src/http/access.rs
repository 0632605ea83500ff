//! Who calls, which operations they may call, and how often.

use super::{State, error::HttpResult, extract::receive_body};
use crate::{
    Controller,
    token_watch::is_token_valid,
    tokens::{hash_token, read_token_record},
};
use api::ErrorCode;
use axum::{
    extract::{ConnectInfo, MatchedPath, Request},
    http::{StatusCode, header::AUTHORIZATION},
    middleware::Next,
    response::Response,
};
use catalog::Authority;
use control_protocol::{
    error::{Error, Result},
    records::RECORD_AGE_MAX,
};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use quick_cache::sync::Cache;
use std::{
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    num::NonZeroU32,
    sync::Arc,
};

const TRACKED_CALLERS_MAX: usize = 10_000;
const REQUESTS_PER_SECOND: NonZeroU32 = NonZeroU32::new(100).unwrap();
const BURST_REQUEST_COUNT: NonZeroU32 = NonZeroU32::new(500).unwrap();
const TOKEN_REVOCATION_OPERATION: &str = "DELETE /v1/tenants/{tenant}/tokens";

/// All that a token of the scope `branches` may call. An operation belongs here only if it checks
/// the caller's [`Authority`] for each branch that it changes or describes.
const BRANCH_SCOPE_OPERATIONS: &[&str] = &[
    "GET /v1/tenants",
    "GET /v1/tenants/{tenant}/preconditions",
    "GET /v1/tenants/{tenant}/branches",
    "POST /v1/tenants/{tenant}/branches",
    "POST /v1/tenants/{tenant}/restores",
    "POST /v1/tenants/{tenant}/diff",
    "POST /v1/tenants/{tenant}/undo",
    "GET /v1/tenants/{tenant}/branches/{branch}",
    "DELETE /v1/tenants/{tenant}/branches/{branch}",
    "GET /v1/tenants/{tenant}/branches/{branch}/url",
    "GET /v1/tenants/{tenant}/branches/{branch}/instant",
    "GET /v1/tenants/{tenant}/branches/{branch}/history",
    "POST /v1/tenants/{tenant}/branches/{branch}/row-history",
    "GET /v1/tenants/{tenant}/branches/{branch}/activity",
    "GET /v1/tenants/{tenant}/branches/{branch}/compute/logs",
    "PUT /v1/tenants/{tenant}/branches/{branch}/expiry",
    "POST /v1/tenants/{tenant}/branches/{branch}/undelete",
    "POST /v1/tenants/{tenant}/branches/{branch}/promote",
    "POST /v1/tenants/{tenant}/branches/{branch}/reset",
    "POST /v1/tenants/{tenant}/branches/{branch}/upgrade",
    "POST /v1/tenants/{tenant}/branches/{branch}/compute/restart",
    "POST /v1/tenants/{tenant}/branches/{branch}/compute/suspend",
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Caller {
    Operator,
    Tenant {
        name: String,
        token_hash: catalog::TokenHash,
        authority: Authority,
    },
}

impl Caller {
    /// Returns the caller's authority within a tenant that it reaches.
    pub fn get_authority(&self) -> Authority {
        match self {
            Self::Operator => Authority::Tenant,
            Self::Tenant { authority, .. } => *authority,
        }
    }

    pub fn get_token_hash(&self) -> Option<catalog::TokenHash> {
        match self {
            Self::Operator => None,
            Self::Tenant { token_hash, .. } => Some(*token_hash),
        }
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum RateKey {
    /// A client whose token no cached record confirms. Checking it costs a catalog read.
    Address(IpAddr),
    Tenant(String),
}

pub struct RateLimits(Cache<RateKey, Arc<DefaultDirectRateLimiter>>);

impl Default for RateLimits {
    fn default() -> Self {
        Self(Cache::new(TRACKED_CALLERS_MAX))
    }
}

impl RateLimits {
    fn count_request(&self, key: RateKey) -> Result<()> {
        let quota = Quota::per_second(REQUESTS_PER_SECOND).allow_burst(BURST_REQUEST_COUNT);
        let create = || Ok::<_, Infallible>(Arc::new(RateLimiter::direct(quota)));
        let Ok(limiter) = self.0.get_or_insert_with(&key, create);
        limiter.check().map_err(|_| {
            let message =
                format!("more than {REQUESTS_PER_SECOND} requests a second; retry shortly");
            Error::new(ErrorCode::LimitExceeded, message)
        })
    }
}

/// Stores the [`Caller`] in the request, or refuses it.
pub async fn authenticate_request(
    axum::extract::State(controller): State,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    let header = request
        .headers()
        .get(AUTHORIZATION)
        .and_then(|value| value.to_str().ok());
    let token = match header.and_then(|value| value.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => token.trim().to_owned(),
        _ => {
            let message = "the request needs the header \"Authorization: Bearer TOKEN\"";
            return Err(Error::new(ErrorCode::Unauthorized, message).into());
        }
    };
    // Otherwise a slow body would let a request begin after the revocation of its token.
    let mut request = receive_body(request).await?;
    let caller = identify_caller(&controller, &token, peer.ip()).await?;
    request.extensions_mut().insert(caller.clone());
    let (operation, is_read) = (format_operation(&request), request.method().is_safe());
    let response = super::audit::run_audited(&controller, &caller, request, next).await?;
    if operation == TOKEN_REVOCATION_OPERATION
        || response.status() == StatusCode::UNAUTHORIZED
        || is_still_valid(&controller, &caller).await?
    {
        return Ok(response);
    }
    // A change may have preceded the revocation.
    let code = if is_read || response.status().is_client_error() {
        ErrorCode::Unauthorized
    } else {
        ErrorCode::Unavailable
    };
    Err(Error::new(code, "the API token was revoked during the request").into())
}

/// The record is at least as new as any that a handler has read. While it holds the token, no response
/// follows a successful revocation, has a password from after it, or has anything of the name's next tenant.
async fn is_still_valid(controller: &Controller, caller: &Caller) -> Result<bool> {
    match caller {
        Caller::Operator => Ok(true),
        Caller::Tenant {
            name, token_hash, ..
        } => is_token_valid(controller, name, token_hash, RECORD_AGE_MAX).await,
    }
}

fn format_operation(request: &Request) -> String {
    let path = request.extensions().get().map_or("", MatchedPath::as_str);
    format!("{} {path}", request.method())
}

pub fn check_scope(caller: &Caller, request: &Request) -> Result<()> {
    let operation = format_operation(request);
    if caller.get_authority() == Authority::Tenant || BRANCH_SCOPE_OPERATIONS.contains(&&*operation)
    {
        return Ok(());
    }
    let message = format!("an API token of the scope \"branches\" cannot call {operation}");
    Err(Error::new(ErrorCode::Forbidden, message))
}

/// A tenant's token is `NAME.SECRET`. Only hashes are compared, so timing reveals no token.
async fn identify_caller(controller: &Controller, token: &str, address: IpAddr) -> Result<Caller> {
    let hash = hash_token(token);
    if hash == hash_token(controller.options.api_token.expose_value().trim()) {
        return Ok(Caller::Operator);
    }
    let refusal = || Error::new(ErrorCode::Unauthorized, "the API token is not valid");
    let name = token
        .split_once('.')
        .and_then(|(name, _)| node::parse_name(name).ok());
    let Some(name) = name else {
        controller
            .rate_limits
            .count_request(RateKey::Address(address))?;
        return Err(refusal());
    };
    let accepts = |tenant: &catalog::TenantRecord| tenant.tokens.contains_key(hash.as_bytes());
    let cached = controller
        .catalog
        .get_cached_tenant(&name, std::time::Duration::MAX);
    let limits = &controller.rate_limits;
    let result = if cached.is_some_and(|tenant| accepts(&tenant)) {
        limits.count_request(RateKey::Tenant(name.clone()))?;
        read_token_record(controller, &name, RECORD_AGE_MAX).await
    } else {
        limits.count_request(RateKey::Address(address))?;
        controller
            .catalog
            .get_tenant(&name, std::time::Duration::ZERO)
            .await
    };
    let token_hash = *hash.as_bytes();
    match result {
        Ok(tenant) => {
            let authority = tenant.find_authority(token_hash).ok_or_else(refusal)?;
            let allowed = &tenant.settings.allowed_addresses;
            allowed.check_address(Some(address))?;
            Ok(Caller::Tenant {
                name,
                token_hash,
                authority,
            })
        }
        Err(catalog::Error::Refused(_)) => Err(refusal()),
        Err(error) => Err(error.into()),
    }
}
