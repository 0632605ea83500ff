//! Finds this machine's PostgreSQL installations through their `pg_config`.

mod profile;

pub use profile::{Profile, get_profile};

use anyhow::{Context, bail, ensure};
use std::{
    collections::BTreeMap,
    env,
    path::{Path, PathBuf},
    process::Command,
};

pub use pg_abi::MajorVersion;

/// Holds one path for each major version, separated by commas.
pub const PG_CONFIG_VARIABLE: &str = "BUNTING_PG_CONFIG";
const TEST_VERSION_VARIABLE: &str = "BUNTING_TEST_POSTGRES_VERSION";

#[derive(Clone, Debug)]
pub struct Installation {
    pub version: MajorVersion,
    pub pg_config: PathBuf,
    pub program_directory: PathBuf,
}

impl Installation {
    fn open(pg_config: &Path) -> anyhow::Result<Self> {
        Ok(Self {
            version: MajorVersion::try_from(read_major_version(pg_config)?)
                .with_context(|| format!("cannot use {}", pg_config.display()))?,
            pg_config: pg_config.to_owned(),
            program_directory: read_output(pg_config, "--bindir")?.into(),
        })
    }

    pub fn get_program(&self, name: &str) -> PathBuf {
        self.program_directory.join(name)
    }

    /// Returns the directory that an `option` such as `--pkglibdir` names.
    pub fn query_directory(&self, option: &str) -> anyhow::Result<PathBuf> {
        read_output(&self.pg_config, option).map(PathBuf::from)
    }
}

/// Applies `open` to one installation of each version, and returns at least one result.
///
/// The installations are those of `pg_configs`, or else of [`PG_CONFIG_VARIABLE`], and each must
/// work. If neither names any, the first that works in the default locations is used.
pub fn open_installations<T>(
    pg_configs: &[PathBuf],
    open: impl Fn(Installation) -> anyhow::Result<T>,
) -> anyhow::Result<BTreeMap<MajorVersion, T>> {
    let variable = env::var(PG_CONFIG_VARIABLE).unwrap_or_default();
    let mut named = parse_path_list(&format_path_list(pg_configs));
    if named.is_empty() {
        named = parse_path_list(&variable);
    }
    if named.is_empty() {
        return open_default_installations(open);
    }
    let mut results = BTreeMap::new();
    for pg_config in &named {
        let installation = Installation::open(pg_config)?;
        let version = installation.version;
        ensure!(
            results.insert(version, open(installation)?).is_none(),
            "--pg-config names PostgreSQL {version} twice: {named:?}"
        );
    }
    Ok(results)
}

fn open_default_installations<T>(
    open: impl Fn(Installation) -> anyhow::Result<T>,
) -> anyhow::Result<BTreeMap<MajorVersion, T>> {
    let (mut results, mut errors) = (BTreeMap::new(), String::new());
    for pg_config in list_default_locations() {
        let result = Installation::open(&pg_config).and_then(|installation| {
            if !results.contains_key(&installation.version) {
                results.extend([(installation.version, open(installation)?)]);
            }
            Ok(())
        });
        if let Err(error) = result {
            tracing::warn!("skipping a PostgreSQL installation: {error:#}");
            errors += &format!("; {error:#}");
        }
    }
    if results.is_empty() {
        let versions = MajorVersion::ALL.map(|version| version.to_string());
        let versions = versions.join(" or ");
        bail!("PostgreSQL {versions} not found: install it or pass --pg-config{errors}");
    }
    Ok(results)
}

/// Searches `PATH`, Debian's versioned directories, and the directories into which `make` installs.
fn list_default_locations() -> impl Iterator<Item = PathBuf> {
    let mut directories: Vec<_> =
        env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect();
    for version in MajorVersion::ALL {
        directories.push(format!("/usr/lib/postgresql/{version}/bin").into());
        let suffix = format!("bunting/postgresql-{version}/bin");
        directories.push(Path::new("/var/cache").join(&suffix));
        directories.extend(env::home_dir().map(|home| home.join(".cache").join(suffix)));
    }
    let paths = directories.into_iter().map(|path| path.join("pg_config"));
    paths.filter(|path| path.is_absolute() && path.exists())
}

/// Returns the installation of `version`, by default the newest. See [`open_installations`].
pub fn find_installation(
    pg_configs: &[PathBuf],
    version: Option<MajorVersion>,
) -> anyhow::Result<Installation> {
    let mut installations = open_installations(pg_configs, Ok)?;
    let newest = installations.keys().next_back().copied();
    let version = version.or(newest).context("PostgreSQL not found")?;
    installations.remove(&version).with_context(|| {
        format!(
            "PostgreSQL {version} not found: install it, or add its pg_config to {PG_CONFIG_VARIABLE}"
        )
    })
}

/// Returns the version that tests run on: `BUNTING_TEST_POSTGRES_VERSION`, by default 15.
pub fn get_test_version() -> MajorVersion {
    env::var(TEST_VERSION_VARIABLE).map_or(MajorVersion::V15, |text| {
        text.parse().expect(TEST_VERSION_VARIABLE)
    })
}

/// Returns `paths` as a value of [`PG_CONFIG_VARIABLE`].
pub fn format_path_list(paths: &[PathBuf]) -> String {
    let paths = paths.iter().map(|path| path.to_string_lossy());
    paths.collect::<Vec<_>>().join(",")
}

pub fn parse_path_list(text: &str) -> Vec<PathBuf> {
    let paths = text.split(',').map(str::trim);
    paths
        .filter(|path| !path.is_empty())
        .map(PathBuf::from)
        .collect()
}

/// Runs `program --version`, which prints a line such as `pg_dump (PostgreSQL) 15.20 (Debian)`.
pub fn read_major_version(program: &Path) -> anyhow::Result<u32> {
    let text = read_output(program, "--version")?;
    let mut numbers = text.split(|character: char| !character.is_ascii_digit());
    let version = numbers.find_map(|number| number.parse().ok());
    version.with_context(|| format!("{} printed no version: {text:?}", program.display()))
}

/// Returns the trimmed standard output of `program argument`.
pub fn read_output(program: &Path, argument: &str) -> anyhow::Result<String> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_named_installation_must_work() {
        let found = find_installation(&[], Some(MajorVersion::V15)).unwrap();
        let path = found.pg_config.display();
        for (list, version, expected_error) in [
            (format!(" {path} ,"), None, None),
            (
                format!("{path},/missing"),
                None,
                Some("cannot run /missing"),
            ),
            (format!("{path},{path}"), None, Some("PostgreSQL 15 twice")),
            (
                path.to_string(),
                Some(MajorVersion::V18),
                Some("PostgreSQL 18 not found"),
            ),
        ] {
            let result = find_installation(&[list.into()], version);
            match expected_error {
                None => assert_eq!(result.unwrap().pg_config, found.pg_config),
                Some(text) => assert!(result.unwrap_err().to_string().contains(text), "{text}"),
            }
        }
    }
}
