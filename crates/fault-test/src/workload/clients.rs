//! The clients that load one branch.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::session::Session;
use super::{Branch, LastCommit, Ledger, PROBE_CHAIN_INDEXES, WRITER_COUNT, long_snapshots};
use crate::record::{Event, convert_to_microseconds, get_time};

/// A client opens a new connection when a request takes this long. Doubles while requests stall.
const STALL_TIMEOUT_MIN: Duration = Duration::from_secs(1);
const STALL_TIMEOUT_MAX: Duration = Duration::from_secs(16);
/// How long the answer to an abandoned request is still awaited and recorded.
const ABANDONED_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// How long the prober keeps its transaction open.
const PROBE_TRANSACTION_DURATION: Duration = Duration::from_secs(3);

const MAINTENANCE_STATEMENTS: [&str; 6] = [
    "VACUUM entries, heads, accounts",
    "VACUUM (FREEZE) entries",
    "VACUUM FULL accounts",
    "REINDEX TABLE accounts",
    "ANALYZE entries",
    "VACUUM FULL pg_class",
];

#[derive(Clone, Copy)]
enum ClientKind {
    Writer { chain_index: usize },
    DenseWriter { chain_index: usize },
    DenseReader(Ledger),
    HeadReader,
    RowReader,
    Maintainer,
    VersionRebuilder,
    VersionReader,
}

impl ClientKind {
    async fn send_request(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Writer { chain_index } => session.extend_chain(chain_index).await,
            Self::DenseWriter { chain_index } => session.advance_ledger(chain_index).await,
            Self::DenseReader(ledger) => session.read_ledger(ledger.build_sample_query()).await,
            Self::HeadReader => session.read_heads().await,
            Self::RowReader => session.read_all_rows(session.read_kind).await.map(drop),
            Self::VersionRebuilder => long_snapshots::rebuild_versions(session).await,
            Self::VersionReader => long_snapshots::read_versions(session).await,
            Self::Maintainer => {
                let statement = MAINTENANCE_STATEMENTS.choose(&mut rand::rng());
                session.execute_sql(statement.unwrap_or(&"")).await
            }
        }
    }

    fn is_reader(self) -> bool {
        matches!(
            self,
            Self::DenseReader(_) | Self::HeadReader | Self::RowReader
        )
    }

    async fn open_session(
        self,
        branch: Arc<Branch>,
        uses_replica: bool,
    ) -> anyhow::Result<Session> {
        if uses_replica {
            return Session::connect_to_replica(branch).await;
        }
        let session = Session::connect(branch).await?;
        match self {
            // An acknowledged commit is durable whatever the client sets.
            Self::Writer { chain_index: 0 } => session.execute_sql("SET synchronous_commit = off"),
            Self::Maintainer => session.execute_sql("SET lock_timeout = '100ms'"),
            _ => return Ok(session),
        }
        .await?;
        Ok(session)
    }
}

/// Starts clients that run until `stop` is cancelled.
pub(super) fn start_clients(branch: &Arc<Branch>, commit_rate: f64, stop: &CancellationToken) {
    let write_interval = Duration::from_secs_f64(WRITER_COUNT as f64 / commit_rate);
    let writers = (0..WRITER_COUNT).map(|chain_index| ClientKind::Writer { chain_index });
    let clients = writers.map(|kind| (kind, write_interval)).chain([
        (ClientKind::HeadReader, Duration::from_millis(20)),
        (ClientKind::RowReader, Duration::from_secs(1)),
        (ClientKind::Maintainer, Duration::from_secs(3)),
    ]);
    let dense_clients = branch.ledger.into_iter().flat_map(|ledger| {
        let writers = ledger
            .get_chain_indexes()
            .map(|chain_index| ClientKind::DenseWriter { chain_index });
        let reader = (ClientKind::DenseReader(ledger), Duration::from_millis(200));
        writers
            .map(move |kind| (kind, ledger.get_write_interval()))
            .chain([reader])
    });
    for (kind, interval) in clients.chain(dense_clients) {
        let has_replica_client = kind.is_reader() && branch.context.settings.has_replica_reads;
        for uses_replica in [false]
            .into_iter()
            .chain(has_replica_client.then_some(true))
        {
            let client = run_client(branch.clone(), kind, uses_replica, interval);
            tokio::spawn(stop.clone().run_until_cancelled_owned(client));
        }
    }
    if branch.context.settings.has_replica_reads {
        for (kind, uses_replica, interval) in [
            (ClientKind::VersionRebuilder, false, Duration::from_secs(1)),
            (ClientKind::VersionReader, true, Duration::from_millis(20)),
        ] {
            let client = run_client(branch.clone(), kind, uses_replica, interval);
            tokio::spawn(stop.clone().run_until_cancelled_owned(client));
        }
    }
    let prober = run_prober(branch.clone());
    tokio::spawn(stop.clone().run_until_cancelled_owned(prober));
}

