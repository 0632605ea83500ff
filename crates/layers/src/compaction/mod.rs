//! Planning which runs to write, and writing them.

mod images;
mod pipeline;
pub(crate) mod plan;
#[cfg(test)]
mod plan_tests;

pub(crate) use images::Retention;
pub(crate) use pipeline::{Input, Rewrite, RunKind, verify_run};
