//! A page node's reads while others that wait for the object store fill its budget.

use crate::internal_api::{create_client, get_spec};
use rpc::controller::BranchSelector;
use rpc::page::{FlushBranch, GetPages, PAGES_PER_REQUEST_MAX};
use std::time::Duration;
use test_cluster::{TestCluster, query_rows, wait_until};
use types::{BlockRange, FileId, Fork, RelationId, ShardId};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the requests that flush and read the table of a new, suspended tenant.
async fn create_table(cluster: &TestCluster, tenant_name: &str) -> (FlushBranch, GetPages) {
    let main = cluster.create_tenant(tenant_name).await;
    let client = main.connect_client().await;
    let load = "CREATE TABLE items AS SELECT random() FROM generate_series(1, 10000)";
    client.batch_execute(load).await.unwrap();
    let query = "SELECT oid, pg_relation_filenode('items'), pg_current_wal_flush_lsn()
                 FROM pg_database WHERE datname = current_database()";
    let row = query_rows(&client, query).await.remove(0);
    cluster.suspend_compute(&main).await;
    let relation = RelationId {
        database: row[0].parse().unwrap(),
        file_number: row[1].parse().unwrap(),
    };
    let (shard, lsn) = (ShardId::UNSHARDED, row[2].parse().unwrap());
    let selector = BranchSelector::Name("main".into());
    let spec = get_spec(cluster, "controller-1", tenant_name, selector)
        .await
        .branch;
    let read = GetPages {
        key: spec.log.key,
        shard,
        lsn,
        ranges: vec![BlockRange {
            file: FileId::Relation(relation, Fork::Main),
            first_block: 0,
            // One such request fills the budget.
            block_count: PAGES_PER_REQUEST_MAX as u32,
        }],
        pages_per_second_max: None,
        is_cache_only: false,
        hints: None,
    };
    (FlushBranch { spec, shard, lsn }, read)
}

async fn send_request<R: rpc::Request>(
    cluster: &TestCluster,
    address: &str,
    request: &R,
) -> R::Response {
    let client = create_client(cluster);
    let response = client.call_with_timeout(address, request, REQUEST_TIMEOUT);
    response.await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn read_beside_a_stalled_one_uses_the_cache_or_waits_for_the_object_store() {
    let builder = TestCluster::builder().with_environment("BUNTING_PAGE_MEMORY_BUDGET", "512MiB");
    let cluster = builder.start().await;
    let (stalled, uncached, cached) = tokio::join!(
        create_table(&cluster, "stalled"),
        create_table(&cluster, "uncached"),
        create_table(&cluster, "cached")
    );
    let address = &cached.0.spec.page_shards[0].node.address;
    let mut expected_pages = Vec::new();
    for (flush, read) in [&stalled, &uncached, &cached] {
        send_request(&cluster, address, flush).await;
        expected_pages.push(send_request(&cluster, address, read).await);
    }
    assert!(expected_pages[0] != expected_pages[1]);
    cluster.kill_node("page-1");
    cluster.wipe_node("page-1");
    cluster.start_node("page-1").await;
    // A repeated flush only opens the branch.
    for (flush, _) in [&stalled, &uncached, &cached] {
        send_request(&cluster, address, flush).await;
    }
    send_request(&cluster, address, &cached.1).await;

    cluster
        .inject_faults(&["--outage", "--prefix=layers/"])
        .await;
    let wait_for_admissions = async |request_count: u64| {
        wait_until("the reads are admitted", async || {
            let page_count = cluster.read_metric("page-1", "bunting_page_reads_total");
            page_count.await as u64 >= request_count * PAGES_PER_REQUEST_MAX
        })
        .await;
    };
    let read_uncached = async {
        wait_for_admissions(2).await;
        send_request(&cluster, address, &uncached.1).await
    };
    let read_cached = async {
        wait_for_admissions(3).await;
        let pages = send_request(&cluster, address, &cached.1).await;
        cluster.clear_faults().await;
        pages
    };
    let pages: [_; 3] = tokio::join!(
        send_request(&cluster, address, &stalled.1),
        read_uncached,
        read_cached
    )
    .into();
    // `assert_eq!` would print 200 MB.
    assert!(expected_pages == pages);
}
