//! The dense schema: a billing application with random UUID keys, whose every value is a function of
//! the seed.
//!
//! The ledger's accounts are its invoices, and its events are payments. A transaction updates an
//! invoice and that invoice's customer, and inserts a payment.

use std::ops::RangeInclusive;

use tokio_postgres::Client;
use uuid::Uuid;

use super::permutation::{Permutation, mix_bits};
use super::{Commit, INITIAL_WRITER, Ledger, Schema};

/// An invoice with its share of the other tables and of all indexes, as loaded.
pub(super) const BYTES_PER_INVOICE: u64 = 2480;
pub(super) const INVOICES_PER_ORGANIZATION: i64 = 500;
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
    Email,
    Customer,
    Invoice,
    Total,
    Tag,
    DueTime,
}

impl Ledger {
    pub(crate) fn count_invoices(&self) -> i64 {
        self.account_count.into()
    }

    pub(crate) fn count_customers(&self) -> i64 {
        self.count_invoices() / 4
    }

    pub(crate) fn count_organizations(&self) -> i64 {
        self.count_invoices() / INVOICES_PER_ORGANIZATION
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

    /// Returns a random order of the rows that have `field`.
    fn get_permutation(&self, field: Field) -> Permutation {
        use Field::*;
        Permutation {
            key: self.hash_field(field, -1),
            length: match field {
                OrganizationId => self.count_organizations(),
                CustomerId | Email => self.count_customers(),
                InvoiceId | Customer | Total | Tag | DueTime => self.count_invoices(),
                PaymentId | Invoice => self.count_initial_payments(),
                DocumentId => self.count_documents(),
            },
        }
    }

    /// Returns how many values `Field::Customer`, `Field::Tag` or `Field::Invoice` can have.
    fn count_targets(&self, field: Field) -> i64 {
        match field {
            Field::Customer => self.count_customers(),
            Field::Tag => self.count_tags(),
            _ => self.count_invoices(),
        }
    }

    /// Returns the customer or the tag of an invoice, or the invoice of a payment.
    pub(crate) fn generate_reference(&self, field: Field, number: i64) -> i64 {
        self.get_permutation(field).map_forward(number) % self.count_targets(field)
    }

    /// Iterates over the rows for which [`Self::generate_reference`] returns `target`.
    pub(crate) fn iter_referring_rows(
        &self,
        field: Field,
        target: i64,
    ) -> impl Iterator<Item = i64> {
        let permutation = self.get_permutation(field);
        let ranks = (target..permutation.length).step_by(self.count_targets(field) as usize);
        ranks.map(move |rank| permutation.map_backward(rank))
    }

    /// The upper halves of all IDs are divided into equal intervals, with one ID in each.
    fn get_id_interval(&self, field: Field) -> u64 {
        u64::MAX / self.get_permutation(field).length as u64
    }

    fn generate_id_at_rank(&self, field: Field, rank: i64) -> Uuid {
        let (interval, bits) = (self.get_id_interval(field), self.hash_field(field, rank));
        Uuid::from_u64_pair(rank as u64 * interval + bits % interval, mix_bits(bits))
    }

    pub(crate) fn generate_id(&self, field: Field, number: i64) -> Uuid {
        self.generate_id_at_rank(field, self.get_permutation(field).map_forward(number))
    }

    /// Returns the ID that has `rank` lower ones, and the number of its row.
    pub(crate) fn find_id_by_rank(&self, field: Field, rank: i64) -> (Uuid, i64) {
        (
            self.generate_id_at_rank(field, rank),
            self.get_permutation(field).map_backward(rank),
        )
    }

    /// Iterates over the numbers of the rows whose ID is in `ids`.
    pub(super) fn iter_rows_in_range(
        &self,
        field: Field,
        ids: &RangeInclusive<Uuid>,
    ) -> impl Iterator<Item = i64> {
        let get_rank = |id: &Uuid| (id.as_u64_pair().0 / self.get_id_interval(field)) as i64;
        let end = self
            .get_permutation(field)
            .length
            .min(get_rank(ids.end()) + 1);
        let rows = (get_rank(ids.start())..end).map(move |rank| self.find_id_by_rank(field, rank));
        rows.filter_map(|(id, number)| ids.contains(&id).then_some(number))
    }

    pub(crate) fn generate_total(&self, number: i64) -> i64 {
        self.generate_value(Field::Total, number, 1_000_000)
    }

    /// Returns the ID of the payment that a transaction inserts.
    pub(crate) fn generate_payment_id(&self, writer: i32, sequence: i64) -> Uuid {
        let bits = self.hash_field(Field::PaymentId, i64::from(writer + 1) << 40 ^ sequence);
        Uuid::from_u64_pair(bits, mix_bits(bits))
    }

    pub(crate) fn generate_document(&self, number: i64) -> Vec<u8> {
        self.generate_bytes(INITIAL_WRITER - 1, number, DOCUMENT_BYTES)
    }

    /// Differs from the invoice's payload of the same transaction.
    pub(super) fn generate_profile(&self, writer: i32, sequence: i64) -> Vec<u8> {
        self.generate_payload(writer, sequence ^ 1 << 39)
    }

    pub(crate) fn get_seed(&self) -> u64 {
        self.seed
    }

    /// Returns a ledger without writers.
    pub(crate) fn new_dense(seed: u64, invoice_count: i32) -> Self {
        Self {
            schema: Schema::Dense,
            seed,
            account_count: invoice_count,
            clock_tolerance: 0,
            writer_count: 0,
            commits: Default::default(),
        }
    }

    /// With `has_commits`, continues the history that earlier runs have left in the database.
    pub(super) async fn open_dense(
        client: &Client,
        writer_count: usize,
        has_commits: bool,
    ) -> anyhow::Result<Self> {
        let row = client.query_one("TABLE benchmark", &[]).await?;
        let sql = "SELECT writer, array_agg(account ORDER BY sequence) FROM events WHERE $1 GROUP BY writer";
        let mut commits = vec![Vec::new(); writer_count];
        for events in client.query(sql, &[&has_commits]).await? {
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
        Ok(Self {
            writer_count,
            commits: commits.into_iter().map(Into::into).collect(),
            ..Self::new_dense(row.get::<_, i64>("seed") as u64, row.get("invoice_count"))
        })
    }
}
