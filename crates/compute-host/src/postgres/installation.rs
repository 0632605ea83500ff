//! Finding a PostgreSQL installation, and checking that the preload library can control it.

use super::extensions::Extensions;
use super::imports::check_symbols;
use anyhow::{Context, ensure};
use pg_installation::{get_profile, read_output};
use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::atomic::{AtomicI64, Ordering},
};
use types::MajorVersion;

pub struct Installation {
    pub location: pg_installation::Installation,
    pub extensions: Extensions,
    /// The change time of the `postgres` binary that passed `check_build`.
    checked_change_time: AtomicI64,
    /// The change time of the `postgres` binary that passed the self-test.
    tested_change_time: AtomicI64,
}

/// Identifies one build of the `postgres` binary, which a package update replaces.
#[derive(Clone, Copy, Debug)]
pub struct Build {
    pub change_time: i64,
    pub needs_self_test: bool,
}

impl Installation {
    pub fn open(
        location: pg_installation::Installation,
        allowed_extensions: &[String],
    ) -> anyhow::Result<Self> {
        let installation = Self {
            extensions: Extensions::inspect_files(
                allowed_extensions,
                &location.query_directory("--sharedir")?,
                &location.query_directory("--pkglibdir")?,
            )?,
            location,
            checked_change_time: AtomicI64::new(i64::MIN),
            tested_change_time: AtomicI64::new(i64::MIN),
        };
        installation.check_build()?;
        Ok(installation)
    }

    pub fn get_program(&self, name: &str) -> PathBuf {
        self.location.get_program(name)
    }

    /// Checks the `postgres` binary unless it is unchanged since the last check.
    pub fn check_build(&self) -> anyhow::Result<Build> {
        let path = self.get_program("postgres");
        let check = || {
            let change_time = fs::metadata(&path)?.ctime();
            if self.checked_change_time.load(Ordering::Relaxed) != change_time {
                check_version(self.location.version, &read_output(&path, "--version")?)?;
                check_symbols(self.location.version, &fs::read(&path)?)?;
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

/// `text` reads like `postgres (PostgreSQL) 15.20 (Debian 15.20-0+deb12u1)`.
fn check_version(version: MajorVersion, text: &str) -> anyhow::Result<()> {
    let parse = || {
        let (major, minor) = text.split_whitespace().nth(2)?.split_once('.')?;
        Some((major.parse::<u32>().ok()?, minor.parse::<u32>().ok()?))
    };
    let minor_min = get_profile(version).minor_version_min;
    ensure!(
        parse().is_some_and(|(major, minor)| major == u32::from(version) && minor >= minor_min),
        "the version is {text:?}, expected {version}.{minor_min} or a later minor version of {version}"
    );
    Ok(())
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
            ("18.13", false),
            ("15beta1", false),
        ] {
            let result = check_version(
                MajorVersion::V15,
                &format!("postgres (PostgreSQL) {version}"),
            );
            assert_eq!(result.is_ok(), is_supported, "{version}");
        }
    }
}
