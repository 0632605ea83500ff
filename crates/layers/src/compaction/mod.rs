//! Planning which runs to write, and writing them.

mod batches;
mod checkpoint;
mod images;
mod pipeline;
pub(crate) mod plan;
#[cfg(test)]
mod plan_tests;
#[cfg(test)]
mod steady_state_tests;
mod verification;

pub(crate) use batches::{check_digest, compute_batch_digests, map_batches};
pub(crate) use checkpoint::{JobCheckpoint, JobKey};
pub(crate) use images::{Retention, SMALL_VALUE_BYTES_MAX, is_base_read_amortized};
pub(crate) use pipeline::{Input, Rewrite, RewriteJob, RunKind, WriteProgress};
pub(crate) use verification::{VerifiedPrefix, verify_part, verify_run};
