//! Finding PostgreSQL's programs.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;

const DEBIAN_PG_CONFIG: &str = "/usr/lib/postgresql/15/bin/pg_config";

/// Returns the path of a PostgreSQL 15 program, such as `pgbench`. Asks `pg_config` if given, or
/// else `BUNTING_PG_CONFIG`, or else the one on `PATH` and then Debian's.
pub fn find_postgres_program(pg_config: Option<&Path>, name: &str) -> anyhow::Result<PathBuf> {
    let variable = std::env::var_os("BUNTING_PG_CONFIG").map(PathBuf::from);
    let candidates = match pg_config.or(variable.as_deref()) {
        Some(path) => vec![path],
        None => vec![Path::new("pg_config"), Path::new(DEBIAN_PG_CONFIG)],
    };
    let directory = candidates.iter().find_map(|pg_config| {
        let output = Command::new(pg_config)
            .args(["--bindir", "--version"])
            .output();
        let output = String::from_utf8(output.ok()?.stdout).ok()?;
        let (directory, version) = output.split_once('\n')?;
        version
            .starts_with("PostgreSQL 15.")
            .then(|| PathBuf::from(directory))
    });
    let directory = directory.with_context(|| format!("none of {candidates:?} is PostgreSQL 15's"));
    Ok(directory?.join(name))
}
