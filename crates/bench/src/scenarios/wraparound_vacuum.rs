//! Makes autovacuum freeze the dense tenant's busy tables, as it does to prevent a wraparound.

use std::time::Duration;

use jiff::Timestamp;
use tokio::time::{Instant, sleep};
use tokio_postgres::Client;

use super::main_job::get_latency;
use crate::ledger::Ledger;
use crate::report::Figures;

const TABLES: [&str; 3] = ["customers", "invoices", "payments"];
/// The lowest `autovacuum_freeze_max_age` that PostgreSQL accepts.
const FREEZE_AGE_MIN: i32 = 100_000;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Vacuum {
    start: Timestamp,
    end: Timestamp,
    is_complete: bool,
}

/// Returns the table's `relfrozenxid`, and that ID's age.
async fn read_frozen_xid(client: &Client, table: &str) -> anyhow::Result<(String, i32)> {
    let sql = "SELECT relfrozenxid::text, age(relfrozenxid) FROM pg_class
        WHERE oid = $1::text::regclass";
    let row = client.query_one(sql, &[&table]).await?;
    Ok((row.get(0), row.get(1)))
}

/// Lowers each table's age limit to its present age, and returns once all are frozen or at `deadline`.
/// The limits stay, because changing them would wait for a vacuum that cannot be cancelled.
pub(super) async fn force_vacuum(url: &str, deadline: Instant) -> anyhow::Result<Vacuum> {
    let (client, mut pending) = (crate::connect_client(url).await?, Vec::new());
    let start = Timestamp::now();
    for table in TABLES {
        let (frozen_xid, age) = read_frozen_xid(&client, table).await?;
        let sql = format!(
            "ALTER TABLE {table} SET (autovacuum_freeze_max_age = {},
                autovacuum_freeze_table_age = 0, autovacuum_freeze_min_age = 0)",
            age.max(FREEZE_AGE_MIN)
        );
        client.batch_execute(&sql).await?;
        pending.push((table, frozen_xid));
    }
    eprintln!("an anti-wraparound vacuum is due");
    while let Some((table, frozen_xid)) = pending.last()
        && Instant::now() + POLL_INTERVAL < deadline
    {
        if read_frozen_xid(&client, table).await?.0 == *frozen_xid {
            sleep(POLL_INTERVAL).await;
        } else {
            pending.pop();
        }
    }
    Ok(Vacuum {
        start,
        end: Timestamp::now(),
        is_complete: pending.is_empty(),
    })
}

impl Vacuum {
    pub fn add_figures(&self, ledger: &Ledger, figures: &mut Figures) {
        let commits = ledger.find_commits(self.start, self.end);
        let seconds = self.end.duration_since(self.start).as_secs_f64();
        figures.add_figure("vacuum.is_complete", self.is_complete.into());
        figures.add_figure("vacuum.seconds", seconds);
        figures.add_figure("vacuum.tps", commits.len() as f64 / seconds);
        figures.add_latencies("vacuum.commit", commits.iter().map(get_latency).collect());
    }
}
