//! The peer: stock PostgreSQL, restored from a base backup and WAL.
//!
//! The peer gets its best case. Its backup and WAL are local files, not objects; it takes no
//! checkpoint during a run without a [`CheckpointProfile`]; and a copy counts as open as soon as
//! replay pauses at the target, without the promotion that would make it writable.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use local_cluster::{PortBlock, ProcessId, Signal};
use parking_lot::Mutex;
use tokio::process::Command;

use super::{CERTIFICATE_FILE, Database, KEY_FILE, client_network::CLIENT_ADDRESS, delay};
use crate::{Setup, connect_client, run_program};

/// `nobody`. PostgreSQL refuses to run as root.
const UNPRIVILEGED_ID: u32 = 65534;
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const PORTS_PER_BLOCK: usize = 99;

const SETTINGS: &str = "
    listen_addresses = '127.0.0.1'
    unix_socket_directories = ''
    max_connections = 300
    checkpoint_timeout = 30min
    max_wal_size = 32GB
    update_process_title = off
    dynamic_shared_memory_type = mmap";

/// PostgreSQL's lower limit of `checkpoint_timeout`.
const CHECKPOINT_INTERVAL_MIN: Duration = Duration::from_secs(30);
const CHECKPOINT_INTERVAL_MAX: Duration = Duration::from_secs(1800);

/// For a load whose log consists mostly of full-page images (journal/dense-peer.md).
const CHECKPOINT_SETTINGS: &str = "
    wal_compression = lz4
    wal_buffers = 64MB
    min_wal_size = 8GB
    bgwriter_delay = 10ms
    bgwriter_lru_maxpages = 1000
    maintenance_io_concurrency = 128";

/// The configuration of a peer whose data exceeds its memory, and which takes checkpoints under load.
#[derive(Clone, Copy)]
pub(crate) struct CheckpointProfile {
    pub shared_buffers_bytes: u64,
    pub interval: Duration,
}

impl CheckpointProfile {
    fn format_settings(self) -> String {
        let interval = self
            .interval
            .clamp(CHECKPOINT_INTERVAL_MIN, CHECKPOINT_INTERVAL_MAX);
        format!(
            "{CHECKPOINT_SETTINGS}\nshared_buffers = {}kB\ncheckpoint_timeout = {}s",
            self.shared_buffers_bytes / 1024,
            interval.as_secs()
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Peer {
    /// Two synchronous standbys, of which one must confirm: the same durability as Bunting
    Standbys,
    /// One server, with a local fsync
    Stock,
    /// One server with fsync=off: no durability, and the most that PostgreSQL can do
    Ceiling,
}

impl Peer {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Standbys => "standbys",
            Self::Stock => "stock",
            Self::Ceiling => "ceiling",
        }
    }
}

pub(crate) struct Postgres {
    peer: Peer,
    directory: PathBuf,
    program_directory: PathBuf,
    settings: String,
    /// Those of the command line, which override all others.
    requested_settings: String,
    password: String,
    user_id: Option<u32>,
    round_trip: Option<Duration>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By server name: the name of its role in the report, and its postmaster.
    servers: HashMap<String, (&'static str, ProcessId)>,
    port_blocks: Vec<PortBlock>,
    used_port_count: usize,
}

impl Postgres {
    pub fn new(
        peer: Peer,
        directory: &Path,
        program_directory: &Path,
        setup: &Setup,
    ) -> anyhow::Result<Self> {
        let user_id = rustix::process::geteuid()
            .is_root()
            .then_some(UNPRIVILEGED_ID);
        std::os::unix::fs::chown(directory, user_id, user_id)?;
        let mut settings = format!(
            "{SETTINGS}\nshared_buffers = {}kB\n",
            setup.shared_buffers.as_u64() / 1024
        );
        if peer == Peer::Ceiling {
            settings += "fsync = off\nfull_page_writes = off\n";
        }
        if setup.tls {
            std::os::unix::fs::chown(directory.join(KEY_FILE), user_id, user_id)?;
            settings += &format!(
                "ssl = on\nssl_cert_file = '../{CERTIFICATE_FILE}'\nssl_key_file = '../{KEY_FILE}'\n"
            );
        }
        let mut requested_settings = String::new();
        for setting in setup.postgres_settings.iter().chain(&setup.peer_settings) {
            let (name, value) = setting
                .split_once('=')
                .context("a setting must be NAME=VALUE")?;
            requested_settings += &format!("{name} = {}\n", quote_setting(value.trim()));
        }
        Ok(Self {
            peer,
            directory: directory.to_owned(),
            program_directory: program_directory.to_owned(),
            settings,
            requested_settings,
            password: format!("{:032x}", rand::random::<u128>()),
            user_id,
            round_trip: setup.round_trip,
            state: Mutex::default(),
        })
    }

