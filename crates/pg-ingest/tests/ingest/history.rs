//! The history of real workloads, against what their statements did.

use crate::changes::IndexedLineage;
use crate::harness::{Recording, Storage, TestBranch};
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, join_all};
use pg_ingest::{Ingester, PageSource};
use std::time::Duration;
use stock_postgres::StockPostgres;
use types::history::{Event, EventFilter, EventGroup, EventPage, WriteCounts};
use types::{FileId, LogPoint, Lsn, Timestamp};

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

pub struct History {
    branch: TestBranch,
    lineage: IndexedLineage,
    end_lsn: Lsn,
    filter: EventFilter,
    _storage: Storage,
}

fn record_script(script: &str) -> Recording {
    Recording::new(StockPostgres::initialize(""), |server| {
        drop(server.run_sql(script))
    })
}

impl History {
    async fn record(script: &str, records_per_restart: usize) -> Self {
        let recording = record_script(script);
        Self::ingest_points(&recording, &recording.list_points(), records_per_restart).await
    }

    pub async fn ingest_points(
        recording: &Recording,
        points: &[LogPoint],
        records_per_restart: usize,
    ) -> Self {
        let storage = Storage::new(&recording.template);
        let branch = storage.open_root(recording.start, 2);
        let mut end_lsn = recording.start.lsn;
        for points in points.chunks(records_per_restart) {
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
            search: None,
            role: None,
            application_name: None,
            lists_all_commits: false,
            event_count_max: 1000,
        };
        Self {
            branch,
            lineage: IndexedLineage(vec![recording.start]),
            end_lsn,
            filter,
            _storage: storage,
        }
    }

    async fn list_events(&self, filter: &EventFilter) -> EventPage {
        self.branch
            .get_reader()
            .list_events(filter, self.end_lsn, &self.branch, &self.lineage)
            .await
            .unwrap()
    }

