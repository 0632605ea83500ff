//! Chooses the value of a restored row in each column that was added since its deletion.

use super::catalog::{Column, list_columns};
use super::input::{Identity, TableHistory};
use super::recreated_columns::list_new_numbers;
use super::target::Target;
use super::transaction::Transaction;
use crate::undo::definitions::SchemaReversal;
use crate::undo::initial_values::{AddedColumn, InitialValue, format_nullable, read_added_columns};
use crate::undo::rewrites::find_relation;
use crate::undo::sessions::open_session;
use crate::undo::{Cut, Snapshots, refuse_reversal};
use crate::{Result, Session};
use std::collections::BTreeMap;

/// Sets the `initial_value` of each column that is newer than a deleted row of `target`, or with `merges_columns` than an inserted one.
/// If that of a deleted row is unknown, returns the reason of the conflict.
pub(super) async fn read_initial_values(
    transaction: &Transaction<'_>,
    snapshots: &dyn Snapshots,
    target: &mut Target<'_>,
    merges_columns: bool,
) -> Result<Option<String>> {
    let needs_values = target.has_deletes() || merges_columns && target.has_inserts();
    let added = target.columns.iter().filter(|it| !it.is_in_every_batch);
    let stored = added.filter(|it| it.definition.generation_expression.is_none());
    let mut added = Vec::from_iter(stored.map(|it| it.definition.clone()));
    let Some(history) = target.history.filter(|_| needs_values && !added.is_empty()) else {
        return Ok(None);
    };
    let table = &target.table;
    let mut recreated_numbers = list_new_numbers(transaction.session, table.oid).await?;
    if history.oid == table.oid {
        for (batch, numbers) in target.batches.iter().zip(&target.column_numbers) {
            let sources = batch.columns.iter().zip(numbers);
            let recreated = sources.filter(|(it, _)| matches!(it.identity, Identity::Name(_)));
            recreated_numbers.extend(recreated.filter_map(|(_, number)| *number));
        }
    }
    // An undo adds a column without its first default.
    added.retain(|it| !recreated_numbers.contains(&it.number));
    let values = if history.oid == table.oid {
        added.retain(|it| !it.has_missing_value);
        read_own_values(transaction, snapshots, target, history, &added).await?
    } else {
        read_recreated_values(transaction, snapshots, target, history, &added).await?
    };
    for (column, value) in added.into_iter().zip(values) {
        let expression = match value {
            InitialValue::Unknown if !target.has_deletes() => format_nullable(&None),
            InitialValue::Unknown => return Ok(Some(describe_unknown_value(&column))),
            InitialValue::Default => continue,
            InitialValue::Constant(None)
                if rejects_null(transaction.session, target.table.oid, &column).await? =>
            {
                continue;
            }
            InitialValue::Constant(text) => format_nullable(&text),
        };
        let mut definitions = target.columns.iter_mut().map(|it| &mut it.definition);
        if let Some(definition) = definitions.find(|it| it.number == column.number) {
            definition.initial_value = expression;
        }
    }
    Ok(None)
}

/// Returns one value for each of `columns`, none of which has a missing value.
async fn read_own_values(
    transaction: &Transaction<'_>,
    snapshots: &dyn Snapshots,
    target: &Target<'_>,
    history: &TableHistory,
    columns: &[Column],
) -> Result<Vec<InitialValue>> {
    let is_selected = |number| columns.iter().any(|it| it.number == number);
    let mut added = Vec::new();
    if let Some(step) = history.steps.last().filter(|_| !columns.is_empty()) {
        let (mut cut, mut file) = (step.cuts.end, step.files[1]);
        if step.files[0].is_some() && step.files[0] != file {
            let session = open_session(snapshots, cut.lsn).await?;
            let step_columns = list_columns(&session, history.oid).await?;
            if step_columns.iter().any(|it| is_selected(it.number)) {
                (cut, file) = (step.cuts.start, step.files[0]);
            }
        }
        if let Some(file) = file.filter(|it| it.file_number != target.table.filenode) {
            let spool = transaction.spool;
            added =
                read_added_columns(snapshots, spool, history.oid, file, cut, &is_selected).await?;
        }
    }
    let find_value = |column: &Column| {
        let source = added.iter().find(|it| it.column.number == column.number);
        source.map_or(InitialValue::Constant(None), |it| it.value.clone())
    };
    Ok(columns.iter().map(find_value).collect())
}

/// Returns one value for each of `columns` of a table that an undo has recreated. They are matched by name
/// with those of the dropped table, or else of a partition that has existed throughout.
async fn read_recreated_values(
    transaction: &Transaction<'_>,
    snapshots: &dyn Snapshots,
    target: &Target<'_>,
    history: &TableHistory,
    columns: &[Column],
) -> Result<Vec<InitialValue>> {
    let mut added = Vec::new();
    if let Some(step) = history.steps.last().filter(|_| !columns.is_empty()) {
        let cut = step.cuts.start;
        added = read_columns_since(transaction, snapshots, &[history.oid], cut).await?;
        if target.table.is_partition {
            added
                .extend(read_sibling_columns(transaction, snapshots, history.root_oid, cut).await?);
        }
    }
    let has_first_file = target.table.filenode == target.table.oid;
    let find_value = |column: &Column| {
        let mut sources = added.iter();
        match sources.find(|it| it.column.name == column.name) {
            Some(source) if source.column.base_type == column.base_type => source.value.clone(),
            None if has_first_file && !column.has_missing_value && added.is_empty() => {
                InitialValue::Constant(None)
            }
            _ => InitialValue::Default,
        }
    };
    Ok(columns.iter().map(find_value).collect())
}

