//! The queue of changes to one tenant's record.

use std::{sync::Arc, time::Duration};

use catalog::{Catalog, Error};
use object_client::ObjectClient;
use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};

use crate::records::build_tenant;

#[tokio::test]
async fn change_that_panics_does_not_block_later_changes() {
    let catalog = Catalog::new(&ObjectClient::in_memory());
    let tenant = catalog
        .create_tenant(build_tenant("live", false))
        .await
        .unwrap();
    let failure = catalog.update_tenant(&tenant, |_| panic!("injected")).await;
    assert!(matches!(failure, Err(Error::Unavailable(_))));
    let update = catalog.update_tenant(&tenant, |record| {
        record.token_generation = 0;
        Ok(())
    });
    let updated = tokio::time::timeout(Duration::from_secs(10), update).await;
    assert_eq!(updated.unwrap().unwrap().token_generation, 0);
}

/// The clock is simulated.
#[tokio::test(start_paused = true)]
async fn continuous_writes_leave_time_for_another_controller() {
    for write_milliseconds in [5, 40, 200] {
        let config = ThrottleConfig {
            wait_get_per_call: Duration::from_millis(write_milliseconds * 3 / 4),
            wait_put_per_call: Duration::from_millis(write_milliseconds),
            ..Default::default()
        };
        let store = ThrottledStore::new(InMemory::new(), config);
        let objects = ObjectClient::from_store(Arc::new(store));
        let [busy, other] = [(); 2].map(|()| Catalog::new(&objects));
        let tenant = busy
            .create_tenant(build_tenant("live", false))
            .await
            .unwrap();
        let write_continuously = async {
            loop {
                busy.wait_for_writes(&tenant).await.unwrap();
            }
        };
        let write_occasionally = async {
            for _ in 0..5 {
                tokio::time::sleep(Duration::from_millis(333)).await;
                let write = other.wait_for_writes(&tenant);
                let result = tokio::time::timeout(Duration::from_secs(4), write).await;
                result
                    .expect("the other controller must not starve")
                    .unwrap();
            }
        };
        tokio::select! {
            biased;
            () = write_continuously => {}
            () = write_occasionally => {}
        }
    }
}

#[tokio::test]
async fn change_that_shares_a_write_with_a_deletion_gets_no_deleted_record() {
    let catalog = Catalog::new(&ObjectClient::in_memory());
    let tenant = catalog
        .create_tenant(build_tenant("live", false))
        .await
        .unwrap();
    // The runtime has one thread, so all three are queued before the writer starts.
    let (log_change, change, deletion) = tokio::join!(
        biased;
        catalog.update_logs(&tenant, |_| Ok(())),
        catalog.update_tenant(&tenant, |record| {
            record.token_generation = 77;
            Ok(())
        }),
        catalog.update_tenant(&tenant, |record| {
            record.delete_tenant(None);
            Ok(())
        })
    );
    let (live, deleted) = (change.unwrap(), deletion.unwrap());
    assert!(log_change.unwrap().is_deleted && deleted.is_deleted && !live.is_deleted);
    assert_eq!((live.token_generation, deleted.token_generation), (77, 77));
    assert!(tenant.version < live.version && live.version < deleted.version);
    for branch in live
        .iter_branches()
        .filter(|it| it.state == catalog::BranchState::Live)
    {
        assert!(branch.writer_generation < deleted.branches[&branch.id].writer_generation);
    }
}

#[tokio::test]
async fn earlier_cluster_record_keeps_the_observed_destroyed_disks() {
    const KEY: &str = "catalog/cluster";
    let objects = ObjectClient::in_memory();
    let catalog = Catalog::new(&objects);
    let add_disk = async |id| {
        let update = catalog.update_cluster(|it| it.destroyed_disks.extend([types::DiskId(id)]));
        update.await.unwrap()
    };
    add_disk(1).await;
    let backup = objects.get_object(KEY).await.unwrap().unwrap();
    add_disk(2).await;
    objects.put_object(KEY, backup.bytes).await.unwrap();
    assert_eq!(add_disk(3).await.destroyed_disks.len(), 3);
}
