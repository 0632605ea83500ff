//! Sends a restore with the preconditions from a controller's cache, while the current ones are read.
//!
//! That read is a request to the object store. The controller checks the preconditions against the
//! current record when it publishes the copy, so outdated ones change nothing. The call then continues
//! with the current ones, as if it had waited for them.

use std::pin::pin;

use api::{ApiError, Preconditions, RequestKind, RequestTarget};
use futures::FutureExt;

use crate::{CallState, Service};

fn has_same_target(left: &Preconditions, right: &Preconditions) -> bool {
    (&left.tenant_id, &left.branch_id) == (&right.tenant_id, &right.branch_id)
}

impl Service {
    /// Returns the result of an attempt that counts as the call's first. Leaves the preconditions
    /// for any further attempt in `call`.
    pub(crate) async fn send_early_attempt<T>(
        &self,
        call: &mut CallState<'_>,
        target: &RequestTarget,
        send: impl AsyncFnOnce(&mut CallState<'_>) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<anyhow::Result<T>>> {
        let cached_target = RequestTarget {
            kind: RequestKind::CachedCopy,
            ..target.clone()
        };
        let path = call.path;
        let mut read_current = pin!(self.read_preconditions(path, target).fuse());
        call.preconditions = tokio::select! {
            current = &mut read_current => {
                call.preconditions = current?;
                return Ok(None);
            }
            // A controller of an earlier release refuses this kind.
            Ok(cached) = self.read_preconditions(path, &cached_target) => cached,
        };
        let mut current = None;
        let result = {
            let mut attempt = pin!(send(call));
            loop {
                tokio::select! {
                    result = &mut attempt => break result,
                    result = &mut read_current, if current.is_none() => current = Some(result),
                }
            }
        };
        if result
            .as_ref()
            .err()
            .is_none_or(|error| !error.is::<ApiError>())
            || call.has_unanswered_attempt
        {
            return Ok(Some(result));
        }
        let current = match current {
            Some(current) => current?,
            None => read_current.await?,
        };
        let is_final = has_same_target(&call.preconditions, &current);
        call.preconditions = current;
        Ok(is_final.then_some(result))
    }
}
