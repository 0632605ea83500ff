//! Fills the dense schema through PostgreSQL, and gives its pages a history.

use std::pin::pin;
use std::time::{Duration, Instant, SystemTime};

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::ToSql;

use super::dense::{BYTES_PER_INVOICE, Field};
use super::{INITIAL_WRITER, Ledger, Schema};

const LOADER_COUNT: usize = 8;
const INVOICE_COUNT_MIN: u64 = 2000;
/// Each round updates rows on pages all over two tables, under its own transaction ID.
const HISTORY_ROUND_COUNT: usize = 64;
const TRANSACTION_ID_COUNT_MAX: i64 = 4_000_000;

const INDEXES: [&str; 12] = [
    "CREATE UNIQUE INDEX organizations_pkey ON organizations (id)",
    "CREATE UNIQUE INDEX customers_pkey ON customers (id)",
    "CREATE UNIQUE INDEX ON customers (email)",
    "CREATE INDEX ON customers (organization_id)",
    "CREATE UNIQUE INDEX invoices_pkey ON invoices (id)",
    "CREATE UNIQUE INDEX ON invoices (number)",
    "CREATE INDEX ON invoices (organization_id, due_at)",
    "CREATE INDEX ON invoices (customer_id)",
    "CREATE INDEX ON invoices USING gin (tags)",
    "CREATE UNIQUE INDEX ON payments (writer, sequence)",
    "CREATE INDEX ON payments (invoice_id)",
    "CREATE UNIQUE INDEX documents_pkey ON documents (id)",
];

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
    ALTER TABLE payments ADD FOREIGN KEY (invoice_id) REFERENCES invoices NOT VALID;
    ALTER TABLE reminders ADD FOREIGN KEY (invoice_id) REFERENCES invoices NOT VALID";

type Row = Vec<Box<dyn ToSql + Send + Sync>>;
type RowGenerator = fn(&Ledger, i64) -> Row;

macro_rules! build_row {
    ($($value:expr),+ $(,)?) => { vec![$(Box::new($value)),+] };
}

impl Ledger {
    /// Creates a database of about `size_bytes`.
    pub async fn create_dense(
        url: &str,
        size_bytes: u64,
        writer_count: usize,
    ) -> anyhow::Result<Self> {
        let ledger = Self {
            schema: Schema::Dense,
            seed: rand::random(),
            account_count: (size_bytes / BYTES_PER_INVOICE)
                .max(INVOICE_COUNT_MIN)
                .try_into()?,
            clock_tolerance: 0,
            commits: (0..writer_count).map(|_| Mutex::default()).collect(),
        };
        let started_at = Instant::now();
        let report_step = |step: &str| eprintln!("{step} after {:.0?}", started_at.elapsed());
        run_in_parallel(url, [include_str!("dense_schema.sql")]).await?;
        let tables: [(&str, i64, RowGenerator); 6] = [
            (
                "organizations",
                ledger.count_organizations(),
                Self::generate_organization_row,
            ),
            (
                "documents",
                ledger.count_documents(),
                Self::generate_document_row,
            ),
            (
                "customers",
                ledger.count_customers(),
                Self::generate_customer_row,
            ),
            (
                "payments",
                ledger.count_initial_payments(),
                Self::generate_payment_row,
            ),
            (
                "invoices",
                ledger.count_invoices(),
                Self::generate_invoice_row,
            ),
            (
                "usage_counters",
                ledger.count_usage_counters(),
                |ledger, number| build_row![number, ledger.generate_total(number) - 1],
            ),
        ];
        for (table, row_count, generate_row) in tables {
            let loaders = (0..LOADER_COUNT as i64).map(|first_number| {
                let numbers = (first_number..row_count).step_by(LOADER_COUNT);
                let ledger = ledger.clone();
                let rows = numbers.map(move |number| generate_row(&ledger, number));
                tokio::spawn(copy_rows(url.to_owned(), table, rows))
            });
            for result in try_join_all(loaders).await? {
                result?;
            }
            report_step(&format!("loaded {row_count} {table}"));
        }
        run_in_parallel(url, INDEXES).await?;
        run_in_parallel(url, [CONSTRAINTS]).await?;
        report_step("built the indexes");
        let vacuumed_tables = tables[..5].iter();
        run_in_parallel(
            url,
            vacuumed_tables.map(|table| format!("VACUUM ANALYZE {}", table.0)),
        )
        .await?;
        report_step("vacuumed");
        try_join_all((0..LOADER_COUNT).map(|first_round| ledger.write_history(url, first_round)))
            .await?;
        report_step("wrote the history");
        let (seed, invoice_count) = (ledger.seed as i64, ledger.account_count);
        let sql = format!(
            "CREATE TABLE benchmark AS SELECT '{seed}'::bigint seed, {invoice_count} invoice_count"
        );
        run_in_parallel(url, [sql]).await?;
        Ok(ledger)
    }

