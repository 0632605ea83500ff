//! Advances the sequences that were set back in or after the commits, and lists the others that are behind a restored value.

use crate::transaction::Transaction;
use outcomes::LaggingSequence;
use pg_session::Session;
use std::collections::BTreeMap;
use types::Lsn;
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_facts::ledger::find_new_oid;
use undo_facts::sequences::{LIST_UNATTACHED, read_extrema_since};
use undo_facts::sessions::Snapshots;
use undo_plan::Result;
use undo_plan::catalog::{Column, Sequence};
use undo_plan::sql::format_literal;
use undo_plan::target::{Target, TargetColumn};

/// Any restored row may have a value of the sequences from `list_restarted`.
pub(crate) async fn advance_restarted_sequences(
    transaction: &mut Transaction<'_>,
    restarted: &[Sequence],
) -> Result<()> {
    for old in restarted {
        let query = "SELECT seqrelid::regclass::text FROM pg_sequence WHERE seqrelid = $1";
        let oid = find_new_oid(transaction.session, "pg_class", old.oid).await?;
        let names: Vec<String> = transaction.session.query_values(query, &[&oid]).await?;
        let statements = names.iter().filter_map(|name| old.format_restoration(name));
        transaction.run_statements(statements.collect()).await?;
    }
    Ok(())
}

/// Returns the sequence of `column` before the commits and now, if the undo restores values of that column.
fn find_sequences<'a>(
    target: &Target,
    column: &'a TargetColumn,
) -> Option<(&'a Sequence, &'a Sequence)> {
    let restores_values = target.has_deletes() || target.has_updates() && column.is_updated;
    let sequences = column
        .old_sequence
        .as_ref()
        .zip(column.definition.sequence.as_ref());
    sequences.filter(|_| restores_values)
}

/// Selects the furthest restored `value` of the number `column` that `sequence` has yet to issue, up to `bound`.
fn select_value_ahead(
    target: &Target,
    column: &Column,
    sequence: &Sequence,
    bound: Option<i64>,
) -> String {
    let (aggregate, sign) = if sequence.is_ascending {
        ("max", 1)
    } else {
        ("min", -1)
    };
    let (value, name) = (format!("p.{}", column.quoted_name), &sequence.name);
    let end = format!(
        "(SELECT seq{aggregate} FROM pg_sequence WHERE seqrelid = {}::regclass)",
        format_literal(name)
    );
    let bound = bound.map_or(end.clone(), |it| format!("({it})"));
    let next_value = format!("(SELECT last_value::numeric + {sign} * is_called::int FROM {name})");
    let (after, before) = if sequence.is_ascending {
        (">=", "<=")
    } else {
        ("<=", ">=")
    };
    format!(
        "SELECT {aggregate}({value})::bigint AS value FROM {} p
WHERE {value} {after} {next_value} AND {value} {before} {end} AND {value} {before} {bound}",
        target.plan
    )
}

/// Advances the sequence of `column` if it is behind a state that it, or one that it replaced, has had since the start
/// of the commits. A sequence that gives a number column its values goes no further than the restored ones.
pub(crate) async fn advance_sequence(
    transaction: &mut Transaction<'_>,
    snapshots: Option<&dyn Snapshots>,
    target: &Target<'_>,
    column: &TargetColumn,
) -> Result<()> {
    let Some((old, sequence)) = find_sequences(target, column) else {
        return Ok(());
    };
    let (definition, mut furthest) = (&column.definition, old.clone());
    let mut needs_log = true;
    if definition.has_sequence_values() {
        let ahead = select_value_ahead(target, definition, sequence, None);
        needs_log = transaction
            .session
            .query_values::<Option<i64>>(&ahead, &[])
            .await?[0]
            .is_some();
    }
    // A snapshot before the commit already shows a `setval` of its transaction.
    if let Some((snapshots, history)) = snapshots.zip(target.history).filter(|_| needs_log)
        && let Some(step) = history.steps.iter().min_by_key(|it| it.first_xid)
    {
        let (files, lsns) = (vec![sequence.file, old.file], step.cuts.start.lsn..Lsn::MAX);
        let extrema = read_extrema_since(snapshots, files, step.first_xid, lsns).await?;
        furthest = old
            .select_furthest(sequence, extrema[0])
            .select_furthest(old, extrema[1]);
    }
    let statement = if definition.has_sequence_values() {
        // Without such a value, the argument of `setval` is NULL and it does nothing.
        furthest.last_value.map(|bound| {
            format!(
                "{TRUSTED_STATEMENT_PREFIX}SELECT setval({}, value) FROM ({}) restored",
                format_literal(&sequence.name),
                select_value_ahead(target, definition, sequence, Some(bound))
            )
        })
    } else {
        furthest.format_restoration(&sequence.name)
    };
    transaction.run_statements(Vec::from_iter(statement)).await
}

