//! Deadlines, retries, hedging, concurrency limits and metrics, shared by every operation.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use object_store::{ObjectStoreExt, path::Path};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::retry_budget::RequestClass;
use crate::{Error, ObjectClient, Result};

const BACKOFF_MIN: Duration = Duration::from_millis(10);
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// The first attempt's timeout, before the allowance for its size. It doubles after each timeout.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
/// The time that slow attempts may add to a call with an extensible timeout.
const EXTENSION_MAX: Duration = Duration::from_secs(1800);
/// The time that slow attempts may add to a PUT of a client that accepts slow writes.
const SLOW_WRITE_EXTENSION_MAX: Duration = Duration::from_secs(60);
/// Each such period needs a successful read.
const SLOW_WRITE_PROBE_INTERVAL: Duration = Duration::from_secs(4);
const EXPECTED_BYTES_PER_SECOND: f64 = 100e6;
const SLOWEST_BYTES_PER_SECOND: f64 = 5e6;
/// Larger transfers are bound by bandwidth, which a second request would only consume.
const HEDGED_BYTES_MAX: u64 = 4 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Method {
    Get,
    List,
    Put,
    Delete,
}

impl Method {
    fn get_name(self) -> &'static str {
        match self {
            Self::Get => "GET",
            Self::List => "LIST",
            Self::Put => "PUT",
            Self::Delete => "DELETE",
        }
    }
}

/// One logical request, which may take several attempts.
#[derive(Clone, Copy)]
pub(crate) struct Request<'a> {
    pub client: &'a ObjectClient,
    pub method: Method,
    pub path: &'a Path,
    pub byte_count: u64,
    pub is_hedged: bool,
    pub deadline: Instant,
}

impl ObjectClient {
    pub(crate) fn start_request<'a>(&'a self, method: Method, path: &'a Path) -> Request<'a> {
        Request {
            client: self,
            method,
            path,
            byte_count: 0,
            is_hedged: method != Method::Delete && self.is_hedged && !self.is_bulk,
            deadline: Instant::now() + self.timeout,
        }
    }
}

