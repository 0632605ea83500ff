//! The SQL of an undo's transaction. Each function maps tables and constraints to text.

pub mod actions;
pub mod apply;
pub mod constraints;
pub mod counts;
pub mod direct_updates;
pub mod foreign_keys;
pub mod large_objects;
pub mod stage;
pub mod tracing;
pub mod wide_tables;
