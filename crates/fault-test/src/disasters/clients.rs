//! The clients that run until a disaster, and their record.
//!
//! One client writes each tenant, so a branch's history is a list, and its content a prefix of that list.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use serde_json::Value;
use tokio_postgres::{Client, NoTls};

use crate::record::{Time, get_time};
use crate::service::Service;

pub const STEADY_TENANTS: [&str; 2] = ["steady", "split"];
const SHORT_RUN_COMMIT_COUNT: usize = 5;
const COMMIT_INTERVAL: Duration = Duration::from_millis(2);
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS commits (number bigint PRIMARY KEY, id bigint);
    CREATE TABLE IF NOT EXISTS slots (key bigint PRIMARY KEY, id bigint, payload text);
    CREATE OR REPLACE FUNCTION compute_payload(id bigint) RETURNS text IMMUTABLE
        RETURN (SELECT string_agg(md5(id || ':' || part), '') FROM generate_series(1, 200) part);";
const CONTENT_QUERY: &str = "
    SELECT ARRAY(SELECT id FROM commits ORDER BY number), NOT EXISTS (
        SELECT FROM slots FULL JOIN (SELECT DISTINCT ON (id % 200) id % 200 AS key, id
            FROM commits ORDER BY id % 200, number DESC) latest USING (key)
        WHERE (slots.id, payload) IS DISTINCT FROM (latest.id, compute_payload(latest.id)))";

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub sent_at: Time,
    pub acknowledged_at: Option<Time>,
}

impl Request {
    fn begin_now() -> Self {
        Self {
            sent_at: get_time(),
            acknowledged_at: None,
        }
    }

    pub fn is_acknowledged_by(self, time: Time) -> bool {
        self.acknowledged_at.is_some_and(|at| at <= time)
    }
}

#[derive(Clone, Debug)]
pub struct BranchHistory {
    pub url: Option<String>,
    pub creation: Request,
    /// The deletion, or the promotion that takes its name away.
    pub removal: Option<Request>,
    /// By ID, in the order of the log.
    pub commits: Vec<(i64, Request)>,
}

/// A tenant's name and a branch's.
pub type BranchName = (String, String);

pub struct Clients {
    pub service: Service,
    pub histories: Mutex<BTreeMap<BranchName, BranchHistory>>,
}

pub async fn connect_client(url: &str) -> anyhow::Result<Client> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Returns the IDs of the commits at `url`, once the rest of the content agrees with them.
pub async fn read_commits(url: &str) -> anyhow::Result<Vec<i64>> {
    let client = connect_client(url).await?;
    client.batch_execute(SCHEMA).await?;
    let row = client.query_one(CONTENT_QUERY, &[]).await?;
    anyhow::ensure!(row.get::<_, bool>(1), "`slots` contradicts `commits`");
    Ok(row.get(0))
}

pub fn get_url(branch: &Value) -> anyhow::Result<String> {
    Ok(branch["url"].as_str().context("no URL")?.to_owned())
}

fn build_name(tenant: &str, branch: &str) -> BranchName {
    (tenant.to_owned(), branch.to_owned())
}

impl Clients {
    fn change_history<T>(
        &self,
        name: &BranchName,
        change: impl FnOnce(&mut BranchHistory) -> T,
    ) -> T {
        let mut histories = self.histories.lock();
        change(histories.get_mut(name).expect("the branch must be created"))
    }

    /// Creates the tenant for `main`, and otherwise a branch of `main`.
    pub async fn create_branch(&self, tenant: &str, branch: &str) -> anyhow::Result<BranchName> {
        let (name, main) = (build_name(tenant, branch), build_name(tenant, "main"));
        let (arguments, commits) = if name == main {
            (vec!["tenant", "create", tenant], Vec::new())
        } else {
            let commits = self.change_history(&main, |main| main.commits.clone());
            (vec!["branch", "create", tenant, branch], commits)
        };
        let history = BranchHistory {
            url: None,
            creation: Request::begin_now(),
            removal: None,
            commits,
        };
        self.histories.lock().insert(name.clone(), history);
        let url = get_url(&self.service.run_command(&arguments).await?)?;
        self.change_history(&name, |history| {
            history.url = Some(url);
            history.creation.acknowledged_at = Some(get_time());
        });
        Ok(name)
    }

