//! The catalog rows that a step changed, and the order of the statements that reverse them.

pub mod changes;
pub mod creation;
pub mod deferred;
pub mod entries;
mod rebuilds;
