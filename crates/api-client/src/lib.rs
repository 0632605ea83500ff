//! Finding the service, and calling it with retries.

mod early_attempt;
mod preconditions;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use api::{ApiError, ErrorBody, ErrorCode, Preconditions};
use futures::{StreamExt, stream::FuturesUnordered};
use reqwest::{Certificate, Url};
use serde::{Serialize, de::DeserializeOwned};

pub use reqwest::Method;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A controller that does not answer a health request in this time is passed over.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// After the reply of a controller that is not ready, the others have this long to reply.
const READY_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a request is repeated after responses were lost.
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A restore or a GET leaves a controller that is silent for this long, if another one answers.
const EARLY_PROBE_TIMEOUT: Duration = Duration::from_millis(400);
const EARLY_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Limits the repetitions with preconditions that were read again.
const PRECONDITION_RETRY_COUNT: usize = 10;

/// Where the REST API is.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ApiOptions {
    /// The URLs of the controllers, separated by commas; the token is read from BUNTING_API_TOKEN
    /// [default: the local cluster]
    #[arg(
        long,
        global = true,
        env = "BUNTING_API_URL",
        value_name = "URL",
        value_delimiter = ','
    )]
    api_url: Vec<String>,
    /// A PEM file of the certificate authorities to trust, instead of the system's
    #[arg(long, global = true, env = "BUNTING_API_CA", value_name = "FILE")]
    api_ca: Option<PathBuf>,
}

pub struct Service {
    http: reqwest::Client,
    urls: Vec<Url>,
    token: String,
}

/// What the attempts of one call share.
struct CallState<'a> {
    method: Method,
    /// The segments after `/v1`.
    path: &'a [&'a str],
    idempotency_key: String,
    preconditions: Preconditions,
    has_unanswered_attempt: bool,
}

impl<'a> CallState<'a> {
    fn new(method: Method, path: &'a [&'a str]) -> Self {
        Self {
            method,
            path,
            idempotency_key: format!("{:032x}", rand::random::<u128>()),
            preconditions: Preconditions::default(),
            has_unanswered_attempt: false,
        }
    }

    /// A refusal promises that nothing has changed, but an unanswered attempt may still complete.
    fn convert_refusal(&self, error: ApiError) -> ApiError {
        let is_read_only =
            self.method == Method::GET || matches!(self.path, ["tenants", _, "diff" | "verify"]);
        if is_read_only || !self.has_unanswered_attempt || error.code == ErrorCode::Unavailable {
            return error;
        }
        ErrorCode::Unavailable.with_message(format!(
            "an unanswered attempt may still take effect, and its repetition was refused: {error}"
        ))
    }
}

impl ApiOptions {
    /// Returns no URL if the service is the local cluster.
    pub fn list_urls(&self) -> Vec<String> {
        let urls = self.api_url.iter().filter(|url| !url.trim().is_empty());
        urls.cloned().collect()
    }

    /// Returns the variables that give a child process the same remote service.
    pub fn list_variables(&self) -> impl Iterator<Item = (&str, std::ffi::OsString)> {
        let authorities = self
            .api_ca
            .iter()
            .map(|path| ("BUNTING_API_CA", path.into()));
        authorities.chain([("BUNTING_API_URL", self.api_url.join(",").into())])
    }

    /// `find_default` returns the URLs and the token to use if no URL is set.
    pub fn connect_service(
        &self,
        find_default: impl FnOnce() -> anyhow::Result<(Vec<String>, String)>,
    ) -> anyhow::Result<Service> {
        let token = std::env::var("BUNTING_API_TOKEN")
            .ok()
            .filter(|token| !token.trim().is_empty());
        let mut urls = self.list_urls();
        let token = match token {
            token if urls.is_empty() => {
                let default_token;
                (urls, default_token) = find_default()?;
                token.unwrap_or(default_token)
            }
            Some(token) => token,
            None => {
                return Err(refuse_value(
                    "BUNTING_API_URL is set, but BUNTING_API_TOKEN is not",
                ));
            }
        };
        Service::new(&urls, &token, self.api_ca.as_deref())
    }
}

