//! Extreme shapes of a database, which are added to the ledger and checked on each copy.

mod synthetic_log;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use tokio_postgres::Client;
use types::{PAGE_BYTES, RelationId};

use crate::systems::{Database, System};
pub(crate) use synthetic_log::SyntheticLog;

const TABLE_CREATOR_COUNT: u32 = 8;
const TABLES_PER_TRANSACTION: usize = 100;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Shape {
    /// Add this many relations: tables of one row, each with an index
    #[arg(long = "relations", value_name = "N", default_value_t = 0)]
    relation_count: u32,
    /// Advance the transaction ID to this value with generated WAL. Past 200 million, also raise
    /// autovacuum_freeze_max_age, or the source truncates pg_xact
    #[arg(long = "transaction-ids", value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=2_000_000_000))]
    transaction_id: u32,
    /// Add a table of this size with one row on each page, with generated WAL
    #[arg(long, value_name = "SIZE", default_value = "0")]
    sparse_size: ByteSize,
}

impl Shape {
    fn get_table_count(&self) -> u32 {
        self.relation_count / 2
    }

    fn get_sparse_page_count(&self) -> anyhow::Result<u32> {
        let page_count = self.sparse_size.as_u64() / PAGE_BYTES as u64;
        u32::try_from(page_count).context("--sparse-size exceeds PostgreSQL's limit of 32 TiB")
    }

    pub async fn apply_to_database(
        &self,
        system: &System,
        database: &Database,
    ) -> anyhow::Result<()> {
        let creators = (0..TABLE_CREATOR_COUNT).map(|index| self.create_tables(database, index));
        try_join_all(creators).await?;
        let page_count = self.get_sparse_page_count()?;
        if page_count == 0 && self.transaction_id == 0 {
            return Ok(());
        }
        let client = crate::connect_client(&database.url).await?;
        let sql = "CREATE TABLE sparse (id bigint NOT NULL) WITH (autovacuum_enabled = off)";
        client.batch_execute(sql).await?;
        let sql = "SELECT oid, pg_relation_filenode('sparse'), txid_current()
                   FROM pg_database WHERE datname = current_database()";
        let row = client.query_one(sql, &[]).await?;
        drop(client);
        let relation = RelationId {
            database: row.get(0),
            file_number: row.get(1),
        };
        let xid = row.get::<_, i64>(2) as u32;
        eprintln!("generating WAL");
        let mut log = SyntheticLog::open(system, database).await?;
        log.fill_table(relation, page_count, xid).await?;
        log.advance_xid(xid, self.transaction_id).await?;
        log.close().await
    }

    async fn create_tables(&self, database: &Database, creator_index: u32) -> anyhow::Result<()> {
        let ids = (creator_index..self.get_table_count()).step_by(TABLE_CREATOR_COUNT as usize);
        let format_statements = |id| {
            format!("CREATE TABLE t{id} (id integer PRIMARY KEY); INSERT INTO t{id} VALUES ({id});")
        };
        let statements: Vec<String> = ids.map(format_statements).collect();
        let client = crate::connect_client(&database.url).await?;
        for statements in statements.chunks(TABLES_PER_TRANSACTION) {
            client.batch_execute(&statements.concat()).await?;
        }
        Ok(())
    }

    /// Checks that a copy has this shape, and reads a random part of it.
    pub async fn check_copy(&self, client: &Client) -> anyhow::Result<()> {
        let mut conditions = Vec::new();
        if self.get_table_count() > 0 {
            let id = rand::random_range(0..self.get_table_count());
            conditions.push(format!("SELECT count(*) = 1 FROM t{id} WHERE id = {id}"));
        }
        if let page_count @ 1.. = self.get_sparse_page_count()? {
            let (page, byte_count) = (
                rand::random_range(0..page_count),
                u64::from(page_count) * PAGE_BYTES as u64,
            );
            conditions.push(format!(
                "SELECT count(*) = 1 AND pg_relation_size('sparse') = {byte_count}
                 FROM sparse WHERE ctid = '({page},1)' AND id = {page}"
            ));
        }
        if self.transaction_id > 0 {
            let (age, xid) = (
                self.transaction_id / 100 * 99,
                synthetic_log::choose_committed_xid(self.transaction_id),
            );
            conditions.push(format!(
                "SELECT max(age(datfrozenxid)) >= {age} AND txid_status({xid}) = 'committed'
                 FROM pg_database"
            ));
        }
        for sql in conditions {
            let is_met: bool = client.query_one(&sql, &[]).await?.get(0);
            ensure!(is_met, "the copy returned false for {sql}");
        }
        Ok(())
    }
}
