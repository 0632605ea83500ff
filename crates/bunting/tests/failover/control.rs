//! The loss of controllers and proxies, and API requests that arrive before a failure is detected.

use test_cluster::{Branch, get_current_time};

use crate::workload::{Workload, configure_cluster};

/// Returns `branch` with a URL that names `proxy`.
fn route_through(workload: &Workload, branch: &Branch, proxy: &str) -> Branch {
    let (credentials, rest) = branch.url.split_once('@').unwrap();
    let (_, path) = rest.split_once('/').unwrap();
    let address = workload.cluster.get_node(proxy).address;
    Branch {
        url: format!("{credentials}@{address}/{path}"),
        ..branch.clone()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn first_request_succeeds_after_a_controller_or_a_proxy_is_lost() {
    let mut workload = Workload::start(configure_cluster("--controllers 2 --proxies 2")).await;
    workload.main = route_through(&workload, &workload.main, "proxy-1");
    let cluster = &workload.cluster;
    let load = workload.start_load().await;
    cluster.kill_node("proxy-1");
    let check_restore = async || {
        let time = get_current_time();
        let copy = cluster.restore_branch(&workload.main, time).await;
        // Waking the suspended copy needs a controller too.
        cluster.suspend_compute(&copy).await;
        let client = route_through(&workload, &copy, "proxy-2")
            .connect_client()
            .await;
        workload
            .ledger
            .check_first_query(&client, time)
            .await
            .unwrap();
    };
    cluster.kill_node("controller-1");
    check_restore().await;
    cluster.start_node("controller-1").await;
    cluster.pause_node("controller-2");
    check_restore().await;

    // Sessions and known routes need no controller at all.
    let main = route_through(&workload, &workload.main, "proxy-2");
    main.connect_client().await;
    cluster.kill_node("controller-1");
    cluster.kill_node("controller-2");
    workload.wait_for_commits().await;
    load.stop_writers().await.unwrap();
    cluster.restart_node("compute-1").await;
    let client = main.connect_client().await;
    workload.ledger.check_and_reconcile(&client).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn api_requests_succeed_right_after_their_node_fails() {
    let workload = Workload::start(configure_cluster("--compute-hosts 2 --page-nodes 2")).await;
    let cluster = &workload.cluster;
    let first_host = workload.get_compute_host().await;
    cluster.pause_node(&first_host);
    cluster
        .run_command(&["compute", "restart", "ledger", "main"])
        .await;
    cluster.resume_node(&first_host);
    cluster.kill_node(&workload.get_compute_host().await);
    cluster.suspend_compute(&workload.main).await;
    cluster.kill_node(&workload.get_page_node().await);
    cluster.run_command(&["verify", "ledger"]).await;
    workload.check_branch().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn controller_with_an_outdated_record_does_not_deny_a_new_branch_during_an_outage() {
    let cluster = configure_cluster("--controllers 2").start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.kill_node("controller-1");
    cluster.show_branch(&main).await;
    cluster.start_node("controller-1").await;
    cluster.pause_node("controller-2");
    let child = cluster.create_branch(&main, "child").await;
    cluster
        .inject_faults(&["--outage", "--prefix=catalog/"])
        .await;
    cluster.kill_node("controller-1");
    cluster.resume_node("controller-2");
    let end_outage = async {
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        cluster.clear_faults().await;
    };
    tokio::join!(child.connect_client(), end_outage);
}