impl Service {
    /// `authorities` is a PEM file that replaces the system's certificate authorities.
    pub fn new(urls: &[String], token: &str, authorities: Option<&Path>) -> anyhow::Result<Self> {
        let urls: Vec<Url> = urls
            .iter()
            .map(|url| parse_url(url))
            .collect::<anyhow::Result<_>>()?;
        let mut http = reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT);
        if let Some(path) = authorities {
            let certificates = node::read_certificates(path)?;
            let certificates = certificates.iter().map(|der| Certificate::from_der(der));
            http = http.tls_certs_only(certificates.collect::<Result<Vec<_>, _>>()?);
        } else if urls.iter().all(|url| url.scheme() == "http") {
            // Loading the system's certificates takes longer than most requests.
            http = http.tls_certs_only([]).no_proxy();
        }
        Ok(Self {
            http: http.build()?,
            urls,
            token: token.trim().to_owned(),
        })
    }
}

fn refuse_value(message: impl std::fmt::Display) -> anyhow::Error {
    ErrorCode::InvalidValue.with_message(message).into()
}

fn parse_response<T: DeserializeOwned>(base: &Url, body: &[u8]) -> anyhow::Result<T> {
    serde_json::from_slice(body).with_context(|| format!("{base} is not a Bunting API"))
}

fn parse_url(text: &str) -> anyhow::Result<Url> {
    if object_client::is_cleartext_outside_loopback(text) {
        return Err(refuse_value(format!(
            "API URL {text:?} is not a loopback address, so it needs https://"
        )));
    }
    let url = Url::parse(text.trim())
        .ok()
        .filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| {
        refuse_value(format!(
            "invalid API URL {text:?}: expected https://HOST:PORT"
        ))
    })
}

impl Service {
    pub async fn get_resource<T: DeserializeOwned>(&self, path: &[&str]) -> anyhow::Result<T> {
        self.query_resource(path, &[] as &[(); 0]).await
    }

    /// Without `preconditions`, deletes the tenant that has `name` at the start of this call.
    pub async fn delete_tenant(
        &self,
        name: &str,
        preconditions: Option<Preconditions>,
        parameters: api::DeleteTenant,
    ) -> anyhow::Result<api::TenantName> {
        let path = ["tenants", name];
        let mut call = CallState::new(Method::DELETE, &path);
        call.preconditions = preconditions.unwrap_or_default();
        self.send_request(call, |request| request.query(&parameters))
            .await
    }

    pub async fn remove_node(
        &self,
        name: &str,
        parameters: api::RemoveNode,
    ) -> anyhow::Result<api::Node> {
        let path = ["nodes", name];
        let call = CallState::new(Method::DELETE, &path);
        self.send_request(call, |request| request.query(&parameters))
            .await
    }

    /// Sends GET with `parameters` as the query string.
    pub async fn query_resource<T: DeserializeOwned>(
        &self,
        path: &[&str],
        parameters: &impl Serialize,
    ) -> anyhow::Result<T> {
        self.send_request(CallState::new(Method::GET, path), |request| {
            request.query(parameters)
        })
        .await
    }