    fn build_command(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.directory);
        if let Some(id) = self.user_id {
            command.uid(id).gid(id);
        }
        command
    }

    fn build_postgres_command(&self, name: &str) -> Command {
        let mut command = self.build_command(self.program_directory.join(name));
        command.env("PGPASSWORD", &self.password);
        command
    }

    pub(super) fn get_data_directory(&self, name: &str) -> PathBuf {
        self.directory.join(format!("postgres-{name}"))
    }

    fn append_settings(&self, name: &str, settings: &str) -> anyhow::Result<()> {
        let path = self.get_data_directory(name).join("postgresql.conf");
        Ok(writeln!(
            File::options().append(true).open(path)?,
            "{settings}"
        )?)
    }

    fn allocate_port(&self) -> anyhow::Result<u16> {
        let mut state = self.state.lock();
        let index = state.used_port_count;
        if index.is_multiple_of(PORTS_PER_BLOCK) {
            state.port_blocks.push(PortBlock::reserve()?);
        }
        state.used_port_count += 1;
        Ok(state.port_blocks[index / PORTS_PER_BLOCK].base_port + (index % PORTS_PER_BLOCK) as u16)
    }

    pub async fn create_primary(
        &self,
        name: &str,
        profile: Option<CheckpointProfile>,
    ) -> anyhow::Result<Database> {
        let mut password_file = tempfile::NamedTempFile::new_in(&self.directory)?;
        password_file.write_all(self.password.as_bytes())?;
        std::os::unix::fs::chown(&password_file, self.user_id, self.user_id)?;
        let mut initdb = self.build_postgres_command("initdb");
        initdb.args([
            "--username=bench",
            "--auth=scram-sha-256",
            "--locale=C.UTF-8",
            "--no-sync",
        ]);
        initdb.arg("--pwfile").arg(password_file.path());
        run_program(initdb.arg(self.get_data_directory(name))).await?;
        let rules_path = self.get_data_directory(name).join("pg_hba.conf");
        let mut rules = File::options().append(true).open(rules_path)?;
        writeln!(rules, "hostssl all all {CLIENT_ADDRESS}/32 scram-sha-256")?;
        self.append_settings(name, &self.settings)?;
        if let Some(profile) = profile {
            self.append_settings(name, &profile.format_settings())?;
        }
        self.append_settings(name, &self.requested_settings)?;
        let primary = self
            .start_server(name, name, "postgres", "SELECT true")
            .await?;
        if self.peer == Peer::Standbys {
            self.add_standbys(&primary).await?;
        }
        Ok(primary)
    }

