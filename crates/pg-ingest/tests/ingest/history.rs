//! The history of real workloads, against what their statements did.

use crate::harness::{Recording, Storage, TestBranch};
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, join_all};
use pg_ingest::PageSource;
use rpc::history::{Event, EventFilter, EventPage, WriteCounts};
use std::time::Duration;
use stock_postgres::StockPostgres;
use types::{FileId, Lsn, Timestamp};

/// Small enough that transactions span restarts of ingest.
const RECORDS_PER_RESTART: usize = 331;

impl PageSource for TestBranch {
    fn read_blocks<'a>(
        &'a self,
        file: FileId,
        blocks: &'a [u32],
        lsn: Lsn,
    ) -> BoxFuture<'a, pg_ingest::Result<Vec<Bytes>>> {
        let reads: Vec<_> = blocks
            .iter()
            .map(|block| self.read_page(file, *block, lsn))
            .collect();
        join_all(reads).map(Ok).boxed()
    }
}

struct History {
    branch: TestBranch,
    end_lsn: Lsn,
    filter: EventFilter,
    _storage: Storage,
}

impl History {
    async fn record(script: &str, records_per_restart: usize) -> Self {
        let recording = Recording::new(StockPostgres::initialize(""), |server| {
            drop(server.run_sql(script))
        });
        let storage = Storage::new(&recording.template);
        let branch = storage.open_root(recording.start, 2);
        let mut end_lsn = recording.start.lsn;
        for points in recording.list_points().chunks(records_per_restart) {
            let lsn = points[points.len() - 1].lsn;
            branch.ingest_wal(recording.get_wal(end_lsn..lsn)).await;
            end_lsn = lsn;
        }
        branch.flush_layers().await;
        let until = Timestamp::now();
        let since = until - Duration::from_secs(7 * 86_400);
        let filter = EventFilter {
            since,
            until,
            table: None,
            event_count_max: 1000,
        };
        Self {
            branch,
            end_lsn,
            filter,
            _storage: storage,
        }
    }

    async fn list_events(&self, filter: &EventFilter) -> EventPage {
        self.branch
            .get_reader()
            .list_events(filter, self.end_lsn, &self.branch)
            .await
            .unwrap()
    }

    /// Returns one line per event, oldest transaction first.
    async fn format_events(&self, table: Option<&str>) -> Vec<String> {
        let filter = EventFilter {
            table: table.map(str::to_owned),
            ..self.filter.clone()
        };
        let mut events = self.list_events(&filter).await.events;
        events.sort_by_key(|event| event.lsn);
        events.into_iter().map(format_event).collect()
    }
}

fn format_event(event: Event) -> String {
    let row_count = event.row_count.map(|count| count.to_string());
    let database = Some(event.database).filter(|name| name != "postgres");
    let fields = [
        database,
        Some(event.kind),
        event.table,
        event.detail,
        row_count,
    ];
    fields.into_iter().flatten().collect::<Vec<_>>().join(" ")
}

/// Each step is a statement and the events that it causes.
async fn check_steps(steps: &[(&str, &[&str])]) -> History {
    let script: String = steps
        .iter()
        .map(|(statement, _)| format!("{statement}\n"))
        .collect();
    let history = History::record(&script, RECORDS_PER_RESTART).await;
    let expected: Vec<&str> = steps
        .iter()
        .flat_map(|(_, events)| events.iter().copied())
        .collect();
    assert_eq!(history.format_events(None).await, expected);
    history
}

