//! One generated case: a mistake, its undo, and the comparison with the oracle and the twin.

use std::cell::RefCell;
use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::Value;
use test_cluster::{Branch, TestCluster, get_current_time, query_rows, wait_until};

use super::oracle::{Verdict, compute_verdict, separate_overwritten_changes};
use super::record::{Record, RowId, Snapshot};
use super::report::check_report;
use super::schema::{MARKER_TABLE, Schema};
use super::statements::StatementGenerator;
use super::twin::replay_changes;
use super::workload::Workload;
use crate::{list_fields, run_for_text};

#[derive(Debug)]
struct Options {
    /// Other commits lie between those of the mistake, so `--commit` names them.
    is_interleaved: bool,
    merges_columns: bool,
    uses_script: bool,
    has_concurrent_writer: bool,
}

struct UndoCommand<'a> {
    cluster: &'a TestCluster,
    branch: &'a Branch,
    arguments: Vec<String>,
}

impl UndoCommand<'_> {
    fn list_arguments<'a>(&'a self, options: &[&'a str]) -> Vec<&'a str> {
        let arguments = Vec::from_iter(self.arguments.iter().map(String::as_str));
        [&["undo", &self.branch.tenant], &arguments[..], options].concat()
    }

    /// Returns the JSON result. The only failure that it accepts is a conflict.
    async fn run_undo(&self, options: &[&str]) -> Value {
        let mut command = self.cluster.build_command();
        command.arg("--json").args(self.list_arguments(options));
        let output = command.output().await.unwrap();
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        let expected_code = i32::from(result["error"]["code"] == "conflict");
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "{options:?}: {result}"
        );
        result
    }

    /// Returns `None` after a conflict, and else the JSON result, which is null for a script.
    async fn apply_undo(&self, script: Option<&str>) -> Option<Value> {
        let Some(script) = script else {
            let result = self.run_undo(&["--apply"]).await;
            assert_eq!(
                result["is_applied"] == true,
                result["error"].is_null(),
                "{result}"
            );
            return result["error"].is_null().then_some(result);
        };
        let Err(error) = self
            .branch
            .connect_client()
            .await
            .batch_execute(script)
            .await
        else {
            return Some(Value::Null);
        };
        let error = error.as_db_error().unwrap();
        let is_conflict =
            error.code().code().starts_with("23") || error.message().contains("conflict");
        assert!(is_conflict, "the script failed: {error:?}");
        None
    }
}

async fn list_commit_arguments(cluster: &TestCluster, tenant: &str) -> Vec<String> {
    let arguments = ["history", tenant, "--all-commits", "--table", MARKER_TABLE];
    let lsns = list_fields(&cluster.run_command(&arguments).await["events"], "lsn");
    lsns.iter().map(|lsn| format!("--commit={lsn}")).collect()
}

/// Where the oracle permits both outcomes, a row counts as skipped if it is unchanged in `actual`.
fn list_skipped_rows(verdict: &Verdict, record: &Record, actual: &Snapshot) -> BTreeSet<RowId> {
    let mut rows = verdict.permitted_skips.clone();
    rows.retain(|id| {
        verdict.required_skips.contains(id)
            || verdict.reversals.contains_key(id)
                && actual.rows.get(id) == record.current.rows.get(id)
    });
    rows
}

