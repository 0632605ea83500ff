//! One run of a replica: its start at the head of the log, its background work, and its end.

use super::{Replica, rounds::is_transient};
use crate::{
    host::Host,
    snapshot::{Access, SnapshotServer},
    verifiers::VerifierSource,
};
use anyhow::{Context, bail};
use commit_channel::{OWNER_VERIFIER_FILE, get_boot_time_nanoseconds};
use compute_storage::Follower;
use log_reader::{LogReader, ReadBudget};
use rpc::{ErrorKind, replicas::HoldHorizon};
use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};
use types::Lsn;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const START_RETRY_DELAY: Duration = Duration::from_millis(50);
const READ_BUDGET_BYTES: u64 = 64 << 20;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A replica stays for this long after an admission, so that its client can log in.
const LOGIN_DURATION: Duration = Duration::from_secs(1);
/// A replica that needs longer for the log that it has received ends. The next one starts at the head.
const REPLAY_DELAY_MAX: Duration = Duration::from_secs(5);
/// A writer that has crashed keeps its locks here until the next one starts.
const SILENT_LOG_DURATION: Duration = Duration::from_secs(5);
const REPORT_INTERVAL_MIN: Duration = Duration::from_millis(20);
const REPORT_INTERVAL_MAX: Duration = Duration::from_millis(500);

impl Replica {
    /// Returns the server, and the position at which its log ends.
    async fn start_server(&self, host: &Arc<Host>) -> rpc::Result<(SnapshotServer, Lsn)> {
        loop {
            let index = self.find_read_index(host).await?;
            let head = if index.is_committed {
                Some(index.lsn)
            } else {
                self.reach_head(host).await
            };
            let Some(lsn) = head else { continue };
            let spec = &self.get_grant().spec;
            match SnapshotServer::start_standby(host, spec, lsn, Access::Replica).await {
                Err(error) if error.kind == ErrorKind::Superseded => {
                    self.wake_writer(host).await;
                    let _ = self.renew_grant(host, false).await;
                    sleep(START_RETRY_DELAY).await;
                }
                result => {
                    let server = result?;
                    if !(server.follows_checkpoint && self.has_sole_writer(host).await?) {
                        self.wait_until_visible(host, lsn).await?;
                    }
                    return Ok((server, lsn));
                }
            }
        }
    }

    /// Returns `Ok` when the replica is idle.
    pub(super) async fn run_server(&self, host: &Arc<Host>) -> anyhow::Result<()> {
        let (spec, verifiers) = (
            Arc::new(self.get_grant().spec.clone()),
            VerifierSource::new(None),
        );
        let start = timeout(START_TIMEOUT, self.start_server(host));
        let (started, verifier) = tokio::select! {
            results = futures::future::join(start, verifiers.get_scram_verifier(spec)) => results,
            error = self.renew_periodically(host) => return Err(error.into()),
        };
        let (server, lsn) = started.context("the replica has not started")??;
        let server = Arc::new(server);
        server
            .directory
            .write_file(OWNER_VERIFIER_FILE, &verifier)?;
        let follower = server
            .storage
            .get_follower()
            .context("the cache has no follower")?;
        let feed = server.feed.as_ref().context("the server has no feed")?;
        let log = self.get_grant().spec.branch.log.clone();
        let reader = LogReader::open(
            host.node.client.clone(),
            host.node.objects.clone(),
            ReadBudget::new(READ_BUDGET_BYTES),
            log.key,
            Some(log.configuration),
            lsn,
            None,
        );
        let (control, mut grants) = (reader.get_control(), self.grant.subscribe());
        let apply_grants = async {
            loop {
                let grant = grants.borrow_and_update().clone();
                server.storage.update_spec(&grant.spec);
                let is_trusted = grant.spec.settings.is_client_clock_trusted();
                server.channel.set_client_clock_trusted(is_trusted);
                control.set_configuration(grant.spec.branch.log.configuration.clone());
                grants.changed().await?;
            }
        };
        self.received_lsn.send_replace(lsn);
        self.server.send_replace(Some(Ok(server.clone())));
        tokio::select! {
            result = self.run_rounds(host, &server.channel, follower, &control) => result,
            result = feed.send_log(self, host, follower, reader) => result,
            result = apply_grants => result,
            result = self.monitor_replay(host, follower) => result,
            error = self.renew_periodically(host) => Err(error.into()),
            never = self.report_horizon(host, &server, follower) => match never {},
            () = self.wait_until_idle(host, &server) => Ok(()),
            () = server.output.wait_until_closed() => bail!("PostgreSQL has exited"),
        }
    }

    /// Safety does not depend on this. It finds new hosts and settings, and ends a replica that gets no request.
    async fn renew_periodically(&self, host: &Host) -> rpc::Error {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            match self.renew_grant(host, false).await {
                Err(error) if !is_transient(&error) => return error,
                _ => {}
            }
        }
    }

    async fn wait_until_idle(&self, host: &Host, server: &SnapshotServer) {
        let is_idle = || {
            let idle_timeout = host
                .options
                .get_limits(&self.get_grant().spec.settings)
                .idle_timeout;
            let admission_time = self.admission_time.load(SeqCst);
            let nanoseconds = get_boot_time_nanoseconds().saturating_sub(admission_time);
            let activity = server.channel.get_activity();
            activity.client_count == 0
                && activity.time_since_disconnect >= idle_timeout
                && Duration::from_nanos(nanoseconds) >= LOGIN_DURATION
        };
        while !host.replicas.remove_if(self, is_idle) {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns only an error.
    async fn monitor_replay(&self, host: &Host, follower: &Follower) -> anyhow::Result<()> {
        let (mut target_lsn, mut received_at) = (Lsn::ZERO, Instant::now());
        loop {
            sleep(POLL_INTERVAL).await;
            let received_lsn = *self.received_lsn.borrow();
            if follower.get_replayed_lsn() < target_lsn {
                if received_at.elapsed() > REPLAY_DELAY_MAX {
                    bail!("{target_lsn} is not replayed after {REPLAY_DELAY_MAX:?}");
                }
            } else if received_lsn > target_lsn {
                (target_lsn, received_at) = (received_lsn, Instant::now());
            } else if received_at.elapsed() > SILENT_LOG_DURATION {
                if follower.may_hold_locks.load(SeqCst) {
                    self.wake_writer(host).await;
                }
                received_at = Instant::now();
            }
        }
    }

    /// Tells the writer which rows the sessions need, while there are any.
    async fn report_horizon(
        &self,
        host: &Host,
        server: &SnapshotServer,
        follower: &Follower,
    ) -> Infallible {
        let (replica_id, mut reported_xid, mut reported_at) = (rand::random(), 0, Instant::now());
        loop {
            sleep(REPORT_INTERVAL_MIN).await;
            let (oldest_xid, activity) = (
                follower.oldest_xid.load(SeqCst),
                server.channel.get_activity(),
            );
            let is_used =
                activity.client_count > 0 || activity.time_since_disconnect < LOGIN_DURATION;
            if is_used
                && (oldest_xid != reported_xid || reported_at.elapsed() > REPORT_INTERVAL_MAX)
            {
                (reported_xid, reported_at) = (oldest_xid, Instant::now());
                let spec = &self.get_grant().spec;
                let request = HoldHorizon {
                    key: spec.branch.log.key,
                    replica_id,
                    oldest_xid,
                };
                let (client, address) = (&host.node.client, &spec.host.address);
                let _ = client
                    .call_with_timeout(address, &request, REPORT_INTERVAL_MAX)
                    .await;
            }
        }
    }
}
