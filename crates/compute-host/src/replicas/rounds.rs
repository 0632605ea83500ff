//! A replica's rounds with the log's members. Each yields a read index for the requests that preceded it.
//!
//! **Invariant:** a round counts only if the grant covers the term and the configuration that its quorum reported.

use super::{Replica, log_clocks::LogClockReader};
use crate::{host::Host, readiness::register_descriptor};
use commit_channel::{HostEnd, get_boot_time_nanoseconds};
use compute_storage::Follower;
use futures::future::OptionFuture;
use log_client::{CatalogLog, MaintenanceError, ReadIndex};
use log_reader::ReaderControl;
use rpc::{
    ErrorKind,
    controller::{BranchSelector, GetComputeSpec},
    replicas::ResolveReplicas,
};
use std::{sync::atomic::Ordering::SeqCst, time::Duration};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};
use types::{LogSpec, Lsn, NodeAddress};

/// After this time, a round starts again with the latest known members.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// A busy writer announces a commit with its next append. After this time, the replica reaches the head itself.
const UNDECIDED_DELAY: Duration = Duration::from_millis(2);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const QUEUED_ROUNDS_MAX: usize = 16;

impl Replica {
    pub(super) fn get_log_spec(&self) -> LogSpec {
        let mut log = self.get_grant().spec.branch.log.clone();
        let learned = self.authority.lock().get_configuration().cloned();
        if let Some(configuration) =
            learned.filter(|it| it.generation > log.configuration.generation)
        {
            log.configuration = configuration;
        }
        log
    }

    /// Fails if the replica may no longer serve.
    pub(super) async fn renew_grant(
        &self,
        host: &Host,
        needs_current_record: bool,
    ) -> rpc::Result<()> {
        let previous = self.get_grant();
        let mut request = ResolveReplicas {
            tenant_name: previous.spec.tenant_name.clone(),
            branch_name: previous.branch_name.clone(),
            client_address: None,
            needs_current_record,
        };
        loop {
            let grant = host.node.directory.call_controller(&request).await?;
            let name = &host.node.address.name;
            let may_stay =
                |it: &NodeAddress| it.name == *name || !grant.draining_hosts.contains(name);
            if grant.has_same_replicas(&previous)
                && grant.hosts.get(self.index).is_some_and(may_stay)
            {
                self.update_grant(grant);
                return Ok(());
            } else if std::mem::replace(&mut request.needs_current_record, true) {
                let message = "the branch, its password or its replicas have changed";
                return Err(ErrorKind::Superseded.with_message(message));
            }
        }
    }

    /// Starts the branch's writer unless it runs. Its election decides what an earlier one has left open.
    pub(super) async fn wake_writer(&self, host: &Host) {
        let grant = self.get_grant();
        let request = GetComputeSpec {
            tenant_name: grant.spec.tenant_name.clone(),
            branch: BranchSelector::Name(grant.branch_name.clone()),
            failed_version: None,
            client_address: None,
        };
        let _ = host.node.directory.call_controller(&request).await;
    }

