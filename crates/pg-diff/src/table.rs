//! A table's columns in both branches, and the queries that read its rows in key order.

use crate::merge::{KeyOrder, Row, format_text_order};
use crate::{Branches, Comparison};
use pg_session::Session;
use serde::Deserialize;
use std::collections::HashMap;
use types::RelationId;
use undo_facts::catalog::list_columns;
use undo_facts::names::report_missing_table;
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::refusals::refuse_request;
use undo_plan::sql::join_list;

#[derive(Clone, Copy, PartialEq)]
pub enum Side {
    Old,
    New,
}

/// A table or a partition that has rows of its own.
#[derive(Clone, Deserialize)]
pub(crate) struct Leaf {
    pub oid: u32,
    pub name: String,
    pub is_logged: bool,
    pub file: RelationId,
    pub block_count: u32,
    /// By column name: its `attnum`, and its value in rows that are older than the column.
    pub column_layouts: HashMap<String, String>,
    pub partition_constraint: String,
}

#[derive(Clone, Deserialize)]
pub(crate) struct Table {
    pub oid: u32,
    /// With its schema, and quoted for SQL.
    pub name: String,
    pub is_partitioned: bool,
    key_names: Vec<String>,
    /// Quoted for SQL.
    pub column_names: Vec<String>,
    /// At every level.
    pub partition_names: Vec<String>,
    /// It has a virtual column, or values such as `regclass` whose text is another object's name.
    pub has_catalog_dependent_text: bool,
    /// The types such as `regclass` that its values contain.
    pub reference_types: Vec<String>,
    pub leaves: Vec<Leaf>,
}

pub(crate) struct ColumnPair {
    pub old: Column,
    /// `None` if the new branch lacks the column.
    pub new: Option<Column>,
    /// In a script, the expression that replaces the text of the old row `t` if a referenced object was renamed.
    pub renamed_text: Option<String>,
    /// A difference in it does not count.
    pub is_masked: bool,
}

pub(crate) struct TablePair {
    pub old: Table,
    /// `None` if the new branch lacks the table.
    pub new: Option<Table>,
    /// The compared columns: the old table's primary key, and then its other columns.
    pub columns: Vec<ColumnPair>,
    pub key_orders: Vec<KeyOrder>,
    /// It is an inheritance child only in the new branch. `old` is then a copy of `new`, without rows.
    pub is_added: bool,
    /// For the old row `t`: each is a column's index if its value changes on its way through text, or else NULL.
    pub lossy_text_checks: Vec<String>,
    /// For the row `t` of the old and of the new branch: the request's condition.
    pub conditions: [String; 2],
}

/// A row of `TablePair::select_sorted_rows`.
pub(crate) struct ParsedRow<'a> {
    pub values: Vec<Option<&'a str>>,
    /// `ctid` and `xmin`.
    pub header: [Option<&'a str>; 2],
    /// The name of the leaf that stores it.
    pub leaf: &'a str,
    /// The results of `TablePair::lossy_text_checks`.
    pub lossy_indexes: Vec<usize>,
    /// It satisfies the request's condition.
    pub is_match: bool,
}

impl Table {
    pub async fn load(session: &Session, name: &str) -> Result<Option<Self>> {
        Ok(session
            .query_records(include_str!("table.sql"), &[&name])
            .await?
            .pop())
    }

    /// Returns its own OID, and those of its leaves.
    pub fn list_oids(&self) -> Vec<u32> {
        Vec::from_iter(self.leaves.iter().map(|leaf| leaf.oid).chain([self.oid]))
    }

    /// What follows `FROM`.
    pub fn format_source(&self) -> String {
        let only = if self.is_partitioned { "" } else { "ONLY " };
        format!("{only}{}", self.name)
    }
}

impl ColumnPair {
    pub fn get_column(&self, side: Side) -> Option<&Column> {
        match side {
            Side::Old => Some(&self.old),
            Side::New => self.new.as_ref(),
        }
    }

    /// Its value in the row `t`. A missing column reads as NULL.
    pub fn format_text(&self, side: Side) -> String {
        if let (Side::Old, Some(text)) = (side, &self.renamed_text) {
            return text.clone();
        }
        let column = self.get_column(side);
        let value = column.map_or("NULL".to_owned(), |column| {
            format!("t.{}", column.quoted_name)
        });
        format!("{value}::text COLLATE \"C\"")
    }

