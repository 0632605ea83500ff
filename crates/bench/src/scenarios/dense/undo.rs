//! `bunting undo` and `bunting diff` after a wrong statement, while the source commits.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use jiff::Timestamp;

use super::Tenant;
use crate::ledger::SELECTED_ROW_COUNT;
use crate::report::Figures;
use crate::scenarios::main_job::get_latency;

const BULK_ROW_COUNT: i64 = 1_000_000;

struct TargetCommit {
    name: &'static str,
    table: &'static str,
    /// The statement up to its `WHERE`.
    statement: &'static str,
    condition: String,
    /// How long its transaction stays open.
    open_duration: Duration,
    empties_page_nodes: bool,
}

impl Tenant<'_> {
    fn choose_scattered_delete(&self, name: &'static str) -> TargetCommit {
        let payment_count = self.ledger.count_initial_payments();
        let row_count = SELECTED_ROW_COUNT.min(payment_count);
        let sequences =
            rand::seq::index::sample(&mut rand::rng(), payment_count as usize, row_count as usize);
        TargetCommit {
            name,
            table: "payments",
            statement: "DELETE FROM payments",
            condition: format!(
                "writer = -1 AND sequence = ANY (ARRAY{:?})",
                sequences.into_vec()
            ),
            open_duration: Duration::ZERO,
            empties_page_nodes: false,
        }
    }

    pub(super) async fn measure_scattered_undo(&self) -> anyhow::Result<Figures> {
        let delete = self.choose_scattered_delete("scattered");
        let update = TargetCommit {
            statement: "UPDATE payments SET amount = amount + 1",
            ..self.choose_scattered_delete("scattered_update")
        };
        let mut figures = self.measure_undo(delete).await?;
        figures.append_figures(self.measure_undo(update).await?);
        Ok(figures)
    }

    pub(super) async fn measure_long_transaction_undo(&self) -> anyhow::Result<Figures> {
        self.measure_undo(TargetCommit {
            open_duration: self.options.open_duration,
            ..self.choose_scattered_delete("long_transaction")
        })
        .await
    }

    pub(super) async fn measure_cold_undo(&self) -> anyhow::Result<Figures> {
        self.measure_undo(TargetCommit {
            empties_page_nodes: true,
            ..self.choose_scattered_delete("cold")
        })
        .await
    }

    pub(super) async fn measure_bulk_undo(&self) -> anyhow::Result<Figures> {
        let mut figures = Figures::default();
        for (name, statement) in [
            ("bulk_delete", "DELETE FROM usage_counters"),
            ("bulk_update", "UPDATE usage_counters SET value = -1"),
        ] {
            let mistake = TargetCommit {
                name,
                table: "usage_counters",
                statement,
                condition: format!("id < {BULK_ROW_COUNT}"),
                open_duration: Duration::ZERO,
                empties_page_nodes: false,
            };
            figures.append_figures(self.measure_undo(mistake).await?);
        }
        Ok(figures)
    }

    async fn measure_undo(&self, mistake: TargetCommit) -> anyhow::Result<Figures> {
        let TargetCommit {
            name,
            table,
            statement,
            condition,
            ..
        } = &mistake;
        let (system, tenant) = (self.system, &*self.source.source);
        let client = crate::connect_client(&self.source.url).await?;
        let read_digest = async || {
            let query =
                format!("SELECT count(*), sum(hashtext(t::text)) FROM {table} t WHERE {condition}");
            let row = client.query_one(&query, &[]).await?;
            anyhow::Ok((row.get::<_, i64>(0), row.get::<_, Option<i64>>(1)))
        };
        let expected = read_digest().await?;
        let load_options = self.options.main_job.ledger.get_load_options();
        let mut load = self
            .ledger
            .start_load(&self.source.url, load_options)
            .await?;
        client
            .batch_execute(&format!("BEGIN; {statement} WHERE {condition}"))
            .await?;
        tokio::time::sleep(mistake.open_duration).await;
        client.batch_execute("COMMIT").await?;
        let history = system
            .run_command(&[
                "history",
                tenant,
                "--table",
                table,
                "--all-commits",
                "--limit",
                "1",
            ])
            .await?;
        let lsn = history["events"][0]["lsn"]
            .as_str()
            .context("the history lacks the mistake")?;
        if mistake.empties_page_nodes {
            load.stop_writers().await?;
            self.empty_page_nodes().await?;
            load = self
                .ledger
                .start_load(&self.source.url, self.get_cold_load_options())
                .await?;
        }
        // The usual commit latency is measured in this time.
        let baseline_duration = self.options.main_job.ledger.warm_up / 4;
        tokio::time::sleep(baseline_duration).await;
        let start = Timestamp::now();
        system
            .run_command(&["undo", tenant, "--commit", lsn, "--apply"])
            .await?;
        let end = Timestamp::now();
        load.stop_writers().await?;
        ensure!(
            read_digest().await? == expected,
            "{name}: the rows differ after the undo"
        );

        let (mut figures, seconds) = (Figures::default(), end.duration_since(start).as_secs_f64());
        figures.add_figure(format!("undo.{name}_ms"), seconds * 1e3);
        figures.add_figure(
            format!("undo.{name}_rows_per_second"),
            expected.0 as f64 / seconds,
        );
        for (label, start, end) in [
            ("before", start - baseline_duration, start),
            ("during", start, end),
        ] {
            let latencies = self
                .ledger
                .find_commits(start, end)
                .iter()
                .map(get_latency)
                .collect();
            figures.add_latencies(&format!("undo.{name}_commit_{label}"), latencies);
        }
        Ok(figures)
    }

    /// Compares a copy that has lost scattered rows with its source: by the changed blocks, and in full
    /// after the copy's table is rewritten.
    pub(super) async fn measure_diff(&self) -> anyhow::Result<Figures> {
        let copy = self
            .system
            .restore_database(&self.source, Timestamp::now())
            .await?;
        let client = crate::connect_client(&copy.url).await?;
        let numbers = rand::seq::index::sample(
            &mut rand::rng(),
            self.ledger.count_invoices() as usize,
            1000,
        );
        let delete = format!(
            "SET session_replication_role = replica; DELETE FROM invoices WHERE number = ANY (ARRAY{:?})",
            numbers.into_vec()
        );
        let arguments = [
            "diff",
            &copy.source,
            &self.source.name,
            &copy.name,
            "--table",
            "invoices",
        ];
        let mut figures = Figures::default();
        for (name, statement, expected_count) in [
            ("equal", "", 0),
            ("changed_blocks", &delete, 1000),
            ("full", "VACUUM FULL invoices", 1000),
        ] {
            client.batch_execute(statement).await?;
            let started_at = Instant::now();
            let diff = self.system.run_command(&arguments).await?;
            figures.add_figure(
                format!("diff.{name}_ms"),
                started_at.elapsed().as_secs_f64() * 1e3,
            );
            ensure!(
                diff["rows"].as_array().map(Vec::len) == Some(expected_count),
                "{name}: {}",
                diff["summary"]
            );
        }
        let started_at = Instant::now();
        client
            .batch_execute("SELECT sum(total) FROM invoices")
            .await?;
        figures.add_figure("diff.scan_ms", started_at.elapsed().as_secs_f64() * 1e3);
        self.system.delete_copy(copy).await?;
        Ok(figures)
    }
}
