//! The instant and the database that a dialog names, and what a change of the view removes.

use super::{
    DESKTOP_WIDTH, create_token, finish_restore, load_view, locate_element, open_console,
    open_dialog, start_with_deleted_orders,
};
use crate::{run_for_text, run_sql};
use test_cluster::{TestCluster, get_current_time, query_i64};

#[tokio::test]
async fn a_bar_restores_to_before_its_first_destructive_event() {
    // An earlier delete in the bar's second would count as part of it.
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(
        &main,
        "CREATE TABLE orders AS SELECT generate_series(1, 100) id",
    )
    .await;
    run_sql(&main, "CREATE TABLE notes ()").await;
    let token = create_token(&cluster, "shop").await;
    let browser = open_console(&cluster, DESKTOP_WIDTH, &token).await;
    let since = get_current_time();
    run_sql(&main, "DROP TABLE notes").await;
    run_sql(&main, "DELETE FROM orders").await;
    // The filter removes the markers, which would cover the bar.
    load_view(
        &browser,
        &format!("table=none&since={since}&until={}", get_current_time()),
    )
    .await;
    // The period is one bar, however far apart the commits are.
    let script = "
        const sendRequest = fetch;
        window.fetch = async (url, request) => {
            const response = await sendRequest(url, request);
            if (!url.pathname.endsWith('/activity')) return response;
            const activity = await response.json();
            const interval = { ...activity.intervals.findLast(it => it.deleted_row_count), start: activity.since };
            return Response.json({ ...activity, interval_seconds: 3600, intervals: [interval] });
        };
        dispatchEvent(new Event('viewchange'));";
    browser.run_script(script, ()).await;
    browser.wait_for_texts("#timeline-unit", &["1 h"]).await;
    let bar = locate_element(&browser, ".bar.deleted").await;
    browser.drag_mouse(bar, bar).await;
    browser
        .wait_for_texts("#restore-context", &["drop table public.notes"])
        .await;
}

#[tokio::test]
async fn dialogs_name_the_group_and_the_database_of_an_event() {
    let (cluster, main, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    run_sql(&main, "CREATE DATABASE billing").await;
    for sql in [
        "CREATE TABLE schema_migrations (version int); CREATE TABLE invoices (id int, note text); INSERT INTO schema_migrations VALUES (0)",
        "DO $$ BEGIN SET synchronous_commit = off; ALTER TABLE invoices DROP note; COMMIT; INSERT INTO schema_migrations VALUES (1); SET synchronous_commit = on; END $$",
    ] {
        run_for_text(&cluster, &["psql", "shop", "-d", "billing", "-c", sql]).await;
    }
    open_dialog(&browser, "main", "#events .undo").await;
    browser
        .wait_for_texts("dialog .hint", &["in database billing on main"])
        .await;
    open_dialog(&browser, "main", "#events .restore").await;
    browser
        .wait_for_texts(
            "#restore-context",
            &["before the whole migration of 2 commits"],
        )
        .await;
    finish_restore(&cluster, &browser, "copy").await;
    browser.click_element("#compare").await;
    assert_eq!(
        browser.get_input_value("#compare-database").await,
        "billing"
    );
}

#[tokio::test]
async fn the_undo_of_a_migration_with_row_commits_needs_a_choice() {
    let (_cluster, main, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    run_sql(&main, "CREATE TABLE notes ()").await;
    let sql = "DO $$ BEGIN INSERT INTO orders VALUES (101); COMMIT; DROP TABLE notes; END $$";
    run_sql(&main, sql).await;
    open_dialog(&browser, "main", "#events .undo").await;
    browser.find_element("#dialog-submit:disabled").await;
    for (choice, expected) in [("all_commits", &["orders"][..]), ("schema_commits", &[])] {
        browser.click_element(&format!("[value={choice}]")).await;
        browser.find_element("#dialog-submit:enabled").await;
        let selector = ".counts tbody td:first-child";
        browser.wait_for_texts(selector, expected).await;
    }
    browser.click_element("#dialog-submit:enabled").await;
    browser
        .wait_for_texts("#undo-report", &["is applied"])
        .await;
    let sql = "SELECT count(*) FROM orders WHERE NOT EXISTS (TABLE notes)";
    assert_eq!(query_i64(&main.connect_client().await, sql).await, 101);
}

#[tokio::test]
async fn no_password_or_zoom_outlasts_its_tenant_on_the_page() {
    let (cluster, main, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    browser.click_element("#show-url").await;
    browser.wait_for_texts("#url", &[&main.url]).await;
    browser.click_element("#sign-out").await;
    let script = "return document.body.textContent.includes(arguments[0])";
    assert_eq!(browser.run_script(script, &*main.url).await, false);
    assert_eq!(browser.client.title().await.unwrap(), "Bunting");

    browser
        .submit_text("#token", cluster.open_local_cluster().get_api_token())
        .await;
    load_view(&browser, &format!("until={}", get_current_time())).await;
    browser.wait_for_texts("#zoomed-period", &[" to 20"]).await;
    run_sql(
        &cluster.create_tenant("other").await,
        "CREATE TABLE notes ()",
    )
    .await;
    browser.click_element("#tenant [value=other]").await;
    browser
        .wait_for_texts("#events .object", &["public.notes"])
        .await;
}
