//! Sessions of the service role, on a branch's compute or on a snapshot compute of its past.

use crate::Controller;
use catalog::{Authority, Refusal, TenantRecord};
use control_protocol::{
    ClusterView, assignments,
    error::{Error, Result},
    parking,
};
use node::wait_for_silence;
use pg_diff::Session;
use rpc::Stream;
use rpc::ingress::{self, Admission, ConnectClient, ServiceLogin, ServiceSetup, SnapshotSpec};
use std::sync::Arc;
use tokio::io::DuplexStream;
use types::names::{CLOSED_DATABASE_OPTION, SERVICE_ROLE};
use types::{BranchId, ComputeSpec, Lsn};

const RELAY_BUFFER_BYTES: usize = 256 << 10;
/// An undo's sessions on a snapshot compute do not depend on the tenant's limit.
const SNAPSHOT_CONNECTION_COUNT_MIN: u32 = 20;

/// One database of a server in which the service role is set up. A snapshot compute runs until this
/// value and its sessions are dropped.
pub struct ServiceDatabase {
    client: rpc::Client,
    spec: ComputeSpec,
    snapshot: Option<SnapshotSpec>,
    controller_address: Option<String>,
    /// Names the server in error messages.
    label: String,
    database: String,
    _admission: Stream,
}

impl Controller {
    /// Starts the compute of branch `id` unless it runs. Each attempt checks `authority`, which a
    /// promotion can end.
    pub async fn open_live_database(
        &self,
        tenant: &Arc<TenantRecord>,
        id: BranchId,
        authority: Authority,
        setup: &ServiceSetup,
    ) -> Result<ServiceDatabase> {
        let open = |tenant: Arc<TenantRecord>| async move {
            authority.check_branch(tenant.get_live_branch(id)?)?;
            let tenant = parking::wake_log(self, &tenant, id)
                .await?
                .unwrap_or(tenant);
            let branch = authority.check_branch(tenant.get_live_branch(id)?)?;
            let spec = tenant.build_compute_spec(branch);
            self.open_database(spec, None, branch.name.clone(), setup)
                .await
        };
        assignments::run_with_failover(self, tenant.clone(), Some(id), open).await
    }

    /// Starts a snapshot compute at `lsn`, a committed record boundary in the lineage of branch `id`.
    pub async fn open_snapshot_database(
        &self,
        tenant: &Arc<TenantRecord>,
        id: BranchId,
        lsn: Lsn,
        setup: &ServiceSetup,
    ) -> Result<ServiceDatabase> {
        let open = |tenant: Arc<TenantRecord>| async move {
            let branch = tenant.get_branch(id)?;
            let mut lineage = tenant.iter_lineage(branch);
            let segment = lineage.find(|segment| segment.start.lsn <= lsn);
            let mut spec = tenant.build_compute_spec(segment.ok_or(Refusal::BelowHorizon)?);
            if let Some(count) = &mut spec.settings.max_connections {
                *count = SNAPSHOT_CONNECTION_COUNT_MIN.max(*count);
            }
            let topology = self
                .get_topology()
                .require_version(tenant.postgres_major_version)?;
            spec.host = topology
                .choose_compute_host(BranchId::generate())?
                .record
                .node
                .clone();
            let snapshot = SnapshotSpec {
                id: rand::random(),
                lsn,
            };
            let label = format!("{} at {lsn}", branch.name);
            self.open_database(spec, Some(snapshot), label, setup).await
        };
        assignments::run_with_failover(self, tenant.clone(), None, open).await
    }

    async fn open_database(
        &self,
        spec: ComputeSpec,
        snapshot: Option<SnapshotSpec>,
        label: String,
        setup: &ServiceSetup,
    ) -> Result<ServiceDatabase> {
        let client = self.node.client.clone();
        // A session on a snapshot holds no lock that an application needs.
        let controller_address = snapshot
            .is_none()
            .then(|| self.node.address.address.clone());
        let login = ServiceLogin {
            snapshot,
            controller_address: None,
            setup: Some(setup.clone()),
        };
        Ok(ServiceDatabase {
            _admission: request_admission(&client, &spec, login).await?,
            client,
            spec,
            snapshot,
            controller_address,
            label,
            database: setup.database.clone(),
        })
    }
}

impl ServiceDatabase {
    pub async fn open_session(&self) -> Result<Session> {
        self.open_session_in(&self.database, None).await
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
            snapshot: self.snapshot,
            setup: None,
            controller_address: self.controller_address.clone(),
        };
        let mut stream = request_admission(&self.client, &self.spec, login).await?;
        let address = ingress::get_socket(&stream).local_addr();
        let session = ingress::RelaySession {
            client_address: address.map_err(Error::new_unavailable)?,
            timestamps: None,
        };
        ingress::start_relay(&mut stream, &session).await?;
        // A backend whose controller has failed must release its locks, also inside a long query.
        let mut options = "-c client_connection_check_interval=200ms".to_owned();
        options.extend(closed_oid.map(|oid| format!("{CLOSED_DATABASE_OPTION}{oid}")));
        let mut config = pg_diff::Config::new();
        config
            .user(SERVICE_ROLE)
            .dbname(database)
            .application_name("bunting undo")
            .options(&options);
        let stream = adapt_stream(self.relay_until_silent(stream));
        Ok(Session::connect(&self.label, &config, stream).await?)
    }

    /// A paused host closes no stream, so a statement would wait for as long as the pause lasts.
    fn relay_until_silent(&self, mut stream: Stream) -> DuplexStream {
        let size = RELAY_BUFFER_BYTES;
        let (session_end, mut relay_end) = tokio::io::duplex(size);
        let (client, address) = (self.client.clone(), self.spec.host.address.clone());
        tokio::spawn(async move {
            tokio::select! {
                _ = tokio::io::copy_bidirectional_with_sizes(&mut stream, &mut relay_end, size, size) => {}
                () = wait_for_silence(&client, &address) => {}
            }
        });
        session_end
    }
}

async fn request_admission(
    client: &rpc::Client,
    spec: &ComputeSpec,
    login: ServiceLogin,
) -> Result<Stream> {
    let request = ConnectClient {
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
