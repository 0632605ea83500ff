//! The processes and directories of a local cluster during `bunting recover`.
//!
//! `recovery.json` is `null` from the first change on, and then holds the report until the next
//! `bunting up`. Renaming the backup's directory is the last step, so each earlier one can be repeated.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use object_client::ObjectClient;
use serde::{Serialize, de::DeserializeOwned};

use crate::configuration::generate_secret;
use crate::process::list_processes;
use crate::{
    Error, Launcher, LocalCluster, NodeConfiguration, ProcessId, Role, find_descendants,
    kill_processes, lock_directory, replace_file,
};

const PROGRESS_FILE: &str = "recovery.json";
const RETIRED_DIRECTORY_PREFIX: &str = "before-recovery-";

/// Dropping it stops the nodes that it has started.
pub struct LocalRecovery {
    cluster: LocalCluster,
    launcher: Launcher,
    started_nodes: Vec<String>,
    _lock: File,
}

impl LocalCluster {
    fn iter_role(&self, role: Role) -> impl Iterator<Item = &NodeConfiguration> {
        self.configuration.find_nodes(role)
    }

    fn has_backup_directory(&self) -> bool {
        let mut stores = self.iter_role(Role::BackupStore);
        stores.any(|node| self.directory.join(&node.name).exists())
    }

    /// Refuses to start a cluster whose recovery is unfinished, and forgets a finished one.
    pub(crate) fn check_recovery(&self) -> anyhow::Result<()> {
        let path = self.directory.join(PROGRESS_FILE);
        if path.try_exists()? {
            anyhow::ensure!(
                !self.has_backup_directory(),
                "a recovery is unfinished; repeat `bunting recover --confirm`"
            );
            fs::remove_file(path)?;
        }
        Ok(())
    }

    /// Records each node whose launcher was killed before it could store the process ID.
    fn adopt_processes(&self) -> anyhow::Result<()> {
        for (process, stat) in list_processes() {
            let arguments = process.cmdline().unwrap_or_default();
            let Some([_, directory]) =
                (arguments.array_windows()).find(|[it, _]| it == "--data-dir")
            else {
                continue;
            };
            let is_process_of = |node: &&NodeConfiguration| {
                Path::new(directory) == self.directory.join(&node.name)
                    && self.find_process(&node.name).is_none()
            };
            if let Some(node) = self.get_nodes().iter().find(is_process_of) {
                let path = self.get_process_path(&node.name);
                replace_file(&path, &ProcessId::from_stat(&stat))?;
            }
        }
        Ok(())
    }

    fn kill_nodes<'a>(&self, names: impl Iterator<Item = &'a String>) -> anyhow::Result<()> {
        let mut processes = Vec::from_iter(names.filter_map(|name| self.find_process(name)));
        processes.extend(find_descendants(&processes));
        kill_processes(&processes)
    }
}

impl LocalRecovery {
    /// Waits for any other recovery or drill of `cluster`.
    pub fn open(cluster: LocalCluster) -> anyhow::Result<Self> {
        if cluster.iter_role(Role::BackupStore).count() == 0 {
            let message = "this cluster has no backup, because it was created without --backup";
            bail!(Error::InvalidValue(message.to_owned()));
        }
        let run_directory = cluster.directory.join("run");
        fs::create_dir_all(&run_directory)?;
        let lock = lock_directory(&run_directory)?;
        cluster.adopt_processes()?;
        Ok(Self {
            cluster,
            launcher: Launcher::from_current_process()?,
            started_nodes: Vec::new(),
            _lock: lock,
        })
    }

