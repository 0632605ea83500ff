//! Times `bunting recover` after the loss of the region.
//!
//! Usage: `BUNTING_TEST_BINARY=PATH measure_recovery TENANT_COUNT`
//!
//! The backup holds that many copies of one real tenant, each with its own record, log and manifest.
//! Their layers are empty objects, because a recovery only lists them.

use catalog::{Catalog, TenantRecord};
use futures::{StreamExt, stream};
use log_archive::{Archive, ArchivedObject};
use object_client::ObjectClient;
use std::time::{Duration, Instant};
use test_cluster::{TestCluster, query_i64, wait_for_value};
use types::{Frame, Payload, TenantId, Term, Timestamp};

const CONCURRENT_REQUESTS_MAX: usize = 256;

#[tokio::main]
async fn main() {
    let tenant_count: usize = std::env::args().nth(1).unwrap().parse().unwrap();
    let builder = TestCluster::builder().with_short_timeouts();
    let builder = builder.with_environment("BUNTING_BACKUP_LAYER_INTERVAL", "1s");
    let builder = builder.with_environment("BUNTING_PAGE_FLUSH_INTERVAL", "1s");
    let cluster = builder.with_arguments(["--backup"]).start().await;
    let main = cluster.create_tenant("shop").await;
    let sql = "CREATE TABLE items AS SELECT generate_series(1, 100) AS id";
    let client = main.connect_client().await;
    client.batch_execute(sql).await.unwrap();
    cluster.suspend_compute(&main).await;
    let options = cluster.open_local_cluster().get_backup_store_options();
    let objects = ObjectClient::new(&options).unwrap();
    let root = wait_for_value(
        "a manifest is backed up",
        Duration::from_secs(300),
        async || objects.list_objects("manifests").await.unwrap().pop(),
    );
    let root = objects.get_object(&root.await.key).await.unwrap().unwrap();
    cluster.kill_node("backup-1");

    let catalog = Catalog::new(&objects);
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    let branch = tenant.find_live_branch("main").unwrap();
    let archive = Archive::new(objects.clone(), tenant.get_key(branch));
    let mut frames = Vec::new();
    let mut stored = std::pin::pin!(archive.read_from(branch.start.lsn));
    while let Some(chunk) = stored.next().await.transpose().unwrap() {
        frames.push(Frame {
            term: Term::ZERO,
            start_lsn: chunk.start_lsn,
            max_commit_time: Timestamp::now(),
            payload: Payload::from_uncompressed(chunk.wal),
        });
    }
    let layers = objects.list_objects("layers").await.unwrap();
    let add_tenant = async |index| -> ArchivedObject {
        let record = TenantRecord {
            id: TenantId::generate(),
            name: format!("tenant-{index}"),
            ..TenantRecord::clone(&tenant)
        };
        let key = record.get_key(branch);
        let manifest_key = format!("manifests/{key}/0of1");
        let manifest = objects.put_object(&manifest_key, root.bytes.clone());
        manifest.await.unwrap();
        for layer in &layers {
            let layer_key = (layer.key).replace(&tenant.id.to_string(), &record.id.to_string());
            objects
                .put_object(&layer_key, Default::default())
                .await
                .unwrap();
        }
        catalog.create_tenant(record).await.unwrap();
        let archive = Archive::new(objects.clone(), key);
        archive.upload_frames(frames.clone()).await.unwrap()
    };
    let additions = stream::iter(1..tenant_count).map(add_tenant);
    let mut logs: Vec<_> = (additions
        .buffer_unordered(CONCURRENT_REQUESTS_MAX)
        .collect())
    .await;
    println!("each log: {:?}", logs.pop());

    cluster.run_command(&["down", "--kill"]).await;
    for name in ["object-store", "log-1", "log-2", "log-3"] {
        cluster.wipe_node(name);
    }
    let started_at = Instant::now();
    let report = cluster.run_command(&["recover", "--confirm"]).await;
    println!("recovered after {:?}: {report}", started_at.elapsed());
    assert_eq!(report["tenant_count"], tenant_count);
    cluster.start_all_nodes().await;
    let client = main.wait_for_connection().await;
    assert_eq!(query_i64(&client, "SELECT count(*) FROM items").await, 100);
    println!("first query after {:?}", started_at.elapsed());
}
