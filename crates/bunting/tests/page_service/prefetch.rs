//! How many of a plan's scattered reads are predicted, and how many pages are fetched in vain.

use std::{ops::Range, time::Duration};
use test_cluster::{Branch, TestCluster, query_i64, query_text, wait_until};

/// Twice the interval at which the host counts the misses on page channels.
const CHANNEL_REPORT_DELAY: Duration = Duration::from_millis(200);

/// Each large relation exceeds a quarter of the disk budget, so none is fetched whole.
const SCHEMA: &str = "
    CREATE TABLE items AS
    SELECT md5(n::text)::uuid AS id, n, hashint4(n) & 31 AS category, ARRAY[hashint4(n) & 63] AS tags,
        md5((-n)::text) || md5(n::text) AS name, hashint4(n) / 100.0 AS price,
        nullif(hashint4(n) & 255, 0) AS rank, repeat(md5(n::text), 12) AS payload
    FROM generate_series(1, 150000) n;
    ALTER TABLE items ADD PRIMARY KEY (id), ALTER id SET DEFAULT gen_random_uuid();
    CREATE INDEX ON items (name);
    CREATE INDEX ON items (category, price DESC);
    CREATE INDEX ON items (rank);
    CREATE INDEX ON items USING gin (tags);
    CREATE TABLE orders AS
    SELECT n AS id, md5((n * 73)::text)::uuid AS item_id FROM generate_series(1, 2000) n;
    ALTER TABLE orders ADD PRIMARY KEY (id);
    CREATE TABLE notes (item_id uuid REFERENCES items);
    CREATE TABLE lines AS
    SELECT (hashint4(n) & 65535) % 2000 + 1 AS order_id, repeat(md5(n::text), 50) AS payload
    FROM generate_series(1, 12000) n;
    CREATE INDEX ON lines (order_id);
    ALTER TABLE lines ADD FOREIGN KEY (order_id) REFERENCES orders ON DELETE CASCADE;
    CREATE TABLE reviews AS SELECT md5(n::text)::uuid AS item_id, repeat(md5(n::text), 50) AS body, n
    FROM generate_series(1, 12000) n;
    ALTER TABLE reviews ADD FOREIGN KEY (item_id) REFERENCES items;
    DELETE FROM reviews WHERE n % 12 = 0;
    CREATE TABLE documents (id integer PRIMARY KEY, body text);
    ALTER TABLE documents ALTER body SET STORAGE EXTERNAL;
    INSERT INTO documents SELECT n * 769 % 2003, repeat(md5(n::text), 300) FROM generate_series(1, 2000) n;
    CREATE TABLE events (day integer, account integer, payload text) PARTITION BY LIST (day);
    CREATE INDEX ON events (account);
    DO $$ BEGIN FOR day IN 0..299 LOOP
        EXECUTE format('CREATE TABLE events_%s PARTITION OF events FOR VALUES IN (%1$s)', day);
    END LOOP; END $$;
    INSERT INTO events SELECT n / 100, n % 50, repeat(md5(n::text), 20) FROM generate_series(0, 29999) n";

