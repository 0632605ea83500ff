//! Checked parts of a request. A handler gets a tenant's name only if the caller may reach it.

use super::{
    access::Caller,
    error::{HttpError, HttpResult},
    preconditions::PreconditionHeaders,
    request_encoding::RequestBody,
};
use crate::Controller;
use api::ErrorCode;
use axum::{
    body::Bytes,
    extract::{FromRequest, FromRequestParts, Path, Query, Request},
    http::request::Parts,
};
use catalog::{Authority, ClientRequest, OperationId};
use control_protocol::{
    Storage,
    error::{Error, Result},
    placement::compute_hash,
};
use serde::{Deserialize, de::DeserializeOwned};
use std::time::Duration;
use utoipa::IntoParams;

const BODY_BYTES_MAX: usize = 64 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

pub fn check_name(name: &str) -> Result<String> {
    node::parse_name(name).map_err(Error::new_invalid_value)
}

pub fn check_branch_name(name: Option<&str>) -> Result<String> {
    check_name(name.unwrap_or(api::DEFAULT_BRANCH))
}

pub fn require_operator(caller: &Caller) -> Result<()> {
    match caller {
        Caller::Operator => Ok(()),
        Caller::Tenant { .. } => Err(Error::new(
            ErrorCode::Forbidden,
            "this needs the operator's API token",
        )),
    }
}

pub fn get_caller(parts: &Parts) -> &Caller {
    parts.extensions.get().expect("the route is authenticated")
}

async fn parse_path<T: DeserializeOwned + Send>(parts: &mut Parts) -> Result<T> {
    let path = Path::<T>::from_request_parts(parts, &()).await;
    path.map(|path| path.0)
        .map_err(|rejection| Error::new_invalid_value(rejection.body_text()))
}

/// Proof that the caller is the operator.
pub struct Operator;

