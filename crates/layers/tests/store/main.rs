//! Tests of the public API on an in-memory object store with injected faults.

mod base_summary;
mod caching;
mod checkpoints;
mod depth;
mod faults;
mod faulty_store;
mod fixture;
mod harness;
mod horizon;
mod integrity;
mod model;
mod neighbors;
mod outage;
mod outdated_manifests;
mod retention;
mod values;
mod verification;
