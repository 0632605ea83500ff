//! Finds the columns whose old values may be no values now.
//!
//! An `ALTER TYPE` that rewrites the table may have had any `USING` expression, even for the same type. One that does
//! not rewrite it changes no value.

use crate::expressions::Expression;
use crate::older_versions::find_recurring_versions;
use pg_session::Session;
use std::collections::{BTreeMap, HashSet};
use types::Lsn;
use undo_facts::column_history::read_table_log;
use undo_facts::rewrites::list_rewritten_columns;
use undo_facts::sessions::{Snapshots, open_session};
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::changes::Identity;
use undo_plan::column_history::TableLog;
use undo_plan::references::FIRST_USER_OID;
use undo_plan::target::Target;

pub(crate) enum Conversion {
    /// The log proves that the values went through this cast.
    Cast(Expression),
    /// The old and the new versions of the step have different types.
    WithinStep,
    Unknown,
}

/// Whether an expression reads `old` as `text`, although a function may have been the cast from its type.
async fn may_bypass_cast(
    session: &Session,
    snapshots: &dyn Snapshots,
    log: &TableLog,
    old: &Column,
) -> Result<bool> {
    let query = "SELECT EXISTS (SELECT FROM pg_type WHERE oid = $1)";
    if old.type_oid < FIRST_USER_OID
        || old.type_parts.is_empty() && session.query_values(query, &[&old.type_oid]).await?[0]
    {
        return Ok(false);
    }
    let before = open_session(snapshots, log.cuts.start.lsn).await?;
    let query = "SELECT EXISTS (SELECT FROM pg_cast WHERE castsource = $1 AND castfunc <> 0)";
    Ok(
        log.may_change_cast("CREATE CAST")
            || before.query_values(query, &[&old.type_oid]).await?[0],
    )
}

/// Returns the cast from `old` to `column`, which is the same column, if `log` proves that nothing else converted it.
async fn find_cast(
    session: &Session,
    snapshots: &dyn Snapshots,
    log: &TableLog,
    old: &Column,
    column: &Column,
) -> Result<Option<Expression>> {
    let is_known =
        log.is_recorded_since(Lsn::ZERO) && !may_bypass_cast(session, snapshots, log, old).await?;
    // A conversion without a rewrite may lack provenance, so the casts must end at the current type.
    let casts = log.find_casts(column.number, old.type_oid).filter(|casts| {
        let last = casts
            .steps
            .last()
            .map(|it| (it.target.oid, it.target.modifier));
        is_known && last == Some((column.type_oid, column.type_modifier))
    });
    match casts {
        Some(casts) => Expression::from_casts(session, &old.quoted_name, casts).await,
        None => Ok(None),
    }
}

/// Returns the conversions since the batch `index`, by current column number. With `selects_kind`, the undo does not
/// reverse one within that step either.
pub(crate) async fn list_converted_columns(
    session: &Session,
    snapshots: &dyn Snapshots,
    target: &Target<'_>,
    index: usize,
    selects_kind: bool,
) -> Result<BTreeMap<i16, Conversion>> {
    let mut conversions = BTreeMap::new();
    let Some(history) = target.history else {
        return Ok(conversions);
    };
    let (step, filenode) = (&history.steps[index], target.table.filenode);
    let (mut start, mut file) = (step.cuts.end, step.files[1]);
    if selects_kind && step.files[0].is_some() {
        (start, file) = (step.cuts.start, step.files[0]);
    }
    let replaced_file = file.filter(|file| file.file_number != filenode);
    let mut recurring_versions = HashSet::new();
    if replaced_file.is_some() {
        let versions = Vec::from_iter(
            target.batches[index]
                .columns
                .iter()
                .map(|it| &it.definition.version),
        );
        recurring_versions = find_recurring_versions(session, snapshots, &versions, start).await?;
    }
    // Each has its source, and whether it has certainly been converted.
    let mut altered = Vec::new();
    for column in target.columns.iter().map(|it| &it.definition) {
        let Some(source) = target
            .find_source(index, column)
            .map(|it| &target.batches[index].columns[it])
        else {
            continue;
        };
        if step.has_only_refills && matches!(source.identity, Identity::Number(_)) {
            continue;
        }
        let old = &source.definition;
        let has_other_type =
            (old.type_oid, old.type_modifier) != (column.type_oid, column.type_modifier);
        let is_converted = !source.has_same_text(column)
            || source.identity == Identity::Number(column.number)
                && has_other_type
                && replaced_file.is_some();
        let may_be_altered =
            old.version != column.version || recurring_versions.contains(&old.version);
        if is_converted || may_be_altered && !step.has_only_refills {
            altered.push((source, column, is_converted));
        }
    }
    let Some(file) = replaced_file.filter(|_| !altered.is_empty()) else {
        let converted = altered.iter().filter(|it| it.2);
        return Ok(converted
            .map(|it| (it.1.number, Conversion::Unknown))
            .collect());
    };
    let log = read_table_log(snapshots, history.oid, (start, file), filenode).await?;
    let mut rewritten = Vec::new();
    for rewrite in &log.rewrites {
        let is_within_step = rewrite.commit.after <= step.cuts.end.lsn;
        let numbers = list_rewritten_columns(rewrite, snapshots).await?;
        rewritten.extend(numbers.into_iter().map(|number| (number, is_within_step)));
    }
    for (source, column, is_converted) in altered {
        let (old, is_same_table) = (&source.definition, history.oid == target.table.oid);
        let is_own = |number: i16| number == old.number || is_same_table && number == column.number;
        let own = Vec::from_iter(rewritten.iter().filter(|it| is_own(it.0)));
        if !is_converted && own.is_empty() && log.is_complete {
            continue;
        }
        let mut conversion = Conversion::Unknown;
        if own.iter().any(|it| it.1) {
            conversion = Conversion::WithinStep;
        } else if is_same_table
            && old.number == column.number
            && let Some(cast) = find_cast(session, snapshots, &log, old, column).await?
        {
            conversion = Conversion::Cast(cast);
        }
        conversions.insert(column.number, conversion);
    }
    Ok(conversions)
}
