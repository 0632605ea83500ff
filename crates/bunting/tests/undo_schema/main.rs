//! `bunting undo` apart from its row engine: DDL, the service role, and failures during an apply.

mod crashes;
mod definitions;
mod earlier_release;
mod idempotency;
mod known_issues;
mod limits;
mod paused_worker;
mod restorations;
mod retention;
mod service_role;
mod version_18;

use test_cluster::undo::{run_target_commits, run_transactions, run_undo};
