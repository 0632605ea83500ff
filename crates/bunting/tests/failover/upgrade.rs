//! A rolling upgrade from the previous release.

use crate::workload::{Workload, configure_cluster, wait_for_three_log_copies};
use test_cluster::{get_binary_path, get_current_time};

/// Roles alternate, so that each calls both earlier and later versions.
const UPGRADE_ORDER: [&str; 10] = [
    "log-1",
    "page-1",
    "controller-1",
    "compute-1",
    "log-2",
    "proxy-1",
    "compute-2",
    "page-2",
    "controller-2",
    "log-3",
];

#[tokio::test(flavor = "multi_thread")]
async fn rolling_upgrade_keeps_every_commit_and_restores_exactly() {
    let cluster =
        configure_cluster("--log-nodes 3 --page-nodes 2 --compute-hosts 2 --controllers 2")
            .start_earlier_release()
            .await;
    let mut workload = Workload::create(cluster).await;
    workload.check_new_commits().await;
    let time_before_upgrade = get_current_time();
    workload.cluster.set_binary(get_binary_path());
    let cluster = &workload.cluster;
    for name in UPGRADE_ORDER {
        let load = workload.start_load().await;
        cluster.stop_node(name).await;
        cluster.start_node(name).await;
        let executable = std::fs::read_link(format!("/proc/{}/exe", cluster.get_process(name).pid));
        assert_eq!(
            executable.unwrap(),
            get_binary_path().canonicalize().unwrap()
        );
        if name.starts_with("compute") {
            // A compute host's restart ends its sessions.
            let _ = load.stop_writers().await;
        } else {
            workload.wait_for_commits().await;
            load.stop_writers().await.unwrap();
        }
        wait_for_three_log_copies(cluster, &workload.main).await;
        workload.check_branch().await;
        workload.check_new_commits().await;
    }
    workload.check_restore(time_before_upgrade).await;
}
