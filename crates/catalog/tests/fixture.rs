//! Records that an earlier release wrote stay readable, with every variant and optional field.
//! `BUNTING_WRITE_FIXTURES=1` rewrites them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use catalog::*;
use object_client::ObjectClient;
use types::*;

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/objects-v1.bin");

fn build_address(name: &str) -> NodeAddress {
    NodeAddress {
        name: name.to_owned(),
        address: format!("{name}.example:7000"),
    }
}

fn build_point(lsn: u64) -> LogPoint {
    LogPoint {
        lsn: Lsn(lsn),
        last_record_lsn: Lsn(lsn - 8),
        max_commit_time: Timestamp(10),
    }
}

fn build_branch(id: u64, state: BranchState) -> (BranchId, Arc<BranchRecord>) {
    let build_members = |name| {
        vec![LogMember {
            node: build_address(name),
            disk: DiskId(11),
        }]
    };
    let branch = BranchRecord {
        id: BranchId(id),
        name: format!("branch-{id}"),
        state,
        creation: OperationId(12),
        promotion: Some((OperationId(13), BranchId(14))),
        created_at: Timestamp(15),
        expires_at: Some(Timestamp(16)),
        source: Some(BranchId(17)),
        parent: (id > 1).then_some(BranchId(1)),
        start: build_point(800),
        horizon: Horizon {
            time: Timestamp(18),
            cut: build_point(1600),
        },
        log_configuration: LogConfiguration {
            generation: 19,
            members: build_members("log-1"),
            next_members: Some(build_members("log-2")),
            initial_incarnations: vec![Incarnation(20)],
        },
        compute_host: build_address("compute-1"),
        writer_generation: 21,
        fenced_generation: 9,
        previous_names: vec!["copy".to_owned()],
    };
    (branch.id, Arc::new(branch))
}

fn build_tenant(name: &str, is_deleted: bool) -> TenantRecord {
    TenantRecord {
        id: TenantId(22),
        name: name.to_owned(),
        version: 1,
        created_at: Timestamp(23),
        is_deleted,
        template: TemplateId(24),
        postgres_major_version: 15,
        owner: OwnerCredentials {
            password: "password".into(),
            scram_verifier: "verifier".into(),
        },
        token_hashes: vec![[25; 32]],
        token_generation: 26,
        recent_operations: vec![
            (OperationId(41), None),
            (OperationId(42), Some(BranchId(2))),
        ],
        settings: ComputeSettings {
            shared_buffers_bytes: Some(27),
            disk_budget_bytes: Some(28),
            memory_limit_bytes: Some(29),
            cpu_limit_millicores: Some(30),
            max_connections: Some(31),
            log_bytes_per_second: Some(32),
            page_reads_per_second: Some(33),
            idle_timeout: Some(Duration::from_secs(34)),
            early_lock_release: Some(false),
        },
        page_shards: vec![PageShard {
            node: build_address("page-1"),
            assignment_generation: 35,
        }],
        horizon_time: Timestamp(36),
        branches: BTreeMap::from([
            build_branch(1, BranchState::Live),
            build_branch(2, BranchState::Deleted { at: Timestamp(37) }),
            build_branch(3, BranchState::Purging { at: Timestamp(38) }),
        ]),
    }
}

fn build_cluster() -> ClusterRecord {
    ClusterRecord {
        version: 1,
        template: Some(TemplateInfo {
            id: TemplateId(24),
            postgres_major_version: 15,
            end: build_point(800),
        }),
        draining_nodes: ["log-1".to_owned()].into(),
        repaired_topology: 39,
        confirmed_incarnations: [Incarnation(40)].into(),
        destroyed_disks: [DiskId(41)].into(),
        lost_log_nodes: [("log-3".to_owned(), Timestamp(42))].into(),
    }
}

async fn write_fixture() {
    let client = ObjectClient::in_memory();
    let catalog = Catalog::new(&client);
    for tenant in [build_tenant("live", false), build_tenant("deleted", true)] {
        catalog.create_tenant(tenant).await.unwrap();
    }
    catalog.finish_deletion("deleted").await.unwrap();
    let change = |record: &mut ClusterRecord| {
        *record = ClusterRecord {
            version: record.version,
            ..build_cluster()
        }
    };
    catalog.update_cluster(change).await.unwrap();
    let mut objects = BTreeMap::new();
    for entry in client.list("").await.unwrap() {
        let object = client.get(&entry.key).await.unwrap().unwrap();
        objects.insert(entry.key, object.bytes.to_vec());
    }
    std::fs::write(FIXTURE_PATH, postcard::to_stdvec(&objects).unwrap()).unwrap();
}

#[tokio::test]
async fn reads_format_version_1() {
    if std::env::var_os("BUNTING_WRITE_FIXTURES").is_some() {
        write_fixture().await;
    }
    let objects: BTreeMap<String, Vec<u8>> =
        postcard::from_bytes(&std::fs::read(FIXTURE_PATH).unwrap()).unwrap();
    let client = ObjectClient::in_memory();
    for (key, bytes) in objects {
        client.put(&key, bytes.into()).await.unwrap();
    }
    let catalog = Catalog::new(&client);
    assert_eq!(catalog.get_cluster().await.unwrap(), build_cluster());
    assert_eq!(catalog.list_tenants().await.unwrap(), ["live"]);
    let live = catalog.get_tenant("live", Duration::ZERO).await.unwrap();
    assert_eq!(*live, build_tenant("live", false));
    let deleted = catalog.get_deleted_tenant(TenantId(22)).await.unwrap();
    assert_eq!(*deleted.unwrap().record, build_tenant("deleted", true));
    // A new tenant of the same name continues from the tombstone's version.
    let successor = catalog.create_tenant(build_tenant("deleted", false)).await;
    assert_eq!(successor.unwrap().version, 3);
}
