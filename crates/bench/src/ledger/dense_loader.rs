//! Fills the dense schema through PostgreSQL, and gives its pages a history.
//!
//! Each step commits together with its name, so an interrupted load resumes where it stopped.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use bytes::{BufMut, Bytes};
use futures::SinkExt;
use futures::future::try_join_all;
use tokio::task::JoinSet;
use tokio_postgres::Client;

use super::Ledger;
use super::dense::{BYTES_PER_INVOICE, INVOICES_PER_ORGANIZATION};
use super::dense_rows::{BIGINT_TYPE_OID, Table, Value};

const LOADER_COUNT: i64 = 8;
const ROWS_PER_COPY: i64 = 250_000;
const COPY_MESSAGE_BYTES: usize = 64 << 10;
/// The signature, no flags and no extension.
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const INVOICE_COUNT_MIN: u64 = 2000;
/// About 25 GB. Above it, the steps that would take longer than all others are reduced.
const FULL_LOAD_INVOICE_COUNT_MAX: i32 = 10_000_000;
/// Each round updates rows on pages all over two tables, under its own transaction ID.
const HISTORY_ROUND_COUNT: i32 = 64;
const TRANSACTION_ID_COUNT_MAX: i64 = 4_000_000;

const GENERATION_START_STEP: &str = "generation started";
const GENERATION_END_STEP: &str = "generation finished";
const LAST_STEP: &str = "load finished";

/// The last column is what follows the table's name in `CREATE INDEX`.
#[rustfmt::skip]
const INDEXES: [(&str, Table, &str); 13] = [
    ("UNIQUE INDEX organizations_pkey", Table::Organizations, "(id)"),
    ("UNIQUE INDEX customers_pkey", Table::Customers, "(id)"),
    ("UNIQUE INDEX", Table::Customers, "(email)"),
    ("INDEX", Table::Customers, "(organization_id)"),
    ("UNIQUE INDEX invoices_pkey", Table::Invoices, "(id)"),
    ("UNIQUE INDEX", Table::Invoices, "(number)"),
    ("INDEX", Table::Invoices, "(organization_id, due_at)"),
    ("INDEX", Table::Invoices, "(customer_id)"),
    ("INDEX", Table::Invoices, GIN_DEFINITION),
    ("UNIQUE INDEX IF NOT EXISTS payments_pkey", Table::Payments, "(id) WITH (fillfactor = 65)"),
    ("UNIQUE INDEX", Table::Payments, "(writer, sequence)"),
    ("INDEX", Table::Payments, "(invoice_id)"),
    ("UNIQUE INDEX documents_pkey", Table::Documents, "(id)"),
];
const GIN_DEFINITION: &str = "USING gin (tags)";

/// `NOT VALID` skips only the check of the loaded rows.
const CONSTRAINTS: &str = "
    ALTER TABLE organizations ADD PRIMARY KEY USING INDEX organizations_pkey;
    ALTER TABLE customers ADD PRIMARY KEY USING INDEX customers_pkey,
        ADD FOREIGN KEY (organization_id) REFERENCES organizations NOT VALID;
    ALTER TABLE invoices ADD PRIMARY KEY USING INDEX invoices_pkey,
        ADD FOREIGN KEY (organization_id) REFERENCES organizations NOT VALID,
        ADD FOREIGN KEY (customer_id) REFERENCES customers NOT VALID;
    ALTER TABLE documents ADD PRIMARY KEY USING INDEX documents_pkey,
        ADD FOREIGN KEY (customer_id) REFERENCES customers NOT VALID;
    ALTER TABLE payments ADD PRIMARY KEY USING INDEX payments_pkey,
        ADD FOREIGN KEY (invoice_id) REFERENCES invoices NOT VALID;
    ALTER TABLE reminders ADD FOREIGN KEY (invoice_id) REFERENCES invoices NOT VALID";

#[derive(Clone)]
pub(crate) struct DenseLoader {
    pub ledger: Ledger,
    url: String,
    /// The steps that earlier runs have committed.
    finished_steps: Arc<HashSet<String>>,
    started_at: Instant,
}

fn list_index_statements(table: Table) -> impl Iterator<Item = String> {
    let indexes = INDEXES.into_iter().filter(move |index| index.1 == table);
    indexes.map(|(kind, table, definition)| {
        format!("CREATE {kind} ON {} {definition}", table.get_name())
    })
}

impl Ledger {
    /// Returns whether each pass over all rows takes many minutes.
    pub(crate) fn is_large(&self) -> bool {
        self.account_count > FULL_LOAD_INVOICE_COUNT_MAX
    }
}

