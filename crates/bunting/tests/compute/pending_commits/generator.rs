//! Generates writes, and probes whose answers depend on whether a write has committed.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

/// The free space in each page keeps a write from changing the table's size, and so its plans.
pub const SCHEMA: &str = "
    CREATE TABLE jobs (id int PRIMARY KEY, code int UNIQUE, queue int, slot int, state text)
        WITH (fillfactor = 30, autovacuum_enabled = off);
    CREATE UNIQUE INDEX ON jobs (queue, slot);
    INSERT INTO jobs SELECT id, id, id / 4, id % 4, 'new' FROM generate_series(0, 999) id;
    CREATE VIEW job_view AS SELECT * FROM jobs;
    CREATE TABLE shards (LIKE jobs, PRIMARY KEY (id)) PARTITION BY HASH (id);
    CREATE TABLE shard_0 PARTITION OF shards FOR VALUES WITH (MODULUS 2, REMAINDER 0)
        WITH (fillfactor = 30, autovacuum_enabled = off);
    CREATE TABLE shard_1 PARTITION OF shards FOR VALUES WITH (MODULUS 2, REMAINDER 1)
        WITH (fillfactor = 30, autovacuum_enabled = off);
    CREATE INDEX ON shards (queue);
    INSERT INTO shards SELECT * FROM jobs;
    CREATE TABLE numbers (id int PRIMARY KEY, value int);
    INSERT INTO numbers SELECT id, id FROM generate_series(0, 999) id;
    CREATE TABLE hot_row AS SELECT 0 AS value;
    CREATE TABLE barrier ();
    CREATE TABLE logged_rows (value bool);
    CREATE UNLOGGED TABLE unlogged_rows (value bool);
    CREATE FUNCTION evaluate(condition text) RETURNS bool STABLE PARALLEL SAFE LANGUAGE plpgsql AS $$
        DECLARE result bool; BEGIN EXECUTE 'SELECT ' || condition INTO result; RETURN result; END $$;
    CREATE FUNCTION evaluate_in_planner(condition text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN evaluate(condition); END';
    CREATE DOMAIN true_condition AS text CHECK (evaluate(VALUE))";

/// Stands for the writer's transaction ID in a probe.
pub const XID_PLACEHOLDER: &str = "WRITER_XID";

const PARALLEL_PLAN: &str = "SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0;
    SET min_parallel_table_scan_size = 0; SET min_parallel_index_scan_size = 0;
    SET max_parallel_workers_per_gather = 1; SET parallel_leader_participation = off";

#[derive(Clone, Debug)]
pub struct Probe {
    pub settings: &'static str,
    /// Each is sent after the reply to the one before.
    pub requests: Vec<String>,
    /// Applies to requests with one statement.
    pub uses_extended_protocol: bool,
}

pub struct Generator {
    random: StdRng,
    /// The table and the row that the write changes.
    table: &'static str,
    row_id: u32,
}

impl Generator {
    pub fn new(mut random: StdRng) -> Self {
        Self {
            table: ["jobs", "job_view", "shards"].choose(&mut random).unwrap(),
            row_id: *[0, 0, 1, 4].choose(&mut random).unwrap(),
            random,
        }
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.random).unwrap().clone()
    }

    /// Consecutive values of `case_index` cover every kind of write.
    pub fn generate_write(&self, case_index: usize) -> String {
        let (table, id) = (self.table, self.row_id);
        let update = format!("UPDATE {table} SET state = 'done' WHERE id = {id}");
        let writes = [
            update.clone(),
            format!("DELETE FROM {table} WHERE id = {id}"),
            format!("UPDATE {table} SET code = -1, queue = -1 WHERE id = {id}"),
            format!("UPDATE {table} SET id = -1 WHERE id = {id}"),
            format!("INSERT INTO {table} VALUES (-1, -1, {id} / 4, -1, 'done')"),
            format!("DO $$ BEGIN {update}; EXCEPTION WHEN division_by_zero THEN END $$"),
            format!("{update}; NOTIFY job_changes"),
            format!("{update}; ALTER TABLE numbers RENAME value TO renamed_value"),
            format!(
                "DELETE FROM {table} WHERE id = {id};
                 INSERT INTO {table} VALUES ({id}, {id}, -1, -1, 'done')"
            ),
            format!(
                "INSERT INTO {table} (id) VALUES ({id}) ON CONFLICT (id) DO UPDATE SET state = 'done'"
            ),
            format!("UPDATE {table} SET state = 'done' WHERE id < 8"),
            format!("{update}; CREATE TABLE created_table ()"),
        ];
        writes[case_index % writes.len()].clone()
    }

    fn generate_query(&mut self) -> String {
        let (table, row_id) = (self.table, self.row_id);
        let id = self.choose_item(&[row_id, row_id, row_id, 500]);
        let columns = self.choose_item(&["*", "*", "id", "id, state", "ctid"]);
        let filter = self.choose_item(&[
            format!("id = {id}"),
            format!("code = {id}"),
            format!("id = {id} AND state = 'new'"),
            format!("id IN ({id}, 501)"),
            format!("id >= {id} AND state = 'new' ORDER BY id LIMIT 1"),
            format!("queue = {id} / 4 AND slot = {id} % 4"),
            format!("queue = {id} / 4 AND state = 'new' LIMIT 1"),
            format!("queue = {id} / 4 AND slot < 2"),
            format!("id = (SELECT min(id) FROM {table} WHERE state = 'new')"),
            "state = 'new' LIMIT 2".to_owned(),
            "state = 'new' LIMIT 2".to_owned(),
            "true".to_owned(),
        ]);
        format!("SELECT {columns} FROM {table} WHERE {filter}")
    }

    fn generate_condition(&mut self) -> String {
        let (table, id) = (self.table, self.row_id);
        let condition = self.choose_item(&[
            format!("pg_xact_status('{XID_PLACEHOLDER}') = 'committed'"),
            format!("pg_visible_in_snapshot('{XID_PLACEHOLDER}', pg_current_snapshot())"),
            format!("NOT EXISTS (SELECT FROM pg_locks WHERE transactionid = '{XID_PLACEHOLDER}')"),
            format!("EXISTS (SELECT FROM {table} WHERE id = {id} AND code = id AND state = 'new')"),
            format!("(SELECT count(*) FROM {table} WHERE state = 'new') = 1000"),
            format!("(SELECT min(code) FROM {table}) = 0"),
        ]);
        self.choose_item(&[
            format!("({condition})"),
            format!("evaluate($c${condition}$c$)"),
            format!("evaluate($c${condition}$c$)"),
            format!("evaluate_in_planner($c${condition}$c$)"),
        ])
    }

    fn generate_requests(&mut self, probe_index: usize) -> Vec<String> {
        let (query, condition) = (self.generate_query(), self.generate_condition());
        let (table, id) = (self.table, self.row_id);
        let lookup = "SELECT * FROM numbers WHERE id =";
        // A vertical bar separates requests.
        let requests = match self.random.random_range(0..10) {
            0..3 => query,
            3..5 => format!("SELECT {condition}"),
            5 => format!("{lookup} {condition}::int"),
            _ => self.choose_item(&[
                format!("{lookup} 7"),
                format!("SELECT 1 / {condition}::int"),
                format!("SELECT value, {condition} FROM numbers WHERE id = 7"),
                format!(
                    "SELECT value, $d${condition}$d$::true_condition FROM numbers WHERE id = 7"
                ),
                format!("DO $$ BEGIN RAISE NOTICE '%', {condition}; END $$"),
                format!("DO $$ BEGIN RAISE '%', {condition}; END $$"),
                format!("{query}; {lookup} 7"),
                format!("{lookup} 7; {query}"),
                format!("{lookup} 7 | {query}"),
                format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {lookup} 7 | {query} | COMMIT"),
                format!("BEGIN; DECLARE rows CURSOR FOR {query}; FETCH 2 FROM rows; COMMIT"),
                format!("BEGIN; DECLARE rows CURSOR FOR {query}; MOVE ALL IN rows; COMMIT"),
                format!("BEGIN; DELETE FROM {table} WHERE id = {id} AND state = 'new'; ROLLBACK"),
                format!("BEGIN; INSERT INTO {table} (id) VALUES (-1); ROLLBACK"),
                format!("BEGIN; SELECT * FROM {table} WHERE id = {id} FOR SHARE; ROLLBACK"),
                format!("INSERT INTO logged_rows VALUES ({condition}) RETURNING value"),
                format!("INSERT INTO unlogged_rows VALUES ({condition}) RETURNING value"),
                format!("SELECT pg_notify('probe_{probe_index}', {condition}::text)"),
            ]),
        };
        requests.split('|').map(str::to_owned).collect()
    }

    pub fn generate_probe(&mut self, probe_index: usize) -> Probe {
        Probe {
            settings: self.choose_item(&[
                "SET enable_seqscan = off; SET enable_bitmapscan = off",
                "SET enable_seqscan = off; SET enable_bitmapscan = off",
                "SET enable_seqscan = off; SET enable_indexscan = off",
                "SET enable_indexscan = off; SET enable_bitmapscan = off",
                "SET default_transaction_isolation = 'repeatable read'",
                test_cluster::get_parallel_mode_statement(),
                test_cluster::get_parallel_mode_statement(),
                PARALLEL_PLAN,
            ]),
            requests: self.generate_requests(probe_index),
            uses_extended_protocol: self.random.random(),
        }
    }
}
