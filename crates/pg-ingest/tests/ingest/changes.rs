//! The change index, against the row positions that stock PostgreSQL reports.

use crate::harness::{Recording, Storage, SyntheticLog, TestBranch};
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use pg_ingest::{LogSource, key::Kind};
use pg_wal::{BlockReference, DEFAULT_TABLESPACE, NewRecord, ResourceManager};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use stock_postgres::StockPostgres;
use types::changes::{
    ChangeQuery, ChangeSet, Commit, CommitSelection, Position, RowChange, RowVersion,
};
use types::{Fork, Key, LogPoint, Lsn, RelationId, Timestamp};

const DATABASE: u32 = 5;
const ALL_COMMITS: CommitSelection = CommitSelection::Period {
    since: Timestamp::ZERO,
    until: Timestamp::MAX,
};

impl LogSource for Recording {
    fn list_branch_starts(&self) -> Vec<LogPoint> {
        vec![self.start]
    }

    fn read_log(&self, range: Range<Lsn>) -> BoxFuture<'_, pg_ingest::Result<Bytes>> {
        std::future::ready(Ok(self.get_wal(range))).boxed()
    }
}

/// The starts of a lineage whose stored index must answer without the log.
pub struct IndexedLineage(pub Vec<LogPoint>);

impl LogSource for IndexedLineage {
    fn list_branch_starts(&self) -> Vec<LogPoint> {
        self.0.clone()
    }

    fn read_log(&self, range: Range<Lsn>) -> BoxFuture<'_, pg_ingest::Result<Bytes>> {
        panic!("the index does not cover {range:?}")
    }
}

async fn resolve_changes(
    branch: &TestBranch,
    log: &dyn LogSource,
    selection: CommitSelection,
    relations: Option<Vec<RelationId>>,
) -> pg_ingest::Result<ChangeSet> {
    let query = ChangeQuery {
        selection,
        relations,
    };
    let (layers, reader) = &branch.shards[0];
    reader
        .resolve_changes(&query, layers.get_ingested_lsn(), log)
        .await
}

/// Advances to `end_lsn`, and leaves only the keys which version 1 of the key space stored.
async fn delete_change_index(branch: &TestBranch, end_lsn: Lsn) {
    let (layers, mut batch) = (&branch.shards[0].0, layers::Batch::default());
    let first_key = (Kind::ChangeIndex as u128) << 120;
    batch.delete_range(Key(first_key)..=Key(first_key | u128::MAX >> 8), end_lsn);
    layers
        .append_batch(&batch, end_lsn, Bytes::new())
        .await
        .unwrap();
}

const SETUP: &str = "
    CREATE EXTENSION dblink;
    SELECT dblink_connect(format('host=%s user=%s dbname=postgres',
        current_setting('unix_socket_directories'), user)) \\gset
    CREATE TABLE noise (id int);
    CREATE TABLE t (id int, part int, body text, UNIQUE (id, part)) PARTITION BY LIST (part);
    CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0);
    CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
    CREATE PROCEDURE commit_noise() LANGUAGE sql AS $$ SELECT dblink_exec(
        'DO $do$ BEGIN FOR i IN 1..2500 LOOP INSERT INTO noise VALUES (i); COMMIT; END LOOP; END $do$')
    $$;";

const TRANSACTIONS: [&str; 7] = [
    "INSERT INTO t SELECT i, i % 2, 'a' FROM generate_series(1, 3000) i",
    "COPY t FROM PROGRAM 'seq -f %g,0,b 3001 4000' CSV",
    "UPDATE t SET body = 'c' WHERE id % 3 = 0; CALL commit_noise();
     UPDATE t SET body = 'd' WHERE id % 6 = 0; DELETE FROM t WHERE id % 12 = 0",
    "UPDATE t SET part = 1 - part, body = (SELECT string_agg(md5(i::text), '')
       FROM generate_series(1, 300) i) WHERE id < 50; UPDATE t SET part = 0 WHERE id < 20",
    // The transaction IDs wrap around within this transaction.
    "DELETE FROM t WHERE id = 101; SAVEPOINT a; UPDATE t SET body = 'e' WHERE id < 200; RELEASE a;
     CALL commit_noise(); SAVEPOINT b; DELETE FROM t; CALL commit_noise(); ROLLBACK TO b; RELEASE b;
     DO $$ BEGIN FOR i IN 150..400 LOOP BEGIN
       UPDATE t SET body = 'f' WHERE id = i; ASSERT i % 3 > 0;
     EXCEPTION WHEN assert_failure THEN END; END LOOP; END $$;
     UPDATE t SET body = 'g' WHERE id < 300",
    "INSERT INTO t SELECT generate_series(3990, 4010), 0, 'h'
       ON CONFLICT (id, part) DO UPDATE SET body = 'i'; DELETE FROM t WHERE id > 4005",
    "DELETE FROM t",
];

