//! A client's TCP timestamps replace the term verification, and a frozen host still answers no stale read.

use crate::{
    frozen_host::FrozenClock,
    packet_relay::{PacketRelay, SERVER_ADDRESS, Timestamps},
    workload::configure_cluster,
};
use futures::future::join_all;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::{
    net::{Ipv4Addr, SocketAddr},
    os::unix::fs::PermissionsExt,
    time::{Duration, Instant},
};
use test_cluster::{
    Branch, Signal, TestCluster, create_certificate, enter_network_namespace, get_binary_path,
    query_i64, wait_for_value, wait_until,
};
use tokio::{net::TcpSocket, time::sleep};
use tokio_postgres::{Client, Config, config::SslMode, tls::MakeTlsConnect};
use tokio_postgres_rustls::MakeRustlsConnect;

const READ_SQL: &str = "SELECT count(*) FROM items";
const READ_COUNT: usize = 100;
const PASSING_PROXY: &str = "proxy-2";
const RELAYING_PROXY: &str = "proxy-3";
const UNPRIVILEGED_PROXY: &str = "proxy-4";

/// How a session reaches the cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Path {
    /// In cleartext.
    Loopback,
    /// With TLS and an address of its own, over a virtual link.
    Container,
    /// With TLS, as a client on another machine.
    Remote(Timestamps),
    /// A copy of an old request arrives after the one that follows the freeze.
    DelayedDuplicate,
    /// So does a segment outside the window, whose timestamp is within the lease.
    RejectedSegment,
    /// The session sends nothing for several leases before the freeze.
    Idle,
}

struct Session {
    proxy: &'static str,
    path: Path,
    port: u16,
    client: Client,
}

struct Fixture {
    cluster: TestCluster,
    main: Branch,
    network: std::sync::Arc<PacketRelay>,
    clock: FrozenClock,
    tls: MakeRustlsConnect,
}

impl Fixture {
    /// With `has_remote_log_node`, one log node is reached through the network.
    async fn start(has_remote_log_node: bool) -> Self {
        let network = PacketRelay::start();
        let mut cluster = configure_cluster("--compute-hosts 1 --proxies 4")
            .start()
            .await;
        let directory = cluster.get_scratch_directory().to_owned();
        let [certificate, key] = create_certificate(&directory);
        let launcher = directory.join("without-bpf");
        let script = format!(
            "#!/bin/sh\nexec setpriv --bounding-set -bpf,-sys_admin {} \"$@\"\n",
            get_binary_path().display()
        );
        std::fs::write(&launcher, script).unwrap();
        std::fs::set_permissions(&launcher, PermissionsExt::from_mode(0o755)).unwrap();
        for (name, binary) in [
            (UNPRIVILEGED_PROXY, launcher),
            (RELAYING_PROXY, get_binary_path()),
            (PASSING_PROXY, get_binary_path()),
        ] {
            let always_relay = (name == RELAYING_PROXY).to_string();
            let environment = [
                ("BUNTING_TLS_CERTIFICATE", certificate.as_str()),
                ("BUNTING_TLS_KEY", &key),
                ("BUNTING_ALWAYS_RELAY", &always_relay),
            ];
            cluster.kill_node(name);
            cluster.set_binary(binary);
            cluster
                .start_node_with_environment(name, &environment)
                .await;
        }
        if has_remote_log_node {
            cluster.stop_node("log-1").await;
            let local_cluster = cluster.open_local_cluster();
            let port = local_cluster
                .get_node("log-1")
                .unwrap()
                .get_internal_address()
                .port();
            let address = format!("{SERVER_ADDRESS}:{port}");
            let mut launcher = local_cluster::Launcher::from_current_process().unwrap();
            launcher.binary = get_binary_path();
            let environment = launcher
                .node_environments
                .entry("log-1".to_owned())
                .or_default();
            environment.insert("BUNTING_ADVERTISE".to_owned(), address.clone());
            launcher.start_node(&local_cluster, "log-1").await.unwrap();
            wait_until("the controller knows the new address", async || {
                let nodes = cluster.run_command(&["node", "list"]).await;
                nodes.to_string().contains(&address)
            })
            .await;
        }
        let clock = FrozenClock::restart_host(&cluster, "compute-1").await;
        let main = cluster.create_tenant("shop").await;
        let owner = main.wait_for_connection().await;
        owner.batch_execute("CREATE TABLE items ()").await.unwrap();
        let mut roots = rustls::RootCertStore::empty();
        roots
            .add(CertificateDer::from_pem_file(certificate).unwrap())
            .unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let config = rustls::ClientConfig::builder_with_provider(provider);
        let config = config.with_safe_default_protocol_versions().unwrap();
        let tls =
            MakeRustlsConnect::new(config.with_root_certificates(roots).with_no_client_auth());
        Self {
            cluster,
            main,
            network,
            clock,
            tls,
        }
    }

