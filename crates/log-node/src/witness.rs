//! Detects a disk that was replaced by an older copy of itself.
//!
//! A node keeps reporting how far its journal is durable to its peers and to the object store.
//! A disk that cannot account for such a stamp has been rolled back. After a restart the node
//! answers no protocol request until the witnesses have had the chance to say so.

use crate::shared::{Failure, Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};
use types::{DiskId, envelope::Format};

rpc::define_requests! { ReportStamp => Stamp }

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
/// How long a restart waits for the other witnesses if one has answered.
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

type Attempts = mpsc::UnboundedSender<Attempt>;

enum Attempt {
    FirstAnswered,
    FirstFailed,
    RetryAnswered,
}

impl Reporter {
    /// Sends `admission` when the node may answer protocol requests, and keeps reporting.
    pub async fn run(
        self,
        is_new_disk: bool,
        admission: oneshot::Sender<()>,
    ) -> anyhow::Result<()> {
        let (attempts, attempt_receiver) = mpsc::unbounded_channel();
        let mut reports = JoinSet::new();
        reports.spawn(self.clone().report_to_store(attempts.clone()));
        let mut peers = BTreeSet::new();
        self.add_peers(&mut peers, &mut reports, &attempts);
        match is_new_disk {
            true => drop(attempt_receiver),
            false => wait_for_witnesses(attempt_receiver, reports.len()).await,
        }
        let _ = admission.send(());
        loop {
            sleep(PEER_DISCOVERY_INTERVAL).await;
            self.add_peers(&mut peers, &mut reports, &attempts);
        }
    }

    fn add_peers(
        &self,
        peers: &mut BTreeSet<String>,
        reports: &mut JoinSet<()>,
        attempts: &Attempts,
    ) {
        let added: Vec<String> = self
            .shared
            .store
            .lock()
            .peers
            .difference(peers)
            .cloned()
            .collect();
        for address in added {
            reports.spawn(
                self.clone()
                    .report_to_peer(address.clone(), attempts.clone()),
            );
            peers.insert(address);
        }
    }

    fn build_stamp(&self) -> Stamp {
        let stamp = self
            .starts
            .build_stamp(*self.shared.durable_sector.borrow());
        stamp.expect("the history must include this start")
    }

    /// Returns false, after stopping the node, if the disk lacks what `stamp` describes.
    fn check_stamp(&self, stamp: Stamp, witness: &str) -> bool {
        let is_contained = self
            .starts
            .contains(stamp, *self.shared.durable_sector.borrow());
        if !is_contained {
            self.shared.report_failure(Failure::DiskInvalid(format!(
                "the disk is an old copy: {witness} saw it at sector {} of start {}",
                stamp.sector, stamp.start.number
            )));
        }
        is_contained
    }

    async fn wait_for_sector_above(&self, sector: u64) {
        let mut durable_sector = self.shared.durable_sector.subscribe();
        let _ = durable_sector.wait_for(|durable| *durable > sector).await;
    }

    async fn report_to_peer(self, address: String, attempts: Attempts) {
        let mut is_first = true;
        loop {
            let report = ReportStamp {
                disk: self.shared.disk,
                starts: self.starts.clone(),
                stamp: self.build_stamp(),
            };
            let result = (self
                .shared
                .client
                .call_with_timeout(&address, &report, CALL_TIMEOUT))
            .await;
            if result
                .as_ref()
                .is_ok_and(|held| !self.check_stamp(*held, &address))
            {
                return;
            }
            note_attempt(&attempts, &mut is_first, result.is_ok());
            if result.is_err() {
                sleep(RETRY_DELAY).await;
                continue;
            }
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

    async fn report_to_store(self, attempts: Attempts) {
        let objects = self.shared.objects.with_timeout(CALL_TIMEOUT);
        let key = format!("stamps/{}", self.shared.disk);
        let mut is_first = true;
        let stored = loop {
            match objects.get(&key).await {
                Ok(stored) => break stored,
                Err(_) => note_attempt(&attempts, &mut is_first, false),
            }
            sleep(RETRY_DELAY).await;
        };
        match stored.map(|object| FORMAT.decode(&object.bytes)) {
            Some(Ok(stamp)) if !self.check_stamp(stamp, "the object store") => return,
            Some(Err(error)) => tracing::warn!(key, %error, "ignoring the stored stamp"),
            Some(Ok(_)) | None => {}
        }
        note_attempt(&attempts, &mut is_first, true);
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

fn note_attempt(attempts: &Attempts, is_first: &mut bool, is_answered: bool) {
    let attempt = match (std::mem::take(is_first), is_answered) {
        (true, true) => Attempt::FirstAnswered,
        (true, false) => Attempt::FirstFailed,
        (false, true) => Attempt::RetryAnswered,
        (false, false) => return,
    };
    // The receiver is dropped at admission.
    let _ = attempts.send(attempt);
}

/// Returns once one witness has answered, and each other one has answered, failed or timed out.
async fn wait_for_witnesses(
    mut attempts: mpsc::UnboundedReceiver<Attempt>,
    mut pending_count: usize,
) {
    let deadline = Instant::now() + ADMISSION_TIMEOUT;
    let mut is_answered = false;
    while !is_answered || pending_count > 0 {
        let attempt = match is_answered {
            true => timeout_at(deadline, attempts.recv()).await.unwrap_or(None),
            false => attempts.recv().await,
        };
        let Some(attempt) = attempt else { return };
        is_answered |= !matches!(attempt, Attempt::FirstFailed);
        pending_count -= usize::from(!matches!(attempt, Attempt::RetryAnswered));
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
