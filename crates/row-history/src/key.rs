//! The key's values, and their order relative to stored ones. PostgreSQL compares all but integers.

use crate::table::{Column, Relation, decode_hex};
use crate::{Result, report_damage};
use bytes::Bytes;
use outcomes::ErrorCode;
use page_trace::datum::{Layout, Storage};
use parking_lot::Mutex;
use pg_session::Session;
use serde::Deserialize;
use std::{cmp::Ordering, collections::HashMap};

/// `int8`, `int2` and `int4`.
const INTEGER_TYPE_OIDS: [u32; 3] = [20, 21, 23];
const VALUES_PER_QUERY: usize = 20_000;

pub enum Comparator<'a> {
    Integer(i64),
    Oid(u32),
    Query {
        session: &'a Session,
        column: &'a Column,
        literal: &'a str,
        results: &'a Mutex<HashMap<Vec<u8>, Ordering>>,
    },
}

fn decode_integer(datum: &[u8]) -> i64 {
    let mut bytes = [0; 8];
    for (target, source) in bytes.iter_mut().rev().zip(datum.iter().rev()) {
        *target = *source;
    }
    i64::from_le_bytes(bytes) >> (8 * 8_usize.saturating_sub(datum.len().max(1)))
}

impl Comparator<'_> {
    /// Returns the order of each of `datums` relative to the key's value.
    pub async fn compare_datums(&self, datums: &[&[u8]]) -> Result<Vec<Ordering>> {
        #[derive(Deserialize)]
        struct Row {
            sign: i32,
        }
        let (session, column, literal, results) = match *self {
            Self::Integer(key) => {
                return Ok(datums
                    .iter()
                    .map(|it| decode_integer(it).cmp(&key))
                    .collect());
            }
            Self::Oid(key) => {
                return Ok(datums
                    .iter()
                    .map(|it| (decode_integer(it) as u32).cmp(&key))
                    .collect());
            }
            Self::Query {
                session,
                column,
                literal,
                results,
            } => (session, column, literal, results),
        };
        let mut unknown = datums.to_vec();
        unknown.retain(|datum| !results.lock().contains_key(*datum));
        unknown.sort_unstable();
        unknown.dedup();
        let is_external =
            |it: &&[u8]| matches!(column.layout.read_storage(it), Some(Storage::External(_)));
        if unknown.iter().any(is_external) {
            return Err(ErrorCode::LimitExceeded.with_message(format!(
                "column {} has values in its TOAST table, which cannot be a key; use a shorter column",
                column.quoted_name
            )));
        }
        // This function uses the type's default operator class, whatever schema its operators are in.
        let query = format!(
            "SELECT btrecordcmp(ROW(value), ROW({literal}::{} {})) AS sign FROM (SELECT {} AS value) t",
            column.type_name,
            column.collation,
            column.format_unpacking(1)
        );
        for chunk in unknown.chunks(VALUES_PER_QUERY) {
            let values = Vec::from_iter(chunk.iter().copied().map(Some));
            let array = column.layout.encode_array(column.type_oid, &values);
            let rows: Vec<Row> = session.query_records(&query, &[&array]).await?;
            let orders = rows.iter().map(|row| row.sign.cmp(&0));
            results
                .lock()
                .extend(chunk.iter().map(|it| it.to_vec()).zip(orders));
        }
        let results = results.lock();
        let orders: Option<_> = datums.iter().map(|it| results.get(*it).copied()).collect();
        orders.ok_or_else(|| report_damage("a comparison's result"))
    }
}

pub struct KeyColumn {
    /// In the table itself.
    pub column_index: usize,
    pub literal: String,
    /// The type's output, which has the same value under any settings.
    pub canonical_literal: String,
    /// The bytes of every equal value without its header, if they are always the same.
    pub unique_bytes: Option<Bytes>,
    results: Mutex<HashMap<Vec<u8>, Ordering>>,
}

impl KeyColumn {
    /// Fails if `text` is no value of the column's type.
    pub async fn parse(
        session: &Session,
        table: &Relation,
        column_index: usize,
        text: &str,
    ) -> Result<Self> {
        #[derive(Deserialize)]
        struct Row {
            #[serde(deserialize_with = "decode_hex")]
            array: Option<Vec<u8>>,
            text: String,
        }
        let column = &table.columns[column_index];
        let refuse_key = |reason: &str| {
            let message = format!("invalid key {}={text:?}: {reason}", column.quoted_name);
            ErrorCode::InvalidValue.with_message(message)
        };
        if column.expression.is_some() {
            return Err(refuse_key("the column is virtual, so no row stores it"));
        }
        let quote_text = |text: &str| format!("'{}'", text.replace('\'', "''"));
        let literal = quote_text(text);
        let value = format!("{literal}::{} {}", column.type_name, column.collation);
        let query = format!(
            "SELECT encode(bunting_pack(ARRAY[{value}]), 'hex') AS array, format('%s', {value}) AS text, btrecordcmp(ROW({value}), ROW({value}))"
        );
        let rows: Vec<Row> =
            session
                .query_records(&query, &[])
                .await
                .map_err(|error| match error.code {
                    // The message starts with the snapshot's name.
                    ErrorCode::InvalidValue => {
                        refuse_key(error.message.split_once(": ").map_or("", |it| it.1))
                    }
                    _ => error,
                })?;
        let array = rows.first().and_then(|row| row.array.as_ref());
        let datum = array.and_then(|array| column.layout.decode_first_element(array));
        let unique_bytes = match datum.and_then(|datum| column.layout.read_storage(datum)) {
            Some(Storage::Plain(bytes)) if column.has_unique_bytes => {
                Some(Bytes::copy_from_slice(bytes))
            }
            _ => None,
        };
        Ok(Self {
            column_index,
            literal,
            canonical_literal: quote_text(rows.first().map_or(text, |row| &row.text)),
            unique_bytes,
            results: Mutex::default(),
        })
    }

