//! What a backend knew about a transaction and PostgreSQL's own records omit: its session, its
//! schema changes and the writes of its triggers. No I/O.
//!
//! The shim writes one [`Record`] directly before each commit record, as an `XLOG_NOOP` record with
//! the transaction's ID. `docs/formats/provenance.md` has the encoding.
//!
//! **Invariants:** SQL cannot write such a record. A record holds no DML text, parameter, password or
//! client address, because branches inherit the log.

mod bookkeeping;
mod record;
mod statement;
mod text;

pub use bookkeeping::{TableName, classify_table_name, has_bookkeeping_columns};
pub use record::*;
pub use statement::*;
pub use text::{Constants, clean_statement_text};
