//! Forwarding PostgreSQL's log to the host's, and learning from it when the server is ready.

use super::redaction::Redactor;
use crate::log_capture::LogCapture;
use futures::StreamExt;
use governor::{Quota, RateLimiter};
use std::num::NonZeroU32;
use tokio::{net::unix::pipe, sync::watch};
use tokio_util::codec::{AnyDelimiterCodec, FramedRead};
use tracing::Instrument;

/// The SQLSTATE and the process ID.
pub const LINE_PREFIX: &str = "%e [%p] ";

const READY_MESSAGE: &str = "database system is ready to accept connections";
const STANDBY_READY_MESSAGE: &str = "database system is ready to accept read-only connections";
const LINE_BYTES_MAX: usize = 16 << 10;

/// The SQLSTATE classes that concern the operator: resources, system, configuration and internal
/// errors. Other messages quote tenants' data, and appear only at the trace level.
const OPERATOR_CLASSES: [&str; 4] = ["53", "58", "F0", "XX"];

/// A tenant can raise a message with any SQLSTATE, so each server has a share of the host's log.
const WARNING_QUOTA: Quota =
    Quota::per_second(NonZeroU32::MIN).allow_burst(NonZeroU32::new(100).unwrap());
const WARNING_BYTES_MAX: usize = 2048;

#[derive(Default)]
struct State {
    is_ready: bool,
    /// The lines before the server was ready, which explain a failed start.
    startup_lines: Vec<String>,
}

pub struct ServerLog(watch::Receiver<State>);

impl ServerLog {
    pub fn start(output: pipe::Receiver) -> Self {
        Self::start_with_capture(output, None)
    }

    /// `capture` receives the lines after the server is ready.
    pub fn start_with_capture(output: pipe::Receiver, capture: Option<LogCapture>) -> Self {
        let (sender, receiver) = watch::channel(State::default());
        tokio::spawn(forward_lines(output, sender, capture).in_current_span());
        Self(receiver)
    }

    pub async fn wait_until_ready(&self) -> anyhow::Result<()> {
        let mut receiver = self.0.clone();
        if receiver.wait_for(|state| state.is_ready).await.is_ok() {
            return Ok(());
        }
        let lines = receiver.borrow().startup_lines.join("; ");
        anyhow::bail!("PostgreSQL exited during start-up: {lines}")
    }

    /// Returns once every process of the server has exited, as each of them holds the pipe.
    pub async fn wait_until_closed(&self) {
        let _ = self.0.clone().wait_for(|_| false).await;
    }
}

async fn forward_lines(
    output: pipe::Receiver,
    state: watch::Sender<State>,
    mut capture: Option<LogCapture>,
) {
    let codec = AnyDelimiterCodec::new_with_max_length(b"\n".into(), Vec::new(), LINE_BYTES_MAX);
    let mut lines = FramedRead::new(output, codec);
    let (mut redactor, mut session) = (Redactor::default(), String::new());
    let (warning_limiter, mut omitted_count) = (RateLimiter::direct(WARNING_QUOTA), 0_u64);
    while let Some(line) = lines.next().await {
        let Ok(line) = line else {
            // After an overlong line, the stream yields `None` once and then resumes.
            lines.next().await;
            redactor.omit_rest();
            if let Some(capture) = &mut capture {
                capture.skip_overlong_line();
            }
            continue;
        };
        let line = String::from_utf8_lossy(&line);
        if let Some(text) = line.strip_prefix(commit_channel::SESSION_LINE_MARKER) {
            text.clone_into(&mut session);
            continue;
        }
        if !state.borrow().is_ready {
            tracing::debug!(%line, "postgres");
            state.send_modify(|state| {
                state.is_ready =
                    line.ends_with(READY_MESSAGE) || line.ends_with(STANDBY_READY_MESSAGE);
                state.startup_lines.push(line.into_owned());
            });
            continue;
        }
        let Some(line) = redactor.redact_line(&line) else {
            continue;
        };
        if let Some(capture) = &mut capture {
            capture.capture_line(&add_session(&line, &session));
        }
        if !is_operator_warning(&line) {
            tracing::trace!(%line, "postgres");
        } else if warning_limiter.check().is_ok() {
            let line = &line[..line.floor_char_boundary(WARNING_BYTES_MAX)];
            let omitted_count = Some(std::mem::take(&mut omitted_count)).filter(|it| *it > 0);
            tracing::warn!(%line, omitted_count, "postgres");
        } else {
            omitted_count += 1;
        }
    }
}

/// `session` is `[PID] user=...` of the latest backend that has written.
fn add_session(line: &str, session: &str) -> String {
    let split_line = || {
        let (sqlstate, rest) = line
            .split_at_checked(5)
            .filter(|_| !line.starts_with('\t'))?;
        Some((sqlstate, rest.strip_prefix(" [")?.split_once("] ")?))
    };
    match split_line() {
        Some((sqlstate, (pid, message))) => {
            let names = session.strip_prefix(&format!("[{pid}] "));
            let names = names.unwrap_or("user=,db=,app=");
            format!("{sqlstate} [{pid}] {names} {message}")
        }
        None => line.to_owned(),
    }
}

fn is_operator_warning(line: &str) -> bool {
    let message = line.split_once("] ").map_or("", |(_, message)| message);
    let is_crash = message.starts_with("LOG:") && message.contains(" was terminated by signal ");
    // VACUUM reports, and repairs without WAL, a visibility map that disagrees with the heap.
    let is_repair = message.starts_with("WARNING:") && message.contains("all-visible");
    let is_shim_panic = line.starts_with("thread '");
    is_crash
        || is_shim_panic
        || is_repair
        || line.starts_with("bunting")
        || OPERATOR_CLASSES.iter().any(|class| line.starts_with(class))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::AsyncWriteExt;

    #[tokio::test]
    async fn skips_an_overlong_line_and_sees_the_ready_message() {
        let (mut writer, reader) = pipe::pipe().unwrap();
        let log = ServerLog::start(reader);
        let text = format!(
            "{}\n00000 [1] LOG:  {READY_MESSAGE}\n",
            "x".repeat(3 * LINE_BYTES_MAX)
        );
        writer.write_all(text.as_bytes()).await.unwrap();
        log.wait_until_ready().await.unwrap();
    }

    #[test]
    fn a_session_is_added_to_its_own_messages_only() {
        for (line, expected) in [
            ("00000 [7] LOG:  a", "00000 [7] user=b LOG:  a"),
            ("00000 [77] LOG:  a", "00000 [77] user=,db=,app= LOG:  a"),
            ("\tabcd [7] e", "\tabcd [7] e"),
        ] {
            assert_eq!(add_session(line, "[7] user=b"), expected);
        }
    }

    #[tokio::test]
    async fn reports_why_a_start_failed() {
        let (mut writer, reader) = pipe::pipe().unwrap();
        let log = ServerLog::start(reader);
        writer
            .write_all(b"F0000 [1] FATAL:  bad setting\n")
            .await
            .unwrap();
        drop(writer);
        assert!(
            log.wait_until_ready()
                .await
                .unwrap_err()
                .to_string()
                .contains("bad setting")
        );
    }
}
