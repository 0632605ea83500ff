//! One tenant's ingest and scan rates by its number of page shards, on a running cluster.

use futures::future::try_join_all;
use tokio_postgres::Client;

use super::{Fleet, measure_time};
use crate::report::Figures;

const SESSION_COUNT: i64 = 6;
const SCAN_COUNT: usize = 3;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    /// The shard counts to compare, each with a new tenant
    #[arg(
        long = "shards",
        value_name = "N",
        value_delimiter = ',',
        default_value = "1,2,4,8"
    )]
    shard_counts: Vec<u8>,
    /// Rows that each of six sessions inserts, as WAL records of about 100 bytes
    #[arg(long = "rows", value_name = "N", default_value_t = 1_500_000)]
    row_count: u32,
    #[command(flatten)]
    service: api_client::ServiceOptions,
}

async fn query_number(client: &Client, sql: &str) -> anyhow::Result<i64> {
    Ok(client.query_one(sql, &[]).await?.get(0))
}

pub(crate) async fn run(options: &Options) -> anyhow::Result<Figures> {
    const WAL_POSITION: &str = "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint";
    let fleet = Fleet {
        service: options.service.connect()?,
    };
    let (mut figures, row_count) = (Figures::default(), i64::from(options.row_count));
    for &shard_count in &options.shard_counts {
        eprintln!("measuring {shard_count} shards");
        let main = fleet
            .create_tenant(&format!("shards-{:08x}", rand::random::<u32>()))
            .await?;
        let path = ["tenants", &main.tenant, "shards"];
        fleet
            .service
            .call::<api::Tenant>(
                api_client::Method::PUT,
                &path,
                &api::SplitShards { shard_count },
            )
            .await?;
        let client = crate::connect(&main.url).await?;
        // A table for each session keeps them from waiting for one another's extension lock.
        let mut schema = "CREATE TABLE items (session integer, id integer, body uuid) PARTITION BY LIST (session);".to_owned();
        for session in 0..SESSION_COUNT {
            schema += &format!(
                "CREATE TABLE items_{session} PARTITION OF items FOR VALUES IN ({session});"
            );
        }
        client.batch_execute(&schema).await?;
        let start_position = query_number(&client, WAL_POSITION).await?;
        let insert = async |session| {
            let sql = format!(
                "INSERT INTO items_{session} SELECT {session}, id, md5(id::text)::uuid FROM generate_series(1, {row_count}) id"
            );
            anyhow::Ok(crate::connect(&main.url).await?.batch_execute(&sql).await?)
        };
        // A copy answers only once every shard has ingested the load.
        let load = async {
            try_join_all((0..SESSION_COUNT).map(insert)).await?;
            let copy = fleet.create_branch(&main.tenant, "copy".to_owned()).await?;
            crate::connect(&copy.url)
                .await?
                .batch_execute("SELECT FROM items_0 LIMIT 10000")
                .await?;
            Ok(copy)
        };
        let (copy, time) = measure_time(load).await?;
        let wal_bytes = query_number(&client, WAL_POSITION).await? - start_position;
        figures.add(
            format!("shards_{shard_count}.ingest_mb_per_s"),
            wal_bytes as f64 / 1e6 / time.as_secs_f64(),
        );
        let size = "SELECT sum(pg_relation_size(relid))::bigint FROM pg_partition_tree('items')";
        let table_bytes = query_number(&client, size).await?;
        let mut times = Vec::new();
        for _ in 0..SCAN_COUNT {
            fleet.control_compute(&copy, "restart", true).await?;
            let client = crate::connect(&copy.url).await?;
            client
                .batch_execute(&format!(
                    "SET max_parallel_workers_per_gather = {SESSION_COUNT}"
                ))
                .await?;
            let (sum, time) =
                measure_time(query_number(&client, "SELECT sum(id) FROM items")).await?;
            let expected = SESSION_COUNT * row_count * (row_count + 1) / 2;
            anyhow::ensure!(
                sum == expected,
                "the scan found the sum {sum}, expected {expected}"
            );
            times.push(time);
        }
        times.sort();
        let seconds = times[SCAN_COUNT / 2].as_secs_f64();
        figures.add(
            format!("shards_{shard_count}.scan_mb_per_s"),
            table_bytes as f64 / 1e6 / seconds,
        );
        let path = ["tenants", &main.tenant];
        fleet
            .service
            .call_without_body::<api::TenantName>(api_client::Method::DELETE, &path)
            .await?;
    }
    Ok(figures)
}
