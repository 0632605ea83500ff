//! A data directory that belongs to one run of PostgreSQL.

use super::{Account, Command};
use std::{
    fs::{DirBuilder, File},
    io,
    os::{
        fd::{AsFd, AsRawFd, RawFd},
        unix::fs::{DirBuilderExt, chown},
    },
    path::{Path, PathBuf},
};

/// Removed when dropped. Other processes reach it through a descriptor in `/proc`, so its parents
/// can be private to the host, and its path can exceed the length limit of a socket address.
pub struct DataDirectory {
    path: PathBuf,
    handle: File,
    /// `None` only during `drop`.
    account: Option<Account>,
}

impl DataDirectory {
    /// Creates an empty directory in `parent` whose name starts with `prefix` and is never reused.
    pub fn create(parent: &Path, prefix: &str, account: Account) -> io::Result<Self> {
        let path = parent.join(generate_name(prefix));
        create_private_directory(&path, account.id)?;
        Ok(Self {
            handle: File::open(&path)?,
            path,
            account: Some(account),
        })
    }

    /// Gives the directory a new name that starts with `prefix`.
    pub fn rename(&mut self, prefix: &str) -> io::Result<()> {
        let path = self.path.with_file_name(generate_name(prefix));
        std::fs::rename(&self.path, &path)?;
        self.path = path;
        Ok(())
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns a path for this process and others of its user, valid while `self` lives.
    pub fn get_short_path(&self) -> PathBuf {
        format_short_path(self.handle.as_raw_fd())
    }

    pub fn get_owner_id(&self) -> Option<u32> {
        self.account.as_ref().and_then(|account| account.id)
    }

    pub fn create_subdirectory(&self, name: &str) -> io::Result<()> {
        create_private_directory(&self.path.join(name), self.get_owner_id())
    }

    /// Replaces the file atomically, and follows no link that a running server could have created.
    pub fn write_file(&self, name: &str, contents: &str) -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
        io::Write::write_all(&mut file, contents.as_bytes())?;
        std::os::unix::fs::fchown(&file, self.get_owner_id(), self.get_owner_id())?;
        file.persist(self.path.join(name))?;
        Ok(())
    }

    /// Changes the start of the existing file `name` in place, which needs no space on ext4 and XFS.
    /// The server owns the directory, so `name` may have become a link or a pipe.
    pub fn overwrite_file(&self, name: &str, contents: &str) -> io::Result<()> {
        use rustix::fs::{Mode, OFlags};
        let flags = OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = rustix::fs::openat(&self.handle, name, flags, Mode::empty())?;
        io::Write::write_all(&mut std::fs::File::from(file), contents.as_bytes())
    }

    /// Returns a command that runs as the directory's owner, with `PGDATA` naming the directory.
    pub fn create_command(&self, program: PathBuf) -> io::Result<Command> {
        let mut command = Command::new(program, self.get_owner_id());
        let descriptor = command.inherit_descriptor(self.handle.as_fd())?;
        command.set_variable("PGDATA", format!("/proc/self/fd/{descriptor}"));
        Ok(command)
    }
}

impl Drop for DataDirectory {
    fn drop(&mut self) {
        let (path, account) = (std::mem::take(&mut self.path), self.account.take());
        let remove = move || {
            if let Err(error) = remove_directory(&path) {
                tracing::warn!(%error, path = %path.display(), "cannot remove a data directory");
            }
            // The user ID is free only once it owns no files.
            drop(account);
        };
        match tokio::runtime::Handle::try_current() {
            Ok(runtime) => drop(runtime.spawn_blocking(remove)),
            Err(_) => remove(),
        }
    }
}

fn generate_name(prefix: &str) -> String {
    format!("{prefix}-{:016x}", rand::random::<u64>())
}

pub fn format_short_path(descriptor: RawFd) -> PathBuf {
    format!("/proc/{}/fd/{descriptor}", std::process::id()).into()
}

/// The processes of a killed server, and the host's own file operations, can still add files for a
/// moment. They cannot once the directory is gone.
fn remove_directory(path: &Path) -> io::Result<()> {
    const RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(20);
    loop {
        match writeback::remove_directory(path) {
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {
                std::thread::sleep(RETRY_DELAY)
            }
            result => return result,
        }
    }
}

/// Leaves `path` empty. The children of a stopped host's `pg_upgrade` can still write there.
pub fn reset_directory(path: &Path) -> io::Result<()> {
    if path.try_exists()? {
        remove_directory(path)?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

fn create_private_directory(path: &Path, owner_id: Option<u32>) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(path)?;
    chown(path, owner_id, owner_id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_is_reset_although_files_are_still_added() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("upgrade");
        std::fs::create_dir(&path).unwrap();
        add_files_during(&path, || reset_directory(parent.path()).unwrap());
    }

    /// Checks that `remove` removes `path`.
    fn add_files_during(path: &Path, remove: impl FnOnce()) {
        std::thread::scope(|scope| {
            scope.spawn(|| {
                (0..5000).try_for_each(|index| std::fs::write(path.join(index.to_string()), ""))
            });
            while !path.join("2000").exists() {
                std::thread::yield_now();
            }
            remove();
        });
        assert!(!path.exists());
    }

    #[test]
    fn directory_is_removed_although_files_are_still_added() {
        let parent = tempfile::tempdir().unwrap();
        let account = crate::postgres::Accounts::Inherited.get_named_account();
        let directory = DataDirectory::create(parent.path(), "test", account).unwrap();
        let path = directory.get_path().to_owned();
        add_files_during(&path, || drop(directory));
    }
}
