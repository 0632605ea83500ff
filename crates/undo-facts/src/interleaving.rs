//! Reads the row changes of a step whose tables other commits have written in between.

use crate::change_writer::ChangeWriter;
use crate::lineage::{CommitPages, write_successor};
use crate::sessions::{Snapshots, VersionQuery, VersionTexts};
use crate::versions::{CHUNK_ROW_COUNT_MAX, Source, VersionReader, read_version, split_line};
use bytes::Bytes;
use outcomes::RowChangeKind;
use pg_session::spool::LineWriter;
use types::RelationId;
use undo_plan::Result;
use undo_plan::changes::{Changes, InterleavedChanges, Lifetime};
use undo_plan::interleaving::{
    Interleaving, Row, RunMerging, RunValues, UNLINKED_POSITIONS, Version, choose_cuts, merge_runs,
};
use undo_plan::positions::format_tid;
use undo_plan::sql::encode_field;
use undo_plan::steps::Step;

/// Follows the rows of `files` through every commit of `step`.
pub(crate) async fn trace_step(
    snapshots: &dyn Snapshots,
    step: &Step,
    files: Vec<RelationId>,
    has_earlier_steps: bool,
    separates_inserts: bool,
) -> Result<Interleaving> {
    let mut interleaving =
        Interleaving::new(&step.commits, step.before..step.after, has_earlier_steps);
    interleaving.separates_inserts = separates_inserts;
    let mut pages = CommitPages::new(snapshots, step.get_cuts(), files);
    while let Some(commits) = pages.read_page().await? {
        commits
            .into_iter()
            .for_each(|commit| interleaving.add_commit(commit));
    }
    Ok(interleaving)
}

/// Returns the line of each of the `versions` with `indexes`.
async fn read_lines(
    source: &Source<'_, impl Snapshots>,
    versions: &[&Version],
    mut indexes: Vec<usize>,
) -> Result<Vec<(usize, Bytes)>> {
    indexes.sort_by_key(|index| versions[*index].position);
    let positions = indexes.iter().map(|index| versions[*index].position);
    let (mut stream, mut lines) = (
        source.fetch_versions(positions.collect()).await?,
        Vec::new(),
    );
    for index in indexes {
        let line = read_version(&mut stream, Some(versions[index].position)).await?;
        lines.extend(line.map(|line| (index, line)));
    }
    Ok(lines)
}