/// Returns parameter $2 of `alignment.sql`, for the columns that the returning partitions still lack.
pub(super) async fn read_partition_values(
    transaction: &Transaction<'_>,
    snapshots: Option<&dyn Snapshots>,
    targets: &[Target<'_>],
    reversals: &[SchemaReversal],
) -> Result<String> {
    let mut values = BTreeMap::<u32, BTreeMap<String, String>>::new();
    for target in targets.iter().filter(|it| !it.table.is_partition) {
        let was_partition =
            |it: &&TableHistory| it.oid != target.table.oid && it.oid != it.root_oid;
        let Some((snapshots, history)) = snapshots.zip(target.history.filter(was_partition)) else {
            continue;
        };
        let root_columns = list_columns(transaction.session, history.root_oid).await?;
        if root_columns
            .iter()
            .all(|it| target.find_column(&it.quoted_name).is_some())
        {
            continue;
        }
        let cut = history.steps[0].cuts.start;
        for added in read_sibling_columns(transaction, snapshots, history.root_oid, cut).await? {
            let name = Some(&*target.table.name);
            if target.find_column(&added.column.quoted_name).is_none()
                && let Some(value) =
                    format_partition_value(transaction.session, history.root_oid, &added, name)
                        .await?
            {
                let columns = values.entry(target.table.oid).or_default();
                columns.insert(added.column.name, value);
            }
        }
    }
    if let Some(snapshots) = snapshots {
        for reversal in reversals {
            reversal
                .read_parent_values(transaction, snapshots, &mut values)
                .await?;
        }
    }
    Ok(serde_json::json!(values).to_string())
}

/// Returns the literal for `added` in a returning partition of `parent_oid`, or `None` for its default.
/// Refuses an unknown value if the rows of `partition_name` need it.
pub(crate) async fn format_partition_value(
    session: &Session,
    parent_oid: u32,
    added: &AddedColumn,
    partition_name: Option<&str>,
) -> Result<Option<String>> {
    match (&added.value, partition_name) {
        (InitialValue::Constant(None), _)
            if rejects_null(session, parent_oid, &added.column).await? =>
        {
            Ok(None)
        }
        (InitialValue::Constant(text), _) => Ok(Some(format_nullable(text))),
        (InitialValue::Unknown, Some(name)) => {
            let reason = describe_unknown_value(&added.column);
            Err(refuse_reversal(format!(
                "the rows of {name}, because {reason}"
            )))
        }
        (InitialValue::Default | InitialValue::Unknown, _) => Ok(None),
    }
}

pub(crate) async fn read_sibling_columns(
    transaction: &Transaction<'_>,
    snapshots: &dyn Snapshots,
    parent_oid: u32,
    cut: Cut,
) -> Result<Vec<AddedColumn>> {
    let query = "SELECT relid::oid FROM pg_partition_tree($1::oid) WHERE isleaf";
    let oids = transaction
        .session
        .query_values(query, &[&parent_oid])
        .await?;
    if oids.is_empty() {
        return Ok(Vec::new());
    }
    read_columns_since(transaction, snapshots, &oids, cut).await
}

/// Returns the columns that are newer than `cut` in the table of `table_oids` that was the largest then.
async fn read_columns_since(
    transaction: &Transaction<'_>,
    snapshots: &dyn Snapshots,
    table_oids: &[u32],
    cut: Cut,
) -> Result<Vec<AddedColumn>> {
    let session = open_session(snapshots, cut.lsn).await?;
    let query = "SELECT oid FROM unnest($1::oid[]) oid ORDER BY pg_relation_size(oid) DESC NULLS LAST, oid LIMIT 1";
    let oid = session.query_values(query, &[&table_oids]).await?[0];
    let Some(table) = find_relation(&session, oid).await? else {
        return Ok(Vec::new());
    };
    let old_columns = list_columns(&session, oid).await?;
    let is_added = |number| old_columns.iter().all(|it| it.number != number);
    read_added_columns(
        snapshots,
        transaction.spool,
        oid,
        table.file,
        cut,
        &is_added,
    )
    .await
}

/// Whether the column, its domain or a check of table `table_oid` forbids NULL in every row.
pub(crate) async fn rejects_null(
    session: &Session,
    table_oid: u32,
    column: &Column,
) -> Result<bool> {
    let query = "SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conrelid = $1 AND contype = 'c'";
    let checks: Vec<String> = session.query_values(query, &[&table_oid]).await?;
    let requires_value = |check: &String, name: &str| {
        let null_test = format!("({name} IS NOT NULL)");
        let is_conjunct = check.match_indices(&null_test).any(|(index, _)| {
            let (prefix, suffix) = (&check[..index], &check[index + null_test.len()..]);
            let prefix = remove_quoted_text(prefix);
            prefix.matches('(').count() == prefix.matches(')').count() + 1
                && (prefix.ends_with(" AND ") || suffix.starts_with(" AND "))
        });
        *check == null_test
            || check == "num_nulls(VALUE) = 0"
            || is_conjunct && !remove_quoted_text(check).contains("CASE")
    };
    Ok(column.is_required
        || checks
            .iter()
            .any(|it| requires_value(it, &column.quoted_name))
        || column
            .domain_checks
            .iter()
            .any(|it| requires_value(it, "VALUE")))
}

/// Keeps only the opening quote of each literal and quoted identifier in `expression`.
fn remove_quoted_text(expression: &str) -> String {
    let (mut result, mut rest) = (String::new(), expression);
    while let Some(index) = rest.find(['\'', '"']) {
        let (head, tail) = rest.split_at(index + 1);
        result += head;
        rest = tail.split_once(&head[index..]).unwrap_or_default().1;
    }
    result + rest
}

pub(crate) fn describe_unknown_value(column: &Column) -> String {
    let name = &column.quoted_name;
    format!("no row shows the value that column {name} gave to older rows")
}
