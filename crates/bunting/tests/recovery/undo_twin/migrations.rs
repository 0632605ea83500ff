//! One generated case in which periods of writes and DDL alternate with undos of any earlier period.
//! Each undo must be exact by `model.rs`, or be refused for a cause in `refusals.rs` and change nothing.

use std::cell::RefCell;
use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use test_cluster::{Branch, Client, TestCluster, get_current_time, query_rows, wait_until};

use super::Coverage;
use super::model::{
    CHILD_TABLE, PARENT_TABLE, PARTITIONED_TABLE, Period, Selection, Tables, read_tables,
};
use super::refusals::{Circumstances, Statement, UNDO_SQL};
use super::workload::is_blocking_session;

const UNDO_COUNT: usize = 6;

const COLUMNS: &str = "id int PRIMARY KEY, tag bigint, a int, b int";
const INITIALIZE_TABLE: &str = "COMMENT ON TABLE $table IS '$identity'; \
COMMENT ON COLUMN $table.a IS 'first'; COMMENT ON COLUMN $table.b IS 'second'; \
INSERT INTO $table SELECT id, nextval('tags'), currval('tags') * 10, id % 2 FROM generate_series(1, 6) id";

/// One template in each line. A statement that is invalid in the current database is omitted.
const WRITES: &str = "\
DELETE FROM $table WHERE id % 3 = $key % 3
DELETE FROM $table WHERE id = $key
UPDATE $table SET $column = $identity + id WHERE id % 3 = $key % 3
UPDATE $table SET $column = $identity WHERE id = $key
UPDATE $table SET id = $key + 3 WHERE id = (SELECT min(id) FROM $table)
UPDATE $table SET id = -id WHERE id IN ($key, $key + 1); UPDATE $table SET id = 2 * $key + 1 + id WHERE id < 0
INSERT INTO $table (id, tag, $column) SELECT id, nextval('tags'), $identity FROM generate_series($key, $key + 2) id ON CONFLICT DO NOTHING
DELETE FROM $table WHERE id = $key; INSERT INTO $table (id, tag) VALUES ($key, nextval('tags'))
INSERT INTO $child (id, tag, parent_id, parent_tag) SELECT $identity, nextval('tags'), id, tag FROM $parent WHERE id = $key";
const MIGRATIONS: &str = "\
ALTER TABLE $table DROP $column
ALTER TABLE $table DROP $column
ALTER TABLE $table DROP IF EXISTS $column; ALTER TABLE $table ADD $column int; COMMENT ON COLUMN $table.$column IS '$identity'
ALTER TABLE $table ADD c int DEFAULT $identity; COMMENT ON COLUMN $table.c IS '$identity'
ALTER TABLE $table RENAME $column TO c
ALTER TABLE $table RENAME a TO spare; ALTER TABLE $table RENAME b TO a; ALTER TABLE $table RENAME spare TO b
ALTER TABLE $table ALTER $column TYPE bigint
ALTER TABLE $table ADD spare float8 DEFAULT random(); ALTER TABLE $table DROP spare
CLUSTER $table USING $index
TRUNCATE $table CASCADE
ALTER TABLE $table RENAME TO $name
ALTER TABLE $table SET SCHEMA $schema
DROP TABLE $table CASCADE
DROP TABLE $table CASCADE; $create
ALTER TABLE $table RENAME TO $name; $create";

struct Case<'a> {
    cluster: &'a TestCluster,
    main: &'a Branch,
    client: Client,
    random: StdRng,
    transcript: &'a RefCell<String>,
    /// Most statements change the table with this identity, so that they interact.
    main_table_id: &'static str,
    /// The database after each commit.
    past: Vec<Tables>,
    periods: Vec<Period>,
    /// For each of `periods`.
    commit_counts: Vec<usize>,
    statements: Vec<Statement>,
    /// For each of `periods`, its indexes in `statements`.
    statement_ranges: Vec<std::ops::Range<usize>>,
}