    /// All rounds together update each usage counter once, and about a sixth of the invoices.
    async fn write_history(&self, url: &str, first_round: usize) -> anyhow::Result<()> {
        let client = crate::connect_client(url).await?;
        let round_count = HISTORY_ROUND_COUNT as i32;
        let id_count =
            (self.count_invoices() * 5).min(TRANSACTION_ID_COUNT_MAX) / i64::from(round_count);
        for round in (first_round as i32..round_count).step_by(LOADER_COUNT) {
            let sql = format!("CALL consume_transaction_ids({id_count})");
            client.batch_execute(&sql).await?;
            // Rounds have disjoint rows, so they cannot deadlock.
            let choose_invoice =
                |_| rand::random_range(0..self.account_count / round_count) * round_count + round;
            let numbers: Vec<i32> = (0..self.account_count / 400).map(choose_invoice).collect();
            let sql = "UPDATE invoices SET revision = revision + 1 WHERE number = ANY($1)";
            client.batch_execute("SET enable_indexscan = off").await?;
            client.execute(sql, &[&numbers]).await?;
            let sql = format!(
                "UPDATE usage_counters SET value = value + 1 WHERE id / {LOADER_COUNT} % {round_count} = {round}"
            );
            client.batch_execute(&sql).await?;
        }
        Ok(())
    }

    fn generate_organization_row(&self, number: i64) -> Row {
        build_row![
            self.generate_id(Field::OrganizationId, number),
            format!("organization {number}")
        ]
    }

    fn generate_customer_row(&self, number: i64) -> Row {
        let id = self.generate_id(Field::CustomerId, number);
        build_row![
            id,
            self.generate_id(Field::OrganizationId, number % self.count_organizations()),
            format!("{:x}@example.com", id.as_u64_pair().1),
            0i64,
            self.generate_profile(INITIAL_WRITER, number),
        ]
    }

    fn generate_invoice_row(&self, number: i64) -> Row {
        let customer = self.generate_value(Field::Customer, number, self.count_customers());
        let due_seconds = 1_700_000_000 + self.generate_value(Field::DueTime, number, 100_000_000);
        build_row![
            self.generate_id(Field::InvoiceId, number),
            self.generate_id(Field::OrganizationId, customer % self.count_organizations()),
            self.generate_id(Field::CustomerId, customer),
            SystemTime::UNIX_EPOCH + Duration::from_secs(due_seconds as u64),
            self.generate_total(number),
            vec![self.generate_value(Field::Tag, number, self.count_tags())],
            number as i32,
            0i32,
            INITIAL_WRITER,
            number,
            0i64,
            self.generate_payload(INITIAL_WRITER, number),
        ]
    }

    fn generate_payment_row(&self, number: i64) -> Row {
        let invoice = self.generate_value(Field::Invoice, number, self.count_invoices());
        build_row![
            self.generate_payment_id(INITIAL_WRITER, number),
            self.generate_id(Field::InvoiceId, invoice),
            number,
            self.generate_amount(INITIAL_WRITER, number),
            INITIAL_WRITER,
            invoice as i32,
        ]
    }

    fn generate_document_row(&self, number: i64) -> Row {
        build_row![
            self.generate_id(Field::DocumentId, number),
            self.generate_id(Field::CustomerId, number),
            self.generate_document(number),
        ]
    }
}

async fn copy_rows(
    url: String,
    table: &str,
    rows: impl Iterator<Item = Row>,
) -> anyhow::Result<()> {
    let client = crate::connect_client(&url).await?;
    let statement = client.prepare(&format!("TABLE {table}")).await?;
    let types = Vec::from_iter(
        statement
            .columns()
            .iter()
            .map(|column| column.type_().clone()),
    );
    let sink = client
        .copy_in(&format!("COPY {table} FROM STDIN BINARY"))
        .await?;
    let mut writer = pin!(BinaryCopyInWriter::new(sink, &types));
    for row in rows {
        let values = Vec::from_iter(row.iter().map(|value| &**value as &(dyn ToSql + Sync)));
        writer.as_mut().write(&values).await?;
    }
    writer.finish().await?;
    Ok(())
}

/// Runs each script on its own connection.
async fn run_in_parallel(
    url: &str,
    scripts: impl IntoIterator<Item = impl AsRef<str>>,
) -> anyhow::Result<()> {
    let runs = scripts.into_iter().map(|script| async move {
        let client = crate::connect_client(url).await?;
        client
            .batch_execute("SET maintenance_work_mem = '256MB'")
            .await?;
        anyhow::Ok(client.batch_execute(script.as_ref()).await?)
    });
    try_join_all(runs).await.map(drop)
}