    pub fn get_comparator<'a>(
        &'a self,
        session: &'a Session,
        table: &'a Relation,
    ) -> Comparator<'a> {
        let column = &table.columns[self.column_index];
        match &self.unique_bytes {
            Some(bytes) if INTEGER_TYPE_OIDS.contains(&column.type_oid) => {
                Comparator::Integer(decode_integer(bytes))
            }
            _ => Comparator::Query {
                session,
                column,
                literal: &self.literal,
                results: &self.results,
            },
        }
    }
}

/// One column by which stored tuples are compared with the key.
pub struct SortColumn<'a> {
    pub layout: Layout,
    pub comparator: Comparator<'a>,
    pub is_descending: bool,
    pub has_nulls_first: bool,
}

/// Returns the order of each of `rows` relative to the key. A row that lacks a column is below the key.
pub async fn compare_rows(
    columns: &[SortColumn<'_>],
    rows: &[Vec<Option<&[u8]>>],
) -> Result<Vec<Ordering>> {
    let mut orders = vec![Ordering::Equal; rows.len()];
    for (column_index, column) in columns.iter().enumerate() {
        let (mut indexes, mut datums) = (Vec::new(), Vec::new());
        for (index, row) in rows.iter().enumerate() {
            match row.get(column_index) {
                _ if orders[index].is_ne() => {}
                Some(Some(datum)) => {
                    indexes.push(index);
                    datums.push(*datum);
                }
                Some(None) if !column.has_nulls_first => orders[index] = Ordering::Greater,
                Some(None) | None => orders[index] = Ordering::Less,
            }
        }
        for (index, order) in indexes
            .into_iter()
            .zip(column.comparator.compare_datums(&datums).await?)
        {
            orders[index] = if column.is_descending {
                order.reverse()
            } else {
                order
            };
        }
    }
    Ok(orders)
}

/// Returns the index of the column `name`: as stored, without its quotes, or in any letter case.
pub fn find_named_column(table: &Relation, name: &str) -> Result<usize> {
    let name = name.trim();
    let list_matches = |is_match: &dyn Fn(&Column) -> bool| {
        Vec::from_iter(table.iter_live_columns().filter(|it| is_match(it)))
    };
    let mut matches = list_matches(&|it| it.name == name || it.name == name.trim_matches('"'));
    if matches.is_empty() {
        matches = list_matches(&|it| it.name.to_lowercase() == name.to_lowercase());
    }
    let [column] = matches[..] else {
        let names = Vec::from_iter(table.iter_live_columns().map(|it| &*it.quoted_name));
        return Err(ErrorCode::NotFound.with_message(format!(
            "table {} has no column {name:?}; it has {}",
            table.name,
            names.join(", ")
        )));
    };
    table.find_column_index(&column.name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_nulls_descending_columns_and_truncated_pivots() {
        let build_column = |key, is_descending| SortColumn {
            layout: Layout::INTEGER,
            comparator: Comparator::Integer(key),
            is_descending,
            has_nulls_first: is_descending,
        };
        let columns = [build_column(-1, false), build_column(5, true)];
        let [minus_two, minus_one, five, six] = [-2_i32, -1, 5, 6].map(i32::to_le_bytes);
        let (rows, expected): (Vec<Vec<Option<&[u8]>>>, Vec<_>) = [
            (vec![Some(&minus_two[..]), None], Ordering::Less),
            (vec![Some(&minus_one)], Ordering::Less),
            (vec![Some(&minus_one), None], Ordering::Less),
            (vec![Some(&minus_one), Some(&six)], Ordering::Less),
            (vec![Some(&minus_one), Some(&five)], Ordering::Equal),
            (vec![Some(&five)], Ordering::Greater),
            (vec![None], Ordering::Greater),
        ]
        .into_iter()
        .unzip();
        let actual = futures::FutureExt::now_or_never(compare_rows(&columns, &rows));
        assert_eq!(actual, Some(Ok(expected)));
    }
}
