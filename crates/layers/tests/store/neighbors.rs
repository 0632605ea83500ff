//! One tenant's flushes do not hold up another tenant of the same process.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use layers::{Delta, Materializer};
use types::{Key, ShardId, TenantId};

use crate::faults::{KEY_COUNT, extend_log};
use crate::harness::*;

/// Blocks every flush and compaction thread that uses it while the flag is set.
struct BlockingMaterializer(Arc<dyn Materializer>, Arc<AtomicBool>);

impl Materializer for BlockingMaterializer {
    fn materialize(
        &self,
        key: Key,
        base: Option<&[u8]>,
        deltas: &[Delta<'_>],
    ) -> anyhow::Result<Bytes> {
        self.0.materialize(key, base, deltas)
    }

    fn read_template(&self, key: Key) -> Option<Bytes> {
        self.0.read_template(key)
    }

    fn overlaps_template(&self, keys: RangeInclusive<Key>) -> bool {
        self.0.overlaps_template(keys)
    }

    fn retains_key(&self, _: Key) -> bool {
        while self.1.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(10));
        }
        true
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tenant_ingests_while_the_flushes_of_another_hold_the_threads_and_the_write_buffer() {
    let node = Bucket::default().start_node(1, create_small_options());
    let (is_blocked, mut log) = (Arc::new(AtomicBool::new(true)), Log::default());
    let unblock = scopeguard::guard(is_blocked.clone(), |it| it.store(false, Ordering::Relaxed));
    extend_log(&mut log, 3000);
    let open_blocked = |id| {
        let mut options = node.describe_shard(id, ShardId::UNSHARDED, START_LSN, None);
        options.key.tenant = TenantId(2);
        options.materializer = Arc::new(BlockingMaterializer(
            options.materializer,
            is_blocked.clone(),
        ));
        node.store.open_branch(options)
    };
    // Their frozen memtables would exceed the write buffer.
    let blocked = Vec::from_iter((1..=8).map(open_blocked));
    for branch in &blocked {
        branch.get_checkpoint().await.unwrap();
    }
    // An append that need not wait completes at its first poll.
    let ingest = try_join_all(blocked.iter().map(|branch| log.ingest_records(branch, 10)));
    let mut ingest = std::pin::pin!(tokio::task::unconstrained(ingest));
    assert!(futures::poll!(&mut ingest).is_pending());

    let neighbor = node.open_root();
    let ingest_neighbor = async {
        log.ingest_records(&neighbor, 10).await.unwrap();
        flush_and_compact(&neighbor).await;
    };
    let result = tokio::time::timeout(Duration::from_secs(120), ingest_neighbor).await;
    result.expect("the neighbor must not wait for the blocked tenant");
    assert!(blocked.iter().all(|it| it.get_durable_lsn() == START_LSN));

    drop(unblock);
    ingest.await.unwrap();
    for branch in [&neighbor, &blocked[7]] {
        log.check_history(branch, 0..KEY_COUNT, START_LSN, 701)
            .await;
    }
}