impl<S: Sync> FromRequestParts<S> for Operator {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HttpResult<Self> {
        require_operator(get_caller(parts))?;
        Ok(Self)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct TenantPath {
    pub tenant: String,
}

impl<S: Sync> FromRequestParts<S> for TenantPath {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HttpResult<Self> {
        let path: Self = parse_path(parts).await?;
        check_name(&path.tenant)?;
        match get_caller(parts) {
            Caller::Tenant { name, .. } if *name != path.tenant => {
                let message = format!("this API token reaches only tenant {name:?}");
                Err(Error::new(ErrorCode::Forbidden, message).into())
            }
            _ => Ok(path),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct BranchPath {
    pub tenant: String,
    pub branch: String,
}

impl<S: Sync> FromRequestParts<S> for BranchPath {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> HttpResult<Self> {
        TenantPath::from_request_parts(parts, state).await?;
        let path: Self = parse_path(parts).await?;
        check_name(&path.branch)?;
        Ok(path)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct NodePath {
    pub node: String,
}

impl<S: Sync> FromRequestParts<S> for NodePath {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HttpResult<Self> {
        require_operator(get_caller(parts))?;
        Ok(parse_path(parts).await?)
    }
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header, rename_all = "kebab-case")]
pub struct Idempotency {
    /// A request that repeats an earlier one's key, path and body returns that request's result.
    idempotency_key: Option<String>,
    #[param(ignore)]
    path: String,
    #[param(ignore, value_type = String)]
    authority: Authority,
    #[param(ignore, value_type = String)]
    pub preconditions: PreconditionHeaders,
}

impl Idempotency {
    pub fn has_key(&self) -> bool {
        self.idempotency_key.is_some()
    }

    pub fn build_request(&self, body: &impl RequestBody) -> ClientRequest {
        ClientRequest {
            operation: self.derive_operation(body),
            authority: self.authority,
            expected: self.preconditions.record,
        }
    }

    /// Like `build_request`, but takes the ID that release c1fd502 derived for `body`, if tenant `name` has applied it.
    pub async fn resolve_request(
        &self,
        controller: &Controller,
        name: &str,
        body: &impl RequestBody,
    ) -> Result<ClientRequest> {
        let mut request = self.build_request(body);
        if let Some(operation) = self.derive_earlier_operation(body)
            && (controller.get_current_tenant(name).await?).is_applied(operation)
        {
            request.operation = operation;
        }
        Ok(request)
    }

    pub fn derive_operation(&self, body: &impl RequestBody) -> OperationId {
        let operation = self.hash_request(&body.encode_text());
        operation.unwrap_or_else(|| OperationId(rand::random()))
    }

    /// Returns the ID that release c1fd502 derives for `body`, if that differs.
    pub fn derive_earlier_operation(&self, body: &impl RequestBody) -> Option<OperationId> {
        self.hash_request(&body.encode_earlier_text()?)
    }

    /// The ID covers the whole request, so a key that is reused for another one cannot hide it.
    /// Each token of the scope `branches` has its own keys. The hashed text is a stored format.
    fn hash_request(&self, body_text: &str) -> Option<OperationId> {
        let key = self.idempotency_key.as_ref()?.encode_text();
        let token = match self.authority {
            Authority::Tenant => String::new(),
            Authority::Token(hash) => format!("[{}], ", hash.map(|it| it.to_string()).join(", ")),
        };
        let text = format!("({token}{key}, {}, {body_text})", self.path.encode_text());
        Some(OperationId(compute_hash(0, &text)))
    }
}

impl<S: Sync> FromRequestParts<S> for Idempotency {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HttpResult<Self> {
        let preconditions = PreconditionHeaders::from_request_parts(parts, &()).await?;
        let key = parts.headers.get(api::IDEMPOTENCY_KEY_HEADER);
        Ok(Self {
            idempotency_key: key.map(|key| key.as_bytes().escape_ascii().to_string()),
            path: parts.uri.path().to_owned(),
            authority: get_caller(parts).get_authority(),
            preconditions,
        })
    }
}

/// A query string.
pub struct Parameters<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Parameters<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HttpResult<Self> {
        let query = Query::try_from_uri(&parts.uri);
        query
            .map(|query| Self(query.0))
            .map_err(|rejection| Error::new_invalid_value(rejection.body_text()).into())
    }
}

/// Returns `request` with its whole body in memory.
pub async fn receive_body(request: Request) -> Result<Request> {
    let (parts, body) = request.into_parts();
    let read = tokio::time::timeout(BODY_TIMEOUT, axum::body::to_bytes(body, BODY_BYTES_MAX));
    let bytes = read
        .await
        .map_err(|_| {
            Error::new_invalid_value(format!(
                "the request body took longer than {BODY_TIMEOUT:?}"
            ))
        })?
        .map_err(|error| {
            Error::new_invalid_value(format!(
                "cannot read the request body: {error}; a body has at most {BODY_BYTES_MAX} bytes"
            ))
        })?;
    Ok(Request::from_parts(parts, bytes.into()))
}

/// A JSON body, whatever the content type says. An empty body is an empty object.
pub struct Body<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Body<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, state: &S) -> HttpResult<Self> {
        let bytes = Bytes::from_request(request, state).await;
        let bytes = bytes.map_err(|rejection| Error::new_invalid_value(rejection.body_text()))?;
        let json = match bytes
            .strip_prefix("\u{feff}".as_bytes())
            .unwrap_or(&bytes)
            .trim_ascii()
        {
            [] => b"{}",
            json => json,
        };
        let body = serde_json::from_slice(json);
        body.map(Self).map_err(|error| {
            Error::new_invalid_value(format!("invalid request body: {error}")).into()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operation_ids_are_those_of_earlier_releases() {
        let token_text = format!("([{}7], ", "7, ".repeat(31));
        for (authority, prefix) in [
            (Authority::Tenant, "("),
            (Authority::Token([7; 32]), &token_text),
        ] {
            let idempotency = Idempotency {
                idempotency_key: Some("a\\'".to_owned()),
                path: "/v1/tenants/b".to_owned(),
                authority,
                preconditions: Default::default(),
            };
            let text = format!(r#"{prefix}"a\\'", "/v1/tenants/b", ())"#);
            let hash = blake3::hash(&[&[0; 8], text.as_bytes()].concat());
            let operation = idempotency.derive_operation(&());
            assert_eq!(operation.0.to_le_bytes(), hash.as_bytes()[..8]);
        }
    }
}
