//! Route lookups during an outage of the object store.

use crate::{internal_api::get_spec, workload::configure_cluster};
use rpc::controller::BranchSelector;
use test_cluster::{WAIT_TIMEOUT, connect_client, wait_for_value};

#[tokio::test(flavor = "multi_thread")]
async fn branches_are_reached_in_an_outage_through_an_outdated_controller_and_a_new_proxy() {
    let builder = configure_cluster("--compute-hosts 2 --controllers 2 --proxies 2");
    let cluster = builder
        .with_environment("BUNTING_SUCCESSOR_CPU_MILLICORES", 0)
        .start()
        .await;
    let (moved, busy) = (
        cluster.create_tenant("moved").await,
        cluster.create_tenant("busy").await,
    );
    let session = busy.connect_client().await;
    let writer = wait_for_value("the compute has a successor", WAIT_TIMEOUT, async || {
        let compute = cluster.show_branch(&busy).await["compute"].take();
        compute["successor_host"].as_str()?;
        Some(compute["host"].as_str()?.to_owned())
    })
    .await;
    let read_spec = |controller, tenant| {
        get_spec(
            &cluster,
            controller,
            tenant,
            BranchSelector::Name("main".into()),
        )
    };

    // The proxy prefers controller-2, which misses the move.
    cluster.pause_node("controller-1");
    moved.connect_client().await;
    read_spec("controller-2", "busy").await;
    cluster.resume_node("controller-1");
    cluster.pause_node("controller-2");
    for command in ["move", "restart", "suspend"] {
        cluster
            .run_command(&["compute", command, "moved", "main"])
            .await;
    }
    read_spec("controller-1", "busy").await;
    cluster.inject_faults(&["--outage"]).await;
    cluster.resume_node("controller-2");
    moved.connect_client().await;

    cluster.kill_node(&writer);
    drop(session);
    let [first, second] =
        ["proxy-1", "proxy-2"].map(|name| cluster.get_node(name).address.to_string());
    for (from, to) in [(&first, &second), (&second, &first)] {
        connect_client(&busy.url.replace(from, to)).await;
    }
    cluster.clear_faults().await;
}
