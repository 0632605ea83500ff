//! Who calls, and how often they may.

use super::{State, extract::receive_body};
use crate::{
    Controller,
    error::{Error, Result},
    tenants::RECORD_AGE_MAX,
    tokens::hash_token,
};
use api::ErrorCode;
use axum::{
    extract::{ConnectInfo, Request},
    http::header::AUTHORIZATION,
    middleware::Next,
    response::Response,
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

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Caller {
    Operator,
    Tenant {
        name: String,
        token_hash: catalog::TokenHash,
    },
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
) -> Result<Response> {
    let header = request
        .headers()
        .get(AUTHORIZATION)
        .and_then(|value| value.to_str().ok());
    let token = match header.and_then(|value| value.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => token.trim().to_owned(),
        _ => {
            let message = "the request needs the header \"Authorization: Bearer TOKEN\"";
            return Err(Error::new(ErrorCode::Unauthorized, message));
        }
    };
    // Otherwise a slow body would let a request begin after the revocation of its token.
    let mut request = receive_body(request).await?;
    let caller = identify_caller(&controller, &token, peer.ip()).await?;
    request.extensions_mut().insert(caller);
    Ok(next.run(request).await)
}

/// A tenant's token is `NAME.SECRET`. Only hashes are compared, so timing reveals no token.
async fn identify_caller(controller: &Controller, token: &str, address: IpAddr) -> Result<Caller> {
    let hash = hash_token(token);
    if hash == hash_token(controller.options.api_token.expose_value()) {
        return Ok(Caller::Operator);
    }
    let refusal = || Error::new(ErrorCode::Unauthorized, "the API token is not valid");
    let name = token
        .split_once('.')
        .and_then(|(name, _)| node::parse_name(name).ok());
    let name = name.ok_or_else(refusal)?;
    let accepts = |tenant: &catalog::TenantRecord| tenant.token_hashes.contains(hash.as_bytes());
    let cached = controller
        .catalog
        .get_cached_tenant(&name, std::time::Duration::MAX);
    let (key, age_max) = match cached.is_some_and(|tenant| accepts(&tenant)) {
        true => (RateKey::Tenant(name.clone()), RECORD_AGE_MAX),
        false => (RateKey::Address(address), std::time::Duration::ZERO),
    };
    controller.rate_limits.count_request(key)?;
    match controller.catalog.get_tenant(&name, age_max).await {
        Ok(tenant) if accepts(&tenant) => Ok(Caller::Tenant {
            name,
            token_hash: *hash.as_bytes(),
        }),
        Ok(_) | Err(catalog::Error::Refused(_)) => Err(refusal()),
        Err(error) => Err(error.into()),
    }
}