impl<S: Snapshots> VersionReader<'_, S> {
    /// Returns the line of each of `versions`, which neither end of the step has.
    async fn read_inner_versions(
        &self,
        table_oid: u32,
        versions: &[&Version],
    ) -> Result<Vec<Bytes>> {
        if versions.is_empty() {
            return Ok(Vec::new());
        }
        let query = VersionQuery {
            table_oid,
            definition_lsn: self.old.pool.lsn,
            versions: versions
                .iter()
                .map(|it| it.position)
                .zip(choose_cuts(versions))
                .collect(),
            expressions: self.old.columns.iter().flatten().cloned().collect(),
        };
        let rows = self.old.pool.snapshots.read_versions(query).await?;
        let format_line = |(version, (xmin, texts)): (&&Version, VersionTexts)| {
            let header = [format_tid(version.position), xmin.to_string()].map(String::into_bytes);
            let fields = header
                .into_iter()
                .chain(texts.iter().map(|it| encode_field(it.as_deref())));
            Bytes::from(Vec::from_iter(fields).join(&b'\t'))
        };
        Ok(versions.iter().zip(rows).map(format_line).collect())
    }

    /// Returns one line for each of `versions`.
    async fn read_all_versions(&self, table_oid: u32, versions: &[&Version]) -> Result<Vec<Bytes>> {
        let mut indexes = [const { Vec::new() }; 3];
        for (index, version) in versions.iter().enumerate() {
            let ends = [self.old.pool.lsn, self.new.pool.lsn];
            let side = ends.iter().position(|lsn| version.lsns.contains(lsn));
            indexes[side.unwrap_or(2)].push(index);
        }
        let [old_indexes, new_indexes, inner_indexes] = indexes;
        let inner_versions = Vec::from_iter(inner_indexes.iter().map(|index| versions[*index]));
        let (old, new, inner) = tokio::try_join!(
            read_lines(&self.old, versions, old_indexes),
            read_lines(&self.new, versions, new_indexes),
            self.read_inner_versions(table_oid, &inner_versions)
        )?;
        let inner = inner_indexes.into_iter().zip(inner);
        let mut lines = vec![Bytes::new(); versions.len()];
        for (index, line) in old.into_iter().chain(new).chain(inner) {
            lines[index] = line;
        }
        Ok(lines)
    }

    /// With `merging`, a row's runs are merged where they can be. Each other run but the last is a conflict.
    pub async fn read_runs(
        &self,
        table_oid: u32,
        rows: &[Row],
        id_base: u64,
        merging: Option<RunMerging<'_>>,
    ) -> Result<(Changes, InterleavedChanges)> {
        let mut writer = ChangeWriter::new(self.spool, self.columns);
        let (mut overwritten, mut details) =
            (LineWriter::new(self.spool), InterleavedChanges::default());
        let mut preceded = LineWriter::new(self.spool);
        let [unlinked_old, unlinked_new] = UNLINKED_POSITIONS.map(format_tid);
        let mut mapped_positions = std::collections::HashSet::new();
        for (chunk_index, chunk) in (0..).zip(rows.chunks(CHUNK_ROW_COUNT_MAX)) {
            let runs = chunk.iter().flat_map(|row| &row.runs);
            let versions = Vec::from_iter(runs.flat_map(|run| [&run.old, &run.new]).flatten());
            let lines = self.read_all_versions(table_oid, &versions).await?;
            let mut lines = lines.iter().map(|line| split_line(line));
            for row in chunk {
                let [earlier_tid, later_tid] =
                    [row.earlier_position, row.later_position].map(|it| it.map(format_tid));
                if let Some(tid) = &earlier_tid {
                    write_successor(&mut preceded, [tid.as_bytes(); 2], true).await?;
                }
                let mut runs = Vec::from_iter(row.runs.iter().enumerate().map(|(index, run)| {
                    let [old, new] =
                        [&run.old, &run.new].map(|it| it.as_ref().and_then(|_| lines.next()));
                    RunValues { index, old, new }
                }));
                if let Some(merging) = &merging {
                    let is_reversed = |run: &RunValues, kind| {
                        let id = id_base + row.runs[run.index].number;
                        let mut entries = merging.unmerged_entries.iter();
                        run.index > 0
                            && entries.any(|it| it.has_reversed_change(table_oid, id, kind))
                    };
                    // Joined with an earlier run, it would be reversed a second time.
                    let reversed_delete = runs
                        .pop_if(|it| it.new.is_none() && is_reversed(it, RowChangeKind::Delete));
                    for run in &mut runs {
                        if is_reversed(run, RowChangeKind::Update) {
                            run.cancel_update();
                        }
                    }
                    runs = merge_runs(runs, self.columns, merging);
                    runs.extend(reversed_delete);
                }
                let preceding_runs = runs.iter().rev().skip(1);
                for run in preceding_runs.filter(|it| it.is_empty_update()) {
                    details.empty_ids.push(id_base + row.runs[run.index].number);
                }
                let end_indexes = Vec::from_iter(
                    runs.iter()
                        .skip(1)
                        .map(|it| it.index)
                        .chain([row.runs.len()]),
                );
                for (
                    RunValues {
                        index,
                        mut old,
                        mut new,
                    },
                    end_index,
                ) in runs.into_iter().zip(end_indexes)
                {
                    let (first, id) = (&row.runs[index], id_base + row.runs[index].number);
                    if let Some((fields, version)) = old.as_mut().zip(first.old.as_ref()) {
                        let start =
                            Some(*version.lsns.start()).filter(|it| *it != self.old.pool.lsn);
                        if start.is_some() {
                            fields[0] = earlier_tid
                                .as_ref()
                                .filter(|_| index == 0)
                                .unwrap_or(&unlinked_old)
                                .as_bytes();
                        }
                        let lifetime = Lifetime {
                            start,
                            first_write: first.first_write,
                            last_write: row.runs[end_index - 1].last_write,
                        };
                        details.lifetimes.insert(id, lifetime);
                    }
                    match (&mut new, &later_tid) {
                        (Some(fields), _) if end_index < row.runs.len() => {
                            fields[0] = unlinked_new.as_bytes()
                        }
                        (Some(fields), Some(tid)) => {
                            fields[0] = tid.as_bytes();
                            if mapped_positions.insert(row.later_position) {
                                write_successor(&mut overwritten, [fields[0]; 2], true).await?;
                            }
                        }
                        _ => {}
                    }
                    if old.is_some() || new.is_some() {
                        writer
                            .write_change(id, old.as_deref(), new.as_deref())
                            .await?;
                    }
                }
            }
            let row_count = chunk_index * CHUNK_ROW_COUNT_MAX as u64;
            self.report_progress(row_count, row_count + chunk.len() as u64);
        }
        details.preceded = preceded.into_extents().await?;
        details.overwritten = overwritten.into_extents().await?;
        Ok((writer.into_changes().await?, details))
    }
}
