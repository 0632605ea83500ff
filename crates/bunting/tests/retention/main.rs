//! The archive, compaction and cleanup on a running cluster.
//!
//! With `BUNTING_TEST_FULL_SIZE=1`, as `make test-retention-full` sets it, the tests run at
//! production rates for many minutes, and print the figures of `docs/performance/space.md`.

mod aborted_log;
mod archive;
mod backup;
mod backup_lag;
mod backup_losses;
mod backup_rates;
mod backup_sources;
mod branch_points;
mod clock;
mod damage;
mod deletion;
mod depth;
mod disasters;
mod journal_erasure;
mod latent_damage;
mod log_memory;
mod outage;
mod outage_budgets;
mod outdated_records;
mod page_memory;
mod promotion;
mod purge;
mod races;
mod recovered_changes;
mod reingest;
mod scrub;
mod settings;
mod slots;
mod space;
mod spill_files;
mod support;
mod verification;
mod wrong_store;