    /// An expression for the row `t` that is cheaper than its text, and whose hash tells the same values
    /// apart. The hash of a 64-bit value uses only the XOR of its halves, so those are hashed as bytes.
    pub fn format_hash_input(&self, side: Side) -> Option<String> {
        let has_same_type = |new: &&Column| new.base_type == self.old.base_type;
        let type_name = &*self.new.as_ref().filter(has_same_type)?.base_type;
        let value = format!("t.{}::{type_name}", self.get_column(side)?.quoted_name);
        let function = match type_name.trim_end_matches("[]") {
            "boolean" | "smallint" | "integer" | "date" | "uuid" | "bytea" => "",
            "bigint" => "int8send",
            "timestamp with time zone" => "timestamptz_send",
            "timestamp without time zone" => "timestamp_send",
            _ => return None,
        };
        // The hash of an array ignores its dimensions.
        let is_array = type_name.ends_with("[]");
        Some(format!(
            "{}({value})",
            if is_array { "array_send" } else { function }
        ))
    }

    /// A text that is equal for equal keys.
    fn format_key_text(&self, side: Side) -> String {
        let are_both =
            |is_match: fn(&Column) -> bool| is_match(&self.old) && self.new.iter().all(is_match);
        let name = &self.get_column(side).unwrap_or(&self.old).quoted_name;
        if are_both(Column::is_numeric) {
            format!("trim_scale(t.{name})::text COLLATE \"C\"")
        } else if are_both(|column| column.base_type.ends_with(".citext")) {
            format!("lower(t.{name}::text COLLATE \"default\") COLLATE \"C\"")
        } else {
            self.format_text(side)
        }
    }
}

/// Returns the highest `attnum` of the table where the branches diverged, or `None` if it did not exist.
/// Later tables and columns of the two branches can have equal numbers by chance.
pub(crate) async fn count_shared_columns(
    comparison: &Comparison<impl Branches>,
    table_oid: u32,
) -> Result<Option<i16>> {
    let Some(session) = comparison.get_ancestor_session().await? else {
        return Ok(None);
    };
    let query = "SELECT relnatts FROM pg_catalog.pg_class WHERE oid = $1";
    Ok(session.query_values(query, &[&table_oid]).await?.pop())
}

/// Matches a renamed column by its number, and any other by its name.
pub(crate) async fn match_columns(
    comparison: &Comparison<impl Branches>,
    old: &Table,
    new: Option<&Table>,
) -> Result<Vec<ColumnPair>> {
    let new_oid = new.map_or(0, |new| new.oid);
    let (old_columns, mut new_columns) = tokio::try_join!(
        list_columns(&comparison.old, old.oid),
        list_columns(&comparison.new, new_oid)
    )?;
    let has_other_name = |old: &Column| {
        new_columns
            .iter()
            .any(|new| new.number == old.number && new.name != old.name)
    };
    let mut shared_count = None;
    if old.oid == new_oid && old_columns.iter().any(has_other_name) {
        shared_count = count_shared_columns(comparison, old.oid).await?;
    }
    let mut pairs = Vec::new();
    for old in old_columns {
        let is_shared =
            |new: &mut Column| new.number == old.number && Some(old.number) <= shared_count;
        let new = new_columns.extract_if(.., is_shared).next();
        pairs.push(ColumnPair {
            old,
            new,
            renamed_text: None,
            is_masked: false,
        });
    }
    for pair in pairs.iter_mut().filter(|pair| pair.new.is_none()) {
        pair.new = new_columns
            .extract_if(.., |new| new.name == pair.old.name)
            .next();
    }
    Ok(pairs)
}

/// Returns the name in the new branch of the old branch's table `name`, which may have been renamed.
pub(crate) async fn find_new_name(
    comparison: &Comparison<impl Branches>,
    name: &str,
) -> Result<String> {
    let oid: u32 = comparison
        .old
        .query_values("SELECT $1::text::regclass::oid", &[&name])
        .await?[0];
    let query = "SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid = $1 AND to_regclass($2) IS NULL";
    match comparison
        .new
        .query_values(query, &[&oid, &name])
        .await?
        .pop()
    {
        Some(new_name) if count_shared_columns(comparison, oid).await?.is_some() => Ok(new_name),
        _ => Ok(name.to_owned()),
    }
}

