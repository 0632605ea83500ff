//! Detects a disk that was replaced by an older copy of itself.
//!
//! A node keeps reporting how far its journal is durable to its peers and to the object store.
//! A disk that cannot account for such a stamp has been rolled back. After a restart the node
//! answers no protocol request until the witnesses have had the chance to say so.

use crate::shared::{Failure, Shared};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use object_client::ObjectClient;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeSet, HashMap},
    future::pending,
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::oneshot,
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};
use types::{DiskId, envelope::Format};

rpc::define_requests! { GetStamp => Option<Stamp>, ReportStamp => Stamp }

const FORMAT: Format = Format {
    name: "disk stamp",
    magic: *b"BSTM",
    version: 1,
};
const STARTS_MAX: usize = 32;
/// The pauses after a report. They bound what a rollback can lose unnoticed.
const PEER_INTERVAL: Duration = Duration::from_millis(20);
const STORE_INTERVAL: Duration = Duration::from_millis(500);
/// A peer keeps stamps in memory, so an unchanged stamp is repeated.
const PEER_REPEAT_INTERVAL: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long a restart waits for the other witnesses once it has enough answers.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);
const PEER_DISCOVERY_INTERVAL: Duration = Duration::from_millis(50);

/// One start of the node's process on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Start {
    number: u64,
    /// Random. Two copies of a disk use the same number for different starts.
    id: u64,
}

/// Says that the journal was durable up to `sector` during `start`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    start: Start,
    sector: u64,
}

/// The latest starts, oldest first, each stamped with the end of the journal that it recovered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartHistory(Vec<Stamp>);

impl StartHistory {
    pub fn add_start(&mut self, recovered_sector: u64) {
        let start = Start {
            number: self.0.last().map_or(0, |last| last.start.number + 1),
            id: rand::random(),
        };
        self.0
            .drain(..(self.0.len() + 1).saturating_sub(STARTS_MAX));
        self.0.push(Stamp {
            start,
            sector: recovered_sector,
        });
    }

    fn build_stamp(&self, sector: u64) -> Option<Stamp> {
        let start = self.0.last()?.start;
        Some(Stamp { start, sector })
    }

    /// Returns whether a disk with this history, durable up to `durable_sector`, holds all that it
    /// held at `stamp`.
    fn contains(&self, stamp: Stamp, durable_sector: u64) -> bool {
        let Some(index) = self.0.iter().position(|entry| entry.start == stamp.start) else {
            return (self.0.first()).is_some_and(|oldest| stamp.start.number < oldest.start.number);
        };
        stamp.sector
            <= self
                .0
                .get(index + 1)
                .map_or(durable_sector, |next| next.sector)
    }
}

/// Returns `None` if the witness has heard nothing of the disk since its own start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStamp {
    disk: DiskId,
}

/// Returns the stamp that the witness holds afterwards. It keeps one that the disk lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportStamp {
    disk: DiskId,
    starts: StartHistory,
    stamp: Stamp,
}

/// The stamps of other nodes' disks.
#[derive(Clone, Default)]
pub struct WitnessedStamps(Arc<Mutex<HashMap<DiskId, Stamp>>>);

pub async fn get_stamp(stamps: WitnessedStamps, request: GetStamp) -> rpc::Result<Option<Stamp>> {
    Ok(stamps.0.lock().get(&request.disk).copied())
}

pub async fn record_stamp(stamps: WitnessedStamps, report: ReportStamp) -> rpc::Result<Stamp> {
    let mut stamps = stamps.0.lock();
    let held = stamps.entry(report.disk).or_insert(report.stamp);
    if report.starts.contains(*held, report.stamp.sector) {
        *held = report.stamp;
    }
    Ok(*held)
}

/// Reports this node's stamps.
#[derive(Clone)]
pub struct Reporter {
    pub shared: Arc<Shared>,
    pub starts: StartHistory,
}

/// A witness's answer that does not contradict the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Testimony {
    Store,
    PeerWithStamp,
    PeerWithoutStamp,
}

impl Reporter {
    /// Sends `admission` when the node may answer protocol requests, and keeps reporting.
    pub async fn run(
        self,
        is_new_disk: bool,
        admission: oneshot::Sender<()>,
    ) -> anyhow::Result<()> {
        if !is_new_disk {
            self.wait_for_witnesses().await;
        }
        let _ = admission.send(());
        let mut reports = JoinSet::new();
        reports.spawn(self.clone().report_to_store());
        let mut peers = BTreeSet::new();
        loop {
            let added: Vec<String> = (self.shared.store.lock().peers.difference(&peers))
                .cloned()
                .collect();
            for address in added {
                reports.spawn(self.clone().report_to_peer(address.clone()));
                peers.insert(address);
            }
            sleep(PEER_DISCOVERY_INTERVAL).await;
        }
    }

    /// Returns once the store, a peer with a stamp, or every peer has answered, and the other
    /// witnesses have had `ADMISSION_TIMEOUT` to do so. Never returns for an old copy.
    async fn wait_for_witnesses(&self) {
        let deadline = Instant::now() + ADMISSION_TIMEOUT;
        let peers = self.shared.store.lock().peers.clone();
        let mut inquiries: FuturesUnordered<_> =
            (peers.iter().map(|address| self.ask_peer(address).boxed()))
                .chain([self.ask_store().boxed()])
                .collect();
        let mut uninformed_peer_count = 0;
        while inquiries.next().await == Some(Testimony::PeerWithoutStamp) {
            uninformed_peer_count += 1;
            if uninformed_peer_count == peers.len() {
                break;
            }
        }
        let _ = timeout_at(deadline, inquiries.count()).await;
        if self.shared.failure.borrow().is_some() {
            pending().await
        }
    }

