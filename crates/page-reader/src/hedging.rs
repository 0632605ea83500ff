//! Sends a call to one replica of a shard, and to the other too if that one fails or is slow.
//!
//! Both give the same answer, so a wrong choice costs only time, and no failure detector is needed.

use parking_lot::Mutex;
use rpc::ErrorKind;
use std::{pin::pin, time::Duration};
use tokio::time::{Instant, sleep, timeout};
use types::Replica;

/// Calls go to the other replica first once the preferred one has lost this many more than it has won.
const FALLBACK_LOSS_COUNT: u8 = 3;
const LOSS_COUNT_MAX: u8 = 5;
/// Meanwhile, one call in this time goes to the preferred one first.
const TRIAL_INTERVAL: Duration = Duration::from_millis(250);
/// A replica that has failed is asked again while the other does not answer.
const RETRY_DELAY: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_millis(50);
/// A read whose hedge has lost adds this debt, and each read repays one unit. While the debt exceeds
/// `HEDGE_DEBT_LIMIT`, a hedge waits longer, and then for the answer to a probe of its replica. If the
/// queue is on this host's own link, the first call's answer comes before that.
const LOST_HEDGE_DEBT: u32 = 32;
const HEDGE_DEBT_LIMIT: u32 = 2 * LOST_HEDGE_DEBT;
const HEDGE_DEBT_MAX: u32 = 8 * LOST_HEDGE_DEBT;
const INDEBTED_DELAY_FACTOR: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    SmallRead,
    BulkRead,
    /// A read under a rate limit. Repeating it for slowness alone would double the limit.
    ThrottledRead,
    /// A wait for ingest, after which reads use a later position.
    Barrier,
    Control,
}

impl CallKind {
    /// Rate limits are divided between the owners, and backpressure follows their lag.
    pub fn may_prefer_standby(self) -> bool {
        matches!(self, Self::SmallRead | Self::BulkRead | Self::Barrier)
    }

    fn is_unthrottled_read(self) -> bool {
        matches!(self, Self::SmallRead | Self::BulkRead)
    }

    fn get_label(self) -> &'static str {
        match self {
            Self::SmallRead | Self::BulkRead | Self::ThrottledRead => "read",
            Self::Barrier | Self::Control => "control",
        }
    }

    fn clamp_delay(self, delay: Duration) -> Duration {
        let (milliseconds_min, milliseconds_max) = match self {
            Self::SmallRead => (3, 100),
            Self::BulkRead => (20, 150),
            // A healthy replica of 64 shards ingests every 40 ms. A race that it lost would make it
            // decline the reads at the new position, and count against it.
            Self::Barrier => (100, 200),
            Self::ThrottledRead | Self::Control => (25, 25),
        };
        delay.clamp(
            Duration::from_millis(milliseconds_min),
            Duration::from_millis(milliseconds_max),
        )
    }
}

/// Follows the load, so that an overloaded shard does not get each request twice.
#[derive(Clone, Copy, Default)]
struct LatencyEstimate {
    mean: Duration,
    deviation: Duration,
}

#[derive(Default)]
struct History {
    prefers_standby: bool,
    loss_count: u8,
    hedge_debt: u32,
    last_trial_at: Option<Instant>,
    /// Indexed by `CallKind`.
    latencies: [LatencyEstimate; 5],
}

impl History {
    fn rank_replicas(&self) -> [Replica; 2] {
        if self.prefers_standby {
            [Replica::Standby, Replica::Owner]
        } else {
            [Replica::Owner, Replica::Standby]
        }
    }

    fn get_hedge_delay(&self, kind: CallKind) -> Duration {
        let LatencyEstimate { mean, deviation } = self.latencies[kind as usize];
        let factor = if self.is_indebted(kind) {
            INDEBTED_DELAY_FACTOR
        } else {
            1
        };
        kind.clamp_delay(2 * mean + 4 * deviation) * factor
    }

    fn is_indebted(&self, kind: CallKind) -> bool {
        kind.is_unthrottled_read() && self.hedge_debt > HEDGE_DEBT_LIMIT
    }

    /// `was_hedge_due` says that the first call has answered, but only after the hedge delay.
    fn update_debt(&mut self, kind: CallKind, was_hedge_due: bool) {
        if kind.is_unthrottled_read() {
            let debt = self.hedge_debt + u32::from(was_hedge_due) * LOST_HEDGE_DEBT;
            self.hedge_debt = debt.saturating_sub(1).min(HEDGE_DEBT_MAX);
        }
    }

