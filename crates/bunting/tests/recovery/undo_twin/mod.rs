//! A property test of `bunting undo` over generated schemas, mistakes and later writes.
//!
//! An oracle decides which rows conflict. A twin branch gets only the other commits' row changes
//! and those of the skipped rows, and must equal the branch after the undo.
//!
//! Each case has its own seed. `BUNTING_TEST_SEED` is the first, and `BUNTING_TEST_CASE_COUNT` their number.

mod case;
mod dropped_column;
mod migrations;
mod model;
mod oracle;
mod outcomes;
mod record;
mod refusals;
mod report;
mod schema;
mod statements;
mod twin;
mod workload;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;

use futures::{FutureExt, StreamExt};
use test_cluster::{Branch, TestCluster};

use crate::get_size;

const DEFAULT_CASE_COUNT: u64 = 60;
const SHORT_CASE_COUNT: u64 = 18;
const CONCURRENT_CASE_COUNT: usize = 6;

type Coverage = Vec<(&'static str, usize)>;

#[tokio::test]
async fn generated_undos_match_a_twin_branch() {
    check_seeds(
        DEFAULT_CASE_COUNT,
        async |cluster, main, seed, transcript| {
            case::check_case(cluster, main, seed, false, transcript).await
        },
    )
    .await;
}

#[tokio::test]
async fn generated_undos_across_rewrites_match_a_twin_branch() {
    check_seeds(SHORT_CASE_COUNT, async |cluster, main, seed, transcript| {
        case::check_case(cluster, main, seed, true, transcript).await
    })
    .await;
}

#[tokio::test]
async fn dropped_values_follow_their_rows_through_generated_commits() {
    check_seeds(SHORT_CASE_COUNT, dropped_column::check_case).await;
}

#[tokio::test]
async fn undos_between_generated_migrations_are_exact_or_change_nothing() {
    let coverage = check_seeds(SHORT_CASE_COUNT, migrations::check_case).await;
    let count_undos = |is_counted: fn(&str) -> bool| -> usize {
        let counts = coverage.iter().filter(|(name, _)| is_counted(name));
        counts.map(|(_, count)| count).sum()
    };
    // No undo can reverse a conversion, and the generator causes conflicts on purpose.
    let refusal_count =
        count_undos(|name| name.starts_with("irreversible") && name != "irreversible: conversion");
    let (undo_count, exact_count) = (
        count_undos(|_| true),
        count_undos(|name| name.starts_with("exact")),
    );
    assert!(refusal_count <= undo_count.div_ceil(20), "{coverage:?}");
    assert!(
        undo_count < 100 || 3 * exact_count >= 2 * undo_count,
        "{coverage:?}"
    );
}

async fn check_seeds(
    default_case_count: u64,
    check_case: impl AsyncFn(&TestCluster, &Branch, u64, &RefCell<String>) -> Coverage,
) -> BTreeMap<&'static str, usize> {
    let first_seed = get_size("BUNTING_TEST_SEED", 0);
    let case_count = get_size("BUNTING_TEST_CASE_COUNT", default_case_count);
    let cluster = &TestCluster::start().await;
    let run_case = async |seed: u64| {
        let main = cluster.create_tenant(&format!("seed-{seed}")).await;
        let transcript = RefCell::default();
        let check = check_case(cluster, &main, seed, &transcript);
        let result = AssertUnwindSafe(check).catch_unwind().await;
        if result.is_err() {
            let path = format!("{}/undo-seed-{seed}.sql", env!("CARGO_TARGET_TMPDIR"));
            std::fs::write(&path, transcript.take()).unwrap();
            eprintln!(
                "seed {seed} failed. Its statements are in {path}. \
                 Repeat it with: make test-undo SEED={seed} CASE_COUNT=1"
            );
        }
        cluster
            .run_command(&["tenant", "delete", &main.tenant, "--purge"])
            .await;
        result.map_err(|_| seed)
    };
    let mut results = futures::stream::iter(first_seed..first_seed + case_count)
        .map(run_case)
        .buffer_unordered(CONCURRENT_CASE_COUNT);
    let mut coverage = BTreeMap::<&str, usize>::new();
    let mut failed_seeds = Vec::new();
    while let Some(result) = results.next().await {
        match result {
            Ok(counts) => {
                for (name, count) in counts {
                    *coverage.entry(name).or_default() += count;
                }
            }
            Err(seed) => failed_seeds.push(seed),
        }
    }
    println!("{case_count} cases from seed {first_seed}: {coverage:?}");
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    let refusal_count = coverage.remove("refusals").unwrap_or(0) as u64;
    assert!(
        refusal_count <= case_count.div_ceil(10),
        "{refusal_count} of {case_count} undos were refused"
    );
    assert!(
        case_count < default_case_count || coverage.values().all(|count| *count > 0),
        "the generator no longer covers every kind of case: {coverage:?}"
    );
    coverage
}
