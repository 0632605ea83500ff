//! Follows the rows of a table through a part of the log, by their `ctid`.
//!
//! **Invariant:** two versions belong to one row only if the log links them, or if one is a copy of the
//! other that `rewrites.rs` or `restored_rows.rs` finds.

use crate::earlier_undos::classify_writes;
use crate::restored_rows::{DeletedRows, UndoCommit, read_digests};
use crate::rewrites::{list_rewrites, match_rows};
use crate::sessions::{Snapshots, open_session};
use outcomes::ErrorCode;
use pg_session::spool::{Extent, LineWriter, Spool};
use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use types::changes::{ChangeQuery, Commit, CommitSelection, Operation, Position};
use types::history::WriteCounts;
use types::{Lsn, RelationId, Timestamp};
use undo_plan::Result;
use undo_plan::ledger::EarlierUndo;
use undo_plan::net::list_net_changes;
use undo_plan::positions::{Absence, Cut, format_tid};

/// A commit can be stamped earlier than one that precedes it in the log.
const STAMP_MARGIN: Duration = Duration::from_secs(5);
/// A period with more instants that cannot be resolved has itself left the retention window.
const OMITTED_INSTANT_COUNT_MAX: usize = 16;

/// What some commits did to the rows that existed before them.
pub enum PositionMap {
    /// The lines of `write_successor`. Any other row keeps its `ctid`.
    Rows(Vec<Extent>),
    AllRows(Absence),
}

/// `is_written` is false if a rewrite has only copied the row.
pub(crate) async fn write_successor(
    writer: &mut LineWriter<'_>,
    tids: [&[u8]; 2],
    is_written: bool,
) -> Result<()> {
    for field in [tids[0], tids[1], if is_written { b"t" } else { b"f" }] {
        writer.write_field(field);
    }
    writer.end_line().await
}

pub(crate) async fn read_write_counts(
    snapshots: &dyn Snapshots,
    commit: &Commit,
) -> Result<Vec<(RelationId, WriteCounts)>> {
    let query = ChangeQuery {
        selection: CommitSelection::Commits(vec![commit.after]),
        relations: Some(Vec::new()),
    };
    Ok(snapshots.resolve_changes(query).await?.counts)
}

/// Lists the commits between two cuts in pages that each fit in a `ChangeSet`.
pub struct CommitPages<'a> {
    snapshots: &'a dyn Snapshots,
    files: Vec<RelationId>,
    lsns: Range<Lsn>,
    start_time: Timestamp,
    omitted_instant_count: usize,
    /// Latest first.
    periods: Vec<Range<Timestamp>>,
}

impl<'a> CommitPages<'a> {
    /// Selects the commits that changed a catalog or one of `files`, with only the changes of `files`.
    pub fn new(
        snapshots: &'a dyn Snapshots,
        cuts: Range<Cut>,
        files: impl IntoIterator<Item = RelationId>,
    ) -> Self {
        let lsns = cuts.start.lsn..cuts.end.lsn;
        let period = cuts.start.time - STAMP_MARGIN..cuts.end.time + STAMP_MARGIN;
        Self {
            snapshots,
            files: Vec::from_iter(files),
            periods: Vec::from_iter((!lsns.is_empty()).then_some(period)),
            lsns,
            omitted_instant_count: 0,
            start_time: cuts.start.time - Duration::from_micros(1),
        }
    }

    /// Whether the pages so far lack a commit whose transaction started before the retention window.
    pub fn has_omitted_commits(&self) -> bool {
        self.omitted_instant_count > 0
    }

    pub async fn read_page(&mut self) -> Result<Option<Vec<Commit>>> {
        while let Some(period) = self.periods.pop() {
            let (since, until) = (period.start, period.end);
            let query = ChangeQuery {
                selection: CommitSelection::Period { since, until },
                relations: Some(self.files.clone()),
            };
            let middle = Timestamp(since.0.midpoint(until.0));
            match self.snapshots.resolve_changes(query).await {
                Err(error) if error.code == ErrorCode::LimitExceeded && middle > since => {
                    self.periods.extend([middle..until, since..middle]);
                }
                // The margin may reach outside the retention window.
                Err(error)
                    if error.code == ErrorCode::TimeOutOfRange && since < self.start_time =>
                {
                    self.periods.push(self.start_time..until);
                }
                // A transaction that started before the window has no complete list of changes. If its commit
                // is omitted, a row that it wrote is not found, which is a conflict or a refusal.
                Err(error)
                    if error.code == ErrorCode::TimeOutOfRange
                        && self.omitted_instant_count < OMITTED_INSTANT_COUNT_MAX =>
                {
                    if middle > since {
                        self.periods.extend([middle..until, since..middle]);
                    } else {
                        self.omitted_instant_count += 1;
                    }
                }
                result => {
                    let mut commits = result?.commits;
                    commits.retain(|commit| self.lsns.contains(&commit.before));
                    return Ok(Some(commits));
                }
            }
        }
        Ok(None)
    }
}