/// Runs `request` to its end even if the caller stops waiting, so a late answer is recorded.
pub(super) fn spawn_request<T: Send + 'static>(
    branch: &Branch,
    request: impl Future<Output = anyhow::Result<T>> + Send + 'static,
) -> tokio::task::JoinHandle<anyhow::Result<T>> {
    let request = async { timeout(ABANDONED_REQUEST_TIMEOUT, request).await? };
    branch.context.pending_requests.spawn(request)
}

async fn run_client(
    branch: Arc<Branch>,
    kind: ClientKind,
    uses_replica: bool,
    mean_interval: Duration,
) {
    let mut idle_session = None;
    let mut stall_timeout = STALL_TIMEOUT_MIN;
    loop {
        let (session, target) = (idle_session.take(), branch.clone());
        let request = spawn_request(&branch, async move {
            let session = match session {
                Some(session) => session,
                None => kind.open_session(target, uses_replica).await?,
            };
            kind.send_request(&session).await.map(|()| session)
        });
        match timeout(stall_timeout, request).await {
            Ok(Ok(Ok(session))) => {
                idle_session = Some(session);
                stall_timeout = STALL_TIMEOUT_MIN;
                // Even a sleep of zero would wait for the next timer tick.
                if !mean_interval.is_zero() {
                    sleep(mean_interval.mul_f64(rand::random_range(0.0..2.0))).await;
                }
            }
            Ok(_) => sleep(RECONNECT_DELAY.max(mean_interval / 4)).await,
            Err(_) => stall_timeout = STALL_TIMEOUT_MAX.min(stall_timeout * 2),
        }
    }
}

/// Holds idle connections and an open transaction. Once another compute has acknowledged a commit,
/// sends a read, a write and the COMMIT on them: a superseded compute must answer none.
async fn run_prober(branch: Arc<Branch>) {
    loop {
        if probe_compute(&branch).await.is_err() {
            sleep(RECONNECT_DELAY).await;
        }
        branch.probed_compute_id.send_replace(None);
    }
}

async fn probe_compute(branch: &Arc<Branch>) -> anyhow::Result<()> {
    let [open_chain_index, idle_chain_index] = PROBE_CHAIN_INDEXES;
    let setup = async {
        let connect = || Session::connect(branch.clone());
        let (holder, reader, writer) = tokio::try_join!(connect(), connect(), connect())?;
        // With the pages in its cache, a superseded compute needs no other node to answer.
        reader.read_heads().await?;
        let transaction = holder.begin_transaction(open_chain_index, false).await?;
        anyhow::Ok((holder, reader, writer, transaction))
    };
    let (holder, reader, writer, transaction) = timeout(STALL_TIMEOUT_MAX, setup).await??;
    let (compute_id, opened_at) = (transaction.compute_id, get_time());
    branch.probed_compute_id.send_replace(Some(compute_id));
    // The transaction stays open through a fault, because it ends only after another's commit.
    let end_time = opened_at + convert_to_microseconds(PROBE_TRANSACTION_DURATION);
    let is_superseded =
        |commit: &LastCommit| commit.compute_id != compute_id && commit.interval.start > opened_at;
    let mut commits = branch.last_commit.subscribe();
    let is_due = |commit: &LastCommit| is_superseded(commit) || commit.interval.start > end_time;
    let last_commit = *commits.wait_for(is_due).await?;
    let commit = async move { holder.commit_transaction(transaction).await };
    let commit = spawn_request(branch, commit);
    let read = spawn_request(branch, async move { reader.read_heads().await });
    let write = async move { writer.extend_chain(idle_chain_index).await };
    let write = spawn_request(branch, write);
    if is_superseded(&last_commit) {
        let (recorder, branch) = (&branch.context.recorder, branch.id.clone());
        let time = get_time();
        recorder.record_event(Event::StaleWriterProbe { branch, time });
    } else {
        let _ = timeout(STALL_TIMEOUT_MIN, async {
            tokio::join!(commit, read, write)
        })
        .await;
    }
    Ok(())
}
