//! Temporary credentials from a command that the operator names. It prints the JSON object of AWS's
//! `credential_process` convention.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
const REFRESH_DELAY_MIN: Duration = Duration::from_secs(1);
const REFRESH_DELAY_MAX: Duration = Duration::from_secs(300);

#[derive(serde::Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CommandOutput {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
    expiration: Option<Timestamp>,
}

/// The latest credentials or, until the command first succeeds, why there are none.
type Latest = Result<Arc<AwsCredential>, String>;

/// Refreshes in the background, so no request waits for the command.
pub(crate) struct CommandCredentials(watch::Receiver<Latest>);

impl CommandCredentials {
    /// Runs `command` on the current runtime, at intervals, until the result is dropped.
    pub fn start(command: String) -> Self {
        let (sender, receiver) = watch::channel(Err("it has not finished yet".to_owned()));
        tasks::spawn_critical_task("the credentials refresh", async move {
            tokio::select! {
                () = refresh_credentials(&command, &sender) => {}
                () = sender.closed() => {}
            }
        });
        Self(receiver)
    }
}

impl std::fmt::Debug for CommandCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("CommandCredentials")
    }
}

#[async_trait::async_trait]
impl CredentialProvider for CommandCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        self.0
            .borrow()
            .clone()
            .map_err(|reason| object_store::Error::Generic {
                store: "S3",
                source: format!("--s3-credentials-command gave no credentials: {reason}").into(),
            })
    }
}

/// After a failure, the previous credentials stay in use: the store decides when they have expired.
async fn refresh_credentials(command: &str, latest: &watch::Sender<Latest>) {
    loop {
        let delay = match run_command(command).await {
            Ok(output) => {
                let _ = latest.send(Ok(Arc::new(AwsCredential {
                    key_id: output.access_key_id,
                    secret_key: output.secret_access_key,
                    token: output.session_token,
                })));
                output.expiration.map_or(Duration::MAX, |expiration| {
                    let lifetime = expiration.duration_since(Timestamp::now());
                    Duration::try_from(lifetime / 2).unwrap_or(Duration::ZERO)
                })
            }
            Err(error) => {
                let error = format!("{error:#}");
                tracing::warn!(error, "--s3-credentials-command failed");
                if latest.borrow().is_err() {
                    let _ = latest.send(Err(error));
                }
                Duration::ZERO
            }
        };
        sleep(delay.clamp(REFRESH_DELAY_MIN, REFRESH_DELAY_MAX)).await;
    }
}

async fn run_command(command: &str) -> anyhow::Result<CommandOutput> {
    // Errors can reach clients, so the command's messages go only to the node's log.
    let child = tokio::process::Command::new("/bin/sh")
        .args(["-c", command])
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let output = timeout(COMMAND_TIMEOUT, child.wait_with_output()).await;
    let output = output.with_context(|| format!("it did not finish in {COMMAND_TIMEOUT:?}"))??;
    ensure!(output.status.success(), "it ended with {}", output.status);
    // The parser's message can quote a secret.
    serde_json::from_str(str::from_utf8(&output.stdout)?.trim_start_matches('\u{feff}')).map_err(|error| {
        anyhow::anyhow!(
            "its output is invalid at line {}, column {}: expected a JSON object with AccessKeyId, \
             SecretAccessKey, and optionally SessionToken and an RFC 3339 Expiration",
            error.line(),
            error.column()
        )
    })
}
