//! A log whose every byte is a function of its branch, term and LSN, so any reader can be checked.

use crate::harness::{LogCluster, START_LSN, wait_for};
use log_client::{LogClient, LogWriter, StopReason, WriterObserver};
use log_reader::LogReader;
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::sync::watch;
use types::{LogSpec, Lsn, Term, Timestamp};

struct CommitObserver(watch::Sender<Lsn>);

impl WriterObserver for CommitObserver {
    fn on_commit(&self, lsn: Lsn) {
        self.0.send_modify(|commit| *commit = lsn.max(*commit));
    }

    fn on_lease(&self, _: Duration) {}

    fn on_stop(&self, _: StopReason) {}

    fn on_stall(&self) {}
}

pub struct TestLog {
    pub spec: LogSpec,
    pub end_lsn: Lsn,
    pub client: LogClient,
    /// The WAL is constant at the positions that have all of these bits, and random elsewhere.
    pub constant_lsn_bits: u64,
    /// Each term that wrote a surviving frame, with its first LSN.
    term_starts: Vec<(Lsn, Term)>,
    writer: Option<LogWriter>,
    commit: watch::Receiver<Lsn>,
}

impl TestLog {
    pub async fn start(cluster: &LogCluster, branch_number: u64) -> Self {
        Self::start_with_spec(cluster, cluster.build_spec(branch_number)).await
    }

    pub async fn start_with_spec(cluster: &LogCluster, spec: LogSpec) -> Self {
        let mut log = Self {
            spec,
            end_lsn: START_LSN,
            client: LogClient::new(cluster.client.clone()),
            constant_lsn_bits: 1 << 6,
            term_starts: Vec::new(),
            writer: None,
            commit: watch::channel(START_LSN).1,
        };
        log.elect_writer().await;
        log
    }

    /// Abandons the current writer, and checks that none of its commits is lost.
    pub async fn elect_writer(&mut self) {
        self.abandon_writer();
        let (acknowledged_lsn, observer) = (self.get_commit_lsn(), watch::Sender::new(START_LSN));
        self.commit = observer.subscribe();
        let writer = self.client.start_writer(
            self.spec.clone(),
            1,
            Arc::new(CommitObserver(observer.clone())),
        );
        let start = wait_for("a writer is elected", writer.wait_until_started())
            .await
            .unwrap();
        assert!((acknowledged_lsn..=self.end_lsn).contains(&start.end.lsn));
        self.end_lsn = start.end.lsn;
        observer.send_replace(self.end_lsn);
        self.term_starts.push((self.end_lsn, start.term));
        self.writer = Some(writer);
    }

    pub fn abandon_writer(&mut self) {
        self.writer = None;
    }

    pub async fn close_writer(&mut self) {
        self.writer.take().unwrap().close().await;
    }

    pub fn get_commit_lsn(&self) -> Lsn {
        *self.commit.borrow()
    }

    /// Appends one frame, whose `length` must be a multiple of 8, without waiting for its commit.
    pub fn append_frame(&mut self, length: u64) {
        self.append_wal(self.build_wal(self.end_lsn..self.end_lsn + length));
    }

    /// `check_reader` accepts only the result of `build_wal`.
    pub fn append_wal(&mut self, wal: Vec<u8>) {
        self.end_lsn = self
            .writer
            .as_ref()
            .unwrap()
            .append_payload(wal.into(), Timestamp::now());
    }

    pub async fn wait_for_confirmation(&self, cluster: &LogCluster, node_index: usize) {
        cluster
            .wait_for_status(node_index, &self.spec, |status| status.is_confirmed)
            .await;
    }

    pub async fn wait_for_commit(&mut self) {
        let commit = self.commit.wait_for(|commit| *commit >= self.end_lsn);
        wait_for("the log is committed", commit).await.unwrap();
    }

    pub async fn commit_frames(&mut self, frame_count: usize, length: u64) {
        for _ in 0..frame_count {
            self.append_frame(length);
            self.wait_for_commit().await;
        }
    }

    /// Half of the bytes are random, so the WAL compresses about 2:1.
    pub fn build_wal(&self, range: Range<Lsn>) -> Vec<u8> {
        let mut wal = Vec::with_capacity(range.end.bytes_since(range.start) as usize);
        for lsn in (range.start.0..range.end.0).step_by(8) {
            let term_count = self
                .term_starts
                .partition_point(|(start, _)| start.0 <= lsn);
            let seed =
                lsn ^ self.term_starts[term_count - 1].1.0 << 48 ^ self.spec.key.branch.0 << 40;
            let hash = (seed ^ seed >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let hash = (hash ^ hash >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
            let is_constant = lsn & self.constant_lsn_bits == self.constant_lsn_bits;
            wal.extend(if is_constant { 7 } else { hash ^ hash >> 32 }.to_le_bytes());
        }
        wal
    }

    pub fn open_reader(
        &self,
        cluster: &LogCluster,
        uses_log_nodes: bool,
        start_lsn: Lsn,
    ) -> LogReader {
        let configuration = uses_log_nodes.then(|| self.spec.configuration.clone());
        let (client, objects) = (cluster.client.clone(), cluster.objects.clone());
        let budget = log_reader::ReadBudget::new(1 << 30);
        LogReader::open(
            client,
            objects,
            budget,
            self.spec.key,
            configuration,
            start_lsn,
            None,
        )
    }

    /// Checks that `reader`, which is at `lsn`, yields exactly the log up to its end.
    pub async fn check_reader(&self, reader: &mut LogReader, mut lsn: Lsn) {
        reader.get_control().request_lsn(self.end_lsn);
        while lsn < self.end_lsn {
            let chunk = wait_for("a chunk arrives", reader.read_chunk())
                .await
                .unwrap();
            assert_eq!(chunk.start_lsn, lsn);
            lsn = chunk.get_end_lsn();
            assert!(lsn <= self.end_lsn);
            assert!(
                chunk.wal == self.build_wal(chunk.start_lsn..lsn),
                "wrong WAL below {lsn}"
            );
        }
    }

    pub async fn check_log(&self, cluster: &LogCluster) {
        self.check_reader(&mut self.open_reader(cluster, true, START_LSN), START_LSN)
            .await;
    }

    /// Checks that the archive alone holds the whole log.
    pub async fn check_archive(&self, cluster: &LogCluster) {
        let archive = cluster.open_archive(&self.spec);
        let report = archive.verify_range(START_LSN..self.end_lsn).await.unwrap();
        assert_eq!(report.problems, [""; 0]);
        self.check_reader(&mut self.open_reader(cluster, false, START_LSN), START_LSN)
            .await;
    }

    pub async fn wait_until_archived(&self, cluster: &LogCluster, node_index: usize) {
        cluster
            .wait_for_status(node_index, &self.spec, |status| {
                status.archived.lsn >= self.end_lsn
            })
            .await;
    }
}
