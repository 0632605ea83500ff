//! Compares the listed rows and the script with a full read of two servers that have diverged at random.
//!
//! The servers are copies of one directory, so they assign equal OIDs as two branches do. The full read
//! knows each original table and column by its comment. `BUNTING_TEST_DIFF_SEEDS` selects other seeds, as in `100..200`.

use crate::{build_request, join_script, open_session, open_stream, run_request};
use outcomes::{Change, ColumnValues, DiffEntry, RowDifference};
use pg_diff::Branches;
use pg_session::Session;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde::Deserialize;
use std::{collections::BTreeMap, fs, ops::Range, sync::Arc};
use stock_postgres::StockPostgres;
use tokio_postgres::Client;
use types::RelationId;

const BLOCK_BYTES: usize = 8192;
/// Empty blocks make these tables large enough for a comparison by changed blocks.
const PADDED_TABLES: [&str; 3] = ["public.items", "other.items", "public.events_1"];
const PADDED_BLOCK_COUNT: u64 = 4100;

const SETUP: &str = "
CREATE SCHEMA other; CREATE TYPE size AS ENUM ('s', 'm'); CREATE SEQUENCE other.referenced;
CREATE TABLE items (id int PRIMARY KEY, a int, b text, size size) WITH (fillfactor = 10);
INSERT INTO items SELECT id, id % 7, nullif(id % 5, 0), 's' FROM generate_series(1, 60) id;
CREATE TABLE other.items (LIKE items INCLUDING ALL) WITH (fillfactor = 10);
CREATE TABLE events (LIKE items INCLUDING ALL) PARTITION BY RANGE (id);
CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (40) WITH (fillfactor = 10);
CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM (40) TO (100);
CREATE TABLE logs (LIKE items INCLUDING ALL); CREATE TABLE logs_1 (PRIMARY KEY (id)) INHERITS (logs);
INSERT INTO other.items SELECT id, -a, b, 'm' FROM items; INSERT INTO events TABLE items;
INSERT INTO logs TABLE items LIMIT 5; INSERT INTO logs_1 TABLE items OFFSET 50;
SELECT format('COMMENT ON TABLE %s IS %L', attrelid::regclass, attrelid),
       format('COMMENT ON COLUMN %s.%I IS %L', attrelid::regclass, attname, attrelid || attname)
FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE oid >= 16384 AND relkind IN ('r', 'p') AND attnum > 0 \\gexec";

/// A statement that is invalid in the current schema fails, and changes nothing.
const STATEMENTS: &str = "\
DELETE FROM $table WHERE id % 20 = $number % 20
UPDATE $table SET $column = $number WHERE id % 25 = $number % 25
UPDATE $table SET id = id + 30 WHERE id = $number AND id + 30 NOT IN (SELECT id FROM $table)
DELETE FROM $table WHERE id = $number; INSERT INTO $table (id, $column) VALUES ($number, $number)
BEGIN; DELETE FROM $table WHERE id < $number; ROLLBACK
TRUNCATE $table
VACUUM FULL $table
ALTER TABLE $table SET UNLOGGED
ALTER TABLE $table ADD $column int
ALTER TABLE $table ADD c int DEFAULT $number; ALTER TABLE $table ALTER c DROP DEFAULT
ALTER TABLE $table ADD c regclass DEFAULT 'other.referenced'; ALTER SEQUENCE other.referenced RENAME TO referenced_$number
ALTER TABLE $table ADD total int GENERATED ALWAYS AS (id * $number) VIRTUAL
ALTER TABLE $table ADD total int GENERATED ALWAYS AS (id * $number) STORED
ALTER TABLE $table DROP $column
ALTER TABLE $table DROP $column, ADD $column int DEFAULT $number
ALTER TABLE $table RENAME $column TO c
ALTER TABLE $table RENAME a TO spare; ALTER TABLE $table RENAME b TO a; ALTER TABLE $table RENAME spare TO b
ALTER TABLE $table ALTER $column TYPE bigint USING $column::bigint + $number % 2
ALTER TYPE size RENAME VALUE 's' TO 'spare'; ALTER TYPE size RENAME VALUE 'm' TO 's'; ALTER TYPE size RENAME VALUE 'spare' TO 'm'
ALTER TABLE $table RENAME TO $name
ALTER TABLE $table SET SCHEMA other
ALTER TABLE $table RENAME TO $name; CREATE TABLE $table (id int PRIMARY KEY, a int); INSERT INTO $table VALUES ($number, 1)
DROP TABLE $table CASCADE
DROP TABLE $table; CREATE TABLE $table (b text, id int PRIMARY KEY) PARTITION BY HASH (id); \
  CREATE TABLE hashed_$number PARTITION OF $table FOR VALUES WITH (MODULUS 1, REMAINDER 0)