impl Case<'_> {
    fn choose_item<T>(&mut self, items: impl IntoIterator<Item = T>) -> T {
        items.into_iter().choose(&mut self.random).unwrap()
    }

    fn copy_current(&self) -> Tables {
        self.past.last().unwrap().clone()
    }

    fn choose_table_id(&mut self, tables: &Tables) -> String {
        if tables.is_empty()
            || (tables.contains_key(self.main_table_id) && self.random.random_bool(0.6))
        {
            return self.main_table_id.to_owned();
        }
        self.choose_item(tables.keys()).clone()
    }

    async fn run_sql(&self, sql: &str) {
        *self.transcript.borrow_mut() += &format!("{sql};\n");
        query_rows(&self.client, sql).await;
    }

    /// Must run in a transaction, and leaves it no lock.
    async fn read_uncommitted(&self) -> Tables {
        query_rows(&self.client, "SAVEPOINT reading").await;
        let tables = read_tables(&self.client).await;
        query_rows(&self.client, "ROLLBACK TO reading; RELEASE reading").await;
        tables
    }

    async fn run_statement(&mut self, templates: &str) {
        let tables = self.read_uncommitted().await;
        let get_table = |id: &str| tables.get(id).cloned().unwrap_or_default();
        let mut table_id = self.choose_table_id(&tables);
        let (table, template) = (get_table(&table_id), self.choose_item(templates.lines()));
        if template.contains("$child") {
            table_id = CHILD_TABLE.to_owned();
        }
        let sql = template
            .replace(
                "$create",
                &format!("CREATE TABLE $table ({COLUMNS}); {INITIALIZE_TABLE}"),
            )
            .replace("$table", &table.name.unwrap_or_default())
            .replace("$index", &table.key_name)
            .replace("$parent", &get_table(PARENT_TABLE).name.unwrap_or_default())
            .replace("$child", &get_table(CHILD_TABLE).name.unwrap_or_default())
            .replace("$column", self.choose_item(["a", "a", "b", "b", "c"]))
            .replace("$name", self.choose_item(["items", "archive", "previous"]))
            .replace("$schema", self.choose_item(["public", "eu"]))
            .replace("$key", &self.choose_item(1..8).to_string())
            .replace(
                "$identity",
                &self.random.random_range(1000..1 << 30).to_string(),
            );
        query_rows(&self.client, "SAVEPOINT trial").await;
        if self.client.batch_execute(&sql).await.is_ok() {
            *self.transcript.borrow_mut() += &format!("  {sql};\n");
            let created = self.read_uncommitted().await.into_keys();
            let table_ids = created
                .filter(|id| !tables.contains_key(id))
                .chain([table_id]);
            self.statements.extend(table_ids.map(|table_id| Statement {
                table_id,
                sql: sql.clone(),
                commit_index: self.past.len(),
            }));
        } else {
            query_rows(&self.client, "ROLLBACK TO trial").await;
        }
    }

    async fn commit_period(&mut self) {
        let (before, since) = (self.copy_current(), get_current_time());
        let (commit_count, first_index) =
            (self.choose_item([1, 1, 1, 2, 3]), self.statements.len());
        for _ in 0..commit_count {
            self.run_sql(&format!("BEGIN /* period {} */", self.periods.len()))
                .await;
            for _ in 0..self.choose_item([1, 1, 2, 3]) {
                let templates = self.choose_item([WRITES, WRITES, WRITES, MIGRATIONS, MIGRATIONS]);
                self.run_statement(templates).await;
            }
            self.run_sql("COMMIT").await;
            self.past.push(read_tables(&self.client).await);
        }
        self.commit_counts.push(commit_count);
        self.statement_ranges
            .push(first_index..self.statements.len());
        self.periods.push(Period {
            arguments: [
                format!("--since={since}"),
                format!("--until={}", get_current_time()),
            ],
            before,
            after: self.copy_current(),
            reversed: BTreeSet::new(),
        });
    }

    /// Returns the kind of result.
    async fn check_undo(&mut self) -> &'static str {
        // Most undos are of a period that none has reversed.
        let repeats = self.random.random_bool(0.3);
        let indexes = (0..self.periods.len())
            .filter(|index| repeats || self.periods[*index].reversed.is_empty());
        let index = indexes.choose(&mut self.random).unwrap_or(0);
        let period = self.periods[index].clone();
        let cascades = self.commit_counts[index] == 1
            && period.deletes_parent()
            && self.random.random_bool(0.5);
        let (mut table_id, mut operation) = (Some(PARENT_TABLE.to_owned()), Some("delete"));
        if !cascades {
            table_id = self
                .random
                .random_bool(0.3)
                .then(|| self.choose_table_id(&period.before));
            operation = self
                .random
                .random_bool(0.2)
                .then(|| self.choose_item(["delete", "update", "insert"]));
        }
        let name = table_id.and_then(|id| period.before.get(&id)?.name.clone());
        let mut options = Vec::from_iter(name.iter().map(|name| format!("--table={name}")));
        options.extend(operation.map(|operation| format!("--only={operation}")));
        options.extend(cascades.then(|| "--cascade".to_owned()));
        options.extend(
            self.random
                .random_bool(0.3)
                .then(|| "--merge-columns".to_owned()),
        );

        let has_concurrent_writer = self.random.random_bool(0.25);
        if has_concurrent_writer {
            self.run_sql("BEGIN").await;
            self.run_statement(WRITES).await;
            self.past.push(self.read_uncommitted().await);
        }
        *self.transcript.borrow_mut() +=
            &format!("-- undo of period {index} {}\n", options.join(" "));
        let mut arguments = vec!["undo", &self.main.tenant, "--apply"];
        arguments.extend(period.arguments.iter().chain(&options).map(String::as_str));
        let mut undo = Box::pin(futures::future::maybe_done(
            self.cluster.try_run(&arguments),
        ));
        if has_concurrent_writer {
            tokio::select! {
                () = &mut undo => {}
                () = wait_until("the undo waits", async || is_blocking_session(&self.client).await) => {}
            }
            self.run_sql("COMMIT /* during the undo */").await;
        }
        undo.as_mut().await;
        let mut result = undo.as_mut().take_output().unwrap();
        let range = self.statement_ranges[index].clone();
        let circumstances = Circumstances {
            earlier: &self.statements[..range.start],
            later: &self.statements[range.end..],
            named: &self.statements[range],
            selects_table: name.is_some(),
            selects_unknown_table: name.is_some()
                && period.before == period.after
                && self.copy_current().values().all(|table| table.name != name),
            selects_operation: operation.is_some(),
            cascades,
            merges_columns: options.iter().any(|it| it == "--merge-columns"),
        };
        // The model accepts a column's default in a row that never had that column.
        let mut assignments = Vec::new();
        while let Err(failure) = &result
            && let Some((_, rest)) = failure.get_message().split_once("--set '")
        {
            let flag = format!("--set={}=DEFAULT", rest.split('=').next().unwrap());
            assert!(!assignments.contains(&flag), "{failure:?}");
            assert!(
                circumstances.needs_assignment(failure.get_message()),
                "{}: no documented cause: {failure:?}",
                self.main.tenant
            );
            assert_eq!(read_tables(&self.client).await, self.copy_current());
            *self.transcript.borrow_mut() += &format!("-- repeated with {flag}\n");
            assignments.push(flag);
            let flags = assignments.iter().map(String::as_str);
            let arguments = Vec::from_iter(arguments.iter().copied().chain(flags));
            result = self.cluster.try_run(&arguments).await;
        }
        let actual = read_tables(&self.client).await;
        if let Err(failure) = result {
            *self.transcript.borrow_mut() += &format!("-- refused: {:?}\n", failure.get_message());
            assert_eq!(actual, self.copy_current(), "{failure:?}");
            let cause = circumstances.find_cause(failure.get_code(), failure.get_message());
            return cause.unwrap_or_else(|| {
                panic!("{}: no documented cause: {failure:?}", self.main.tenant)
            });
        }

        // A name selects each table that has it before or after the period.
        let tables = period.before.iter().chain(&period.after);
        let selection = Selection {
            table_ids: tables
                .filter(|(_, it)| it.name == name)
                .map(|(id, _)| id.as_str())
                .collect(),
            operation,
            cascades,
        };
        let checked = period.clone().check_undo(&selection, &self.past, &actual);
        self.periods[index] =
            checked.unwrap_or_else(|error| panic!("{}: {error}", self.main.tenant));
        let current = self.copy_current();
        let changed_ids = actual
            .keys()
            .chain(current.keys())
            .filter(|id| actual.get(*id) != current.get(*id));
        self.statements.extend(changed_ids.map(|id| Statement {
            table_id: id.clone(),
            sql: UNDO_SQL.to_owned(),
            commit_index: self.past.len(),
        }));
        let is_unchanged = actual == current;
        self.past.push(actual);
        if is_unchanged {
            "exact undos without a change"
        } else {
            "exact undos"
        }
    }
}

