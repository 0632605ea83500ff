//! Stores the key of branch host names, so that they outlive the secret from which it was derived.
//!
//! The first controller writes the object. Controllers and proxies keep a copy on disk, for a start
//! during an outage of the object store, and a controller repairs the object from that copy.

use crate::{Node, Role};
use anyhow::{bail, ensure};
use object_client::CasOutcome;
use std::time::Duration;
use types::envelope::Format;

const OBJECT_KEY: &str = "catalog/host-label-key";
const FILE_NAME: &str = "host-label-key";
const FORMAT: Format = Format {
    name: "key of branch host names",
    magic: *b"BHLK",
    version: 1,
};
const RETRY_DELAY_MIN: Duration = Duration::from_millis(100);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(10);

impl Node {
    pub(crate) fn load_host_label_key(&self) {
        if ![Role::Controller, Role::Proxy].contains(&self.role) {
            return;
        }
        let bytes = std::fs::read(self.data_directory.join(FILE_NAME)).unwrap_or_default();
        let local_key = FORMAT.decode(&bytes).ok();
        local_key.inspect(|key| self.host_labels.install_stored_key(*key));
        let node = self.clone();
        tokio::spawn(async move {
            let mut delay = RETRY_DELAY_MIN;
            let key = loop {
                match node.fetch_host_label_key(local_key.is_some()).await {
                    Ok(key) => break key,
                    Err(error) => tracing::debug!(%error, "cannot load {OBJECT_KEY} yet"),
                }
                tokio::time::sleep(delay).await;
                delay = RETRY_DELAY_MAX.min(delay * 2);
            };
            node.host_labels.install_stored_key(key);
            if local_key != Some(key)
                && let Err(error) =
                    std::fs::write(node.data_directory.join(FILE_NAME), FORMAT.encode(&key))
            {
                tracing::warn!(%error, "cannot save {FILE_NAME}");
            }
        });
    }

    async fn fetch_host_label_key(&self, has_local_copy: bool) -> anyhow::Result<[u8; 32]> {
        let object = self.objects.get_object(OBJECT_KEY).await?;
        match object.as_ref().map(|object| FORMAT.decode(&object.bytes)) {
            Some(Ok(key)) => return Ok(key),
            Some(Err(error)) if !has_local_copy => {
                tracing::error!(%error, "{OBJECT_KEY} is damaged; restart a controller that has its data directory, or put the object back");
                bail!(error);
            }
            _ => ensure!(self.role == Role::Controller, "no controller has stored it"),
        }
        let (key, version) = (self.host_labels.get_bytes(), object.map(|it| it.version));
        let write =
            self.objects
                .compare_and_swap(OBJECT_KEY, version.as_ref(), FORMAT.encode(&key).into());
        ensure!(
            matches!(write.await?, CasOutcome::Written(_)),
            "the write is unconfirmed"
        );
        Ok(key)
    }
}
