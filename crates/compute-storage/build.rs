//! Builds the shim of each major version for embedding: always optimized, and aborting on panic.
//!
//! Cargo has no stable way to depend on another package's `cdylib`, so this runs a nested build.

use std::{env, fs, path::PathBuf, process::Command};

const PACKAGES: [&str; 2] = ["pg-shim", "pg-shim-18"];

fn get_path(variable: &str) -> PathBuf {
    let value = env::var_os(variable).unwrap_or_else(|| panic!("cargo must set {variable}"));
    value.into()
}

fn main() {
    let get_manifest =
        |package| get_path("CARGO_MANIFEST_DIR").join(format!("../{package}/Cargo.toml"));
    let output_directory = get_path("OUT_DIR");
    // Beside `OUT_DIR`'s package directory, so that check, clippy and test builds share it.
    let target_directory = output_directory.join("../../pg-shim-target");
    let target = env::var("TARGET").expect("cargo must set TARGET");
    // Fat LTO adds 20 s to each edit of the shim or its dependencies (journal/test-loop.md).
    let settings: &[_] = match env::var("PROFILE").as_deref() {
        Ok("release") => &[("LTO", "fat")],
        _ => &[
            ("LTO", "false"),
            ("OPT_LEVEL", "1"),
            ("INCREMENTAL", "true"),
        ],
    };
    let variables = settings
        .iter()
        .map(|(name, value)| (format!("CARGO_PROFILE_RELEASE_{name}"), value));
    let status = Command::new(get_path("CARGO"))
        .args(["build", "--release", "--target", &target, "--manifest-path"])
        .arg(get_manifest(PACKAGES[0]))
        .args(PACKAGES.map(|package| format!("--package={package}")))
        .arg("--target-dir")
        .arg(&target_directory)
        .env("CARGO_PROFILE_RELEASE_PANIC", "abort")
        .envs(variables)
        .env("CARGO_PROFILE_RELEASE_DEBUG", "false")
        .env_remove("CARGO_ENCODED_RUSTFLAGS")
        .env_remove("RUSTC_WORKSPACE_WRAPPER")
        .status()
        .expect("cargo must be executable");
    assert!(status.success(), "the build of pg-shim ended with {status}");

    for package in PACKAGES {
        let file_name = format!("lib{}.so", package.replace('-', "_"));
        let library = target_directory
            .join(&target)
            .join("release")
            .join(&file_name);
        fs::copy(&library, output_directory.join(file_name)).expect("cargo must write the shim");
        let dependencies = fs::read_to_string(library.with_extension("d"))
            .expect("cargo must write the shim's dependency file");
        // Makefile syntax: `output: source source`, with a backslash before a space inside a path.
        for source in dependencies.replace("\\ ", "\0").split_whitespace().skip(1) {
            println!("cargo::rerun-if-changed={}", source.replace('\0', " "));
        }
        println!(
            "cargo::rerun-if-changed={}",
            get_manifest(package).display()
        );
    }
}