CREATE TABLE $name (PRIMARY KEY (id)) INHERITS ($table); INSERT INTO $name (id) VALUES (100 + $number)
ALTER TABLE logs_1 NO INHERIT logs
ALTER TABLE events DETACH PARTITION events_2
ALTER TABLE events DETACH PARTITION events_1; ALTER TABLE events_1 DROP a, ADD a int; \
  ALTER TABLE events ATTACH PARTITION events_1 FOR VALUES FROM (0) TO (40)";

const LIST_TABLES: &str = "
WITH RECURSIVE tables AS (
  SELECT oid, relkind, relispartition, format('%s.%I', relnamespace::regnamespace, relname) AS name
  FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p')
), descendants (root, oid) AS (SELECT oid, oid FROM tables UNION SELECT root, inhrelid FROM descendants JOIN pg_inherits ON inhparent = oid)
SELECT json_build_object(
  'name', name, 'comment', obj_description(oid, 'pg_class'), 'is_partitioned', relkind = 'p',
  'family', ARRAY(SELECT name FROM descendants JOIN tables USING (oid) WHERE root = t.oid AND (oid = root OR NOT relispartition)),
  'columns', (SELECT json_object_agg(attname, col_description(attrelid, attnum)) FROM pg_attribute
              WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped))::text
FROM tables t ORDER BY name";

#[derive(Deserialize)]
struct Table {
    name: String,
    comment: Option<String>,
    is_partitioned: bool,
    /// Itself and its inheritance descendants.
    family: Vec<String>,
    /// The comment of each.
    columns: ColumnValues,
    /// By the column `id`.
    #[serde(skip)]
    rows: BTreeMap<Option<String>, ColumnValues>,
}

async fn read_tables(client: &Client) -> Vec<Table> {
    let mut tables = Vec::new();
    for row in client.query(LIST_TABLES, &[]).await.unwrap() {
        let mut table: Table = serde_json::from_str(row.get(0)).unwrap();
        let only = if table.is_partitioned { "" } else { "ONLY" };
        let query = format!(
            "SELECT (SELECT json_object_agg(key, value) FROM json_each_text(to_json(t)))::text FROM {only} {} t",
            table.name
        );
        for row in client.query(&query, &[]).await.unwrap() {
            let mut values: ColumnValues = serde_json::from_str(row.get(0)).unwrap();
            table.rows.insert(values.remove("id").unwrap(), values);
        }
        tables.push(table);
    }
    tables
}

/// Returns the name in `new` of the column `name` of `old`.
fn match_column<'a>(old: &Table, new: &'a Table, name: &str) -> Option<&'a String> {
    let comment = &old.columns[name];
    let same_column = new
        .columns
        .iter()
        .find(|it| comment.is_some() && it.1 == comment);
    let is_unmatched = |(_, comment): &(_, &Option<String>)| {
        comment.is_none() || old.columns.values().all(|it| it != *comment)
    };
    Some(
        same_column
            .or(new.columns.get_key_value(name).filter(is_unmatched))?
            .0,
    )
}

fn compare_rows(old: Option<&Table>, new: Option<&Table>, differences: &mut Vec<RowDifference>) {
    let table = old.or(new).unwrap();
    let mut pairs = BTreeMap::<_, [Option<ColumnValues>; 2]>::new();
    for (index, side) in [old, new].into_iter().enumerate() {
        let Some(side) = side else { continue };
        for (key, row) in &side.rows {
            let names = table.columns.keys().filter(|name| *name != "id");
            let values = names.map(|name| {
                (
                    name.clone(),
                    match_column(table, side, name).and_then(|it| row[it].clone()),
                )
            });
            pairs.entry(key).or_default()[index] = Some(values.collect());
        }
    }
    pairs.retain(|_, [old, new]| old != new);
    for (key, [mut old, mut new]) in pairs {
        let change = match (&mut old, &mut new) {
            (Some(old), Some(new)) => {
                old.retain(|name, value| new[name] != *value);
                new.retain(|name, _| old.contains_key(name));
                Change::Changed
            }
            (Some(_), None) => Change::Missing,
            (None, _) => Change::Added,
        };
        let (table, key) = (table.name.clone(), [("id".to_owned(), key.clone())].into());
        differences.push(RowDifference {
            change,
            table,
            key,
            old,
            new,
        });
    }
}

