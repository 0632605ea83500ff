//! The limits on concurrent verifications.

use std::time::Duration;

use bytesize::ByteSize;
use futures::future::try_join_all;
use layers::Branch;

use crate::faults::create_history;
use crate::harness::*;

#[tokio::test]
async fn requests_during_a_verification_share_the_next_pass() {
    let node = create_history()
        .await
        .0
        .start_node(1, create_small_options());
    let branch = node.open_root();
    let take_range_bytes = || std::mem::take(&mut node.connection.statistics.lock().range_bytes);
    let expected = branch.verify_runs().await.unwrap();
    let pass_bytes = take_range_bytes();
    assert!(pass_bytes >= expected.byte_count);

    let reports = try_join_all((0..20).map(|_| branch.verify_runs())).await;
    assert_eq!(reports.unwrap(), vec![expected; 20]);
    // The running pass may have read an object before a later request, so its report is not shared.
    let pass_count = (take_range_bytes() + pass_bytes / 2) / pass_bytes;
    assert_eq!(pass_count, 2);
}

#[tokio::test]
async fn verifications_of_all_handles_share_one_request_limit() {
    let mut options = create_small_options();
    options.prefetch_buffer_size = ByteSize(8 * options.geometry.batch_bytes);
    let node = create_history().await.0.start_node(1, options);
    let branches: Vec<Branch> = (0..8).map(|_| node.open_root()).collect();
    node.connection.faults.lock().paused_prefix = Some("GET layers/");
    let get_request_count = || node.connection.statistics.lock().paused_request_count;
    let count_requests = async {
        wait_until("a download is paused", async || get_request_count() > 0).await;
        // The paused clock advances only when no task is runnable.
        tokio::time::pause();
        tokio::time::sleep(Duration::from_millis(1)).await;
        tokio::time::resume();
        node.connection.faults.lock().paused_prefix = None;
        get_request_count()
    };
    let verifications = try_join_all(branches.iter().map(Branch::verify_runs));
    let (reports, request_count) = tokio::join!(verifications, count_requests);
    // There are two permits, and a root node may span two objects.
    assert!(request_count <= 4, "{request_count} concurrent requests");
    for report in reports.unwrap() {
        assert!(
            report.byte_count > 0 && report.problems.is_empty(),
            "{report:?}"
        );
    }
}