/// Returns named counts of what the case covered.
pub async fn check_case(
    cluster: &TestCluster,
    main: &Branch,
    seed: u64,
    has_rewrites: bool,
    transcript: &RefCell<String>,
) -> Vec<(&'static str, usize)> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut options = Options {
        is_interleaved: random.random_bool(0.5),
        merges_columns: random.random_bool(0.35),
        uses_script: random.random_bool(0.3),
        has_concurrent_writer: random.random_bool(0.35),
    };
    // A period with a rewrite and a move to another partition cannot skip a conflict.
    let may_be_refused = has_rewrites && !options.is_interleaved;
    options.has_concurrent_writer &= !may_be_refused;
    *transcript.borrow_mut() += &format!("-- {options:?}\n");
    let schema = &Schema::generate(&mut random);
    let generator = StatementGenerator { schema, random };
    let mut workload = Workload::create_tables(main, generator, transcript).await;
    workload.has_rewrites = has_rewrites;
    let twin = cluster.create_branch(main, "twin").await;
    let reader = main.connect_client().await;
    let read_snapshot = async || Snapshot::read_tables(&reader, schema).await;

    let (commit_count, mut arguments) = workload.commit_history(options.is_interleaved).await;
    if options.is_interleaved {
        arguments = list_commit_arguments(cluster, &main.tenant).await;
        assert_eq!(arguments.len(), commit_count, "commits in the history");
    }
    if options.merges_columns {
        arguments.push("--merge-columns".to_owned());
    }
    let mut command = UndoCommand {
        cluster,
        branch: main,
        arguments,
    };

    separate_overwritten_changes(schema, &mut workload.record, options.merges_columns);
    let verdict = compute_verdict(schema, &workload.record, options.merges_columns);
    let mode: &[&str] = if verdict.required_skips.is_empty() {
        &[]
    } else {
        &["--apply"]
    };
    let result = command.run_undo(mode).await;
    assert_eq!(result["is_applied"], false, "{mode:?}: {result}");
    assert_eq!(
        result["error"].is_null(),
        result["conflict_count"] == 0,
        "{result}"
    );
    check_report(schema, &workload.record, &verdict, &result);
    let skips_conflicts = result["conflict_count"] != 0;
    if skips_conflicts {
        command.arguments.push("--skip-conflicts".to_owned());
    }
    if may_be_refused && let Err(failure) = cluster.try_run(&command.list_arguments(&[])).await {
        assert!(
            skips_conflicts && failure.get_message().contains("rows moved"),
            "{failure:?}"
        );
        return vec![("refusals", 1)];
    }
    let mut script = None;
    if options.uses_script {
        script = Some(run_for_text(cluster, &command.list_arguments(&["--sql"])).await);
        workload.record.has_printed_script = true;
    }
    assert!(
        read_snapshot().await == workload.record.current,
        "an undo that was not applied wrote rows"
    );

    let undo_start = get_current_time();
    let mut lock_wait_count = 0;
    let mut apply = Box::pin(command.apply_undo(script.as_deref()));
    let mut result = if options.has_concurrent_writer {
        workload.begin_concurrent_transaction().await;
        let wait = wait_until("the undo ends or waits", async || {
            workload.is_blocking_session().await
        });
        let early_result = tokio::select! {
            result = &mut apply => Some(result),
            () = wait => None,
        };
        workload.commit_concurrent_transaction().await;
        lock_wait_count += usize::from(early_result.is_none());
        match early_result {
            Some(result) => result,
            None => apply.await,
        }
    } else {
        apply.await
    };

    let record = &workload.record;
    if result.is_none() && options.uses_script && lock_wait_count > 0 {
        // A script cannot start again after a concurrent insert of a unique value, so its user does.
        assert!(
            read_snapshot().await == record.current,
            "a failed script wrote rows"
        );
        result = command.apply_undo(script.as_deref()).await;
    }
    let verdict = compute_verdict(schema, record, options.merges_columns);
    let actual = read_snapshot().await;
    let Some(result) = result else {
        assert!(
            !skips_conflicts,
            "a conflict ended an undo with --skip-conflicts"
        );
        assert!(!verdict.permitted_skips.is_empty(), "false conflict");
        assert!(actual == record.current, "a failed undo wrote rows");
        return vec![("lock waits", lock_wait_count)];
    };
    let skipped_rows = list_skipped_rows(&verdict, record, &actual);
    assert!(
        skips_conflicts || skipped_rows.is_empty(),
        "missed conflicts: {skipped_rows:?}"
    );
    let twin = twin.connect_client().await;
    replay_changes(&twin, schema, record, &skipped_rows).await;
    let expected = Snapshot::read_tables(&twin, schema).await;
    actual.assert_equal_rows(
        &expected,
        &format!("the branch differs from its twin after {result}"),
    );
    record.assert_own_parents(schema, &actual);
    // PostgreSQL validates the rows, independently of the oracle.
    query_rows(&twin, &schema.format_add_constraints()).await;
    if !result.is_null() {
        check_report(schema, record, &verdict, &result);
    }

    let has_one_outcome = verdict.required_skips == verdict.permitted_skips;
    if has_one_outcome {
        let repetition = command.apply_undo(script.as_deref()).await;
        assert!(repetition.is_some(), "the repetition has a conflict");
        read_snapshot()
            .await
            .assert_equal_rows(&actual, "the repetition changed rows");
    }
    let reversed_rows = Vec::from_iter(
        verdict
            .reversals
            .keys()
            .filter(|id| !skipped_rows.contains(id)),
    );
    let undoes_undo = !options.has_concurrent_writer;
    if undoes_undo {
        let reversal = UndoCommand {
            arguments: vec![format!("--since={undo_start}"), "--until=now".to_owned()],
            ..command
        };
        let result = reversal.run_undo(&["--apply"]).await;
        assert_eq!(result["is_applied"], true, "undo of the undo: {result}");
        read_snapshot()
            .await
            .assert_equal_rows(&record.current, "after the undo of the undo");
    }

    let is_merged = |id: &RowId| {
        record.changes[id]
            .last()
            .is_some_and(|change| !change.is_target)
    };
    vec![
        ("reversed rows", reversed_rows.len()),
        (
            "merged rows",
            reversed_rows.iter().filter(|id| is_merged(id)).count(),
        ),
        ("rows written again", verdict.written_again.len()),
        (
            "rows skipped for a constraint",
            skipped_rows.len() - verdict.written_again.len(),
        ),
        ("cases without a conflict", usize::from(!skips_conflicts)),
        (
            "cases with one correct outcome",
            usize::from(has_one_outcome),
        ),
        ("lock waits", lock_wait_count),
        ("scripts", usize::from(options.uses_script)),
        ("undos of an undo", usize::from(undoes_undo)),
    ]
}
