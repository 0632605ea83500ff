//! Waiting for the service to recover.

use std::time::Duration;

use anyhow::anyhow;

/// A service that fails for this long after its faults were removed needs an operator. Generous,
/// because the test may share its machine: this is no check of speed.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Repeats `attempt` until it succeeds. After `timeout`, returns its last error.
pub async fn retry_until_success<T, F: Future<Output = anyhow::Result<T>>>(
    description: &str,
    timeout: Duration,
    mut attempt: impl FnMut() -> F,
) -> anyhow::Result<T> {
    let mut last_error = anyhow!("no response");
    let attempts = async {
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => last_error = error,
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let result = tokio::time::timeout(timeout, attempts).await;
    result.map_err(|_| last_error.context(format!("{description} failed for {timeout:?}")))
}
