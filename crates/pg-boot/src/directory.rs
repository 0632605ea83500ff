//! The real files of a data directory.

use crate::{BootCheckpoint, ControlFile};
use anyhow::Context;
use pg_abi::{MajorVersion, with_version};
use pg_wal::layout::{self, SEGMENT_BYTES};
use std::{
    fs::{DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, chown, fchown},
    path::Path,
};
use types::boot::DatabaseFiles;

/// A user ID and a group ID.
pub type Owner = (u32, u32);

/// An existing directory in which no client's process has run yet.
pub struct DataDirectory<'a> {
    pub path: &'a Path,
    /// Who gets the new files, if not the calling process's user.
    pub owner: Option<Owner>,
}

impl DataDirectory<'_> {
    /// Creates what does not depend on the boot state, unless it exists.
    pub fn create_skeleton(&self) -> anyhow::Result<()> {
        if self.path.join(ControlFile::PATH).try_exists()? {
            return Ok(());
        }
        for directory in pg_abi::DATA_SUBDIRECTORIES
            .into_iter()
            .chain(["pg_wal/archive_status", "pg_wal/summaries"])
        {
            self.create_directory(directory)?;
        }
        Ok(())
    }

    pub fn write_databases(
        &self,
        version: MajorVersion,
        databases: &[DatabaseFiles],
    ) -> anyhow::Result<()> {
        let version_file = with_version!(version, abi => abi::VERSION_FILE);
        self.write_file("PG_VERSION", version_file)?;
        for files in databases {
            let mut directory = "global".to_owned();
            if files.database != 0 {
                directory = format!("base/{}", files.database);
                self.create_directory(&directory)?;
                self.write_file(&format!("{directory}/PG_VERSION"), version_file)?;
            }
            self.write_file(&format!("{directory}/pg_filenode.map"), &files.relation_map)?;
        }
        Ok(())
    }

    pub fn write_checkpoint(&self, checkpoint: &BootCheckpoint) -> anyhow::Result<()> {
        for (position, bytes) in checkpoint.list_wal_parts() {
            let path = format!("pg_wal/{}", layout::format_segment_name(position));
            self.modify_file(&path, |segment| {
                segment.set_len(SEGMENT_BYTES)?;
                segment.write_all_at(&bytes, position.0 % SEGMENT_BYTES)
            })?;
        }
        self.write_file(ControlFile::PATH, &checkpoint.control_file.encode())
    }

    pub fn write_file(&self, relative_path: &str, bytes: &[u8]) -> anyhow::Result<()> {
        self.modify_file(relative_path, |file| file.write_all_at(bytes, 0))
    }

    pub fn write_page(&self, file: types::FileId, block: u32, page: &[u8]) -> anyhow::Result<()> {
        let (path, offset) = crate::locate_block(file, block);
        self.modify_file(&path, |segment| segment.write_all_at(page, offset))
    }

    pub(crate) fn modify_file(
        &self,
        relative_path: &str,
        modify: impl FnOnce(&File) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let path = self.path.join(relative_path);
        let (user, group) = self.owner.unzip();
        let mut options = File::options();
        options
            .write(true)
            .create(true)
            .mode(0o600)
            .open(&path)
            .and_then(|file| fchown(&file, user, group).and_then(|()| modify(&file)))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub(crate) fn create_directory(&self, relative_path: &str) -> anyhow::Result<()> {
        let path = self.path.join(relative_path);
        let (user, group) = self.owner.unzip();
        DirBuilder::new()
            .mode(0o700)
            .create(&path)
            .and_then(|()| chown(&path, user, group))
            .with_context(|| format!("cannot create {}", path.display()))
    }
}
