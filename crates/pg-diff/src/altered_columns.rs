//! Makes a script's inserted rows follow the `ALTER TABLE` statements that the table's other rows went through.
//!
//! The catalog keeps neither a `USING` expression nor, after a rewrite, an added column's first default.
//! The evidence is the rows directly before and after each rewrite, or else those that both branches have.

use crate::executor::Executor;
use crate::executor::added_columns::{describe_unknown_value, rejects_null};
use crate::executor::catalog::{Column, list_columns};
use crate::executor::input::TableChanges;
use crate::merge::{KeyOrder, Merge, Pair, format_text_order};
use crate::sql::join_list;
use crate::table::{ColumnPair, Leaf, Table, TablePair, count_shared_columns};
use crate::undo::initial_values::{
    InitialValue, describe_default, format_nullable, read_added_columns,
};
use crate::undo::rewrites::{Rewrite, find_relation, list_rewrites};
use crate::undo::sessions::open_session;
use crate::{Branches, Comparison, DivergedHistory, Result, Session, Side, refuse_request};
use api::ErrorCode;
use std::cmp::Reverse;
use types::RelationId;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ValueChange {
    /// No rewrite has converted the column.
    Unaltered,
    Kept,
    Unknown,
    Changed,
}

use ValueChange::{Changed, Kept, Unaltered, Unknown};

/// Returns the first of `leaves` that existed where the branches diverged, and its file at that time.
async fn find_shared_leaf<'a>(
    comparison: &Comparison<impl Branches>,
    leaves: Vec<&'a Leaf>,
) -> Result<Option<(&'a Leaf, RelationId)>> {
    if let Some(ancestor) = comparison.get_ancestor_session().await? {
        for leaf in leaves {
            if let Some(relation) = find_relation(ancestor, leaf.oid).await? {
                return Ok(Some((leaf, relation.file)));
            }
        }
    }
    Ok(None)
}

fn sort_by_size(table: &Table) -> Vec<&Leaf> {
    let mut leaves = Vec::from_iter(&table.leaves);
    leaves.sort_by_key(|leaf| Reverse(leaf.block_count));
    leaves
}

/// Returns the rewrites that lead from `first_file` to the file of `leaf`, or `None` if one has expired.
async fn trace_rewrites<'a>(
    comparison: &'a Comparison<impl Branches>,
    side: Side,
    leaf: &Leaf,
    first_file: RelationId,
) -> Result<Option<(&'a DivergedHistory, Vec<Rewrite>)>> {
    let Some(history) = comparison.get_history(side).await? else {
        return Ok(None);
    };
    let cuts = history.start..history.snapshots.resolve_head().await?;
    let rewrites = list_rewrites(&*history.snapshots, leaf.oid, first_file, cuts).await?;
    let last_file = rewrites.last().and_then(|rewrite| rewrite.new_file);
    Ok((last_file == Some(leaf.file)).then_some((history, rewrites)))
}

