//! Reads the values of dropped columns, as an update of each row.

use super::Snapshots;
use super::net::{NetChange, list_net_changes};
use super::sessions::SessionPool;
use super::versions::{
    CHUNK_ROW_COUNT_MAX, Source, VersionReader, format_tid, read_version, split_line,
};
use crate::Result;
use crate::repair::catalog::list_columns;
use crate::repair::input::{ChangeWriter, Changes, HEADER_FIELD_COUNT, REFILL_BIT};
use crate::sql::NULL_FIELD;
use serde::Deserialize;
use std::collections::{HashMap, HashSet};
use std::time::Duration;
use types::changes::{Operation, Position};
use types::{Lsn, RelationId, Timestamp};

/// A commit can be stamped earlier than one that precedes it in the log.
const STAMP_MARGIN: Duration = Duration::from_secs(5);

/// Stands for the position of a row that has moved.
const OTHER_PARTITION: Position = Position {
    block: u32::MAX,
    item: 0,
};

#[derive(Deserialize)]
struct TableFile {
    name: String,
    file: RelationId,
}

async fn find_file(
    pool: &SessionPool<'_, impl Snapshots>,
    table_oid: u32,
) -> Result<Option<TableFile>> {
    let query = "SELECT c.oid::regclass AS name, ARRAY[d.oid, relfilenode]::int8[] AS file \
                 FROM pg_class c, pg_database d WHERE c.oid = $1 AND datname = current_database()";
    Ok(pool
        .acquire_session()
        .await?
        .query_records(query, &[&table_oid])
        .await?
        .pop())
}

impl<S: Snapshots> VersionReader<'_, S> {
    /// Covers the rows that `step_changes` leave alone. `later` is the time of the step and the head of
    /// the log. With it, each row is followed through the commits between them, so that it is found under
    /// a new key and not confused with a new row that has its key.
    pub async fn read_dropped_values(
        &self,
        table_oid: u32,
        step_changes: &[NetChange],
        later: Option<(Timestamp, Lsn)>,
        id_base: u64,
    ) -> Result<Changes> {
        let head_pool = SessionPool::new(
            self.new.pool.snapshots,
            later.map_or(self.new.pool.lsn, |(_, head)| head),
        );
        let (head_name, mut later_changes) = match later {
            Some((time, _)) => self.list_later_changes(table_oid, time, &head_pool).await?,
            None => Default::default(),
        };
        let added: HashSet<_> = step_changes.iter().map(|change| change.new).collect();
        later_changes.retain(|change| !added.contains(&change.old));
        // A moved row is not followed. Without `REFILL_BIT`, its absence is a conflict.
        let is_move = |change: &mut NetChange| change.new.is_some_and(|new| new >= OTHER_PARTITION);
        let moves = later_changes.extract_if(.., is_move);
        let moved_tids: HashSet<Vec<u8>> = moves
            .filter_map(|change| Some(format_tid(change.old?).into()))
            .collect();
        // An ID is the row's number in the scan, which does not depend on later commits.
        let positions = step_changes
            .iter()
            .chain(&later_changes)
            .filter_map(|change| change.old);
        let mut changed_ids: HashMap<Vec<u8>, u64> = positions
            .map(|position| (format_tid(position).into(), 0))
            .collect();
        let mut writer = ChangeWriter::new(self.spool, self.columns);
        let mut stream = self.old.open_stream(&self.old.select_versions()).await?;
        let mut row_count = 0;
        while let Some(line) = stream.read_line().await? {
            let fields = split_line(&line);
            let refill_bit = if moved_tids.contains(fields[0]) {
                0
            } else {
                REFILL_BIT
            };
            let id = refill_bit | (id_base + row_count);
            match changed_ids.get_mut(fields[0]) {
                Some(changed_id) => *changed_id = id,
                None => self.write_refill(&mut writer, id, &fields, &fields).await?,
            }
            self.report_progress(row_count, row_count + 1);
            row_count += 1;
        }
        let updates = Vec::from_iter(
            later_changes
                .iter()
                .filter_map(|change| change.old.zip(change.new)),
        );
        for chunk in updates.chunks(CHUNK_ROW_COUNT_MAX) {
            let columns = list_columns(&*head_pool.acquire_session().await?, table_oid).await?;
            let head =
                Source::describe_table(&head_pool, &head_name, self.columns, &columns).await?;
            let (old_positions, head_positions) = chunk.iter().copied().unzip();
            let (mut old_stream, mut head_stream) = tokio::try_join!(
                self.old.fetch_versions(old_positions),
                head.fetch_versions(head_positions)
            )?;
            for &(old_position, head_position) in chunk {
                let old = read_version(&mut old_stream, Some(old_position))
                    .await?
                    .unwrap_or_default();
                let current = read_version(&mut head_stream, Some(head_position))
                    .await?
                    .unwrap_or_default();
                let old = split_line(&old);
                self.write_refill(
                    &mut writer,
                    changed_ids[old[0]],
                    &old,
                    &split_line(&current),
                )
                .await?;
            }
        }
        writer.into_changes().await
    }

    /// Also returns the table's name at the head. Returns no changes if they are not known.
    async fn list_later_changes(
        &self,
        table_oid: u32,
        time: Timestamp,
        head_pool: &SessionPool<'_, S>,
    ) -> Result<(String, Vec<NetChange>)> {
        let (after, head) = tokio::try_join!(
            find_file(self.new.pool, table_oid),
            find_file(head_pool, table_oid)
        )?;
        let Some((_, TableFile { name, file })) = after
            .zip(head)
            .filter(|(after, head)| after.file == head.file)
        else {
            return Ok(Default::default());
        };
        let since = Timestamp(time.0 - STAMP_MARGIN.as_micros() as i64);
        let mut commits = head_pool
            .snapshots
            .list_commits(since, file)
            .await?
            .unwrap_or_default();
        commits.retain(|commit| self.new.pool.lsn < commit.after && commit.after <= head_pool.lsn);
        for change in commits.iter_mut().flat_map(|commit| &mut commit.changes) {
            if change.operation == Operation::MoveOut {
                change.operation = Operation::Update(OTHER_PARTITION);
            }
        }
        let mut files = list_net_changes(commits, |filenode| {
            (filenode == file.file_number).then_some(table_oid)
        });
        Ok((name, files.remove(&file.file_number).unwrap_or_default()))
    }

    /// Writes the change that gives the version `current` the dropped values of the version `old`.
    async fn write_refill(
        &self,
        writer: &mut ChangeWriter<'_>,
        id: u64,
        old: &[&[u8]],
        current: &[&[u8]],
    ) -> Result<()> {
        let (mut filled, mut empty) = (current.to_vec(), current.to_vec());
        for (index, name) in (HEADER_FIELD_COUNT..).zip(&self.new.columns) {
            if name.is_none() {
                (filled[index], empty[index]) = (old[index], NULL_FIELD);
            }
        }
        writer.write_change(id, Some(&filled), Some(&empty)).await
    }
}