impl DenseLoader {
    /// Creates the empty schema of a database of about `size_bytes`, unless an earlier run has.
    pub async fn open(url: &str, size_bytes: u64, writer_count: usize) -> anyhow::Result<Self> {
        let client = crate::connect_client(url).await?;
        let is_new = client.query_one("SELECT to_regclass('benchmark') IS NULL", &[]);
        if is_new.await?.get(0) {
            let invoice_count = (size_bytes / BYTES_PER_INVOICE)
                .max(INVOICE_COUNT_MIN)
                .next_multiple_of(INVOICES_PER_ORGANIZATION as u64);
            let invoice_count = i32::try_from(invoice_count).context("--size exceeds 5.3 TB")?;
            let (schema, seed) = (include_str!("dense_schema.sql"), rand::random::<i64>());
            let sql = format!("{schema} INSERT INTO benchmark VALUES ('{seed}', {invoice_count})");
            client.batch_execute(&sql).await?;
        }
        let rows = client.query("TABLE benchmark_steps", &[]).await;
        let rows = rows.context("an earlier version has loaded the tenant dense; delete it")?;
        let finished_steps: HashSet<String> = rows.iter().map(|row| row.get(0)).collect();
        let has_commits = finished_steps.contains(LAST_STEP);
        Ok(Self {
            ledger: Ledger::open_dense(&client, writer_count, has_commits).await?,
            url: url.to_owned(),
            finished_steps: finished_steps.into(),
            started_at: Instant::now(),
        })
    }

    pub fn is_finished(&self) -> bool {
        self.finished_steps.contains(LAST_STEP)
    }

    fn is_generated(&self, table: Table) -> bool {
        Table::GENERATED.contains(&table) && self.finished_steps.contains(GENERATION_START_STEP)
    }

    /// Creates the B-trees of the tables that will be generated, while those are empty.
    pub async fn start_generation(&self) -> anyhow::Result<()> {
        ensure!(
            self.finished_steps.is_empty(),
            "the tenant dense is not empty; delete it"
        );
        let statements = Table::GENERATED.into_iter().flat_map(list_index_statements);
        let statements = statements.filter(|statement| !statement.ends_with(GIN_DEFINITION));
        self.run_script(GENERATION_START_STEP, &Vec::from_iter(statements).join(";"))
            .await
    }

    pub async fn finish_generation(&self) -> anyhow::Result<()> {
        self.run_script(GENERATION_END_STEP, "").await
    }

    pub async fn load_database(&self) -> anyhow::Result<()> {
        ensure!(
            !self.is_generated(Table::Invoices)
                || self.finished_steps.contains(GENERATION_END_STEP),
            "the tenant dense needs `bunting bench generate finish`"
        );
        if !self.ledger.is_large() {
            // This key is built row by row, so its leaves are in random physical order.
            let sql = "CREATE UNIQUE INDEX IF NOT EXISTS payments_pkey ON payments (id)";
            self.run_script(sql, sql).await?;
        }
        // A table's indexes are built together, with one scan, while the next tables are copied.
        let mut builds = JoinSet::new();
        for table in Table::GENERATED.into_iter().chain([Table::Organizations]) {
            self.copy_table(table).await?;
            builds.spawn(self.clone().finish_table(table));
        }
        self.copy_table(Table::UsageCounters).await?;
        wait_for_tasks(builds).await?;
        self.run_script("constraints", CONSTRAINTS).await?;
        let session_count = if self.ledger.is_large() { 32 } else { 8 };
        let sessions = (0..session_count).map(|first_round| async move {
            for round in (first_round..HISTORY_ROUND_COUNT).step_by(session_count as usize) {
                self.write_history_round(round).await?;
            }
            anyhow::Ok(())
        });
        try_join_all(sessions).await?;
        self.report_progress("wrote the history");
        self.run_script(LAST_STEP, "").await
    }

    fn report_progress(&self, text: &str) {
        eprintln!("{text} after {:.0?}", self.started_at.elapsed());
    }

    /// Returns a session whose open transaction has recorded the step, or `None` if it is finished.
    async fn begin_step(&self, name: &str) -> anyhow::Result<Option<Client>> {
        if self.finished_steps.contains(name) {
            return Ok(None);
        }
        let client = crate::connect_client(&self.url).await?;
        // Builds with workers, or with long sorts of a large buffer, drift too far apart to share pages.
        let buffer_mb = if self.ledger.is_large() { 64 } else { 256 };
        let sql = format!(
            "SET maintenance_work_mem = '{buffer_mb}MB'; SET max_parallel_maintenance_workers = 0; BEGIN"
        );
        client.batch_execute(&sql).await?;
        client
            .execute("INSERT INTO benchmark_steps VALUES ($1)", &[&name])
            .await?;
        Ok(Some(client))
    }

    async fn run_script(&self, step: &str, sql: &str) -> anyhow::Result<()> {
        if let Some(client) = self.begin_step(step).await? {
            let result = client.batch_execute(&format!("{sql}; COMMIT")).await;
            result.with_context(|| format!("step {step:?}"))?;
        }
        Ok(())
    }

