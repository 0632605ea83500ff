//! The reversal of DDL.

use super::{Options, Step};
use crate::{Result, Session};

/// The statements that surround the reversal of one step's rows.
#[derive(Default)]
pub struct SchemaReversal {
    pub before_rows: Vec<String>,
    pub after_rows: Vec<String>,
    /// Created empty by `before_rows`. The row engine fills them.
    pub recreated_tables: Vec<RecreatedTable>,
    /// Added without a default by `before_rows`. The row engine fills them.
    pub recreated_columns: Vec<RecreatedColumn>,
}

pub struct RecreatedTable {
    /// Its OID before the step.
    pub oid: u32,
    /// With its schema, and quoted for SQL.
    pub name: String,
}

pub struct RecreatedColumn {
    pub table_oid: u32,
    /// Its `attnum` before the step.
    pub number: i16,
    /// Not quoted.
    pub name: String,
}

pub async fn plan_reversal(
    _before: &Session,
    _after: &Session,
    _step: &Step,
    _options: &Options,
) -> Result<SchemaReversal> {
    Ok(SchemaReversal::default())
}
