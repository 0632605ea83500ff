//! Choosing the instant and the source of a restore.

use super::{
    DESKTOP_WIDTH, finish_restore, hold_responses, list_branch_names, locate_element, open_console,
    release_responses, select_branch,
};
use crate::{create_token, run_sql};
use fantoccini::key::Key;
use std::time::Duration;
use test_cluster::{TestCluster, get_current_time};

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
    tokio::time::sleep(Duration::from_secs(3)).await;
    run_sql(
        &main,
        "UPDATE orders SET id = 0; INSERT INTO orders VALUES (1)",
    )
    .await;
    let until = get_current_time() + Duration::from_secs(1);
    let browser = open_console(
        &cluster,
        DESKTOP_WIDTH,
        &create_token(&cluster, "shop").await,
    )
    .await;
    browser
        .wait_for_texts("#events .badge", &["update", "delete", "create table"])
        .await;
    browser
        .wait_for_texts("#events .number", &["1,000", "2,000", ""])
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
            "#branch-tree li[style='--depth: 1;']",
            &["before-delete", "between"],
        )
        .await;

    show_main().await;
    browser
        .drag_mouse((delete.0 - 10.0, between.1), between)
        .await;
    browser.wait_for_texts("#events .badge", &["delete"]).await;
    browser.click_element("#events .restore").await;
    browser.submit_text("#restore-time", "30 days ago").await;
    browser
        .wait_for_texts("#dialog-error", &["the nearest reachable instant is"])
        .await;
    browser.click_element("#dialog-error button").await;
    browser.wait_for_texts("#restore-time-utc", &[" UTC"]).await;
    browser.click_element("#dialog-cancel").await;
    browser.client.back().await.unwrap();
    browser
        .wait_for_texts("#events .badge", &["update", "delete", "create table"])
        .await;
}

#[tokio::test]
async fn restores_the_intended_time_from_the_intended_source() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(
        &main,
        "CREATE TABLE orders AS SELECT generate_series(1, 6000) id",
    )
    .await;
    run_sql(&main, "DELETE FROM orders WHERE id > 1000").await;
    let after_delete = get_current_time();
    run_sql(&main, "INSERT INTO orders VALUES (0)").await;
    run_sql(&main, "DO $$ BEGIN FOR i IN 1..1000 LOOP EXECUTE format('CREATE VIEW v%s AS SELECT', i); END LOOP; END $$").await;
    let browser = open_console(
        &cluster,
        DESKTOP_WIDTH,
        &create_token(&cluster, "shop").await,
    )
    .await;

    // The delete is too old to have a marker. A fixed period keeps its bar at one position.
    browser
        .wait_for_texts("#marker-note", &["The newest 1,000 events"])
        .await;
    let link = format!(
        "{}&until={}",
        browser.client.current_url().await.unwrap(),
        get_current_time()
    );
    browser.client.goto(&link).await.unwrap();
    let bar = locate_element(&browser, ".bar.deleted").await;
    browser.wait_for_texts(".marker.removal", &[]).await;
    browser.drag_mouse(bar, bar).await;
    browser
        .wait_for_texts("#restore-context", &["delete public.orders (5,000 rows)"])
        .await;
    assert_eq!(finish_restore(&cluster, &browser, "copy").await, 6000);

    // The keyboard opens the dialog. A time without an offset is local.
    browser.click_element("#branch-name").await;
    browser.press_keys(&Key::Tab).await;
    browser.press_keys(&Key::Enter).await;
    for (text, expected) in [
        ("2020-10-25 02:30", "Append +02:00 or +01:00"),
        ("2020-03-29 02:30", "Append +01:00 or +02:00"),
        ("2020-02-30 12:00", "YYYY-MM-DD"),
        (
            "2020-01-06 14:05:09.120417",
            "2020-01-06 13:05:09.120417 UTC",
        ),
        (" 2020-07-06t9:05 ", "2020-07-06 07:05:00 UTC"),
        ("2020-07-06 09:05:00-05", "2020-07-06 14:05:00 UTC"),
    ] {
        browser.replace_text("#restore-time", text).await;
        browser
            .wait_for_texts("#restore-time-utc", &[expected])
            .await;
    }
    browser.wait_for_texts("#restore-warning", &[]).await;
    browser
        .replace_text("#restore-time", &after_delete.to_string())
        .await;
    browser
        .wait_for_texts("#restore-warning", &["is past the branch point of copy"])
        .await;
    browser.click_element("#restore-warning button").await;
    assert_eq!(finish_restore(&cluster, &browser, "later").await, 1000);

    select_branch(&browser, "main").await;
    browser.click_element("#restore").await;
    hold_responses(&browser).await;
    browser.submit_text("#restore-name", "canceled").await;
    browser
        .wait_for_texts("dialog .loading", &["Restoring"])
        .await;
    browser.click_element("#dialog-cancel").await;
    release_responses(&browser).await;
    browser
        .wait_for_texts("#notice", &["Canceled the restore"])
        .await;
    assert_eq!(list_branch_names(&cluster).await, ["main", "copy", "later"]);

    let copy = cluster
        .run_command(&["branch", "show", "shop", "copy"])
        .await;
    let before_delete = copy["last_inherited_commit"].as_str().unwrap();
    for (source, time, expects_note) in [
        ("later", "now", true),
        ("later", before_delete, false),
        ("main", "now", false),
    ] {
        let arguments = ["restore", "shop", "--from", source, "--at", time];
        let output = cluster
            .build_command()
            .args(arguments)
            .output()
            .await
            .unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{arguments:?}: {stderr}");
        assert_eq!(
            stderr.contains("past the branch point"),
            expects_note,
            "{arguments:?}: {stderr}"
        );
    }
}
