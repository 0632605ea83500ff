//! What the console reports when a response is lost, or when an undo meets new conflicts.

use super::{
    Browser, DESKTOP_WIDTH, count_orders, get_branch, hold_responses, list_branch_names,
    open_dialog, release_responses, run_branch_commands, select_branch, start_with_deleted_orders,
};
use crate::run_sql;
use fantoccini::key::Key;

const UNKNOWN_OUTCOME: &[&str] = &["may have been applied"];

/// Submits the open dialog. The controller completes the request, and its response is lost.
async fn submit_with_lost_response(browser: &Browser) {
    let script = "
        const sendRequest = fetch;
        window.fetch = async (url, request) => {
            const response = await sendRequest(url, request);
            if (request.method === 'GET') return response;
            await response.text();
            window.fetch = sendRequest;
            throw new TypeError('Failed to fetch');
        };";
    browser.find_element("#dialog-submit:enabled").await;
    browser.run_script(script, ()).await;
    browser.click_element("#dialog-submit").await;
    browser
        .wait_for_texts("#dialog-outcome", UNKNOWN_OUTCOME)
        .await;
}

#[tokio::test]
async fn a_change_without_a_response_may_have_been_applied() {
    let (cluster, main, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    cluster.create_branch(&main, "copy").await;
    open_dialog(&browser, "main", "#events .undo").await;
    submit_with_lost_response(&browser).await;
    browser.wait_for_texts("#undo-report p", &[]).await;
    assert_eq!(count_orders(&main).await, 500);

    open_dialog(&browser, "copy", "#promote").await;
    submit_with_lost_response(&browser).await;
    browser.click_element("#dialog-submit").await;
    browser
        .wait_for_texts("#notice", &["copy is now main"])
        .await;

    open_dialog(&browser, "main", "#events .restore").await;
    submit_with_lost_response(&browser).await;
    browser.click_element("#dialog-cancel").await;
    browser.wait_for_texts("#notice", UNKNOWN_OUTCOME).await;
}

#[tokio::test]
async fn an_outcome_that_a_response_does_not_tell_is_looked_up() {
    let (cluster, main, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    cluster.create_branch(&main, "copy").await;
    let submit_with_lost_request = async |expected: &str| {
        let script = "
            const sendRequest = fetch;
            window.fetch = async (url, request) => {
                if (request.method === 'GET') return sendRequest(url, request);
                window.fetch = sendRequest;
                return Response.json({ error: { code: 'unavailable', message: 'no quorum' } }, { status: 503 });
            };";
        browser.find_element("#dialog-submit:enabled").await;
        browser.run_script(script, ()).await;
        browser.click_element("#dialog-submit").await;
        browser.wait_for_texts("#dialog-outcome", &[expected]).await;
    };
    open_dialog(&browser, "copy", "#promote").await;
    submit_with_lost_request("has had no effect so far").await;

    open_dialog(&browser, "main", "#events .undo").await;
    submit_with_lost_request("may have been applied").await;
    run_branch_commands(&cluster, &["promote copy"]).await;
    browser.click_element("#dialog-submit").await;
    let expected = "was not applied to the branch that is now main-before-";
    browser.wait_for_texts("#dialog-outcome", &[expected]).await;

    open_dialog(&browser, "main", "#delete").await;
    hold_responses(&browser).await;
    browser.click_element("#dialog-submit").await;
    browser
        .wait_for_texts("#dialog-cancel:enabled", &["Close"])
        .await;
    browser.click_element("#dialog-cancel").await;
    browser.wait_for_texts("#notice", &["no answer yet"]).await;
    release_responses(&browser).await;
    browser.wait_for_texts("#notice", &["Deleted main"]).await;
}

#[tokio::test]
async fn canceling_a_repeated_restore_keeps_its_promoted_copy() {
    let (cluster, main, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    open_dialog(&browser, "main", "#events .restore").await;
    browser.replace_text("#restore-name", "copy").await;
    submit_with_lost_response(&browser).await;
    run_branch_commands(&cluster, &["promote copy"]).await;
    hold_responses(&browser).await;
    browser.click_element("#dialog-submit").await;
    browser.click_element("#dialog-cancel").await;
    release_responses(&browser).await;
    browser
        .wait_for_texts("#notice", &["main, which is kept"])
        .await;
    assert_eq!(list_branch_names(&cluster).await[1], "main");
    assert_eq!(count_orders(&main).await, 500);
}

#[tokio::test]
async fn an_undo_skips_no_more_conflicts_than_its_preview_showed() {
    let (_cluster, main, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    run_sql(&main, "INSERT INTO orders VALUES (101)").await;
    open_dialog(&browser, "main", "#events .undo").await;
    let add_conflict_after_preview = async |id: u32| {
        browser.click_element("#undo-skip").await;
        browser
            .wait_for_texts("#undo-report", &["can be applied"])
            .await;
        run_sql(&main, &format!("INSERT INTO orders VALUES ({id})")).await;
    };
    add_conflict_after_preview(102).await;
    browser.click_element("#dialog-submit").await;
    browser.wait_for_texts(".conflicts code", &["", ""]).await;
    assert_eq!(count_orders(&main).await, 102);

    add_conflict_after_preview(103).await;
    hold_responses(&browser).await;
    browser.click_element("#dialog-submit").await;
    for _ in 0..2 {
        browser.press_keys(&Key::Escape).await;
    }
    browser.wait_for_texts("dialog", &[]).await;
    release_responses(&browser).await;
    browser
        .wait_for_texts("#notice", &["changed nothing"])
        .await;
    assert_eq!(count_orders(&main).await, 103);
}

#[tokio::test]
async fn an_edited_dialog_sends_a_new_change() {
    let (cluster, _, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    run_branch_commands(&cluster, &["create dev"]).await;
    open_dialog(&browser, "dev", "#set-expiry").await;
    for time in ["", "2 hours"] {
        browser.replace_text("#expiry-time", time).await;
        submit_with_lost_response(&browser).await;
        browser.find_element("#dialog-error:not([hidden])").await;
    }
    browser.replace_text("#expiry-time", "").await;
    browser.click_element("#dialog-submit").await;
    browser
        .wait_for_texts("#notice", &["dev does not expire. An earlier attempt"])
        .await;
    assert!(get_branch(&cluster, "dev").await.json["expires_at"].is_null());
}

#[tokio::test]
async fn a_repeated_change_reports_that_it_was_reversed_meanwhile() {
    let (cluster, _, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    run_branch_commands(&cluster, &["create dev"]).await;
    let repeat_after = async |command: &str, expected: &str| {
        run_branch_commands(&cluster, &[command]).await;
        browser.click_element("#dialog-submit").await;
        browser.wait_for_texts("#notice", &[expected]).await;
    };
    open_dialog(&browser, "dev", "#delete").await;
    submit_with_lost_response(&browser).await;
    repeat_after("undelete dev", "has been undeleted since").await;

    select_branch(&browser, "main").await;
    browser.click_element("#events .restore").await;
    browser.replace_text("#restore-name", "copy").await;
    submit_with_lost_response(&browser).await;
    repeat_after("delete copy", "copy, which has been deleted since").await;

    select_branch(&browser, "dev").await;
    browser.click_element("#promote").await;
    submit_with_lost_response(&browser).await;
    let reversal = format!("promote {}", list_branch_names(&cluster).await[0]);
    repeat_after(&reversal, "dev became main, but it has been renamed").await;
}
