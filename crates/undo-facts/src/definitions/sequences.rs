//! The value from which a recreated sequence continues.

use crate::definitions::SchemaReversal;
use crate::rewrites::{find_relation, list_rewrites};
use crate::sessions::{CONCURRENT_RELATION_COUNT, Snapshots, open_session};
use futures::{StreamExt, TryStreamExt};
use pg_session::Session;
use serde::Deserialize;
use std::ops::Range;
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_plan::Result;
use undo_plan::definitions::changes::Change;
use undo_plan::definitions::creation::StatementKind;
use undo_plan::positions::Cut;
use undo_plan::sql::format_literal;

/// Ordered by how far the sequence has advanced.
#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct SequenceState {
    /// `last_value`, or its bitwise complement for a descending sequence.
    progress: i64,
    is_called: bool,
    last_value: i64,
}

async fn read_state(session: &Session, oid: u32) -> Result<Option<SequenceState>> {
    let Some(sequence) = find_relation(session, oid).await? else {
        return Ok(None);
    };
    let query = format!(
        "SELECT CASE WHEN seqincrement > 0 THEN last_value ELSE ~last_value END AS progress, is_called, last_value \
         FROM {}, pg_sequence WHERE seqrelid = $1",
        sequence.name
    );
    Ok(session.query_records(&query, &[&oid]).await?.pop())
}

/// Returns `oid`, and the statement that gives the sequence the furthest state that it had within `cuts`.
async fn plan_setval(
    before: &Session,
    snapshots: &dyn Snapshots,
    oid: u32,
    cuts: Range<Cut>,
) -> Result<(u32, Option<String>)> {
    let Some(sequence) = find_relation(before, oid).await? else {
        return Ok((oid, None));
    };
    let mut state = read_state(before, oid).await?;
    for rewrite in list_rewrites(snapshots, oid, sequence.file, cuts.clone()).await? {
        if rewrite.commit.before != cuts.start.lsn {
            let session = open_session(snapshots, rewrite.commit.before).await?;
            state = state.max(read_state(&session, oid).await?);
        }
    }
    let name = format_literal(&sequence.name);
    let statement = state.map(
        |SequenceState {
             last_value,
             is_called,
             ..
         }| {
            format!(
                "{TRUSTED_STATEMENT_PREFIX}SELECT FROM setval({name}, {last_value}, {is_called})"
            )
        },
    );
    Ok((oid, statement))
}

impl SchemaReversal {
    /// Makes each recreated sequence also continue after the values that it issued within the step `cuts`.
    pub async fn read_last_values(
        &mut self,
        before: &Session,
        snapshots: &dyn Snapshots,
        cuts: Range<Cut>,
    ) -> Result<()> {
        let reads = Vec::from_iter(
            self.changes
                .iter()
                .filter(|it| matches!(it, Change::Drop(entry) if entry.id.catalog == "pg_sequence"))
                .map(|it| plan_setval(before, snapshots, it.get_address().oid, cuts.clone())),
        );
        let mut reads = futures::stream::iter(reads).buffered(CONCURRENT_RELATION_COUNT);
        while let Some((oid, text)) = reads.try_next().await? {
            let mut statements = self.creation.statements.iter_mut();
            let setval = statements.find(|it| {
                it.address.get_relation_oid() == Some(oid) && it.kind == StatementKind::Query
            });
            if let Some((statement, text)) = setval.zip(text) {
                statement.text = text;
            }
        }
        Ok(())
    }
}
