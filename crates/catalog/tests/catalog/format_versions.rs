//! Each format version holds a record exactly, or refuses it.

use std::{sync::Arc, time::Duration};

use catalog::*;
use object_client::ObjectClient;
use types::*;

use crate::records::build_tenant;

/// Adds the variants and optional fields that format version 1 lacks.
fn build_full_tenant() -> TenantRecord {
    let mut tenant = build_tenant("shop", false);
    tenant.tokens.insert([200; 32], TokenScope::Branches);
    tenant.recoverable_since = Some(Timestamp(3));
    let host = tenant.page_shards[0].node.clone();
    tenant.page_shards[0].standby = Some(host.clone());
    for branch in tenant.branches.values_mut().map(Arc::make_mut) {
        branch.manager = Authority::Token([200; 32]);
        branch.password_seed = Some(PasswordSeed(u128::MAX - 1));
        branch.restored_instant = Some((BranchId(u64::MAX), Timestamp(4)));
        branch.successors.push(Successor {
            host: host.clone(),
            designation: DesignationId {
                process_id: 5,
                number: 6,
            },
            writer_generation: 70,
        });
    }
    tenant
}

fn open_catalog(objects: &ObjectClient, version: FormatVersion) -> (Arc<Catalog>, ClusterFormat) {
    let format = ClusterFormat::new(version);
    (Catalog::with_format(objects, format.clone()), format)
}

#[tokio::test]
async fn record_is_read_back_exactly_and_shows_its_format_version() {
    for version in [FormatVersion::V2, FormatVersion::V3] {
        let objects = ObjectClient::in_memory();
        let (writer, _) = open_catalog(&objects, version);
        let written = writer.create_tenant(build_full_tenant()).await.unwrap();
        let (reader, format) = open_catalog(&objects, FormatVersion::V2);
        assert_eq!(
            reader.get_tenant("shop", Duration::ZERO).await.unwrap(),
            written
        );
        assert_eq!(format.get_version(), version);
    }
}

#[tokio::test]
async fn new_field_is_refused_until_the_version_rises() {
    let (catalog, format) = open_catalog(&ObjectClient::in_memory(), FormatVersion::V2);
    let pass = Some(RepairPass {
        topology_hash: 1,
        state: PassState::Degraded,
    });
    let set_pass = || catalog.update_cluster(|cluster| cluster.repair_pass = pass);
    assert!(matches!(
        set_pass().await,
        Err(Error::NeedsFormat(FormatVersion::V3))
    ));
    format.raise_version(FormatVersion::V3);
    set_pass().await.unwrap();
    assert_eq!(catalog.get_cluster().await.unwrap().repair_pass, pass);
}
