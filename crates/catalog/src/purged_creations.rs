//! The creations of purged branches, which a tenant's record forgets after enough later requests.

use crate::{Catalog, Error, OperationId};
use types::TenantId;

pub(crate) fn get_creation_prefix(tenant: TenantId) -> String {
    format!("catalog/creations/{tenant}/")
}

fn get_creation_key(tenant: TenantId, creation: OperationId) -> String {
    format!("{}{:016x}", get_creation_prefix(tenant), creation.0)
}

impl Catalog {
    /// Must precede the write that removes the branch from its tenant's record.
    pub async fn record_purged_creation(
        &self,
        tenant: TenantId,
        creation: OperationId,
    ) -> Result<(), Error> {
        let key = get_creation_key(tenant, creation);
        Ok(self.objects.put_object(&key, Default::default()).await?)
    }

    pub async fn is_creation_purged(
        &self,
        tenant: TenantId,
        creation: OperationId,
    ) -> Result<bool, Error> {
        let key = get_creation_key(tenant, creation);
        Ok(self.objects.get_object(&key).await?.is_some())
    }
}
