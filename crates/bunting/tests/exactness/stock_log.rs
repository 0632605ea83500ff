//! A branch's template and archived log, in the form that a stock server recovers.

use futures::TryStreamExt;
use log_archive::Archive;
use rpc::compute::{TEMPLATE_FORMAT, Template};
use stock_postgres::StockPostgres;
use test_cluster::{Branch, TestCluster};
use types::{BranchKey, Lsn};

pub struct StockLog {
    template: StockPostgres,
    pub start_lsn: Lsn,
    pub wal: Vec<u8>,
}

impl StockLog {
    /// `branch` must be the root of the cluster's only tenant.
    pub async fn download(cluster: &TestCluster, branch: &Branch) -> Self {
        // A restore waits until the log is archived.
        (cluster.restore_branch(branch, test_cluster::get_current_time())).await;
        let (objects, shown) = (
            cluster.connect_object_store(),
            cluster.show_branch(branch).await,
        );
        let template_key = &objects.list("templates/").await.unwrap()[0].key;
        let object = objects.get(template_key).await.unwrap().unwrap();
        let envelope = zstd::decode_all(&object.bytes[..]).unwrap();
        let Template { info, files } = TEMPLATE_FORMAT.decode(&envelope).unwrap();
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
            template: StockPostgres::from_data_files(&files),
            start_lsn: info.end.lsn,
            wal,
        }
    }

    /// Returns a running server that has recovered the log up to `lsn`.
    pub fn recover_server(&self, lsn: Lsn) -> StockPostgres {
        let wal = &self.wal[..lsn.bytes_since(self.start_lsn) as usize];
        let server = self.template.recover_copy(wal);
        server.start();
        server
    }
}