    /// Returns the report if the bucket is recovered, and the cluster has not started since.
    pub fn read_report<T: DeserializeOwned>(&self) -> anyhow::Result<Option<T>> {
        match fs::read(self.cluster.directory.join(PROGRESS_FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            content => serde_json::from_slice(&content?).context(PROGRESS_FILE),
        }
    }

    pub fn find_running_controller(&self) -> Option<&str> {
        let mut controllers = self.cluster.iter_role(Role::Controller);
        let running = controllers.find(|node| self.cluster.find_process(&node.name).is_some());
        running.map(|node| &*node.name)
    }

    async fn start_node(&mut self, name: &str) -> anyhow::Result<()> {
        if self.cluster.find_process(name).is_none() {
            self.launcher.start_node(&self.cluster, name).await?;
            self.started_nodes.push(name.to_owned());
        }
        Ok(())
    }

    /// Starts the backup's object store, unless it runs.
    pub async fn connect_backup(&mut self) -> anyhow::Result<ObjectClient> {
        for node in self.cluster.clone().iter_role(Role::BackupStore) {
            let directory = self.cluster.directory.join(&node.name);
            let path = directory.display();
            anyhow::ensure!(
                directory.exists(),
                "the backup's directory {path} is missing"
            );
            self.start_node(&node.name).await?;
        }
        Ok(ObjectClient::new(&self.cluster.get_backup_store_options())?)
    }

    pub fn has_journal(&self, name: &str) -> bool {
        let path = self.cluster.directory.join(name).join("journal");
        path.try_exists().unwrap_or(true)
    }

    /// Starts each log node that is down and has a journal. One that fails counts as silent.
    pub async fn start_log_nodes(&mut self) {
        for node in self.cluster.clone().iter_role(Role::LogNode) {
            if self.has_journal(&node.name)
                && let Err(error) = self.start_node(&node.name).await
            {
                eprintln!("{error:#}");
            }
        }
    }

    /// Stops all nodes that the recovery does not need. `bunting up` fails from now on, until it has finished.
    pub fn begin_recovery(&self) -> anyhow::Result<()> {
        self.save_progress(&())?;
        let nodes = self.cluster.get_nodes().iter();
        let others = nodes.filter(|node| !matches!(node.role, Role::LogNode | Role::BackupStore));
        self.cluster.kill_nodes(others.map(|node| &node.name))
    }

    fn save_progress(&self, progress: &impl Serialize) -> anyhow::Result<()> {
        let directory = &self.cluster.directory;
        replace_file(&directory.join(PROGRESS_FILE), progress)?.sync_all()?;
        Ok(File::open(directory)?.sync_all()?)
    }

    /// Gives the backup's directory to the object store, and every other node an empty one.
    /// Returns the directory to which the previous ones have moved.
    pub fn switch_stores(&mut self, report: &impl Serialize, id: &str) -> anyhow::Result<PathBuf> {
        self.save_progress(report)?;
        self.cluster.stop_all_nodes(false)?;
        let cluster = &mut self.cluster;
        let _lock = lock_directory(&cluster.directory)?;
        let retired = (cluster.directory).join(format!("{RETIRED_DIRECTORY_PREFIX}{id}"));
        if !cluster.has_backup_directory() {
            return Ok(retired);
        }
        fs::create_dir_all(&retired)?;
        if cluster.configuration.options.s3_endpoint.take().is_some() {
            cluster.configuration.object_store.endpoints.clear();
            cluster.configuration.add_node(Role::ObjectStore)?;
        }
        // A process of the previous cluster must not reach the new store at the same port.
        cluster.configuration.object_store.secret_access_key = generate_secret();
        cluster.save_configuration()?;
        let move_directory = |source: &str, target: &Path| match fs::rename(
            cluster.directory.join(source),
            target,
        ) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => {
                result.with_context(|| format!("cannot move {source} to {}", target.display()))
            }
        };
        for node in cluster.get_nodes() {
            if !node.role.is_store() {
                move_directory(&node.name, &retired.join(&node.name))?;
            }
        }
        let stores = cluster.iter_role(Role::ObjectStore);
        for (store, backup) in stores.zip(cluster.iter_role(Role::BackupStore)) {
            if cluster.directory.join(&backup.name).try_exists()? {
                move_directory(&store.name, &retired.join(&store.name))?;
                move_directory(&backup.name, &cluster.directory.join(&store.name))?;
            }
        }
        File::open(&cluster.directory)?.sync_all()?;
        Ok(retired)
    }
}

impl Drop for LocalRecovery {
    fn drop(&mut self) {
        // A node that survives is found by `bunting down`.
        let _ = self.cluster.kill_nodes(self.started_nodes.iter());
    }
}
