//! Finishing a recovery: undo, comparison, promotion, and a branch's URL, expiry and deletion.

use super::{
    Browser, DESKTOP_WIDTH, count_orders, finish_restore, get_branch, hold_responses,
    list_branch_names, open_console, release_responses, select_branch, wait_for_branch,
};
use crate::{create_token, run_sql};
use fantoccini::key::Key;
use serde_json::json;
use test_cluster::TestCluster;

/// Waits until the URL of branch `name` is copied, and returns the clipboard's text.
async fn read_copied_url(browser: &Browser, name: &str) -> String {
    browser
        .wait_for_texts("#notice", &[&format!("Copied the URL of {name}.")])
        .await;
    browser
        .replace_text("#branch-filter", &[&*Key::Control, "v"].concat())
        .await;
    let url = browser.get_input_value("#branch-filter").await;
    browser.replace_text("#branch-filter", "").await;
    url
}

#[tokio::test]
async fn undoes_compares_and_promotes_over_tls() {
    let directory = tempfile::tempdir().unwrap();
    let [certificate, key] = test_cluster::create_certificate(directory.path());
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_TLS_CERTIFICATE", &certificate)
        .with_environment("BUNTING_TLS_KEY", key)
        .with_environment("BUNTING_API_CA", &certificate)
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    for sql in [
        "CREATE TABLE orders (id int PRIMARY KEY, total int)",
        "INSERT INTO orders SELECT id, id FROM generate_series(1, 500) id",
        "DELETE FROM orders WHERE id > 100",
        "INSERT INTO orders VALUES (200, -1), (501, 1), (502, 1)",
    ] {
        run_sql(&main, sql).await;
    }
    let browser = open_console(
        &cluster,
        DESKTOP_WIDTH,
        &create_token(&cluster, "shop").await,
    )
    .await;
    assert_eq!(
        browser.client.current_url().await.unwrap().scheme(),
        "https"
    );
    browser.click_element("#events .restore").await;
    assert_eq!(finish_restore(&cluster, &browser, "copy").await, 500);

    browser.click_element("#compare").await;
    browser.click_element("#dialog-submit").await;
    browser
        .wait_for_texts(
            "#compare-report",
            &["0 schema differences. No rows were compared"],
        )
        .await;
    browser.submit_text("#compare-tables", " orders, ").await;
    browser
        .wait_for_texts(".counts td", &["public.orders", "399", "1", "2"])
        .await;
    browser
        .wait_for_texts("dialog h3", &["1 to 200 of 402"])
        .await;
    browser
        .wait_for_texts(
            ".differences tr:has(.change) code",
            &["total=\"200\"", "total=\"-1\""],
        )
        .await;
    browser.click_element("#compare-last").await;
    browser
        .wait_for_texts(".differences .badge", &["added"; 2])
        .await;
    browser.click_element("#compare-previous").await;
    browser
        .wait_for_texts("dialog h3", &["201 to 400 of 402"])
        .await;
    browser.submit_text("#compare-filter", "id = 20").await;
    browser
        .wait_for_texts("dialog h3", &["1 to 10 of 10"])
        .await;
    browser.click_element("#compare-kind [value=changed]").await;
    browser
        .wait_for_texts(".differences .badge", &["changed"])
        .await;
    browser.submit_text("#compare-ignored", "note, total").await;
    browser
        .wait_for_texts("dialog h3", &["No difference matches"])
        .await;
    browser.click_element("#dialog-cancel").await;

    select_branch(&browser, "main").await;
    browser.click_element("#events .undo").await;
    browser
        .wait_for_texts(".conflicts code", &["id=\"200\""])
        .await;
    browser
        .wait_for_texts("#dialog-submit:disabled", &["Apply undo"])
        .await;
    browser.click_element("#undo-skip").await;
    browser
        .wait_for_texts(
            "#undo-report",
            &["can be applied, except for 1 conflicting row"],
        )
        .await;
    browser
        .wait_for_texts(".counts td", &["public.orders", "399", "0", "0"])
        .await;
    assert_eq!(count_orders(&main).await, 103);
    browser.click_element("#dialog-submit").await;
    browser
        .wait_for_texts("#undo-report", &["The undo is applied"])
        .await;
    assert_eq!(count_orders(&main).await, 502);
    browser.click_element("#dialog-cancel").await;

    // While another branch loads, no control of the previous one remains.
    hold_responses(&browser).await;
    browser.click_element("#branch-tree [data-key=copy]").await;
    browser.wait_for_texts("#branch-name", &["copy"]).await;
    browser
        .wait_for_texts("#copy-url, #url, #delete, #events button", &[])
        .await;
    release_responses(&browser).await;
    browser.click_element("#copy-url").await;
    assert_eq!(
        read_copied_url(&browser, "copy").await,
        get_branch(&cluster, "copy").await.url
    );

    browser.click_element("#promote").await;
    browser.click_element("#dialog-submit").await;
    browser
        .wait_for_texts("#notice", &["copy is now main"])
        .await;
    browser.click_element("#copy-url").await;
    assert_eq!(read_copied_url(&browser, "main").await, main.url);
    assert_eq!(count_orders(&main).await, 500);

    // No refresh completes between the rotation and the click.
    hold_responses(&browser).await;
    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    browser.click_element("#copy-url").await;
    release_responses(&browser).await;
    let rotated_url = get_branch(&cluster, "main").await.url;
    assert_ne!(rotated_url, main.url);
    assert_eq!(read_copied_url(&browser, "main").await, rotated_url);
    browser.wait_for_texts("#url", &[":••••••••@"]).await;
    browser.click_element("#show-url").await;
    browser.wait_for_texts("#url", &[&rotated_url]).await;
}

