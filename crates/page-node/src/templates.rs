//! Loads each template once. Templates are few and immutable, so none is ever evicted.
//! A copy on disk spares a restarted node the object store.

use object_client::ObjectClient;
use parking_lot::Mutex;
use pg_ingest::TemplateState;
use rpc::ErrorKind;
use std::{collections::HashMap, path::PathBuf, sync::Arc};
use tokio::sync::OnceCell;
use types::TemplateId;
use types::template::TEMPLATE_FORMAT;

pub(crate) struct Templates {
    objects: ObjectClient,
    directory: PathBuf,
    states: Mutex<HashMap<TemplateId, Arc<OnceCell<Arc<TemplateState>>>>>,
}

fn decode_template(object: &[u8]) -> anyhow::Result<TemplateState> {
    TemplateState::new(TEMPLATE_FORMAT.decode(&zstd::decode_all(object)?)?)
}

impl Templates {
    pub fn new(objects: ObjectClient, directory: PathBuf) -> Self {
        let states = Mutex::default();
        Self {
            objects,
            directory,
            states,
        }
    }

    /// Concurrent calls share one download. A failure is not cached.
    pub async fn load_template(&self, id: TemplateId) -> rpc::Result<Arc<TemplateState>> {
        let cell = self.states.lock().entry(id).or_default().clone();
        cell.get_or_try_init(|| self.read_template(id))
            .await
            .cloned()
    }

    /// Loads the newest template, which keeps its download off the first request after a start.
    pub async fn preload_templates(&self) {
        let objects = self
            .objects
            .list_objects("templates/")
            .await
            .unwrap_or_default();
        let newest = objects.into_iter().max_by_key(|object| object.modified_at);
        if let Some(id) = newest.and_then(|object| object.key.rsplit('/').next()?.parse().ok())
            && let Err(error) = self.load_template(id).await
        {
            tracing::warn!(%error, "cannot preload the template");
        }
    }

    /// Returns the object as it was downloaded, if the disk has an intact copy.
    pub async fn read_local_object(&self, id: TemplateId) -> Option<Vec<u8>> {
        let path = self.get_path(id);
        let read = move || {
            std::fs::read(path)
                .ok()
                .filter(|bytes| decode_template(bytes).is_ok())
        };
        tokio::task::spawn_blocking(read).await.ok()?
    }

    fn get_path(&self, id: TemplateId) -> PathBuf {
        self.directory.join(format!("template-{id}"))
    }

    async fn read_template(&self, id: TemplateId) -> rpc::Result<Arc<TemplateState>> {
        let path = self.get_path(id);
        match tokio::task::spawn_blocking(move || decode_template(&std::fs::read(path)?)).await {
            Ok(Ok(template)) => Ok(Arc::new(template)),
            _ => self.download_template(id).await,
        }
    }

    async fn download_template(&self, id: TemplateId) -> rpc::Result<Arc<TemplateState>> {
        let key = id.get_object_key();
        let object = self
            .objects
            .get_object(&key)
            .await
            .map_err(|error| ErrorKind::Unavailable.with_message(error))?
            .ok_or_else(|| ErrorKind::Corrupt.with_message(format!("object {key} is missing")))?;
        let path = self.get_path(id);
        let decode = move || {
            // A missing or torn copy is downloaded again.
            let _ = std::fs::write(path, &object.bytes);
            decode_template(&object.bytes)
        };
        tokio::task::spawn_blocking(decode)
            .await
            .map_err(|error| ErrorKind::Internal.with_message(error))?
            .map(Arc::new)
            .map_err(|error| {
                ErrorKind::Corrupt.with_message(error.context(format!("object {key}")))
            })
    }
}
