//! PostgreSQL's data directory as versioned keys in the layers.
//!
//! An [`Ingester`] translates a branch's WAL into versions, including those that the WAL only
//! implies. A [`BranchReader`] answers from them at any record boundary. [`key`] lists what is
//! stored; a key without a version has the value that it has in the [`TemplateState`].

mod boot;
mod changes;
mod checkpoint;
mod commit_index;
mod cursor;
mod databases;
mod directory;
mod error;
#[cfg(test)]
mod format_tests;
mod heap;
mod hint_bits;
mod history;
mod ingester;
pub mod key;
mod materializer;
mod prefetch;
mod reader;
mod rebuild;
mod record_index;
mod records;
mod running_state;
mod slot_table;
mod slru;
mod template;
mod transaction_buckets;
mod translator;

pub use changes::LogSource;
pub use checkpoint::build_restart_checkpoint;
pub use error::{Error, Result};
pub use hint_bits::{is_heap_page, set_hint_bits};
pub use history::PageSource;
pub use ingester::Ingester;
pub use materializer::PostgresMaterializer;
pub use reader::BranchReader;
pub use rebuild::RebuildIngester;
pub use slru::TransactionStatus;
pub use template::TemplateState;
