//! One target under libFuzzer. Start it with `scripts/fuzz`.
#![no_main]

use std::{env, fs, path::Path, sync::LazyLock};

static TARGET: LazyLock<&fuzz::Target> =
    LazyLock::new(|| fuzz::get_target(&env::var("BUNTING_FUZZ_TARGET").unwrap()));

fn write_seeds_if_missing(corpus_directory: &Path) {
    if !corpus_directory.join("seed-0").exists() {
        for (index, seed) in (TARGET.build_seeds)().iter().enumerate() {
            fs::write(corpus_directory.join(format!("seed-{index}")), seed).unwrap();
        }
    }
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds_if_missing(env::var("BUNTING_FUZZ_CORPUS").unwrap().as_ref()),
    |input: &[u8]| TARGET.check_input(input)
);
