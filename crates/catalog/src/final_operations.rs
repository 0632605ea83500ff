//! Passes a deleted tenant's requests to the next tenant of its name, which refuses their repetitions.
//!
//! A listing tells a tombstone by its size, so the list is an object of its own. Its key holds the
//! tombstone's version, so a delayed write or removal cannot affect a later tenant's list.

use crate::{Catalog, Error, OperationId, TenantRecord, store::Snapshot, stored::Entry};
use types::envelope::Format;

const FORMAT: Format = Format {
    name: "final operations",
    magic: *b"BOPS",
    version: 1,
};

fn get_operations_key(name: &str, tombstone_version: u64) -> String {
    format!("catalog/operations/{name}.{tombstone_version}")
}

impl Catalog {
    /// Must precede the write of the tombstone that replaces `record`.
    pub(crate) async fn store_final_operations(&self, record: &TenantRecord) -> Result<(), Error> {
        let key = get_operations_key(&record.name, record.version + 1);
        let bytes = FORMAT.encode(&record.list_final_operations());
        Ok(self.objects.put_object(&key, bytes.into()).await?)
    }

    /// Returns nothing unless `snapshot` holds a tombstone.
    pub(crate) async fn read_final_operations(
        &self,
        name: &str,
        snapshot: &Snapshot,
    ) -> Result<Vec<OperationId>, Error> {
        let Some((Entry::Tombstone { version, deletion }, _)) = &snapshot.stored else {
            return Ok(Vec::new());
        };
        let key = get_operations_key(name, *version);
        match self.objects.get_object(&key).await? {
            Some(object) => FORMAT
                .decode(&object.bytes)
                .map_err(|error| Error::new_corrupt_record(&key, error)),
            // An earlier release wrote the tombstone.
            None => Ok(Vec::from_iter(*deletion)),
        }
    }

    /// Removes in the background the list that the new record `successor` has inherited.
    pub(crate) fn remove_final_operations(&self, successor: &TenantRecord) {
        let key = get_operations_key(&successor.name, successor.version - 1);
        let objects = self.objects.clone();
        // A list that stays is never read again.
        tokio::spawn(async move { objects.delete_object(&key).await });
    }
}
