//! An undo that the previous release has applied.

use test_cluster::{TestCluster, get_current_time, query_i64};

use crate::lost_disks::{check_rows, create_shop};

const COUNT_ROWS: &str = "SELECT count(*) FROM items";

/// The table has no key, so only the ledger tells that its rows are restored.
#[tokio::test(flavor = "multi_thread")]
async fn repetition_of_an_undo_after_the_upgrade_changes_no_row() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let (main, client) = create_shop(&cluster).await;
    let since = get_current_time().to_string();
    client.batch_execute("DELETE FROM items").await.unwrap();
    let until = get_current_time().to_string();
    let open_undo = [
        "undo", "shop", "--table", "items", "--apply", "--since", &since,
    ];
    cluster.run_command(&open_undo).await;
    check_rows(&main).await;
    client
        .batch_execute("INSERT INTO items VALUES (0)")
        .await
        .unwrap();

    cluster.upgrade_all_nodes().await;
    let failure = cluster.expect_failure(&open_undo).await;
    assert_eq!(failure.get_code(), "invalid_value", "{failure:?}");
    cluster
        .run_command(&[&open_undo[..], &["--until", &until]].concat())
        .await;
    assert_eq!(
        query_i64(&main.connect_client().await, COUNT_ROWS).await,
        101
    );
}

/// With `Bunting-Branch-Id`, only the ledger has the operation ID, which the earlier release derived differently.
#[tokio::test(flavor = "multi_thread")]
async fn key_of_an_undo_with_a_branch_id_is_recognized_after_the_upgrade() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let (main, client) = create_shop(&cluster).await;
    let branch = cluster
        .run_command(&["branch", "show", "shop", "main"])
        .await;
    let since = get_current_time().to_string();
    client.batch_execute("DELETE FROM items").await.unwrap();
    let send_undo = async |cluster: &TestCluster| {
        let request = (cluster.build_api_request("POST", "/v1/tenants/shop/undo"))
            .header("Idempotency-Key", "undo-1")
            .header("Bunting-Branch-Id", branch["branch_id"].as_str().unwrap())
            .json(&serde_json::json!({"since": since, "until": "now", "mode": "apply"}));
        let text = request.send().await.unwrap().text().await.unwrap();
        assert!(text.contains(r#""is_applied":true"#), "{text}");
    };
    send_undo(&cluster).await;
    cluster.upgrade_all_nodes().await;
    let client = main.connect_client().await;
    client
        .batch_execute("INSERT INTO items VALUES (0)")
        .await
        .unwrap();
    send_undo(&cluster).await;
    let row_count = query_i64(
        &client,
        "SELECT count(*) FROM items WHERE items::text = '(0)'",
    )
    .await;
    assert_eq!(row_count, 1, "the repetition has reversed a later commit");
}
