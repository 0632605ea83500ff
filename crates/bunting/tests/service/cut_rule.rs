//! A copy ends before the first commit record that is stamped after the requested time.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{TryStreamExt, future::join_all};
use test_cluster::{
    Branch, TestClock, TestCluster, get_current_time, query_i64, query_rows, wait_for_value,
};
use types::{BranchKey, Lsn, Timestamp};

const MICROSECOND: Duration = Duration::from_micros(1);
const CREATE_TABLE: &str = "CREATE TABLE commits (xid bigint DEFAULT txid_current())";
const INSERT: &str = "INSERT INTO commits DEFAULT VALUES";

#[derive(Clone, Copy, Debug)]
struct Commit {
    xid: u32,
    time: Timestamp,
}

async fn read_xids(branch: &Branch) -> BTreeSet<u32> {
    let rows = query_rows(&branch.connect_client().await, "SELECT xid FROM commits").await;
    rows.iter().map(|row| row[0].parse().unwrap()).collect()
}

/// Returns the commits in the branch's own log that inserted a row, in log order.
async fn read_commits(cluster: &TestCluster, branch: &Branch) -> Vec<Commit> {
    let xids = read_xids(branch).await;
    // This also archives the log through its head.
    let shown = cluster.show_branch(branch).await;
    let get_field = |name: &str| shown[name].as_str().unwrap();
    let key = BranchKey {
        tenant: get_field("tenant_id").parse().unwrap(),
        branch: get_field("branch_id").parse().unwrap(),
    };
    let start: Lsn = get_field("lsn").parse().unwrap();
    let archive = log_archive::Archive::new(cluster.connect_object_store(), key);
    let chunks: Vec<_> = archive.read_from(start).try_collect().await.unwrap();
    let wal: Vec<u8> = chunks.iter().flat_map(|chunk| chunk.wal.to_vec()).collect();
    let (mut decoder, mut commits) = (pg_wal::Decoder::new(start, &wal), Vec::new());
    while let Some(record) = decoder.decode_next().unwrap() {
        if let Some(time) = record
            .get_commit_time()
            .filter(|_| xids.contains(&record.xid))
        {
            commits.push(Commit {
                xid: record.xid,
                time,
            });
        }
    }
    commits
}

/// `commits` is the log of `source`'s whole lineage.
async fn check_restore(
    cluster: &TestCluster,
    source: &Branch,
    commits: &[Commit],
    time: Timestamp,
) {
    let prefix = commits.iter().take_while(|commit| commit.time <= time);
    let expected: BTreeSet<u32> = prefix.map(|commit| commit.xid).collect();
    let copy = cluster.restore_branch(source, time).await;
    assert_eq!(
        read_xids(&copy).await,
        expected,
        "{} at {time}",
        source.name
    );
    cluster.suspend_compute(&copy).await;
}

async fn check_restores_around(
    cluster: &TestCluster,
    source: &Branch,
    commits: &[Commit],
    time: Timestamp,
) {
    let times = [time - MICROSECOND, time, time + MICROSECOND];
    join_all(times.map(|time| check_restore(cluster, source, commits, time))).await;
}

async fn create_source(cluster: &TestCluster) -> Branch {
    let main = cluster.create_tenant("cuts").await;
    main.connect_client()
        .await
        .batch_execute(CREATE_TABLE)
        .await
        .unwrap();
    main
}

async fn insert_rows(branch: &Branch, row_count: usize) {
    let client = branch.connect_client().await;
    for _ in 0..row_count {
        client.batch_execute(INSERT).await.unwrap();
    }
}

fn get_time() -> Timestamp {
    Timestamp(get_current_time().as_microsecond())
}

