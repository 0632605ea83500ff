//! The order of the two requests of a poll.
//!
//! A purge gives its record to some log nodes, and then deletes the log on its members. A poll that saw
//! the deletion without the record would take the missing commits for a tail that was never acknowledged.

use futures::future::join_all;

/// Starts `list_records` only once `list_logs` has ended on all of `nodes`. Omits each node on which one fails.
pub async fn poll_in_order<N, L, R, E, F, G>(
    nodes: impl IntoIterator<Item = N>,
    list_logs: impl Fn(N) -> F,
    list_records: impl Fn(L) -> G,
) -> Vec<R>
where
    F: Future<Output = Result<L, E>>,
    G: Future<Output = Result<R, E>>,
{
    let logs = join_all(Vec::from_iter(nodes.into_iter().map(list_logs))).await;
    let listings = Vec::from_iter(logs.into_iter().flatten().map(list_records));
    Vec::from_iter(join_all(listings).await.into_iter().flatten())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[tokio::test]
    async fn poll_that_misses_a_purged_log_has_the_record_of_its_purge() {
        let is_purged = &Cell::new(false);
        // Only the slow node has the log, and only the other one gets the record.
        let list_logs = |is_slow: bool| async move {
            if is_slow {
                tokio::task::yield_now().await;
                is_purged.set(true);
            }
            Ok::<_, ()>(is_slow)
        };
        let list_records = |is_slow: bool| async move { Ok(!is_slow && is_purged.get()) };
        let has_records = poll_in_order([false, true], list_logs, list_records).await;
        assert_eq!(has_records, [true, false]);
    }
}
