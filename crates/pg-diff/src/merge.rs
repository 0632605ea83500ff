//! Merges two query results that are sorted by their leading columns.

use bytes::Bytes;
use futures::StreamExt;
use outcomes::Change;
use pg_session::Session;
use pg_session::session::get_trust_prefix;
use std::cmp::Ordering;
use std::pin::Pin;
use tokio_postgres::CopyOutStream;
use undo_plan::Result;
use undo_plan::refusals::refuse_request;

const COPY_HEADER_BYTES: usize = 19;
const COPY_TRAILER: &[u8] = &[0xff, 0xff];

/// How the query sorts one key column.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyOrder {
    Integer,
    /// By the bytes of the text in UTF-8.
    Text,
}

/// Returns the sort key of `KeyOrder::Text`. The collation "C" sorts in the database's own encoding.
pub(crate) fn format_text_order(text: &str) -> String {
    format!("convert_to({text}, 'UTF8')")
}

/// A row of a binary `COPY` whose columns are all `text`: each is a length and that many bytes.
#[derive(Clone, PartialEq)]
pub(crate) struct Row(Bytes);

impl Row {
    fn iter_fields(&self) -> impl Iterator<Item = Option<&[u8]>> {
        let mut remaining = self.0.get(2..).unwrap_or_default();
        std::iter::from_fn(move || {
            let (length, rest) = remaining.split_first_chunk()?;
            remaining = rest;
            match usize::try_from(i32::from_be_bytes(*length)) {
                Ok(length) => remaining.split_off(..length).map(Some),
                Err(_) => Some(None),
            }
        })
    }

    /// The server sends valid UTF-8 or fails.
    pub fn list_values(&self) -> Vec<Option<&str>> {
        self.iter_fields()
            .map(|field| str::from_utf8(field?).ok())
            .collect()
    }

    fn compare_keys(&self, other: &Self, orders: &[KeyOrder]) -> Ordering {
        let parse = |field: Option<&[u8]>| str::from_utf8(field?).ok()?.parse::<i64>().ok();
        let fields = self.iter_fields().zip(other.iter_fields()).zip(orders);
        let mut orderings = fields.map(|((left, right), order)| match order {
            _ if left == right => Ordering::Equal,
            KeyOrder::Integer => parse(left).cmp(&parse(right)),
            KeyOrder::Text => left.cmp(&right),
        });
        orderings
            .find(|ordering| ordering.is_ne())
            .unwrap_or(Ordering::Equal)
    }
}

pub(crate) enum Pair {
    Missing(Row),
    Changed { old: Row, new: Row },
    Added(Row),
}

impl Pair {
    /// Returns the kind of change, a row that has the key, and the old and the new row.
    pub fn get_parts(&self) -> (Change, &Row, Option<&Row>, Option<&Row>) {
        match self {
            Self::Missing(old) => (Change::Missing, old, Some(old), None),
            Self::Changed { old, new } => (Change::Changed, old, Some(old), Some(new)),
            Self::Added(new) => (Change::Added, new, None, Some(new)),
        }
    }
}

struct Side<'a> {
    session: &'a Session,
    /// `None` after the last row.
    stream: Option<Pin<Box<CopyOutStream>>>,
    row: Option<Row>,
    /// Its rows are paired with others, so their keys must be unique.
    is_matched: bool,
}

impl<'a> Side<'a> {
    async fn open(session: &'a Session, query: Option<&str>, is_matched: bool) -> Result<Self> {
        let mut side = Self {
            session,
            stream: None,
            row: None,
            is_matched,
        };
        if let Some(query) = query {
            let prefix = get_trust_prefix(query);
            let stream = session
                .client
                .copy_out(&format!("{prefix}COPY ({query}) TO STDOUT (FORMAT binary)"))
                .await;
            side.stream = Some(Box::pin(session.check_result(stream).await?));
            side.row = side.read_row(COPY_HEADER_BYTES).await?;
        }
        Ok(side)
    }

    /// The server sends one message per row. The first one starts with the header.
    async fn read_row(&mut self, skipped_bytes: usize) -> Result<Option<Row>> {
        while let Some(stream) = &mut self.stream {
            match self
                .session
                .check_result(stream.next().await.transpose())
                .await?
            {
                Some(message)
                    if message
                        .get(skipped_bytes..)
                        .is_some_and(|row| row != COPY_TRAILER) =>
                {
                    return Ok(Some(Row(message.slice(skipped_bytes..))));
                }
                Some(_) => {}
                None => self.stream = None,
            }
        }
        Ok(None)
    }

    /// Returns the current row. A merge of rows that are not strictly ascending would be wrong.
    async fn take_row(&mut self, orders: &[KeyOrder], subject: &str) -> Result<Row> {
        let next = self.read_row(0).await?;
        let row = std::mem::replace(&mut self.row, next).expect("the caller has seen a row");
        if self.is_matched
            && self
                .row
                .as_ref()
                .is_some_and(|next| row.compare_keys(next, orders).is_ge())
        {
            let (branch, key) = (&self.session.branch, &row.list_values()[..orders.len()]);
            let key: Vec<&str> = key.iter().map(|value| value.unwrap_or("NULL")).collect();
            return Err(refuse_request(format!(
                "in branch {branch:?}, the key of {subject} is not unique or not sorted at {key:?}"
            )));
        }
        Ok(row)
    }
}

pub(crate) struct Merge<'a> {
    old: Side<'a>,
    new: Side<'a>,
    orders: &'a [KeyOrder],
    /// Further fields do not make two rows differ.
    compared_field_count: usize,
    subject: &'a str,
    pub equal_row_count: u64,
}

impl<'a> Merge<'a> {
    /// A side without a query has no rows. `subject` names the rows in messages.
    pub async fn open(
        [(old, old_query), (new, new_query)]: [(&'a Session, Option<&str>); 2],
        orders: &'a [KeyOrder],
        compared_field_count: usize,
        subject: &'a str,
    ) -> Result<Self> {
        let (old, new) = tokio::try_join!(
            Side::open(old, old_query, true),
            Side::open(new, new_query, old_query.is_some())
        )?;
        Ok(Self {
            old,
            new,
            orders,
            compared_field_count,
            subject,
            equal_row_count: 0,
        })
    }

    /// Returns the next difference in key order.
    pub async fn read_pair(&mut self) -> Result<Option<Pair>> {
        let (orders, subject) = (self.orders, self.subject);
        loop {
            let ordering = match (&self.old.row, &self.new.row) {
                (None, None) => return Ok(None),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (Some(old), Some(new)) => old.compare_keys(new, orders),
            };
            return Ok(Some(match ordering {
                Ordering::Less => Pair::Missing(self.old.take_row(orders, subject).await?),
                Ordering::Greater => Pair::Added(self.new.take_row(orders, subject).await?),
                Ordering::Equal => {
                    let old = self.old.take_row(orders, subject).await?;
                    let new = self.new.take_row(orders, subject).await?;
                    let count = self.compared_field_count;
                    if old
                        .iter_fields()
                        .take(count)
                        .eq(new.iter_fields().take(count))
                    {
                        self.equal_row_count += 1;
                        continue;
                    }
                    Pair::Changed { old, new }
                }
            }));
        }
    }
}