    /// Returns the replicas in the order in which to call them, and the delay between the calls.
    fn plan_call(&mut self, kind: CallKind) -> ([Replica; 2], Duration) {
        let delay = self.get_hedge_delay(kind);
        let [preferred, fallback] = self.rank_replicas();
        if self.loss_count >= FALLBACK_LOSS_COUNT {
            if self
                .last_trial_at
                .is_some_and(|time| time.elapsed() < TRIAL_INTERVAL)
            {
                return ([fallback, preferred], delay);
            }
            self.last_trial_at = Some(Instant::now());
        }
        ([preferred, fallback], delay)
    }

    fn record_answer(
        &mut self,
        kind: CallKind,
        first: Replica,
        winner: Replica,
        latency: Duration,
    ) {
        let LatencyEstimate { mean, deviation } = &mut self.latencies[kind as usize];
        *deviation = (*deviation * 31 + latency.abs_diff(*mean)) / 32;
        *mean = (*mean * 31 + latency) / 32;
        let [preferred, _] = self.rank_replicas();
        if winner == preferred {
            self.loss_count = self.loss_count.saturating_sub(1);
        } else if first == preferred {
            self.loss_count = (self.loss_count + 1).min(LOSS_COUNT_MAX);
        }
    }
}

/// One compute's experience with the replicas of one shard.
#[derive(Default)]
pub struct Hedger(Mutex<History>);

/// Returns whether the caller must act on the error, whatever the other replica would answer.
fn is_final(replica: Replica, kind: ErrorKind) -> bool {
    match kind {
        ErrorKind::BelowHorizon | ErrorKind::LimitExceeded => true,
        ErrorKind::Unavailable | ErrorKind::NotOpen | ErrorKind::Superseded => false,
        _ => replica == Replica::Owner,
    }
}

impl Hedger {
    pub fn new(prefers_standby: bool) -> Self {
        Self(Mutex::new(History {
            prefers_standby,
            ..History::default()
        }))
    }

    /// Returns the preferred replica unless calls avoid it, and the delay before a hedge.
    pub fn plan_small_reads(&self) -> (Option<Replica>, Duration) {
        let history = self.0.lock();
        let [preferred, _] = history.rank_replicas();
        let replica = (history.loss_count < FALLBACK_LOSS_COUNT).then_some(preferred);
        (replica, history.get_hedge_delay(CallKind::SmallRead))
    }