/// Leaves in `positions` only those of `file` at which no commit within `cuts` can have added a version.
pub async fn remove_written_positions(
    snapshots: &dyn Snapshots,
    file: RelationId,
    cuts: Range<Cut>,
    positions: &mut HashSet<Position>,
) -> Result<()> {
    let mut pages = CommitPages::new(snapshots, cuts, Some(file));
    while !positions.is_empty()
        && let Some(commits) = pages.read_page().await?
    {
        if commits
            .iter()
            .any(|it| it.created_relations.contains(&file))
        {
            positions.clear();
        }
        let changes = commits.iter().flat_map(|it| &it.changes);
        for (_, position) in changes
            .flat_map(|it| it.iter_rows())
            .filter_map(|row| row.new)
        {
            positions.remove(&position);
        }
    }
    if pages.omitted_instant_count > 0 {
        positions.clear();
    }
    Ok(())
}

/// Reads the log of one table forwards.
pub struct RowTracer<'a> {
    pub snapshots: &'a dyn Snapshots,
    pub spool: &'a Arc<Spool>,
    pub table_oid: u32,
    pub cut: Cut,
    /// The table's file at `cut`, or `None` if the table does not exist there.
    pub file: Option<RelationId>,
    /// A truncation whose commit inserts only rows that the table had makes the rows untraceable, not deleted.
    pub detects_reinsertion: bool,
    /// If false, a row that an earlier undo restored or replaced counts as deleted.
    pub follows_restorations: bool,
    /// Those that wrote the table.
    pub earlier_undos: Vec<EarlierUndo>,
    pub deleted_rows: DeletedRows,
    /// For the commits that it has passed, in log order.
    pub maps: Vec<PositionMap>,
}

