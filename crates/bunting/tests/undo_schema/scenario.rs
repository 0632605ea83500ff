//! Runs sequences of commits and undos, each on its own branch.

use crate::definitions::dump_branch;
use crate::{run_target_commits, run_transactions, run_undo};
use futures::{FutureExt, StreamExt};
use serde_json::Value;
use std::panic::AssertUnwindSafe;
use test_cluster::{Branch, CommandFailure, TestCluster, query_i64, query_rows, wait_until};

const CONCURRENT_SCENARIO_COUNT: usize = 4;

/// Each line of SQL is one transaction. The arguments of an undo start with the mistakes that it names:
/// `0` is the period of the first, `0..` that period without `--until`, `0..1` the period up to the end
/// of the second, and `0,1` the commits of both.
pub enum Action {
    Commit(&'static str),
    TargetCommit(&'static str),
    Undo(&'static str),
    /// The arguments, and a transaction that commits once the undo waits for it.
    UndoDuring(&'static str, &'static str),
    /// The arguments of an undo that fails because some rows are conflicts.
    Conflict(&'static str),
    /// The arguments, and the error's code and part of its message. The undo has `--skip-conflicts`.
    Refuse(&'static str, &'static str, &'static str),
    /// The arguments, the commits between `--sql` and its script, and part of the script's error.
    RefuseScript(&'static str, &'static str, &'static str),
    /// A query and its rows in sorted order.
    Expect(&'static str, &'static str),
    UseDatabase(&'static str),
}

/// A name and its actions.
pub type Scenario = (&'static str, &'static [Action]);

struct ScenarioRunner<'a> {
    cluster: &'a TestCluster,
    branch: Branch,
    mistakes: Vec<Vec<String>>,
}

impl ScenarioRunner<'_> {
    async fn request_undo(&self, arguments: &str, flags: &str) -> Result<Value, CommandFailure> {
        let mut words = arguments.split(' ');
        let selection = words.next().unwrap();
        let get_target_commit = |index: &str| &self.mistakes[index.parse::<usize>().unwrap()];
        let mut undo = self.mistakes[0][..4].to_vec();
        if selection.contains(',') {
            for index in selection.split(',') {
                let mut command = vec!["history", "--all-commits"];
                command.extend(get_target_commit(index)[1..].iter().map(String::as_str));
                let history = self.cluster.run_command(&command).await;
                let lsn = history["events"][0]["lsn"].as_str().unwrap();
                undo.push(format!("--commit={lsn}"));
            }
        } else {
            let (first, last) = selection.split_once("..").unwrap_or((selection, selection));
            undo.extend_from_slice(&get_target_commit(first)[4..6]);
            if !last.is_empty() {
                undo.extend_from_slice(&get_target_commit(last)[6..]);
            }
        }
        let flags = Vec::from_iter(words.chain(flags.split(' ')));
        run_undo(self.cluster, &undo, &flags).await
    }

    async fn run_action(&mut self, action: &Action) {
        let (branch, name) = (&self.branch, &self.branch.name);
        match *action {
            Action::Commit(sql) => run_transactions(branch, sql).await,
            Action::TargetCommit(sql) => self.mistakes.push(run_target_commits(branch, sql).await),
            Action::Undo(arguments) => {
                self.request_undo(arguments, "--apply").await.expect(name);
            }
            Action::UndoDuring(arguments, sql) => {
                let writer = branch.connect_client().await;
                query_rows(&writer, &format!("BEGIN; {sql}")).await;
                let commit = async {
                    let query = "SELECT count(*) FROM pg_locks WHERE NOT granted";
                    wait_until("the undo waits", async || {
                        query_i64(&writer, query).await > 0
                    })
                    .await;
                    query_rows(&writer, "COMMIT").await;
                };
                let (result, ()) = tokio::join!(self.request_undo(arguments, "--apply"), commit);
                result.expect(name);
            }
            Action::Conflict(arguments) => {
                let failure = self
                    .request_undo(arguments, "--apply")
                    .await
                    .expect_err(name);
                assert_eq!(failure.get_code(), "conflict", "{name}: {failure:?}");
            }
            Action::Refuse(arguments, code, message) => {
                let default_database = Branch {
                    url: format_database_url(branch, "app"),
                    ..branch.clone()
                };
                let expected = dump_branch(&default_database).await;
                let undo = self.request_undo(arguments, "--apply --skip-conflicts");
                let failure = undo.await.expect_err(name);
                assert_eq!(failure.get_code(), code, "{name}: {failure:?}");
                let actual = failure.get_message();
                assert!(actual.contains(message), "{name}: {actual}");
                assert!(code != "irreversible" || actual.contains("bunting restore"));
                assert_eq!(dump_branch(&default_database).await, expected, "{name}");
            }
            Action::RefuseScript(arguments, sql, message) => {
                let script = self.request_undo(arguments, "--sql").await.expect(name);
                run_transactions(branch, sql).await;
                let client = branch.connect_client().await;
                let result = client.batch_execute(script["sql"].as_str().unwrap()).await;
                assert!(
                    format!("{result:?}").contains(message),
                    "{name}: {result:?}"
                );
            }
            Action::Expect(query, expected) => {
                let rows = query_rows(&branch.connect_client().await, query).await;
                let mut rows = Vec::from_iter(rows.iter().map(|row| row.join("|")));
                rows.sort();
                assert_eq!(rows.join(" "), expected, "{name}: {query}");
            }
            Action::UseDatabase(database) => {
                self.branch.url = format_database_url(branch, database)
            }
        }
    }
}

fn format_database_url(branch: &Branch, database: &str) -> String {
    let (server, path) = branch.url.rsplit_once('/').unwrap();
    let parameters = path.find('?').map_or("", |index| &path[index..]);
    format!("{server}/{database}{parameters}")
}

/// Returns the names of the scenarios that fail.
pub async fn list_failures(cluster: &TestCluster, scenarios: &[Scenario]) -> Vec<&'static str> {
    run_scenarios(cluster, scenarios, None).await
}

/// Panics with `known issue` and the names of those `scenarios` whose last action fails with `symptom` in its message.
/// Any other failure is another panic.
pub async fn check_known_issues(symptom: &str, scenarios: &[Scenario]) {
    let mut failures = run_scenarios(&TestCluster::start().await, scenarios, Some(symptom)).await;
    failures.sort_unstable();
    assert!(failures.is_empty(), "known issue: {failures:?}");
}

async fn run_scenarios(
    cluster: &TestCluster,
    scenarios: &[Scenario],
    symptom: Option<&str>,
) -> Vec<&'static str> {
    let main = cluster.create_tenant("shop").await;
    let run_scenario = async |(name, actions): &Scenario| {
        let mut runner = ScenarioRunner {
            cluster,
            branch: cluster.create_branch(&main, name).await,
            mistakes: Vec::new(),
        };
        let mut started_count = 0;
        let run_actions = async {
            for action in *actions {
                started_count += 1;
                runner.run_action(action).await;
            }
        };
        let result = AssertUnwindSafe(run_actions).catch_unwind().await;
        cluster.suspend_compute(&runner.branch).await;
        if let (Err(panic), Some(symptom)) = (&result, symptom) {
            let has_symptom = panic
                .downcast_ref::<String>()
                .is_some_and(|it| it.contains(symptom));
            assert!(
                started_count == actions.len() && has_symptom,
                "{name} has an unexpected failure"
            );
        }
        result.is_err().then_some(*name)
    };
    let results = futures::stream::iter(scenarios).map(run_scenario);
    let results: Vec<_> = results
        .buffer_unordered(CONCURRENT_SCENARIO_COUNT)
        .collect()
        .await;
    results.into_iter().flatten().collect()
}

pub async fn check_scenarios(scenarios: &[Scenario]) {
    let failures = list_failures(&TestCluster::start().await, scenarios).await;
    assert!(failures.is_empty(), "failed scenarios: {failures:?}");
}
