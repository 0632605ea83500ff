//! A branch's template and archived log, in the form that a stock server recovers.

use futures::TryStreamExt;
use log_archive::Archive;
use object_client::ObjectClient;
use pg_boot::ControlFile;
use stock_postgres::StockPostgres;
use test_cluster::{Branch, TestCluster};
use types::template::{TEMPLATE_FORMAT, Template};
use types::{BranchKey, Lsn, PAGE_BYTES};

use crate::psql::SUPERUSER;

async fn download_template(objects: &ObjectClient) -> Template {
    let key = &objects.list_objects("templates/").await.unwrap()[0].key;
    let object = objects.get_object(key).await.unwrap().unwrap();
    let envelope = zstd::decode_all(&object.bytes[..]).unwrap();
    TEMPLATE_FORMAT.decode(&envelope).unwrap()
}

/// Replaces the cluster's template with one whose counters are about to wrap around.
pub async fn move_template_near_wraparound(cluster: &TestCluster) {
    let objects = cluster.connect_object_store();
    let Template { info, files } = download_template(&objects).await;
    let server = StockPostgres::from_data_files(&files, SUPERUSER);
    server.move_near_wraparound();
    // The catalog holds the template's end LSN, so the files must not refer to a later position.
    let mut files = Vec::new();
    for (path, mut bytes) in server.read_data_files::<Vec<u8>>() {
        if path == ControlFile::PATH {
            let mut control_file = ControlFile::decode(&bytes).unwrap();
            let mut checkpoint = control_file.get_checkpoint();
            checkpoint.redo_lsn = info.end.last_record_lsn;
            control_file.set_shutdown_checkpoint(&checkpoint);
            bytes = control_file.encode();
        } else if !path.starts_with("pg_") && !path.contains("/pg_") {
            bytes
                .chunks_exact_mut(PAGE_BYTES)
                .for_each(|page| page[..8].fill(0));
        }
        files.extend((!path.ends_with("pg_internal.init")).then(|| (path, bytes.into())));
    }
    let envelope = TEMPLATE_FORMAT.encode(&Template { info, files });
    let object = zstd::encode_all(&envelope[..], 1).unwrap();
    objects
        .put_object(&info.id.get_object_key(), object.into())
        .await
        .unwrap();
    cluster.restart_node("page-1").await;
}

pub struct StockLog {
    template: StockPostgres,
    pub start_lsn: Lsn,
    pub wal: Vec<u8>,
}

impl StockLog {
    /// `branch` must be the root of its tenant.
    pub async fn download(cluster: &TestCluster, branch: &Branch) -> Self {
        // A restore waits until the log is archived.
        cluster
            .restore_branch(branch, test_cluster::get_current_time())
            .await;
        let (objects, shown) = (
            cluster.connect_object_store(),
            cluster.show_branch(branch).await,
        );
        let Template { info, files } = download_template(&objects).await;
        let key = BranchKey {
            tenant: shown["tenant_id"].as_str().unwrap().parse().unwrap(),
            branch: shown["branch_id"].as_str().unwrap().parse().unwrap(),
        };
        let mut chunks = std::pin::pin!(Archive::new(objects, key).read_from(info.end.lsn));
        let mut wal = Vec::new();
        while let Some(chunk) = chunks.try_next().await.unwrap() {
            wal.extend_from_slice(&chunk.wal);
        }
        Self {
            template: StockPostgres::from_data_files(&files, SUPERUSER),
            start_lsn: info.end.lsn,
            wal,
        }
    }

    /// Returns a running server that has recovered the log up to `lsn`.
    pub fn recover_server(&self, lsn: Lsn) -> StockPostgres {
        let wal = &self.wal[..lsn.bytes_since(self.start_lsn) as usize];
        let server = self.template.recover_copy(wal);
        server.start();
        // PostgreSQL 15.18 resets an unlogged sequence before its replayed init fork is on the disk,
        // which leaves the sequence without a row. A second recovery finds that fork written.
        stock_postgres::run_command(
            server
                .build_command("pg_ctl")
                .args(["stop", "--mode=immediate"]),
        );
        server.start();
        server
    }
}
