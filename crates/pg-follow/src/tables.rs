//! The source's tables, as they were when the import began.

use crate::{connection::Connection, messages::RelationColumn};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Has no quotes.
    pub name: String,
    pub type_oid: u32,
    pub type_modifier: i32,
    pub type_name: String,
    /// The equality of the key's index, if the column is part of the key.
    pub key_operator: Option<String>,
}

/// Why a table cannot be followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    ForeignOwner,
    Unlogged,
    NoIdentity,
    GeneratedIdentity,
    ReplicaTrigger,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// The OID in the source.
    pub id: u32,
    /// Qualified and quoted.
    pub name: String,
    pub is_partitioned: bool,
    /// Without the generated ones.
    pub columns: Vec<Column>,
    /// An `UPDATE` cannot assign one of the columns outside the key.
    pub has_fixed_column: bool,
    /// It has a unique or an exclusion constraint besides the key.
    pub has_second_key: bool,
    pub obstacle: Option<Obstacle>,
}

impl Column {
    pub fn quote_name(&self) -> String {
        format!("\"{}\"", self.name.replace('"', "\"\""))
    }
}

impl Table {
    pub fn is_published(&self) -> bool {
        !self.is_partitioned && self.obstacle.is_none()
    }

    /// Iterates over the key's columns and their indexes. Without any, a row is identified by all its values.
    pub fn iter_key(&self) -> impl Iterator<Item = (usize, &Column)> {
        let columns = self.columns.iter().enumerate();
        columns.filter(|(_, column)| column.key_operator.is_some())
    }

    /// Returns whether the stream's rows have this table's columns, and identify a row by the same ones.
    pub fn matches_relation(&self, columns: &[RelationColumn]) -> bool {
        let has_key = self.iter_key().next().is_some();
        let matches_column = |(own, sent): (&Column, &RelationColumn)| {
            (own.name.as_bytes(), own.type_oid, own.type_modifier)
                == (&sent.name, sent.type_oid, sent.type_modifier)
                && (sent.is_identity || has_key && own.key_operator.is_none())
        };
        self.columns.len() == columns.len() && self.columns.iter().zip(columns).all(matches_column)
    }
}

pub fn list_tables(source: &Connection) -> anyhow::Result<Vec<Table>> {
    source.query_json(include_str!("tables.sql"))
}
