//! What an undo does, decided without I/O: the steps of its commits, their net row changes, the reversible schema
//! changes, and the statements that find conflicts and write rows.
//!
//! `undo-facts` reads the input of these functions, and `undo-executor` runs their output.

pub mod cascades;
pub mod catalog;
pub mod changes;
pub mod column_history;
pub mod copy_order;
pub mod definitions;
pub mod deparsed_sql;
pub mod interleaving;
pub mod ledger;
pub mod net;
pub mod options;
pub mod positions;
pub mod references;
pub mod refusals;
pub mod rewrites;
pub mod sql;
pub mod statements;
pub mod steps;
pub mod target;
pub mod transaction_ids;

use outcomes::OperationError;

pub type Result<T> = std::result::Result<T, OperationError>;