impl Request<'_> {
    /// Runs `attempt` until it succeeds, fails permanently or the deadline passes. `attempt` maps
    /// the statuses that are answers (404, 412) to `Ok`.
    pub async fn send_with_retries<T, F>(self, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        tracing::trace!(
            method = %self.method.get_name(),
            key = %self.path,
            endpoints = %self.client.shared.endpoints,
            "object store request"
        );
        let started_at = Instant::now();
        let mut last_error = "no response".to_owned();
        let result = tokio::select! {
            biased;
            result = self.retry_attempt(&attempt, &mut last_error) => Some(result),
            () = self.wait_for_deadline() => None,
        };
        metrics::histogram!("bunting_object_store_request_seconds", &self.get_labels())
            .record(started_at.elapsed());
        if let Some(Ok(_)) = &result
            && self.method != Method::Delete
        {
            let index = usize::from(self.method == Method::Put);
            let call_count = &self.client.shared.successful_call_counts[index];
            call_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        }
        result.unwrap_or_else(|| Err(self.build_unavailable_error(last_error)))
    }

    pub fn may_be_slow_write(&self) -> bool {
        self.client.accepts_slow_writes && self.method == Method::Put
    }

    async fn wait_for_deadline(self) {
        let mut deadline = self.deadline + EXTENSION_MAX * u32::from(self.client.is_extensible);
        while self.may_be_slow_write() && deadline < self.deadline + SLOW_WRITE_EXTENSION_MAX {
            sleep_until(deadline - SLOW_WRITE_PROBE_INTERVAL).await;
            let probe = self.client.get_partition(self.path).head(self.path);
            match timeout_at(deadline, probe).await {
                Ok(Ok(_) | Err(object_store::Error::NotFound { .. })) => {
                    deadline += SLOW_WRITE_PROBE_INTERVAL;
                }
                _ => break,
            }
        }
        sleep_until(deadline).await;
    }

    fn build_unavailable_error(&self, last_error: String) -> Error {
        Error::Unavailable {
            method: self.method.get_name(),
            key: self.path.to_string(),
            timeout: self.client.timeout,
            last_error,
        }
    }

    async fn wait_for_gates(self, last_error: &mut String) -> Result<()> {
        let is_write = matches!(self.method, Method::Put | Method::Delete);
        let write_gate = self.client.write_gate.as_ref().filter(|_| is_write);
        for gate in self.client.gate.iter().chain(write_gate) {
            if *gate.borrow() {
                continue;
            }
            let reason = "the store is not yet verified to be this cluster's";
            let initial_error = std::mem::replace(last_error, reason.to_owned());
            timeout_at(self.deadline, gate.clone().wait_for(|is_open| *is_open))
                .await
                .map_err(|_| self.build_unavailable_error(reason.to_owned()))?
                .map_err(|_| Error::Configuration(reason.to_owned()))?;
            *last_error = initial_error;
        }
        Ok(())
    }

    async fn retry_attempt<T, F>(
        self,
        attempt: &impl Fn() -> F,
        last_error: &mut String,
    ) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let permits = match self.method {
            Method::Get | Method::List => &self.client.shared.read_permits,
            Method::Put | Method::Delete => &self.client.shared.write_permits,
        };
        let mut backoff = BACKOFF_MIN;
        let mut attempt_timeout =
            ATTEMPT_TIMEOUT + self.get_transfer_time(SLOWEST_BYTES_PER_SECOND);
        if self.client.is_bulk {
            attempt_timeout = self.client.timeout;
        }
        let is_adaptive =
            self.may_be_slow_write() || self.client.is_extensible && self.method == Method::Put;
        let durations = &self.client.shared.write_durations;
        if is_adaptive {
            attempt_timeout = attempt_timeout.max(durations.get_duration(self.byte_count) * 3);
        }
        let budget = self.client.shared.retry_budgets.get_budget(RequestClass {
            prefix: self.get_prefix().to_owned(),
            partition_index: self.client.get_partition_index(self.path),
            is_write: matches!(self.method, Method::Put | Method::Delete),
            is_background: self.client.is_background,
        });
        loop {
            let admission = budget.admit_attempt(backoff > BACKOFF_MIN).await;
            self.wait_for_gates(last_error).await?;
            let permit = permits.acquire().await;
            let started_at = Instant::now();
            let result = timeout(attempt_timeout, self.hedge_attempt(attempt)).await;
            admission.record_outcome(matches!(result, Ok(Ok(_))));
            *last_error = match result {
                Ok(Ok(value)) => {
                    if self.method == Method::Put {
                        durations.record_duration(self.byte_count, started_at.elapsed());
                    }
                    return Ok(value);
                }
                Ok(Err(error)) if is_permanent(&error) => {
                    return Err(Error::Rejected {
                        key: self.path.to_string(),
                        message: error.to_string(),
                    });
                }
                Ok(Err(error)) if Instant::now() >= self.deadline => {
                    return Err(self.build_unavailable_error(error.to_string()));
                }
                Ok(Err(error)) => error.to_string(),
                Err(_) => {
                    attempt_timeout *= 2;
                    "the attempt timed out".to_owned()
                }
            };
            drop(permit);
            tracing::debug!(key = %self.path, error = last_error, "object store attempt failed");
            metrics::counter!("bunting_object_store_errors_total", &self.get_labels()).increment(1);
            let jitter = self.client.shared.retry_jitter * rand::random_range(-1.0..1.0);
            sleep(backoff.mul_f64(1.0 + jitter)).await;
            backoff = (backoff * 2).min(BACKOFF_MAX);
        }
    }

    /// Starts a second attempt if the first is slow, and returns the first success.
    async fn hedge_attempt<T, F>(self, attempt: &impl Fn() -> F) -> object_store::Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let shared = &self.client.shared;
        let start_attempt = || {
            metrics::counter!("bunting_object_store_requests_total", &self.get_labels())
                .increment(1);
            Box::pin(attempt())
        };
        let mut first = start_attempt();
        let is_hedged = self.is_hedged && self.byte_count <= HEDGED_BYTES_MAX;
        let Some(hedge_delay) = shared.hedge_delay.filter(|_| is_hedged) else {
            return first.await;
        };
        let hedge_delay = hedge_delay + self.get_transfer_time(EXPECTED_BYTES_PER_SECOND);
        if let Ok(result) = timeout(hedge_delay, &mut first).await {
            return result;
        }
        let Ok(_permit) = shared.hedge_permits.try_acquire() else {
            return first.await;
        };
        metrics::counter!("bunting_object_store_hedges_total", &self.get_labels()).increment(1);
        let (Either::Left((result, other)) | Either::Right((result, other))) =
            pin!(select(first, start_attempt())).await;
        match result {
            Ok(value) => Ok(value),
            Err(_) => other.await,
        }
    }

    fn get_transfer_time(&self, bytes_per_second: f64) -> Duration {
        Duration::from_secs_f64(self.byte_count as f64 / bytes_per_second)
    }

    pub fn record_bytes(&self, byte_count: usize) {
        metrics::counter!("bunting_object_store_bytes_total", &self.get_labels())
            .increment(byte_count as u64);
        if self.method == Method::Put {
            let kind = match self.get_prefix() {
                "log" => "archive",
                "layers" | "manifests" => "layers",
                _ => "control",
            };
            metrics::counter!("bunting_sent_bytes_total", "kind" => kind, "zone" => "store")
                .increment(byte_count as u64);
        }
    }

    fn get_prefix(&self) -> &str {
        self.path.as_ref().split('/').next().unwrap_or_default()
    }

    fn get_labels(&self) -> [(&'static str, metrics::SharedString); 2] {
        [
            ("method", self.method.get_name().into()),
            ("prefix", self.get_prefix().to_owned().into()),
        ]
    }
}

fn is_permanent(error: &object_store::Error) -> bool {
    use object_store::Error as StoreError;
    match error {
        // A request that was delayed gets this code too, and the next attempt has a new signature.
        StoreError::PermissionDenied { .. } => !has_error_code(error, "RequestTimeTooSkewed"),
        StoreError::InvalidPath { .. }
        | StoreError::NotSupported { .. }
        | StoreError::NotImplemented { .. }
        | StoreError::Unauthenticated { .. } => true,
        _ => has_error_code(error, "NoSuchBucket"),
    }
}

/// `object_store` exposes the body of an error response only as text.
fn has_error_code(error: &object_store::Error, code: &str) -> bool {
    error.to_string().contains(&format!("<Code>{code}</Code>"))
}

/// Status 404 alone proves nothing: a missing bucket and a gateway without a route answer it too.
/// The second message is that of `object_store`'s in-memory store.
pub(crate) fn is_missing_key(error: &object_store::Error) -> bool {
    has_error_code(error, "NoSuchKey") || error.to_string().contains("No data in memory found")
}

/// Maps the answer that the key is absent to `None`.
pub(crate) fn map_absence<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(error @ object_store::Error::NotFound { .. }) if is_missing_key(&error) => Ok(None),
        result => result.map(Some),
    }
}
