//! Seeded mutations of valid input cause no panic and no large allocation.
//! `BUNTING_TEST_SEED` and `BUNTING_TEST_CASE_COUNT` select other and longer runs.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

/// Prefers the front of the input, which holds the headers, and values near the limits of fields.
fn mutate_input(input: &mut Vec<u8>, random: &mut StdRng) {
    let limit = input.len().min(1 << random.random_range(4..17));
    let position = random.random_range(0..limit.max(1));
    let tail = &mut input[position..];
    match (random.random_range(0..20), tail.first_mut()) {
        (0, _) | (_, None) => input.truncate(position),
        (1, _) => input.insert(position, random.random()),
        (2, _) => drop(input.remove(position)),
        (3..7, Some(byte)) => *byte ^= 1 << random.random_range(0..8),
        (7..11, Some(byte)) => *byte = byte.wrapping_add_signed(random.random_range(-8..=8)),
        (11..14, Some(byte)) => *byte = random.random(),
        _ => {
            let words = [0u64, 1, 24, 8191, 8192, 0x7FFF, 0x8000, 1 << 31, u64::MAX];
            let word = words.choose(random).unwrap().to_le_bytes();
            let length = tail.len().min(1 << random.random_range(0..4));
            tail[..length].copy_from_slice(&word[..length]);
        }
    }
}

fn check_target(name: &str) {
    let (target, seed) = (
        fuzz::get_target(name),
        read_variable("BUNTING_TEST_SEED", 1),
    );
    let (valid_inputs, mut random) = ((target.build_seeds)(), StdRng::seed_from_u64(seed));
    for case_index in 0..read_variable("BUNTING_TEST_CASE_COUNT", 300_000) {
        let mut input = valid_inputs.choose(&mut random).unwrap().clone();
        for _ in 0..random.random_range(1..5) {
            mutate_input(&mut input, &mut random);
        }
        let result = std::panic::catch_unwind(|| target.check_input(&input));
        assert!(result.is_ok(), "case {case_index} of seed {seed} failed");
    }
}

#[test]
fn decodes_or_rejects_mutated_wal() {
    check_target("wal");
}

#[test]
fn replays_or_rejects_mutated_records_and_pages() {
    check_target("redo");
}

#[test]
fn applies_or_rejects_mutated_deltas() {
    check_target("delta");
}

#[test]
fn decodes_or_rejects_mutated_channel_messages() {
    check_target("channel");
}

#[test]
fn reads_or_rejects_mutated_tuples() {
    check_target("tuples");
}

#[test]
fn parses_or_rejects_mutated_times() {
    check_target("time");
}

#[test]
fn decodes_or_rejects_mutated_provenance() {
    check_target("provenance");
}

#[test]
fn decodes_or_rejects_mutated_frames() {
    check_target("frame");
}

#[test]
fn decodes_or_rejects_mutated_log_objects() {
    check_target("archive");
}

#[test]
fn decodes_or_rejects_mutated_layers() {
    check_target("layer");
}

#[test]
fn decrypts_or_rejects_mutated_tls_records() {
    check_target("tls");
}

#[test]
fn decodes_or_rejects_mutated_page_encodings() {
    check_target("page");
}

#[test]
fn decodes_or_rejects_mutated_replication_messages() {
    check_target("replication");
}

#[test]
fn decodes_or_rejects_mutated_slot_tables() {
    check_target("slots");
}

#[test]
fn decodes_or_rejects_mutated_envelopes() {
    check_target("envelope");
}

#[test]
fn decodes_or_rejects_mutated_upgrade_records() {
    check_target("upgrade");
}

#[test]
fn redacts_mutated_errors() {
    check_target("error");
}

#[test]
fn escapes_and_corrects_mutated_sql() {
    check_target("sql");
}

#[test]
fn routes_or_rejects_mutated_startup_messages() {
    check_target("startup");
}

#[test]
fn parses_or_rejects_mutated_address_lists() {
    check_target("addresses");
}

#[test]
fn decodes_mutated_relay_frames() {
    check_target("relay");
}
