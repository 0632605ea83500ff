//! The web console, in a real browser. Every test uses the tenant `shop`.

mod browser;
mod page;
mod repair;
mod restore;

use crate::list_fields;
use browser::Browser;
use test_cluster::{Branch, TestCluster, query_i64};

const DESKTOP_WIDTH: u32 = 1280;

async fn open_console(cluster: &TestCluster, width: u32, token: &str) -> Browser {
    let browser = Browser::start(cluster, width).await;
    let urls = cluster.open_local_cluster().get_api_urls();
    browser.client.goto(&urls[0]).await.unwrap();
    browser.submit_text("#token", token).await;
    browser
}

async fn wait_for_branch(browser: &Browser, name: &str) {
    let selector = format!("#branch-tree [aria-current][data-key='{name}']");
    browser.wait_for_texts(&selector, &[name]).await;
}

async fn select_branch(browser: &Browser, name: &str) {
    browser
        .click_element(&format!("#branch-tree [data-key='{name}']"))
        .await;
    wait_for_branch(browser, name).await;
}

async fn get_branch(cluster: &TestCluster, name: &str) -> Branch {
    Branch::from(cluster.run_command(&["branch", "show", "shop", name]).await)
}

async fn list_branch_names(cluster: &TestCluster) -> Vec<String> {
    let list = cluster.run_command(&["branch", "list", "shop"]).await;
    list_fields(&list["branches"], "branch")
}

async fn count_orders(branch: &Branch) -> i64 {
    let client = branch.wait_for_connection().await;
    query_i64(&client, "SELECT count(*) FROM orders").await
}

/// Completes the open dialog, and returns the number of orders in the restored branch.
async fn finish_restore(cluster: &TestCluster, browser: &Browser, name: &str) -> i64 {
    browser.submit_text("#restore-name", name).await;
    wait_for_branch(browser, name).await;
    count_orders(&get_branch(cluster, name).await).await
}

/// Lets requests reach the controller, and delays their responses until `release_responses`.
async fn hold_responses(browser: &Browser) {
    let script = "
        const [sendRequest, { promise, resolve }] = [fetch, Promise.withResolvers()];
        window.fetch = (...request) => sendRequest(...request).finally(() => promise);
        window.releaseResponses = resolve;";
    browser.run_script(script, ()).await;
}

async fn release_responses(browser: &Browser) {
    browser.run_script("releaseResponses()", ()).await;
}
