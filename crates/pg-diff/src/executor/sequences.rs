//! Advances the sequences that would issue a restored value again.

use super::catalog::Sequence;
use super::computed_keys::skip_restored_keys;
use super::recreated_objects::find_new_oid;
use super::target::{Target, TargetColumn};
use super::transaction::Transaction;
use crate::sql::format_literal;
use crate::undo::Snapshots;
use crate::{Result, Session};
use serde::Deserialize;
use std::ops::Range;
use types::names::TRUSTED_STATEMENT_PREFIX;
use types::sequences::SequenceExtrema;
use types::{Lsn, RelationId};

/// In values of a sequence.
pub(super) const COLLISION_DISTANCE_MAX: u32 = 1000;

/// The logged sequences that belong to no column, so that only an application or a routine calls them.
const LIST_UNATTACHED: &str = "
SELECT c.oid::int8 AS oid, seqrelid::regclass AS name, ARRAY[d.oid, relfilenode]::int8[] AS file, seqincrement > 0 AS is_ascending,
  pg_sequence_last_value(seqrelid) AS last_value
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid, pg_database d
WHERE datname = current_database() AND relpersistence = 'p' AND NOT seqcycle AND has_sequence_privilege(seqrelid, 'SELECT')
  AND seqrelid NOT IN (SELECT refobjid FROM pg_depend WHERE classid = 'pg_attrdef'::regclass
    UNION ALL SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype IN ('a', 'i', 'e'))";

impl Sequence {
    /// Orders the states of a sequence by how far it has advanced.
    pub(super) fn get_progress(&self) -> Option<i64> {
        self.last_value
            .map(|value| if self.is_ascending { value } else { !value })
    }

    /// Returns the furthest value from which the sequence went back.
    pub(super) fn get_bound(&self, extrema: SequenceExtrema) -> Option<i64> {
        if self.is_ascending {
            extrema.maximum
        } else {
            extrema.minimum
        }
    }

    /// Returns this state, or a further one from which `extrema` show `logged` going back.
    fn select_furthest(&self, logged: &Self, extrema: SequenceExtrema) -> Self {
        let logged = Self {
            last_value: logged.get_bound(extrema),
            ..logged.clone()
        };
        std::cmp::max_by_key(self.clone(), logged, Self::get_progress)
    }

    /// Returns the statement that advances the sequence `name` to this state, if it was set back since.
    /// A snapshot has the logged value, which is `log_cnt` steps ahead.
    fn format_restoration(&self, name: &str) -> Option<String> {
        let (value, literal) = (self.last_value?, format_literal(name));
        let (file_number, sign) = (
            self.file.file_number,
            if self.is_ascending { 1 } else { -1 },
        );
        Some(format!(
            "{TRUSTED_STATEMENT_PREFIX}SELECT setval({literal}, {value}) FROM {name}, pg_sequence
WHERE seqrelid = {literal}::regclass AND NOT seqcycle AND sign(seqincrement) = {sign} AND {value} BETWEEN seqmin AND seqmax
  AND {sign} * ({value} - last_value::numeric) >= is_called::int
    + CASE WHEN pg_relation_filenode(seqrelid) = {file_number} THEN log_cnt * abs(seqincrement::numeric) ELSE 0 END"
        ))
    }
}

/// Reads the log from the start of transaction `xid` to `lsns.end`. That transaction commits at or after `lsns.start`.
async fn read_extrema_since(
    snapshots: &dyn Snapshots,
    files: Vec<RelationId>,
    xid: u64,
    lsns: Range<Lsn>,
) -> Result<Vec<SequenceExtrema>> {
    if files.is_empty() {
        return Ok(Vec::new());
    }
    let start_lsn = snapshots.find_transaction_start(xid, lsns.start).await?;
    Ok(snapshots
        .read_sequence_extrema(files, start_lsn..lsns.end)
        .await?
        .0)
}

/// Returns the earlier state of each sequence without a column that was set back between the start of
/// transaction `first_xid` and the end of its step. The snapshot `before` the step already shows its `setval`.
pub(crate) async fn list_restarted(
    snapshots: &dyn Snapshots,
    [before, after]: [&Session; 2],
    first_xid: u64,
    step_lsns: Range<Lsn>,
) -> Result<Vec<Sequence>> {
    let query = [TRUSTED_STATEMENT_PREFIX, LIST_UNATTACHED].concat();
    let (mut old, new): (Vec<Sequence>, Vec<Sequence>) = tokio::try_join!(
        before.query_records(&query, &[]),
        after.query_records(&query, &[])
    )?;
    let new = std::collections::HashMap::<_, _>::from_iter(new.iter().map(|it| (it.oid, it)));
    let files = Vec::from_iter(old.iter().map(|it| it.file));
    let extrema = read_extrema_since(snapshots, files, first_xid, step_lsns).await?;
    let mut extrema = extrema.into_iter();
    old.retain_mut(|old| {
        let progress = old.get_progress();
        *old = old.select_furthest(old, extrema.next().unwrap_or_default());
        new.get(&old.oid)
            .map_or(progress < old.get_progress(), |new| {
                new.file != old.file || new.get_progress() < old.get_progress()
            })
    });
    Ok(old)
}

/// Any restored row may have a value of the sequences from `list_restarted`.
pub(super) async fn advance_restarted(
    transaction: &mut Transaction<'_>,
    restarted: &[Sequence],
) -> Result<()> {
    for old in restarted {
        let query = "SELECT seqrelid::regclass::text FROM pg_sequence WHERE seqrelid = $1";
        let oid = find_new_oid(transaction.session, old.oid).await?;
        let names: Vec<String> = transaction.session.query_values(query, &[&oid]).await?;
        let statements = names.iter().filter_map(|name| old.format_restoration(name));
        transaction.run_statements(statements.collect()).await?;
    }
    Ok(())
}

