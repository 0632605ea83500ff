//! Finding a PostgreSQL installation, and checking that the preload library can control it.

use super::imports::check_symbols;
use anyhow::{Context, bail, ensure};
use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicI64, Ordering},
};
use types::POSTGRES_MAJOR_VERSION;

/// 15.9 stopped losing in-place catalog updates, on which the page service's redo relies. 15.13
/// stopped bitmap scans from skipping table pages, which early lock release must see.
const MINOR_VERSION_MIN: u32 = 13;

pub struct Installation {
    binary_directory: PathBuf,
    /// The change time of the `postgres` binary that passed `check_build`.
    checked_change_time: AtomicI64,
    /// The change time of the `postgres` binary that passed the self-test.
    tested_change_time: AtomicI64,
}

/// Identifies one build of the `postgres` binary, which a package update replaces.
#[derive(Clone, Copy, Debug)]
pub struct Build {
    change_time: i64,
    pub needs_self_test: bool,
}

impl Installation {
    /// Uses `pg_config` if given. Otherwise tries the one in `PATH`, and then the versioned
    /// directory of Debian's packages, where several major versions can coexist.
    pub fn find(pg_config: Option<&Path>) -> anyhow::Result<Self> {
        if let Some(pg_config) = pg_config {
            return Self::open(pg_config);
        }
        let debian_pg_config =
            format!("/usr/lib/postgresql/{POSTGRES_MAJOR_VERSION}/bin/pg_config");
        Self::open(Path::new("pg_config"))
            .or_else(|error| Self::open(Path::new(&debian_pg_config)).map_err(|_| error))
            .with_context(|| {
                format!(
                    "PostgreSQL {POSTGRES_MAJOR_VERSION} not found: install it or pass --pg-config"
                )
            })
    }

    fn open(pg_config: &Path) -> anyhow::Result<Self> {
        let installation = Self {
            binary_directory: read_output(pg_config, "--bindir")?.into(),
            checked_change_time: AtomicI64::new(i64::MIN),
            tested_change_time: AtomicI64::new(i64::MIN),
        };
        installation.check_build()?;
        Ok(installation)
    }

    pub fn get_program(&self, name: &str) -> PathBuf {
        self.binary_directory.join(name)
    }

    /// Checks the `postgres` binary unless it is unchanged since the last check.
    pub fn check_build(&self) -> anyhow::Result<Build> {
        let path = self.get_program("postgres");
        let check = || {
            let change_time = fs::metadata(&path)?.ctime();
            if self.checked_change_time.load(Ordering::Relaxed) != change_time {
                check_version(&read_output(&path, "--version")?)?;
                check_symbols(&fs::read(&path)?)?;
                self.checked_change_time
                    .store(change_time, Ordering::Relaxed);
            }
            let needs_self_test = self.tested_change_time.load(Ordering::Relaxed) != change_time;
            anyhow::Ok(Build {
                change_time,
                needs_self_test,
            })
        };
        check().with_context(|| format!("cannot use {}", path.display()))
    }

    pub fn record_self_test(&self, build: Build) {
        self.tested_change_time
            .store(build.change_time, Ordering::Relaxed);
    }
}

fn read_output(program: &Path, argument: &str) -> anyhow::Result<String> {
    let description = format!("{} {argument}", program.display());
    let output = Command::new(program).arg(argument).output();
    let output = output.with_context(|| format!("cannot run {description}"))?;
    ensure!(
        output.status.success(),
        "{description} failed: {}",
        output.status
    );
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

/// `text` reads like `postgres (PostgreSQL) 15.20 (Debian 15.20-0+deb12u1)`.
fn check_version(text: &str) -> anyhow::Result<()> {
    let parse = || {
        let (major, minor) = text.split_whitespace().nth(2)?.split_once('.')?;
        Some((major.parse::<u32>().ok()?, minor.parse::<u32>().ok()?))
    };
    match parse() {
        Some((POSTGRES_MAJOR_VERSION, MINOR_VERSION_MIN..)) => Ok(()),
        _ => bail!(
            "the version is {text:?}, expected {POSTGRES_MAJOR_VERSION}.{MINOR_VERSION_MIN} or \
             a later minor version of {POSTGRES_MAJOR_VERSION}"
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_supported_versions() {
        for (version, is_supported) in [
            ("15.20 (Debian 15.20-0+deb12u1)", true),
            ("15.13", true),
            ("15.12", false),
            ("16.10", false),
            ("15beta1", false),
        ] {
            let result = check_version(&format!("postgres (PostgreSQL) {version}"));
            assert_eq!(result.is_ok(), is_supported, "{version}");
        }
    }

    #[test]
    fn names_a_missing_pg_config() {
        let error = Installation::find(Some(Path::new("/missing/pg_config")))
            .err()
            .unwrap();
        assert!(error.to_string().contains("/missing/pg_config"), "{error}");
    }
}