/// Returns the furthest state from which the retained log shows each of `sequences` going back, if it is still behind that.
async fn read_abandoned_values(
    snapshots: &dyn Snapshots,
    sequences: &[Sequence],
) -> Result<Vec<Option<i64>>> {
    if sequences.is_empty() {
        return Ok(Vec::new());
    }
    let files = Vec::from_iter(sequences.iter().map(|it| it.file));
    let extrema = snapshots
        .read_sequence_extrema(files, Lsn::ZERO..Lsn::MAX)
        .await?;
    let find_value = |(sequence, extrema): (&Sequence, _)| {
        let furthest = sequence.select_furthest(sequence, extrema);
        furthest
            .last_value
            .filter(|it| Some(*it) != sequence.last_value)
    };
    Ok(sequences.iter().zip(extrema).map(find_value).collect())
}

/// Returns the sequences that can still issue a restored value. A computed key does not tell which values of its
/// sequence it was made of, and any row may have those of an unattached sequence, so these are listed if they went back.
/// `advance_restarted` follows for `restarted`.
pub(crate) async fn list_lagging_sequences(
    session: &Session,
    snapshots: &dyn Snapshots,
    targets: &[Target<'_>],
    restarted: &[Sequence],
) -> Result<Vec<LaggingSequence>> {
    let (mut lagging, mut indirect) = (BTreeMap::new(), Vec::new());
    let mut add_sequence = |sequence: &Sequence, column, value| {
        let entry = lagging.entry(sequence.oid).or_insert(LaggingSequence {
            sequence: sequence.name.clone(),
            column,
            value,
        });
        if (value > entry.value) == sequence.is_ascending {
            entry.value = value;
        }
    };
    if targets.iter().any(Target::has_deletes) {
        let query = [TRUSTED_STATEMENT_PREFIX, LIST_UNATTACHED].concat();
        let mut unattached: Vec<Sequence> = session.query_records(&query, &[]).await?;
        unattached.retain(|sequence| restarted.iter().all(|it| it.oid != sequence.oid));
        indirect.extend(unattached.into_iter().map(|it| (it, None)));
    }
    for target in targets {
        for column in &target.columns {
            let Some((_, sequence)) = find_sequences(target, column) else {
                continue;
            };
            let name = Some(format!(
                "{}.{}",
                target.table.root_name, column.definition.quoted_name
            ));
            if column.definition.has_sequence_values() {
                let query = select_value_ahead(target, &column.definition, sequence, None);
                if let Some(value) = session.query_values(&query, &[]).await?[0] {
                    add_sequence(sequence, name, value);
                }
            } else {
                let query = format!(
                    "SELECT CASE WHEN is_called THEN last_value END FROM {}",
                    sequence.name
                );
                let last_value = session.query_values(&query, &[]).await?[0];
                indirect.push((
                    Sequence {
                        last_value,
                        ..sequence.clone()
                    },
                    name,
                ));
            }
        }
    }
    let (sequences, columns): (Vec<_>, Vec<_>) = indirect.into_iter().unzip();
    let values = read_abandoned_values(snapshots, &sequences).await?;
    for ((sequence, column), value) in sequences.iter().zip(columns).zip(values) {
        if let Some(value) = value {
            add_sequence(sequence, column, value);
        }
    }
    Ok(lagging.into_values().collect())
}
