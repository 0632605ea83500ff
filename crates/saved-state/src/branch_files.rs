//! Directories of a host that have one entry for each branch.

use anyhow::Context;
use std::{fs, io, os::unix::fs::DirBuilderExt, path::Path};
use types::BranchKey;

pub(crate) fn create_private_directory(path: &Path) -> anyhow::Result<()> {
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .with_context(|| format!("cannot create {}", path.display()))
}

pub fn format_file_name(branch: BranchKey) -> String {
    format!("{}-{}", branch.tenant, branch.branch)
}

fn parse_file_name(name: &str) -> Option<BranchKey> {
    let (tenant, branch) = name.split_once('-')?;
    Some(BranchKey {
        tenant: tenant.parse().ok()?,
        branch: branch.parse().ok()?,
    })
}

pub fn list_branches(directory: &Path) -> io::Result<Vec<BranchKey>> {
    let mut branches = Vec::new();
    for entry in map_absence(fs::read_dir(directory))?.into_iter().flatten() {
        branches.extend(entry?.file_name().to_str().and_then(parse_file_name));
    }
    Ok(branches)
}

pub fn remove_branch_files(
    directory: &Path,
    is_selected: impl Fn(BranchKey) -> bool,
) -> io::Result<()> {
    for branch in list_branches(directory)? {
        if is_selected(branch) {
            map_absence(fs::remove_file(directory.join(format_file_name(branch))))?;
        }
    }
    Ok(())
}

pub(crate) fn map_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
