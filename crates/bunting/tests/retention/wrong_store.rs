//! A node uses neither a copy of its cluster's bucket nor another cluster's.

use std::process::Stdio;

use test_cluster::{TestCluster, WAIT_TIMEOUT, query_i64, wait_until};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::settings::{build_node_command, expect_exit};

#[tokio::test(flavor = "multi_thread")]
async fn node_refuses_a_backup_and_the_bucket_of_another_secret() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let objects = cluster.connect_object_store();
    let mut options = cluster.open_local_cluster().get_object_store_options();
    let build_page_node = |name| build_node_command(&cluster, "page-node", name);

    let mut command = build_page_node("foreign");
    command.env("BUNTING_CLUSTER_SECRET", "the secret of another cluster");
    let mut foreign = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(foreign.stderr.take().unwrap()).lines();
    let warning = async {
        while !lines
            .next_line()
            .await
            .unwrap()
            .unwrap()
            .contains("another secret")
        {}
    };
    let result = tokio::time::timeout(WAIT_TIMEOUT, warning).await;
    assert_eq!(objects.get_object("nodes/foreign").await.unwrap(), None);
    result.unwrap();
    foreign.kill().await.unwrap();

    let server = local_s3::Server::bind(local_s3::Options {
        listen: "127.0.0.1:0".parse().unwrap(),
        data_directory: cluster.get_scratch_directory().join("backup"),
        bucket: options.bucket.clone(),
        access_key_id: "backup".into(),
        secret_access_key: "the key of the backup".into(),
    });
    let server = server.unwrap();
    let backup_url = format!("http://{}", server.get_address().unwrap());
    tokio::spawn(server.serve_requests());
    let alias_url = options.endpoints[0].replace("127.0.0.1", "localhost");
    options = object_client::ObjectStoreOptions::new(
        vec![backup_url.clone()],
        "backup",
        "the key of the backup",
    );
    let backup = object_client::ObjectClient::new(&options).unwrap();
    for info in objects.list_objects("").await.unwrap() {
        if let Some(object) = objects.get_object(&info.key).await.unwrap() {
            backup.put_object(&info.key, object.bytes).await.unwrap();
        }
    }
    let listing = backup.list_objects("").await.unwrap();
    cluster.stop_node("page-1").await;
    expect_exit(
        build_page_node("page-1").arg("--s3-bucket=mistyped"),
        "NoSuchBucket",
    )
    .await;
    // The second node has an empty data directory.
    for name in ["page-1", "page-2"] {
        let mut command = build_page_node(name);
        command
            .env("BUNTING_S3_ENDPOINT", &backup_url)
            .env("BUNTING_S3_ACCESS_KEY_ID", "backup")
            .env("BUNTING_S3_SECRET_ACCESS_KEY", "the key of the backup");
        expect_exit(&mut command, "a copy of the other").await;
    }
    assert_eq!(backup.list_objects("").await.unwrap(), listing);

    let mut command = build_page_node("alias");
    let mut alias = command
        .env("BUNTING_S3_ENDPOINT", alias_url)
        .spawn()
        .unwrap();
    wait_until(
        "a node with another URL of the store registers",
        async || objects.get_object("nodes/alias").await.unwrap().is_some(),
    )
    .await;
    alias.kill().await.unwrap();
    assert_eq!(objects.list_objects("probes").await.unwrap(), []);
    cluster.start_node("page-1").await;
    assert_eq!(
        query_i64(&main.wait_for_connection().await, "SELECT 1").await,
        1
    );

    // The flags are unchanged, but they now reach a store without the ID.
    cluster.stop_node("page-1").await;
    objects.delete_prefix("identity").await.unwrap();
    expect_exit(&mut build_page_node("page-1"), "lacks this cluster's").await;
}
