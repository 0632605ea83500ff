//! A fixed set of simulation seeds. `make simulate` runs many more.

use simulation::seeded::run_seed;
use std::{collections::BTreeSet, ops::Range};

/// Each range of seeds must reach all of these, or the simulation has stopped testing them.
const EXPECTED_EVENTS: [&str; 29] = [
    "abandoned election",
    "branch",
    "catalog check",
    "catch-up read",
    "cleanup",
    "confirmation",
    "deletion with a successor",
    "disk loss",
    "disk rollback",
    "failover",
    "fence",
    "hand-over",
    "membership change",
    "power loss",
    "promotion with a successor",
    "reclaim",
    "refused branch",
    "relocation",
    "resumed incarnation",
    "rotation with a successor",
    "standby join",
    "standby overtaken",
    "standby read across a join",
    "standby takeover",
    "takeover",
    "torn write",
    "truncation",
    "unconfirmed upload",
    "upload out of order",
];

/// Returns the events that the seeds have reached.
fn run_seeds(seeds: Range<u64>) -> BTreeSet<&'static str> {
    let mut events = BTreeSet::new();
    for seed in seeds {
        let report = run_seed(seed, false).unwrap_or_else(|violation| panic!("{violation}"));
        events.extend(report.counters.into_keys());
    }
    events
}

fn check_seeds(seeds: Range<u64>) -> BTreeSet<&'static str> {
    let events = run_seeds(seeds);
    for event in EXPECTED_EVENTS {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
    events
}

#[test]
fn passes_seeds_0_to_249() {
    check_seeds(0..250);
}

#[test]
fn passes_seeds_250_to_499() {
    check_seeds(250..500);
}

#[test]
fn passes_seeds_with_zones_and_returning_disks() {
    assert!(check_seeds(50_000..50_250).contains("disk return"));
}

#[test]
fn passes_seeds_with_closed_branches() {
    let events = run_seeds(90_000..90_250);
    for event in [
        "closed branch",
        "reopened branch",
        "merged sequences",
        "refused token",
    ] {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
}

#[test]
fn passes_seeds_with_returning_and_crashing_hosts() {
    let events = check_seeds(100_000..100_250);
    for event in [
        "withdrawn failover",
        "successor crash",
        "unelected successor",
    ] {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
}

#[test]
fn passes_seeds_with_two_removed_log_nodes() {
    let events = run_seeds(110_000..110_250);
    for event in ["fence of a lost log", "missed fence"] {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
}

#[test]
fn passes_seeds_with_two_removed_log_nodes_and_every_other_fault() {
    let events = check_seeds(115_000..115_250);
    for event in ["fence of a lost log", "missed fence"] {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
}

#[test]
fn passes_seeds_with_the_decisions_of_hosts() {
    let events = run_seeds(120_000..120_250);
    for event in [
        "compute restart",
        "hand-over",
        "host crash",
        "late request",
        "refused start",
        "requested stop",
        "takeover",
    ] {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
}

#[test]
fn passes_seeds_with_parked_logs() {
    let events = run_seeds(130_000..130_250);
    for event in [
        "wake",
        "wake of a sealed log",
        "head after a wake",
        "writer with a spec from before a parking",
        "disk rollback",
        "membership change",
        "closed branch",
    ] {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
}

#[test]
fn passes_seeds_with_parked_logs_and_the_decisions_of_hosts() {
    assert!(run_seeds(135_000..135_100).contains("wake"));
}

#[test]
fn passes_seeds_with_a_stalling_backup() {
    let events = run_seeds(140_000..140_250);
    for event in [
        "backup hold",
        "member without the sealed end",
        "wake",
        "membership change",
    ] {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
}

#[test]
fn passes_the_seed_with_a_future_creation_time() {
    assert!(run_seeds(48_770..48_771).contains("branch"));
}

#[test]
fn passes_the_seeds_with_a_new_log_on_removed_nodes() {
    assert!(run_seeds(112_369..112_474).contains("missed fence of an absent log"));
}

#[test]
fn passes_the_seeds_with_a_verification_beside_an_earlier_owner() {
    for seed in [50_126, 121_143] {
        assert!(run_seeds(seed..seed + 1).contains("cleanup"));
    }
}

#[test]
fn replays_a_seed_identically() {
    for seed in 0..100 {
        assert_eq!(run_seed(seed, false), run_seed(seed, false), "seed {seed}");
    }
}
