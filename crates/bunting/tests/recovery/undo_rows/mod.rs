//! The row changes that `bunting undo` reverses, and those that it keeps.

mod concurrency;
mod conflicts;
mod schemas;
mod selection;
mod sessions;
mod version_18;

use crate::{run_for_text, run_sql};
use futures::StreamExt;
use serde_json::Value;
use test_cluster::{Branch, TestCluster, get_current_time, query_rows};

#[derive(Clone, Copy, Default)]
struct Case {
    /// Also the name of its tenant.
    name: &'static str,
    setup: &'static str,
    mistake: &'static str,
    /// Runs after the mistake, and is not undone. `;;` separates its transactions.
    later: &'static str,
    arguments: &'static [&'static str],
    query: &'static str,
    /// The rows of `query` after the undo, or `None` for those before the mistake.
    expected: Option<&'static str>,
    /// As `summarize_result` returns it.
    expected_result: &'static str,
}

/// Returns the rows in sorted order, separated by spaces.
async fn read_state(branch: &Branch, query: &str) -> String {
    let rows = query_rows(&branch.wait_for_connection().await, query).await;
    let mut rows: Vec<String> = rows.iter().map(|row| row.join("|")).collect();
    rows.sort();
    rows.join(" ")
}

/// Lists each table as `name+inserted~updated-deleted`, and then the other nonzero counts.
fn summarize_result(result: &Value) -> String {
    let mut parts = Vec::new();
    for (field, prefix) in [("tables", ""), ("left_out", "left_out:")] {
        for counts in result[field].as_array().unwrap() {
            let name = counts["table"].as_str().unwrap().split_once('.').unwrap().1;
            let [inserted, updated, deleted] =
                ["inserted", "updated", "deleted"].map(|it| &counts[it]);
            parts.push(format!("{prefix}{name}+{inserted}~{updated}-{deleted}"));
        }
    }
    for field in [
        "conflict_count",
        "dependent_row_count",
        "already_reversed_row_count",
    ] {
        if result[field] != 0 {
            parts.push(format!("{field}={}", result[field]));
        }
    }
    parts.join(" ")
}

/// The arguments of an undo of the commits that one script made.
struct TargetCommit(Vec<String>);

impl TargetCommit {
    async fn commit(branch: &Branch, sql: &str) -> Self {
        let since = get_current_time();
        run_sql(branch, sql).await;
        let period = [
            format!("--since={since}"),
            format!("--until={}", get_current_time()),
        ];
        Self([["undo".to_owned(), branch.tenant.clone()], period].concat())
    }

    fn list_arguments<'a>(&'a self, options: &[&'a str]) -> Vec<&'a str> {
        self.0
            .iter()
            .map(String::as_str)
            .chain(options.iter().copied())
            .collect()
    }

    async fn apply_undo(&self, cluster: &TestCluster, options: &[&str]) -> String {
        let options = [options, &["--apply"]].concat();
        let result = cluster.run_command(&self.list_arguments(&options)).await;
        assert_eq!(result["is_applied"], true);
        summarize_result(&result)
    }
}

/// Checks that a conflict changes nothing, that `--apply` and the script of `--sql` both give the
/// expected rows, and that a repetition of either changes nothing.
async fn check_undo(
    cluster: &TestCluster,
    main: &Branch,
    mistake: &TargetCommit,
    case: &Case,
    expected: &str,
) {
    let Case { name, query, .. } = *case;
    let mut options = case.arguments.to_vec();
    if case.expected_result.contains("conflict_count") {
        let state = read_state(main, query).await;
        let strict_options = [case.arguments, &["--apply"]].concat();
        let failure = cluster
            .expect_failure(&mistake.list_arguments(&strict_options))
            .await;
        assert_eq!(
            (failure.exit_code, failure.get_code()),
            (Some(1), "conflict"),
            "{name}: {failure:?}"
        );
        assert_eq!(read_state(main, query).await, state, "{name}");
        options.push("--skip-conflicts");
    }
    let script_options = [&options[..], &["--sql"]].concat();
    let script = run_for_text(cluster, &mistake.list_arguments(&script_options)).await;
    let copy = cluster.create_branch(main, "copy").await;
    assert_eq!(
        mistake.apply_undo(cluster, &options).await,
        case.expected_result,
        "{name}"
    );
    assert_eq!(read_state(main, query).await, expected, "{name}");
    // A script that recreates a column fails if the column exists.
    let run_count = if case.mistake.contains("DROP") { 1 } else { 2 };
    for branch in &[&copy, main][..run_count] {
        let result = branch
            .wait_for_connection()
            .await
            .batch_execute(&script)
            .await;
        result.unwrap_or_else(|error| panic!("{name}: {error:?}\n{script}"));
        assert_eq!(
            read_state(branch, query).await,
            expected,
            "{name}: script on {branch:?}"
        );
        cluster.suspend_compute(branch).await;
    }
}

async fn check_cases(cases: &[Case]) {
    check_cases_on(&TestCluster::start().await, cases).await;
}

async fn check_cases_on(cluster: &TestCluster, cases: &[Case]) {
    let check_case = async |case: &Case| {
        let main = cluster.create_tenant(case.name).await;
        run_sql(&main, case.setup).await;
        let expected = match case.expected {
            Some(expected) => expected.to_owned(),
            None => read_state(&main, case.query).await,
        };
        assert_ne!(expected, "", "{}", case.name);
        let mistake = TargetCommit::commit(&main, case.mistake).await;
        for statement in case.later.split(";;") {
            run_sql(&main, statement).await;
        }
        check_undo(cluster, &main, &mistake, case, &expected).await;
    };
    futures::stream::iter(cases)
        .for_each_concurrent(4, check_case)
        .await;
}
