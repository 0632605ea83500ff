//! Sign-in, the event filter, refreshes, errors and the layout.

use super::{Browser, DESKTOP_WIDTH, open_console};
use crate::{create_token, run_sql};
use test_cluster::TestCluster;

/// Asserts that the page does not scroll horizontally, and that each element is inside the viewport.
async fn assert_in_viewport(browser: &Browser, selectors: &[&str]) {
    let script = "
        const { left, right, top, bottom } = document.querySelector(arguments[0]).getBoundingClientRect();
        const width = Math.max(right, document.documentElement.scrollWidth);
        return left >= 0 && top >= 0 && width <= innerWidth && bottom <= innerHeight;";
    for &selector in selectors {
        browser.find_element(selector).await;
        assert_eq!(
            browser.run_script(script, selector).await,
            true,
            "{selector} is outside the viewport"
        );
    }
}

#[tokio::test]
async fn signs_in_filters_refreshes_and_reports_errors() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_tenant("other").await;
    run_sql(&main, "CREATE TABLE orders ()").await;
    let browser = open_console(&cluster, DESKTOP_WIDTH, "shop.invalid").await;
    browser
        .wait_for_texts("#sign-in-error", &["the API token is not valid"])
        .await;
    browser.submit_text("#token", "shop.abc…").await;
    browser.wait_for_texts("#sign-in-error", &["ASCII"]).await;
    let token = create_token(&cluster, "shop").await;
    browser.submit_text("#token", &format!(" “{token}” ")).await;
    browser.wait_for_texts("#events .object", &["orders"]).await;

    // A refresh shows the new table, whose name stays text.
    run_sql(&main, "CREATE TABLE \"<img src=x>\" ()").await;
    let tables = ["public.\"<img src=x>\"", "public.orders"];
    browser.wait_for_texts("#events .object", &tables).await;
    for (filter, expected) in [("RDer", &tables[1..]), ("", &tables[..])] {
        browser.replace_text("#table", filter).await;
        browser.wait_for_texts("#events .object", expected).await;
    }

    let script = "
        window.originalFetch = fetch;
        window.fetch = async () => new Response('<html>Bad Gateway</html>', { status: 502 });";
    browser.run_script(script, ()).await;
    browser.click_element("#periods button").await;
    browser
        .wait_for_texts("#error", &["does not answer (HTTP 502)"])
        .await;
    assert_in_viewport(&browser, &["#error"]).await;
    browser.run_script("window.fetch = originalFetch", ()).await;
    browser
        .wait_for_texts("#events .object, #error", &tables)
        .await;

    browser
        .run_script("location.hash = 'tenant=other'", ())
        .await;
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
    browser.client.refresh().await.unwrap();
    browser
        .wait_for_texts("#events p", &["No schema change"])
        .await;
    assert_eq!(browser.get_input_value("#tenant").await, "other");
    browser
        .find_element("#tenant")
        .await
        .select_by_value("shop")
        .await
        .unwrap();
    browser.wait_for_texts("#events .object", &tables).await;
}

#[tokio::test]
async fn fits_60_nested_branches_and_300_events_with_long_names() {
    let cluster = TestCluster::start().await;
    let mut branch = cluster.create_tenant("shop").await;
    run_sql(&branch, "DO $$ BEGIN FOR i IN 1..300 LOOP EXECUTE format('CREATE TABLE %s ()', rpad('t' || i, 63, 'w')); COMMIT; END LOOP; END $$").await;
    for index in 0..60 {
        branch = cluster
            .create_branch(&branch, &format!("{index:w>63}"))
            .await;
    }
    let token = create_token(&cluster, "shop").await;
    for width in [DESKTOP_WIDTH, 390] {
        let browser = open_console(&cluster, width, &token).await;
        assert_eq!(browser.run_script("return innerWidth", ()).await, width);
        if width != DESKTOP_WIDTH {
            browser.click_element("#branch-menu summary").await;
        }
        browser.click_element("#branch-tree li:last-child a").await;
        browser.wait_for_texts("#branch-name", &["w59"]).await;
        assert_in_viewport(&browser, &["#timeline svg", "#restore", "#copy-url"]).await;
        for row_count in [200, 300] {
            browser.click_element("#events > button").await;
            browser
                .wait_for_texts("#events .badge", &vec!["create table"; row_count])
                .await;
        }
        browser
            .click_element("#events tr:last-child .restore")
            .await;
        assert_in_viewport(&browser, &["#restore-source", "#dialog-submit"]).await;
    }
}
