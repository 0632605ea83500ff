//! What is slow on a branch.

use super::{DESKTOP_WIDTH, open_console, open_dialog};
use crate::create_token;
use test_cluster::{TestCluster, query_rows};

#[tokio::test]
async fn shows_the_running_queries_and_the_costliest_statements() {
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    for sql in [
        "CREATE EXTENSION pg_stat_statements",
        "SELECT pg_sleep(1) AS slow",
        "BEGIN; SELECT '<b>' AS open",
    ] {
        query_rows(&client, sql).await;
    }
    let token = create_token(&cluster, "shop").await;
    let browser = open_console(&cluster, DESKTOP_WIDTH, &token).await;
    open_dialog(&browser, "main", "#statistics").await;
    browser
        .wait_for_texts(".queries code", &["'<b>' AS open"])
        .await;
    let costliest = ".statements tr:first-child code";
    browser.wait_for_texts(costliest, &["pg_sleep($1)"]).await;
    browser
        .wait_for_texts(".load td:first-child", &[" MB"])
        .await;
    browser
        .wait_for_texts(".load td:nth-child(2)", &["1 of "])
        .await;
    browser
        .wait_for_texts(".statements + .hint", &["reconnect"])
        .await;
}
