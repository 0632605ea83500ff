//! Reads what lies between the named commits, which decides their steps.

use crate::lineage::CommitPages;
use crate::sessions::{Snapshots, open_session};
use pg_session::Session;
use std::collections::HashMap;
use types::RelationId;
use types::changes::Commit;
use types::history::WriteCounts;
use undo_plan::Result;
use undo_plan::ledger::LEDGER;
use undo_plan::options::Options;
use undo_plan::rewrites::list_statements;
use undo_plan::steps::{Groups, Step, separate_inserts};

/// Returns the files of the relations `oids`, and of those that satisfy `condition`.
async fn list_files(session: &Session, condition: &str, oids: &[u32]) -> Result<Vec<RelationId>> {
    let query = format!(
        "SELECT ARRAY[d.oid, relfilenode] FROM pg_catalog.pg_class c, pg_catalog.pg_database d
         WHERE datname = pg_catalog.current_database() AND (c.oid = ANY ($1) OR {condition})"
    );
    let files: Vec<Vec<u32>> = session.query_values(&query, &[&oids]).await?;
    let build_file = |file: &Vec<u32>| RelationId {
        database: file[0],
        file_number: file[1],
    };
    Ok(files.iter().map(build_file).collect())
}

pub(crate) async fn find_ledger_file(session: &Session) -> Result<RelationId> {
    Ok(list_files(session, &format!("c.oid = '{LEDGER}'::regclass"), &[]).await?[0])
}

/// `commits` are in log order, and `now` is the session of the undo's transaction. `omitted_files` are those of `Step`.
pub async fn list_steps(
    snapshots: &dyn Snapshots,
    now: &Session,
    commits: Vec<Commit>,
    omitted_files: HashMap<u32, WriteCounts>,
    options: &Options,
) -> Result<Vec<Step>> {
    let ledger_file = find_ledger_file(now).await?;
    let steps = if omitted_files.is_empty() {
        join_groups(snapshots, commits, ledger_file, options).await?
    } else {
        Vec::from_iter(Step::from_period(commits, omitted_files))
    };
    if options.separates_inserts() {
        return separate_inserts(steps, ledger_file);
    }
    Ok(steps)
}

async fn join_groups(
    snapshots: &dyn Snapshots,
    commits: Vec<Commit>,
    ledger_file: RelationId,
    options: &Options,
) -> Result<Vec<Step>> {
    let mut groups = Groups::new(commits, ledger_file, !options.includes_cascades);
    // An earlier release cannot read the ledger's entries of joined groups.
    if options.packs_ledger {
        groups.keep_separate();
    }
    if let Some(cuts) = groups.get_searched_cuts() {
        let mut files = groups.list_searched_files();
        if groups.joins_definitions {
            let statements = groups.iter_commits().flat_map(list_statements).flatten();
            let oids = Vec::from_iter(statements.flat_map(|it| &it.columns).map(|it| it.table_oid));
            let before = open_session(snapshots, cuts.start.lsn).await?;
            files.extend(list_files(&before, "false", &oids).await?);
        }
        let mut pages = CommitPages::new(snapshots, cuts, files);
        while let Some(commits) = pages.read_page().await? {
            commits.iter().for_each(|commit| groups.add_commit(commit));
        }
    }
    groups.into_steps()
}