fn list_expected_rows(
    old_tables: &[Table],
    new_tables: &[Table],
    root: &Table,
) -> Vec<RowDifference> {
    let match_table = |old: &Table| {
        let renamed = new_tables
            .iter()
            .find(|new| old.comment.is_some() && new.comment == old.comment);
        new_tables
            .iter()
            .find(|new| new.name == old.name)
            .or(renamed)
    };
    let family = old_tables
        .iter()
        .filter(|old| root.family.contains(&old.name));
    let matches = family.clone().filter_map(match_table);
    let mut added_names = Vec::from_iter(matches.flat_map(|new| new.family.clone()));
    let mut differences = Vec::new();
    for old in family {
        let new = match_table(old);
        added_names.retain(|name| new.is_none_or(|new| new.name != *name));
        compare_rows(Some(old), new, &mut differences);
    }
    for new in new_tables
        .iter()
        .filter(|new| added_names.contains(&new.name))
    {
        compare_rows(None, Some(new), &mut differences);
    }
    sort_rows(differences)
}

fn sort_rows(mut rows: Vec<RowDifference>) -> Vec<RowDifference> {
    rows.sort_by_key(|row| (row.table.clone(), row.key.clone()));
    rows
}

/// The old and the new branch. Each has the databases `base`, which never changes, and `app`.
#[derive(Clone)]
struct Servers(Arc<[StockPostgres; 2]>);

impl Branches for Servers {
    async fn list_diverged_blocks(&self, file: RelationId) -> pg_session::Result<Vec<Range<u32>>> {
        let path = format!("base/{}/{}", file.database, file.file_number);
        let [old, new] = self
            .0
            .each_ref()
            .map(|server| fs::read(server.get_data_directory().join(&path)).unwrap());
        let blocks = 0..old.len().max(new.len()) / BLOCK_BYTES;
        let changed = blocks.filter(|block| {
            old.chunks(BLOCK_BYTES).nth(*block) != new.chunks(BLOCK_BYTES).nth(*block)
        });
        Ok(changed
            .map(|block| block as u32..block as u32 + 1)
            .collect())
    }

    async fn open_ancestor_session(&self) -> pg_session::Result<Option<Session>> {
        Ok(Some(open_session(&self.0[0], "base").await))
    }

    async fn open_scratch_session(&self) -> pg_session::Result<Session> {
        Ok(open_session(&self.0[1], "app").await)
    }
}

impl Servers {
    fn start() -> Self {
        let old = StockPostgres::initialize(
            "jit = off\nmax_parallel_workers_per_gather = 0\nwal_keep_size = 0\n",
        );
        old.start();
        old.run_sql(&format!(
            "CREATE ROLE owner; CREATE DATABASE base;\n\\c base\n{SETUP}"
        ));
        old.stop();
        let servers = [old.copy(), old];
        servers.iter().for_each(StockPostgres::start);
        Self(Arc::new(servers))
    }

    /// No statement copies converted values, so this follows the refusal of a replaced table.
    async fn compare_table(
        &self,
        name: &str,
        writes_sql: bool,
    ) -> pg_session::Result<Vec<DiffEntry>> {
        let compare = async |without_conversion| {
            let sessions = [
                open_session(&self.0[0], "app").await,
                open_session(&self.0[1], "app").await,
            ];
            let request = outcomes::Diff {
                skip_conflicts: writes_sql,
                without_conversion,
                ..build_request(&[name], writes_sql)
            };
            run_request(self.clone(), sessions, request).await
        };
        match compare(false).await {
            Err(error) if error.message.contains("may be a converted copy") => compare(true).await,
            result => result,
        }
    }
}

async fn create_branch(server: &StockPostgres) -> Client {
    server.run_sql("DROP DATABASE IF EXISTS app WITH (FORCE); CREATE DATABASE app TEMPLATE base OID 4000000 STRATEGY file_copy");
    let (config, stream) = open_stream(server, "app").await;
    let (client, connection) = config
        .connect_raw(stream, tokio_postgres::NoTls)
        .await
        .unwrap();
    tokio::spawn(connection);
    client
}

async fn pad_table(server: &StockPostgres, client: &Client, table: &str) {
    let row = client
        .query_one("SELECT pg_relation_filepath($1::text)", &[&table])
        .await
        .unwrap();
    let path = server.get_data_directory().join(row.get::<_, &str>(0));
    let file = fs::File::options().write(true).open(path).unwrap();
    file.set_len(PADDED_BLOCK_COUNT * BLOCK_BYTES as u64)
        .unwrap();
}

