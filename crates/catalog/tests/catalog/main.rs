//! The catalog on an object store in memory.

mod fixture;
mod records;
mod updates;
