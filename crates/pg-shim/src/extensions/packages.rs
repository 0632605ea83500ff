//! Compares an extension's package on this host with the versions that have written its data.

use std::{fs, path::PathBuf};

/// The contents of `pg_extension.extname`: the name, a NUL, and then the newest version of a package that a writer
/// has used, if that is above `extversion`. PostgreSQL compares, hashes and prints a name only up to the NUL.
pub type NameField = [u8; crate::abi::NAMEDATALEN as usize];

pub enum Verdict {
    Supported,
    /// The package is older than the extension, or than one that a writer has used.
    Outdated,
    /// The package is the newest so far, and this value of the field records it.
    Unrecorded(NameField),
    /// The same, but the field cannot hold its version.
    Unrecordable,
}

/// `directories` are those of control files, in the order of PostgreSQL's search. A package that is missing,
/// which PostgreSQL reports itself, or that has no default version counts as supported.
pub fn compare_package(directories: &[PathBuf], field: &NameField, version: &str) -> Verdict {
    let mut texts = field.split(|&byte| byte == 0).map(String::from_utf8_lossy);
    let [name, recorded] = [(); 2].map(|()| texts.next().unwrap_or_default());
    let Some((directory, package)) = directories.iter().find_map(|directory| {
        let control = fs::read(directory.join(format!("{name}.control"))).ok()?;
        Some((directory, parse_default_version(&control)))
    }) else {
        return Verdict::Supported;
    };
    let (installed, recorded) = (parse_version(version), parse_version(&recorded));
    if package.is_empty() {
        Verdict::Supported
    } else if recorded > package || installed > package && !has_script(directory, &name, version) {
        Verdict::Outdated
    } else if package > installed.max(recorded) {
        let numbers = Vec::from_iter(package.iter().map(u64::to_string));
        let mut bytes = format!("{name}\0{}\0", numbers.join(".")).into_bytes();
        bytes.resize(bytes.len().max(field.len()), 0);
        bytes
            .try_into()
            .map_or(Verdict::Unrecordable, Verdict::Unrecorded)
    } else {
        Verdict::Supported
    }
}

fn parse_default_version(control: &[u8]) -> Vec<u64> {
    let control = String::from_utf8_lossy(control);
    let text = control.lines().find_map(|line| {
        line.trim()
            .strip_prefix("default_version")?
            .split('#')
            .next()
    });
    parse_version(text.unwrap_or_default())
}

/// Whether a script creates `version`, or updates to it.
fn has_script(directory: &std::path::Path, name: &str, version: &str) -> bool {
    let (prefix, suffix) = (format!("{name}--"), format!("--{version}.sql"));
    let entries = fs::read_dir(directory).into_iter().flatten();
    let mut file_names = entries.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    file_names.any(|file_name| file_name.starts_with(&prefix) && file_name.ends_with(&suffix))
}

/// Omits a suffix such as `rc1`, which would sort after the release.
fn parse_version(text: &str) -> Vec<u64> {
    let release = text.split(char::is_alphabetic).next().unwrap_or_default();
    let parts = release.split(|character: char| !character.is_ascii_digit());
    parts.filter_map(|part| part.parse().ok()).collect()
}
