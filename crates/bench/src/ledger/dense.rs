//! The dense schema: a billing application with random UUID keys, whose every value is a function of
//! the seed.
//!
//! The ledger's accounts are its invoices, and its events are payments. A transaction updates an
//! invoice and that invoice's customer, and inserts a payment.

use tokio_postgres::Client;
use uuid::Uuid;

use super::{Commit, INITIAL_WRITER, Ledger, Schema};

/// An invoice with its share of the other tables and of all indexes, as loaded.
pub(super) const BYTES_PER_INVOICE: u64 = 2480;
pub(super) const PAYLOAD_BYTES: usize = 930;
pub(crate) const DOCUMENT_BYTES: usize = 16_000;
/// The rows that a scattered read selects.
pub(crate) const SELECTED_ROW_COUNT: i64 = 10_000;

pub(super) const TRANSACTION: &str = "
    WITH invoice AS (
        UPDATE invoices SET writer = $1, sequence = $2, balance = balance + $4, payload = $5
        WHERE id = $6 RETURNING id, customer_id),
    customer AS (
        UPDATE customers SET balance = balance + $4, profile = $8
        WHERE id = (SELECT customer_id FROM invoice))
    INSERT INTO payments (id, invoice_id, sequence, amount, writer, invoice_number)
    SELECT $7, id, $2, $4, $1, $3 FROM invoice";

/// The independent random values of a row.
#[derive(Clone, Copy)]
pub(crate) enum Field {
    OrganizationId,
    CustomerId,
    InvoiceId,
    PaymentId,
    DocumentId,
    Customer,
    Invoice,
    Total,
    Tag,
    DueTime,
}

/// The finalizer of SplitMix64.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

impl Ledger {
    pub(crate) fn count_invoices(&self) -> i64 {
        self.account_count.into()
    }

    pub(crate) fn count_customers(&self) -> i64 {
        self.count_invoices() / 4
    }

    pub(crate) fn count_organizations(&self) -> i64 {
        self.count_invoices() / 500
    }

    pub(crate) fn count_initial_payments(&self) -> i64 {
        self.count_invoices() * 2
    }

    pub(crate) fn count_documents(&self) -> i64 {
        self.count_invoices() / 64
    }

    pub(crate) fn count_usage_counters(&self) -> i64 {
        (self.count_invoices() * 2).min(3_000_000)
    }

    pub(crate) fn count_tags(&self) -> i64 {
        (self.count_invoices() / SELECTED_ROW_COUNT).max(2)
    }

    fn hash_field(&self, field: Field, number: i64) -> u64 {
        mix_bits(
            mix_bits(self.seed.wrapping_add(field as u64)).wrapping_add(mix_bits(number as u64)),
        )
    }

    /// Returns a value in `0..count`.
    pub(crate) fn generate_value(&self, field: Field, number: i64, count: i64) -> i64 {
        (self.hash_field(field, number) % count as u64) as i64
    }

    pub(crate) fn generate_id(&self, field: Field, number: i64) -> Uuid {
        let high_bits = self.hash_field(field, number);
        Uuid::from_u64_pair(high_bits, mix_bits(high_bits))
    }

    pub(crate) fn generate_total(&self, number: i64) -> i64 {
        self.generate_value(Field::Total, number, 1_000_000)
    }

    pub(crate) fn generate_payment_id(&self, writer: i32, sequence: i64) -> Uuid {
        self.generate_id(Field::PaymentId, i64::from(writer) << 40 ^ sequence)
    }

    pub(crate) fn generate_document(&self, number: i64) -> Vec<u8> {
        self.generate_bytes(INITIAL_WRITER - 1, number, DOCUMENT_BYTES)
    }

    /// Differs from the invoice's payload of the same transaction.
    pub(super) fn generate_profile(&self, writer: i32, sequence: i64) -> Vec<u8> {
        self.generate_payload(writer, sequence ^ 1 << 39)
    }

    /// Continues the history of a database that an earlier run has loaded, or returns `None`.
    pub async fn open_dense(client: &Client, writer_count: usize) -> anyhow::Result<Option<Self>> {
        let exists = client.query_one("SELECT to_regclass('benchmark') IS NOT NULL", &[]);
        if !exists.await?.get::<_, bool>(0) {
            return Ok(None);
        }
        let row = client.query_one("TABLE benchmark", &[]).await?;
        let sql = "SELECT writer, array_agg(account ORDER BY sequence) FROM events GROUP BY writer";
        let mut commits = vec![Vec::new(); writer_count];
        for events in client.query(sql, &[]).await? {
            let writer = usize::try_from(events.get::<_, i32>(0))?;
            commits.resize(commits.len().max(writer + 1), Vec::new());
            let accounts = events.get::<_, Vec<i32>>(1).into_iter();
            commits[writer].extend(accounts.map(|account| Commit {
                account,
                delay_microseconds: 0,
                sent_at: 0,
                acknowledged_at: 0,
            }));
        }
        Ok(Some(Self {
            schema: Schema::Dense,
            seed: row.get::<_, i64>("seed") as u64,
            account_count: row.get("invoice_count"),
            clock_tolerance: 0,
            commits: commits.into_iter().map(Into::into).collect(),
        }))
    }
}