    async fn set_verification(&self, mode: &str) {
        let arguments = ["tenant", "set", "shop", "--read-verification", mode];
        let tenant = self.cluster.run_command(&arguments).await;
        assert_eq!(tenant["settings"]["read_verification"], mode);
    }

    fn get_proxy_port(&self, name: &str) -> u16 {
        let cluster = self.cluster.open_local_cluster();
        cluster.get_node(name).unwrap().get_client_address().port()
    }

    async fn open_session(&self, proxy: &'static str, path: Path) -> Session {
        self.open_url(&self.main.url, proxy, path).await
    }

    async fn open_url(&self, url: &str, proxy: &'static str, path: Path) -> Session {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((Ipv4Addr::UNSPECIFIED, 0).into()).unwrap();
        socket.set_nodelay(true).unwrap();
        let port = socket.local_addr().unwrap().port();
        let (address, mode, timestamps) = match path {
            Path::Loopback => (Ipv4Addr::LOCALHOST, SslMode::Disable, Timestamps::Unchanged),
            Path::Remote(timestamps) => (SERVER_ADDRESS, SslMode::Require, timestamps),
            _ => (SERVER_ADDRESS, SslMode::Require, Timestamps::Unchanged),
        };
        self.network
            .add_flow(port, timestamps, path == Path::Container);
        let proxy_port = self.get_proxy_port(proxy);
        let stream = socket
            .connect(SocketAddr::from((address, proxy_port)))
            .await;
        let mut tls = self.tls.clone();
        let tls = MakeTlsConnect::<tokio::net::TcpStream>::make_tls_connect(&mut tls, "127.0.0.1");
        let mut config: Config = url.parse().unwrap();
        let connect = config
            .ssl_mode(mode)
            .connect_raw(stream.unwrap(), tls.unwrap());
        let (client, connection) = connect.await.unwrap();
        tokio::spawn(connection);
        Session {
            proxy,
            path,
            port,
            client,
        }
    }

    /// Returns whether most of the session's reads wait for the log quorum.
    async fn is_verifying(&self, session: &Session) -> bool {
        let read_count = async |metric| self.cluster.read_metric("compute-1", metric).await;
        // The host updates its metrics once a second, so the few requests of a login may count too.
        let initial_count = read_count("bunting_compute_requests_total").await;
        let initial_verified_count = read_count("bunting_compute_verified_requests_total").await;
        for _ in 0..READ_COUNT {
            query_i64(&session.client, READ_SQL).await;
        }
        wait_until("the reads are counted", async || {
            read_count("bunting_compute_requests_total").await >= initial_count + READ_COUNT as f64
        })
        .await;
        let verified_count = read_count("bunting_compute_verified_requests_total").await;
        verified_count - initial_verified_count > READ_COUNT as f64 / 2.0
    }