const LIST_ROWS: &str = "SELECT pg_current_xact_id(), string_agg(concat_ws(',', id,
    pg_relation_filenode(tableoid), btrim(ctid::text, '()')), ' ') FROM t";

/// Parses the output of [`LIST_ROWS`] into the transaction ID, and each row's version by `id`.
fn parse_rows(line: &str) -> (u64, BTreeMap<u32, RowVersion>) {
    let (full_xid, rows) = line.split_once('|').unwrap();
    let rows = rows.split_whitespace().map(|row| {
        let fields = Vec::from_iter(row.split(',').map(|field| field.parse().unwrap()));
        let relation = RelationId {
            database: DATABASE,
            file_number: fields[1],
        };
        let (block, item) = (fields[2], fields[3] as u16);
        (fields[0], (relation, Position { block, item }))
    });
    (full_xid.parse().unwrap(), rows.collect())
}

fn check_row_changes(commits: &[Commit], output: &str) {
    let (mut old_rows, mut files) = (BTreeMap::new(), BTreeSet::new());
    assert_eq!(output.lines().count(), TRANSACTIONS.len());
    for (full_xid, new_rows) in output.lines().map(parse_rows) {
        files.extend(new_rows.values().map(|version| version.0));
        let ids = old_rows.keys().chain(new_rows.keys());
        let rows = ids.map(|id| RowChange {
            old: old_rows.get(id).copied(),
            new: new_rows.get(id).copied(),
        });
        let expected = BTreeSet::from_iter(rows.filter(|row| row.old != row.new));
        let commit = commits.iter().find(|it| it.full_xid == full_xid).unwrap();
        let mut actual = commit.list_row_changes(|file| files.contains(&file).then_some(1));
        actual.sort();
        assert_eq!(actual, Vec::from_iter(expected), "transaction {full_xid}");
        assert_eq!(
            (commit.database, commit.has_catalog_changes),
            (DATABASE, false)
        );
        old_rows = new_rows;
    }
}

