//! Idle tenants, each with its own committed rows. The rows follow from the tenant's name, so any
//! later process can check them.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Fleet, has_code, measure_time};
use crate::report::Figures;

const ROW_COUNT: usize = 50;
const PROGRESS_STEP: u32 = 1000;

#[derive(Clone, clap::Args)]
pub(crate) struct Population {
    /// Idle tenants, each with its own committed rows
    #[arg(long = "tenants", value_name = "N", default_value_t = 30_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub tenant_count: u32,
    /// Branches besides main, spread over those tenants
    #[arg(long = "branches", value_name = "N", default_value_t = 84_000)]
    pub branch_count: u32,
    /// The start of the tenants' names. Give each load machine its own
    #[arg(long, default_value = "fleet")]
    pub name_prefix: String,
    /// Tenants that are being created at once
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..))]
    pub concurrency: u16,
}

/// Hexadecimal digits, which compress 2:1.
fn generate_rows(tenant: &str) -> Vec<String> {
    let mut hasher = DefaultHasher::new();
    tenant.hash(&mut hasher);
    let mut generator = SmallRng::seed_from_u64(hasher.finish());
    let mut generate_row = || {
        (0..6)
            .map(|_| format!("{:032x}", generator.random::<u128>()))
            .collect()
    };
    (0..ROW_COUNT).map(|_| generate_row()).collect()
}

impl Population {
    pub fn format_name(&self, index: u32) -> String {
        format!("{}-{index}", self.name_prefix)
    }

    fn count_branches(&self, index: u32) -> u32 {
        self.branch_count / self.tenant_count
            + u32::from(index < self.branch_count % self.tenant_count)
    }

    /// Skips the tenants that exist.
    pub(super) async fn create_tenants(
        &self,
        fleet: &Fleet,
        figures: &mut Figures,
    ) -> anyhow::Result<()> {
        let started_at = Instant::now();
        let creations = stream::iter(0..self.tenant_count).map(async |index| {
            if index % PROGRESS_STEP == 0 {
                eprintln!("creating tenant {index} after {:.0?}", started_at.elapsed());
            }
            self.create_tenant(fleet, index)
                .await
                .with_context(|| self.format_name(index))
        });
        let times: Vec<_> = creations
            .buffer_unordered(self.concurrency.into())
            .try_collect()
            .await?;
        let (tenant_times, branch_times): (Vec<_>, Vec<_>) = times.into_iter().flatten().unzip();
        figures.add_figure("created_tenants", tenant_times.len() as f64);
        figures.add_figure("creation_seconds", started_at.elapsed().as_secs_f64());
        figures.add_latencies("create_tenant", tenant_times);
        figures.add_latencies("create_branch", branch_times.concat());
        Ok(())
    }

    /// Returns the times of the tenant's creation and of each branch's.
    async fn create_tenant(
        &self,
        fleet: &Fleet,
        index: u32,
    ) -> anyhow::Result<Option<(Duration, Vec<Duration>)>> {
        let name = self.format_name(index);
        let (main, tenant_time) = match measure_time(fleet.create_tenant(&name)).await {
            Err(error) if has_code(&error, api::ErrorCode::AlreadyExists) => return Ok(None),
            result => result?,
        };
        let client = crate::connect_client(&main.url).await?;
        client
            .batch_execute("CREATE TABLE notes (id integer PRIMARY KEY, body text NOT NULL)")
            .await?;
        let insert = "INSERT INTO notes SELECT id, body FROM unnest($1::text[]) WITH ORDINALITY AS t(body, id)";
        client.execute(insert, &[&generate_rows(&name)]).await?;
        drop(client);
        fleet.suspend_compute(&main).await?;
        let creations = (0..self.count_branches(index))
            .map(|number| measure_time(fleet.create_branch(&name, format!("branch-{number}"))));
        let branches = try_join_all(creations).await?;
        Ok(Some((
            tenant_time,
            branches.into_iter().map(|(_, time)| time).collect(),
        )))
    }

    /// Wakes a random branch of tenant `index`, checks its rows and suspends it again. Returns the
    /// time from the connection attempt to the result.
    pub(super) async fn check_tenant(&self, fleet: &Fleet, index: u32) -> anyhow::Result<Duration> {
        let name = match rand::random_range(0..=self.count_branches(index)).checked_sub(1) {
            Some(number) => format!("branch-{number}"),
            None => api::DEFAULT_BRANCH.to_owned(),
        };
        let branch = fleet.get_branch(&self.format_name(index), &name).await?;
        let read = async {
            let client = crate::connect_client(&branch.url).await?;
            Ok(client
                .query_typed("SELECT body FROM notes ORDER BY id", &[])
                .await?)
        };
        let (rows, duration) = measure_time(read).await?;
        let rows: Vec<String> = rows.iter().map(|row| row.get(0)).collect();
        ensure!(
            rows == generate_rows(&branch.tenant),
            "{}/{name} has wrong rows",
            branch.tenant
        );
        fleet.suspend_compute(&branch).await?;
        Ok(duration)
    }
}
