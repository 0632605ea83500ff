//! What a statement did to tables and their columns.

use serde::{Deserialize, Serialize};

/// A DDL statement, `TRUNCATE` or `VACUUM FULL` that was not rolled back. Those of functions and `DO`
/// blocks count, and those that concern only temporary objects do not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// PostgreSQL's command tag, such as `ALTER TABLE`.
    pub command: String,
    /// Without comments. Present only for the listed commands, and within the limits of size.
    pub text: Option<String>,
    /// `text` has `'?'` for each string constant, because a `USING` expression may hold a key.
    pub is_text_redacted: bool,
    /// In the order of execution. Each partition and each inheriting table has its own.
    pub columns: Vec<ColumnChange>,
    pub replaced_files: Vec<ReplacedFile>,
    /// The session's settings on which a cast can depend, if the statement converted a column.
    pub settings: Vec<(String, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnChange {
    pub table_oid: u32,
    /// The column's `attnum`.
    pub number: i16,
    pub operation: ColumnOperation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnOperation {
    Add {
        column_type: ColumnType,
        first_value: FirstValue,
    },
    /// `ALTER COLUMN ... TYPE`, with or without a rewrite, or `SET EXPRESSION`.
    Convert {
        new_type: ColumnType,
        conversion: Conversion,
    },
    Drop,
}

/// A column's `atttypid` and `atttypmod`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnType {
    pub oid: u32,
    pub modifier: i32,
}

/// What the existing rows got in an added column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FirstValue {
    Null,
    /// The type's output text, with `DateStyle = ISO`, `IntervalStyle = postgres`, exact floats and
    /// qualified names.
    Constant(String),
    /// A rewrite evaluated an expression for each row: a volatile default, an identity, a generated
    /// column, or the default of a domain with constraints.
    Computed,
    /// A constant that is too long or not UTF-8, or the table has no storage of its own.
    Unrecorded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Conversion {
    /// The column's own value went through these explicit casts, innermost first, and then through
    /// the assignment cast to the new type. Empty without `USING`.
    Casts(Vec<ColumnType>),
    /// Any other `USING`.
    Expression,
}

/// A table that got a new file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacedFile {
    pub table_oid: u32,
    pub old_file_number: u32,
    pub new_file_number: u32,
    pub contents: FileContents,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileContents {
    /// `TRUNCATE`. Truncating a file that the same subtransaction created keeps the file's number.
    Empty,
    /// `ALTER TABLE` or `VACUUM FULL` copied the live rows in the order of their positions, because
    /// it ran without synchronized scans.
    OrderedCopy,
    /// `CLUSTER`, or any other order or origin.
    Other,
}
