//! The queue of changes to one tenant's record.

use std::time::Duration;

use catalog::{Catalog, Error};
use object_client::ObjectClient;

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
