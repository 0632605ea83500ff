//! A consumer of one branch's changes: pg_recvlogical, started again whenever it ends or stalls.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{ATTEMPT_TIMEOUT, Branch};
use crate::record::*;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

/// A connection to a paused node never ends by itself.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const CREATE_SLOT: &str = "SELECT pg_create_logical_replication_slot('feed', 'test_decoding') \
    WHERE NOT EXISTS (SELECT FROM pg_replication_slots)";
const DROP_SLOT: &str = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";

pub struct Consumer {
    branch: Arc<Branch>,
    start: Time,
    /// The latest timestamp of a commit that has arrived.
    commit_times: watch::Receiver<Time>,
    task: AbortOnDropHandle<()>,
}

async fn execute_with_retries(branch: &Arc<Branch>, sql: &str) -> anyhow::Result<()> {
    retry_until_success(sql, RECOVERY_TIMEOUT, || async {
        let session = branch.connect_with_retries().await?;
        timeout(ATTEMPT_TIMEOUT, session.execute_sql(sql)).await?
    })
    .await
}

impl Consumer {
    pub async fn start(branch: Arc<Branch>) -> anyhow::Result<Self> {
        retry_until_success("enabling decoding", RECOVERY_TIMEOUT, || async {
            let command = [
                "tenant",
                "set",
                &branch.tenant,
                "--logical-replication=true",
            ];
            branch.context.service.run_command(&command).await?;
            Ok(branch.run_command(&["compute", "restart"]).await?)
        })
        .await?;
        execute_with_retries(&branch, CREATE_SLOT).await?;
        let program = pg_installation::find_installation(&[], None)?.get_program("pg_recvlogical");
        let (sender, commit_times) = watch::channel(0);
        let source = branch.clone();
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                let result = read_stream(&source, Command::new(&program), &sender).await;
                source.context.recorder.record_recovery_failure(result);
                sleep(RECONNECT_DELAY).await;
            }
        }));
        Ok(Self {
            branch,
            start: get_time(),
            commit_times,
            task,
        })
    }

    /// Waits for a commit that is stamped a second after this call, so the slot also saves a position.
    pub async fn wait_for_commit(&self) -> anyhow::Result<()> {
        let (time, mut commit_times) = (get_time() + 1_000_000, self.commit_times.clone());
        let commit = commit_times.wait_for(|commit_time| *commit_time > time);
        let result = timeout(RECOVERY_TIMEOUT, commit).await.map(drop);
        result.with_context(|| format!("{}: no change arrives", self.branch.id))
    }

    pub async fn finish_stream(self) -> anyhow::Result<()> {
        let (branch, interval) = (self.branch.id.clone(), Interval::end_now(self.start));
        self.wait_for_commit().await?;
        drop(self.task);
        let recorder = &self.branch.context.recorder;
        recorder.record_event(Event::Stream { branch, interval });
        let idle_query = "SELECT count(*) FROM pg_replication_slots WHERE active";
        retry_until_success("the release of a slot", RECOVERY_TIMEOUT, || async {
            let session = self.branch.connect_with_retries().await?;
            anyhow::ensure!(session.query_integers(idle_query).await? == [0]);
            Ok(())
        })
        .await?;
        execute_with_retries(&self.branch, DROP_SLOT).await
    }
}

/// Reads all that the program has written, because it confirms that to the server.
async fn read_stream(
    branch: &Branch,
    mut command: Command,
    commit_times: &watch::Sender<Time>,
) -> anyhow::Result<()> {
    let mut process = command
        .args([
            "--dbname",
            &branch.url,
            "--slot=feed",
            "--start",
            "--file=-",
        ])
        .args(["--no-loop", "--status-interval=1", "--fsync-interval=1"])
        .arg("--option=include-timestamp")
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .context("cannot run pg_recvlogical")?;
    let mut lines = BufReader::new(process.stdout.take().context("stdout is piped")?).lines();
    let (mut ids, recorder) = (Vec::new(), &branch.context.recorder);
    loop {
        let Ok(line) = timeout(STALL_TIMEOUT, lines.next_line()).await else {
            process.start_kill()?;
            continue;
        };
        let Some(line) = line? else { return Ok(()) };
        if line.starts_with("table public.heads: UPDATE") {
            let (_, value) = (line.split_once(" transaction_id[bigint]:"))
                .with_context(|| format!("a column is missing in {line:?}"))?;
            ids.push(value.split(' ').next().unwrap_or_default().parse()?);
        } else if line.starts_with("COMMIT") {
            for id in ids.drain(..) {
                let (branch, time) = (branch.id.clone(), get_time());
                let commit = StreamedCommit { branch, id, time };
                recorder.record_event(Event::StreamedCommit(commit));
            }
            let (_, time) = line.split_once("(at ").context("a commit has no time")?;
            let time: jiff::Timestamp = time.trim_end_matches(')').parse()?;
            commit_times.send_replace(time.as_microsecond());
        }
    }
}