#[tokio::test(flavor = "multi_thread")]
async fn names_schema_changes_as_of_their_commit() {
    let history = check_steps(&[
        ("CREATE TABLE orders (id serial PRIMARY KEY, note text, total int);", &["create_table public.orders"]),
        ("INSERT INTO orders (total) SELECT generate_series(1, 500); ANALYZE;", &[]),
        ("ALTER TABLE orders ADD COLUMN email text;", &["add_column public.orders email"]),
        ("ALTER TABLE orders RENAME email TO \"E-mail\";", &["rename_column public.orders email to \"E-mail\""]),
        ("ALTER TABLE orders DROP COLUMN note;", &["drop_column public.orders note"]),
        ("ALTER TABLE orders ALTER total SET NOT NULL;", &["alter_column public.orders total"]),
        ("ALTER TABLE orders ALTER total TYPE bigint;", &["rewrite_table public.orders 500", "alter_column public.orders total"]),
        ("CREATE INDEX by_total ON orders (total);", &["create_index public.orders by_total"]),
        ("DROP INDEX by_total;", &["drop_index public.orders by_total"]),
        ("ALTER TABLE orders ADD CHECK (total > 0);", &["alter_table public.orders"]),
        ("BEGIN; DROP TABLE orders; ROLLBACK;", &[]),
        ("BEGIN; SAVEPOINT a; TRUNCATE orders; ROLLBACK TO a; INSERT INTO orders (total) VALUES (1); COMMIT;", &[]),
        ("CREATE TEMP TABLE scratch (id int PRIMARY KEY); TRUNCATE scratch; DROP TABLE scratch;", &[]),
        ("VACUUM FULL;", &["rewrite_table public.orders 500"]),
        ("CREATE VIEW totals AS SELECT total FROM orders;", &["create_view public.totals"]),
        ("CREATE FUNCTION one() RETURNS int RETURN 1;", &["create_function one"]),
        ("ALTER TABLE orders RENAME TO \"Or\"\"ders\";", &["rename_table public.\"Or\"\"ders\" from public.orders 501"]),
        ("TRUNCATE \"Or\"\"ders\";", &["truncate public.\"Or\"\"ders\" 501"]),
        ("BEGIN; CREATE SCHEMA shop; CREATE TABLE shop.items (); COMMIT;", &["create_table shop.items"]),
        ("DROP SCHEMA shop CASCADE;", &["drop_table shop.items"]),
        ("CREATE TYPE size AS ENUM ('small');", &["alter_schema"]),
        ("CREATE DATABASE other;", &["create_database other"]),
        ("\\c other\nCREATE TABLE notes (id int);", &["other create_table public.notes"]),
        ("\\c postgres\nDROP DATABASE other;", &["drop_database other"]),
    ])
    .await;
    for table in ["items", "SHOP.Items", "\"shop\".\"items\""] {
        assert_eq!(
            history.format_events(Some(table)).await,
            ["create_table shop.items", "drop_table shop.items"]
        );
    }
    assert_eq!(history.format_events(Some("Or\"ders")).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_the_committed_rows_of_large_changes() {
    let history = check_steps(&[
        ("CREATE TABLE t (id int PRIMARY KEY, value int);", &["create_table public.t"]),
        ("INSERT INTO t SELECT generate_series(1, 20000), 0;", &[]),
        ("DELETE FROM t WHERE id <= 20;", &[]),
        ("DELETE FROM t WHERE id <= 1254;", &["delete public.t 1234"]),
        ("BEGIN; DELETE FROM t; ROLLBACK;", &[]),
        (
            "BEGIN; UPDATE t SET value = 1 WHERE id > 19000; SAVEPOINT a; DELETE FROM t; ROLLBACK TO a;
             UPDATE t SET value = 2 WHERE id > 19500; COMMIT;",
            &["update public.t 1500"],
        ),
        (
            "DO $$ BEGIN FOR i IN 2001..5000 LOOP BEGIN
               DELETE FROM t WHERE id = i; ASSERT i % 3 > 0;
             EXCEPTION WHEN assert_failure THEN END; END LOOP; END $$;",
            &["delete public.t 2000"],
        ),
        ("ALTER TABLE t RENAME TO u;", &["rename_table public.u from public.t"]),
        ("DROP TABLE u;", &["drop_table public.u"]),
    ])
    .await;
    let EventFilter { since, until, .. } = history.filter;
    for since in [since, until - Duration::from_secs(300)] {
        let read = history
            .branch
            .get_reader()
            .read_activity(since, until, 400, history.end_lsn);
        let mut total = WriteCounts::default();
        read.await
            .unwrap()
            .intervals
            .into_iter()
            .for_each(|(_, counts)| total += counts);
        let expected = WriteCounts {
            commit_count: 8,
            inserted_row_count: 20_000,
            updated_row_count: 1500,
            deleted_row_count: 3254,
        };
        assert_eq!(total, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn names_large_changes_as_of_their_commit_for_any_until() {
    let history = check_steps(&[
        (
            "CREATE TABLE a AS SELECT generate_series(1, 20) id;",
            &["create_table public.a"],
        ),
        ("UPDATE a SET id = 1;", &["update public.a 20"]),
        (
            "ALTER TABLE a RENAME TO b;",
            &["rename_table public.b from public.a"],
        ),
        (
            "UPDATE b SET id = 2; VACUUM FULL pg_class;",
            &["update public.b 20"],
        ),
        // The publication invalidates all relations with one message.
        (
            "BEGIN; CREATE PUBLICATION p FOR ALL TABLES; ALTER TABLE b RENAME TO c; COMMIT; DROP PUBLICATION p;",
            &["rename_table public.c from public.b"],
        ),
        ("DELETE FROM c;", &["delete public.c 20"]),
    ])
    .await;
    let expected = history.list_events(&history.filter).await.events;
    for (index, event) in expected.iter().enumerate() {
        let filter = EventFilter {
            until: event.commit_time,
            ..history.filter.clone()
        };
        assert_eq!(history.list_events(&filter).await.events, expected[index..]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn continues_a_list_without_gaps_or_repeats() {
    let script: String = (0..25)
        .map(|index| format!("CREATE TABLE t{index} ();"))
        .collect();
    let history = History::record(&script, RECORDS_PER_RESTART).await;
    let mut filter = EventFilter {
        event_count_max: 7,
        ..history.filter.clone()
    };
    let mut tables = Vec::new();
    loop {
        let page = history.list_events(&filter).await;
        assert!(page.events.len() <= 7);
        tables.extend(page.events.into_iter().filter_map(|event| event.table));
        match page.next_until {
            Some(until) => filter.until = until,
            None => break,
        }
    }
    assert_eq!(
        tables,
        Vec::from_iter((0..25).rev().map(|index| format!("public.t{index}")))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn omits_routine_changes_but_not_a_larger_one() {
    let routine = "UPDATE t SET id = id WHERE id <= 100;".repeat(50);
    let script = format!(
        "CREATE TABLE t AS SELECT generate_series(1, 500) id; {routine} UPDATE t SET id = 0"
    );
    let history = History::record(&script, usize::MAX).await;
    let events = history.format_events(None).await;
    // A new clock hour during the test admits ten more.
    assert!((12..=22).contains(&events.len()), "{events:?}");
    assert_eq!(events.last().unwrap(), "update public.t 500");
}