pub async fn check_case(
    cluster: &TestCluster,
    main: &Branch,
    seed: u64,
    transcript: &RefCell<String>,
) -> Coverage {
    let tables = [
        (PARENT_TABLE, "public.items"),
        (CHILD_TABLE, "public.notes"),
        ("same name", "eu.items"),
        (PARTITIONED_TABLE, "public.events"),
    ];
    let mut case = Case {
        cluster,
        main,
        client: main.connect_client().await,
        random: StdRng::seed_from_u64(seed),
        transcript,
        main_table_id: tables[seed as usize % tables.len()].0,
        past: Vec::new(),
        periods: Vec::new(),
        commit_counts: Vec::new(),
        statements: Vec::new(),
        statement_ranges: Vec::new(),
    };
    case.run_sql(&format!(
        "CREATE SCHEMA eu; CREATE SEQUENCE tags; CREATE TABLE items ({COLUMNS}); CREATE TABLE eu.items ({COLUMNS});
CREATE TABLE notes ({COLUMNS}, parent_id int REFERENCES items ON DELETE CASCADE ON UPDATE CASCADE, parent_tag bigint);
CREATE TABLE events ({COLUMNS}) PARTITION BY RANGE (id);
CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (-4) TO (5); CREATE TABLE events_2 PARTITION OF events DEFAULT"
    )).await;
    for (id, name) in tables {
        case.run_sql(
            &INITIALIZE_TABLE
                .replace("$table", name)
                .replace("$identity", id),
        )
        .await;
    }
    case.run_sql("UPDATE notes SET (parent_id, parent_tag) = (SELECT id, tag FROM items WHERE id = notes.id + 2)").await;
    case.past.push(read_tables(&case.client).await);
    case.commit_period().await;
    let mut coverage = Coverage::new();
    for _ in 0..UNDO_COUNT {
        for _ in 0..case.choose_item([0, 0, 1, 2]) {
            case.commit_period().await;
        }
        coverage.push((case.check_undo().await, 1));
    }
    coverage
}
