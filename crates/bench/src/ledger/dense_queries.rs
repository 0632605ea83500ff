//! Queries that read about 10,000 scattered pages of the dense schema, each with a fixed plan and an
//! answer that is computed without the database.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::ensure;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use uuid::Uuid;

use super::dense::{DOCUMENT_BYTES, Field, SELECTED_ROW_COUNT};
use super::dense_rows::format_email;
use super::{INITIAL_WRITER, Ledger};

/// A leaf of a UUID index that grew in random order holds about this many keys.
const KEYS_PER_LEAF: i64 = 190;
/// A document's heap page, its leaf of the TOAST index, and its TOAST pages.
const PAGES_PER_DOCUMENT: i64 = 4;
/// A customer's heap page, its leaf of the invoices' index, and its four invoices' pages.
const PAGES_PER_CUSTOMER: i64 = 6;
/// One of the random bytes of a document's last field.
const CHECKED_BYTE_INDEX: usize = DOCUMENT_BYTES - 64;

const COUNT_PAGE_READS: &str = "
    SELECT sum(pg_stat_get_xact_blocks_fetched(oid) - pg_stat_get_xact_blocks_hit(oid))::bigint
    FROM pg_class WHERE oid >= 16384";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Plan {
    IndexForward,
    IndexBackward,
    IndexOnly,
    Bitmap,
    NestedLoop,
    ChildJoin,
    Toast,
    Gin,
    ForeignKey,
    RandomInsert,
    FirstScan,
}

pub(crate) struct Query {
    plan: Plan,
    /// Returns a row count and a sum.
    sql: String,
    ids: RangeInclusive<Uuid>,
    /// The answer before the first transaction of the load.
    initial_answer: (i64, i64),
    /// How often the sum includes each invoice's balance.
    invoice_counts: HashMap<i64, i64>,
}

pub(crate) struct Execution {
    pub duration: Duration,
    /// The reads that missed PostgreSQL's buffers.
    pub page_count: i64,
    pub has_timed_out: bool,
}

/// Returns a random range that holds about `selected_count` of `total_count` random keys.
fn choose_id_range(selected_count: i64, total_count: i64) -> RangeInclusive<Uuid> {
    let width = u128::MAX / total_count as u128 * selected_count.min(total_count) as u128;
    let start = rand::random_range(0..=u128::MAX - width);
    Uuid::from_u128(start)..=Uuid::from_u128(start + width)
}

impl Plan {
    /// Returns the one scan type that stays enabled, and a text that the plan must contain.
    fn get_scan(self) -> (&'static str, &'static str) {
        match self {
            Self::IndexForward => ("indexscan", "Index Scan using invoices_pkey"),
            Self::IndexBackward => ("indexscan", "Index Scan Backward"),
            Self::IndexOnly => ("indexscan", "Index Only Scan"),
            Self::Bitmap => ("bitmapscan", "Bitmap Index Scan on invoices_pkey"),
            Self::NestedLoop => ("indexscan", "Nested Loop"),
            Self::ChildJoin => ("indexscan", "Index Scan using invoices_customer_id_idx"),
            Self::Toast => ("indexscan", "Index Scan using documents_pkey"),
            Self::Gin => ("bitmapscan", "invoices_tags_idx"),
            Self::ForeignKey => ("indexscan", "Insert on reminders"),
            Self::RandomInsert => ("indexscan", "Insert on payments"),
            Self::FirstScan => ("seqscan", "Seq Scan"),
        }
    }
}

