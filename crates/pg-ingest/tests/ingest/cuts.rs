//! The commit-time index and the record index, against a linear search of the log.

use crate::harness::{Storage, SyntheticLog, TestBranch};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use stock_postgres::StockPostgres;
use types::{LogPoint, Lsn, Timestamp};

struct History {
    start: LogPoint,
    commits: Vec<(Timestamp, LogPoint)>,
    points: Vec<LogPoint>,
}

impl History {
    /// Commit times are out of order and repeat, and the gaps reach from a microsecond to years.
    async fn generate(branch: &TestBranch, start: LogPoint, random: &mut StdRng) -> Self {
        let mut log = SyntheticLog::new(start);
        let (mut commits, mut points) = (Vec::new(), vec![start]);
        let mut clock = start.max_commit_time.0.max(1_800_000_000_000_000);
        for xid in 1000..6000 {
            let gap_bits = if random.random_ratio(1, 50) {
                random.random_range(0..47)
            } else {
                6
            };
            clock += random.random_range(0..1 << gap_bits);
            let time = Timestamp(clock - random.random_range(0..200));
            commits.push((time, log.append_commit(xid, time)));
            points.push(log.point);
            if random.random_ratio(1, 3) {
                let length_bits = random.random_range(1..16);
                points.push(log.append_padding(random.random_range(0..1 << length_bits)));
            }
            if random.random_ratio(1, 300) {
                branch.ingest_wal(log.take_wal()).await;
                branch.flush_layers().await;
            }
        }
        branch.ingest_wal(log.take_wal()).await;
        Self {
            start,
            commits,
            points,
        }
    }

    fn find_cut(&self, time: Timestamp, through_lsn: Lsn) -> LogPoint {
        let included = self
            .commits
            .iter()
            .take_while(|(commit_time, point)| *commit_time <= time && point.lsn <= through_lsn);
        included.last().map_or(self.start, |(_, point)| *point)
    }

    async fn check_cuts(&self, branch: &TestBranch, random: &mut StdRng) {
        let end_lsn = self.points.last().unwrap().lsn;
        let mut times = vec![self.start.max_commit_time, Timestamp::MAX];
        for pair in self.commits.windows(2).step_by(5) {
            let (time, next_time) = (pair[0].0.0, pair[1].0.0);
            times.extend([time - 1, time, time + 1, time.midpoint(next_time)].map(Timestamp));
        }
        for time in times
            .into_iter()
            .filter(|time| *time >= self.start.max_commit_time)
        {
            for through_lsn in [end_lsn, self.points.choose(random).unwrap().lsn] {
                let cut = branch
                    .get_reader()
                    .find_cut(time, through_lsn)
                    .await
                    .unwrap();
                assert_eq!(
                    cut,
                    self.find_cut(time, through_lsn),
                    "{time} through {through_lsn}"
                );
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn finds_the_cut_in_a_branch_and_in_its_child() {
    let (template, random) = (StockPostgres::initialize(""), &mut StdRng::seed_from_u64(1));
    let (storage, start) = (Storage::new(&template), template.read_log_end());
    let parent = storage.open_root(start, 1);
    let history = History::generate(&parent, start, random).await;
    history.check_cuts(&parent, random).await;
    let branch_point = history.points[history.points.len() / 2];
    let child = storage.open_child(&parent, branch_point);
    let child_history = History::generate(&child, branch_point, random).await;
    child_history.check_cuts(&child, random).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn resolves_every_position_to_the_preceding_boundary() {
    let (template, random) = (StockPostgres::initialize(""), &mut StdRng::seed_from_u64(2));
    let (storage, start) = (Storage::new(&template), template.read_log_end());
    let branch = storage.open_root(start, 1);
    let (reader, points) = (
        branch.get_reader(),
        History::generate(&branch, start, random).await.points,
    );
    assert!(
        points.iter().any(|point| point.lsn.0 % 8192 == 0),
        "no boundary on a page boundary"
    );
    for pair in points.windows(2) {
        for lsn in [pair[0].lsn, pair[0].lsn + 1, Lsn(pair[1].lsn.0 - 1)] {
            assert_eq!(
                reader.find_boundary(lsn).await.unwrap(),
                pair[0],
                "at {lsn}"
            );
        }
    }
    let error = reader.read_boot_state(points[9].lsn + 8).await.unwrap_err();
    assert!(
        error.to_string().contains("not a record boundary"),
        "{error}"
    );
}

/// The successor's chunk of the record index starts before the late flush's end, and ends after it.
#[tokio::test(flavor = "multi_thread")]
async fn finds_the_cut_after_a_previous_owner_has_published_late() {
    let template = StockPostgres::initialize("");
    let (storage, start) = (Storage::new(&template), template.read_log_end());
    let (previous_owner, mut log) = (storage.open_root(start, 1), SyntheticLog::new(start));
    let get_time = |index| Timestamp(start.max_commit_time.0.max(1_800_000_000_000_000) + index);
    log.append_commit(1000, get_time(1));
    previous_owner.ingest_wal(log.take_wal()).await;
    previous_owner.flush_layers().await;
    log.append_commit(1001, get_time(2));
    let late_wal = log.take_wal();
    let expected = log.append_commit(1002, get_time(3));
    let remaining_wal = log.take_wal();

    let mut successor = storage.open_root(start, 1);
    successor
        .ingest_wal([&late_wal[..], &remaining_wal].concat().into())
        .await;
    previous_owner.ingest_wal(late_wal).await;
    previous_owner.flush_layers().await;
    if let Err(error) = successor.shards[0].0.flush_memtables().await {
        assert!(matches!(error, layers::Error::Fenced { .. }), "{error}");
        successor = storage.open_root(start, 1);
        successor.ingest_wal(remaining_wal).await;
        successor.flush_layers().await;
    }
    let reader = successor.get_reader();
    assert_eq!(
        reader.find_cut(get_time(3), expected.lsn).await.unwrap(),
        expected
    );
    assert_eq!(reader.find_boundary(expected.lsn).await.unwrap(), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn gap_in_the_record_index_is_an_error() {
    let template = StockPostgres::initialize("");
    let (storage, start) = (Storage::new(&template), template.read_log_end());
    let (branch, lsn) = (storage.open_root(start, 1), start.lsn + 64);
    let (layers, reader) = &branch.shards[0];
    layers
        .append_batch(&layers::Batch::default(), lsn, bytes::Bytes::new())
        .await
        .unwrap();
    for result in [
        reader.find_cut(Timestamp::MAX, lsn).await,
        reader.find_boundary(lsn).await,
    ] {
        let error = result.unwrap_err();
        assert!(error.to_string().contains("no chunk covers"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn finds_the_cut_among_hundreds_of_small_chunks() {
    let template = StockPostgres::initialize("");
    let (storage, start) = (Storage::new(&template), template.read_log_end());
    let (branch, mut log) = (storage.open_root(start, 1), SyntheticLog::new(start));
    let first = log.append_commit(1000, Timestamp::now());
    for index in 1..300 {
        log.append_commit(
            1000 + index,
            Timestamp(first.max_commit_time.0 + i64::from(index)),
        );
        branch.ingest_wal(log.take_wal()).await;
    }
    // An estimate is this far off if a rebuild has split the chunk that its entry describes.
    let cut = branch
        .get_reader()
        .refine_cut(first.max_commit_time, log.point.lsn);
    assert_eq!(cut.await.unwrap(), first);
}
