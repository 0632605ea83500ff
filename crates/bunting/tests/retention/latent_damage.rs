//! Damage that no read meets is found before cleanup deletes the log that could replace it.

use std::time::Duration;

use test_cluster::{Branch, Builder, Client, TestCluster, query_i64, wait_for_value, wait_until};
use types::{Lsn, Timestamp};

use crate::damage::flip_bit;
use crate::support::*;

const ROW_COUNT: i64 = 60_000;
const HELD_METRIC: &str = "bunting_controller_held_horizons_total";

/// A table whose log cannot expire until the controller starts again.
struct Table {
    cluster: TestCluster,
    branch: Branch,
    client: Client,
}

/// A table of [`Table::write_rows`] fills the memtable once, so no compaction reads its layer.
fn configure_cluster() -> Builder {
    configure_cleanup(Duration::from_secs(5)).with_environment("BUNTING_MEMTABLE_SIZE", "5MiB")
}

impl Table {
    async fn connect(builder: Builder) -> Self {
        let cluster = builder.start().await;
        let branch = cluster.create_tenant("shop").await;
        let client = branch.connect_client().await;
        Self {
            cluster,
            branch,
            client,
        }
    }

    async fn write_rows(&self, name: &str) {
        let sql = format!(
            "CREATE TABLE {name} AS SELECT id, sha512(int4send(id)) AS hash FROM generate_series(1, {ROW_COUNT}) id"
        );
        self.client.batch_execute(&sql).await.unwrap();
    }

    /// Stops the controller, writes the table, and returns the key of its largest layer.
    async fn write_layer(&self) -> String {
        let cluster = &self.cluster;
        let earlier_objects = list_objects(cluster, "layers").await;
        cluster.stop_node("controller-1").await;
        self.write_rows("orders").await;
        let lsn = read_flushed_lsn(&self.client).await;
        wait_until("the table is archived", async || {
            self.list_log_ends()
                .await
                .iter()
                .any(|(end, _)| *end >= lsn)
        })
        .await;
        wait_for_value("the table has a layer", LONG_TIMEOUT, async || {
            let mut objects = list_objects(cluster, "layers").await;
            objects.retain(|it| it.size > 1 << 20 && !earlier_objects.contains(it));
            objects
                .into_iter()
                .max_by_key(|it| it.size)
                .map(|it| it.key)
        })
        .await
    }

    async fn list_log_ends(&self) -> Vec<(u64, String)> {
        let parse_end = |key: &str| {
            let (end, _) = key.rsplit('/').next()?.split_once('-')?;
            u64::from_str_radix(end, 16).ok()
        };
        let objects = list_objects(&self.cluster, "log").await.into_iter();
        Vec::from_iter(objects.map(|it| (parse_end(&it.key).unwrap(), it.key)))
    }

    /// Flips a bit in each archive object. The log nodes have trimmed the start of the table's log.
    fn flip_archive(&self, log_objects: &[(u64, String)]) {
        log_objects
            .iter()
            .for_each(|(_, key)| flip_bit(&self.cluster, key));
    }

