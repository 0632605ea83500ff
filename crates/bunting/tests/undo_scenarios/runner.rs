//! Runs the cases of one file on one cluster, each on its own branch.

use crate::parser::{Action, Case, ScenarioFile};
use futures::{FutureExt, StreamExt};
use serde_json::Value;
use std::panic::AssertUnwindSafe;
use test_cluster::undo::{
    assert_dumps_equal, dump_branch, run_target_commits, run_transactions, run_undo,
};
use test_cluster::{Branch, CommandFailure, TestCluster, query_i64, query_rows, wait_until};

const CONCURRENT_CASE_COUNT: usize = 4;

struct CaseRunner<'a> {
    cluster: &'a TestCluster,
    main: &'a Branch,
    branch: Branch,
    mistakes: Vec<Vec<String>>,
    /// That of the last `undo` step.
    result: Value,
    twin: Option<Branch>,
    /// The SQL of the `commit` steps that `twin` has not run yet.
    kept_commits: Vec<String>,
}

impl CaseRunner<'_> {
    async fn request_undo(&self, arguments: &str, flags: &str) -> Result<Value, CommandFailure> {
        // The SQL of a `--set` or a `--where` may have spaces.
        let arguments = arguments
            .replace(" --set ", "\n--set=")
            .replace(" --where ", "\n--where=");
        let mut parts = arguments.lines();
        let mut words = parts.next().unwrap().split(' ');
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
            if last.is_empty() {
                undo.push("--until=now".to_owned());
            } else {
                undo.extend_from_slice(&get_target_commit(last)[6..]);
            }
        }
        undo.extend(parts.map(str::to_owned));
        let flags = Vec::from_iter(words.chain(flags.split(' ')));
        run_undo(self.cluster, &undo, &flags).await
    }

    async fn compare_twin(&mut self) {
        let name = &self.branch.name;
        let twin = match self.twin.take() {
            Some(twin) => twin,
            None => {
                self.cluster
                    .create_branch(self.main, &format!("{name}-twin"))
                    .await
            }
        };
        let twin = self.twin.insert(twin);
        for sql in self.kept_commits.drain(..) {
            run_transactions(twin, &sql).await;
        }
        let (actual, expected) = tokio::join!(dump_branch(&self.branch), dump_branch(twin));
        assert_dumps_equal(&actual, &expected, name);
    }

    async fn run_action(&mut self, action: &Action) {
        let (branch, name) = (&self.branch, &self.branch.name);
        match action {
            Action::Commit(sql) => {
                run_transactions(branch, sql).await;
                self.kept_commits.push(sql.clone());
            }
            Action::TargetCommit(sql) => self.mistakes.push(run_target_commits(branch, sql).await),
            Action::Undo(arguments) => {
                self.result = self.request_undo(arguments, "--apply").await.expect(name);
            }
            Action::RunScript(arguments) => {
                let script = self.request_undo(arguments, "--sql").await.expect(name);
                let client = branch.connect_client().await;
                query_rows(&client, script["sql"].as_str().unwrap()).await;
            }
            Action::Result { pointer, expected } => {
                let expected: Value = serde_json::from_str(expected).expect(name);
                assert_eq!(
                    self.result.pointer(pointer),
                    Some(&expected),
                    "{name}: {}",
                    self.result
                );
            }
            Action::UndoDuring { arguments, sql } => {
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
            Action::Refuse {
                arguments,
                code,
                message,
            } => {
                let default_database = Branch {
                    url: format_database_url(branch, "app"),
                    ..branch.clone()
                };
                let expected = dump_branch(&default_database).await;
                let undo = self.request_undo(arguments, "--apply --skip-conflicts");
                let failure = undo.await.expect_err(name);
                assert_eq!(failure.get_code(), code, "{name}: {failure:?}");
                let exit_code = if code == "invalid_value" { 2 } else { 1 };
                assert_eq!(failure.exit_code, Some(exit_code), "{name}");
                let actual = failure.get_message();
                assert!(actual.contains(message), "{name}: {actual}");
                assert!(code != "irreversible" || actual.contains("bunting restore"));
                assert_dumps_equal(&dump_branch(&default_database).await, &expected, name);
            }
            Action::RefuseScript {
                arguments,
                sql,
                message,
            } => {
                let script = self.request_undo(arguments, "--sql").await.expect(name);
                run_transactions(branch, sql).await;
                let client = branch.connect_client().await;
                let result = client.batch_execute(script["sql"].as_str().unwrap()).await;
                assert!(
                    format!("{result:?}").contains(message),
                    "{name}: {result:?}"
                );
            }
            Action::Query {
                sql: query,
                expected,
            } => {
                let rows = query_rows(&branch.connect_client().await, query).await;
                let mut rows = Vec::from_iter(rows.iter().map(|row| row.join("|")));
                rows.sort();
                assert_eq!(rows.join(" "), *expected, "{name}: {query}");
            }
            Action::SkipXids(xid_count) => self.cluster.skip_xids(branch, *xid_count).await,
            Action::SetNextOid(oid) => self.cluster.set_next_oid(branch, *oid).await,
            Action::ReuseXid { query, sql } => {
                let xid = query_i64(&branch.connect_client().await, query).await;
                self.cluster.commit_with_xid(branch, xid as u32, sql).await;
            }
            Action::CompareTwin => self.compare_twin().await,
            Action::Connect(database) => self.branch.url = format_database_url(branch, database),
        }
    }
}