/// Adds the values for the rows that `changes` inserts to `executor.added_values`. Refuses an unknown one.
pub(crate) async fn read_added_values(
    comparison: &Comparison<impl Branches>,
    table: &TablePair,
    changes: &TableChanges,
    executor: &mut Executor,
) -> Result<()> {
    let Comparison { old, new, .. } = comparison;
    let has_missing_rows = changes.batches[0].changes.delete_count > 0;
    let Some(new_table) = table.new.as_ref().filter(|_| has_missing_rows) else {
        return Ok(());
    };
    let mut leaves = sort_by_size(new_table);
    let Some(&leaf) = leaves.iter().find(|it| it.name == changes.last_name) else {
        return Ok(());
    };
    let mut columns = list_columns(new, leaf.oid).await?;
    columns.retain(|column| {
        let mut compared = table.columns.iter().flat_map(|pair| &pair.new);
        compared.all(|it| it.name != column.name)
            && column.generation_expression.is_none()
            && !column.has_missing_value
    });
    if columns.is_empty() {
        return Ok(());
    }
    // A partition that is newer than the old branch follows the others.
    leaves.insert(0, leaf);
    let Some((source, first_file)) = find_shared_leaf(comparison, leaves).await? else {
        return Ok(());
    };
    let shared_count = count_shared_columns(comparison, source.oid).await?;
    let mut source_columns = list_columns(new, source.oid).await?;
    // A column that the old branch has dropped gets its default.
    source_columns.retain(|source| {
        Some(source.number) > shared_count && columns.iter().any(|it| it.name == source.name)
    });
    let mut traced_columns = Vec::new();
    if first_file != source.file
        && !source_columns.is_empty()
        && let Some((history, _)) =
            trace_rewrites(comparison, Side::New, source, first_file).await?
    {
        let is_selected = |number| source_columns.iter().any(|it| it.number == number);
        let (snapshots, spool, start) = (&*history.snapshots, &executor.spool, history.start);
        traced_columns = read_added_columns(
            snapshots,
            spool,
            source.oid,
            first_file,
            start,
            &is_selected,
        )
        .await?;
    }
    for column in source_columns {
        let traced = traced_columns
            .iter()
            .find(|it| it.column.number == column.number);
        let value = match traced {
            _ if column.has_missing_value => {
                executor
                    .added_values
                    .insert((leaf.oid, column.name), column.initial_value);
                continue;
            }
            Some(traced) => traced.value.clone(),
            None if first_file.file_number == source.file.file_number => {
                InitialValue::Constant(None)
            }
            None => read_common_value(new, source, &column).await?,
        };
        match value {
            InitialValue::Default => {}
            InitialValue::Constant(None) if rejects_null(new, leaf.oid, &column).await? => {}
            InitialValue::Constant(text) => {
                executor
                    .added_values
                    .insert((leaf.oid, column.name), format_nullable(&text));
            }
            InitialValue::Unknown => {
                return Err(refuse_request(format!(
                    "a script cannot restore the rows of {}, because {} in branch {:?}; run the same ALTER TABLE in branch {:?} first",
                    table.old.name,
                    describe_unknown_value(&column),
                    new.branch,
                    old.branch
                )));
            }
        }
    }
    Ok(())
}

/// Without the history of a rewrite, the rows of `leaf` may have a later `UPDATE` in `column`,
/// and its default may be a later one. So the two must agree.
async fn read_common_value(
    session: &Session,
    leaf: &Leaf,
    column: &Column,
) -> Result<InitialValue> {
    let (expression, volatility) = describe_default(session, leaf.oid, column).await?;
    let condition = match &*volatility {
        "n" => "count(*) = 0 OR count(value) < count(*)".to_owned(),
        "v" => "count(DISTINCT value) = count(*)".to_owned(),
        "i" => format!(
            "bool_and(value IS NOT DISTINCT FROM ({expression})::{}::text) IS TRUE",
            column.base_type
        ),
        _ => return Ok(InitialValue::Unknown),
    };
    let query = format!(
        "SELECT {condition} FROM (SELECT {}::text COLLATE \"C\" AS value FROM ONLY {}) texts",
        column.quoted_name, leaf.name
    );
    Ok(if session.query_values(&query, &[]).await?[0] {
        InitialValue::Default
    } else {
        InitialValue::Unknown
    })
}