impl TablePair {
    pub async fn load(
        comparison: &Comparison<impl Branches>,
        name: &str,
        new_name: &str,
    ) -> Result<Self> {
        let (old, new) = tokio::try_join!(
            Table::load(&comparison.old, name),
            Table::load(&comparison.new, new_name)
        )?;
        let old = old.ok_or_else(|| report_missing_table(&comparison.old, name))?;
        let columns = match_columns(comparison, &old, new.as_ref()).await?;
        Self::match_keys(&comparison.new.branch, old, new, columns)
    }

    /// Loads the table `name`, which inherits from this one only in the new branch.
    pub async fn load_added_child(&self, session: &Session, name: &str) -> Result<Self> {
        let child = Table::load(session, name).await?;
        let mut child = child.ok_or_else(|| report_missing_table(session, name))?;
        if child.key_names.is_empty() {
            let keys = self.columns[..self.key_orders.len()].iter();
            child.key_names = keys
                .filter_map(|pair| Some(pair.new.as_ref()?.name.clone()))
                .collect();
        }
        let columns = list_columns(session, child.oid).await?.into_iter();
        let pairs = columns.map(|column| ColumnPair {
            old: column.clone(),
            new: Some(column),
            renamed_text: None,
            is_masked: false,
        });
        Ok(Self {
            is_added: true,
            ..Self::match_keys(&session.branch, child.clone(), Some(child), pairs.collect())?
        })
    }

    fn match_keys(
        new_branch: &str,
        old: Table,
        new: Option<Table>,
        mut columns: Vec<ColumnPair>,
    ) -> Result<Self> {
        let name = &old.name;
        if old.key_names.is_empty() {
            return Err(refuse_request(format!(
                "{name} has no primary key, so its rows cannot be matched; `bunting undo` needs none"
            )));
        }
        columns.sort_by_key(|pair| {
            old.key_names
                .iter()
                .position(|key| *key == pair.old.name)
                .unwrap_or(usize::MAX)
        });
        let mut key_orders = Vec::new();
        for pair in &columns[..old.key_names.len()] {
            if new.is_some() && pair.new.is_none() {
                let column = &pair.old.quoted_name;
                return Err(refuse_request(format!(
                    "in branch {new_branch:?}, {name} lacks the primary key column {column}"
                )));
            }
            let is_integer = pair.old.is_integer() && pair.new.iter().all(Column::is_integer);
            key_orders.push(if is_integer {
                KeyOrder::Integer
            } else {
                KeyOrder::Text
            });
        }
        Ok(Self {
            old,
            new,
            columns,
            key_orders,
            is_added: false,
            lossy_text_checks: Vec::new(),
            conditions: ["true", "true"].map(str::to_owned),
        })
    }

    pub fn list_key_texts(&self, side: Side) -> Vec<String> {
        self.columns[..self.key_orders.len()]
            .iter()
            .map(|pair| pair.format_key_text(side))
            .collect()
    }

    /// `source` follows `FROM`, and has the alias `t`. No sort key matches an index, because an index
    /// scan would read the table in random order.
    pub fn select_sorted_rows(&self, side: Side, source: &str) -> String {
        let keys = self.list_key_texts(side);
        let values = join_list(self.columns.iter().map(|pair| pair.format_text(side)));
        let sort_keys = join_list(keys.iter().zip(&self.key_orders).map(
            |(key, order)| match order {
                KeyOrder::Integer => format!("({key})::int8"),
                KeyOrder::Text => format_text_order(key),
            },
        ));
        let keys = join_list(keys);
        let mut lossy_indexes = "NULL::text".to_owned();
        if side == Side::Old && !self.lossy_text_checks.is_empty() {
            lossy_indexes = format!(
                "array_to_string(ARRAY[{}], ' ')",
                join_list(&self.lossy_text_checks)
            );
        }
        format!(
            "SELECT {keys}, {values}, t.ctid::text, t.xmin::text, t.tableoid::regclass::text, {lossy_indexes}, ({})::text \
             FROM {source} ORDER BY {sort_keys}",
            self.conditions[side as usize]
        )
    }

    pub fn parse_row<'a>(&self, row: &'a Row) -> ParsedRow<'a> {
        let mut values = row.list_values().split_off(self.key_orders.len());
        let extras = values.split_off(self.columns.len());
        ParsedRow {
            values,
            header: [extras[0], extras[1]],
            leaf: extras[2].unwrap_or_default(),
            is_match: extras[4] == Some("true"),
            lossy_indexes: extras[3]
                .unwrap_or_default()
                .split(' ')
                .flat_map(str::parse)
                .collect(),
        }
    }
}
