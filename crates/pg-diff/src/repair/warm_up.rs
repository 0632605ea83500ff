//! Reads the pages that the transaction will need, in several other sessions at once.
//!
//! One backend waits for one page at a time, and a scattered row needs a page of each index and of
//! each table that it refers to. This changes only timing, so its errors are ignored.

use super::catalog::ForeignKey;
use super::target::{Target, TargetColumn};
use crate::session::{FORMAT_SETTINGS, SESSION_SETTINGS};
use crate::sql::{join_conditions, join_list, join_with};
use crate::{Result, Session};
use futures::future::{BoxFuture, join_all};

const SESSION_COUNT_MAX: u64 = 16;
const SESSION_ROW_COUNT_MIN: u64 = 250;
/// The pages of more rows would evict each other.
const ROW_COUNT_MAX: u64 = 100_000;
/// A probe must not wait for the transaction's own locks.
const PROBE_SETTINGS: &str = "SET LOCAL lock_timeout = 1; SET LOCAL enable_seqscan = off";

/// The repaired database.
pub trait Database: Sync {
    fn open_session(&self) -> BoxFuture<'_, Result<Session>>;
}

/// An index lookup for the values that some staged columns have.
struct Probe {
    /// Returns the keys as one JSON array per session.
    select_keys: String,
    /// Looks up the keys $1.
    look_up: String,
}

impl Probe {
    /// `format_match` compares a column of the row `t` of `source` with a value.
    fn new(
        target: &Target,
        columns: &[&TargetColumn],
        source: &str,
        session_count: u64,
        format_match: impl Fn(usize, &str) -> String,
    ) -> Self {
        let select_side = |get_name: fn(&TargetColumn) -> &String| {
            let values = join_list(
                columns
                    .iter()
                    .map(|column| format!("{}::text COLLATE \"C\"", get_name(column))),
            );
            format!(
                "SELECT ARRAY[{values}] FROM {} WHERE num_nulls({values}) = 0",
                target.staging
            )
        };
        let keys = join_with(
            " UNION ",
            [
                select_side(|column| &column.old),
                select_side(|column| &column.new),
            ],
        );
        let is_match = join_conditions(columns.iter().enumerate().map(|(index, column)| {
            format_match(
                index,
                &format!("(k.value ->> {index})::{}", column.definition.base_type),
            )
        }));
        Self {
            select_keys: format!(
                "SELECT json_agg(key)::text FROM ({keys}) keys (key) GROUP BY abs(hash_array(key) % {session_count})"
            ),
            look_up: format!(
                "SELECT count(t.xmin) FROM json_array_elements($1::text::json) k, LATERAL (SELECT t.xmin FROM {source} t WHERE {is_match} LIMIT 1) t"
            ),
        }
    }
}

fn list_probes(target: &Target, keys: &[ForeignKey], session_count: u64) -> Vec<Probe> {
    let find_column = |name: &String| target.find_column(name);
    let mut probes = Vec::new();
    for index in target
        .indexes
        .iter()
        .chain(&target.other_indexes)
        .filter(|index| index.is_total())
    {
        if let Some(columns) = Option::<Vec<_>>::from_iter(
            index.parts.iter().map(|part| find_column(&part.expression)),
        ) {
            let source = format!("ONLY {}", target.table.name);
            probes.push(Probe::new(
                target,
                &columns,
                &source,
                session_count,
                |number, value| {
                    let part = &index.parts[number];
                    part.format_match(&format!("t.{}", part.expression), value)
                },
            ));
        }
    }
    for key in keys
        .iter()
        .filter(|key| key.child.table_oids.contains(&target.table.oid))
    {
        let columns = Vec::from_iter(key.child.columns.iter().filter_map(find_column));
        probes.push(Probe::new(
            target,
            &columns,
            &key.parent.source,
            session_count,
            |number, value| {
                let (part, column) = (
                    &key.parts[number],
                    format!("t.{}", key.parent.columns[number]),
                );
                part.child_operator
                    .format_call(&column, value, &part.collation_clause)
            },
        ));
    }
    probes
}

pub(super) async fn warm_up_pages(
    session: &Session,
    database: &dyn Database,
    targets: &[Target<'_>],
    keys: &[ForeignKey],
) -> Result<()> {
    let targets = targets
        .iter()
        .filter(|target| target.count_changes() <= ROW_COUNT_MAX);
    let row_count: u64 = targets.clone().map(Target::count_changes).sum();
    let session_count = SESSION_COUNT_MAX.min(row_count / SESSION_ROW_COUNT_MIN);
    if session_count < 2 {
        return Ok(());
    }
    let probes =
        Vec::from_iter(targets.flat_map(|target| list_probes(target, keys, session_count)));
    let open_reader = |_| async {
        let reader = database.open_session().await.ok()?;
        let begin = format!("BEGIN READ ONLY; {FORMAT_SETTINGS}{SESSION_SETTINGS}{PROBE_SETTINGS}");
        reader.run_statements(&begin).await.ok().map(|()| reader)
    };
    let readers = Vec::from_iter(
        join_all((0..session_count).map(open_reader))
            .await
            .into_iter()
            .flatten(),
    );
    for probe in probes {
        let chunks: Vec<String> = session.query_values(&probe.select_keys, &[]).await?;
        let mut lookups = Vec::new();
        for (reader, keys) in readers.iter().zip(&chunks) {
            let query = &probe.look_up;
            lookups.push(async move { reader.client.execute(query, &[keys]).await });
        }
        join_all(lookups).await;
    }
    Ok(())
}