/// Runs statements, mostly on `main_table`, in one branch or with other numbers in both. Returns their log.
async fn change_branches(clients: &[Client; 2], main_table: &str, random: &mut StdRng) -> String {
    let (statements, mut log) = (Vec::from_iter(STATEMENTS.lines()), String::new());
    let other_tables = [
        "public.items",
        "other.items",
        "public.renamed",
        "public.events_2",
        "public.logs_1",
    ];
    for _ in 0..random.random_range(1..8) {
        let table = if random.random_bool(0.7) {
            main_table
        } else {
            other_tables.choose(random).unwrap()
        };
        let statement = statements
            .choose(random)
            .unwrap()
            .replace("$table", table)
            .replace("$column", ["a", "b", "c"].choose(random).unwrap())
            .replace(
                "$name",
                ["items", "renamed", "renamed", "logs_1"]
                    .choose(random)
                    .unwrap(),
            );
        for index in [0..1, 1..2, 1..2, 0..2].choose(random).unwrap().clone() {
            let statement = statement.replace("$number", &random.random_range(1..70).to_string());
            match clients[index].batch_execute(&statement).await {
                Ok(()) => log += &format!("\n{}: {statement}", ["old", "new"][index]),
                Err(_) => clients[index].batch_execute("ROLLBACK").await.unwrap(),
            }
        }
    }
    for client in clients {
        client.batch_execute("CHECKPOINT").await.unwrap();
    }
    log
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_and_scripts_agree_with_a_full_read() {
    let seeds = std::env::var("BUNTING_TEST_DIFF_SEEDS").unwrap_or("0..40".to_owned());
    let [start, end] =
        <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|text| text.parse::<u64>().unwrap());
    let seed_count = end - start;
    let servers = Servers::start();
    let (mut block_list_count, mut exact_script_count) = (0, 0);
    for seed in start..end {
        let mut random = StdRng::seed_from_u64(seed);
        let table_index = seed as usize % 4;
        let name = [
            "public.items",
            "other.items",
            "public.events",
            "public.logs",
        ][table_index];
        let clients = [
            create_branch(&servers.0[0]).await,
            create_branch(&servers.0[1]).await,
        ];
        if let Some(table) = PADDED_TABLES.get(table_index) {
            for (server, client) in servers.0.iter().zip(&clients) {
                pad_table(server, client, table).await;
            }
        }
        let case = format!(
            "seed {seed}, {name}:{}",
            change_branches(&clients, name, &mut random).await
        );
        let (old_tables, new_tables) =
            tokio::join!(read_tables(&clients[0]), read_tables(&clients[1]));
        let root = old_tables.iter().find(|table| table.name == name);
        let root = root.or(old_tables.last()).unwrap();

        let mut rows = Vec::new();
        for entry in servers.compare_table(&root.name, false).await.expect(&case) {
            match entry {
                DiffEntry::Row(row) => rows.push(row),
                DiffEntry::Summary(summary) if summary.tables[0].equal_row_count.is_none() => {
                    block_list_count += 1
                }
                _ => {}
            }
        }
        assert_eq!(
            sort_rows(rows),
            list_expected_rows(&old_tables, &new_tables, root),
            "{case}"
        );

        // A script may be refused or report conflicts. Otherwise, only added rows and generated values remain.
        let entries = servers.compare_table(&root.name, true).await;
        match entries.as_deref() {
            Ok(entries @ [.., DiffEntry::Summary(summary)])
                if summary.script.as_ref().unwrap().conflict_count == 0 =>
            {
                clients[1]
                    .batch_execute(&join_script(entries))
                    .await
                    .expect(&case);
            }
            result => {
                println!("{case}\n  no exact script: {:?}", result.map(<[_]>::last));
                continue;
            }
        }
        // A restored reference keeps its object, so its text is equal only under the old name.
        let query = "SELECT relname FROM pg_class WHERE relname ^@ 'referenced'";
        let old_name: String = clients[0].query_one(query, &[]).await.unwrap().get(0);
        let new_name: String = clients[1].query_one(query, &[]).await.unwrap().get(0);
        if old_name != new_name {
            let sql = format!("ALTER SEQUENCE other.{new_name} RENAME TO {old_name}");
            clients[1].batch_execute(&sql).await.unwrap();
        }
        let mut remaining = list_expected_rows(&old_tables, &read_tables(&clients[1]).await, root);
        remaining.retain(|row| {
            row.old
                .iter()
                .any(|old| row.new.is_none() || old.keys().ne(["total"]))
        });
        assert_eq!(remaining, [], "{case}");
        exact_script_count += 1;
    }
    println!(
        "{seed_count} seeds: {block_list_count} by changed blocks, {exact_script_count} exact scripts"
    );
    assert!(block_list_count > seed_count / 10 && exact_script_count > seed_count * 8 / 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn skips_a_row_whose_large_object_shares_its_oid_and_xid_with_another() {
    let servers = Servers::start();
    let mut clients = Vec::new();
    for (id, server) in servers.0.iter().enumerate() {
        let client = create_branch(server).await;
        let sql = format!(
            "CREATE TABLE t (id int PRIMARY KEY, body oid); INSERT INTO t VALUES ({id}, lo_from_bytea(70000, '{id}'))"
        );
        client.batch_execute(&sql).await.unwrap();
        clients.push(client);
    }
    let script = join_script(&servers.compare_table("t", true).await.unwrap());
    clients[1].batch_execute(&script).await.unwrap();
    assert_eq!(clients[1].query("TABLE t", &[]).await.unwrap().len(), 1);
}
