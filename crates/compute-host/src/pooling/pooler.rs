//! One PgBouncer process, and its connections to the branch's compute.

use super::{
    PoolKey,
    configuration::{self, CLIENT_PORT, SERVER_PORT, SETTINGS_FILE, USERS_FILE},
    roles::RoleReader,
};
use crate::{
    compute::ComputeGuard,
    host::Host,
    postgres::{ControlGroups, DataDirectory, Process},
    server::{create_directory, limit_resources},
};
use anyhow::{Context, bail, ensure};
use client_handoff::{Handoff, TimestampSource, connect_postmaster};
use parking_lot::Mutex;
use rpc::{
    ErrorKind,
    controller::{BranchSelector, GetComputeSpec},
};
use rustix::process::Signal;
use std::{
    collections::HashMap,
    net::IpAddr,
    os::fd::AsFd,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    net::{UnixListener, UnixStream},
    sync::watch,
};
use tokio_util::sync::CancellationToken;
use types::{ComputeSpec, Term};

const READY_MESSAGE: &str = "process up";
const WAKE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const INSTALLED_PATH: &str = "bunting/pgbouncer/bin/pgbouncer";

/// Dropping it kills the process.
pub struct Pooler {
    key: PoolKey,
    process: Process,
    directory: DataDirectory,
    /// The path of `directory` inside the process.
    inherited_path: String,
    /// Of the compute that the last server connection reached.
    spec: Mutex<Arc<ComputeSpec>>,
    roles: Arc<RoleReader>,
    /// The number of connected clients from each address.
    client_counts: Mutex<HashMap<IpAddr, usize>>,
    /// The last run of the compute that allowed all of those addresses.
    allowing_term: Mutex<Option<Term>>,
    pub backend_count: watch::Sender<usize>,
    /// Disconnects the clients.
    pub ended: CancellationToken,
    _control_groups: ControlGroups,
}

/// Counts a client until it is dropped.
pub struct AddressRegistration<'a>(&'a Pooler, IpAddr);

impl Drop for AddressRegistration<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.client_counts.lock();
        if let Some(count @ 2..) = counts.remove(&self.1) {
            counts.insert(self.1, count - 1);
        }
    }
}

/// Prefers the operator's choice, then the directories into which `make` installs, then `PATH`.
fn find_program(host: &Host) -> anyhow::Result<PathBuf> {
    let caches = [
        Some("/var/cache".into()),
        std::env::home_dir().map(|it| it.join(".cache")),
    ];
    let installed = caches
        .into_iter()
        .flatten()
        .map(|it: PathBuf| it.join(INSTALLED_PATH));
    let path = std::env::var_os("PATH").unwrap_or_default();
    let mut candidates =
        installed.chain(std::env::split_paths(&path).map(|it| it.join("pgbouncer")));
    let program = host.options.pgbouncer.clone();
    program
        .or_else(|| candidates.find(|it| it.is_absolute() && it.exists()))
        .context("the compute host lacks PgBouncer; run `make pgbouncer` there, or set --pgbouncer")
}

impl Pooler {
    /// Returns once it accepts clients.
    pub async fn start(
        host: &Arc<Host>,
        key: PoolKey,
        spec: Arc<ComputeSpec>,
        roles: Arc<RoleReader>,
    ) -> anyhow::Result<Arc<Self>> {
        let directory = create_directory(host, &spec)?;
        let mut command = directory.create_command(find_program(host)?)?;
        let path = command.get_variable("PGDATA").and_then(|it| it.to_str());
        let inherited_path = path
            .context("the command must name its directory")?
            .to_owned();
        command.add_arguments([format!("{inherited_path}/{SETTINGS_FILE}")]);
        write_settings(host, &directory, &inherited_path, &spec)?;
        directory.write_file(
            USERS_FILE,
            &configuration::format_users(&key.role, &key.verifier),
        )?;
        let listener_path = format_socket_path(&directory, SERVER_PORT);
        let listener = UnixListener::bind(&listener_path)?;
        let owner_id = directory.get_owner_id();
        std::os::unix::fs::chown(listener_path, owner_id, owner_id)?;
        let control_groups = limit_resources(host.options.get_limits(&spec.settings), &mut command);
        let (process, output) = host.launcher.launch_process(command).await?;
        let (mut output, mut startup_text) = (BufReader::new(output), String::new());
        while !startup_text.contains(READY_MESSAGE) {
            ensure!(
                output.read_line(&mut startup_text).await? > 0,
                "PgBouncer, which must be 1.22 or later, exited: {startup_text}"
            );
        }
        let pooler = Arc::new(Self {
            key,
            process,
            directory,
            inherited_path,
            spec: Mutex::new(spec),
            roles,
            client_counts: Mutex::default(),
            allowing_term: Mutex::default(),
            backend_count: watch::Sender::new(0),
            ended: CancellationToken::new(),
            _control_groups: control_groups,
        });
        let (host, running) = (host.clone(), pooler.clone());
        tokio::spawn(async move {
            // Its messages can quote a tenant's statements.
            let mut discarded = tokio::io::sink();
            tokio::select! {
                () = running.ended.cancelled() => {}
                _ = tokio::io::copy(&mut output, &mut discarded) => tracing::warn!("PgBouncer exited"),
                () = running.accept_servers(&host, listener) => {}
            }
            running.ended.cancel();
            running.send_signal(Signal::KILL);
        });
        Ok(pooler)
    }

