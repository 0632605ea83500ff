//! The systems under measurement, behind one interface.

mod bunting;
mod client_network;
mod delay;
mod kernel_cache;
mod nodes;
mod postgres;
mod service;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::bail;
use api_client::{Method, Service};
use jiff::Timestamp;
use local_cluster::{ProcessId, TemporaryDirectory};

use crate::Setup;
pub(crate) use bunting::Bunting;
pub(crate) use client_network::{ClientNetwork, isolate_network};
pub(crate) use postgres::Postgres;
pub(crate) use postgres::{CheckpointProfile, Peer};

const CERTIFICATE_FILE: &str = "certificate.pem";
const KEY_FILE: &str = "key.pem";

pub(crate) struct System {
    kind: Kind,
    installation: pg_installation::Installation,
    /// The version of new tenants on a running cluster. A temporary cluster has only one.
    requested_version: Option<u32>,
    read_verification: Option<api::ReadVerification>,
    directory: TemporaryDirectory,
    /// Dropped after `directory`, whose removal stops the object store.
    _object_store_directory: Option<TemporaryDirectory>,
}

enum Kind {
    Bunting(Box<Bunting>),
    /// A running cluster, whose processes cannot be observed or signalled.
    Remote(Service, local_cluster::ServiceOptions),
    Postgres(Box<Postgres>),
}

/// A database, or a restored copy of one.
#[derive(Clone)]
pub(crate) struct Database {
    /// The tenant, or the peer's primary.
    pub source: String,
    pub name: String,
    pub url: String,
}

impl System {
    pub async fn start(
        peer: Option<Peer>,
        setup: &Setup,
        running: Option<&local_cluster::ServiceOptions>,
    ) -> anyhow::Result<Self> {
        let installation = setup.find_installation()?;
        let directory = TemporaryDirectory::create(&std::env::current_exe()?, &setup.directory)?;
        if setup.tls {
            write_certificate(directory.get_path())?;
        }
        let create_directory =
            |parent: &PathBuf| TemporaryDirectory::create(&std::env::current_exe()?, parent);
        let object_store_directory = setup
            .object_store_directory
            .as_ref()
            .map(create_directory)
            .transpose()?;
        let store_path = object_store_directory
            .as_ref()
            .map(TemporaryDirectory::get_path);
        let kind = match (peer, running) {
            (None, None) => Kind::Bunting(
                Bunting::start(&directory.get_cluster_path(), store_path, setup)
                    .await?
                    .into(),
            ),
            (None, Some(options)) if options.has_api_url() => {
                Kind::Remote(options.connect_service()?, options.clone())
            }
            (None, Some(options)) => {
                let cluster = options.directory.open_cluster()?;
                Kind::Bunting(
                    Bunting::start(cluster.get_directory(), None, setup)
                        .await?
                        .into(),
                )
            }
            (Some(peer), _) => Kind::Postgres(Box::new(Postgres::new(
                peer,
                directory.get_path(),
                &installation.program_directory,
                setup,
            )?)),
        };
        Ok(Self {
            kind,
            requested_version: running.and(setup.postgres_version).map(u32::from),
            read_verification: setup.read_verification,
            installation,
            directory,
            _object_store_directory: object_store_directory,
        })
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.get_path()
    }

    pub fn get_program(&self, name: &str) -> PathBuf {
        self.installation.get_program(name)
    }

    pub fn is_peer(&self) -> bool {
        matches!(self.kind, Kind::Postgres(_))
    }

    pub fn is_remote(&self) -> bool {
        matches!(self.kind, Kind::Remote(..))
    }

    pub async fn call_api(
        &self,
        method: Method,
        path: &[&str],
        body: &serde_json::Value,
    ) -> anyhow::Result<serde_json::Value> {
        self.get_service()?.call_endpoint(method, path, body).await
    }

    pub fn get_service(&self) -> anyhow::Result<&Service> {
        match &self.kind {
            Kind::Remote(service, _) => Ok(service),
            _ => Ok(&self.get_bunting()?.service),
        }
    }

    /// For the scenarios that have no counterpart on stock PostgreSQL.
    pub fn get_bunting(&self) -> anyhow::Result<&Bunting> {
        match &self.kind {
            Kind::Bunting(bunting) => Ok(bunting),
            Kind::Remote(..) => bail!("this scenario needs a local cluster"),
            Kind::Postgres(_) => bail!("this scenario does not run on a peer"),
        }
    }