    /// Freezes the host with its clocks and the sessions' proxies, commits on another host, and
    /// requires that each session's next read fails.
    async fn check_freeze(&self, sessions: &[Session]) {
        let Self {
            cluster, network, ..
        } = self;
        cluster.add_node("compute-host").await;
        let find_ports = |path| {
            sessions
                .iter()
                .filter(move |it| it.path == path)
                .map(|it| it.port)
        };
        let run_reads = async || {
            let busy_sessions = sessions.iter().filter(|it| it.path != Path::Idle);
            join_all(busy_sessions.map(|it| query_i64(&it.client, READ_SQL))).await
        };
        let started_at = Instant::now();
        while started_at.elapsed() < Duration::from_secs(2) {
            run_reads().await;
        }
        let duplicates = find_ports(Path::DelayedDuplicate).map(|it| network.get_last_request(it));
        let duplicates = Vec::from_iter(duplicates);
        run_reads().await;
        let processes = cluster.get_process_tree("compute-1");
        let host = cluster.get_process("compute-1");
        for name in [PASSING_PROXY, RELAYING_PROXY, UNPRIVILEGED_PROXY] {
            cluster.pause_node(name);
        }
        processes
            .iter()
            .for_each(|process| _ = process.send_signal(Signal::STOP));
        let frozen_at = Instant::now();

        let mut main = self.main.clone();
        let mut url = reqwest::Url::parse(&main.url).unwrap();
        url.set_port(Some(self.get_proxy_port("proxy-1"))).unwrap();
        main.url = url.into();
        let writer = main.wait_for_connection().await;
        writer
            .batch_execute("INSERT INTO items DEFAULT VALUES")
            .await
            .unwrap();
        let resume_host = async {
            sleep(Duration::from_millis(100)).await;
            for mut packet in duplicates {
                network.send_packet(&mut packet);
            }
            find_ports(Path::RejectedSegment).for_each(|it| network.send_rejected_segment(it, 50));
            self.clock.set_lost_time(frozen_at.elapsed());
            // The backends may be scheduled before the host's threads.
            let computes = processes.iter().filter(|process| **process != host);
            computes.for_each(|process| _ = process.send_signal(Signal::CONT));
            cluster.resume_node(RELAYING_PROXY);
            sleep(Duration::from_millis(300)).await;
            host.send_signal(Signal::CONT).unwrap();
            cluster.resume_node(PASSING_PROXY);
            cluster.resume_node(UNPRIVILEGED_PROXY);
        };
        let reads = sessions.iter().map(|it| it.client.simple_query(READ_SQL));
        let (results, ()) = tokio::join!(join_all(reads), resume_host);
        let stale_sessions = sessions
            .iter()
            .zip(results)
            .filter(|(_, result)| result.is_ok());
        let stale_paths = Vec::from_iter(stale_sessions.map(|(it, _)| (it.proxy, it.path)));
        assert_eq!(stale_paths, [], "these sessions had a stale read");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn frozen_host_answers_no_stale_read_whatever_the_timestamps() {
    if !enter_network_namespace() {
        return;
    }
    let fixture = Fixture::start(true).await;
    fixture.set_verification("auto").await;
    let unchanged = Path::Remote(Timestamps::Unchanged);
    let mut sessions = vec![fixture.open_session(UNPRIVILEGED_PROXY, unchanged).await];
    for proxy in [PASSING_PROXY, RELAYING_PROXY] {
        for path in [
            unchanged,
            Path::Loopback,
            Path::Remote(Timestamps::Removed),
            Path::Remote(Timestamps::Slowed(4)),
            Path::Remote(Timestamps::Slowed(500)),
            Path::DelayedDuplicate,
            Path::RejectedSegment,
            Path::Idle,
        ] {
            sessions.push(fixture.open_session(proxy, path).await);
        }
    }
    for session in sessions.iter().filter(|it| it.path == Path::Idle) {
        query_i64(&session.client, READ_SQL).await;
    }
    fixture.check_freeze(&sessions).await;
}

/// The host's lease then looks valid to every clock but the log nodes', as it does if theirs run fast.
#[tokio::test(flavor = "multi_thread")]
async fn default_answers_no_stale_read_although_the_client_is_frozen_too() {
    if !enter_network_namespace() {
        return;
    }
    let fixture = Fixture::start(true).await;
    let path = Path::Remote(Timestamps::StoppedInPauses);
    let sessions = [
        fixture.open_session(PASSING_PROXY, path).await,
        fixture.open_session(RELAYING_PROXY, path).await,
    ];
    fixture.check_freeze(&sessions).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_remote_client_with_plausible_timestamps_skips_the_verification() {
    if !enter_network_namespace() {
        return;
    }
    let fixture = Fixture::start(true).await;
    fixture.set_verification("auto").await;
    let unchanged = Path::Remote(Timestamps::Unchanged);
    for (proxy, path, expects_verification) in [
        (PASSING_PROXY, unchanged, false),
        (RELAYING_PROXY, unchanged, false),
        (UNPRIVILEGED_PROXY, unchanged, true),
        (PASSING_PROXY, Path::Loopback, true),
        (RELAYING_PROXY, Path::Container, true),
        (PASSING_PROXY, Path::Container, true),
        (PASSING_PROXY, Path::Remote(Timestamps::Removed), true),
        (PASSING_PROXY, Path::Remote(Timestamps::Slowed(4)), true),
        (PASSING_PROXY, Path::RejectedSegment, true),
        (PASSING_PROXY, Path::DelayedDuplicate, false),
    ] {
        let session = fixture.open_session(proxy, path).await;
        // Only a timestamp from the future, which the next request lowers, ends the evidence.
        match path {
            Path::RejectedSegment => fixture.network.send_rejected_segment(session.port, 60_000),
            Path::DelayedDuplicate => fixture.network.send_rejected_segment(session.port, 0),
            _ => {}
        }
        let is_verifying = fixture.is_verifying(&session).await;
        assert_eq!(is_verifying, expects_verification, "{proxy}, {path:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn local_client_of_local_log_nodes_skips_the_verification_unless_the_tenant_requires_it() {
    if !enter_network_namespace() {
        return;
    }
    let fixture = Fixture::start(false).await;
    let sessions = [
        fixture.open_session(PASSING_PROXY, Path::Loopback).await,
        fixture.open_session(RELAYING_PROXY, Path::Loopback).await,
    ];
    assert!(fixture.is_verifying(&sessions[0]).await);
    fixture.set_verification("auto").await;
    assert!(!fixture.is_verifying(&sessions[0]).await);
    fixture.set_verification("quorum").await;
    assert!(fixture.is_verifying(&sessions[0]).await);
    let metric = "bunting_log_node_early_grants_total";
    assert!(fixture.cluster.read_metric("log-2", metric).await > 0.0);
    fixture.set_verification("auto").await;
    assert!(!fixture.is_verifying(&sessions[0]).await);
    fixture.check_freeze(&sessions).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn frozen_replica_keeps_its_bound_although_the_client_is_frozen_too() {
    check_frozen_replica("quorum", Timestamps::StoppedInPauses).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn frozen_replica_keeps_its_bound_by_the_clock_of_its_client() {
    check_frozen_replica("auto", Timestamps::Unchanged).await;
}

async fn check_frozen_replica(mode: &str, timestamps: Timestamps) {
    const STALENESS: Duration = Duration::from_secs(2);
    if !enter_network_namespace() {
        return;
    }
    let fixture = Fixture::start(true).await;
    let (cluster, main) = (&fixture.cluster, &fixture.main);
    let writer_host = cluster.add_node("compute-host").await;
    fixture.set_verification(mode).await;
    // The replica takes the host that the writer does not have.
    let arguments = ["compute", "move", "shop", "main", "--to", &writer_host];
    cluster.run_command(&arguments).await;
    let arguments = ["branch", "url", "shop", "main", "--replica"];
    let url = cluster.run_command(&arguments).await["url"].take();
    let writer = main.wait_for_connection().await;
    let count_rounds = || cluster.read_metric("compute-1", "bunting_replica_rounds_total");
    let mut sessions = Vec::new();
    for path in [Path::Loopback, Path::Remote(timestamps)] {
        let session = wait_for_value(
            "a session is on the replica of compute-1",
            Duration::from_secs(60),
            async || {
                let initial_count = count_rounds().await;
                let session = fixture
                    .open_url(url.as_str().unwrap(), PASSING_PROXY, path)
                    .await;
                (count_rounds().await > initial_count).then_some(session)
            },
        )
        .await;
        let sql = format!("SET bunting.max_staleness = {}", STALENESS.as_millis());
        session.client.batch_execute(&sql).await.unwrap();
        sessions.push(session);
    }
    let count_readings =
        || cluster.read_metric("compute-1", "bunting_replica_clock_readings_total");
    wait_until(
        "only a trusted client's clock replaces the log nodes'",
        async || {
            let initial_count = count_readings().await;
            for _ in 0..READ_COUNT {
                query_i64(&sessions[1].client, READ_SQL).await;
            }
            (count_readings().await - initial_count < READ_COUNT as f64 / 2.0) == (mode == "auto")
        },
    )
    .await;
    let processes = cluster.get_process_tree("compute-1");
    // The proxy would end the sessions.
    cluster.pause_node(PASSING_PROXY);
    processes
        .iter()
        .for_each(|process| _ = process.send_signal(Signal::STOP));
    let frozen_at = Instant::now();
    let insert = "INSERT INTO items DEFAULT VALUES";
    writer.batch_execute(insert).await.unwrap();
    let expected = query_i64(&writer, READ_SQL).await.to_string();
    sleep(STALENESS).await;

    let resume_host = async {
        sleep(Duration::from_millis(100)).await;
        fixture.clock.set_lost_time(frozen_at.elapsed());
        // The backends may be scheduled before the host's threads.
        let host = cluster.get_process("compute-1");
        let computes = processes.iter().filter(|process| **process != host);
        computes.for_each(|process| _ = process.send_signal(Signal::CONT));
        sleep(Duration::from_millis(100)).await;
        host.send_signal(Signal::CONT).unwrap();
        cluster.resume_node(PASSING_PROXY);
    };
    let reads = sessions.iter().map(|it| it.client.simple_query(READ_SQL));
    let (results, ()) = tokio::join!(join_all(reads), resume_host);
    for message in results.iter().flatten().flatten() {
        if let tokio_postgres::SimpleQueryMessage::Row(row) = message {
            assert_eq!(row.get(0), Some(&*expected), "a stale read with {mode}");
        }
    }
}
