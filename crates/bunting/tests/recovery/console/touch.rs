//! Phones: a double tap presses one control, and controls fit a finger and the screen.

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
    let start = read_browser_time(&browser).await + 1.0;
    tap_element(&browser, "#dialog-submit", start).await;
    browser.wait_for_texts("#notice", &["Deleted main"]).await;
    // The second tap arrives after the dialog has closed.
    tap_element(&browser, "#notice button", start + 0.2).await;
    tap_element(&browser, "#branch-menu summary", start + 2.0).await;
    browser.find_element("#branch-filter").await;
    browser.wait_for_texts("#notice", &["Deleted main"]).await;
}

#[tokio::test]
async fn a_tap_on_the_timeline_only_opens_the_dialog() {
    let (_cluster, _, browser) = start_with_deleted_orders(PHONE_WIDTH).await;
    prepare_touch(&browser).await;
    let script = "return [...document.querySelectorAll('button, select, input[type=search]')]
        .filter(it => it.checkVisibility() && it.offsetHeight < 44).map(it => it.outerHTML)";
    assert_eq!(browser.run_script(script, ()).await, json!([]));
    let script = "
        const elements = [...document.querySelectorAll('body, body :not(svg *)')];
        const sizes = elements.map(it => parseFloat(getComputedStyle(it).fontSize));
        elements.forEach((it, index) => it.style.fontSize = `${2 * sizes[index]}px`);
        const outside = elements.filter(it => it.getBoundingClientRect().right > innerWidth);
        elements.forEach(it => it.style.fontSize = '');
        return outside.map(it => it.cloneNode().outerHTML)";
    assert_eq!(browser.run_script(script, ()).await, json!([]));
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