    /// Returns the first answer to `call`. If both replicas fail, returns the owner's error.
    /// `probe` sends a request that no limit delays, and returns whether it succeeded.
    pub async fn call_replicas<T, F, P>(
        &self,
        kind: CallKind,
        call: impl Fn(Replica) -> F,
        probe: impl Fn(Replica) -> P,
    ) -> rpc::Result<T>
    where
        F: Future<Output = rpc::Result<T>>,
        P: Future<Output = bool>,
    {
        let ([first, second], hedge_delay) = self.0.lock().plan_call(kind);
        let (call, probe, hedge_at) = (&call, &probe, Instant::now() + hedge_delay);
        let is_indebted = self.0.lock().is_indebted(kind);
        let is_throttled = kind == CallKind::ThrottledRead;
        let attempt_call = |replica, delay: Duration, is_hedge: bool| async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            if is_hedge {
                while is_throttled && timeout(PROBE_TIMEOUT, probe(first)).await == Ok(true) {
                    sleep(PROBE_TIMEOUT).await;
                }
                if is_indebted {
                    probe(second).await;
                }
                let labels = [("kind", kind.get_label())];
                metrics::counter!("bunting_compute_hedged_requests_total", &labels).increment(1);
            }
            let started_at = Instant::now();
            (replica, call(replica).await, started_at.elapsed())
        };
        let mut first_call = pin!(attempt_call(first, Duration::ZERO, false));
        let mut second_call = pin!(attempt_call(second, hedge_delay, true));
        let mut failure: Option<(Replica, rpc::Error)> = None;
        loop {
            let (replica, result, latency) = tokio::select! {
                biased;
                outcome = &mut first_call => outcome,
                outcome = &mut second_call => outcome,
            };
            let error = match result {
                Ok(response) => {
                    let mut history = self.0.lock();
                    history.record_answer(kind, first, replica, latency);
                    history.update_debt(kind, replica == first && Instant::now() >= hedge_at);
                    return Ok(response);
                }
                Err(error) if is_final(replica, error.kind) => return Err(error),
                Err(error) => error,
            };
            match (failure, replica) {
                (Some((Replica::Owner, owner_error)), Replica::Standby) => return Err(owner_error),
                (Some((Replica::Standby, _)), Replica::Owner) => return Err(error),
                (None, _) if replica == first && (is_throttled || Instant::now() < hedge_at) => {
                    second_call.set(attempt_call(second, Duration::ZERO, false));
                }
                _ => {}
            }
            let failed_call = if replica == first {
                &mut first_call
            } else {
                &mut second_call
            };
            failed_call.set(attempt_call(replica, RETRY_DELAY, false));
            failure = Some((replica, error));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ErrorKind::*;
    use Replica::*;
    use futures::FutureExt;

    /// A replica's latency in milliseconds, and its error.
    type Behavior = (u64, Option<ErrorKind>);

    const HEALTHY: Behavior = (1, None);
    const PAUSED: Behavior = (30_000, Some(Unavailable));

    /// Returns the replica that answered, and the elapsed virtual time in milliseconds.
    async fn run_call(
        hedger: &Hedger,
        kind: CallKind,
        owner: Behavior,
        standby: Behavior,
    ) -> (Result<Replica, ErrorKind>, u128) {
        let get_behavior = |replica| if replica == Owner { owner } else { standby };
        let call = |replica| async move {
            let (latency, error) = get_behavior(replica);
            sleep(Duration::from_millis(latency)).await;
            error.map_or(Ok(replica), |kind| Err(kind.with_message("injected")))
        };
        let probe = |replica| async move { get_behavior(replica) != PAUSED };
        let started_at = Instant::now();
        let result = hedger.call_replicas(kind, call, probe).await;
        (
            result.map_err(|error| error.kind),
            started_at.elapsed().as_millis(),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn returns_the_first_answer_or_the_error_that_matters() {
        use CallKind::*;
        for (kind, owner, standby, expected) in [
            (SmallRead, HEALTHY, PAUSED, (Ok(Owner), 1)),
            (SmallRead, PAUSED, HEALTHY, (Ok(Standby), 4)),
            (BulkRead, (1, Some(Unavailable)), HEALTHY, (Ok(Standby), 2)),
            (SmallRead, (90, None), (1, Some(Corrupt)), (Ok(Owner), 90)),
            (
                SmallRead,
                PAUSED,
                (1, Some(BelowHorizon)),
                (Err(BelowHorizon), 4),
            ),
            (
                SmallRead,
                (1, Some(Superseded)),
                (1, Some(Corrupt)),
                (Err(Superseded), 2),
            ),
            (ThrottledRead, (900, None), HEALTHY, (Ok(Owner), 900)),
            (Barrier, (60, None), HEALTHY, (Ok(Owner), 60)),
            (ThrottledRead, PAUSED, HEALTHY, (Ok(Standby), 26)),
        ] {
            let outcome = run_call(&Hedger::default(), kind, owner, standby).await;
            assert_eq!(outcome, expected, "{kind:?} {owner:?} {standby:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_on_the_own_link_causes_few_hedges_and_hides_no_silent_owner() {
        let (hedger, hedge_count) = (Hedger::default(), std::cell::Cell::new(0));
        let wait_in_queue = || sleep(Duration::from_millis(400));
        let call = |replica| {
            hedge_count.set(hedge_count.get() + u32::from(replica == Standby));
            wait_in_queue().map(Ok)
        };
        let probe = |_| wait_in_queue().map(|()| true);
        for _ in 0..100 {
            let result = hedger.call_replicas(CallKind::SmallRead, call, probe).await;
            result.unwrap();
        }
        assert_eq!(hedge_count.get(), 3);
        let outcome = run_call(&hedger, CallKind::SmallRead, PAUSED, HEALTHY).await;
        assert_eq!(outcome, (Ok(Standby), 201));
    }

    #[tokio::test(start_paused = true)]
    async fn avoids_a_silent_owner_and_returns_when_it_answers() {
        let (hedger, mut delayed_count) = (Hedger::default(), 0);
        for _ in 0..1000 {
            let (_, latency) = run_call(&hedger, CallKind::SmallRead, PAUSED, HEALTHY).await;
            delayed_count += usize::from(latency > 1);
        }
        assert!(delayed_count < 10, "{delayed_count}");
        for index in 0..1100 {
            let (winner, _) = run_call(&hedger, CallKind::SmallRead, HEALTHY, HEALTHY).await;
            assert!(index < 1000 || winner == Ok(Owner));
        }
    }
}