    /// Waits for a quorum, and for a controller if the grant does not cover its answer.
    pub(super) async fn find_read_index(&self, host: &Host) -> rpc::Result<ReadIndex> {
        loop {
            let log = self.get_log_spec();
            let round = host.replicas.get_log_client(host).find_read_index(&log);
            let term = match timeout(ROUND_TIMEOUT, round).await {
                Err(_) => continue,
                Ok(Err(_)) => None,
                Ok(Ok(index)) => {
                    let spec = &self.get_grant().spec;
                    if (self.authority.lock()).check_round(spec, index.term, &index.configuration) {
                        return Ok(index);
                    }
                    Some(index.term)
                }
            };
            metrics::counter!("bunting_replica_confirmations_total").increment(1);
            match (self.renew_grant(host, true).await, term) {
                (Ok(()), Some(term)) => self.authority.lock().confirm_term(term),
                (Err(error), _) if !is_transient(&error) => return Err(error),
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Returns a committed position that covers every commit which was acknowledged before the call.
    pub(super) async fn reach_head(&self, host: &Host) -> Option<Lsn> {
        // In writer generation 0, it never campaigns.
        let log = CatalogLog::new(self.get_log_spec(), 0);
        let head = host.replicas.get_log_client(host).resolve_head(&log);
        match timeout(ROUND_TIMEOUT, head).await {
            Ok(Ok(head)) if !head.is_sealed => return Some(head.position.lsn),
            Ok(Err(MaintenanceError::ElectionAbandoned { .. })) => self.wake_writer(host).await,
            _ => {}
        }
        sleep(RETRY_DELAY).await;
        None
    }

    /// Returns a position that the feed has reached, and that is a read index wherever `index` is one.
    async fn wait_for_log(&self, host: &Host, index: ReadIndex) -> Lsn {
        let (mut received, mut lsn) = (self.received_lsn.subscribe(), index.lsn);
        let mut delay = if index.is_committed {
            RETRY_DELAY
        } else {
            UNDECIDED_DELAY
        };
        loop {
            // A later term can truncate an undecided position.
            let reach_head = async {
                sleep(delay).await;
                metrics::counter!("bunting_replica_undecided_rounds_total").increment(1);
                self.reach_head(host).await
            };
            let head = tokio::select! {
                biased;
                _ = received.wait_for(|received| *received >= lsn) => return lsn,
                head = reach_head => head,
            };
            (lsn, delay) = (head.map_or(lsn, |head| head.min(lsn)), RETRY_DELAY);
        }
    }

    /// Returns only an error. The next round runs while an earlier one waits for its log.
    pub(super) async fn run_rounds(
        &self,
        host: &Host,
        channel: &HostEnd,
        follower: &Follower,
        reader: &ReaderControl,
    ) -> anyhow::Result<()> {
        let wakeup = register_descriptor(channel.get_wakeup_descriptor().try_clone_to_owned()?)?;
        let (sender, mut receiver) = mpsc::channel(QUEUED_ROUNDS_MAX);
        let start_rounds = async {
            let (mut time, counter) = (0, metrics::counter!("bunting_replica_rounds_total"));
            let mut clocks = LogClockReader::new();
            loop {
                channel.arm_wakeup();
                let admission_time = self.admission_time.load(SeqCst);
                let needs_round = channel.get_awaited_time().max(admission_time) >= time;
                let needs_clocks = channel.is_clock_reading_awaited(clocks.started_at);
                if !needs_round && !needs_clocks {
                    tokio::select! {
                        readiness = wakeup.readable() => readiness?.clear_ready(),
                        () = self.admission_notice.notified() => {}
                    }
                    continue;
                }
                let clock = clocks.lowest_clock;
                let run_round = async {
                    time = get_boot_time_nanoseconds();
                    let index = self.find_read_index(host).await?;
                    reader.set_configuration(index.configuration.clone());
                    reader.request_lsn(index.lsn);
                    counter.increment(1);
                    anyhow::Ok(sender.send((time, clock, index)).await?)
                };
                let reading = needs_clocks.then(|| clocks.read_clocks(self, host, channel));
                let round = OptionFuture::from(needs_round.then_some(run_round));
                let (result, _) = tokio::join!(round, OptionFuture::from(reading));
                result.transpose()?;
            }
        };
        let publish_rounds = async {
            while let Some((time, clock, index)) = receiver.recv().await {
                let lsn = self.wait_for_log(host, index).await;
                follower.read_index.fetch_max(lsn.0, SeqCst);
                follower.read_index_clock.store(clock.0, SeqCst);
                channel.set_verified_time(time);
                self.verified_time.send_replace(time);
            }
        };
        tokio::select! {
            result = start_rounds => result,
            () = publish_rounds => unreachable!("sender outlives the receiver"),
        }
    }
}

pub(super) fn is_transient(error: &rpc::Error) -> bool {
    !matches!(
        error.kind,
        ErrorKind::Superseded | ErrorKind::NotFound | ErrorKind::InvalidRequest
    )
}