#[tokio::test(flavor = "multi_thread")]
async fn timestamps_out_of_log_order_cut_at_the_first_later_commit() {
    const INVERSION_COUNT: usize = 4;
    let cluster = TestCluster::start().await;
    let main = create_source(&cluster).await;
    // A backend reads the clock before it takes its position in the log, so concurrent ones swap.
    let find_inversions = async || {
        join_all((0..64).map(|_| insert_rows(&main, 100))).await;
        let commits = read_commits(&cluster, &main).await;
        let pairs = commits
            .windows(2)
            .filter(|pair| pair[1].time < pair[0].time);
        let pairs: Vec<_> = pairs
            .map(|pair| [pair[0].time, pair[1].time])
            .take(INVERSION_COUNT)
            .collect();
        (pairs.len() == INVERSION_COUNT).then_some((commits, pairs))
    };
    let timeout = Duration::from_secs(240);
    let (commits, pairs) =
        wait_for_value("commits are stamped out of order", timeout, find_inversions).await;
    for time in pairs.concat() {
        check_restores_around(&cluster, &main, &commits, time).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_commit_appears_at_its_own_microsecond_across_writer_terms() {
    let cluster = TestCluster::start().await;
    let main = create_source(&cluster).await;
    let (mut terms, mut times_without_writer) = (BTreeSet::new(), Vec::new());
    for stop in [&["restart", "--kill"][..], &["suspend"], &["restart"]] {
        insert_rows(&main, 2).await;
        // This transaction is in the log, and is still open when its term ends.
        let open = main.connect_client().await;
        open.batch_execute(&format!("BEGIN; {INSERT}"))
            .await
            .unwrap();
        insert_rows(&main, 1).await;
        terms.insert(
            cluster.show_running_branch(&main).await["compute"]["term"]
                .as_u64()
                .unwrap(),
        );
        cluster
            .run_command(&[&["compute"], stop, &["cuts", "main"]].concat())
            .await;
        times_without_writer.push(get_time());
    }
    insert_rows(&main, 1).await;
    let commits = read_commits(&cluster, &main).await;
    assert_eq!((terms.len(), commits.len()), (3, 10));
    for commit in &commits {
        check_restores_around(&cluster, &main, &commits, commit.time).await;
    }
    for time in times_without_writer {
        check_restore(&cluster, &main, &commits, time).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn child_restores_follow_its_own_lineage() {
    let cluster = TestCluster::start().await;
    let main = create_source(&cluster).await;
    insert_rows(&main, 3).await;
    let inherited = read_commits(&cluster, &main).await;
    let branch_point = get_time();
    insert_rows(&main, 3).await;
    let before_creation = get_time();
    let child = cluster.restore_branch(&main, branch_point).await;
    // The parent's later commits were acknowledged by then, but they are not the child's.
    check_restore(&cluster, &child, &inherited, before_creation).await;
    insert_rows(&child, 2).await;
    insert_rows(&main, 2).await;
    let lineage = [inherited, read_commits(&cluster, &child).await].concat();
    assert_eq!(lineage.len(), 5);
    let grandchild = cluster.create_branch(&child, "grandchild").await;
    for source in [&child, &grandchild] {
        for commit in &lineage {
            check_restores_around(&cluster, source, &lineage, commit.time).await;
        }
        for time in [before_creation, get_time()] {
            check_restore(&cluster, source, &lineage, time).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restores_to_one_instant_are_equal() {
    let clock = TestClock::create();
    clock.set_offset(jiff::SignedDuration::from_millis(-450));
    let cluster = TestCluster::start().await;
    let main = create_source(&cluster).await;
    cluster.kill_node("compute-1");
    cluster
        .start_node_with_environment("compute-1", &clock.get_environment())
        .await;
    let client = main.wait_for_connection().await;
    client.batch_execute(INSERT).await.unwrap();
    let (expected, time) = (read_xids(&main).await, get_time());
    for _ in 0..2 {
        let copy = cluster.restore_branch(&main, time).await;
        client.batch_execute(INSERT).await.unwrap();
        assert_eq!(read_xids(&copy).await, expected);
    }
    assert!(read_commits(&cluster, &main).await[1].time > time);
}

#[tokio::test(flavor = "multi_thread")]
async fn lagging_writer_stamps_no_commit_before_the_creation_of_its_branch() {
    let clock = TestClock::create();
    clock.set_offset(jiff::SignedDuration::from_millis(-450));
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.kill_node("compute-1");
    cluster
        .start_node_with_environment("compute-1", &clock.get_environment())
        .await;
    main.connect_client()
        .await
        .batch_execute(CREATE_TABLE)
        .await
        .unwrap();
    let child = cluster.restore_branch(&main, get_current_time()).await;
    let xid = query_i64(
        &child.connect_client().await,
        &format!("{INSERT} RETURNING xid"),
    )
    .await;
    let commits = read_commits(&cluster, &child).await;
    let shown = cluster.show_branch(&child).await;
    let created_at: jiff::Timestamp = shown["created_at"].as_str().unwrap().parse().unwrap();
    assert_eq!(i64::from(commits[0].xid), xid);
    assert!(commits[0].time.0 > created_at.as_microsecond());
    let copy = cluster.restore_branch(&child, created_at).await;
    assert!(read_xids(&copy).await.is_empty());
}
