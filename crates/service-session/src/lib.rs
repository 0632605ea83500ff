//! Sessions of the service role, on a branch's compute or on a snapshot compute of its past.

use control_protocol::error::{Error, Result};
use node::wait_for_silence;
use pg_session::Session;
use rpc::Stream;
use rpc::ingress::{self, Admission, ConnectClient, ServiceLogin, SnapshotSpec};
use serde::{Deserialize, Serialize};
use std::any::Any;
use tokio::io::DuplexStream;
use types::ComputeSpec;
use types::names::{CLOSED_DATABASE_OPTION, SERVICE_ROLE};

const RELAY_BUFFER_BYTES: usize = 256 << 10;

/// One database of a server in which the service role is set up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServiceRoute {
    pub spec: ComputeSpec,
    pub snapshot: Option<SnapshotSpec>,
    /// Names the server in error messages.
    pub label: String,
    pub database: String,
}

/// A snapshot compute runs until this value and its sessions are dropped.
pub struct ServiceDatabase {
    pub client: rpc::Client,
    pub route: ServiceRoute,
    /// Of the node that has the sessions. They end once it stops answering pings.
    pub node_address: String,
    /// Keeps the server running.
    pub admission: Box<dyn Any + Send + Sync>,
}

impl ServiceDatabase {
    /// Runs a further set-up on the same server.
    pub async fn run_setup(&self, setup: ingress::ServiceSetup) -> Result<()> {
        let login = ServiceLogin {
            snapshot: self.route.snapshot,
            setup: Some(setup),
            ..ServiceLogin::default()
        };
        request_admission(&self.client, &self.route.spec, login).await?;
        Ok(())
    }

    pub async fn open_session(&self) -> Result<Session> {
        self.open_session_in(&self.route.database, None).await
    }

    /// Opens another database of the same server, in which the set-up's statements have not run.
    /// `closed_oid` is its OID if it refuses connections.
    pub async fn open_session_in(
        &self,
        database: &str,
        closed_oid: Option<u32>,
    ) -> Result<Session> {
        self.open_session_through(database, closed_oid, |stream| stream)
            .await
    }

    /// Like [`Self::open_session_in`]. `adapt_stream` gets the server's stream, and returns the session's.
    pub async fn open_session_through(
        &self,
        database: &str,
        closed_oid: Option<u32>,
        adapt_stream: fn(DuplexStream) -> DuplexStream,
    ) -> Result<Session> {
        let login = ServiceLogin {
            snapshot: self.route.snapshot,
            setup: None,
            // A session on a snapshot holds no lock that an application needs.
            controller_address: self
                .route
                .snapshot
                .is_none()
                .then(|| self.node_address.clone()),
            starts_worker: false,
        };
        let mut stream = request_admission(&self.client, &self.route.spec, login).await?;
        let address = ingress::get_socket(&stream).local_addr();
        let session = ingress::RelaySession {
            client_address: address.map_err(Error::new_unavailable)?,
            timestamps: None,
        };
        ingress::start_relay(&mut stream, &session).await?;
        // A backend whose client has failed must release its locks, also inside a long query.
        let mut options = "-c client_connection_check_interval=200ms".to_owned();
        options.extend(closed_oid.map(|oid| format!("{CLOSED_DATABASE_OPTION}{oid}")));
        let mut config = pg_session::Config::new();
        config
            .user(SERVICE_ROLE)
            .dbname(database)
            .application_name("bunting undo")
            .options(&options);
        let stream = adapt_stream(self.relay_until_silent(stream));
        Ok(Session::connect(&self.route.label, &config, stream).await?)
    }

    /// A paused host closes no stream, so a statement would wait for as long as the pause lasts.
    fn relay_until_silent(&self, mut stream: Stream) -> DuplexStream {
        let size = RELAY_BUFFER_BYTES;
        let (session_end, mut relay_end) = tokio::io::duplex(size);
        let (client, address) = (self.client.clone(), self.route.spec.host.address.clone());
        tokio::spawn(async move {
            tokio::select! {
                _ = tokio::io::copy_bidirectional_with_sizes(&mut stream, &mut relay_end, size, size) => {}
                () = wait_for_silence(&client, &address) => {}
            }
        });
        session_end
    }
}

pub async fn request_admission(
    client: &rpc::Client,
    spec: &ComputeSpec,
    login: ServiceLogin,
) -> Result<Stream> {
    let request = ConnectClient {
        pooled_branch: None,
        replica: None,
        client_address: None,
        spec: spec.clone(),
        may_start: true,
        service: Some(login),
        instant: None,
    };
    let mut stream = client.open_stream(&spec.host.address).await?;
    ingress::write_value(&mut stream, &request).await?;
    tokio::select! {
        admission = ingress::read_value::<rpc::Result<Admission>>(&mut stream) => admission??,
        () = wait_for_silence(client, &spec.host.address) => {
            return Err(Error::new_unavailable(format!("{} does not answer", spec.host.name)));
        }
    };
    Ok(stream)
}