/// Advances the sequence of `column` past the restored values that it, or one that it replaced, had issued.
///
/// The value before the commits bounds those, and so does one from which the log shows the sequence going back.
/// Without that log, a restart is assumed if the sequence had no value or would soon issue a restored one. It
/// also is if it has another file than at first, as after any `ALTER SEQUENCE`, and only restored rows are ahead of it.
/// Otherwise a distant value may have been chosen to stay clear of the sequence. One in the far half of its range
/// would exhaust it.
pub(super) async fn advance_sequence(
    transaction: &mut Transaction<'_>,
    snapshots: Option<&dyn Snapshots>,
    target: &Target<'_>,
    column: &TargetColumn,
) -> Result<()> {
    let definition = &column.definition;
    let restores_values = target.has_deletes() || target.has_updates() && column.is_updated;
    let sequences = column
        .old_sequence
        .as_ref()
        .zip(definition.sequence.as_ref());
    let Some((old, sequence)) = sequences.filter(|_| restores_values) else {
        return Ok(());
    };
    if !definition.is_number() || definition.has_computed_default {
        // The values do not tell which of the sequence's they were made of.
        let mut furthest = old.clone();
        // A snapshot before the commit already shows a `setval` of its transaction.
        if let Some((snapshots, history)) = snapshots.zip(target.history)
            && let Some(step) = history.steps.iter().min_by_key(|it| it.first_xid)
        {
            let lsns = step.cuts.start.lsn..Lsn::MAX;
            let extrema = read_extrema_since(
                snapshots,
                vec![sequence.file, old.file],
                step.first_xid,
                lsns,
            )
            .await?;
            furthest = old
                .select_furthest(sequence, extrema[0])
                .select_furthest(old, extrema[1]);
        }
        let statement = furthest.format_restoration(&sequence.name);
        transaction
            .run_statements(Vec::from_iter(statement))
            .await?;
        if let Some(snapshots) = snapshots {
            skip_restored_keys(transaction, snapshots, target, definition, sequence).await?;
        }
        return Ok(());
    }
    let (aggregate, sign, after, before) = if sequence.is_ascending {
        ("max", '+', ">=", "<=")
    } else {
        ("min", '-', "<=", ">=")
    };
    let (name, plan, literal) = (
        &definition.quoted_name,
        &target.plan,
        format_literal(&sequence.name),
    );
    let next_value = format!(
        "(SELECT last_value::numeric {sign} is_called::int FROM {})",
        sequence.name
    );
    let format_is_within =
        |bound: Option<i64>| bound.map_or("false".to_owned(), |it| format!("{name} {before} {it}"));
    let (is_ahead, mut was_issued) = (
        format!("{name} {after} {next_value}"),
        format_is_within(old.last_value),
    );
    // A comparison has no snapshots, and its old branch has the correct value.
    if let Some(snapshots) = snapshots {
        #[derive(Deserialize)]
        struct Origin {
            is_as_old_as_table: bool,
            has_other_file: bool,
            last_value: Option<i64>,
        }
        let query = format!(
            "{TRUSTED_STATEMENT_PREFIX}SELECT s.xmin = t.xmin AND relpersistence = 'p' AS is_as_old_as_table,
  relfilenode <> seqrelid AS has_other_file, pg_sequence_last_value(seqrelid) AS last_value
FROM pg_sequence s JOIN pg_class c ON c.oid = seqrelid, pg_type t
WHERE seqrelid = $1 AND typrelid = coalesce(pg_partition_root($2::oid), $2) AND NOT seqcycle
  AND EXISTS (SELECT FROM {plan} p WHERE {is_ahead} AND NOT {was_issued})"
        );
        let origins: Vec<Origin> = transaction
            .session
            .query_records(&query, &[&sequence.oid, &target.table.oid])
            .await?;
        let mut was_restarted = format!(
            "{} OR EXISTS (SELECT FROM {plan} p WHERE {is_ahead} AND abs({name} - {next_value}) < {COLLISION_DISTANCE_MAX} * abs(seqincrement))",
            old.last_value.is_none()
        );
        if let Some(origin) = origins.first() {
            let (extrema, is_complete) = snapshots
                .read_sequence_extrema(vec![sequence.file], Lsn::ZERO..Lsn::MAX)
                .await?;
            was_issued += &format!(" OR {}", format_is_within(sequence.get_bound(extrema[0])));
            if is_complete && origin.is_as_old_as_table {
                was_restarted = "false".to_owned();
            }
            let query = format!(
                "SELECT NOT EXISTS (SELECT {name} FROM {} WHERE NOT {} EXCEPT SELECT {name} FROM {plan} p)",
                target.table.root_name,
                format_is_within(origin.last_value)
            );
            if origin.has_other_file && transaction.session.query_values(&query, &[]).await?[0] {
                was_restarted = "true".to_owned();
            }
        }
        was_issued += &format!(
            " OR {name} {before} (
  SELECT seq{aggregate} / 2 FROM pg_sequence WHERE seqrelid = {literal}::regclass AND NOT seqcycle
    AND ({was_restarted}))"
        );
    }
    // Without such a value, the argument of `setval` is NULL and it does nothing.
    let statement = format!(
        "{TRUSTED_STATEMENT_PREFIX}SELECT setval({literal}, {aggregate}({name})::bigint) FROM {plan} p
WHERE {is_ahead} AND {name} {before} (SELECT seq{aggregate} FROM pg_sequence WHERE seqrelid = {literal}::regclass) AND ({was_issued})"
    );
    transaction.run_statement(statement).await
}
