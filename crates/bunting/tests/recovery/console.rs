//! The web console, in a real browser.

use crate::browser::Browser;
use crate::{create_token, run_sql};
use std::time::Duration;
use test_cluster::{Branch, TestCluster, get_current_time, query_i64};

async fn open_console(cluster: &TestCluster) -> Browser {
    let browser = Browser::start(cluster).await;
    browser
        .client
        .goto(&cluster.open_local_cluster().get_api_urls()[0])
        .await
        .unwrap();
    browser
}

/// Returns the centre of the element that matches `selector`.
async fn locate_element(browser: &Browser, selector: &str) -> (f64, f64) {
    let (x, y, width, height) = browser
        .find_element(selector)
        .await
        .rectangle()
        .await
        .unwrap();
    ((x + width / 2.0).round(), (y + height / 2.0).round())
}

/// Completes the open dialog, and returns the number of orders in the restored branch.
async fn finish_restore(cluster: &TestCluster, browser: &Browser, name: &str) -> i64 {
    browser.submit_text("#restore-name", name).await;
    browser.wait_for_texts("#branch-name", &[name]).await;
    let branch = Branch::from(cluster.run_command(&["branch", "show", "shop", name]).await);
    query_i64(
        &branch.connect_client().await,
        "SELECT count(*) FROM orders",
    )
    .await
}

#[tokio::test]
async fn restores_a_clicked_event_and_a_clicked_instant() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(
        &main,
        "CREATE TABLE orders AS SELECT generate_series(1, 3000) id",
    )
    .await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    run_sql(&main, "DELETE FROM orders WHERE id > 1000").await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    run_sql(
        &main,
        "UPDATE orders SET id = 0; INSERT INTO orders VALUES (1)",
    )
    .await;
    let until = get_current_time() + Duration::from_secs(1);
    let browser = open_console(&cluster).await;
    browser
        .submit_text("#token", &create_token(&cluster, "shop").await)
        .await;
    browser
        .wait_for_texts("#events .badge", &["update", "delete", "create table"])
        .await;
    browser
        .wait_for_texts("#events td.number", &["1,000", "2,000", ""])
        .await;
    browser
        .wait_for_texts("#timeline .bar.deleted", &[""])
        .await;
    // A fixed period keeps the markers apart, however long the test takes.
    let link = format!(
        "{}&until={until}",
        browser.client.current_url().await.unwrap()
    );
    let show_main = async || {
        browser.client.goto(&link).await.unwrap();
        browser.client.refresh().await.unwrap();
        browser
            .wait_for_texts("#timeline .marker", &["", "", ""])
            .await;
    };

    show_main().await;
    let delete = locate_element(&browser, ".marker.removal circle").await;
    browser.move_mouse(delete).await;
    browser
        .wait_for_texts(".tooltip", &["delete public.orders"])
        .await;
    browser.drag_mouse(delete, delete).await;
    browser
        .wait_for_texts(
            "#restore-context",
            &["Just before: delete public.orders (2,000 rows)"],
        )
        .await;
    assert_eq!(
        finish_restore(&cluster, &browser, "before-delete").await,
        3000
    );
    browser
        .wait_for_texts("#events .badge", &["create table"])
        .await;

    show_main().await;
    let delete = locate_element(&browser, ".marker.removal circle").await;
    let update = locate_element(&browser, ".marker.change circle").await;
    let between = (((delete.0 + update.0) / 2.0).round(), delete.1 + 100.0);
    browser.drag_mouse(between, between).await;
    assert_eq!(finish_restore(&cluster, &browser, "between").await, 1000);
    browser
        .wait_for_texts(
            "#branch-tree > ul > li > ul > li > a",
            &["before-delete", "between"],
        )
        .await;

    show_main().await;
    browser
        .drag_mouse((delete.0 - 10.0, between.1), between)
        .await;
    browser.wait_for_texts("#events .badge", &["delete"]).await;
    browser.click_element("#events td button").await;
    browser.submit_text("#restore-time", "30 days ago").await;
    browser
        .wait_for_texts("#restore-error", &["the nearest reachable instant is"])
        .await;
    browser.click_element("#restore-error button").await;
    assert!(
        browser
            .get_input_value("#restore-time")
            .await
            .ends_with('Z')
    );
    browser.click_element("#restore-cancel").await;
    browser.client.back().await.unwrap();
    browser
        .wait_for_texts("#events .badge", &["update", "delete", "create table"])
        .await;
}

#[tokio::test]
async fn shows_names_as_text_and_only_to_a_valid_token() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_tenant("other").await;
    run_sql(&main, "DO $$ BEGIN FOR i IN 1..100 LOOP EXECUTE format('CREATE TABLE t%s ()', i); END LOOP; END $$").await;
    run_sql(&main, "CREATE TABLE \"<img src=x>\" ()").await;
    run_sql(
        &main,
        "DO $$ BEGIN FOR i IN 1..99 LOOP EXECUTE format('DROP TABLE t%s', i); END LOOP; END $$",
    )
    .await;
    let browser = open_console(&cluster).await;
    browser.submit_text("#token", "shop.invalid").await;
    browser
        .wait_for_texts("#error", &["the API token is not valid"])
        .await;
    browser
        .submit_text("#token", &create_token(&cluster, "shop").await)
        .await;
    browser
        .wait_for_texts("#events .badge", &["table"; 100])
        .await;
    browser.click_element("#events > button").await;
    browser
        .wait_for_texts("#events .badge", &["table"; 200])
        .await;
    browser.submit_text("#table", "<img src=x>").await;
    browser
        .wait_for_texts("#events .object", &["public.\"<img src=x>\""])
        .await;

    browser.submit_text("#tenant", "other").await;
    browser
        .wait_for_texts("#error", &["reaches only tenant \"shop\""])
        .await;
    browser.wait_for_texts("#workspace", &[]).await;
    browser.click_element("#sign-out").await;
    browser
        .submit_text("#token", cluster.open_local_cluster().get_api_token())
        .await;
    browser
        .wait_for_texts("#events p", &["No schema change"])
        .await;
    assert_eq!(browser.get_input_value("#tenant").await, "other");
}
