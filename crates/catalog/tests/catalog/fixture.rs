//! Records that an earlier release wrote stay readable, with every variant and optional field.
//! `BUNTING_WRITE_FIXTURES=1` writes the fixture of the current version, unless it exists.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use catalog::*;
use object_client::ObjectClient;
use types::*;

use crate::records::{build_point, build_tenant, build_tenant_v3};

type TenantBuilder = fn(name: &str, is_deleted: bool) -> TenantRecord;

fn get_fixture_path(version: FormatVersion) -> String {
    let directory = env!("CARGO_MANIFEST_DIR");
    format!("{directory}/tests/fixtures/objects-v{}.bin", version.0)
}

fn build_cluster() -> ClusterRecord {
    ClusterRecord {
        is_activity_indexed: false,
        recovery: None,
        version: 1,
        templates: [(
            types::MajorVersion::V15,
            TemplateInfo {
                id: TemplateId(24),
                postgres_major_version: types::MajorVersion::V15,
                end: build_point(800),
            },
        )]
        .into(),
        draining_nodes: ["log-1".to_owned()].into(),
        repair_pass: None,
        repaired_topology: 39,
        confirmed_incarnations: [Incarnation(40)].into(),
        destroyed_disks: [DiskId(41)].into(),
        lost_log_nodes: [("log-3".to_owned(), Timestamp(42))].into(),
        retention: RetentionRecord::UNKNOWN,
    }
}

fn build_cluster_v3() -> ClusterRecord {
    ClusterRecord {
        is_activity_indexed: true,
        recovery: Some(Recovery {
            epoch: 43,
            started_at: Timestamp(44),
        }),
        repair_pass: Some(RepairPass {
            topology_hash: 45,
            state: PassState::Degraded,
        }),
        ..build_cluster()
    }
}

async fn write_fixture(cluster: ClusterRecord, build_tenant: TenantBuilder) {
    let client = ObjectClient::in_memory();
    let catalog = Catalog::new(&client);
    for tenant in [build_tenant("live", false), build_tenant("deleted", true)] {
        catalog.create_tenant(tenant).await.unwrap();
    }
    catalog
        .finish_deletion("deleted", TenantId(22))
        .await
        .unwrap();
    let change = |record: &mut ClusterRecord| {
        *record = ClusterRecord {
            version: record.version,
            ..cluster.clone()
        }
    };
    catalog.update_cluster(change).await.unwrap();
    let mut objects = BTreeMap::new();
    for entry in client.list_objects("").await.unwrap() {
        let object = client.get_object(&entry.key).await.unwrap().unwrap();
        objects.insert(entry.key, object.bytes.to_vec());
    }
    let file = std::fs::File::create_new(get_fixture_path(FormatVersion::NEWEST)).unwrap();
    postcard::to_io(&objects, file).unwrap();
}

async fn check_fixture(
    version: FormatVersion,
    cluster: ClusterRecord,
    build_tenant: TenantBuilder,
) {
    let objects: BTreeMap<String, Vec<u8>> =
        postcard::from_bytes(&std::fs::read(get_fixture_path(version)).unwrap()).unwrap();
    let client = ObjectClient::in_memory();
    for (key, bytes) in objects {
        client.put_object(&key, bytes.into()).await.unwrap();
    }
    let catalog = Catalog::new(&client);
    let mut actual = catalog.get_cluster().await.unwrap();
    if version >= FormatVersion::V3 {
        // A new record's version is random.
        actual.version = cluster.version;
    }
    assert_eq!(actual, cluster);
    assert_eq!(catalog.list_tenants().await.unwrap(), ["live"]);
    let live = catalog.get_tenant("live", Duration::ZERO).await.unwrap();
    assert_eq!(*live, build_tenant("live", false));
    let deleted = catalog.get_deleted_tenant(TenantId(22)).await.unwrap();
    assert_eq!(*deleted.unwrap().record, build_tenant("deleted", true));
    // A new tenant of the same name continues from the tombstone's version.
    let mut successor = build_tenant("deleted", false);
    successor.recent_operations.clear();
    for branch in successor.branches.values_mut() {
        Arc::make_mut(branch).creation = OperationId(99);
    }
    assert_eq!(catalog.create_tenant(successor).await.unwrap().version, 3);
}

#[tokio::test]
async fn reads_format_version_1() {
    check_fixture(FormatVersion(1), build_cluster(), build_tenant).await;
}

#[tokio::test]
async fn reads_format_version_3() {
    if std::env::var_os("BUNTING_WRITE_FIXTURES").is_some() {
        write_fixture(build_cluster_v3(), build_tenant_v3).await;
    }
    check_fixture(FormatVersion::V3, build_cluster_v3(), build_tenant_v3).await;
}
