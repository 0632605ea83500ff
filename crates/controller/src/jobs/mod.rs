//! Starts the worker of an undo or a comparison, and passes its response on.
//!
//! The controller keeps the job's authority, its lease and its computes. The rows stay in the worker.

mod calls;
mod sequence_log;

pub use calls::create_router;

use crate::{Controller, history_leases::HistoryLease, token_watch::TokenWatch};
use api::UndoEntry;
use bytes::Bytes;
use catalog::{Authority, ClientRequest, TenantRecord};
use control_protocol::error::{Error, Result};
use control_protocol::{ClusterView, assignments};
use futures::{Stream, future::OptionFuture};
use parking_lot::Mutex;
use rpc::ingress::{self, ServiceLogin};
use service_session::{ServiceDatabase, request_admission};
use std::collections::{BTreeMap, HashMap};
use std::{sync::Arc, time::Duration};
use tokio::{
    io::DuplexStream,
    sync::{mpsc, watch},
};
use tokio_util::either::Either;
use types::{BranchId, FormatVersion};
use undo_worker::messages::{Job, Task};

const PREPARATION_TIMEOUT: Duration = Duration::from_secs(90);
/// A client that stops reading must not hold its job for ever.
const SEND_TIMEOUT: Duration = Duration::from_secs(600);
const COMMIT_END_TIMEOUT: Duration = Duration::from_secs(60);
const LOCAL_BUFFER_BYTES: usize = 64 << 10;

/// The running jobs of this process, by ID.
static JOBS: Mutex<BTreeMap<u64, Arc<JobContext>>> = Mutex::new(BTreeMap::new());

type WorkerStream = Either<rpc::Stream, DuplexStream>;

pub struct JobContext {
    id: u64,
    controller: Arc<Controller>,
    pub tenant: Arc<TenantRecord>,
    authority: Authority,
    /// `None` for the operator's job.
    token: Option<Arc<TokenWatch>>,
    lease: Option<HistoryLease>,
    /// The job commits changes on its branch.
    is_write: bool,
    /// The tenant's record may list the job's commit, and only the worker can report its end.
    is_committing: watch::Sender<bool>,
    databases: Mutex<HashMap<u64, ServiceDatabase>>,
}

/// The branch that a worker's call applies to.
struct JobBranch {
    job: Arc<JobContext>,
    id: BranchId,
}

/// Dropping it releases the job's lease and computes.
struct Registration(u64);

impl Drop for Registration {
    fn drop(&mut self) {
        JOBS.lock().remove(&self.0);
    }
}

impl JobContext {
    pub fn new(
        controller: Arc<Controller>,
        tenant: Arc<TenantRecord>,
        request: &ClientRequest,
        lease: Option<HistoryLease>,
    ) -> Self {
        let create_watch = |hash| TokenWatch::new(controller.clone(), tenant.name.clone(), hash);
        Self {
            token: request.expected.token.map(create_watch).map(Arc::new),
            id: rand::random(),
            controller,
            tenant,
            authority: request.authority,
            lease,
            is_write: false,
            is_committing: watch::Sender::new(false),
            databases: Mutex::default(),
        }
    }

    /// Returns the stream to a new worker on the compute host of `branch`, and the address of its node.
    async fn start_worker(&self, branch: BranchId) -> Result<(WorkerStream, String)> {
        let (controller, node) = (self.controller.as_ref(), &self.controller.node);
        // A host of an earlier release would take the stream for a session.
        if controller.get_format_version() < FormatVersion::V3 {
            let (stream, worker_stream) = tokio::io::duplex(LOCAL_BUFFER_BYTES);
            tokio::spawn(undo_worker::serve_job(worker_stream, node.client.clone()));
            return Ok((Either::Right(stream), node.address.address.clone()));
        }
        let start = |tenant: Arc<TenantRecord>| async move {
            let spec = tenant.build_compute_spec(tenant.get_live_branch(branch)?);
            let login = ServiceLogin {
                controller_address: Some(node.address.address.clone()),
                starts_worker: true,
                ..ServiceLogin::default()
            };
            let stream = request_admission(&node.client, &spec, login).await?;
            ingress::allow_backpressure(&stream).map_err(Error::new_unavailable)?;
            Ok((Either::Left(stream), spec.host.address))
        };
        assignments::run_with_failover(controller, self.tenant.clone(), Some(branch), start).await
    }

