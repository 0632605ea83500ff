//! Nodes that hold no log yet can have missed a fence too.

use crate::harness::{LogCluster, wait_for};
use catalog::{Authority, Catalog, NewBranch, OperationId, PasswordSeed, TenantRecord};
use log_protocol::{Answer, Command, Rejection, Reply};
use std::time::Duration;
use tokio::time::timeout;
use types::{LogSpec, MajorVersion, Password, TemplateId, Term, Timestamp};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns a deleted tenant whose only branch has the log `spec`.
fn build_deleted_tenant(spec: &LogSpec) -> TenantRecord {
    let mut tenant = TenantRecord {
        id: spec.key.tenant,
        name: "shop".into(),
        version: 0,
        created_at: Timestamp::ZERO,
        is_deleted: false,
        recoverable_since: None,
        template: TemplateId(1),
        postgres_major_version: MajorVersion::V15,
        password_key: Password("password".into()),
        tokens: Default::default(),
        token_generation: 0,
        settings: Default::default(),
        page_shards: Vec::new(),
        horizon_time: Timestamp::ZERO,
        branches: Default::default(),
        recent_operations: Vec::new(),
        cleanup_hold: None,
        reingest_count: 0,
        rewound_assignment: None,
    };
    let branch = NewBranch {
        id: spec.key.branch,
        operation: OperationId(1),
        name: "main".into(),
        created_at: Timestamp::ZERO,
        expires_at: None,
        source: None,
        parent: None,
        start: spec.start,
        restored_time: None,
        log_configuration: spec.configuration.clone(),
        compute_host: spec.configuration.members[0].node.clone(),
        password_seed: PasswordSeed(1),
        manager: Authority::Tenant,
    };
    tenant.add_branch(branch).unwrap();
    tenant.delete_tenant(None);
    tenant
}

/// Asks node `index` for a vote in writer generation 1, until it answers.
async fn request_vote(cluster: &LogCluster, index: usize, spec: &LogSpec) -> Answer {
    let mut election_count = 0;
    loop {
        election_count += 1;
        let term = Term::new(1, election_count);
        let call = cluster.call_acceptor(index, spec, Command::Vote { term });
        if let Ok(Ok(Reply::Answered { answer, .. })) = timeout(CALL_TIMEOUT, call).await {
            return answer;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn removed_node_without_logs_applies_the_fences_of_the_catalog() {
    let mut cluster = LogCluster::start(|_| {}).await;
    let (spec, catalog) = (cluster.build_spec(0), Catalog::new(&cluster.objects));
    cluster.stop_node(0).await;
    let disk = cluster.nodes[0].disk;
    let removal = catalog.update_cluster(|record| record.destroyed_disks.extend([disk]));
    removal.await.unwrap();
    let tenant = build_deleted_tenant(&spec);
    catalog.create_tenant(tenant).await.unwrap();
    cluster.start_node(0).await;
    let answer = wait_for("node 0 answers", request_vote(&cluster, 0, &spec)).await;
    assert_eq!(answer, Answer::Rejected(Rejection::StaleTerm));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn node_that_restarts_in_an_outage_creates_a_log_once_its_members_answer() {
    let mut cluster = LogCluster::start(|_| {}).await;
    let spec = cluster.build_spec(0);
    cluster.start_outage(None).await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
    for index in 0..2 {
        cluster.start_node(index).await;
    }
    let answer = timeout(3 * CALL_TIMEOUT, request_vote(&cluster, 0, &spec)).await;
    assert!(answer.is_err(), "{answer:?}");
    cluster.start_node(2).await;
    let answer = wait_for("node 0 answers", request_vote(&cluster, 0, &spec)).await;
    assert!(matches!(answer, Answer::VoteGranted(_)), "{answer:?}");
}