    pub async fn call_endpoint<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        self.send_request(CallState::new(method, path), |request| request.json(body))
            .await
    }

    /// Like [`Self::call_endpoint`], but repeats a call that a reachable controller fails as `unavailable`.
    /// All attempts have one idempotency key, so the call must have no preconditions.
    pub async fn call_repeatedly<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        body: &impl Serialize,
        mut attempt_count: u32,
    ) -> anyhow::Result<T> {
        let mut first = CallState::new(method.clone(), path);
        loop {
            let call = CallState {
                idempotency_key: first.idempotency_key.clone(),
                ..CallState::new(method.clone(), path)
            };
            let error = match self.send_request(call, |request| request.json(body)).await {
                Ok(value) => return Ok(value),
                Err(error) => error.downcast::<ApiError>()?,
            };
            attempt_count = attempt_count.saturating_sub(1);
            if error.code != ErrorCode::Unavailable
                || attempt_count == 0
                || self
                    .probe_controller(self.choose_controller().await)
                    .await
                    .is_err()
            {
                return Err(first.convert_refusal(error).into());
            }
            first.has_unanswered_attempt = true;
        }
    }

    pub async fn call_without_body<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
    ) -> anyhow::Result<T> {
        self.send_request(CallState::new(method, path), |request| request)
            .await
    }

    /// Returns a successful response whose body is still to be read.
    pub async fn open_stream(
        &self,
        method: Method,
        path: &[&str],
        body: &impl Serialize,
    ) -> anyhow::Result<reqwest::Response> {
        self.exchange_request(
            CallState::new(method, path),
            |request| request.json(body),
            async |response| Ok(response),
        )
        .await
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        call: CallState<'_>,
        complete: impl Fn(reqwest::RequestBuilder) -> reqwest::RequestBuilder,
    ) -> anyhow::Result<T> {
        let read = async |response: reqwest::Response| {
            Ok((response.url().join("/"), response.bytes().await?))
        };
        let (base, body) = self.exchange_request(call, complete, read).await?;
        parse_response(&base?, &body)
    }

    /// Reads the preconditions of `call` first, unless it has some.
    async fn exchange_request<T>(
        &self,
        mut call: CallState<'_>,
        complete: impl Fn(reqwest::RequestBuilder) -> reqwest::RequestBuilder,
        read: impl AsyncFn(reqwest::Response) -> reqwest::Result<T>,
    ) -> anyhow::Result<T> {
        // An empty or dotted segment would change which operation the URL names.
        for segment in call.path {
            node::parse_name(segment).map_err(refuse_value)?;
        }
        let sample = complete(self.http.post(self.urls[0].clone())).build()?;
        let bytes = sample.body().and_then(reqwest::Body::as_bytes);
        let body = serde_json::from_slice(bytes.unwrap_or(b"{}"))?;
        let target = preconditions::find_target(&call.method, call.path, &body)
            .filter(|_| call.preconditions == Preconditions::default());
        let mut early_result = None;
        match &target {
            Some(target) if matches!(call.path, ["tenants", _, "restores"]) => {
                let send = async |call: &mut CallState<'_>| {
                    self.send_attempts(call, &complete, &read).await
                };
                early_result = self.send_early_attempt(&mut call, target, send).await?;
            }
            Some(target) => call.preconditions = self.read_preconditions(call.path, target).await?,
            None => {}
        }
        let target = target.unwrap_or_default();
        let mut retry_count = 0;
        loop {
            let result = match early_result.take() {
                Some(result) => result,
                None => self.send_attempts(&mut call, &complete, &read).await,
            };
            let error = match result {
                Ok(value) => return Ok(value),
                Err(error) => error.downcast::<ApiError>()?,
            };
            // An unanswered attempt may have been applied, and then reversed by a later request.
            if error.code != ErrorCode::PreconditionFailed
                || call.has_unanswered_attempt
                || (call.preconditions.cluster_version.is_none()
                    && call.preconditions.is_cached.is_none())
                || retry_count == PRECONDITION_RETRY_COUNT
            {
                return Err(call.convert_refusal(error).into());
            }
            retry_count += 1;
            call.preconditions = Preconditions {
                request_time: call.preconditions.request_time.take(),
                ..self.read_preconditions(call.path, &target).await?
            };
        }
    }

    /// Repeats `call` until a controller answers it.
    async fn send_attempts<T>(
        &self,
        call: &mut CallState<'_>,
        complete: &impl Fn(reqwest::RequestBuilder) -> reqwest::RequestBuilder,
        read: &impl AsyncFn(reqwest::Response) -> reqwest::Result<T>,
    ) -> anyhow::Result<T> {
        let (method, path) = (call.method.clone(), call.path);
        let (mut first_failure_at, mut slow_exchange) = (None, None);
        let mut may_switch_early = self.urls.len() > 1
            && (method == Method::GET || matches!(path, ["tenants", _, "restores"]));
        loop {
            let base = self.choose_controller().await;
            let request = self.http.request(method.clone(), build_url(base, path));
            let request = preconditions::add_headers(request, &call.preconditions)
                .bearer_auth(&self.token)
                .header(api::IDEMPOTENCY_KEY_HEADER, &call.idempotency_key);
            let mut exchange = Box::pin(async {
                let response = complete(request).send().await?;
                reqwest::Result::Ok(match response.status() {
                    status if status.is_success() => Ok(read(response).await?),
                    status => Err((status, response.bytes().await?)),
                })
            });
            let mut result = tokio::select! {
                result = &mut exchange => result.map_err(|error| {
                    call.has_unanswered_attempt |= !error.is_connect();
                    anyhow!(error.without_url())
                }),
                () = self.wait_until_unresponsive(base) => {
                    call.has_unanswered_attempt = true;
                    Err(anyhow!("it has stopped answering"))
                }
                () = self.wait_for_better_controller(base), if may_switch_early => {
                    may_switch_early = false;
                    slow_exchange = Some(exchange);
                    continue;
                }
            };
            // A refusal is final only if the slow controller refuses too.
            if let (Ok(Err(_)), Some(exchange)) = (&result, &mut slow_exchange)
                && method != Method::GET
            {
                match tokio::time::timeout(PROBE_TIMEOUT, exchange).await {
                    Ok(Ok(answer)) if !matches!(&answer, Err((status, _)) if status.is_client_error()) => {
                        result = Ok(answer)
                    }
                    Ok(Ok(_)) => {}
                    _ => call.has_unanswered_attempt = true,
                }
            }
            match result {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err((status, body))) => {
                    return Err(match serde_json::from_slice::<ErrorBody>(&body) {
                        Ok(body) => body.error.into(),
                        Err(_) => anyhow!("{base} answered {status}"),
                    });
                }
                Err(_)
                    if first_failure_at.get_or_insert_with(Instant::now).elapsed()
                        < RETRY_TIMEOUT =>
                {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) => {
                    let message = format!("cannot reach the controller at {base}: {error:#}");
                    return Err(ErrorCode::Unavailable.with_message(message).into());
                }
            }
        }
    }

    /// Returns the first controller that is ready, or else the first that answers.
    async fn choose_controller(&self) -> &Url {
        if self.urls.len() == 1 {
            return &self.urls[0];
        }
        let mut probes = FuturesUnordered::from_iter(
            (self.urls.iter()).map(async |url| (url, self.probe_controller(url).await)),
        );
        let (mut unready, mut deadline) = (None, tokio::time::Instant::now() + PROBE_TIMEOUT);
        while let Ok(Some((url, result))) = tokio::time::timeout_at(deadline, probes.next()).await {
            match result {
                Ok(status) if status.is_success() => return url,
                Ok(_) if unready.is_none() => {
                    (unready, deadline) = (Some(url), tokio::time::Instant::now() + READY_TIMEOUT);
                }
                _ => {}
            }
        }
        unready.unwrap_or(&self.urls[0])
    }

    /// Requests such as a verification have no time limit, so a paused controller is found by probes.
    async fn wait_until_unresponsive(&self, base: &Url) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            if self
                .probe_controller(base)
                .await
                .is_err_and(|error| error.is_timeout())
            {
                return;
            }
        }
    }

    async fn wait_for_better_controller(&self, base: &Url) {
        loop {
            tokio::time::sleep(EARLY_PROBE_INTERVAL).await;
            let probe = tokio::time::timeout(EARLY_PROBE_TIMEOUT, self.probe_controller(base));
            if probe.await.is_err() && self.choose_controller().await != base {
                return;
            }
        }
    }

    /// The status is a success only if the controller reaches a node of each role.
    async fn probe_controller(&self, base: &Url) -> reqwest::Result<reqwest::StatusCode> {
        self.http
            .get(build_url(base, &["health"]))
            .timeout(PROBE_TIMEOUT)
            .send()
            .await
            .map(|response| response.status())
    }
}

fn build_url(base: &Url, path: &[&str]) -> Url {
    let mut url = base.clone();
    let prefix = base.path().trim_end_matches('/').trim_end_matches("/v1");
    url.set_path(&format!("{prefix}/v1/{}", path.join("/")));
    url
}
