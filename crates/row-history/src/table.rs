//! A table's definition in one snapshot.

use crate::{Result, report_damage};
use outcomes::ErrorCode;
use page_trace::{datum::Layout, heap};
use pg_session::Session;
use serde::{Deserialize, Deserializer};
use types::RelationId;

/// These fix the text of values and of names.
pub(crate) const SESSION_SETTINGS: &str = "SET search_path = pg_catalog; SET DateStyle = 'ISO, YMD';
    SET IntervalStyle = postgres; SET TimeZone = UTC; SET extra_float_digits = 1; SET bytea_output = hex;
    SET lc_monetary = 'C'; SET standard_conforming_strings = on; SET jit = off";

/// The closest spelling comes first: as in SQL, as stored, and in any letter case. Then `public` does.
const FIND_TABLES: &str = r#"
    SELECT c.oid::int8, c.oid::regclass::text AS name, ARRAY[
        CASE WHEN strpos($1, '"') = 0 AND lower($1) IN (nspname || '.' || relname, relname) THEN 0
            WHEN replace($1, '"', '') IN (nspname || '.' || relname, relname) THEN 1 ELSE 2 END,
        (nspname <> 'public')::int] AS rank
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND nspname <> 'information_schema'
        AND lower(replace($1, '"', '')) IN (
            lower(replace(nspname || '.' || relname, '"', '')), lower(replace(relname, '"', '')))
    ORDER BY rank, name"#;

#[derive(Debug, Deserialize)]
pub struct Column {
    pub number: i16,
    pub name: String,
    pub quoted_name: String,
    pub is_dropped: bool,
    pub layout: Layout,
    /// Of a domain, its base type, whose values have no constraints to run.
    pub type_oid: u32,
    pub type_name: String,
    /// A `COLLATE` clause, or nothing.
    pub collation: String,
    /// Equal values have equal bytes.
    pub has_unique_bytes: bool,
    /// Holds the value of the rows that are older than the column.
    #[serde(deserialize_with = "decode_hex")]
    missing_array: Option<Vec<u8>>,
    /// Of a virtual generated column, which stores NULL.
    pub expression: Option<String>,
}

pub(crate) fn decode_hex<'a, D: Deserializer<'a>>(
    input: D,
) -> std::result::Result<Option<Vec<u8>>, D::Error> {
    let text = Option::<String>::deserialize(input)?;
    text.map(hex::decode)
        .transpose()
        .map_err(serde::de::Error::custom)
}

#[derive(Debug, Deserialize)]
pub struct Toast {
    pub oid: u32,
    pub index_oid: u32,
    pub file_number: u32,
    pub index_file_number: u32,
}

#[derive(Debug, Deserialize)]
pub struct Index {
    pub oid: u32,
    pub file_number: u32,
    pub is_unique: bool,
    pub columns: Vec<IndexColumn>,
}

#[derive(Debug, Deserialize)]
pub struct IndexColumn {
    pub number: i16,
    pub is_descending: bool,
    pub has_nulls_first: bool,
}

/// A table or one of its partitions.
#[derive(Debug, Deserialize)]
pub struct Relation {
    pub oid: u32,
    pub name: String,
    pub database: u32,
    pub is_partitioned: bool,
    is_logged_heap: bool,
    pub file_number: u32,
    pub byte_count: u64,
    pub toast: Option<Toast>,
    /// With the dropped ones, which old tuples still store.
    pub columns: Vec<Column>,
    /// Only valid B-trees that cover every row.
    pub indexes: Vec<Index>,
}

/// The table comes first, and then its partitions.
pub struct Table(Vec<Relation>);

impl Table {
    /// Returns `None` if no table has the name `text`, which may lack its schema and its quotes.
    pub async fn find_by_name(session: &Session, text: &str) -> Result<Option<Self>> {
        #[derive(Deserialize)]
        struct Candidate {
            oid: u32,
            name: String,
            rank: [u8; 2],
        }
        let candidates: Vec<Candidate> =
            session.query_records(FIND_TABLES, &[&text.trim()]).await?;
        match &candidates[..] {
            [] => Ok(None),
            [first, second, ..] if first.rank == second.rank => Err(ErrorCode::InvalidValue
                .with_message(format!(
                    "table {text:?} is ambiguous: it can be {} or {}",
                    first.name, second.name
                ))),
            [first, ..] => Self::find_by_oid(session, first.oid).await,
        }
    }

    pub async fn find_by_oid(session: &Session, oid: u32) -> Result<Option<Self>> {
        let query = include_str!("table.sql");
        let relations: Vec<Relation> = session.query_records(query, &[&i64::from(oid)]).await?;
        if let Some(relation) = relations.iter().find(|it| !it.is_logged_heap) {
            return Err(ErrorCode::InvalidValue.with_message(format!(
                "{} is an unlogged or foreign table, or has another access method than heap, so the log lacks its rows",
                relation.name
            )));
        }
        Ok((!relations.is_empty()).then_some(Self(relations)))
    }

    pub fn get_root(&self) -> &Relation {
        &self.0[0]
    }

    /// Iterates over the relations that store rows.
    pub fn iter_heaps(&self) -> impl Iterator<Item = &Relation> {
        self.0.iter().filter(|it| !it.is_partitioned)
    }

    /// Iterates over the table and its partitions at every level.
    pub fn iter_relations(&self) -> impl Iterator<Item = &Relation> {
        self.0.iter()
    }
}

impl Relation {
    pub fn locate_file(&self, file_number: u32) -> RelationId {
        RelationId {
            database: self.database,
            file_number,
        }
    }

    pub fn iter_live_columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().filter(|it| !it.is_dropped)
    }

    /// A partition has the columns of its table, under other numbers.
    pub(crate) fn find_column_index(&self, name: &str) -> Result<usize> {
        let index = self
            .columns
            .iter()
            .position(|it| !it.is_dropped && it.name == name);
        index.ok_or_else(|| report_damage(&self.name))
    }

    pub(crate) fn list_layouts(&self, column_count: usize) -> Vec<Layout> {
        self.columns[..column_count]
            .iter()
            .map(|it| it.layout)
            .collect()
    }

    /// Returns one value of `tuple` for each of `layouts`, which are those of the first columns.
    pub(crate) fn read_values<'a>(
        &'a self,
        tuple: &'a [u8],
        layouts: &[Layout],
    ) -> Result<Vec<Option<&'a [u8]>>> {
        let values = heap::read_values(tuple, layouts);
        let mut values =
            values.ok_or_else(|| report_damage(format_args!("a row of {}", self.name)))?;
        for column in &self.columns[values.len()..layouts.len()] {
            let array = column.missing_array.as_ref();
            values.push(array.and_then(|array| column.layout.decode_first_element(array)));
        }
        Ok(values)
    }
}

impl Column {
    /// Returns an expression with one row for each element of the `bytea` parameter `number`.
    pub(crate) fn format_unpacking(&self, number: usize) -> String {
        format!(
            "bunting_unpack(${number}, NULL::{} {})",
            self.type_name, self.collation
        )
    }
}