    async fn copy_table(&self, table: Table) -> anyhow::Result<()> {
        if self.is_generated(table) {
            return Ok(());
        }
        let (row_count, mut tasks) = (self.ledger.count_rows(table), JoinSet::new());
        for first_number in 0..LOADER_COUNT {
            let (loader, stride) = (self.clone(), ROWS_PER_COPY * LOADER_COUNT);
            tasks.spawn(async move {
                for start in (first_number..row_count).step_by(stride as usize) {
                    loader
                        .copy_rows(table, start, row_count.min(start + stride))
                        .await?;
                }
                anyhow::Ok(())
            });
        }
        wait_for_tasks(tasks).await?;
        self.report_progress(&format!("loaded {row_count} {}", table.get_name()));
        Ok(())
    }

    /// Copies one loader's share of the rows `start..end`.
    async fn copy_rows(&self, table: Table, start: i64, end: i64) -> anyhow::Result<()> {
        let name = table.get_name();
        let Some(client) = self.begin_step(&format!("{name} from {start}")).await? else {
            return Ok(());
        };
        let mut sink = pin!(
            client
                .copy_in(&format!("COPY {name} FROM STDIN BINARY"))
                .await?
        );
        let mut buffer = COPY_HEADER.to_vec();
        for number in (start..end).step_by(LOADER_COUNT as usize) {
            encode_copy_row(&self.ledger.generate_row(table, number), &mut buffer);
            if buffer.len() >= COPY_MESSAGE_BYTES {
                sink.send(Bytes::copy_from_slice(&buffer)).await?;
                buffer.clear();
            }
        }
        buffer.put_i16(-1);
        sink.send(buffer.into()).await?;
        sink.finish().await?;
        Ok(client.batch_execute("COMMIT").await?)
    }

    /// Builds the table's indexes and statistics.
    async fn finish_table(self, table: Table) -> anyhow::Result<()> {
        let name = table.get_name();
        if !self.is_generated(table) {
            let build_index = |sql: String| {
                let loader = &self;
                async move { loader.run_script(&sql, &sql).await }
            };
            try_join_all(list_index_statements(table).map(build_index)).await?;
            // The index-only plan needs the visibility map of the payments.
            if !self.ledger.is_large() || table == Table::Payments {
                let client = crate::connect_client(&self.url).await?;
                client.batch_execute(&format!("VACUUM {name}")).await?;
            }
        }
        let sql = format!("ANALYZE {name}");
        self.run_script(&sql, &sql).await?;
        self.report_progress(&format!("indexed and analyzed {name}"));
        Ok(())
    }

    /// All rounds together update each usage counter once, and about a sixth of the invoices, up to
    /// 1.6 million.
    async fn write_history_round(&self, round: i32) -> anyhow::Result<()> {
        let step = format!("history round {round}");
        if self.finished_steps.contains(&step) {
            return Ok(());
        }
        let id_count = (self.ledger.count_invoices() * 5).min(TRANSACTION_ID_COUNT_MAX)
            / i64::from(HISTORY_ROUND_COUNT);
        let sql = format!("CALL consume_transaction_ids({id_count})");
        crate::connect_client(&self.url)
            .await?
            .batch_execute(&sql)
            .await?;
        // Rounds have disjoint rows, so they cannot deadlock.
        let invoice_count = self.ledger.account_count;
        let choose_invoice = |_| {
            rand::random_range(0..invoice_count / HISTORY_ROUND_COUNT) * HISTORY_ROUND_COUNT + round
        };
        let update_count = invoice_count.min(FULL_LOAD_INVOICE_COUNT_MAX) / 400;
        let numbers = Vec::from_iter((0..update_count).map(choose_invoice));
        let sql = format!(
            "SET enable_indexscan = off;
             UPDATE invoices SET revision = revision + 1 WHERE number = ANY(ARRAY{numbers:?});
             UPDATE usage_counters SET value = value + 1 WHERE id / {LOADER_COUNT} % {HISTORY_ROUND_COUNT} = {round}"
        );
        self.run_script(&step, &sql).await
    }
}

async fn wait_for_tasks(mut tasks: JoinSet<anyhow::Result<()>>) -> anyhow::Result<()> {
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    Ok(())
}

/// Appends `row` in the binary format of `COPY`.
fn encode_copy_row(row: &[Value], output: &mut Vec<u8>) {
    output.put_i16(row.len() as i16);
    let mut put_field = |bytes: &[u8]| {
        output.put_i32(bytes.len() as i32);
        output.put_slice(bytes);
    };
    for value in row {
        match value {
            Value::Uuid(id) => put_field(id.as_bytes()),
            Value::Integer(number) => put_field(&number.to_be_bytes()),
            Value::Bigint(number) => put_field(&number.to_be_bytes()),
            Value::Bytes(bytes) => put_field(bytes),
            Value::Array(element) => {
                // One dimension, no nulls, the element type, the length, the lower bound and the element's size.
                let header = [1, 0, BIGINT_TYPE_OID, 1, 1, 8].map(u32::to_be_bytes);
                put_field(&[header.as_flattened(), &element.to_be_bytes()].concat());
            }
        }
    }
}