    /// Returns chunks of whole JSON lines. Dropping the stream or revoking the token cancels the job, whose
    /// end drops `permit`.
    pub async fn start_job<P: Send + 'static>(
        mut self,
        branch: BranchId,
        task: Task,
        permit: P,
    ) -> Result<impl Stream<Item = Bytes> + use<P>> {
        self.is_write = matches!(&task, Task::Undo(undo) if undo.mode == api::UndoMode::Apply);
        let context = Arc::new(self);
        let registration = Registration(context.id);
        JOBS.lock().insert(registration.0, context.clone());
        let (mut stream, node_address) = context.start_worker(branch).await?;
        let client = context.controller.node.client.clone();
        let job = Job {
            id: registration.0,
            controller_address: context.controller.node.address.address.clone(),
            node_address: node_address.clone(),
            task,
        };
        let mut silence =
            Box::pin(async move { node::wait_for_silence(&client, &node_address).await });
        let prepare = async {
            ingress::write_value(&mut stream, &job).await?;
            ingress::read_value::<std::result::Result<(), api::ApiError>>(&mut stream).await
        };
        tokio::select! {
            result = prepare => result.map_err(|_| report_lost_worker())??,
            () = &mut silence => return Err(report_lost_worker()),
            () = tokio::time::sleep(PREPARATION_TIMEOUT) => {
                let message = format!("the branches did not answer within {PREPARATION_TIMEOUT:?}");
                return Err(Error::new_unavailable(message));
            }
        }
        let (sender, receiver) = mpsc::channel(1);
        let (token, mut commit_states) = (context.token.clone(), context.is_committing.subscribe());
        tokio::spawn(async move {
            let revocation = token.as_deref().map(TokenWatch::wait_for_revocation);
            let cancellation = async {
                let is_revoked = tokio::select! {
                    Some(()) = OptionFuture::from(revocation) => true,
                    () = sender.closed() => false,
                };
                // A commit without a known outcome makes a revocation restart the branch's compute.
                let commit_end = commit_states.wait_for(|is_committing| !is_committing);
                let _ = tokio::time::timeout(COMMIT_END_TIMEOUT, commit_end).await;
                is_revoked
            };
            let is_interrupted = tokio::select! {
                result = forward_chunks(stream, &sender) => result.is_err(),
                () = silence => true,
                is_revoked = cancellation => is_revoked,
            };
            drop((registration, permit));
            if is_interrupted {
                // After a revocation, `deliver_chunks` replaces this entry.
                let entry = format_error_entry(report_lost_worker());
                let _ = sender.send_timeout(entry, SEND_TIMEOUT).await;
            }
        });
        Ok(deliver_chunks(receiver, context.token.clone()))
    }
}

/// A comparison's error has the same form as an undo's.
fn format_error_entry(error: Error) -> Bytes {
    format!("{}\n", serde_json::json!(UndoEntry::Error(error.0))).into()
}

/// Checks `token` as each chunk leaves, because a chunk can wait for a client that does not read.
fn deliver_chunks(
    receiver: mpsc::Receiver<Bytes>,
    token: Option<Arc<TokenWatch>>,
) -> impl Stream<Item = Bytes> {
    futures::stream::unfold(Some((receiver, token)), |state| async move {
        let (mut receiver, token) = state?;
        let chunk = receiver.recv().await?;
        if let Some(token) = &token
            && let Err(error) = token.check_token().await
        {
            let message = format!("{error}; an undo is either complete or absent");
            return Some((format_error_entry(Error::new(error.0.code, message)), None));
        }
        Some((chunk, Some((receiver, token))))
    })
}

async fn forward_chunks(mut stream: WorkerStream, sender: &mpsc::Sender<Bytes>) -> rpc::Result<()> {
    while let Some(chunk) = ingress::read_value(&mut stream).await?
        && sender.send_timeout(chunk, SEND_TIMEOUT).await.is_ok()
    {}
    Ok(())
}

fn report_lost_worker() -> Error {
    Error::new_unavailable(
        "the worker process ended, because its compute host failed or it exceeded the tenant's memory limit; \
         an undo is either complete or absent, and is safe to repeat with the same commits or absolute times",
    )
}
