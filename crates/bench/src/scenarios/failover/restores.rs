//! Restores that start at a fixed interval while a node fails.

use std::time::{Duration, Instant};

use futures::future::select_ok;
use futures::{FutureExt, StreamExt, TryStreamExt};
use jiff::Timestamp;
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use super::{Options, Results};
use crate::hosts::{replace_hosts, select_host};
use crate::ledger::{Depth, Ledger, is_session_failure};
use crate::report::find_percentile;
use crate::systems::{Database, System};

const CONCURRENT_RESTORES_MAX: usize = 32;
/// Every copy's first answer is checked. One copy in this many also gets a check of `Depth::Sample`,
/// which reads thousands of pages.
const SAMPLED_COPY_RATIO: usize = 8;
/// The next proxy is tried too after this time.
const CONNECTION_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// A controller whose clock is behind this machine's refuses the present.
const INSTANT_AGE: Duration = Duration::from_millis(100);
const RECONNECT_DELAY: Duration = Duration::from_millis(10);
const CHECK_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct Restores<'a> {
    pub system: &'a System,
    pub source: &'a Database,
    pub ledger: &'a Ledger,
    pub options: &'a Options,
}

impl Restores<'_> {
    /// Starts restores until `end` completes, and times each from its request to its first answer.
    pub async fn measure_until(&self, end: impl Future) -> anyhow::Result<Results> {
        let Some(interval) = self.options.restore_interval else {
            return Ok(Vec::new());
        };
        let ticks = futures::stream::repeat(interval).then(sleep).enumerate();
        let outcomes: Vec<_> = ticks
            .take_until(end)
            .map(|(index, ())| self.measure_restore(index % SAMPLED_COPY_RATIO == 0))
            .buffer_unordered(CONCURRENT_RESTORES_MAX)
            .try_collect()
            .await?;
        let mut times: Vec<_> = outcomes.iter().copied().flatten().collect();
        times.sort_unstable();
        let refusal_count = outcomes.len() - times.len();
        let mut results = vec![
            ("restore_count".into(), times.len() as f64),
            ("restore_refusal_count".into(), refusal_count as f64),
        ];
        for percent in [50, 99] {
            if let Some(time) = find_percentile(&times, percent) {
                results.push((format!("restore_p{percent}_ms"), time.as_secs_f64() * 1e3));
            }
        }
        Ok(results)
    }

    /// Returns `None` if an external fault, which may be an object-store outage, fails the request.
    async fn measure_restore(&self, is_sampled: bool) -> anyhow::Result<Option<Duration>> {
        let (started_at, time) = (Instant::now(), Timestamp::now() - INSTANT_AGE);
        let copy = match self.system.restore_database(self.source, time).await {
            Err(error) if self.options.has_external_faults => {
                eprintln!("cannot restore to {time}: {error:#}");
                return Ok(None);
            }
            result => result?,
        };
        let url = replace_hosts(&copy.url, &self.options.proxy_addresses);
        // A silent proxy closes no session.
        let check_first_query = || check_copy(self.ledger.clone(), url.clone(), time, None);
        loop {
            match timeout(self.options.client_timeout, check_first_query()).await {
                Err(_) if started_at.elapsed() < CHECK_TIMEOUT => {}
                result => break result??,
            }
        }
        let restore_time = started_at.elapsed();
        if is_sampled {
            // Its CPU time must not delay the other restores.
            let check = check_copy(self.ledger.clone(), url, time, Some(Depth::Sample));
            tokio::spawn(check).await??;
        }
        if let Err(error) = self.system.delete_copy(copy).await {
            eprintln!("cannot delete the copy of {time}: {error:#}");
        }
        Ok(Some(restore_time))
    }
}

/// Checks only the first query if `depth` is `None`. Repeats the check if a fault ends its session.
async fn check_copy(
    ledger: Ledger,
    url: String,
    time: Timestamp,
    depth: Option<Depth>,
) -> anyhow::Result<()> {
    let check_once = || async {
        let client = connect_any_proxy(&url).await?;
        match depth {
            None => ledger.check_first_query(&client, time).await,
            Some(depth) => ledger.check_copy(&client, time, depth).await.map(drop),
        }
    };
    let is_retryable = |error: &tokio_postgres::Error| error.code().is_none_or(is_session_failure);
    let check = async {
        loop {
            match check_once().await {
                Err(error) if error.downcast_ref().is_some_and(is_retryable) => {
                    sleep(RECONNECT_DELAY).await;
                }
                result => return result,
            }
        }
    };
    timeout(CHECK_TIMEOUT, check).await?
}

async fn connect_any_proxy(url: &str) -> anyhow::Result<Client> {
    let (url, next_url) = (&select_host(url, 0), select_host(url, 1));
    if next_url == *url {
        return crate::connect_client(url).await;
    }
    let hedge = sleep(CONNECTION_HEDGE_DELAY).then(|()| crate::connect_client(&next_url));
    let (client, _) = select_ok([crate::connect_client(url).boxed(), hedge.boxed()]).await?;
    Ok(client)
}
