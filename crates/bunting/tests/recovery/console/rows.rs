//! A row's history, and errors in the console's own terms.

use super::{DESKTOP_WIDTH, open_console, open_dialog};
use crate::{create_token, run_sql};
use test_cluster::{TestCluster, query_rows, query_text};

#[tokio::test]
async fn finds_a_row_with_its_authors_and_undoes_one_version() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    for sql in [
        "CREATE TABLE users (team text, id int, email text, visits int DEFAULT 0, PRIMARY KEY (team, id))",
        "INSERT INTO users SELECT 'a, b', i, i || '@example.com' FROM generate_series(1, 2) i",
        "DO $$ BEGIN FOR i IN 1..25 LOOP UPDATE users SET visits = i; COMMIT; END LOOP; END $$",
        "SET application_name = '<b>importer'; UPDATE users SET email = NULL",
    ] {
        query_rows(&client, sql).await;
    }
    run_sql(&main, "CREATE TABLE later ()").await;
    let browser = open_console(
        &cluster,
        DESKTOP_WIDTH,
        &create_token(&cluster, "shop").await,
    )
    .await;
    open_dialog(&browser, "main", "#find-row").await;
    browser.replace_text("#row-table", "users").await;
    for (key, expected) in [
        ("42", "column=value"),
        ("id=3", "no row of"),
        ("team=a, b", "several rows"),
    ] {
        browser.submit_text("#row-key", key).await;
        browser.wait_for_texts("#dialog-error", &[expected]).await;
    }
    let read_error = "return document.querySelector('#dialog-error').textContent";
    let message = browser.run_script(read_error, ()).await.to_string();
    assert!(
        !message.contains("--") && message.contains(" +0"),
        "{message}"
    );

    browser.submit_text("#row-key", "team='a, b', id = 2").await;
    let expected = [
        "owner / <b>importer",
        "email=\"2@example.com\"",
        "email=NULL",
    ];
    let newest = ".versions tr:first-child :is(.session, .values)";
    browser.wait_for_texts(newest, &expected).await;
    browser.click_element("#row-older").await;
    let changes = [&["update"; 26][..], &["insert"]].concat();
    browser.wait_for_texts(".versions .badge", &changes).await;

    browser.click_element(".versions .undo").await;
    browser
        .wait_for_texts("#undo-report .success", &["can be applied"])
        .await;
    let row = ["id=\"2\"", "email=NULL", "email=\"2@example.com\""];
    browser.wait_for_texts(".undone-rows td", &row).await;
    browser.click_element("#dialog-submit").await;
    browser
        .wait_for_texts("#undo-report .success", &["is applied"])
        .await;
    let query = "SELECT array_agg(email ORDER BY id) FROM users";
    assert_eq!(query_text(&client, query).await, "{NULL,2@example.com}");
}
