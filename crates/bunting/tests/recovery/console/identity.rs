//! A dialog acts on the branch that it showed, and offers the branch that the user means.

use super::{
    Browser, DESKTOP_WIDTH, count_orders, get_branch, load_view, open_dialog, run_branch_commands,
    start_with_deleted_orders, wait_for_branch,
};
use test_cluster::TestCluster;

/// Runs `commands` behind the open dialog, and asserts that submitting it then changes no branch.
async fn assert_refused(cluster: &TestCluster, browser: &Browser, commands: &[&str]) {
    browser.find_element("#dialog-submit:enabled").await;
    run_branch_commands(cluster, commands).await;
    let list_branches = async || cluster.run_command(&["branch", "list", "shop"]).await;
    let expected = list_branches().await;
    browser.click_element("#dialog-submit").await;
    browser
        .find_element("#dialog-error:not([hidden]), #notice span")
        .await;
    assert_eq!(list_branches().await, expected, "{commands:?}");
    browser
        .wait_for_texts("#dialog-error, #dialog-outcome", &["branch"])
        .await;
}

#[tokio::test]
async fn a_dialog_refuses_another_branch_of_the_same_name() {
    let (cluster, _, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    run_branch_commands(&cluster, &["create dev"]).await;
    for button in [
        "#delete",
        "#promote",
        "#set-expiry",
        "#events .restore",
        "#events .undo",
    ] {
        open_dialog(&browser, "dev", button).await;
        if button == "#set-expiry" {
            browser.replace_text("#expiry-time", "2 hours").await;
        }
        assert_refused(&cluster, &browser, &["delete dev", "create dev"]).await;
    }
    assert_eq!(count_orders(&get_branch(&cluster, "dev").await).await, 100);
    for (name, button) in [("dev", "#promote"), ("main", "#delete")] {
        open_dialog(&browser, name, button).await;
        assert_refused(&cluster, &browser, &["create fix", "promote fix"]).await;
    }
}

#[tokio::test]
async fn undeletes_the_chosen_one_of_several_branches_with_one_name() {
    let (cluster, main, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    let oldest = cluster.create_branch(&main, "dev").await;
    run_branch_commands(&cluster, &["delete dev", "create dev", "delete dev"]).await;
    load_view(&browser, "branch=main").await;
    browser.click_element("#deleted-menu summary").await;
    browser
        .click_element("#deleted-branches li:last-child button")
        .await;
    run_branch_commands(&cluster, &["create dev", "delete dev"]).await;
    browser.click_element("#dialog-submit").await;
    wait_for_branch(&browser, "dev").await;
    assert_eq!(
        get_branch(&cluster, "dev").await.json["branch_id"],
        oldest.json["branch_id"]
    );
    browser
        .wait_for_texts("#deleted-branches li", &["dev", "dev"])
        .await;
}

#[tokio::test]
async fn defaults_follow_promotions_and_ignore_a_reused_name() {
    let (cluster, _, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    run_branch_commands(
        &cluster,
        &[
            "create fix1",
            "create fix2",
            "create nested --from fix2",
            "promote fix1",
        ],
    )
    .await;
    for (name, expected) in [("fix2", "main"), ("nested", "")] {
        for (button, select) in [
            ("#promote", "#promote-replace"),
            ("#compare", "#compare-new"),
        ] {
            open_dialog(&browser, name, button).await;
            assert_eq!(browser.get_input_value(select).await, expected);
        }
    }
    browser.find_element("#compare-new:invalid").await;

    run_branch_commands(&cluster, &["delete fix2", "create fix2"]).await;
    open_dialog(&browser, "nested", "#restore").await;
    browser.replace_text("#restore-time", "now").await;
    browser
        .wait_for_texts(
            "#restore-warning, #restore-warning button",
            &["past the branch point"],
        )
        .await;
}

#[tokio::test]
async fn a_comparison_refuses_another_branch_of_the_same_name() {
    let (cluster, _, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    run_branch_commands(&cluster, &["create dev"]).await;
    for commands in [["delete dev", "create dev"], ["create fix", "promote fix"]] {
        open_dialog(&browser, "dev", "#compare").await;
        browser.find_element("#dialog-submit:enabled").await;
        run_branch_commands(&cluster, &commands).await;
        browser.click_element("#dialog-submit").await;
        browser
            .wait_for_texts("#dialog-error, #compare-report p", &["branch"])
            .await;
        browser.wait_for_texts("#compare-report p", &[]).await;
    }
}

#[tokio::test]
async fn a_refused_undo_needs_a_new_preview() {
    let (cluster, _, browser) = start_with_deleted_orders(DESKTOP_WIDTH).await;
    run_branch_commands(&cluster, &["create dev"]).await;
    open_dialog(&browser, "dev", "#events .undo").await;
    assert_refused(&cluster, &browser, &["delete dev", "create dev"]).await;
    browser.find_element("#dialog-cancel:enabled").await;
    browser.find_element("#dialog-submit:disabled").await;
    browser
        .wait_for_texts("#dialog-error button", &["Try again"])
        .await;
}
