//! A writer that dies has not announced its last commits, and members archive only what they know
//! to be committed. A member therefore relays a tail that stands still, as a controller does to reach the head.

use crate::shared::Shared;
use futures::StreamExt;
use log_client::{CatalogLog, LogClient, MaintenanceError};
use rpc::ErrorKind;
use std::{collections::HashSet, sync::Arc, time::Duration};
use types::{BranchKey, Lsn, Term};

const SCAN_INTERVAL: Duration = Duration::from_secs(5);
const RELAY_TIMEOUT: Duration = Duration::from_secs(3);
/// Each relay can buffer a window of frames.
const CONCURRENT_RELAYS_MAX: usize = 4;
/// No term is below this generation, so a relay starts no election.
const NO_WRITER_GENERATION: u32 = 0;

pub async fn decide_abandoned_tails(shared: Arc<Shared>) -> anyhow::Result<()> {
    let client = LogClient::new(shared.client.clone());
    let (mut previous_tails, mut finished_tails) = (HashSet::new(), HashSet::new());
    loop {
        tokio::time::sleep(SCAN_INTERVAL).await;
        let tails = list_undecided_tails(&shared);
        finished_tails.retain(|tail| tails.contains(tail));
        let abandoned_tails = &(&tails & &previous_tails) - &finished_tails;
        let (shared, client) = (&shared, &client);
        let mut relays = futures::stream::iter(abandoned_tails)
            .map(|tail| async move { relay_tail(shared, client, tail.0).await.then_some(tail) })
            .buffer_unordered(CONCURRENT_RELAYS_MAX);
        while let Some(finished_tail) = relays.next().await {
            finished_tails.extend(finished_tail);
        }
        previous_tails = tails;
    }
}

/// Returns the end of each log that is longer than its commit position.
fn list_undecided_tails(shared: &Shared) -> HashSet<(BranchKey, Lsn)> {
    let store = shared.store.lock();
    let tails = store.active.iter().filter_map(|(key, log)| {
        let progress = log.get_progress();
        (progress.commit < progress.end).then_some((*key, progress.end))
    });
    tails.collect()
}

/// Returns false if a later attempt may find the quorum that this one lacked.
async fn relay_tail(shared: &Shared, client: &LogClient, key: BranchKey) -> bool {
    let Some(spec) = shared
        .store
        .lock()
        .get_state(key)
        .map(|state| state.spec.clone())
    else {
        return true;
    };
    let mut log = CatalogLog::new(spec, NO_WRITER_GENERATION);
    let relay = async {
        match client.resolve_head(&log).await {
            // Only a controller's fence has such a term, so the catalog has published its generation.
            Err(MaintenanceError::ElectionAbandoned { term })
                if term == Term::new(term.get_writer_generation(), 0) =>
            {
                log.writer_generation = term.get_writer_generation();
                client.resolve_head(&log).await
            }
            result => result,
        }
    };
    match tokio::time::timeout(RELAY_TIMEOUT, relay).await {
        Ok(Err(MaintenanceError::Failed(error))) => error.kind != ErrorKind::Unavailable,
        result => result.is_ok(),
    }
}
