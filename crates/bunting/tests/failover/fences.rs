//! A writer that the catalog has moved, whose controller has died and whose successor never starts.

use rpc::controller::{BranchSelector, GetComputeSpec};
use test_cluster::{Branch, TestCluster, try_connect, wait_until};
use tokio_postgres::{Client, error::SqlState};

use crate::workload::configure_cluster;

struct InterruptedMove {
    cluster: TestCluster,
    main: Branch,
    previous_host: String,
    session: Client,
}

async fn interrupt_move() -> InterruptedMove {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let main = cluster.create_tenant("shop").await;
    let session = main.connect().await;
    let details = cluster.show_branch(&main).await;
    let previous_host = details["compute"]["host"].as_str().unwrap().to_owned();
    let local_cluster = cluster.open_local_cluster();
    let credentials = rpc::Credentials::from_secret(local_cluster.get_cluster_secret()).unwrap();
    let client = rpc::Client::new(credentials);
    let controller = local_cluster.get_node("controller-1").unwrap();
    let address = controller.get_internal_address().to_string();
    // Unlike a request by name, this one starts no compute.
    let request = GetComputeSpec {
        tenant_name: "shop".into(),
        branch: BranchSelector::Id(details["branch_id"].as_str().unwrap().parse().unwrap()),
        failed_version: None,
    };
    cluster.pause_node(&previous_host);
    wait_until("the catalog names the other host", async || {
        client.call(&address, &request).await.unwrap().host.name != previous_host
    })
    .await;
    cluster.kill_node("controller-1");
    cluster.resume_node(&previous_host);
    session
        .batch_execute("CREATE TABLE items ()")
        .await
        .unwrap();
    cluster.start_node("controller-1").await;
    InterruptedMove {
        cluster,
        main,
        previous_host,
        session,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn previous_writer_is_shown_until_a_visit_fences_it() {
    let InterruptedMove {
        cluster,
        main,
        previous_host,
        session,
    } = interrupt_move().await;
    let get_host = async || cluster.show_branch(&main).await["compute"]["host"].take();
    let shown_host = get_host().await;
    if session.batch_execute("TABLE items").await.is_ok() {
        assert_eq!(shown_host, previous_host);
    }
    wait_until("the previous writer is fenced", async || {
        session.batch_execute("TABLE items").await.is_err()
    })
    .await;
    let successor = main.wait_for_connection().await;
    successor.batch_execute("TABLE items").await.unwrap();
    assert_ne!(get_host().await.as_str().unwrap(), previous_host);
}

#[tokio::test(flavor = "multi_thread")]
async fn suspension_fences_the_previous_writer() {
    let InterruptedMove {
        cluster,
        main,
        session,
        ..
    } = interrupt_move().await;
    cluster.suspend_compute(&main).await;
    session.batch_execute("TABLE items").await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_fences_the_previous_writer() {
    let InterruptedMove {
        cluster,
        main,
        session,
        ..
    } = interrupt_move().await;
    cluster.run(&["tenant", "rotate-password", "shop"]).await;
    session.batch_execute("TABLE items").await.unwrap_err();
    wait_until("the previous password is refused", async || {
        try_connect(&main.url).await.unwrap_err().code() == Some(&SqlState::INVALID_PASSWORD)
    })
    .await;
}
