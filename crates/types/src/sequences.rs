//! What a range of the log says about sequences.

use crate::RelationId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Row versions of the catalogs, including uncommitted and deleted ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SequenceCatalog {
    /// The OID and a name of each database.
    pub databases: BTreeSet<(u32, String)>,
    pub sequences: BTreeSet<SequenceVersion>,
    /// The files of the catalogs that no relation map names.
    #[serde(default)]
    pub catalog_files: BTreeSet<(NameCatalog, RelationId)>,
    /// The OIDs of the database and of each sequence that has an unlogged version.
    #[serde(default)]
    pub unlogged_sequences: BTreeSet<(u32, u32)>,
}

/// A catalog that leads from a sequence to the names of its column and its schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NameCatalog {
    /// The rows of `pg_depend` that give a relation its owning column.
    Dependency,
    Class,
    Attribute,
    Namespace,
}

/// A row version of a `NameCatalog`. A field that the catalog lacks is zero or empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameVersion {
    pub database: u32,
    /// Of the object, or of a column's table.
    pub oid: u32,
    /// A dependency's table, or a relation's schema.
    pub parent_oid: u32,
    pub column_number: i16,
    pub name: String,
}

/// A version of a sequence's row in `pg_class`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SequenceVersion {
    pub file: RelationId,
    pub oid: u32,
    pub schema_oid: u32,
    /// Neither qualified nor quoted.
    pub name: String,
}

/// The logged values of one sequence file that its later states do not imply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceExtrema {
    /// The highest value from which the file moved down.
    pub maximum: Option<i64>,
    /// The lowest value from which the file moved up.
    pub minimum: Option<i64>,
    /// `None` if the last state is not `is_called`.
    pub last: Option<i64>,
}

impl SequenceExtrema {
    /// `value` is the `last_value` of the next state, if that `is_called`.
    pub fn add_state(&mut self, value: Option<i64>) {
        if let Some(last) = std::mem::replace(&mut self.last, value) {
            self.add_extrema(Self {
                maximum: value.is_none_or(|value| value < last).then_some(last),
                minimum: value.is_none_or(|value| value > last).then_some(last),
                last: None,
            });
        }
    }

    /// `later` covers the range of the log that follows that of `self`.
    pub fn add_extrema(&mut self, later: Self) {
        self.maximum = self.maximum.max(later.maximum);
        self.minimum = self.minimum.into_iter().chain(later.minimum).min();
        self.last = later.last.or(self.last);
    }
}