    pub fn send_signal(&self, signal: Signal) {
        self.process.send_signal(signal);
    }

    pub fn register_address(&self, address: IpAddr) -> AddressRegistration<'_> {
        *self.client_counts.lock().entry(address).or_default() += 1;
        AddressRegistration(self, address)
    }

    /// As with a direct session, a client's address stays allowed until the compute's run ends.
    fn allows_clients(&self, guard: &ComputeGuard) -> bool {
        let (mut allowing_term, term) = (self.allowing_term.lock(), guard.get_status().term);
        let is_allowed =
            |address: &IpAddr| guard.get_compute().check_address(Some(*address)).is_ok();
        if *allowing_term != Some(term) && self.client_counts.lock().keys().all(is_allowed) {
            *allowing_term = Some(term);
        }
        *allowing_term == Some(term)
    }

    pub async fn connect_client(&self) -> std::io::Result<UnixStream> {
        connect_postmaster(&format_socket_path(&self.directory, CLIENT_PORT)).await
    }

    async fn accept_servers(self: &Arc<Self>, host: &Arc<Host>, listener: UnixListener) {
        loop {
            let Ok((socket, _)) = listener.accept().await else {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            };
            let (pooler, host) = (self.clone(), host.clone());
            tokio::spawn(async move {
                let serve = pooler.serve_server(&host, socket);
                if let Some(Err(error)) = pooler.ended.run_until_cancelled(serve).await {
                    tracing::info!(branch = %pooler.key.branch, "a pool ends: {error:#}");
                    pooler.ended.cancel();
                }
            });
        }
    }

    /// Passes one of PgBouncer's server connections to the compute, and returns when its backend has exited.
    async fn serve_server(&self, host: &Arc<Host>, socket: UnixStream) -> anyhow::Result<()> {
        let (deadline, socket) = (Instant::now() + WAKE_TIMEOUT, socket.into_std()?);
        let mut backend = loop {
            match self.pass_socket(host, &socket).await {
                Ok(Some(backend)) => break backend,
                Ok(None) => {
                    bail!(
                        "the branch has moved or is replaced, or the role's login or the allowed addresses have changed"
                    )
                }
                Err(error) if Instant::now() >= deadline => return Err(error),
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        };
        drop(socket);
        self.backend_count.send_modify(|count| *count += 1);
        while let Ok(1..) = backend.read(&mut [0]).await {}
        self.backend_count.send_modify(|count| *count -= 1);
        Ok(())
    }

    /// Returns the stream that ends with the backend, or `None` if this pool must end.
    async fn pass_socket(
        &self,
        host: &Arc<Host>,
        socket: &std::os::unix::net::UnixStream,
    ) -> anyhow::Result<Option<UnixStream>> {
        let Some(guard) = self.acquire_compute(host).await? else {
            return Ok(None);
        };
        if !self.allows_clients(&guard) {
            return Ok(None);
        }
        guard.record_client();
        let verifier = self
            .roles
            .read_verifier(&guard, &self.key.role, None)
            .await?;
        if verifier.as_ref() != Some(&self.key.verifier) {
            return Ok(None);
        }
        let spec = guard.get_compute().get_spec();
        let previous = std::mem::replace(&mut *self.spec.lock(), spec.clone());
        if previous.settings != spec.settings {
            write_settings(host, &self.directory, &self.inherited_path, &spec)?;
            self.send_signal(Signal::HUP);
        }
        // Without timestamps, each request waits for a term verification.
        let handoff = Handoff {
            initial_bytes: Vec::new(),
            client_address: None,
            tls: None,
            timestamps: TimestampSource::Missing,
        };
        let mut backend = connect_postmaster(guard.get_socket_path()).await?;
        handoff.send_socket(backend.as_fd(), socket.as_fd())?;
        backend.read_u8().await?;
        Ok(Some(backend))
    }

    /// Finds the compute as a proxy does. Returns `None` if the name no longer leads to this branch and host.
    async fn acquire_compute(&self, host: &Arc<Host>) -> rpc::Result<Option<ComputeGuard>> {
        let cached = ComputeSpec::clone(&self.spec.lock());
        let running = host.find_compute(&cached).await;
        if let Ok(Some(guard)) = running {
            return Ok(Some(guard));
        }
        let request = GetComputeSpec {
            tenant_name: cached.tenant_name.clone(),
            branch: BranchSelector::Name(self.key.branch_name.clone()),
            failed_version: Some(cached.branch.catalog_version),
            client_address: None,
        };
        let spec = match host.node.directory.call_controller(&request).await {
            Ok(spec) => spec,
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
            Err(_) => cached,
        };
        if spec.branch.log.key != self.key.branch || spec.host.name != host.node.address.name {
            return Ok(None);
        }
        host.acquire_compute(spec).await.map(Some)
    }
}

fn format_socket_path(directory: &DataDirectory, port: u16) -> PathBuf {
    directory.get_short_path().join(format!(".s.PGSQL.{port}"))
}

fn write_settings(
    host: &Host,
    directory: &DataDirectory,
    inherited_path: &str,
    spec: &ComputeSpec,
) -> std::io::Result<()> {
    let limits = host.options.get_limits(&spec.settings);
    directory.write_file(
        SETTINGS_FILE,
        &configuration::format_settings(inherited_path, &limits),
    )
}
