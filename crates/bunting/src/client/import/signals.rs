//! The signals that cancel an import.

use anyhow::anyhow;
use tokio::signal::unix::{Signal, SignalKind, signal};

pub struct Signals {
    interrupt: Signal,
    terminate: Signal,
    /// `None` if the process inherited an ignored SIGHUP, as under `nohup`.
    hangup: Option<Signal>,
}

impl Signals {
    pub fn install_handlers() -> std::io::Result<Self> {
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
            hangup: (!ignore_hangup())
                .then(|| signal(SignalKind::hangup()))
                .transpose()?,
        })
    }

    /// Fails if a signal arrives before `task` completes.
    pub async fn run_cancellable<T>(
        mut self,
        task: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let hangup = async { self.hangup.as_mut()?.recv().await };
        let result = tokio::select! {
            result = task => result,
            _ = self.interrupt.recv() => Err(anyhow!("interrupted")),
            _ = self.terminate.recv() => Err(anyhow!("terminated")),
            Some(()) = hangup => Err(anyhow!("terminated by SIGHUP")),
        };
        // The shell and the kernel each send one, and the second must not kill the cleanup's psql.
        ignore_hangup();
        result
    }
}

/// Ignores SIGHUP, also in later child processes. Returns whether it was already ignored.
#[expect(unsafe_code)]
fn ignore_hangup() -> bool {
    // SAFETY: `SIG_IGN` runs no code in this process.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) == libc::SIG_IGN }
}
