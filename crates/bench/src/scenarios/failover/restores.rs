//! Restores that start at a fixed interval while a node fails.

use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt};
use jiff::Timestamp;

use crate::systems::{Bunting, Database};

const CONCURRENT_RESTORES_MAX: usize = 32;

/// Returns the sorted times from each request to its first answer, until `end` completes.
pub(super) async fn measure_restores(
    bunting: &Bunting,
    source: &Database,
    interval: Duration,
    end: impl Future,
) -> anyhow::Result<Vec<Duration>> {
    let restore = |()| async {
        let (name, started_at) = (format!("copy{}", rand::random::<u32>()), Instant::now());
        let copy = bunting
            .restore_database(source, &name, Timestamp::now())
            .await?;
        let read_row = async || {
            let client = crate::connect_client(&copy.url).await?;
            anyhow::Ok(client.query_one("SELECT id FROM cold_1", &[]).await?)
        };
        // The fault can end the first session.
        let row = match read_row().await {
            Ok(row) => row,
            Err(_) => read_row().await?,
        };
        ensure!(
            row.get::<_, i32>(0) == 1,
            "{name} has a wrong row in cold_1"
        );
        Ok(started_at.elapsed())
    };
    let ticks = futures::stream::repeat(interval).then(tokio::time::sleep);
    let restores = ticks.take_until(end).map(restore);
    let mut times: Vec<_> = restores
        .buffer_unordered(CONCURRENT_RESTORES_MAX)
        .try_collect()
        .await?;
    times.sort_unstable();
    Ok(times)
}
