//! The catalog on an object store in memory.

mod fixture;
mod format_versions;
mod holds;
mod passwords;
mod records;
mod recovery;
mod requests;
mod resets;
mod restores;
mod undo_commits;
mod updates;
mod upgrades;
