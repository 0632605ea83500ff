//! The instant and the source that a click on an event or a bar offers.

use super::{
    Browser, DESKTOP_WIDTH, finish_restore, load_view, locate_element, open_console, open_dialog,
    run_branch_commands, start_with_deleted_orders,
};
use crate::{create_token, run_sql};
use std::time::Duration;
use test_cluster::{Branch, TestCluster, get_current_time};

async fn start_with_orders(row_count: u32) -> (TestCluster, Branch, Browser) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let sql = format!(
        "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, {row_count})"
    );
    run_sql(&main, &sql).await;
    let browser = open_console(
        &cluster,
        DESKTOP_WIDTH,
        &create_token(&cluster, "shop").await,
    )
    .await;
    (cluster, main, browser)
}

async fn click_bar(browser: &Browser) {
    let bar = locate_element(browser, ".bar.deleted").await;
    browser.drag_mouse(bar, bar).await;
}

#[tokio::test]
async fn a_promoted_branch_is_the_source_of_its_own_past() {
    let (cluster, main, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    run_branch_commands(&cluster, &["create copy", "promote copy"]).await;
    run_sql(
        &main,
        "INSERT INTO orders SELECT generate_series(1001, 6000)",
    )
    .await;
    run_sql(&main, "DELETE FROM orders WHERE id > 1000").await;
    open_dialog(&browser, "main", "#restore").await;
    browser.wait_for_texts("#restore-warning", &[]).await;
    open_dialog(&browser, "main", "#events .restore").await;
    browser
        .wait_for_texts("#restore-context", &["(5,000 rows)"])
        .await;
    browser.wait_for_texts("#restore-warning", &[]).await;
    assert_eq!(finish_restore(&cluster, &browser, "rescue").await, 5100);
}

#[tokio::test]
async fn a_delete_without_an_event_is_counted_and_its_bar_restores_it() {
    let (cluster, main, browser) = start_with_orders(5000).await;
    run_sql(
        &main,
        "CREATE TABLE notes AS SELECT generate_series(1, 200) id",
    )
    .await;
    // Both deletes are normally in one bar, and only the second is an event.
    run_sql(
        &main,
        "BEGIN; DELETE FROM orders WHERE id <= 9; COMMIT; DELETE FROM notes",
    )
    .await;
    let until = get_current_time() + Duration::from_secs(1);
    load_view(&browser, &format!("branch=main&until={until}")).await;
    browser
        .wait_for_texts("#hidden-deletes", &["they removed 9 rows"])
        .await;
    // The filter removes the markers, which would cover the bar.
    load_view(&browser, &format!("branch=main&table=none&until={until}")).await;
    browser
        .wait_for_texts("#hidden-deletes", &["are no events"])
        .await;
    click_bar(&browser).await;
    assert_eq!(finish_restore(&cluster, &browser, "rescue").await, 5000);
}

#[tokio::test]
async fn a_bar_restores_a_delete_before_a_burst_that_outlasts_it() {
    let (cluster, main, browser) = start_with_orders(5000).await;
    let setup = "CREATE TABLE notes AS SELECT generate_series(1, 400) id";
    run_sql(&main, setup).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let since = get_current_time();
    let deletes = "DO $$ BEGIN
        DELETE FROM orders WHERE id <= 9; COMMIT;
        FOR i IN 1..400 LOOP
            DELETE FROM notes WHERE id = i; COMMIT;
            IF i = 100 THEN PERFORM pg_sleep(2); END IF;
        END LOOP; END $$";
    run_sql(&main, deletes).await;
    let until = get_current_time();
    let view = format!("branch=main&table=none&since={since}&until={until}");
    load_view(&browser, &view).await;
    click_bar(&browser).await;
    assert_eq!(finish_restore(&cluster, &browser, "rescue").await, 5000);
}

#[tokio::test]
async fn a_bar_inside_a_burst_restores_the_whole_burst() {
    let (cluster, main, browser) = start_with_orders(5000).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let mut start_times = Vec::new();
    for first in (1..5000).step_by(1000) {
        start_times.push(get_current_time());
        let sql = format!(
            "DO $$ BEGIN FOR i IN {first}..{first} + 999 LOOP DELETE FROM orders WHERE id = i; COMMIT; END LOOP; PERFORM pg_sleep(0.5); END $$"
        );
        run_sql(&main, &sql).await;
    }
    let (since, until) = (start_times[4], get_current_time());
    load_view(
        &browser,
        &format!("branch=main&since={since}&until={until}"),
    )
    .await;
    click_bar(&browser).await;
    browser
        .wait_for_texts("#restore-context", &["the whole burst"])
        .await;
    assert_eq!(finish_restore(&cluster, &browser, "rescue").await, 5000);
}

#[tokio::test]
async fn a_copy_of_a_replaced_branch_offers_its_successor() {
    let (cluster, main, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    run_branch_commands(
        &cluster,
        &["create first", "create second", "promote second"],
    )
    .await;
    main.wait_for_connection().await;
    run_sql(&main, "INSERT INTO orders VALUES (1000)").await;
    open_dialog(&browser, "first", "#restore").await;
    browser.replace_text("#restore-time", "1 second ago").await;
    let offers = "#restore-warning button";
    browser
        .wait_for_texts(offers, &["from main instead", "from main-before-"])
        .await;
    browser
        .replace_text("#restore-time", &get_current_time().to_string())
        .await;
    browser.wait_for_texts(offers, &["from main instead"]).await;
    browser.click_element(offers).await;
    assert_eq!(finish_restore(&cluster, &browser, "latest").await, 101);

    let actions = "#promote, #set-expiry, #delete";
    browser
        .wait_for_texts(actions, &["Promote", "expiry", "Delete"])
        .await;
    run_branch_commands(&cluster, &["protect latest"]).await;
    browser.wait_for_texts(actions, &[]).await;
}

#[tokio::test]
async fn the_undo_of_a_burst_lists_each_session_whose_commits_it_reverses() {
    let (_cluster, main, browser) = start_with_orders(1000).await;
    // One statement, because a pause would end the burst.
    let deletes = "DO $$ BEGIN FOR i IN 1..301 LOOP
        PERFORM set_config('application_name', CASE WHEN i <= 300 THEN 'loop' ELSE 'web' END, false);
        DELETE FROM orders WHERE id = i; COMMIT; END LOOP; END $$";
    run_sql(&main, deletes).await;
    load_view(&browser, "branch=main").await;
    browser
        .wait_for_texts(
            "#events tr:has(.removal) .hint",
            &["of 301 commits) started by owner / loop"],
        )
        .await;
    browser
        .click_element("#events tr:has(.removal) .undo")
        .await;
    browser
        .wait_for_texts(".sessions td", &["owner / loop", "300", "owner / web", "1"])
        .await;
    browser
        .wait_for_texts("#undo-report .warning", &["several sessions"])
        .await;
    browser
        .wait_for_texts("dialog p.hint", &["by any session"])
        .await;
}
