//! The endpoints outside the S3 API, and their client. `/_admin/` needs the secret access key as
//! a bearer token.

use std::time::Duration;

use anyhow::Context;
use axum::Json;
use axum::body::Body;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use serde::de::DeserializeOwned;
use subtle::ConstantTimeEq;

use crate::error::S3Error;
use crate::server::State;
use crate::signature::get_header;
use crate::{FaultRule, Statistics};

const FAULTS_PATH: &str = "/_admin/faults";
const STATISTICS_PATH: &str = "/_admin/statistics";
const BODY_BYTES_MAX: usize = 16 << 10;
const TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) fn is_admin_request(request: &Parts) -> bool {
    let paths = ["/health", "/metrics", FAULTS_PATH, STATISTICS_PATH];
    request.uri.query().is_none() && paths.contains(&request.uri.path())
}

pub(crate) async fn handle_admin_request(
    state: &State,
    request: &Parts,
    body: Body,
) -> Result<Response, S3Error> {
    let token = get_header(request, "authorization").and_then(|text| text.strip_prefix("Bearer "));
    let secret = state.options.secret_access_key.as_bytes();
    let is_authorized = token.is_some_and(|token| token.as_bytes().ct_eq(secret).into());
    match (request.method.as_str(), request.uri.path()) {
        (_, "/health") => return Ok("serving\n".into_response()),
        (_, "/metrics") => return Ok(state.statistics.lock().render_metrics().into_response()),
        _ if !is_authorized => return Err(S3Error::new(403, "AccessDenied", "wrong token")),
        (_, STATISTICS_PATH) => return Ok(Json(&*state.statistics.lock()).into_response()),
        ("POST", _) => {
            let body = axum::body::to_bytes(body, BODY_BYTES_MAX).await;
            let body = body.map_err(S3Error::invalid_argument)?;
            let rule: FaultRule =
                serde_json::from_slice(&body).map_err(S3Error::invalid_argument)?;
            tracing::info!(?rule, "injecting faults");
            let mut rules = state.fault_rules.write();
            rules.retain(|old| (old.rule.method, &old.rule.prefix) != (rule.method, &rule.prefix));
            rules.push(rule.into());
        }
        ("DELETE", _) => {
            tracing::info!("returning to the default profile");
            state.fault_rules.write().clear();
        }
        _ => {}
    }
    let rules = state.fault_rules.read();
    Ok(Json(Vec::from_iter(rules.iter().map(|active| &active.rule))).into_response())
}

/// Controls the processes of one local object store together.
#[derive(Clone)]
pub struct AdminClient {
    http: reqwest::Client,
    endpoints: Vec<String>,
    secret_access_key: String,
}

impl AdminClient {
    pub fn new(endpoints: Vec<String>, secret_access_key: &str) -> anyhow::Result<Self> {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        Ok(Self {
            http: http.timeout(TIMEOUT).build()?,
            endpoints,
            secret_access_key: secret_access_key.to_owned(),
        })
    }

    /// Returns the rules now in force. Each process gets an equal share of the rule's bandwidth.
    pub async fn inject_faults(&self, rule: &FaultRule) -> anyhow::Result<Vec<FaultRule>> {
        let process_count = self.count_processes()?;
        let share = FaultRule {
            bandwidth_mb: rule.bandwidth_mb.map(|rate| rate.div_ceil(process_count)),
            ..rule.clone()
        };
        self.exchange_rules(reqwest::Method::POST, Some(&share))
            .await
    }

    pub async fn clear_faults(&self) -> anyhow::Result<()> {
        self.call_endpoints::<Vec<FaultRule>>(reqwest::Method::DELETE, FAULTS_PATH, None)
            .await?;
        Ok(())
    }

    pub async fn get_faults(&self) -> anyhow::Result<Vec<FaultRule>> {
        self.exchange_rules(reqwest::Method::GET, None).await
    }

    fn count_processes(&self) -> anyhow::Result<std::num::NonZeroU32> {
        Ok(u32::try_from(self.endpoints.len())?.try_into()?)
    }

    /// Returns the rules with the bandwidth of all processes together.
    async fn exchange_rules(
        &self,
        method: reqwest::Method,
        rule: Option<&FaultRule>,
    ) -> anyhow::Result<Vec<FaultRule>> {
        let process_count = self.count_processes()?;
        let mut responses = self.call_endpoints(method, FAULTS_PATH, rule).await?;
        let mut rules: Vec<FaultRule> = responses.pop().unwrap_or_default();
        for rate in rules
            .iter_mut()
            .filter_map(|rule| rule.bandwidth_mb.as_mut())
        {
            *rate = rate.saturating_mul(process_count);
        }
        Ok(rules)
    }

    pub async fn get_statistics(&self) -> anyhow::Result<Statistics> {
        let parts: Vec<Statistics> = self
            .call_endpoints(reqwest::Method::GET, STATISTICS_PATH, None)
            .await?;
        let counters = parts.into_iter().flat_map(|part| part.counters).collect();
        Ok(Statistics { counters })
    }

    async fn call_endpoints<T: DeserializeOwned>(
        &self,
        method: reqwest::Method,
        path: &str,
        rule: Option<&FaultRule>,
    ) -> anyhow::Result<Vec<T>> {
        let mut responses = Vec::new();
        for endpoint in &self.endpoints {
            let mut request = self
                .http
                .request(method.clone(), format!("{endpoint}{path}"));
            if let Some(rule) = rule {
                request = request.json(rule);
            }
            let request = request.bearer_auth(&self.secret_access_key);
            let response = async { request.send().await?.error_for_status()?.json().await };
            let context = || format!("cannot reach the object store at {endpoint}");
            responses.push(response.await.with_context(context)?);
        }
        Ok(responses)
    }
}