impl RowTracer<'_> {
    /// `later_filenode` is the table's file number at `end` or after it.
    pub async fn advance_to(&mut self, end: Cut, later_filenode: u32) -> Result<()> {
        if let Some(file) = self.file.filter(|file| file.file_number != later_filenode) {
            for rewrite in
                list_rewrites(self.snapshots, self.table_oid, file, self.cut..end).await?
            {
                let cuts = Cut::enclose_commit(&rewrite.commit);
                self.add_logged_changes(cuts.start).await?;
                let map = match_rows(
                    &rewrite,
                    self.snapshots,
                    self.spool,
                    self.detects_reinsertion,
                )
                .await?;
                if matches!(map, PositionMap::AllRows(Absence::Deleted))
                    && self.may_be_restored(&rewrite.commit)
                {
                    let before = open_session(self.snapshots, cuts.start.lsn).await?;
                    let rows = read_digests(&before, self.table_oid, &[], None).await?;
                    let pairs = Vec::from_iter(rows.into_iter().map(|row| {
                        (
                            row.position,
                            self.deleted_rows.add_row(cuts.start.lsn, row.position),
                        )
                    }));
                    self.add_map(pairs).await?;
                } else {
                    self.maps.push(map);
                }
                (self.cut, self.file) = (cuts.end, rewrite.new_file);
            }
        }
        self.add_logged_changes(end).await
    }

    /// Completes `maps`. The tracer must be at the head, where the table has the file number `filenode`.
    pub async fn finish_maps(&mut self, filenode: u32) -> Result<()> {
        if self.file.is_some_and(|file| file.file_number != filenode) {
            self.maps.push(PositionMap::AllRows(Absence::Untraceable));
        }
        let placeholders = self.deleted_rows.list_unrestored().into_iter();
        self.add_map(
            placeholders
                .map(|it| (it, Absence::Deleted.get_position()))
                .collect(),
        )
        .await
    }

    /// Whether an earlier undo may have restored a row that `commit` deleted. An undo itself deletes and
    /// inserts the rows that it cannot update.
    fn may_be_restored(&self, commit: &Commit) -> bool {
        let mut undos = self.earlier_undos.iter();
        self.follows_restorations
            && undos.any(|it| it.is_commit(commit) || it.covers_commit(commit))
    }

    fn is_undo(&self, commit: &Commit) -> bool {
        self.earlier_undos.iter().any(|it| it.is_commit(commit))
    }

    async fn add_logged_changes(&mut self, end: Cut) -> Result<()> {
        let cuts = std::mem::replace(&mut self.cut, end)..end;
        let Some(file) = self.file else {
            return Ok(());
        };
        let mut pages = CommitPages::new(self.snapshots, cuts, Some(file));
        while let Some(commits) = pages.read_page().await? {
            let mut commits = commits.into_iter().peekable();
            while let Some(first) = commits.next() {
                let mut run = vec![first];
                while let Some(commit) = commits.next_if(|next| {
                    let mut undos = self.earlier_undos.iter();
                    !self.is_undo(&run[0])
                        && !self.is_undo(next)
                        && undos.all(|it| it.covers_commit(&run[0]) == it.covers_commit(next))
                }) {
                    run.push(commit);
                }
                self.add_commits(file, run).await?;
            }
        }
        Ok(())
    }

    /// `commits` are one earlier undo, or consecutive commits that the same earlier undos cover.
    async fn add_commits(&mut self, file: RelationId, mut commits: Vec<Commit>) -> Result<()> {
        let first = &mut commits[0];
        let (is_undo, may_be_restored) = (self.is_undo(first), self.may_be_restored(first));
        let (before, after) = (first.before, first.after);
        let undos = Vec::from_iter(self.earlier_undos.iter().filter(|it| it.is_commit(first)));
        let writes = classify_writes(
            self.snapshots,
            self.table_oid,
            file,
            &self.earlier_undos,
            first,
        )
        .await?;
        for change in commits.iter_mut().flat_map(|commit| &mut commit.changes) {
            if change.operation == Operation::MoveOut {
                change.operation = Operation::Update(Absence::Moved.get_position());
            }
        }
        let files = tokio::task::spawn_blocking(|| {
            list_net_changes(commits, Some, |_| false, &HashSet::new(), &HashSet::new())
        })
        .await;
        let files = files.map_err(|error| ErrorCode::Internal.with_message(error))?;
        let (mut pairs, mut inserted) = (Vec::new(), Vec::new());
        for change in files.into_values().flatten() {
            let is_move = change
                .new
                .is_some_and(|new| new.block == Absence::Moved as u32);
            inserted.extend(
                change
                    .new
                    .filter(|_| is_undo && !is_move && change.old.is_none()),
            );
            let Some(old) = change.old else { continue };
            let new = match change.new {
                Some(_) if is_move => Absence::Moved.get_position(),
                Some(new) if !writes.replaced.contains(&old) => new,
                Some(_) if self.follows_restorations => Absence::Untraceable.get_position(),
                None if writes.moved.contains(&old) => Absence::Moved.get_position(),
                None if may_be_restored => self.deleted_rows.add_row(before, old),
                _ => Absence::Deleted.get_position(),
            };
            pairs.push((old, new));
        }
        let has_updates = is_undo
            && pairs
                .iter()
                .any(|(_, new)| new.block <= Absence::Untraceable as u32);
        let mut restored = Vec::new();
        if is_undo {
            let undo = UndoCommit {
                lsns: before..after,
                ranges: &undos,
                inserted,
                has_updates,
            };
            restored = self
                .deleted_rows
                .match_versions(self.snapshots, self.table_oid, undo)
                .await?;
        }
        self.add_map(pairs).await?;
        self.add_map(restored).await
    }

    async fn add_map(&mut self, pairs: Vec<(Position, Position)>) -> Result<()> {
        let mut writer = LineWriter::new(self.spool);
        for (old, new) in pairs {
            let [old, new] = [old, new].map(format_tid);
            write_successor(&mut writer, [old.as_bytes(), new.as_bytes()], true).await?;
        }
        let extents = writer.into_extents().await?;
        self.maps
            .extend((!extents.is_empty()).then_some(PositionMap::Rows(extents)));
        Ok(())
    }
}
