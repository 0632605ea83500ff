//! Planning which runs to write, and writing them.

mod images;
mod pipeline;
pub(crate) mod plan;

pub(crate) use images::Retention;
pub(crate) use pipeline::{Input, Rewrite, RunKind, verify_run};