    pub async fn create_database(&self, name: &str) -> anyhow::Result<Database> {
        let version = self.requested_version;
        let database = match &self.kind {
            Kind::Bunting(bunting) => service::open_tenant(&bunting.service, name, version).await?,
            Kind::Remote(service, _) => service::open_tenant(service, name, version).await?,
            Kind::Postgres(postgres) => return postgres.create_primary(name, None).await,
        };
        if let Some(mode) = self.read_verification {
            let settings = serde_json::json!({ "read_verification": mode });
            self.call_api(Method::PATCH, &["tenants", name, "settings"], &settings)
                .await?;
        }
        Ok(database)
    }

    /// Like [`Self::create_database`]. Only a peer uses `profile`.
    pub async fn create_checkpointing_database(
        &self,
        name: &str,
        profile: CheckpointProfile,
    ) -> anyhow::Result<Database> {
        match &self.kind {
            Kind::Postgres(postgres) => postgres.create_primary(name, Some(profile)).await,
            _ => self.create_database(name).await,
        }
    }

    /// Ends the untimed preparation: Bunting gets its faults, and the loaded files reach the disk.
    /// A peer takes no checkpoint, after which it would log a whole page for most transactions.
    pub async fn finish_loading(&self) -> anyhow::Result<()> {
        let directory = std::fs::File::open(self.get_directory())?;
        tokio::task::spawn_blocking(move || rustix::fs::syncfs(directory)).await??;
        match &self.kind {
            Kind::Bunting(bunting) => bunting.inject_faults().await,
            Kind::Remote(..) | Kind::Postgres(_) => Ok(()),
        }
    }

    /// Makes every instant from now on restorable. A peer needs a base backup for that.
    pub async fn enable_restores(&self, database: &Database) -> anyhow::Result<()> {
        match &self.kind {
            Kind::Bunting(_) | Kind::Remote(..) => Ok(()),
            Kind::Postgres(postgres) => postgres.take_base_backup(database).await,
        }
    }

    /// Returns the oldest instant since `start` that is safely inside the retention window.
    pub fn get_oldest_instant(&self, start: Timestamp) -> Timestamp {
        let retention = self.get_bunting().ok().and_then(Bunting::get_retention);
        let margin =
            |retention: Duration| Timestamp::now().checked_sub(retention.mul_f64(0.8)).ok();
        retention
            .and_then(margin)
            .map_or(start, |oldest| oldest.max(start))
    }

    pub async fn restore_database(
        &self,
        source: &Database,
        time: Timestamp,
    ) -> anyhow::Result<Database> {
        let name = format!("copy{:08x}", rand::random::<u32>());
        match &self.kind {
            Kind::Bunting(bunting) => bunting.restore_database(source, &name, time).await,
            Kind::Remote(service, _) => {
                service::restore_database(service, source, &name, time).await
            }
            Kind::Postgres(postgres) => postgres.restore_database(source, &name, time).await,
        }
    }

    pub async fn delete_copy(&self, copy: Database) -> anyhow::Result<()> {
        match &self.kind {
            Kind::Bunting(bunting) => bunting
                .run_command(&["branch", "delete", &copy.source, &copy.name])
                .await
                .map(drop),
            Kind::Remote(service, _) => {
                let path = ["tenants", &copy.source, "branches", &copy.name];
                service
                    .call_without_body::<serde_json::Value>(Method::DELETE, &path)
                    .await
                    .map(drop)
            }
            Kind::Postgres(postgres) => postgres.delete_server(&copy.name).await,
        }
    }

    /// Returns each top-level process, with the name under which its CPU time is reported.
    pub fn list_processes(&self) -> Vec<(String, ProcessId)> {
        match &self.kind {
            Kind::Bunting(bunting) => bunting.list_processes(),
            Kind::Remote(..) => Vec::new(),
            Kind::Postgres(postgres) => postgres.list_processes(),
        }
    }

    pub fn print_logs(&self) {
        if let Kind::Bunting(bunting) = &self.kind {
            bunting.print_logs();
        }
    }
}

fn write_certificate(directory: &Path) -> anyhow::Result<()> {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    let key_path = directory.join(KEY_FILE);
    std::fs::write(directory.join(CERTIFICATE_FILE), certified.cert.pem())?;
    std::fs::write(&key_path, certified.signing_key.serialize_pem())?;
    let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o600);
    Ok(std::fs::set_permissions(key_path, permissions)?)
}
