//! Keeps an imported database equal to its source, and switches the writers from one to the other.
//!
//! It runs on the user's machine, reads a `pgoutput` slot, and applies the net effect of many transactions at
//! a time. Every call blocks.
//!
//! **Invariant:** the target holds exactly the source's transactions that commit before the position in its
//! progress row, and the source learns of a position only after that row has committed.

mod applier;
mod changes;
mod comparison;
mod connection;
mod copied_once;
mod cut_over;
mod deadline;
mod library;
pub mod messages;
mod progress;
mod sequences;
mod source;
mod source_sessions;
mod statements;
mod stream;
mod superuser_guard;
mod tables;
mod views;
mod write_guard;

pub use applier::follow_source;
pub use connection::Endpoint;
pub use cut_over::{CutOver, abandon_import, cut_over};
pub use progress::has_progress;
pub use sequences::format_sequence_resumption_script;
pub use source::{Preparation, check_source, remove_source_objects};

use std::{
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

/// With 16 hexadecimal digits, the name of each object that an import creates in its source.
pub const NAME_PREFIX: &str = "bunting_import_";

/// Returns whether `text` names an object of any import.
pub fn contains_import_name(text: &str) -> bool {
    let mut suffixes = text.split(NAME_PREFIX).skip(1);
    suffixes.any(|suffix| suffix.bytes().take_while(u8::is_ascii_hexdigit).count() == 16)
}

/// Prints the position of the current transaction's snapshot, for [`Preparation::install_progress`].
pub const READ_SNAPSHOT_POSITION: &str = "SELECT pg_catalog.concat_ws(' ', pg_catalog.pg_current_snapshot(), pg_catalog.pg_current_wal_insert_lsn())";

/// Returns the output of `pg_dump --schema-only` without the schemas of imports. It must end once
/// [`Import::check_cancellation`] fails.
pub type DumpSchema = dyn Fn(&Import) -> anyhow::Result<String> + Send + Sync;

pub struct Import {
    /// The name of the source's slot, publication, schema and triggers. It needs no quotes.
    pub name: String,
    pub source: Endpoint,
    pub dump_schema: Box<DumpSchema>,
    pub report_progress: Box<dyn Fn(&str) + Send + Sync>,
    pub is_cancelled: AtomicBool,
    /// Set while a cut-over has stopped the source's writes.
    pub write_stop_deadline: Mutex<Option<Instant>>,
}

/// A database of a branch.
#[derive(Clone)]
pub struct Target {
    pub endpoint: Endpoint,
    pub branch_id: String,
}

impl Import {
    pub fn check_cancellation(&self) -> anyhow::Result<()> {
        anyhow::ensure!(!self.is_cancelled.load(Relaxed), "interrupted");
        let deadline = *self.write_stop_deadline.lock().expect("no holder panics");
        anyhow::ensure!(
            deadline.is_none_or(|deadline| Instant::now() < deadline),
            "the write stop has exceeded its time limit, because a lock was held or a server was slow; repeat --cut-over"
        );
        Ok(())
    }

    fn set_deadline(&self, deadline: Option<Instant>) {
        *self.write_stop_deadline.lock().expect("no holder panics") = deadline;
    }

    /// Repeats `attempt` until it returns a value.
    fn poll_until<T>(
        &self,
        mut attempt: impl FnMut() -> anyhow::Result<Option<T>>,
    ) -> anyhow::Result<T> {
        let mut delay = std::time::Duration::from_millis(2);
        loop {
            if let Some(value) = attempt()? {
                return Ok(value);
            }
            self.check_cancellation()?;
            std::thread::sleep(delay);
            delay = (delay * 2).min(std::time::Duration::from_millis(100));
        }
    }
}
