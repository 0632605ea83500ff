//! The tap that opens a dialog presses none of its controls.

use super::{
    Browser, hold_responses, list_branch_names, load_view, locate_element, open_dialog,
    start_with_deleted_orders,
};
use serde_json::json;
use test_cluster::get_current_time;

const PHONE_WIDTH: u32 = 390;

/// Enables touch, and counts the clicks that reach a dialog in `dialogClickCount`.
async fn prepare_touch(browser: &Browser) {
    // A fixed period keeps the markers at their positions.
    load_view(browser, &format!("until={}", get_current_time())).await;
    browser
        .call_devtools(
            "Emulation.setTouchEmulationEnabled",
            json!({"enabled": true}),
        )
        .await;
    let script = "
        window.dialogClickCount = 0;
        addEventListener('click', ({ target }) => target.closest('dialog') && dialogClickCount++, true);";
    browser.run_script(script, ()).await;
}

/// Returns the seconds since the epoch.
async fn read_browser_time(browser: &Browser) -> f64 {
    browser
        .run_script("return Date.now() / 1000", ())
        .await
        .as_f64()
        .unwrap()
}

/// The events are stamped with `timestamp`, so the time between two taps does not depend on load.
async fn tap_element(browser: &Browser, selector: &str, timestamp: f64) {
    let (x, y) = locate_element(browser, selector).await;
    for (kind, points) in [
        ("touchStart", json!([{"x": x, "y": y}])),
        ("touchEnd", json!([])),
    ] {
        let event = json!({"type": kind, "touchPoints": points, "timestamp": timestamp});
        browser
            .call_devtools("Input.dispatchTouchEvent", event)
            .await;
    }
}

async fn assert_dialog_not_clicked(browser: &Browser) {
    browser.find_element("#dialog-submit, #notice span").await;
    assert_eq!(browser.run_script("return dialogClickCount", ()).await, 0);
}

#[tokio::test]
async fn a_double_tap_does_not_confirm_the_deletion_of_main() {
    let (cluster, _, browser) = start_with_deleted_orders(PHONE_WIDTH).await;
    prepare_touch(&browser).await;
    let start = read_browser_time(&browser).await;
    tap_element(&browser, "#delete", start).await;
    tap_element(&browser, "#dialog-submit", start + 0.3).await;
    assert_dialog_not_clicked(&browser).await;
    assert_eq!(list_branch_names(&cluster).await, ["main"]);

    for button in ["#set-expiry", "#delete"] {
        open_dialog(&browser, "main", button).await;
        browser
            .wait_for_texts("dialog .warning", &["the main branch of shop"])
            .await;
    }
    tap_element(
        &browser,
        "#dialog-submit",
        read_browser_time(&browser).await + 1.0,
    )
    .await;
    browser.wait_for_texts("#notice", &["Deleted main"]).await;
}

#[tokio::test]
async fn a_tap_on_the_timeline_only_opens_the_dialog() {
    let (_cluster, _, browser) = start_with_deleted_orders(PHONE_WIDTH).await;
    prepare_touch(&browser).await;
    // A refresh would replace the chart during the tap.
    hold_responses(&browser).await;
    tap_element(
        &browser,
        ".marker.removal circle",
        read_browser_time(&browser).await,
    )
    .await;
    assert_dialog_not_clicked(&browser).await;
    browser
        .wait_for_texts("#restore-context", &["delete public.orders"])
        .await;
}