#[tokio::test]
async fn branch_token_restores_expires_deletes_and_undeletes() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, "CREATE TABLE orders AS SELECT 1 id").await;
    let token = cluster
        .run_command(&["tenant", "create-token", "shop", "--scope", "branches"])
        .await;
    let browser = open_console(&cluster, DESKTOP_WIDTH, token["token"].as_str().unwrap()).await;
    browser
        .wait_for_texts("main button", &["Restore to a time"])
        .await;
    browser
        .wait_for_texts("#scope-note, #error", &["This token has the scope"])
        .await;
    browser.click_element("#restore").await;
    browser.replace_text("#restore-time", "now").await;
    assert_eq!(finish_restore(&cluster, &browser, "preview").await, 1);
    browser
        .wait_for_texts("#events .object, #error", &["public.orders"])
        .await;
    let preview = get_branch(&cluster, "preview").await;

    for (text, notice, expected) in [
        (
            "2099-01-01 12:00",
            "expires at 2099-01-01 12:00:00",
            json!("2099-01-01T11:00:00.000000Z"),
        ),
        ("", "does not expire", json!(null)),
    ] {
        browser.click_element("#set-expiry").await;
        browser.submit_text("#expiry-time", "2 hours ago").await;
        browser
            .wait_for_texts("#dialog-error", &["must be in the future"])
            .await;
        browser.submit_text("#expiry-time", text).await;
        browser.wait_for_texts("#notice", &[notice]).await;
        assert_eq!(cluster.show_branch(&preview).await["expires_at"], expected);
    }

    browser.click_element("#delete").await;
    browser.click_element("#dialog-submit").await;
    browser.click_element("#deleted-menu summary").await;
    assert_eq!(list_branch_names(&cluster).await, ["main"]);
    browser.click_element("#deleted-branches button").await;
    browser.submit_text("#undelete-name", "recovered").await;
    wait_for_branch(&browser, "recovered").await;
    assert_eq!(
        count_orders(&get_branch(&cluster, "recovered").await).await,
        1
    );
}
