//! Where a scenario's clients run: beside the servers, or in a network namespace of their own.
//!
//! The servers listen only on loopback. The clients' namespace has no loopback, and routes 127.0.0.1
//! through a veth pair instead.

use std::fs::File;
use std::os::{fd::AsFd, unix::process::CommandExt};
use std::process::Stdio;

use anyhow::{Context, ensure};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::{io::AsyncReadExt, process::Command, runtime::Handle, sync::mpsc, task::JoinHandle};
use tokio_postgres::{Client, Config, config::SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{CERTIFICATE_FILE, Database, System};
use crate::run_program;

pub(super) const CLIENT_ADDRESS: &str = "10.0.0.2";
const SERVER_ADDRESS: &str = "10.0.0.1";
const NAMESPACE_VARIABLE: &str = "BUNTING_BENCH_IS_IN_NAMESPACE";

/// Runs this program again in a private network namespace, so that the machine's network stays unchanged.
pub(crate) async fn isolate_network() -> anyhow::Result<()> {
    if std::env::var_os(NAMESPACE_VARIABLE).is_none() {
        let error = std::process::Command::new("unshare")
            .arg("--net")
            .arg(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .env(NAMESPACE_VARIABLE, "1")
            .exec();
        return Err(error).context("cannot run unshare");
    }
    run_program(Command::new("ip").args(["link", "set", "lo", "up"]))
        .await
        .map(drop)
}

#[derive(Clone)]
pub(crate) struct ClientNetwork {
    runtime: Handle,
    /// The runtime ends with the last sender.
    _owner: mpsc::Sender<()>,
    tls: Option<MakeRustlsConnect>,
}

impl ClientNetwork {
    /// With `is_separate`, [`isolate_network`] must have run.
    pub async fn create(system: &System, is_separate: bool) -> anyhow::Result<Self> {
        let namespace = if is_separate {
            Some(create_namespace().await?)
        } else {
            None
        };
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.enable_all().on_thread_start(move || {
            if let Some(namespace) = &namespace {
                move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))
                    .expect("the creator of a namespace must be able to enter it");
            }
        });
        let (runtime, (owner, mut closed)) = (runtime.build()?, mpsc::channel(1));
        let handle = runtime.handle().clone();
        std::thread::spawn(move || runtime.block_on(closed.recv()));
        let certificate_path = system.get_directory().join(CERTIFICATE_FILE);
        let tls = CertificateDer::from_pem_file(certificate_path)
            .ok()
            .map(configure_tls);
        Ok(Self {
            runtime: handle,
            _owner: owner,
            tls: tls.transpose()?,
        })
    }

    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.runtime.spawn(task)
    }

    /// Must run within [`Self::spawn_task`].
    pub async fn connect_client(&self, database: &Database) -> anyhow::Result<Client> {
        let Some(tls) = self.tls.clone() else {
            return crate::connect_client(&database.url).await;
        };
        let mut config: Config = database.url.parse()?;
        let (client, connection) = config.ssl_mode(SslMode::Require).connect(tls).await?;
        tokio::spawn(connection);
        Ok(client)
    }
}

fn configure_tls(certificate: CertificateDer) -> anyhow::Result<MakeRustlsConnect> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate)?;
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let builder = rustls::ClientConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions()?;
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    // libpq resumes no session, and stock PostgreSQL offers none.
    config.resumption = rustls::client::Resumption::disabled();
    Ok(MakeRustlsConnect::new(config))
}

/// The namespace and its link last as long as the file, or a thread in it.
async fn create_namespace() -> anyhow::Result<File> {
    let parent_id = std::process::id();
    let configure_link = |name: &str, address: &str| {
        format!(
            "ip address add {address}/24 dev {name}; ip link set {name} up
             echo 1 > /proc/sys/net/ipv4/conf/{name}/route_localnet"
        )
    };
    // The kernel removes an earlier namespace's link only after a delay.
    let _ = Command::new("ip")
        .args(["link", "delete", "server"])
        .output()
        .await;
    let script = format!(
        "ip link add name client type veth peer name server netns {parent_id}; {}
         ip route add 127.0.0.1 via {SERVER_ADDRESS}; echo; exec cat",
        configure_link("client", CLIENT_ADDRESS)
    );
    let mut holder = Command::new("unshare")
        .args(["--net", "sh", "-ec", &script])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let is_ready = holder
        .stdout
        .take()
        .context("stdout is piped")?
        .read_u8()
        .await
        .is_ok();
    ensure!(is_ready, "cannot create the clients' network namespace");
    let holder_id = holder
        .id()
        .context("the namespace's first process has exited")?;
    let script = configure_link("server", SERVER_ADDRESS);
    run_program(Command::new("sh").args(["-ec", &script])).await?;
    Ok(File::open(format!("/proc/{holder_id}/ns/net"))?)
}
