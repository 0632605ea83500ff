//! Random long transactions, whose cursors must keep their view while their pages are evicted.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use test_cluster::{query_i64, query_rows};

use crate::*;

const SESSION_COUNT: u64 = 6;
const TRANSACTION_COUNT: usize = 10;
const ROWS_PER_SESSION: u64 = 30;
/// Long enough for a barrier to pass, and for the sweep that follows it.
const IDLE_TIME: Duration = Duration::from_millis(100);
/// Replaces every shared buffer.
const FLUSH_BUFFERS: &str = "SELECT pg_prewarm('filler')";

struct Session {
    client: Client,
    index: u64,
    random: SmallRng,
    /// Each open cursor's name, savepoint depth and expected rows.
    cursors: Vec<(String, usize, Vec<Vec<String>>)>,
    savepoint_depth: usize,
}

impl Session {
    fn choose_statement(&mut self) -> String {
        let id = self.random.random_range(0..ROWS_PER_SESSION) * SESSION_COUNT + self.index;
        let own_rows = format!("id % {SESSION_COUNT} = {}", self.index);
        match self.random.random_range(0..48) {
            0..10 => format!("UPDATE items SET version = version + 1 WHERE id = {id}"),
            10..16 => format!("DELETE FROM items WHERE id = {id}"),
            16..26 => format!(
                "INSERT INTO items VALUES ({id}) ON CONFLICT (id) DO UPDATE SET version = items.version + 2"
            ),
            26..30 => format!("SELECT FROM items WHERE id = {id} FOR KEY SHARE"),
            30..35 => {
                self.savepoint_depth += 1;
                "SAVEPOINT step".to_owned()
            }
            35..39 if self.savepoint_depth > 0 => {
                self.savepoint_depth -= 1;
                self.cursors
                    .retain(|(_, depth, _)| *depth <= self.savepoint_depth);
                "ROLLBACK TO step; RELEASE step".to_owned()
            }
            // More subtransactions than PostgreSQL lists in shared memory.
            39..41 if self.index < 2 => format!(
                "DO $$ BEGIN FOR step IN 1..70 LOOP BEGIN
                     UPDATE items SET version = version + 1 WHERE id = {id};
                 EXCEPTION WHEN raise_exception THEN END; END LOOP; END $$"
            ),
            // Adjacent tuples get equal command IDs, and then increasing ones.
            41..43 => {
                format!("UPDATE items SET version = version + 3 WHERE {own_rows} AND id > {id}")
            }
            43..45 => format!(
                "DO $$ DECLARE key bigint; BEGIN
                     FOR key IN SELECT id FROM items WHERE {own_rows} AND id < {id} LOOP
                         UPDATE items SET version = version + 5 WHERE id = key;
                     END LOOP;
                 END $$"
            ),
            // The update's transaction ID is hidden in a multixact.
            45..47 => format!(
                "SELECT FROM items WHERE id = {id} FOR KEY SHARE; SAVEPOINT locked;
                 UPDATE items SET version = version + 7 WHERE id = {id}; RELEASE locked"
            ),
            _ => format!("SELECT FROM items WHERE id = {id} FOR UPDATE"),
        }
    }

    async fn evict_pages(&self) {
        execute_sql(&self.client, FLUSH_BUFFERS).await;
        tokio::time::sleep(IDLE_TIME).await;
    }

    async fn check_transaction(&mut self) {
        let query = format!(
            "SELECT id, version FROM items WHERE id % {SESSION_COUNT} = {} ORDER BY id",
            self.index
        );
        let mut history = vec!["BEGIN".to_owned()];
        execute_sql(&self.client, "BEGIN").await;
        for step in 0..self.random.random_range(2..12) {
            let name = format!("cursor{step}");
            let sql = format!("DECLARE {name} CURSOR FOR {query}; {query}");
            let expected = query_rows(&self.client, &sql).await;
            self.cursors.push((name, self.savepoint_depth, expected));
            history.push(self.choose_statement());
            execute_sql(&self.client, &history[history.len() - 1]).await;
            // Later steps then change patched pages.
            if self.random.random_bool(0.3) {
                self.evict_pages().await;
            }
        }
        self.evict_pages().await;
        for (name, _, expected) in self.cursors.drain(..) {
            let rows = query_rows(&self.client, &format!("FETCH ALL {name}")).await;
            assert_eq!(rows, expected, "{name} of {history:#?}");
        }
        self.savepoint_depth = 0;
        let end = ["COMMIT", "ROLLBACK"][usize::from(self.random.random_bool(0.2))];
        execute_sql(&self.client, end).await;
    }
}

