//! The requests that have changed the cluster record, which has no field for their IDs.

use crate::{Catalog, Error, OperationId};

fn get_request_key(operation: OperationId) -> String {
    format!("catalog/requests/{:016x}", operation.0)
}

impl Catalog {
    /// Returns the cluster record's request count at which `operation` may be applied, or `None` if
    /// it has been. An attempt that succeeds later advances that count.
    pub async fn read_version_before(&self, operation: OperationId) -> Result<Option<u64>, Error> {
        let version = self.get_cluster().await?.get_request_count();
        let marker = self.objects.get_object(&get_request_key(operation)).await?;
        Ok(marker.is_none().then_some(version))
    }

    /// Must follow the change, and precede its response.
    pub async fn record_cluster_request(&self, operation: OperationId) -> Result<(), Error> {
        let key = get_request_key(operation);
        Ok(self.objects.put_object(&key, Default::default()).await?)
    }
}
