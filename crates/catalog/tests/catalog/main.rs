//! The catalog on an object store in memory.

mod fixture;
mod passwords;
mod records;
mod restores;
mod updates;
