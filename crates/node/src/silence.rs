//! Notices that the peer of a stream is paused, which its socket does not show.

use crate::Ping;
use std::time::Duration;

const PING_INTERVAL: Duration = Duration::from_secs(1);
const FAILED_PINGS_UNTIL_SILENT: u32 = 5;

/// Returns once the node at `address` has missed several pings in a row. Pings are counted instead
/// of time, so that a pause of this process is not taken for that node's.
pub async fn wait_for_silence(client: &rpc::Client, address: &str) {
    let mut missed_count = 0;
    while missed_count < FAILED_PINGS_UNTIL_SILENT {
        let ping = client.call_with_timeout(address, &Ping, PING_INTERVAL);
        let (response, ()) = tokio::join!(ping, tokio::time::sleep(PING_INTERVAL));
        missed_count = response.map_or(missed_count + 1, |_| 0);
    }
    tracing::warn!(address, "ending a stream to a node that does not answer");
}
