//! A row's history, and errors in the console's own terms.

use super::{Browser, DESKTOP_WIDTH, load_view, open_console, open_dialog};
use crate::{create_token, run_sql};
use test_cluster::undo::run_transactions;
use test_cluster::{Branch, TestCluster, query_rows, query_text};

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

/// Runs each of `statements` as a transaction, and opens the history of the order 1.
async fn open_order_history(statements: &[&str], width: u32) -> (TestCluster, Branch, Browser) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(&main, &statements.join("\n")).await;
    let browser = open_console(&cluster, width, &create_token(&cluster, "shop").await).await;
    open_dialog(&browser, "main", "#find-row").await;
    browser.replace_text("#row-table", "orders").await;
    browser.submit_text("#row-key", "id=1").await;
    (cluster, main, browser)
}

#[tokio::test]
async fn shows_the_values_that_a_commit_has_replaced() {
    let statements = [
        "CREATE TABLE orders (id int PRIMARY KEY, total numeric); INSERT INTO orders VALUES (1, 12.50)",
        "ALTER TABLE orders ADD total_cents int; UPDATE orders SET total_cents = 1250",
        "ALTER TABLE orders DROP total; ALTER TABLE orders RENAME total_cents TO total",
        "UPDATE orders SET total = 1300",
        "ALTER TABLE orders RENAME total TO amount; UPDATE orders SET amount = 1400",
        "ALTER TABLE orders ADD note text DEFAULT repeat('x', 2000) || 'old'",
        "UPDATE orders SET note = repeat('x', 2000) || 'new'",
    ];
    let (_cluster, _, browser) = open_order_history(&statements, 390).await;
    let expected = [
        "xold",
        "xnew",
        "amount=\"1300\"",
        "amount=\"1400\"",
        "total=\"1250\"",
        "total=\"1300\"",
    ];
    browser
        .wait_for_texts(".versions tr:nth-child(-n+3) .values", &expected)
        .await;
    let script =
        "return document.querySelector('.versions .values').getBoundingClientRect().width > 150";
    assert_eq!(browser.run_script(script, ()).await, true);
    browser.submit_text("#row-key", r#"id="42\x""#).await;
    browser
        .wait_for_texts("#dialog-error", &["write a backslash as"])
        .await;
}

#[tokio::test]
async fn undoes_a_version_and_keeps_a_column_that_was_written_again() {
    let statements = [
        "CREATE TABLE orders (id int PRIMARY KEY, total int, status text, \"Version\" int); INSERT INTO orders VALUES (1, 5, 'new', 1)",
        "UPDATE orders SET total = 0, \"Version\" = 2",
        "UPDATE orders SET status = 'paid', \"Version\" = 3",
    ];
    let (_cluster, main, browser) = open_order_history(&statements, DESKTOP_WIDTH).await;
    browser
        .click_element(".versions tr:nth-child(2) .undo")
        .await;
    browser
        .wait_for_texts(".conflicts code", &["id=\"1\""])
        .await;
    let script = "return document.querySelector('.conflicts ~ .undone-rows') !== null";
    assert_eq!(browser.run_script(script, ()).await, true);
    for option in ["#undo-merge", ".undo-kept-column[value=Version]"] {
        browser
            .wait_for_texts("#undo-report .warning", &["is blocked"])
            .await;
        browser.click_element(option).await;
    }
    browser
        .wait_for_texts("#undo-report .success", &["can be applied"])
        .await;
    browser.click_element("#dialog-submit").await;
    browser
        .wait_for_texts("#undo-report .success", &["is applied"])
        .await;
    browser.wait_for_texts("label:has(#undo-row)", &[]).await;
    let client = main.connect_client().await;
    assert_eq!(
        query_text(&client, "SELECT orders::text FROM orders").await,
        "(1,5,paid,3)"
    );
    browser.click_element("#dialog-cancel").await;
    load_view(&browser, "branch=main").await;
    browser
        .wait_for_texts("#events .badge", &["create table"])
        .await;
}
