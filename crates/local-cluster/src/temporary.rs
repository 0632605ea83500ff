//! A directory for a short-lived cluster, cleaned up even if its owner is killed.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::Context;

/// Waits for its stdin to close. `$1` is the `bunting` binary and `$2` the directory. SIGQUIT is
/// the immediate shutdown of a stand-alone PostgreSQL server in a subdirectory.
const CLEANUP_SCRIPT: &str = r#"
read -r _
for file in "$2"/postgres-*/postmaster.pid; do
    [ -f "$file" ] && kill -QUIT "$(head -n 1 "$file")"
done
"$1" down --kill --data-dir "$2/cluster"
[ -e "$2/keep" ] || rm -rf "$2" || { sleep 2; rm -rf "$2"; }
"#;

/// When this value is dropped, or its process ends for any reason, a separate process stops the
/// cluster in `cluster/` and any PostgreSQL server in `postgres-*/`, and deletes the directory.
#[derive(Debug)]
pub struct TemporaryDirectory {
    path: PathBuf,
    cleanup_process: Child,
}

impl TemporaryDirectory {
    pub fn create(binary: &Path, parent: &Path) -> anyhow::Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("bunting-")
            .tempdir_in(parent);
        let directory = directory
            .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        // Under root, PostgreSQL runs as another user, who must reach its data directory.
        std::fs::set_permissions(directory.path(), Permissions::from_mode(0o755))?;
        let path = directory.path().canonicalize()?;
        let cleanup_process = Command::new("sh")
            .args(["-c", CLEANUP_SCRIPT, "cleanup"])
            .args([binary, &path])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        let _ = directory.keep();
        Ok(Self {
            path,
            cleanup_process,
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_cluster_path(&self) -> PathBuf {
        self.path.join("cluster")
    }

    /// Leaves the files in place. The processes are still stopped.
    pub fn keep_files(&self) -> std::io::Result<()> {
        std::fs::write(self.path.join("keep"), "")
    }
}

impl Drop for TemporaryDirectory {
    fn drop(&mut self) {
        // `wait` first closes the child's stdin.
        let _ = self.cleanup_process.wait();
    }
}