/// Returns a branch with the tables `items` and `filler`, and a session that must stay open.
async fn start_cluster() -> (TestCluster, Branch, Client) {
    let cluster = configure_continuous_eviction("1MiB").start().await;
    let (main, client) = create_tenant(&cluster).await;
    let operator = cluster.connect_as_operator(&main).await;
    // The open transaction stalls every barrier that waits for transactions.
    let sql = "CREATE EXTENSION pg_prewarm; COMMIT; BEGIN; SELECT pg_current_xact_id()";
    execute_sql(&operator, sql).await;
    let sql = format!(
        "CREATE TABLE items (
             id bigint PRIMARY KEY, version integer DEFAULT 0,
             padding text DEFAULT repeat('x', (random() ^ 4 * 2500)::integer)
         );
         ALTER TABLE items ALTER padding SET STORAGE PLAIN;
         INSERT INTO items SELECT generate_series(0, {SESSION_COUNT} * {ROWS_PER_SESSION} - 1)"
    );
    execute_sql(&client, &sql).await;
    load_table(&client, "", "filler", 2 * PAYLOAD_ROWS_PER_MEBIBYTE).await;
    (cluster, main, operator)
}

#[tokio::test]
async fn cursors_keep_their_view_in_random_transactions() {
    let (cluster, main, operator) = start_cluster().await;
    let run_session = async |seed| {
        let mut session = Session {
            client: main.connect_client().await,
            index: seed % SESSION_COUNT,
            random: SmallRng::seed_from_u64(seed),
            cursors: Vec::new(),
            savepoint_depth: 0,
        };
        for _ in 0..TRANSACTION_COUNT {
            session.check_transaction().await;
        }
    };
    futures::future::join_all((0..SESSION_COUNT).map(run_session)).await;
    // From here on, pages are pruned and their line pointers reused between two evictions.
    execute_sql(&operator, "COMMIT").await;
    let vacuum = async {
        loop {
            execute_sql(&operator, "VACUUM (INDEX_CLEANUP on, TRUNCATE off) items").await;
            tokio::time::sleep(IDLE_TIME).await;
        }
    };
    tokio::select! {
        _ = futures::future::join_all((SESSION_COUNT..2 * SESSION_COUNT).map(run_session)) => {}
        _ = vacuum => {}
    }
    let patched_count = read_compute_metric(&cluster, "pages_patched_total").await;
    println!("pages_patched_total: {patched_count}");
    assert!(patched_count > 100.0);
}

/// The first combo command ID is stored as 0, and a multixact hides its updater's transaction ID.
#[tokio::test]
async fn cursors_see_rows_whose_deletion_looks_settled() {
    let (_cluster, main, _operator) = start_cluster().await;
    let client = main.connect_client().await;
    for [first_change, deletion] in [
        [
            "INSERT INTO items VALUES (-1)",
            "DELETE FROM items WHERE id = -1",
        ],
        [
            "INSERT INTO items VALUES (-1); SELECT FROM items WHERE id = 7 FOR KEY SHARE",
            "SAVEPOINT step; UPDATE items SET version = 1 WHERE id = 7",
        ],
    ] {
        let sql = format!(
            "BEGIN; {first_change}; DECLARE earlier CURSOR FOR SELECT count(*) FROM items;
             {deletion}; {FLUSH_BUFFERS}"
        );
        execute_sql(&client, &sql).await;
        tokio::time::sleep(12 * IDLE_TIME).await;
        let row_count = query_i64(&client, "FETCH earlier; ROLLBACK").await;
        assert_eq!(
            row_count as u64,
            SESSION_COUNT * ROWS_PER_SESSION + 1,
            "{sql}"
        );
    }
}