    async fn add_standbys(&self, primary: &Database) -> anyhow::Result<()> {
        for standby in ["s1", "s2"] {
            let name = format!("{}-{standby}", primary.name);
            self.copy_server(
                primary,
                &name,
                &["--write-recovery-conf", "--create-slot", "--slot", standby],
            )
            .await?;
            self.append_settings(&name, &format!("cluster_name = {standby}"))?;
            self.set_primary_address(&name, primary)?;
            self.start_server(&primary.name, &name, "standbys", "SELECT true")
                .await?;
        }
        let client = connect_client(&primary.url).await?;
        client
            .batch_execute("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (s1, s2)'")
            .await?;
        client.batch_execute("SELECT pg_reload_conf()").await?;
        let sql = "SELECT count(*) = 2 FROM pg_stat_replication WHERE sync_state = 'quorum'";
        while !client.query_one(sql, &[]).await?.get::<_, bool>(0) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Starts a checkpoint interval, once the standbys have replayed the whole log.
    pub async fn start_checkpoint_interval(primary: &Database) -> anyhow::Result<()> {
        let client = connect_client(&primary.url).await?;
        let sql = "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE replay_lsn < flush_lsn)";
        while client.query_one(sql, &[]).await?.get::<_, bool>(0) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        // The interval counts from a checkpoint's start, and the second has nothing to write.
        Ok(client.batch_execute("CHECKPOINT; CHECKPOINT").await?)
    }

    /// Replication is in cleartext, as between Bunting's nodes on loopback.
    fn set_primary_address(&self, standby: &str, primary: &Database) -> anyhow::Result<()> {
        let config: tokio_postgres::Config = primary.url.parse()?;
        let mut address = SocketAddr::from((Ipv4Addr::LOCALHOST, config.get_ports()[0]));
        if let Some(round_trip) = self.round_trip {
            address = delay::start_relay(round_trip, move || Ok(address))?;
        }
        let url = format!("postgresql://bench@{address}?sslmode=disable");
        let path = self
            .get_data_directory(standby)
            .join("postgresql.auto.conf");
        let mut file = File::options().append(true).open(path)?;
        Ok(writeln!(file, "primary_conninfo = '{url}'")?)
    }

    async fn copy_server(
        &self,
        primary: &Database,
        name: &str,
        arguments: &[&str],
    ) -> anyhow::Result<()> {
        let url = primary.url.replace(&format!(":{}", self.password), "");
        let mut command = self.build_postgres_command("pg_basebackup");
        command
            .args(["--checkpoint=fast", "--dbname", &url])
            .args(arguments);
        run_program(command.arg("--pgdata").arg(self.get_data_directory(name)))
            .await
            .map(drop)
    }

    /// The backup's slot keeps all later WAL in the primary's `pg_wal`, which serves as the archive.
    pub async fn take_base_backup(&self, primary: &Database) -> anyhow::Result<()> {
        let name = format!("{}-backup", primary.name);
        self.copy_server(primary, &name, &["--create-slot", "--slot", "archive"])
            .await
    }

    pub async fn restore_database(
        &self,
        source: &Database,
        name: &str,
        time: Timestamp,
    ) -> anyhow::Result<Database> {
        // Replay finds its target at the first commit after `time`, so there must be one.
        let client = connect_client(&source.url).await?;
        client.batch_execute("SELECT pg_current_xact_id()").await?;
        client.batch_execute("SELECT pg_switch_wal()").await?;
        let backup = self.get_data_directory(&format!("{}-backup", source.name));
        let directory = self.get_data_directory(name);
        run_program(
            self.build_command("cp")
                .arg("-a")
                .args([&backup, &directory]),
        )
        .await?;
        File::create(directory.join("recovery.signal"))?;
        let settings = format!(
            "restore_command = 'cp ../postgres-{}/pg_wal/%f %p'
             recovery_target_time = '{}'
             recovery_target_timeline = current
             recovery_target_action = pause",
            source.name,
            time.strftime("%F %T%.6f+00"),
        );
        self.append_settings(name, &settings)?;
        let is_ready_sql = "SELECT pg_get_wal_replay_pause_state() = 'paused'";
        self.start_server(&source.name, name, "copies", is_ready_sql)
            .await
    }

    /// Starts a server, and waits until `is_ready_sql` returns true.
    async fn start_server(
        &self,
        source: &str,
        name: &str,
        role: &'static str,
        is_ready_sql: &str,
    ) -> anyhow::Result<Database> {
        let port = self.allocate_port()?;
        let log_path = self.directory.join(format!("{name}.log"));
        let mut command = self.build_postgres_command("postgres");
        command
            .arg("-D")
            .arg(self.get_data_directory(name))
            .args(["-p", &port.to_string()]);
        let mut child = command.stderr(File::create(&log_path)?).spawn()?;
        let process = child.id().and_then(|pid| ProcessId::find(pid as i32));
        let process = process.context("postgres exited at once")?;
        self.state
            .lock()
            .servers
            .insert(name.to_owned(), (role, process));
        let url = format!(
            "postgresql://bench:{}@127.0.0.1:{port}/postgres",
            self.password
        );
        let mut client = None;
        loop {
            if client.is_none() {
                client = connect_client(&url).await.ok();
            }
            if let Some(client) = &client
                && client
                    .query_one(is_ready_sql, &[])
                    .await
                    .is_ok_and(|row| row.get(0))
            {
                break;
            }
            ensure!(
                child.try_wait()?.is_none(),
                "{name} exited: {}",
                fs::read_to_string(&log_path)?
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        tokio::spawn(async move { child.wait().await });
        let (source, name) = (source.to_owned(), name.to_owned());
        Ok(Database { source, name, url })
    }

    pub async fn delete_server(&self, name: &str) -> anyhow::Result<()> {
        let server = self.state.lock().servers.remove(name);
        if let Some((_, process)) = server {
            process.send_signal(Signal::QUIT)?;
            while process.is_alive() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(tokio::fs::remove_dir_all(self.get_data_directory(name)).await?)
    }

    pub fn list_processes(&self) -> Vec<(String, ProcessId)> {
        let state = self.state.lock();
        state
            .servers
            .values()
            .map(|(role, process)| (role.to_string(), *process))
            .collect()
    }
}

fn quote_setting(value: &str) -> String {
    format!(
        "'{}'",
        value
            .replace('\\', r"\\")
            .replace('\'', "''")
            .replace('\n', r"\n")
    )
}