/// Refuses if the type of one of the columns `indexes` of `table` was changed, unless that has kept the values of the other rows.
pub(crate) async fn check_type_changes(
    comparison: &Comparison<impl Branches>,
    table: &TablePair,
    indexes: Vec<usize>,
) -> Result<()> {
    let Comparison { old, new, .. } = comparison;
    let Some(new_table) = &table.new else {
        return Ok(());
    };
    let is_rewritten = new_table
        .leaves
        .iter()
        .all(|new| table.old.leaves.iter().all(|old| old.file != new.file));
    // The two branches can use one transaction ID for different changes.
    let mut shared_columns = Vec::new();
    if is_rewritten
        && table.old.oid == new_table.oid
        && !indexes.is_empty()
        && let Some(ancestor) = comparison.get_ancestor_session().await?
    {
        shared_columns = list_columns(ancestor, new_table.oid).await?;
    }
    let keys = &table.columns[..table.key_orders.len()];
    let (mut altered_columns, mut pair_lists) = (Vec::new(), Vec::new());
    for index in indexes {
        let pair = &table.columns[index];
        let (column, Some(new_column)) = (&pair.old, &pair.new) else {
            continue;
        };
        // `ALTER TYPE` always updates the column's row of `pg_attribute`, and `TRUNCATE` does not.
        let may_be_converted = index >= keys.len()
            && shared_columns
                .iter()
                .any(|it| it.number == new_column.number && it.version != new_column.version);
        if (column.type_name != new_column.type_name || may_be_converted)
            && new_column.generation_expression.is_none()
            && (table.old.oid, column.number) == (new_table.oid, new_column.number)
            && Some(column.number) <= count_shared_columns(comparison, table.old.oid).await?
        {
            altered_columns.push((column, new_column));
            pair_lists.push(Vec::from_iter(keys.iter().chain([pair])));
        }
    }
    if altered_columns.is_empty() {
        return Ok(());
    }
    let old_changes = trace_conversions(comparison, Side::Old, &table.old, &pair_lists).await?;
    let new_changes = trace_conversions(comparison, Side::New, new_table, &pair_lists).await?;
    for (index, (column, new_column)) in altered_columns.into_iter().enumerate() {
        let has_same_type = column.type_name == new_column.type_name;
        let pairs = &pair_lists[index];
        let sources = [
            (old, table.old.format_source()),
            (new, new_table.format_source()),
        ];
        let is_accepted = match (old_changes[index], new_changes[index]) {
            (Unaltered | Kept, Unaltered | Kept) => true,
            (Unaltered, Changed) => false,
            // The same `USING` may have had no value to change in the old branch.
            (Kept, Changed) if has_same_type => compare_values(sources, pairs).await? != Changed,
            _ => has_same_type || compare_values(sources, pairs).await? == Kept,
        };
        if !is_accepted {
            return Err(refuse_request(format!(
                "a script cannot restore the rows of {0}, because the other rows do not show that ALTER TABLE ... TYPE has kept the values \
                 of a column ({1} is {2} in branch {3:?}, and {4} in branch {5:?}); run the same ALTER TABLE in both branches first, \
                 in one transaction with any UPDATE that was committed with it",
                table.old.name,
                column.quoted_name,
                column.type_name,
                old.branch,
                new_column.type_name,
                new.branch
            )));
        }
    }
    Ok(())
}

