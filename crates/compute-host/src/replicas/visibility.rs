//! Keeps a replica from showing a commit that a later read on the writer could lack.
//!
//! A commit is durable before its backend makes it visible. **Invariant:** a replica gets a part of the log only once
//! a writer has reported its commits as visible, or no writer can answer. Any writer's report suffices: earlier writers
//! stopped answering before its first commit, and later ones start with all of its committed log. No clock is involved.

use super::{Replica, rounds::is_transient};
use crate::host::Host;
use compute_protocol::ReplicaAuthority;
use rpc::{ErrorKind, replicas::AwaitVisibility};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};
use types::Lsn;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The writer's host answers after this time at the latest, so that the replica notices a later writer.
const POLL_DURATION_MAX: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// After this time without evidence, the replica asks for a running writer. It exceeds the lease that a
/// restarted log node assumes.
const WAKE_DELAY: Duration = Duration::from_secs(3);

impl Replica {
    /// Returns whether no writer but the latest can answer. That makes the log up to any earlier shutdown checkpoint
    /// visible: that record's writer has either no session left, or has started with all the log before it.
    pub(super) async fn has_sole_writer(&self, host: &Host) -> rpc::Result<bool> {
        let index = self.find_read_index(host).await?;
        Ok(index.sole_writer_generation.is_some())
    }

    /// Returns a position at or above the committed `lsn`, up to which the replica may show the log.
    /// Fails if the replica may no longer serve.
    pub(super) async fn wait_until_visible(&self, host: &Host, lsn: Lsn) -> rpc::Result<Lsn> {
        let (start, mut grants) = (Instant::now(), self.grant.subscribe());
        loop {
            let grant = grants.borrow_and_update().clone();
            let (spec, log) = (&grant.spec, &grant.spec.branch.log);
            if ReplicaAuthority::precedes_all_writers(log, lsn) {
                return Ok(lsn);
            }
            let request = AwaitVisibility { key: log.key, lsn };
            let call =
                (host.node.client).call_with_timeout(&spec.host.address, &request, CALL_TIMEOUT);
            let result = tokio::select! {
                result = call => result,
                _ = grants.changed() => continue,
            };
            let has_no_server = match result {
                Ok(Some(visible_lsn)) if visible_lsn >= lsn => return Ok(visible_lsn),
                // Release 0.2.0 lacks the method.
                Err(error) if error.kind == ErrorKind::InvalidRequest => return Ok(lsn),
                result => matches!(result, Ok(None)),
            };
            // Only the host of a generation runs its writers, and one that starts from now on has `lsn`.
            let generation = self.find_read_index(host).await?.sole_writer_generation;
            if has_no_server && generation == Some(spec.writer_generation) {
                return Ok(lsn);
            }
            // The host of an earlier generation is unknown, so only a later writer can give evidence.
            let is_reassigned =
                has_no_server && generation.is_some_and(|it| it < spec.writer_generation);
            if is_reassigned || start.elapsed() > WAKE_DELAY {
                self.wake_writer(host).await;
            }
            match self.renew_grant(host, false).await {
                Err(error) if !is_transient(&error) => return Err(error),
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }
}

/// Runs on the writer's host.
pub async fn await_visibility(
    host: Arc<Host>,
    request: AwaitVisibility,
) -> rpc::Result<Option<Lsn>> {
    let start = Instant::now();
    loop {
        let visible_lsn = host
            .get_compute(request.key)
            .and_then(|it| it.get_visible_lsn());
        if visible_lsn.is_none_or(|lsn| lsn >= request.lsn) || start.elapsed() > POLL_DURATION_MAX {
            return Ok(visible_lsn);
        }
        sleep(POLL_INTERVAL).await;
    }
}
