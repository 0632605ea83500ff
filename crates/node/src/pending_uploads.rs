//! Keeps small objects on this node's disk, so that an exit during an outage of the store loses none.

use crate::Node;
use std::{io::Write, path::PathBuf, time::Duration};
use types::envelope::Format;

const DIRECTORY_NAME: &str = "pending-uploads";
const FORMAT: Format = Format {
    name: "pending upload",
    magic: *b"BPUP",
    version: 1,
};
const RETRY_DELAY: Duration = Duration::from_secs(2);

impl Node {
    /// The node's next start uploads the object, unless `remove_pending_upload` comes first.
    pub async fn save_pending_upload(&self, key: &str, bytes: &[u8]) -> anyhow::Result<()> {
        tokio::fs::create_dir_all(self.data_directory.join(DIRECTORY_NAME)).await?;
        replace_file(self.get_pending_path(key), FORMAT.encode(&(key, bytes))).await
    }

    pub async fn remove_pending_upload(&self, key: &str) {
        // A file that stays is only uploaded again.
        let _ = tokio::fs::remove_file(self.get_pending_path(key)).await;
    }

    fn get_pending_path(&self, key: &str) -> PathBuf {
        let name = blake3::hash(key.as_bytes()).to_hex();
        self.data_directory.join(DIRECTORY_NAME).join(name.as_str())
    }

    /// Uploads in the background what earlier processes have saved.
    pub(crate) fn resume_pending_uploads(&self) {
        let entries = std::fs::read_dir(self.data_directory.join(DIRECTORY_NAME));
        let uploads: Vec<(String, Vec<u8>)> = (entries.into_iter().flatten().flatten())
            .filter_map(|entry| FORMAT.decode(&std::fs::read(entry.path()).ok()?).ok())
            .collect();
        let node = self.clone();
        tokio::spawn(async move {
            for (key, bytes) in uploads {
                while let Err(error) = node.objects.put_object(&key, bytes.clone().into()).await {
                    tracing::info!(key, %error, "cannot complete a pending upload yet");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                node.remove_pending_upload(&key).await;
            }
        });
    }
}

/// Atomic and durable.
pub async fn replace_file(path: PathBuf, bytes: Vec<u8>) -> anyhow::Result<()> {
    let write = tokio::task::spawn_blocking(move || {
        let directory = path.with_file_name("");
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        file.write_all(&bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(std::fs::File::open(directory)?.sync_all()?)
    });
    write.await?
}