/// Returns what the `ALTER TYPE` statements in the history of `side` did to the values of the last column of each of `pair_lists`.
async fn trace_conversions(
    comparison: &Comparison<impl Branches>,
    side: Side,
    table: &Table,
    pair_lists: &[Vec<&ColumnPair>],
) -> Result<Vec<ValueChange>> {
    let Some((leaf, first_file)) = find_shared_leaf(comparison, sort_by_size(table)).await? else {
        return Ok(vec![Unknown; pair_lists.len()]);
    };
    let mut changes = vec![Unaltered; pair_lists.len()];
    if leaf.file == first_file {
        return Ok(changes);
    }
    let Some((history, rewrites)) = trace_rewrites(comparison, side, leaf, first_file).await?
    else {
        return Ok(vec![Unknown; pair_lists.len()]);
    };
    let snapshots = &*history.snapshots;
    let open_table = async |lsn| {
        let session = open_session(snapshots, lsn).await?;
        let query = "SELECT CASE WHEN $2 THEN '' ELSE 'ONLY ' END || $1::oid::regclass";
        let source: String = session
            .query_values(query, &[&table.oid, &table.is_partitioned])
            .await?
            .remove(0);
        let columns = list_columns(&session, table.oid).await?;
        Result::Ok((source, columns))
    };
    for rewrite in rewrites {
        let commit = &rewrite.commit;
        let ((old_source, old_columns), (new_source, new_columns)) =
            tokio::try_join!(open_table(commit.before), open_table(commit.after))?;
        let find_pair = |pair: &&ColumnPair| {
            let number = pair.get_column(side)?.number;
            let [old, new] = [&old_columns, &new_columns]
                .map(|columns| columns.iter().find(|it| it.number == number).cloned());
            Some(ColumnPair {
                old: old?,
                new: Some(new?),
                renamed_text: None,
            })
        };
        let converted_numbers = rewrite.list_converted_columns(snapshots).await?;
        for (pairs, total_change) in pair_lists.iter().zip(&mut changes) {
            let Some(pairs) = pairs.iter().map(find_pair).collect::<Option<Vec<_>>>() else {
                *total_change = Unknown.max(*total_change);
                continue;
            };
            let pairs = Vec::from_iter(&pairs);
            let ColumnPair { old, new, .. } = pairs[pairs.len() - 1];
            let has_same_type = new.iter().all(|new| new.type_name == old.type_name);
            if *total_change >= Unknown || has_same_type && !converted_numbers.contains(&old.number)
            {
                continue;
            }
            // A failed cast aborts the transaction of its session.
            let (before, after) = tokio::try_join!(
                open_session(snapshots, commit.before),
                open_session(snapshots, commit.after)
            )?;
            let sources = [(&before, old_source.clone()), (&after, new_source.clone())];
            *total_change = match compare_values(sources, &pairs).await {
                Ok(Unknown) if has_same_type => Kept,
                // A cast can fail for a value of that time.
                Err(error) if error.code == ErrorCode::InvalidValue => Unknown,
                result => result?,
            };
        }
    }
    Ok(changes)
}

/// Compares the last of `pairs` in the rows that two tables share, with the old value as a script
/// would store it, and without NULLs. The other pairs are the key. `sources` have what follows `FROM`.
async fn compare_values(
    sources: [(&Session, String); 2],
    pairs: &[&ColumnPair],
) -> Result<ValueChange> {
    let [(old, old_source), (new, new_source)] = sources;
    let (mut old_texts, mut new_texts) = (Vec::new(), Vec::new());
    for pair in pairs {
        let mut text = pair.format_text(Side::Old);
        if let Some(Column {
            type_name,
            base_type,
            ..
        }) = &pair.new
            && *type_name != pair.old.type_name
            && old
                .query_values("SELECT to_regtype($1) IS NOT NULL", &[base_type])
                .await?[0]
        {
            text = format!("({text})::{base_type}::text");
        }
        old_texts.push(text);
        new_texts.push(pair.format_text(Side::New));
    }
    let (column, keys) = pairs.split_last().expect("pairs has the column");
    let format_query = |texts: &[String], source: &str| {
        let order = join_list(texts[..keys.len()].iter().map(|it| format_text_order(it)));
        format!("SELECT {} FROM {source} ORDER BY {order}", join_list(texts))
    };
    let old_value = column.format_text(Side::Old);
    let old_query = format_query(
        &old_texts,
        &format!("{old_source} t WHERE ({old_value}) IS NOT NULL"),
    );
    let new_query = format_query(&new_texts, &format!("{new_source} t"));
    let queries = [(old, Some(&*old_query)), (new, Some(&*new_query))];
    let orders = vec![KeyOrder::Text; keys.len()];
    let mut merge = Merge::open(queries, &orders, pairs.len(), &old_source).await?;
    let is_key = keys.iter().any(|it| it.old.number == column.old.number);
    while let Some(pair) = merge.read_pair().await? {
        match pair {
            Pair::Changed { .. } => return Ok(Changed),
            Pair::Added(_) if is_key => return Ok(Changed),
            _ => {}
        }
    }
    Ok(if merge.equal_row_count > 0 {
        Kept
    } else {
        Unknown
    })
}