fn format_database_url(branch: &Branch, database: &str) -> String {
    let (server, path) = branch.url.rsplit_once('/').unwrap();
    let parameters = path.find('?').map_or("", |index| &path[index..]);
    format!("{server}/{database}{parameters}")
}

/// Returns a description of the failure, if any.
async fn run_case(cluster: &TestCluster, main: &Branch, case: &Case) -> Option<String> {
    let mut runner = CaseRunner {
        cluster,
        main,
        branch: cluster.create_branch(main, &case.name).await,
        mistakes: Vec::new(),
        result: Value::Null,
        twin: None,
        kept_commits: Vec::new(),
    };
    let mut step_index = 0;
    let run_steps = async {
        for (index, step) in case.steps.iter().enumerate() {
            step_index = index;
            runner.run_action(&step.action).await;
        }
    };
    let result = AssertUnwindSafe(run_steps).catch_unwind().await;
    for branch in runner.twin.iter().chain([&runner.branch]) {
        cluster.suspend_compute(branch).await;
    }
    let message = match (result, &case.known_issue) {
        (Ok(()), None) => return None,
        (Ok(()), Some(_)) => "passes, so remove its known-issue line".to_owned(),
        (Err(panic), symptom) => {
            let message = panic.downcast_ref::<String>().cloned().unwrap_or_default();
            let has_symptom = symptom.as_ref().is_some_and(|it| message.contains(it));
            if has_symptom && step_index + 1 == case.steps.len() {
                return None;
            }
            message
        }
    };
    let location = &case.steps[step_index].location;
    Some(format!("{location}: case {}: {message}", case.name))
}

/// Panics if a case fails.
pub async fn run_file(file: &ScenarioFile) {
    let mut builder = TestCluster::builder();
    if let Some(version) = file.postgres_version {
        builder = builder.with_postgres_versions(&[version]);
    }
    for (name, value) in &file.environment {
        builder = builder.with_environment(name, value);
    }
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.make_unlogged_ephemeral(&main).await;
    if file.advances_counters() {
        cluster.install_counter_functions(&main).await;
        cluster.set_next_oid(&main, u32::MAX - 1_000_000).await;
        let mut steps = file.cases.iter().flat_map(|case| &case.steps);
        if !steps.any(|step| format!("{:?}", step.action).contains("CREATE DATABASE")) {
            cluster.drop_templates(&main).await;
        }
        // Each case then freezes only its own rows.
        cluster.skip_xids(&main, 1).await;
    }
    if let Some(name) = &file.schema_file_name {
        let sql = std::fs::read_to_string(format!("{}/schemas/{name}", crate::DIRECTORY));
        query_rows(&main.connect_client().await, &sql.expect(name)).await;
    }
    let results = futures::stream::iter(&file.cases).map(|case| run_case(&cluster, &main, case));
    let results: Vec<_> = results
        .buffer_unordered(CONCURRENT_CASE_COUNT)
        .collect()
        .await;
    let failures = Vec::from_iter(results.into_iter().flatten());
    assert!(
        failures.is_empty(),
        "failed cases:\n{}",
        failures.join("\n")
    );
}
