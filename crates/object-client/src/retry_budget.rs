//! Bounds the requests that a process sends to a failing store (journal/retry-budget.md).
//!
//! A retry takes a token, and a success adds one. Without tokens, retries go one at a time, as probes.
//! So failures exceed successes only by the probes, and the first success starts an exponential recovery.

use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

const TOKEN_COUNT_MAX: usize = 64;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const BACKGROUND_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// In an outage, the interval is this share of its duration so far, up to `PROBE_INTERVAL_MAX`.
const OUTAGE_SHARE: f64 = 0.1;
const PROBE_INTERVAL_MAX: Duration = Duration::from_secs(2);
/// After this time without a success, saved tokens permit no retry.
const OUTAGE_DURATION_MIN: Duration = Duration::from_secs(5);

/// Requests that tend to fail together. A fault of one class delays no other.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct RequestClass {
    pub prefix: String,
    pub partition_index: usize,
    pub is_write: bool,
    pub is_background: bool,
}

#[derive(Debug, Default)]
pub(crate) struct RetryBudgets(Mutex<HashMap<RequestClass, Arc<RetryBudget>>>);

impl RetryBudgets {
    pub fn get_budget(&self, class: RequestClass) -> Arc<RetryBudget> {
        let is_background = class.is_background;
        let create_budget = || Arc::new(RetryBudget::new(is_background));
        self.0
            .lock()
            .entry(class)
            .or_insert_with(create_budget)
            .clone()
    }
}

#[derive(Debug)]
pub(crate) struct RetryBudget {
    is_background: bool,
    tokens: Semaphore,
    /// When the last attempt without a token started. Its lock is the queue of waiting attempts.
    probed_at: tokio::sync::Mutex<Instant>,
    /// The first failure since the last success.
    failing_since: Mutex<Option<Instant>>,
}

/// The permission for one attempt.
pub(crate) struct Admission<'a> {
    budget: &'a RetryBudget,
    has_waited: bool,
}

impl RetryBudget {
    fn new(is_background: bool) -> Self {
        Self {
            is_background,
            tokens: Semaphore::new(TOKEN_COUNT_MAX),
            probed_at: Instant::now().into(),
            failing_since: Mutex::default(),
        }
    }

    /// A first attempt waits only if it is in the background, where no client's rate bounds the calls.
    pub async fn admit_attempt(&self, is_retry: bool) -> Admission<'_> {
        let has_waited = is_retry || self.is_background && self.failing_since.lock().is_some();
        if has_waited {
            let mut probed_at = self.probed_at.lock().await;
            let failure_duration = self
                .failing_since
                .lock()
                .map_or(Duration::ZERO, |time| time.elapsed());
            if failure_duration > OUTAGE_DURATION_MIN {
                self.tokens.forget_permits(usize::MAX);
            }
            let interval_min = if self.is_background {
                BACKGROUND_PROBE_INTERVAL
            } else {
                PROBE_INTERVAL
            };
            let interval = failure_duration
                .mul_f64(OUTAGE_SHARE)
                .clamp(interval_min, PROBE_INTERVAL_MAX);
            tokio::select! {
                biased;
                Ok(token) = self.tokens.acquire() => token.forget(),
                () = sleep_until(*probed_at + interval) => *probed_at = Instant::now(),
            }
        }
        Admission {
            budget: self,
            has_waited,
        }
    }
}

impl Admission<'_> {
    /// A success also returns the token that it took.
    pub fn record_outcome(self, is_success: bool) {
        let budget = self.budget;
        let mut failing_since = budget.failing_since.lock();
        *failing_since = failing_since
            .or(Some(Instant::now()))
            .filter(|_| !is_success);
        if is_success && budget.tokens.available_permits() < TOKEN_COUNT_MAX {
            budget.tokens.add_permits(1 + usize::from(self.has_waited));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use std::cell::Cell;
    use tokio::time::sleep;

    const LATENCY: Duration = Duration::from_millis(20);

    #[tokio::test(start_paused = true)]
    async fn outage_gets_only_probes_and_the_backlog_follows_the_first_success() {
        let (budget, attempt_count) = (RetryBudget::new(true), Cell::new(0));
        let (start, outage_duration) = (Instant::now(), Duration::from_secs(600));
        let send_call = async |index: u32| {
            sleep(index * Duration::from_millis(100)).await;
            for is_retry in (0..).map(|attempt_index| attempt_index > 0) {
                let admission = budget.admit_attempt(is_retry).await;
                let is_success = start.elapsed() > outage_duration;
                attempt_count.set(attempt_count.get() + usize::from(!is_success));
                sleep(LATENCY).await;
                admission.record_outcome(is_success);
                if is_success {
                    return;
                }
            }
        };
        join_all((0..3000).map(send_call)).await;
        let probe_count = outage_duration.div_duration_f64(PROBE_INTERVAL_MAX) as usize;
        assert!((probe_count..probe_count + 2 * TOKEN_COUNT_MAX).contains(&attempt_count.get()));
        assert!(start.elapsed() < outage_duration + PROBE_INTERVAL_MAX + 20 * LATENCY);
    }

    #[tokio::test(start_paused = true)]
    async fn occasional_failures_delay_no_retry() {
        let (budget, start) = (RetryBudget::new(false), Instant::now());
        for _ in 0..10 * TOKEN_COUNT_MAX {
            budget.admit_attempt(false).await.record_outcome(false);
            budget.admit_attempt(true).await.record_outcome(true);
        }
        assert_eq!(start.elapsed(), Duration::ZERO);
    }
}
