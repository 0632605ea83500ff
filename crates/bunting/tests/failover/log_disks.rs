//! A log node starts on a full disk, and with one unreadable block.

use crate::{
    partial_failures::compile_library,
    workload::{Workload, configure_cluster, wait_for_three_log_copies},
};

#[tokio::test(flavor = "multi_thread")]
async fn log_node_keeps_its_journal_on_a_full_disk_and_with_an_unreadable_block() {
    let workload = Workload::start(configure_cluster("")).await;
    let cluster = &workload.cluster;
    let library = compile_library("start_faults", cluster.get_scratch_directory());
    let faults = [
        ("log-1", "FULL_DIRECTORY", "."),
        ("log-2", "UNREADABLE_FILE", "journal/control"),
        ("log-3", "UNREADABLE_FILE", "store.identity"),
    ];
    for (name, variable, relative_path) in faults {
        cluster.kill_node(name);
        let directory = cluster.get_node(name).data_dir;
        let path = directory.join(relative_path).canonicalize().unwrap();
        let environment = [
            ("LD_PRELOAD", library.as_str()),
            (variable, path.to_str().unwrap()),
        ];
        cluster
            .start_node_with_environment(name, &environment)
            .await;
        wait_for_three_log_copies(cluster, &workload.main).await;
        assert!(!directory.join("journal.retired").exists(), "{name}");
    }
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retired_journal_stays_only_if_it_leaves_the_next_one_its_space() {
    let cluster = configure_cluster("").start().await;
    // The file is sparse, and its length counts.
    for (name, length, is_kept) in [("log-1", 1 << 20, true), ("log-2", 1 << 43, false)] {
        cluster.stop_node(name).await;
        let directory = cluster.get_node(name).data_dir.join("journal.retired");
        std::fs::create_dir(&directory).unwrap();
        let file = std::fs::File::create(directory.join(format!("{:016x}", 0))).unwrap();
        file.set_len(length).unwrap();
        cluster.start_node(name).await;
        assert_eq!(directory.exists(), is_kept, "{name}");
    }
}
