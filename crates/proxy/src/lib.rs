//! The PostgreSQL endpoint: reads a client's startup message, wakes the branch's compute and
//! connects the two. PostgreSQL authenticates the client.

mod busy_poll;
mod connection;
mod forward;
mod liveness;
mod refusal;
mod relay;
mod route;
mod routing;
mod session_copies;
mod spec_cache;
mod startup;
mod takeovers;

#[cfg(feature = "fuzzing")]
pub use route::fuzzing;

use busy_poll::BusyPoller;
use connection::Proxy;
use node::{Node, NodeOptions, Role, RuntimeThreads, TlsOptions};
use std::{
    net::{IpAddr, SocketAddr},
    num::{NonZeroU32, NonZeroUsize},
    sync::Arc,
    time::Duration,
};
use tokio::net::{TcpListener, TcpStream};

const CORES_PER_THREAD: NonZeroUsize = NonZeroUsize::MIN;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    pub node: NodeOptions,
    /// The IP:PORT on which PostgreSQL clients connect
    #[arg(long, env = "BUNTING_POSTGRES_LISTEN")]
    pub postgres_listen: SocketAddr,
    /// The IP addresses that the zone of --branch-domain lists for this proxy
    /// [default: that of --postgres-listen, unless it is 0.0.0.0 or ::]
    #[arg(
        long = "public-address",
        env = "BUNTING_PUBLIC_ADDRESS",
        value_delimiter = ','
    )]
    pub public_addresses: Vec<IpAddr>,
    #[command(flatten)]
    pub tls: TlsOptions,
    /// Relay also for a compute on this machine, instead of passing it the client's socket.
    /// It is off because it costs CPU time; turn it on to see every session's bytes pass
    /// through the proxy, as in a test of the path between machines (journal/socket-passing.md)
    #[arg(long, env = "BUNTING_ALWAYS_RELAY")]
    pub always_relay: bool,
    /// For how long a thread that relays busy sessions polls for the next message before it sleeps.
    /// Polling saves wake-ups. It is off because it keeps cores busy and gains nothing between machines;
    /// set 300 for relayed clients on the proxy's own, idle machine (journal/socket-passing.md)
    #[arg(long, env = "BUNTING_RELAY_POLL_MICROSECONDS", default_value = "0")]
    #[arg(value_parser = clap::value_parser!(u64).range(..=10_000))]
    pub relay_poll_microseconds: u64,
    /// How many route lookups and compute starts one client IP address may cause per second.
    /// Ten times as many are allowed in a burst.
    #[arg(long, env = "BUNTING_WAKES_PER_SECOND", default_value = "200")]
    pub wakes_per_second: NonZeroU32,
}

pub async fn run_node(options: Options) -> anyhow::Result<()> {
    let node = Node::start(Role::Proxy, options.node).await?;
    let tls = options.tls.load_server_config(options.postgres_listen)?;
    let listener = node::bind_listener(options.postgres_listen)?;
    let (mut addresses, listen_address) = (options.public_addresses, options.postgres_listen.ip());
    if addresses.is_empty() && !listen_address.is_unspecified() {
        addresses.push(listen_address);
    }
    let addresses = addresses.iter().map(IpAddr::to_string).collect();
    node.update_condition(|condition| condition.public_addresses = addresses);
    let router = Arc::new(routing::Router::new(node.clone(), options.wakes_per_second));
    tasks::spawn_critical_task(
        "the adoption of sessions",
        session_copies::adopt_sessions(node.clone(), router.clone()),
    );
    let requests = rpc::Router::new().add_route(
        router.takeovers.clone(),
        takeovers::Takeovers::record_takeover,
    );
    let proxy = Arc::new(Proxy::new(router, tls, options.always_relay));
    let poll_duration = Duration::from_micros(options.relay_poll_microseconds);
    let thread_count = node::get_thread_count(CORES_PER_THREAD);
    let threads =
        RuntimeThreads::start("clients", thread_count, || BusyPoller::start(poll_duration))?;
    tokio::select! {
        result = node.serve_requests(requests, None) => result,
        () = accept_clients(listener, proxy, threads) => Ok(()),
    }
}

async fn accept_clients(
    listener: TcpListener,
    proxy: Arc<Proxy>,
    threads: RuntimeThreads<Arc<BusyPoller>>,
) {
    loop {
        let accepted = listener.accept().await;
        match accepted.and_then(|(socket, peer)| Ok((socket.into_std()?, peer))) {
            Ok((socket, peer)) => {
                let (proxy, thread) = (proxy.clone(), threads.choose_thread());
                thread.runtime.clone().spawn(async move {
                    if let Ok(socket) = TcpStream::from_std(socket) {
                        proxy.serve_client(socket, peer, &thread.state).await;
                    }
                    drop(thread);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "accept failed");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