/// The enabled scan type, and a query that reads at least `READ_COUNT_MIN` scattered pages.
const QUERIES: &[(&str, &str)] = &[
    ("indexscan", "SELECT sum(n) FROM items WHERE id < '04000000000000000000000000000000'"),
    ("indexscan", "SELECT sum(n) FROM (SELECT n FROM items ORDER BY name DESC LIMIT 2000) newest"),
    ("indexscan", "SELECT sum(n) FROM items WHERE category = 3 AND price > -1.5 AND n % 500 = 0"),
    ("indexscan", "SELECT sum(n) FROM items WHERE rank IN (7, 8, 100)"),
    ("indexscan", "SELECT sum(n) FROM (SELECT n FROM items
        WHERE id = ANY (ARRAY(SELECT item_id FROM orders)) ORDER BY id DESC) sorted"),
    // A skip scan in PostgreSQL 18.
    ("indexscan", "SELECT sum(n) FROM items WHERE price BETWEEN 0 AND 600000"),
    ("indexscan", "SELECT count(name) FROM items WHERE name > '4'"),
    ("indexscan", "SELECT sum(n) FROM items WHERE id = ANY (ARRAY(SELECT item_id FROM orders))"),
    ("bitmapscan", "SELECT sum(n) FROM items WHERE name < '03'"),
    ("bitmapscan", "SELECT sum(n) FROM items WHERE tags @> '{5}'"),
    ("tidscan", "SELECT sum(n) FROM items
        WHERE ctid = ANY (ARRAY(SELECT format('(%s,1)', id * 4)::tid FROM orders))"),
    ("tidscan", "CREATE TEMPORARY TABLE tids AS SELECT format('(%s,1)', id * 769 % 2003 * 4)::tid FROM orders;
        SELECT sum((SELECT n FROM items WHERE items.ctid = tids.format)) FROM tids"),
    ("indexscan", "SELECT sum(n) FROM orders LEFT JOIN items ON items.id = item_id"),
    ("indexscan", "SELECT sum((SELECT n FROM items WHERE id = item_id)) FROM orders WHERE id > 5"),
    ("indexscan", "SELECT sum(n) FROM unnest(ARRAY(SELECT item_id FROM orders)) id LEFT JOIN items USING (id)"),
    ("indexscan", "SELECT sum(n) FROM items WHERE id IN (SELECT item_id FROM orders)"),
    ("indexscan", "SELECT sum(hashtext(body)) FROM documents WHERE id < 700"),
    ("indexscan", "WITH added AS (INSERT INTO notes SELECT item_id FROM orders RETURNING 1)
        SELECT count(*) FROM added"),
    ("indexscan", "CREATE TEMPORARY TABLE keys AS SELECT md5((-id)::text)::uuid, md5(id::text) AS name FROM orders;
        INSERT INTO items (id, name) SELECT * FROM keys LIMIT 500; SELECT 1"),
    ("indexscan", "INSERT INTO items (id) SELECT item_id FROM orders ON CONFLICT DO NOTHING; SELECT 1"),
    // Each row fills the free space of another page.
    ("indexscan", "INSERT INTO reviews SELECT item_id, repeat(md5(id::text), 50), id FROM orders WHERE id <= 900;
        SELECT 1"),
    ("indexscan", "DELETE FROM orders WHERE id <= 300; SELECT count(*) FROM orders"),
    ("bitmapscan", "SELECT sum(hashtext(payload)) FROM events WHERE account = 7"),
    ("seqscan", "SELECT sum(hashtext(payload)) FROM events"),
    ("indexscan", "SELECT length(payload) FROM events ORDER BY account DESC LIMIT 1"),
    ("indexscan", "WITH added AS (INSERT INTO items (n, id) SELECT n, gen_random_uuid()
        FROM generate_series(1, 3000) n RETURNING id) SELECT count(DISTINCT id) FROM added"),
    ("indexscan", "WITH added AS (INSERT INTO items (n) SELECT generate_series(1, 3000) RETURNING id)
        SELECT count(DISTINCT id) FROM added"),
    ("indexscan", "INSERT INTO items (n, id)
        SELECT * FROM unnest(ARRAY(SELECT id FROM orders), ARRAY(SELECT md5('new' || id)::uuid FROM orders));
        SELECT n FROM items WHERE id = md5('new1999')::uuid"),
];
const READ_COUNT_MIN: f64 = 500.0;

#[derive(Debug)]
struct Execution {
    answer: String,
    /// The reads that missed PostgreSQL's buffers.
    read_count: f64,
    /// The reads of a page that nothing had requested.
    miss_count: f64,
    fetch_count: f64,
}

fn select_scan_type(scan_type: &str, query: &str) -> String {
    let disabled = [
        "seqscan",
        "indexscan",
        "bitmapscan",
        "hashjoin",
        "mergejoin",
    ];
    let disabled = disabled
        .map(|name| format!("SET enable_{name} = off;"))
        .concat();
    format!("{disabled} SET enable_{scan_type} = on; {query}")
}

async fn execute_on_copy(
    cluster: &TestCluster,
    main: &Branch,
    name: &str,
    query: &str,
) -> Execution {
    let copy = cluster.create_branch(main, name).await;
    let client = copy.connect_client().await;
    let read_metric = |name| cluster.read_metric("compute-1", name);
    let read_counts = async || {
        tokio::time::sleep(CHANNEL_REPORT_DELAY).await;
        let sql = "SELECT sum(pg_stat_get_xact_blocks_fetched(oid) - pg_stat_get_xact_blocks_hit(oid))::bigint
                   FROM pg_class";
        [
            query_i64(&client, sql).await as f64,
            read_metric("bunting_compute_page_misses_total").await,
            read_metric("bunting_compute_pages_fetched_total").await,
        ]
    };
    // The plan loads the catalogs.
    let sql = "BEGIN; EXPLAIN SELECT sum(n) FROM items WHERE name > '8' GROUP BY name LIMIT 1";
    client.batch_execute(sql).await.unwrap();
    let before = read_counts().await;
    let answer = query_text(&client, query).await;
    let after = read_counts().await;
    client.batch_execute("ROLLBACK").await.unwrap();
    let [read_count, miss_count, fetch_count] =
        std::array::from_fn(|index| after[index] - before[index]);
    Execution {
        answer,
        read_count,
        miss_count,
        fetch_count,
    }
}

#[tokio::test]
async fn scattered_reads_are_predicted_for_each_kind_of_plan() {
    let settings = "autovacuum=off;jit=off;max_parallel_workers_per_gather=0;\
        parallel_setup_cost=0;min_parallel_index_scan_size=0";
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_POSTGRES_SETTINGS", settings)
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let source = main.connect_client().await;
    source.batch_execute(SCHEMA).await.unwrap();
    source.batch_execute("VACUUM ANALYZE").await.unwrap();
    cluster
        .run_command(&["tenant", "set", "shop", "--disk-budget", "16MiB"])
        .await;
    let source = main.wait_for_connection().await;

    let mut failures = Vec::new();
    for (index, (scan_type, query)) in QUERIES.iter().enumerate() {
        let sql = select_scan_type(scan_type, query);
        let execution = execute_on_copy(&cluster, &main, &format!("copy-{index}"), &sql).await;
        println!("{execution:?}: {query}");
        let expected = query_text(&source, &format!("BEGIN; {sql}; ROLLBACK")).await;
        assert_eq!(execution.answer, expected, "{query}");
        if execution.read_count < READ_COUNT_MIN
            || execution.miss_count > execution.read_count / 8.0
            || execution.fetch_count > execution.read_count * 1.5
        {
            failures.push((query, execution));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");

    // `read_count` omits the reads of parallel workers.
    for scan_type in ["indexscan", "bitmapscan"] {
        let query =
            "SET max_parallel_workers_per_gather = 2; SET parallel_leader_participation = off;
                     SET cpu_tuple_cost = 10; SELECT count(n) FROM items WHERE name < '08'";
        let execution = execute_on_copy(
            &cluster,
            &main,
            scan_type,
            &select_scan_type(scan_type, query),
        )
        .await;
        println!("{execution:?}: parallel {scan_type}");
        let row_count = query_i64(&source, query).await;
        assert_eq!(execution.answer, row_count.to_string());
        assert!(execution.read_count < READ_COUNT_MIN, "the plan is serial");
        assert!(
            execution.miss_count < row_count as f64 / 8.0
                && execution.fetch_count < row_count as f64 * 1.5,
            "{execution:?}"
        );
    }

    // Each key depends on the previous row, so these misses are counted although they use a channel.
    let sql = "WITH RECURSIVE chain (step, n) AS (SELECT 0, 1 UNION ALL SELECT step + 1,
        (SELECT items.n + 97 FROM items WHERE id = md5(chain.n::text)::uuid) FROM chain WHERE step < 1500)
        SELECT max(n) FROM chain";
    let read_channel_pages =
        || cluster.read_metric("compute-1", "bunting_compute_channel_pages_total");
    let earlier_count = read_channel_pages().await;
    let execution = execute_on_copy(&cluster, &main, "dependent", sql).await;
    let channel_page_count = read_channel_pages().await - earlier_count;
    assert!(
        execution.miss_count > execution.read_count / 2.0 && channel_page_count > 100.0,
        "{execution:?}, {channel_page_count} pages on channels"
    );

    let sql = "SELECT n FROM items WHERE name > '4' ORDER BY name LIMIT 1";
    let execution = execute_on_copy(&cluster, &main, "limit", sql).await;
    assert!(execution.fetch_count < 12.0, "{execution:?}");
}

/// Four of five updates are HOT, and so read none of the leaves that are predicted for them.
#[tokio::test]
async fn hot_updates_do_not_end_the_prediction_of_a_join() {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off;jit=off")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let schema = "
        CREATE TABLE items WITH (fillfactor = 50) AS
        SELECT n, repeat(md5(n::text), 10) AS name, repeat(md5((-n)::text), 10) AS code, 0 AS rank
        FROM generate_series(1, 60000) n;
        CREATE UNIQUE INDEX ON items (n);
        CREATE INDEX ON items (name);
        CREATE INDEX ON items (name DESC);
        CREATE INDEX ON items (code);
        CREATE INDEX ON items (code DESC, rank);
        CREATE TABLE changes AS
        SELECT id * 7919 % 60000 + 1 AS n, (id % 5 = 1)::int AS rank FROM generate_series(1, 2000) id";
    let source = main.connect_client().await;
    source.batch_execute(schema).await.unwrap();
    source.batch_execute("VACUUM ANALYZE").await.unwrap();
    cluster
        .run_command(&["tenant", "set", "shop", "--disk-budget", "64MiB"])
        .await;
    let query = "WITH updated AS (
        UPDATE items SET rank = changes.rank FROM changes WHERE items.n = changes.n RETURNING 1)
        SELECT count(*) FROM updated";
    let sql = select_scan_type("indexscan", query);
    let execution = execute_on_copy(&cluster, &main, "copy", &sql).await;
    println!("{execution:?}");
    assert_eq!(execution.answer, "2000");
    assert!(
        execution.miss_count < execution.read_count / 20.0,
        "{execution:?}"
    );
}

/// PostgreSQL may reuse a buffer between the prediction of its page and the read.
#[tokio::test]
async fn stream_fetches_pages_that_are_only_in_buffers() {
    const BUFFERED_PAGE_COUNT: i64 = 400;
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off;jit=off")
        .with_environment("BUNTING_SHARED_BUFFERS", "64MiB")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    // Each row has its own page.
    let schema = "CREATE TABLE items WITH (fillfactor = 10) AS
        SELECT n, repeat('p', 800) FROM generate_series(1, 12000) n";
    let source = main.connect_client().await;
    source.batch_execute(schema).await.unwrap();
    source.batch_execute("VACUUM ANALYZE").await.unwrap();
    cluster
        .run_command(&["tenant", "set", "shop", "--disk-budget", "16MiB"])
        .await;
    let copy = cluster.create_branch(&main, "copy").await;
    let client = copy.connect_client().await;
    let read_blocks = async |step: i64| {
        let query = format!(
            "SELECT count(n) FROM items WHERE ctid = ANY (ARRAY(
                SELECT format('(%s,1)', generate_series(1, {BUFFERED_PAGE_COUNT} * 8, {step}))::tid))"
        );
        query_i64(&client, &select_scan_type("tidscan", &query)).await
    };
    let count_reads = async || {
        let sql = "SELECT pg_stat_get_xact_blocks_fetched(oid) - pg_stat_get_xact_blocks_hit(oid)
                   FROM pg_class WHERE relname = 'items'";
        query_i64(&client, sql).await
    };
    let count_fetches = || cluster.read_metric("compute-1", "bunting_compute_pages_fetched_total");

    assert_eq!(read_blocks(8).await, BUFFERED_PAGE_COUNT);
    // This scan replaces the cache's pages. It has a ring of buffers, so it leaves the others.
    let scan = select_scan_type("seqscan", "SELECT count(n) FROM items");
    for _ in 0..2 {
        assert_eq!(query_i64(&client, &scan).await, 12000);
    }
    client.batch_execute("BEGIN").await.unwrap();
    let (earlier_read_count, earlier_fetch_count) = (count_reads().await, count_fetches().await);
    assert_eq!(read_blocks(4).await, 2 * BUFFERED_PAGE_COUNT);
    let read_count = count_reads().await - earlier_read_count;
    assert!(read_count <= BUFFERED_PAGE_COUNT, "{read_count} reads");
    let fetch_count_min = earlier_fetch_count + (read_count + BUFFERED_PAGE_COUNT / 2) as f64;
    wait_until("the buffered pages are fetched", async || {
        count_fetches().await >= fetch_count_min
    })
    .await;
}

/// Each scan stops at its first row. The next outer row's longer name then overwrites the memory of its
/// key, and a subquery misses on the same table before the scan gets its new key.
#[tokio::test]
async fn freed_keys_of_a_stopped_scan_are_not_read() {
    let cluster = TestCluster::builder().start().await;
    let main = cluster.create_tenant("shop").await;
    let schema = "
        CREATE TABLE items AS
        SELECT id, repeat('x', 1 + id % 2 * 100) AS name, 1 AS kind, 'west' AS region, repeat('p', 400) AS payload
        FROM generate_series(1, 100000) id ORDER BY hashint4(id);
        CREATE INDEX ON items (id);
        CREATE INDEX ON items (name, kind, region);
        CREATE TABLE probes AS
        SELECT n * 300 + 1 AS id, repeat('x', 1 + n % 2 * 100) AS name FROM generate_series(0, 299) n;
        ANALYZE items, probes";
    main.connect_client()
        .await
        .batch_execute(schema)
        .await
        .unwrap();
    let subquery =
        "(SELECT max(kind + 0) FROM items WHERE id BETWEEN probes.id - 10 AND probes.id)";
    let conditions = [
        "name = probes.name AND region >= item.region",
        "name = ANY (ARRAY[probes.name, 'y', 'z'])",
    ];
    // The first outer row determines in which rescans a stream restarts.
    for (index, condition) in conditions.iter().cycle().take(12).enumerate() {
        let id_min = index / 2 * 300;
        let sql = format!(
            "SET plan_cache_mode = force_generic_plan; SET jit = off;
            DO $$ DECLARE item record; BEGIN FOR item IN SELECT region FROM items WHERE id = 1 LOOP
                ASSERT (SELECT bool_and(EXISTS (SELECT FROM items WHERE {condition} AND kind = {subquery} OFFSET 0))
                    FROM probes WHERE id > {id_min});
            END LOOP; END $$"
        );
        let copy = cluster.create_branch(&main, &format!("copy-{index}")).await;
        let client = copy.connect_client().await;
        let result = client
            .batch_execute(&select_scan_type("indexscan", &sql))
            .await;
        result.expect(condition);
    }
}

/// Each statement first fails at its first read, and then runs again without an error. The second
/// execution misses nothing only if the first has requested the pages that it did not reach.
#[tokio::test]
async fn pages_with_known_keys_are_requested_with_the_first_miss() {
    const STATEMENT_COUNT: i32 = 40;
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let schema = "
        CREATE TABLE accounts WITH (fillfactor = 50) AS
        SELECT md5(n::text) AS id, 1 AS balance FROM generate_series(1, 60000) n;
        CREATE TABLE transfers AS SELECT md5(id) AS id, id AS account_id FROM accounts;
        CREATE UNIQUE INDEX ON accounts (id);
        CREATE UNIQUE INDEX ON transfers (id);
        CREATE INDEX ON transfers (account_id);
        ANALYZE";
    let source = main.connect_client().await;
    source.batch_execute(schema).await.unwrap();
    // `$1` is an account, `$2` a new key, and `$3` a divisor.
    let through_returning = "
        WITH account AS (UPDATE accounts SET balance = balance / $3 WHERE id = $1 RETURNING id)
        INSERT INTO transfers SELECT $2, id FROM account";
    let later_scan = "SELECT (SELECT balance / $3 FROM accounts WHERE id = $1),
        (SELECT id FROM transfers WHERE account_id = $1 LIMIT 1), $2::text";
    // The first execution violates the unique index, and the second uses the same leaf of it.
    let computed_keys = "INSERT INTO transfers VALUES (md5($1) || repeat('x', $3), lower($2))";
    let cases = [
        (through_returning, "force_generic_plan"),
        (through_returning, "force_custom_plan"),
        (later_scan, "force_generic_plan"),
        (computed_keys, "force_generic_plan"),
    ];
    for (index, (sql, mode)) in cases.into_iter().enumerate() {
        let copy = cluster.create_branch(&main, &format!("copy-{index}")).await;
        let client = copy.connect_client().await;
        let settings = format!("SET plan_cache_mode = {mode}");
        client.batch_execute(&settings).await.unwrap();
        let statement = client.prepare(sql).await.unwrap();
        let count_misses = async |numbers: Range<i32>, divisor: i32| {
            let read_count = || cluster.read_metric("page-1", "bunting_page_reads_total");
            let earlier_count = read_count().await;
            for number in numbers {
                let keys = "SELECT md5($1::int::text), md5((-$1::int)::text)";
                let row = client.query_one(keys, &[&number]).await.unwrap();
                let [account_id, new_key]: [String; 2] = [row.get(0), row.get(1)];
                let result = client
                    .execute(&statement, &[&account_id, &new_key, &divisor])
                    .await;
                assert_eq!(result.is_ok(), divisor != 0, "{result:?}: {sql}");
            }
            read_count().await - earlier_count
        };
        // These read the inner pages, and show the process which indexes miss.
        count_misses(1..30, 1).await;
        let numbers = 100..100 + STATEMENT_COUNT;
        let first_count = count_misses(numbers.clone(), 0).await;
        let second_count = count_misses(numbers, 1).await;
        assert!(
            first_count > f64::from(STATEMENT_COUNT) && second_count < first_count / 8.0,
            "{first_count} and {second_count} misses with {mode}: {sql}"
        );
    }
}

/// The last update runs in `ExecutorFinish`, so its misses start a stream for the foreign-key check.
#[tokio::test]
async fn check_of_one_inserted_row_prefetches_nothing_for_an_updated_table() {
    let builder =
        TestCluster::builder().with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let schema = "
        CREATE TABLE customers WITH (fillfactor = 50) AS
        SELECT id, 0 AS balance FROM generate_series(1, 30000) id;
        CREATE TABLE invoices WITH (fillfactor = 50) AS
        SELECT id, id * 1237 % 30000 + 1 AS customer_id, 0 AS balance FROM customers;
        ALTER TABLE customers ADD PRIMARY KEY (id);
        ALTER TABLE invoices ADD PRIMARY KEY (id), ADD FOREIGN KEY (customer_id) REFERENCES customers;
        CREATE TABLE payments (invoice_id integer REFERENCES invoices);
        ANALYZE";
    let source = main.connect_client().await;
    source.batch_execute(schema).await.unwrap();
    drop(source);
    cluster.suspend_compute(&main).await;
    crate::empty_caches(&cluster, &["compute-1"]).await;
    let client = main.wait_for_connection().await;
    for id in (1..=20).map(|number| number * 1000) {
        let sql = format!(
            "WITH invoice AS (UPDATE invoices SET balance = 1 WHERE id = {id} RETURNING *),
            customer AS (UPDATE customers SET balance = 1 WHERE id = (SELECT customer_id FROM invoice))
            INSERT INTO payments SELECT id FROM invoice"
        );
        client.batch_execute(&sql).await.unwrap();
    }
    let count_pages = async |series: &str| {
        let metric = format!("bunting_compute_{series}");
        cluster.read_metric("compute-1", &metric).await
    };
    wait_until("the misses are counted", async || {
        count_pages("uncached_reads_total{kind=\"heap\"}").await >= 15.0
    })
    .await;
    assert_eq!(
        count_pages("pages_requested_total{cause=\"plan\"}").await,
        0.0
    );
}

/// Each statement inserts a value of variable length, while its scan has an integer key with the same
/// column number.
#[tokio::test(flavor = "multi_thread")]
async fn known_key_is_not_read_as_a_value_of_another_type() {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let schema = "
        CREATE TABLE accounts AS SELECT n FROM generate_series(1, 30000) n;
        CREATE INDEX ON accounts (abs(n));
        CREATE TABLE audit AS SELECT n, accounts AS account FROM accounts;
        CREATE INDEX ON audit (n, account);
        CREATE TABLE users (name text, id integer) PARTITION BY RANGE (id);
        CREATE TABLE old_users PARTITION OF users FOR VALUES FROM (MINVALUE) TO (1);
        CREATE TABLE new_users AS SELECT n AS id, md5(n::text) AS name FROM accounts;
        ALTER TABLE users ATTACH PARTITION new_users FOR VALUES FROM (1) TO (MAXVALUE);
        CREATE INDEX ON users (id);
        CREATE TABLE names AS SELECT name FROM users;
        CREATE INDEX ON names (name);
        ANALYZE";
    let source = main.connect_client().await;
    source.batch_execute(schema).await.unwrap();
    // A whole row and an index's expression both have the column number 0.
    let whole_row = "INSERT INTO audit SELECT $1::int, accounts FROM accounts WHERE abs(n) = $1";
    // PostgreSQL 18 prunes `old_users` at the start of an execution, and keeps its `RETURNING` list.
    let pruned_partition = "WITH removed AS (DELETE FROM users WHERE id = $1 RETURNING name)
        INSERT INTO names SELECT name FROM removed";
    let copy = cluster.create_branch(&main, "copy").await;
    let client = copy.connect_client().await;
    let settings = "SET plan_cache_mode = force_generic_plan";
    client.batch_execute(settings).await.unwrap();
    for sql in [whole_row, pruned_partition] {
        let statement = client.prepare(sql).await.unwrap();
        for id in (1..30000_i32).step_by(1500) {
            let result = client.execute(&statement, &[&id]).await;
            assert!(matches!(result, Ok(1)), "{result:?} for {id}: {sql}");
        }
    }
}
