//! The web console, in a real browser. Every test uses the tenant `shop`.

mod browser;
mod identity;
mod outcomes;
mod page;
mod repair;
mod restore;
mod rows;
mod statistics;
mod timeline;
mod touch;
mod views;

use crate::{create_token, list_fields, run_sql};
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

/// Loads the page again with `parameters` in its address, and waits for the history.
async fn load_view(browser: &Browser, parameters: &str) {
    let script = "history.replaceState(null, '', '#tenant=shop&' + arguments[0])";
    browser.find_element("#workspace").await;
    let check = "const actual = new URLSearchParams(location.hash.slice(1));
        return [...new URLSearchParams(arguments[0])].every(([name, value]) => (actual.get(name) ?? '') === value)";
    // A refresh that is in flight writes its own view to the address.
    test_cluster::wait_until("the page has loaded the view", async || {
        browser.run_script(script, parameters).await;
        browser.client.refresh().await.unwrap();
        browser.run_script(check, parameters).await == true
    })
    .await;
    browser.find_element("#timeline svg").await;
}

/// Opens the dialog of `button` on the current state of branch `name`.
async fn open_dialog(browser: &Browser, name: &str, button: &str) {
    load_view(browser, &format!("branch={name}")).await;
    browser.click_element(button).await;
    browser.find_element("dialog").await;
}

/// Starts a cluster whose `main` had 500 orders, of which one statement has deleted 400.
async fn start_with_deleted_orders(width: u32) -> (TestCluster, Branch, Browser) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 500)").await;
    run_sql(&main, "DELETE FROM orders WHERE id > 100").await;
    let browser = open_console(&cluster, width, &create_token(&cluster, "shop").await).await;
    (cluster, main, browser)
}

/// Runs `bunting branch ACTION shop ARGUMENTS` for each `ACTION ARGUMENTS` in `commands`.
async fn run_branch_commands(cluster: &TestCluster, commands: &[&str]) {
    for command in commands {
        let mut arguments = Vec::from_iter(["branch"].into_iter().chain(command.split(' ')));
        arguments.insert(2, "shop");
        cluster.run_command(&arguments).await;
    }
}

/// Returns the centre of the element that matches `selector`, in the viewport.
async fn locate_element(browser: &Browser, selector: &str) -> (f64, f64) {
    let script = "
        const { x, y, width, height } = document.querySelector(arguments[0]).getBoundingClientRect();
        return [x + width / 2, y + height / 2].map(Math.round);";
    browser.find_element(selector).await;
    serde_json::from_value(browser.run_script(script, selector).await).unwrap()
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
