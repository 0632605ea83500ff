//! Admits a client to a past instant. No route is cached, because a compute there has no log that
//! would refuse an outdated password or a deleted branch.

use super::{
    Admitted, LONG_PAUSE_DURATION, REPEATED_ERROR_TIMEOUT, RETRY_DELAY, ReadOnlyTarget, Router,
};
use crate::{refusal::Refusal, route::Route};
use rpc::{
    ErrorKind,
    instants::{InstantSpec, ResolveInstant},
};
use std::{net::IpAddr, sync::Arc};
use tokio::time::{Instant, sleep, timeout};
use types::{ComputeSpec, Timestamp};

impl Router {
    pub(super) async fn admit_at_instant(
        &self,
        route: &Route,
        time: Timestamp,
        peer: IpAddr,
    ) -> Result<Admitted, Refusal> {
        self.check_rate(peer)?;
        let request = ResolveInstant {
            tenant_name: route.tenant.clone(),
            branch_name: route.branch.clone(),
            time,
            cut_hash: route.cut_hash,
            client_address: Some(peer),
        };
        let deadline = Instant::now() + REPEATED_ERROR_TIMEOUT;
        loop {
            let attempt = async {
                let InstantSpec { spec, grant } =
                    self.node.directory.call_controller(&request).await?;
                let (spec, target) = (Arc::new(spec), ReadOnlyTarget::Instant(grant));
                self.request_read_only_admission(route, &spec, peer, target)
                    .await
            };
            match attempt.await {
                Err(error) if error.kind == ErrorKind::Unavailable && Instant::now() < deadline => {
                    sleep(RETRY_DELAY).await;
                }
                Err(error) if error.kind == ErrorKind::InvalidRequest => {
                    return Err(Refusal::new_rejection(error.message));
                }
                result => return Ok(result?),
            }
        }
    }

    pub(super) async fn request_read_only_admission(
        &self,
        route: &Route,
        spec: &Arc<ComputeSpec>,
        peer: IpAddr,
        target: ReadOnlyTarget,
    ) -> rpc::Result<Admitted> {
        tokio::select! {
            result = self.request_admission(route, spec, true, peer, Some(target)) => result,
            () = self.wait_for_long_silence(spec) => {
                Err(ErrorKind::Unavailable.with_message("its compute host does not answer"))
            }
        }
    }

    /// Returns once the host of `spec` has been silent for `LONG_PAUSE_DURATION`.
    pub(super) async fn wait_for_long_silence(&self, spec: &ComputeSpec) {
        let mut silence = self.hosts.watch_silence(&spec.host.address);
        loop {
            drop(silence.wait_for(|is_silent| *is_silent).await);
            let answer = silence.wait_for(|is_silent| !is_silent);
            if timeout(LONG_PAUSE_DURATION, answer).await.is_err() {
                return;
            }
        }
    }
}