/// Starts within transactions that have changes before and after other commits.
async fn check_changed_blocks(branch: &TestBranch, log: &Recording, commits: &[Commit]) {
    for commit in commits
        .iter()
        .filter(|it| it.changes.len() > 1 && !it.has_catalog_changes)
    {
        let (relation, mut ranges) = (commit.changes[0].relation, Vec::new());
        for (_, reader) in &branch.shards {
            let list = |after| reader.list_changed_blocks(relation, after, commit.after, log);
            ranges.extend(list(commit.previous).await.unwrap());
            assert_eq!(list(commit.after).await.unwrap(), []);
        }
        assert!(ranges.iter().all(|range| range.end < 100), "{ranges:?}");
        for row in commit.list_row_changes(|file| (file == relation).then_some(1)) {
            for (_, position) in row.old.into_iter().chain(row.new) {
                assert!(ranges.iter().any(|range| range.contains(&position.block)));
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn finds_the_row_versions_of_each_commit_with_or_without_the_stored_index() {
    let template = StockPostgres::initialize("");
    template.move_near_wraparound();
    let steps = TRANSACTIONS.map(|sql| format!("BEGIN; {sql}; {LIST_ROWS}; COMMIT; ANALYZE t;"));
    let mut output = String::new();
    let recording = Recording::new(template, |server| {
        output = server.run_sql(&format!("{SETUP}{} TRUNCATE noise", steps.concat()));
    });
    let (points, indexed) = (
        recording.list_points(),
        IndexedLineage(vec![recording.start]),
    );
    let (checkpoint, points) = points.split_last().unwrap();
    let mut results = Vec::new();
    for (records_per_batch, has_index) in [(997, true), (usize::MAX, true), (usize::MAX, false)] {
        let storage = Storage::new(&recording.template);
        let branch = storage.open_root(recording.start, 2);
        let mut lsn = recording.start.lsn;
        for end in points.chunks(records_per_batch).filter_map(<[_]>::last) {
            branch.ingest_wal(recording.get_wal(lsn..end.lsn)).await;
            branch.flush_layers().await;
            lsn = end.lsn;
        }
        let mut log: &dyn LogSource = &indexed;
        if !has_index {
            delete_change_index(&branch, checkpoint.lsn).await;
            log = &recording;
        }
        let resolve = async |selection| resolve_changes(&branch, log, selection, None).await;
        let commits = resolve(ALL_COMMITS).await.unwrap().commits;
        check_row_changes(&commits, &output);
        let is_wrapped = |it: &Commit| it.subtransactions.last() < Some(&(it.full_xid as u32));
        assert!(
            commits
                .iter()
                .any(|it| it.subtransactions.len() > 64 && is_wrapped(it))
        );
        assert!(commits.is_sorted_by(|left, right| left.after == right.previous));
        let truncation = commits.last().unwrap();
        assert!(truncation.has_catalog_changes);
        assert_eq!(truncation.created_relations.len(), 1);
        assert_eq!(truncation.dropped_relations.len(), 1);
        assert_eq!(
            commits.iter().filter(|it| it.has_catalog_changes).count(),
            7
        );
        for commit in commits.iter().filter(|commit| commit.changes.len() > 1) {
            let changes = resolve(CommitSelection::Commits(vec![commit.after])).await;
            assert_eq!(changes.unwrap().commits, std::slice::from_ref(commit));
        }
        for lsn in [Lsn(8), truncation.before, truncation.before + 1, Lsn::MAX] {
            let selection = CommitSelection::Commits(vec![truncation.after, lsn]);
            let message = resolve(selection).await.unwrap_err().to_string();
            assert!(message.starts_with(&format!("no commit of this branch ends at LSN {lsn}")));
        }
        check_changed_blocks(&branch, &recording, &commits).await;
        results.push(commits);
    }
    assert!(results.iter().all(|commits| *commits == results[0]));
}

fn build_relation(file_number: u32) -> RelationId {
    RelationId {
        database: DATABASE,
        file_number,
    }
}

fn append_delete(log: &mut SyntheticLog, xid: u32, file_number: u32) {
    log.append_record(&NewRecord {
        resource_manager: ResourceManager::Heap,
        info: 0x10,
        xid,
        blocks: &[BlockReference {
            id: 0,
            tablespace: DEFAULT_TABLESPACE,
            relation: build_relation(file_number),
            fork: Fork::Main,
            block_number: 0,
            will_initialize: false,
            image: None,
            data: &[],
        }],
        main_data: &[0, 0, 0, 0, 1, 0, 0, 0],
    });
}

fn list_file_numbers(changes: &ChangeSet) -> Vec<Vec<u32>> {
    let list = |it: &Commit| {
        it.changes
            .iter()
            .map(|it| it.relation.file_number)
            .collect()
    };
    changes.commits.iter().map(list).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_branch_sees_no_change_of_its_parent_after_the_branch_point() {
    let template = StockPostgres::initialize("");
    let (storage, start) = (Storage::new(&template), template.read_log_end());
    let (parent, mut log) = (storage.open_root(start, 1), SyntheticLog::new(start));
    let get_time = |offset: i64| Timestamp(1_800_000_000_000_000 + offset);
    append_delete(&mut log, 1000, 20_001);
    log.append_padding(600_000);
    append_delete(&mut log, 1001, 20_002);
    log.append_commit(1001, get_time(20));
    let branch_point = log.append_commit(1000, get_time(10));
    append_delete(&mut log, 1002, 20_003);
    append_delete(&mut log, 1003, 20_004);
    let later_commit = log.append_commit(1003, get_time(30));
    parent.ingest_wal(log.take_wal()).await;

    // The child uses transaction ID 1002 again.
    let child = storage.open_child(&parent, branch_point);
    let mut log = SyntheticLog::new(branch_point);
    append_delete(&mut log, 1002, 20_005);
    child.ingest_wal(log.take_wal()).await;
    log.append_padding(1000);
    for _ in 0..20 {
        log.append_padding(1 << 20);
    }
    log.append_commit(1002, get_time(40));
    child.ingest_wal(log.take_wal()).await;

    let lineage = IndexedLineage(vec![branch_point, start]);
    for (since, until, expected) in [
        (0, 50, &[[20_002], [20_001], [20_005]][..]),
        (0, 10, &[[20_001]]),
        (10, 39, &[[20_002]]),
    ] {
        let (since, until) = (get_time(since), get_time(until));
        let selection = CommitSelection::Period { since, until };
        let changes = resolve_changes(&child, &lineage, selection, None).await;
        assert_eq!(list_file_numbers(&changes.unwrap()), expected);
    }
    let relations = Some(vec![build_relation(20_001)]);
    let changes = resolve_changes(&child, &lineage, ALL_COMMITS, relations)
        .await
        .unwrap();
    assert_eq!(list_file_numbers(&changes), [[20_001]]);
    assert_eq!(changes.counts.len(), 3);
    let selection = CommitSelection::Commits(vec![later_commit.lsn]);
    resolve_changes(&child, &lineage, selection, None)
        .await
        .unwrap_err();
}