    async fn ask_peer(&self, address: &str) -> Testimony {
        let (client, disk) = (&self.shared.client, self.shared.disk);
        loop {
            match client
                .call_with_timeout(address, &GetStamp { disk }, CALL_TIMEOUT)
                .await
            {
                Ok(Some(stamp)) => {
                    self.verify_stamp(stamp, address).await;
                    return Testimony::PeerWithStamp;
                }
                Ok(None) => return Testimony::PeerWithoutStamp,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    async fn ask_store(&self) -> Testimony {
        let (objects, key) = self.locate_stored_stamp();
        let stored = loop {
            match objects.get(&key).await {
                Ok(stored) => break stored,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        match stored.map(|object| FORMAT.decode(&object.bytes)) {
            Some(Ok(stamp)) => self.verify_stamp(stamp, "the object store").await,
            Some(Err(error)) => tracing::warn!(key, %error, "ignoring the stored stamp"),
            None => {}
        }
        Testimony::Store
    }

    fn locate_stored_stamp(&self) -> (ObjectClient, String) {
        let objects = self.shared.objects.with_timeout(CALL_TIMEOUT);
        (objects, format!("stamps/{}", self.shared.disk))
    }

    fn build_stamp(&self) -> Stamp {
        let stamp = self
            .starts
            .build_stamp(*self.shared.durable_sector.borrow());
        stamp.expect("the history must include this start")
    }

    /// If the disk lacks what `stamp` describes, stops the node and never returns.
    async fn verify_stamp(&self, stamp: Stamp, witness: &str) {
        let durable_sector = *self.shared.durable_sector.borrow();
        if !self.starts.contains(stamp, durable_sector) {
            self.shared.report_failure(Failure::DiskInvalid(format!(
                "the disk is an old copy: {witness} saw it at sector {} of start {}",
                stamp.sector, stamp.start.number
            )));
            pending().await
        }
    }

    async fn wait_for_sector_above(&self, sector: u64) {
        let mut durable_sector = self.shared.durable_sector.subscribe();
        let _ = durable_sector.wait_for(|durable| *durable > sector).await;
    }

    async fn report_to_peer(self, address: String) {
        loop {
            let report = ReportStamp {
                disk: self.shared.disk,
                starts: self.starts.clone(),
                stamp: self.build_stamp(),
            };
            let call = (self.shared.client).call_with_timeout(&address, &report, CALL_TIMEOUT);
            let Ok(held) = call.await else {
                sleep(RETRY_DELAY).await;
                continue;
            };
            self.verify_stamp(held, &address).await;
            // A restart asks all peers, so with more of them each needs fewer reports.
            let peer_count = self.shared.store.lock().peers.len() as u32;
            sleep(PEER_INTERVAL * peer_count.div_ceil(2)).await;
            let _ = timeout(
                PEER_REPEAT_INTERVAL,
                self.wait_for_sector_above(report.stamp.sector),
            )
            .await;
        }
    }

    async fn report_to_store(self) {
        // The node may have been admitted without the store, whose stamp must not be overwritten unread.
        self.ask_store().await;
        let (objects, key) = self.locate_stored_stamp();
        loop {
            let stamp = self.build_stamp();
            let result = objects.put(&key, FORMAT.encode(&stamp).into()).await;
            sleep(STORE_INTERVAL).await;
            if result.is_ok() {
                self.wait_for_sector_above(stamp.sector).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn restart(history: &StartHistory, recovered_sector: u64) -> StartHistory {
        let mut history = history.clone();
        history.add_start(recovered_sector);
        history
    }

    #[test]
    fn old_copy_is_detected_even_after_it_overtakes_the_stamp() {
        let first = restart(&StartHistory::default(), 0);
        let stamp = first.build_stamp(80).unwrap();
        assert!(restart(&first, 80).contains(stamp, 80));
        assert!(!restart(&first, 72).contains(stamp, 72));
        assert!(!restart(&restart(&first, 72), 800).contains(stamp, 800));
    }

    #[test]
    fn start_of_another_copy_is_detected() {
        let first = restart(&StartHistory::default(), 0);
        let stamp = restart(&first, 80).build_stamp(88).unwrap();
        assert!(!first.contains(stamp, 800));
        assert!(!restart(&first, 80).contains(stamp, 800));
    }

    #[test]
    fn decodes_a_stored_stamp_of_version_1() {
        let stored = b"BSTM\x01\x00\x02\x07\x50\x00\xc7\x79\xee";
        let start = Start { number: 2, id: 7 };
        assert_eq!(FORMAT.decode(stored), Ok(Stamp { start, sector: 80 }));
    }

    #[test]
    fn stamp_older_than_the_history_is_accepted() {
        let first = restart(&StartHistory::default(), 0);
        let latest = (0..2 * STARTS_MAX).fold(first.clone(), |history, _| restart(&history, 80));
        assert!(latest.contains(first.build_stamp(80).unwrap(), 80));
    }
}
