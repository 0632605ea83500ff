//! Calls to the nodes' internal ports.

use rpc::controller::{BranchSelector, GetComputeSpec};
use test_cluster::TestCluster;

pub fn create_client(cluster: &TestCluster) -> rpc::Client {
    let local_cluster = cluster.open_local_cluster();
    rpc::Client::new(rpc::Credentials::from_secret(local_cluster.get_cluster_secret()).unwrap())
}

pub async fn get_spec(
    cluster: &TestCluster,
    controller: &str,
    tenant_name: &str,
    branch: BranchSelector,
) -> types::ComputeSpec {
    let local_cluster = cluster.open_local_cluster();
    let address = local_cluster
        .get_node(controller)
        .unwrap()
        .get_internal_address();
    let request = GetComputeSpec {
        client_address: None,
        tenant_name: tenant_name.into(),
        branch,
        failed_version: None,
    };
    create_client(cluster)
        .send_request(&address.to_string(), &request)
        .await
        .unwrap()
}