impl Ledger {
    pub(crate) fn choose_query(&self, plan: Plan) -> Query {
        let ids = match plan {
            Plan::IndexOnly => choose_id_range(
                SELECTED_ROW_COUNT * KEYS_PER_LEAF,
                self.count_initial_payments(),
            ),
            Plan::Toast => choose_id_range(
                SELECTED_ROW_COUNT / PAGES_PER_DOCUMENT,
                self.count_documents(),
            ),
            Plan::ChildJoin => {
                let customer_count = SELECTED_ROW_COUNT / PAGES_PER_CUSTOMER;
                let ids = choose_id_range(customer_count, self.count_customers());
                // An email address contains only the upper half of an ID.
                let [start, end] = [ids.start(), ids.end()].map(|id| id.as_u64_pair().0);
                Uuid::from_u64_pair(start, 0)..=Uuid::from_u64_pair(end, u64::MAX)
            }
            _ => choose_id_range(SELECTED_ROW_COUNT, self.count_invoices()),
        };
        let filter = format!("id BETWEEN '{}' AND '{}'", ids.start(), ids.end());
        let select_numbers = |field| Vec::from_iter(self.iter_rows_in_range(field, &ids));
        let sum_invoices = |source: String, numbers: Vec<i64>| {
            let total = numbers
                .iter()
                .map(|number| self.generate_total(*number))
                .sum();
            let sql = format!("SELECT count(*), sum(total + balance)::bigint FROM {source}");
            (sql, (numbers.len() as i64, total), numbers)
        };
        let scan_invoices = |order: &str| {
            sum_invoices(
                format!("(SELECT total, balance FROM invoices WHERE {filter} {order}) selected"),
                select_numbers(Field::InvoiceId),
            )
        };
        let (sql, initial_answer, invoices) = match plan {
            Plan::IndexForward => scan_invoices("ORDER BY id"),
            Plan::IndexBackward => scan_invoices("ORDER BY id DESC"),
            Plan::Bitmap => scan_invoices(""),
            Plan::NestedLoop => {
                let row_count = SELECTED_ROW_COUNT.min(self.count_invoices());
                let start = rand::random_range(0..self.count_initial_payments() - row_count);
                let end = start + row_count;
                let source = format!(
                    "payments p LEFT JOIN invoices i ON i.id = invoice_id
                     WHERE p.writer = {INITIAL_WRITER} AND p.sequence >= {start} AND p.sequence < {end}"
                );
                let find_invoice = |number| self.generate_reference(Field::Invoice, number);
                sum_invoices(source, (start..end).map(find_invoice).collect())
            }
            Plan::ChildJoin => {
                let [first, last] = [ids.start(), ids.end()].map(|id| format_email(*id));
                let source = format!(
                    "(SELECT i.* FROM customers c LEFT JOIN invoices i ON i.customer_id = c.id
                      WHERE email BETWEEN '{first}' AND '{last}') selected"
                );
                let customers = self.iter_rows_in_range(Field::Email, &ids);
                let iter_invoices = |customer| self.iter_referring_rows(Field::Customer, customer);
                sum_invoices(source, customers.flat_map(iter_invoices).collect())
            }
            Plan::Gin => {
                let tag = rand::random_range(0..self.count_tags());
                let numbers = self.iter_referring_rows(Field::Tag, tag).collect();
                sum_invoices(format!("invoices WHERE tags @> '{{{tag}}}'"), numbers)
            }
            Plan::IndexOnly => {
                let row_count = self.iter_rows_in_range(Field::PaymentId, &ids).count();
                let sql = format!("SELECT count(*), 0::bigint FROM payments WHERE {filter}");
                (sql, (row_count as i64, 0), Vec::new())
            }
            Plan::Toast => {
                let numbers = select_numbers(Field::DocumentId);
                let get_byte =
                    |number: &i64| i64::from(self.generate_document(*number)[CHECKED_BYTE_INDEX]);
                let sql = format!(
                    "SELECT count(*), sum(get_byte(body, {CHECKED_BYTE_INDEX})) FROM documents WHERE {filter}"
                );
                (
                    sql,
                    (numbers.len() as i64, numbers.iter().map(get_byte).sum()),
                    Vec::new(),
                )
            }
            Plan::ForeignKey => {
                let choose_id = |_| {
                    let number = rand::random_range(0..self.count_invoices());
                    self.generate_id(Field::InvoiceId, number).to_string()
                };
                let list = Vec::from_iter((0..SELECTED_ROW_COUNT).map(choose_id)).join(",");
                let sql = format!(
                    "WITH inserted AS (INSERT INTO reminders SELECT unnest('{{{list}}}'::uuid[]) RETURNING 1)
                     SELECT count(*), 0::bigint FROM inserted"
                );
                (sql, (SELECTED_ROW_COUNT, 0), Vec::new())
            }
            Plan::RandomInsert => {
                let invoice_id = self.generate_id(Field::InvoiceId, 0);
                let sql = format!(
                    "WITH inserted AS (
                        INSERT INTO payments SELECT gen_random_uuid(), '{invoice_id}', -n, 0, {INITIAL_WRITER}, 0
                        FROM generate_series(1, {SELECTED_ROW_COUNT}) n RETURNING id)
                     SELECT count(DISTINCT id), 0::bigint FROM inserted"
                );
                (sql, (SELECTED_ROW_COUNT, 0), Vec::new())
            }
            Plan::FirstScan => {
                let row_count = self.count_usage_counters();
                let sum = (0..row_count)
                    .map(|number| self.generate_total(number))
                    .sum();
                let sql = "SELECT count(*), sum(value)::bigint FROM usage_counters";
                (sql.to_owned(), (row_count, sum), Vec::new())
            }
        };
        let mut invoice_counts = HashMap::new();
        for number in invoices {
            *invoice_counts.entry(number).or_default() += 1;
        }
        Query {
            plan,
            sql,
            ids,
            initial_answer,
            invoice_counts,
        }
    }

    /// Times `query` in a transaction that rolls back, and then checks its plan and its answer.
    /// `on_result` runs before the checks read further pages.
    pub(crate) async fn execute_query(
        &self,
        client: &Client,
        query: &Query,
        timeout: Duration,
        on_result: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<Execution> {
        let (scan_type, plan_text) = query.plan.get_scan();
        let settings = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL jit = off; SAVEPOINT timed;
             SET LOCAL enable_seqscan = off; SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off;
             SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off; SET LOCAL enable_{scan_type} = on;
             SET LOCAL max_parallel_workers_per_gather = 0; SET LOCAL statement_timeout = {}",
            timeout.as_millis()
        );
        client.batch_execute(&settings).await?;
        let earlier_page_count: i64 = client.query_one(COUNT_PAGE_READS, &[]).await?.get(0);
        let started_at = Instant::now();
        let result = client.query_typed(&query.sql, &[]).await;
        let duration = started_at.elapsed();
        on_result.await?;
        let answer: Option<(i64, i64)> = match result {
            Err(error) if error.code() == Some(&SqlState::QUERY_CANCELED) => None,
            result => {
                let row = &result?[0];
                let lines = client.query(&format!("EXPLAIN {}", query.sql), &[]).await?;
                let is_expected_plan = lines
                    .iter()
                    .any(|line| line.get::<_, &str>(0).contains(plan_text));
                ensure!(
                    is_expected_plan,
                    "the plan of {:?} has no {plan_text}",
                    query.plan
                );
                Some((row.get(0), row.get(1)))
            }
        };
        client.batch_execute("ROLLBACK TO timed").await?;
        let page_count = client
            .query_one(COUNT_PAGE_READS, &[])
            .await?
            .get::<_, i64>(0)
            - earlier_page_count;
        if let Some(answer) = answer {
            let expected = self.compute_answer(query, &self.read_prefixes(client).await?);
            ensure!(
                answer == expected,
                "{:?} returned {answer:?}, expected {expected:?}",
                query.plan
            );
        }
        client.batch_execute("ROLLBACK").await?;
        Ok(Execution {
            duration,
            page_count,
            has_timed_out: answer.is_none(),
        })
    }

    fn compute_answer(&self, query: &Query, prefixes: &[usize]) -> (i64, i64) {
        let (mut row_count, mut sum) = query.initial_answer;
        self.visit_transactions(prefixes, |writer, sequence, invoice| {
            if let Some(count) = query.invoice_counts.get(&invoice.into()) {
                sum += count * self.generate_amount(writer, sequence);
            }
            if query.plan == Plan::IndexOnly {
                row_count += i64::from(
                    query
                        .ids
                        .contains(&self.generate_payment_id(writer, sequence)),
                );
            }
        });
        (row_count, sum)
    }
}
