//! Writes. A timeout is neither success nor failure, so the outcome of a conditional write is
//! derived from all of its attempts.

use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use object_store::{Error as StoreError, ObjectStoreExt, PutMode, UpdateVersion};

use crate::read::read_object;
use crate::request::{Method, Request, is_missing_key};
use crate::{Error, ObjectClient, Result, Version, parse_key};

pub type RetryCondition<'a> = &'a (dyn Fn() -> bool + Sync);

/// The outcome of [`ObjectClient::compare_and_swap`].
#[must_use]
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CasOutcome {
    /// The object held the given bytes, at this version.
    Written(Version),
    /// The precondition was false, and no attempt of this call took effect.
    Conflict,
    /// The write may have taken effect and been replaced since, or may take effect later. Read the
    /// object and look for the operation's ID.
    Indeterminate,
}

impl ObjectClient {
    /// Writes an object unconditionally. A delayed attempt may take effect after a later write or
    /// delete of the same key, so use this only where any version will do.
    pub async fn put_object(&self, key: &str, bytes: Bytes) -> Result<()> {
        let path = parse_key(key)?;
        let store = self.get_partition(&path);
        let request = Request {
            byte_count: bytes.len() as u64,
            is_hedged: false,
            ..self.start_request(Method::Put, &path)
        };
        let attempt = || store.put(&path, bytes.clone().into());
        request.send_with_retries(attempt).await?;
        request.record_bytes(bytes.len());
        Ok(())
    }

    /// Creates an object that is never overwritten. `Ok` means that the store holds exactly
    /// `bytes` under `key`, whoever wrote them; other content gives [`Error::AlreadyExists`].
    pub async fn put_immutable(&self, key: &str, bytes: Bytes) -> Result<()> {
        let path = parse_key(key)?;
        let request = self.start_request(Method::Put, &path);
        loop {
            if put_conditional(request, &bytes, None, &|| true)
                .await?
                .is_ok()
            {
                return Ok(());
            }
            match read_back(request).await? {
                Some(object) if object.bytes == bytes => return Ok(()),
                Some(_) => return Err(Error::AlreadyExists { key: key.into() }),
                None => continue,
            }
        }
    }

    /// Like [`Self::put_immutable`], under [`Self::with_extensible_timeout`].
    pub async fn upload_immutable(&self, key: &str, bytes: Bytes) -> Result<()> {
        let client = self.with_extensible_timeout(self.timeout);
        client.put_immutable(key, bytes).await
    }

    /// Replaces the object if its version is `expected`, or creates it if `expected` is `None`.
    ///
    /// After a lost response, finding `bytes` in the store counts as `Written`. Where two writers
    /// must not both succeed, their bodies must therefore differ, for example by an operation ID.
    /// An unreachable store gives `Indeterminate`; `Err` means that nothing was written.
    pub async fn compare_and_swap(
        &self,
        key: &str,
        expected: Option<&Version>,
        bytes: Bytes,
    ) -> Result<CasOutcome> {
        self.compare_and_swap_while(key, expected, bytes, &|| true)
            .await
    }

    /// Like [`Self::compare_and_swap`], but repeats no attempt once `is_current` returns false.
    /// The outcome is then `Indeterminate`.
    pub async fn compare_and_swap_while(
        &self,
        key: &str,
        expected: Option<&Version>,
        bytes: Bytes,
        is_current: RetryCondition<'_>,
    ) -> Result<CasOutcome> {
        // A delayed duplicate of a create could bring back an object that was deleted since.
        self.swap_object(key, expected, bytes, expected.is_some(), is_current)
            .await
    }

    pub(crate) async fn swap_object(
        &self,
        key: &str,
        expected: Option<&Version>,
        bytes: Bytes,
        is_hedged: bool,
        is_current: RetryCondition<'_>,
    ) -> Result<CasOutcome> {
        let path = parse_key(key)?;
        let request = Request {
            is_hedged,
            ..self.start_request(Method::Put, &path)
        };
        match put_conditional(request, &bytes, expected, is_current).await {
            Ok(Ok(version)) => Ok(CasOutcome::Written(version)),
            Ok(Err(Refusal::Definite)) => Ok(CasOutcome::Conflict),
            Ok(Err(Refusal::AfterUnknownOutcome)) => Ok(match read_back(request).await {
                Ok(Some(object)) if object.bytes == bytes => CasOutcome::Written(object.version),
                _ => CasOutcome::Indeterminate,
            }),
            Err(error @ Error::Unavailable { .. }) => {
                tracing::warn!(%error, "the outcome of a conditional write is unknown");
                Ok(CasOutcome::Indeterminate)
            }
            Err(error) => Err(error),
        }
    }
}

/// Why a conditional write ended without a confirmation.
pub(crate) enum Refusal {
    /// The precondition was false for the only attempt.
    Definite,
    /// Another attempt of the same write has an unknown outcome, and may be the cause.
    AfterUnknownOutcome,
}

pub(crate) async fn put_conditional(
    mut request: Request<'_>,
    bytes: &Bytes,
    expected: Option<&Version>,
    is_current: RetryCondition<'_>,
) -> Result<Result<Version, Refusal>> {
    request.byte_count = bytes.len() as u64;
    let store = request.client.get_partition(request.path);
    let mode = expected.map_or(PutMode::Create, |version| {
        PutMode::Update(UpdateVersion {
            e_tag: Some(version.0.clone()),
            version: None,
        })
    });
    let attempt_count = AtomicUsize::new(0);
    let attempt = || async {
        if attempt_count.fetch_add(1, Ordering::Relaxed) > 0 && !is_current() {
            // A permanent error ends the retries, and cancels no attempt that is in flight.
            let source = "the write was withdrawn".into();
            return Err(StoreError::NotSupported { source });
        }
        let response = store.put_opts(request.path, bytes.clone().into(), mode.clone().into());
        match response.await {
            Ok(result) => Version::from_etag(result.e_tag).map(Some),
            Err(error) if is_precondition_false(&error) => Ok(None),
            Err(error) => Err(error),
        }
    };
    let result = request.send_with_retries(attempt).await;
    let is_only_attempt = attempt_count.into_inner() == 1;
    match result {
        Ok(Some(version)) => {
            request.record_bytes(bytes.len());
            Ok(Ok(version))
        }
        Ok(None) if is_only_attempt => Ok(Err(Refusal::Definite)),
        Ok(None) => Ok(Err(Refusal::AfterUnknownOutcome)),
        Err(Error::Rejected { key, message }) if !is_only_attempt => Err(Error::Unavailable {
            method: "PUT",
            key,
            timeout: request.client.timeout,
            last_error: message,
        }),
        Err(error) => Err(error),
    }
}

/// `object_store` reports status 409, a collision of concurrent writes that calls for a retry,
/// with the same variant as an existing key. It reports any 404 as a false precondition.
fn is_precondition_false(error: &StoreError) -> bool {
    match error {
        StoreError::Precondition { .. } => {
            is_missing_key(error) || !error.to_string().contains("404 Not Found")
        }
        StoreError::AlreadyExists { .. } => !error.to_string().contains("409 Conflict"),
        _ => false,
    }
}

async fn read_back(mut request: Request<'_>) -> Result<Option<crate::Object>> {
    let now = tokio::time::Instant::now();
    if request.may_be_slow_write() && now >= request.deadline {
        request.deadline = now + request.client.timeout;
    }
    read_object(Request {
        method: Method::Get,
        is_hedged: true,
        ..request
    })
    .await
}