    /// Returns one line per event, oldest transaction first.
    pub async fn format_events(&self, table: Option<&str>) -> Vec<String> {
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
    let group = event.group.map(|group| match group {
        EventGroup::Burst { commit_count, .. } => format!("burst={commit_count}"),
        EventGroup::Migration { .. } => "migration".into(),
    });
    let fields = [
        database,
        Some(event.kind),
        event.table,
        event.detail,
        row_count,
        group,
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
        // Without autovacuum, an index build of PostgreSQL 18 does not estimate the table's rows.
        ("ANALYZE orders;", &[]),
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
        ("BEGIN; CREATE SCHEMA shop; CREATE TABLE shop.items (); COMMIT;", &["create_table shop.items", "alter_schema"]),
        ("DROP SCHEMA shop CASCADE;", &["drop_table shop.items", "alter_schema"]),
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
        let read = history.branch.get_reader().read_activity(
            since,
            until,
            400,
            history.end_lsn,
            &history.lineage,
        );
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
    let mut events = history.format_events(None).await;
    let bursts = Vec::from_iter(events.extract_if(.., |event| event.contains("burst")));
    assert_eq!(bursts, ["update public.t 5500 burst=51"]);
    // A new clock hour during the test admits ten more.
    assert!((12..=22).contains(&events.len()), "{events:?}");
    assert_eq!(events.last().unwrap(), "update public.t 500");
}

#[tokio::test(flavor = "multi_thread")]
async fn shows_cascades_partitions_large_objects_and_databases() {
    let history = check_steps(&[
        ("CREATE TABLE customers (id int PRIMARY KEY, logo text);", &["create_table public.customers"]),
        ("CREATE TABLE invoices (id int REFERENCES customers ON DELETE CASCADE, body text);", &["create_table public.invoices"]),
        ("INSERT INTO customers SELECT generate_series(0, 399);", &[]),
        ("INSERT INTO invoices SELECT i % 400, repeat('x', 1000) FROM generate_series(1, 4800) i;", &[]),
        ("DELETE FROM customers WHERE id = 7;", &["delete public.invoices 12", "delete public.customers 1"]),
        ("INSERT INTO customers SELECT 400, string_agg(md5(i::text), '') FROM generate_series(1, 9000) i;", &[]),
        ("DELETE FROM customers WHERE id = 400;", &[]),
        ("SELECT lo_from_bytea(0, 'x') FROM generate_series(1, 200);", &[]),
        ("SELECT lo_unlink(oid) FROM pg_largeobject_metadata;", &["delete pg_catalog.pg_largeobject 200"]),
        ("CREATE TABLE logs (id int) PARTITION BY RANGE (id);", &["create_table public.logs"]),
        ("CREATE TABLE low PARTITION OF logs FOR VALUES FROM (0) TO (8);", &["create_table public.low"]),
        ("CREATE TABLE high PARTITION OF logs DEFAULT PARTITION BY RANGE (id);", &["create_table public.high"]),
        ("CREATE TABLE leaf PARTITION OF high DEFAULT;", &["create_table public.leaf"]),
        ("INSERT INTO logs SELECT generate_series(0, 49);", &[]),
        ("UPDATE logs SET id = id WHERE id < 16;", &["update public.logs in 2 partitions 16"]),
        ("DELETE FROM logs WHERE id >= 30;", &["delete public.logs in public.leaf 20"]),
        ("TRUNCATE leaf;", &["truncate public.leaf"]),
        ("DROP TABLE low;", &["drop_table public.low"]),
        ("ALTER DATABASE postgres SET work_mem = '1MB';", &["alter_database postgres"]),
        ("ALTER DATABASE postgres CONNECTION LIMIT 5;", &["alter_database postgres"]),
    ])
    .await;
    assert_eq!(history.format_events(Some("logs")).await.len(), 8);
    assert_eq!(history.format_events(Some("high")).await.len(), 5);
    for (search, expected) in [(" VOICE", 2), ("public.\"cust", 2), ("missing", 0)] {
        let filter = EventFilter {
            search: Some(search.into()),
            ..history.filter.clone()
        };
        assert_eq!(history.list_events(&filter).await.events.len(), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn shows_a_burst_as_one_event_or_as_all_of_its_commits() {
    let history = check_steps(&[
        (
            "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 3000);",
            &["create_table public.t"],
        ),
        (
            "DO $$ BEGIN FOR i IN 1..3000 LOOP
               DELETE FROM t WHERE id = i; PERFORM pg_switch_wal() WHERE i = 1500; COMMIT;
             END LOOP; END $$;",
            &["delete public.t 3000 burst=3000"],
        ),
        ("DROP TABLE t;", &["drop_table public.t"]),
    ])
    .await;
    let mut filter = EventFilter {
        table: Some("t".into()),
        lists_all_commits: true,
        event_count_max: 700,
        ..history.filter.clone()
    };
    let (mut events, mut next_until) = (Vec::new(), Some(filter.until));
    while let Some(until) = next_until {
        filter.until = until;
        let page = history.list_events(&filter).await;
        assert!(page.events.len() <= 700);
        events.extend(page.events);
        next_until = page.next_until;
    }
    assert!(events.is_sorted_by(|left, right| left.lsn > right.lsn));
    let events = Vec::from_iter(events.into_iter().map(format_event));
    assert_eq!(events, ["delete public.t 1"; 3000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_burst_includes_the_updates_of_toasted_values() {
    let cases = [
        ("every", "true", "NULL"),
        ("most", "id % 3 <> 2", "NULL"),
        ("edges", "id IN (1, 90)", "NULL"),
        ("audited", "true", "INSERT INTO audit VALUES (i)"),
    ];
    let script = String::from_iter(cases.map(|(table, is_large, other_write)| {
        format!(
            "CREATE TABLE {table} AS SELECT id, (SELECT string_agg(md5(concat(id, part)), '')
               FROM generate_series(1, 150) part WHERE {is_large}) body FROM generate_series(1, 90) id;
             DO $$ BEGIN FOR i IN 1..90 LOOP
               UPDATE {table} SET body = '' WHERE id = i; {other_write}; COMMIT;
             END LOOP; END $$;"
        )
    }));
    let script = format!("CREATE TABLE audit (id int); {script} DROP TABLE every;");
    let history = History::record(&script, RECORDS_PER_RESTART).await;
    let mut events = history.format_events(None).await;
    events.retain(|event| event.contains("burst"));
    assert_eq!(
        events,
        ["every", "most", "edges"].map(|table| format!("update public.{table} 90 burst=90"))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn log_without_provenance_has_no_action_and_no_session() {
    let script = "CREATE TABLE schema_migrations (version int); CREATE TABLE t (id int);
        CREATE INDEX CONCURRENTLY ON t (id); INSERT INTO schema_migrations VALUES (1);";
    let history = History::record(script, RECORDS_PER_RESTART).await;
    let page = history.list_events(&history.filter).await;
    assert_eq!((page.events.len(), page.actions.len()), (5, 0));
    for event in page.events {
        assert_eq!((event.group, event.role), (None, None));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_a_changed_definition_beside_analyze_and_new_tables() {
    let altered: &[&str] = &["alter_table public.orders"];
    let create_policy = ("CREATE POLICY own ON orders USING (id = 1);", altered);
    let drop_policy = (
        "BEGIN; DROP POLICY own ON orders; ANALYZE orders, users; COMMIT;",
        altered,
    );
    check_steps(&[
        ("CREATE TABLE users (id int PRIMARY KEY);", &["create_table public.users"]),
        ("CREATE TABLE orders (id int CONSTRAINT positive CHECK (id > 0));", &["create_table public.orders"]),
        ("INSERT INTO users VALUES (1); BEGIN; INSERT INTO orders VALUES (1); ANALYZE orders; COMMIT;", &[]),
        create_policy,
        drop_policy,
        ("CREATE TRIGGER audit BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();", altered),
        ("BEGIN; CREATE TEMP TABLE ids (id int); ALTER TABLE orders DISABLE TRIGGER audit; COMMIT;", altered),
        (
            "BEGIN; CREATE TABLE refunds (id int REFERENCES users); DROP TRIGGER audit ON orders; COMMIT;",
            &["create_table public.refunds", altered[0]],
        ),
        (
            "BEGIN; DROP TABLE refunds; ALTER TABLE orders DROP CONSTRAINT positive; COMMIT;",
            &["drop_table public.refunds", altered[0]],
        ),
        (
            "BEGIN; CREATE TABLE notes (); GRANT SELECT ON orders TO PUBLIC; COMMIT;",
            &["create_table public.notes", altered[0]],
        ),
        ("VACUUM FULL pg_policy, pg_statistic; ANALYZE orders;", &[]),
        create_policy,
        drop_policy,
        ("BEGIN; CREATE SCHEMA shop; ANALYZE orders; COMMIT;", &["alter_schema"]),
    ])
    .await;
}

const CREATE_ROWS: (&str, &[&str]) = (
    "CREATE TABLE t AS SELECT generate_series(1, 3000) id, '' body;",
    &["create_table public.t"],
);

#[tokio::test(flavor = "multi_thread")]
async fn lists_deletes_after_a_rewrite_in_the_same_transaction() {
    check_steps(&[
        CREATE_ROWS,
        (
            "BEGIN; ALTER TABLE t ALTER id TYPE bigint; DELETE FROM t WHERE id <= 200;
             ALTER TABLE t ALTER id TYPE int; DELETE FROM t WHERE id <= 900; COMMIT;",
            &["rewrite_table public.t", "delete public.t 900"],
        ),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_the_rows_of_thousands_of_tables_in_one_transaction() {
    let script = "
        CREATE TABLE parts (id int) PARTITION BY LIST (id);
        SELECT format('CREATE TABLE part_%s PARTITION OF parts FOR VALUES IN (%1$s)', id)
            FROM generate_series(1, 4200) id \\gexec
        INSERT INTO parts SELECT generate_series(1, 4200);
        CREATE TABLE orders AS SELECT generate_series(1, 500);
        BEGIN; DELETE FROM parts; DELETE FROM orders; COMMIT;";
    let mut history = History::record(script, 100 * RECORDS_PER_RESTART).await;
    history.filter.event_count_max = 2;
    assert_eq!(
        history.format_events(None).await,
        [
            "delete public.parts in 4200 partitions 4200",
            "delete public.orders 500"
        ]
    );
}

async fn check_rolled_back_subtransactions() -> History {
    check_steps(&[
        CREATE_ROWS,
        (
            "BEGIN; DELETE FROM t WHERE id > 2800; SAVEPOINT a;
             DO $$ BEGIN FOR i IN 1..1500 LOOP
               BEGIN DELETE FROM t WHERE id = i; EXCEPTION WHEN division_by_zero THEN END;
             END LOOP; END $$; ROLLBACK TO a; COMMIT;",
            &["delete public.t 200"],
        ),
    ])
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn does_not_count_many_subtransactions_that_are_rolled_back() {
    check_rolled_back_subtransactions().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn activity_omits_many_subtransactions_that_are_rolled_back() {
    let history = check_rolled_back_subtransactions().await;
    let (reader, filter) = (history.branch.get_reader(), &history.filter);
    for since in [filter.since, filter.until - Duration::from_secs(3600)] {
        let read =
            reader.read_activity(since, filter.until, 400, history.end_lsn, &history.lineage);
        let mut total = WriteCounts::default();
        for (_, counts) in read.await.unwrap().intervals {
            total += counts;
        }
        assert_eq!(
            (total.inserted_row_count, total.deleted_row_count),
            (3000, 200)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_a_changed_schema_or_type_beside_other_changes() {
    let cases: [(&str, &[&str]); 17] = [
        ("CREATE TEMP TABLE ids (id int PRIMARY KEY, note text)", &[]),
        ("ALTER TABLE ids RENAME TO keys", &[]),
        (
            "CREATE SCHEMA old; CREATE DOMAIN code AS int; CREATE DOMAIN size AS int",
            &["alter_schema"],
        ),
        (
            "CREATE TEMP TABLE a (); ALTER SCHEMA old RENAME TO shop",
            &["alter_schema"],
        ),
        (
            "CREATE TEMP TABLE b () ON COMMIT DROP; DROP DOMAIN size",
            &["alter_schema"],
        ),
        (
            "TRUNCATE keys; ALTER DOMAIN code SET NOT NULL",
            &["alter_schema"],
        ),
        (
            "CREATE TABLE t (); ALTER DOMAIN code ADD CHECK (VALUE > 0)",
            &["create_table public.t", "alter_schema"],
        ),
        (
            "CREATE TABLE u (); CREATE TABLE v (); DROP TABLE v",
            &["create_table public.u"],
        ),
        (
            "DROP TABLE t; DROP SCHEMA shop",
            &["drop_table public.t", "alter_schema"],
        ),
        (
            "CREATE FUNCTION f() RETURNS int RETURN 1; ALTER DOMAIN code RENAME TO tag",
            &["create_function f", "alter_schema"],
        ),
        ("CREATE TYPE pair AS (low int)", &["alter_schema"]),
        (
            "REVOKE USAGE ON TYPE pair FROM PUBLIC; CREATE TEMP TABLE scratch ()",
            &["alter_schema"],
        ),
        (
            "ALTER TYPE pair RENAME ATTRIBUTE low TO high",
            &["alter_schema"],
        ),
        ("DROP TYPE pair", &["alter_schema"]),
        (
            "REVOKE USAGE ON TYPE u FROM PUBLIC; ALTER TABLE u RENAME TO w",
            &["rename_table public.w from public.u", "alter_schema"],
        ),
        (
            "ALTER TABLE w RENAME TO _w; ALTER TABLE _w RENAME TO x",
            &["rename_table public.x from public.w"],
        ),
        (
            "ALTER TABLE x OWNER TO pg_monitor",
            &["alter_table public.x"],
        ),
    ];
    let script = String::from_iter(cases.map(|(sql, _)| format!("BEGIN; {sql}; COMMIT;")));
    for records_per_restart in [RECORDS_PER_RESTART, usize::MAX] {
        let history = History::record(&script, records_per_restart).await;
        assert_eq!(
            history.format_events(None).await,
            cases.map(|it| it.1).concat()
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deletes_of_toasted_rows_do_not_make_large_deletes_routine() {
    let script = format!(
        "{} DO $$ BEGIN FOR i IN 1..10 LOOP
           INSERT INTO t SELECT 0, string_agg(md5(part::text), '') FROM generate_series(1, 700) part; COMMIT;
           DELETE FROM t WHERE id = 0; COMMIT;
         END LOOP; END $$;
         DELETE FROM t WHERE id <= 1100; DELETE FROM t;",
        CREATE_ROWS.0
    );
    let mut events = History::record(&script, usize::MAX)
        .await
        .format_events(None)
        .await;
    events.retain(|event| !event.contains("burst"));
    assert_eq!(
        events[1..],
        ["delete public.t 1100", "delete public.t 1900"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn names_the_table_of_every_commit_as_of_that_commit() {
    let script = format!(
        "{} DELETE FROM t WHERE id <= 1; ALTER TABLE t RENAME TO u; DELETE FROM u WHERE id <= 3;
         ALTER TABLE u RENAME TO t; DELETE FROM t WHERE id <= 6;",
        CREATE_ROWS.0
    );
    let mut history = History::record(&script, RECORDS_PER_RESTART).await;
    history.filter.lists_all_commits = true;
    assert_eq!(
        history.format_events(Some("t")).await,
        ["delete public.t 1", "delete public.t 3"]
    );
    assert_eq!(
        history.format_events(Some("u")).await,
        ["delete public.u 2"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_count_omits_the_rows_from_before_the_horizon() {
    let recording = record_script(&format!(
        "{} BEGIN; DELETE FROM t WHERE id > 2900; UPDATE t SET body = 'a' WHERE id <= 2;
         INSERT INTO t SELECT NULL FROM generate_series(1, 50000);
         DELETE FROM t WHERE id > 2850; UPDATE t SET body = 'a' WHERE id = 3; COMMIT;
         DELETE FROM t WHERE id <= 4; CHECKPOINT;",
        CREATE_ROWS.0
    ));
    let mut points = recording.list_points();
    let (end_lsn, horizon) = (points.pop().unwrap().lsn, points[points.len() / 2]);
    let mut history = History::ingest_points(&recording, &points, usize::MAX).await;
    for (layers, reader) in &history.branch.shards {
        layers.collect_garbage(horizon.lsn, &[]).await.unwrap();
        let mut ingester = Ingester::open(reader.clone()).await.unwrap();
        ingester.expire_times(horizon.max_commit_time);
        let wal = recording.get_wal(history.end_lsn..end_lsn);
        ingester.ingest_wal(wal).await.unwrap();
    }
    history.end_lsn = end_lsn;
    history.filter.since = horizon.max_commit_time + Duration::from_micros(1);
    history.filter.lists_all_commits = true;
    assert_eq!(
        history.format_events(None).await,
        [
            "delete public.t 150",
            "update public.t",
            "delete public.t 4"
        ]
    );
}
