//! A running branch does not wait for the repair of its tenant's idle branches.

use futures::{StreamExt, stream};
use test_cluster::{Branch, TestCluster, wait_for_value};

const BRANCH_COUNT: usize = 400;

#[tokio::test(flavor = "multi_thread")]
async fn log_of_a_running_branch_is_repaired_before_those_of_idle_branches() {
    let builder = TestCluster::builder().with_environment("BUNTING_LOG_REPAIR_RATE", 20);
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let create_branch =
        async |index| drop(cluster.create_branch(&main, &format!("copy-{index}")).await);
    stream::iter(0..BRANCH_COUNT)
        .for_each_concurrent(8, create_branch)
        .await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    let name = &tenant.iter_branches().last().unwrap().name;
    let last_branch = Branch::from(cluster.run_command(&["branch", "show", "shop", name]).await);
    let _client = last_branch.connect_client().await;

    cluster.kill_node("log-1");
    cluster.wipe_node("log-1");
    cluster.start_node("log-1").await;
    let field = format!("branch={name:?}");
    let index = wait_for_value(
        "the branch is repaired",
        2 * test_cluster::WAIT_TIMEOUT,
        async || {
            let log = cluster.read_log("controller-1");
            let mut changes = log
                .lines()
                .filter(|line| line.contains("changed the log's members"));
            changes.position(|line| line.contains(&field))
        },
    )
    .await;
    assert!(
        index < BRANCH_COUNT * 3 / 4,
        "{index} logs were repaired first"
    );
}