    /// Waits until cleanup has deleted `log_objects`, and reads the table from the object store.
    async fn check_after_expiry(&self, log_objects: &[(u64, String)]) {
        let (cluster, client) = (&self.cluster, self.branch.wait_for_connection().await);
        wait_for_value("cleanup deletes the log", LONG_TIMEOUT, async || {
            client.batch_execute("SELECT txid_current()").await.unwrap();
            let mut paths = log_objects
                .iter()
                .map(|(_, key)| cluster.get_object_path(key));
            paths.all(|path| !path.exists()).then_some(())
        })
        .await;
        wipe_caches(cluster).await;
        let sql = "SELECT count(*) FROM orders WHERE hash = sha512(int4send(id))";
        let client = self.branch.wait_for_connection().await;
        assert_eq!(query_i64(&client, sql).await, ROW_COUNT);
        cluster.run_command(&["verify", "shop"]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn layer_that_only_the_disk_cache_has_intact_is_rebuilt_before_its_log_expires() {
    let table = Table::connect(configure_cluster()).await;
    let (cluster, layer_key) = (&table.cluster, table.write_layer().await);
    let log_objects = table.list_log_ends().await;
    flip_bit(cluster, &layer_key);
    table.flip_archive(&log_objects);
    cluster.start_node("controller-1").await;
    table.check_after_expiry(&log_objects).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn layer_that_only_the_standby_has_intact_is_rebuilt_before_its_log_expires() {
    let builder = configure_cluster()
        .with_arguments(["--page-nodes=2"])
        .with_environment("BUNTING_STANDBY_SIZE_MIN", "1MiB");
    let table = Table::connect(builder).await;
    let cluster = &table.cluster;
    table.write_rows("filler").await;
    let [owner, standby] = wait_for_value("the shard has a standby", LONG_TIMEOUT, async || {
        let details = cluster.show_branch(&table.branch).await;
        let get_name = |field: &str| Some(details[field][0].as_str()?.to_owned());
        Some([get_name("page_nodes")?, get_name("standby_page_nodes")?])
    })
    .await;
    let layer_key = table.write_layer().await;
    let layer = std::fs::read(cluster.get_object_path(&layer_key)).unwrap();
    let cache_directory = cluster
        .get_data_directory()
        .join(&standby)
        .join("layers/cache");
    wait_until("the standby has the layer", async || {
        let mut entries = std::fs::read_dir(&cache_directory).unwrap();
        entries.any(|it| std::fs::read(it.unwrap().path()).is_ok_and(|it| it == layer))
    })
    .await;
    cluster.stop_node(&owner).await;
    cluster.wipe_node(&owner);
    let log_objects = table.list_log_ends().await;
    flip_bit(cluster, &layer_key);
    table.flip_archive(&log_objects);
    cluster.start_all_nodes().await;
    table.check_after_expiry(&log_objects).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_holds_the_horizon_until_the_archive_can_rebuild_the_layer() {
    let table = Table::connect(configure_cluster()).await;
    let (cluster, layer_key) = (&table.cluster, table.write_layer().await);
    cluster.stop_node("page-1").await;
    cluster.wipe_node("page-1");
    let log_objects = table.list_log_ends().await;
    flip_bit(cluster, &layer_key);
    table.flip_archive(&log_objects);
    cluster.start_all_nodes().await;
    wait_for_value(
        "the horizon is held three times",
        LONG_TIMEOUT,
        async || (cluster.read_metric("controller-1", HELD_METRIC).await >= 3.0).then_some(()),
    )
    .await;
    let damage_count = cluster.read_metric("page-1", "bunting_page_layer_damage_total");
    assert!(damage_count.await > 0.0);
    assert!(cluster.read_log("controller-1").contains(&layer_key));

    let mut kept_objects = table.list_log_ends().await;
    kept_objects.retain(|object| log_objects.contains(object));
    table.flip_archive(&kept_objects);
    table.check_after_expiry(&log_objects).await;
}

/// A controller has published the horizon and died before it deleted anything.
#[tokio::test(flavor = "multi_thread")]
async fn layer_that_is_damaged_after_its_horizon_was_published_is_rebuilt_before_the_deletion() {
    let table = Table::connect(configure_cluster()).await;
    // Only an object that ends before the horizon expires, and the whole log can fit into one archive interval.
    let creation = table.client.batch_execute("CREATE TABLE filler ()");
    creation.await.unwrap();
    wait_until("the log has an object", async || {
        !table.list_log_ends().await.is_empty()
    })
    .await;
    let (cluster, layer_key) = (&table.cluster, table.write_layer().await);
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    let branch = tenant.find_live_branch("main").unwrap();
    let (id, time, log_objects) = (branch.id, Timestamp::now(), table.list_log_ends().await);
    let request = rpc::page::FindCut {
        spec: tenant.build_branch_spec(branch),
        time,
        through_lsn: Lsn(log_objects.iter().max().unwrap().0),
        expects_boot: false,
    };
    let credentials =
        rpc::Credentials::from_secret(cluster.open_local_cluster().get_cluster_secret());
    let (client, address) = (
        rpc::Client::new(credentials.unwrap()),
        &tenant.page_shards[0].node.address,
    );
    let cut = client.send_request(address, &request).await.unwrap();
    let horizon = catalog::Horizon { time, cut };
    let update = catalog.update_tenant(&tenant, move |record| record.advance_horizon(id, horizon));
    update.await.unwrap();
    flip_bit(cluster, &layer_key);
    cluster.start_node("controller-1").await;
    // No commit follows, so no later horizon is proposed and verified.
    let (_, last_expired_key) = log_objects
        .iter()
        .rfind(|(end, _)| *end < cut.lsn.0)
        .unwrap();
    wait_for_value("cleanup deletes the log", LONG_TIMEOUT, async || {
        (!cluster.get_object_path(last_expired_key).exists()).then_some(())
    })
    .await;
    let damage_count = cluster.read_metric("page-1", "bunting_page_layer_damage_total");
    assert!(damage_count.await > 0.0);
    table.check_after_expiry(&log_objects).await;
}
