//! Records that an earlier release wrote stay readable, with every variant and optional field.
//! `BUNTING_WRITE_FIXTURES=1` writes the fixture of the current version.

use std::{collections::BTreeMap, time::Duration};

use catalog::*;
use object_client::ObjectClient;
use types::*;

use crate::records::{build_point, build_tenant};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/objects-v1.bin");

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

async fn write_fixture() {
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
            ..build_cluster()
        }
    };
    catalog.update_cluster(change).await.unwrap();
    let mut objects = BTreeMap::new();
    for entry in client.list_objects("").await.unwrap() {
        let object = client.get_object(&entry.key).await.unwrap().unwrap();
        objects.insert(entry.key, object.bytes.to_vec());
    }
    let path = FIXTURE_PATH.replace("-v1.bin", "-v2.bin");
    std::fs::write(path, postcard::to_stdvec(&objects).unwrap()).unwrap();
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
        client.put_object(&key, bytes.into()).await.unwrap();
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