    async fn remove_branch(&self, name: &BranchName, arguments: &[&str]) -> anyhow::Result<Value> {
        let mut removal = Request::begin_now();
        self.change_history(name, |history| history.removal = Some(removal));
        let response = self.service.run_command(arguments).await?;
        removal.acknowledged_at = Some(get_time());
        self.change_history(name, |history| history.removal = Some(removal));
        Ok(response)
    }

    pub async fn write_commits(&self, name: &BranchName, count: usize) -> anyhow::Result<()> {
        let url = self.change_history(name, |history| history.url.clone());
        let client = connect_client(&url.context("no URL")?).await?;
        client.batch_execute(SCHEMA).await?;
        for _ in 0..count {
            let id = i64::from(rand::random::<u32>());
            let index = self.change_history(name, |history| {
                history.commits.push((id, Request::begin_now()));
                history.commits.len() - 1
            });
            let sql = format!(
                "INSERT INTO commits VALUES ({index}, {id});
                 INSERT INTO slots VALUES ({id} % 200, {id}, compute_payload({id}))
                     ON CONFLICT (key) DO UPDATE SET id = excluded.id, payload = excluded.payload"
            );
            client.batch_execute(&sql).await?;
            self.change_history(name, |history| {
                history.commits[index].1.acknowledged_at = Some(get_time());
            });
            tokio::time::sleep(COMMIT_INTERVAL).await;
        }
        Ok(())
    }

    /// Each of these runs until its first failure.
    pub async fn write_steadily(&self, tenant: &str) -> anyhow::Result<()> {
        let main = self.create_branch(tenant, "main").await?;
        self.write_commits(&main, usize::MAX).await
    }

    pub async fn promote_copies(&self) -> anyhow::Result<()> {
        let tenant = "promoted";
        let main = self.create_branch(tenant, "main").await?;
        for number in 1.. {
            self.write_commits(&main, SHORT_RUN_COMMIT_COUNT).await?;
            let copy = self
                .create_branch(tenant, &format!("copy-{number}"))
                .await?;
            self.write_commits(&copy, SHORT_RUN_COMMIT_COUNT).await?;
            // For clients of `main`, the promotion makes the copy's commits.
            let commits = self.change_history(&copy, |history| history.commits.clone());
            let index = self.change_history(&main, |history| {
                let index = history.commits.len();
                let added = commits[index..].iter();
                let added = added.map(|(id, _)| (*id, Request::begin_now()));
                history.commits.extend(added);
                index
            });
            let arguments = ["branch", "promote", tenant, &copy.1];
            let response = self.remove_branch(&copy, &arguments).await?;
            self.change_history(&main, |history| {
                for (_, request) in &mut history.commits[index..] {
                    request.acknowledged_at = Some(get_time());
                }
            });
            let replaced = response["previous"]["branch"].as_str();
            let arguments = ["branch", "delete", tenant, replaced.context("no branch")?];
            self.service.run_command(&arguments).await?;
        }
        Ok(())
    }

    /// Leaves each branch suspended until its log is parked, and then wakes it.
    pub async fn cycle_branches(&self) -> anyhow::Result<()> {
        let tenant = "branched";
        let mut names = vec![self.create_branch(tenant, "main").await?];
        for number in 1.. {
            names.push(
                self.create_branch(tenant, &format!("child-{number}"))
                    .await?,
            );
            for name in &names {
                self.write_commits(name, SHORT_RUN_COMMIT_COUNT).await?;
                let arguments = ["compute", "suspend", tenant, &name.1];
                self.service.run_command(&arguments).await?;
            }
            if names.len() > 3 {
                let name = names.remove(1);
                self.remove_branch(&name, &["branch", "delete", tenant, &name.1])
                    .await?;
            }
        }
        Ok(())
    }

    pub async fn cycle_tenants(&self) -> anyhow::Result<()> {
        let mut previous = None;
        for number in 1.. {
            let name = self
                .create_branch(&format!("short-{number}"), "main")
                .await?;
            self.write_commits(&name, 40 * SHORT_RUN_COMMIT_COUNT)
                .await?;
            if let Some(name) = previous.replace(name) {
                self.remove_branch(&name, &["tenant", "delete", &name.0, "--purge"])
                    .await?;
            }
        }
        Ok(())
    }
}
