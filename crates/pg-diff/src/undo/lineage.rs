//! Follows the rows of a table through a part of the log, by their `ctid`.
//!
//! **Invariant:** two versions belong to one row only if the log links them, or `rewrites.rs` does.

use super::Snapshots;
use super::net::list_net_changes;
use super::rewrites::list_rewrites;
use super::versions::format_tid;
use crate::Result;
use crate::repair::ledger::EarlierUndo;
use crate::spool::{Extent, LineWriter, Spool};
use api::ErrorCode;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use types::changes::{ChangeQuery, Commit, CommitSelection, Operation, Position};
use types::{Lsn, RelationId, Timestamp};

/// A commit can be stamped earlier than one that precedes it in the log.
const STAMP_MARGIN: Duration = Duration::from_secs(5);
/// A period with more instants that cannot be resolved has itself left the retention window.
const OMITTED_INSTANT_COUNT_MAX: usize = 16;

/// A record boundary, with the stamp of an adjacent commit.
#[derive(Clone, Copy)]
pub struct Cut {
    pub lsn: Lsn,
    pub time: Timestamp,
}

impl Cut {
    pub fn enclose_commit(commit: &Commit) -> Range<Self> {
        let time = commit.time;
        let [start, end] = [commit.before, commit.after].map(|lsn| Self { lsn, time });
        start..end
    }
}

/// Why a row has no later version in its table. Each is stored as a `ctid` in a block that no file has.
#[derive(Clone, Copy)]
#[repr(u32)]
pub(crate) enum Absence {
    Moved = u32::MAX,
    Deleted = u32::MAX - 1,
    /// The row may still exist.
    Untraceable = u32::MAX - 2,
}

impl Absence {
    fn get_position(self) -> Position {
        Position {
            block: self as u32,
            item: 1,
        }
    }

    pub fn format_tid(self) -> String {
        format_tid(self.get_position())
    }
}

/// What some commits did to the rows that existed before them.
pub(crate) enum PositionMap {
    /// The lines of `write_successor`. Any other row keeps its `ctid`.
    Rows(Vec<Extent>),
    AllRows(Absence),
}

/// `is_written` is false if a rewrite has only copied the row.
pub(super) async fn write_successor(
    writer: &mut LineWriter<'_>,
    tids: [&[u8]; 2],
    is_written: bool,
) -> Result<()> {
    for field in [tids[0], tids[1], if is_written { b"t" } else { b"f" }] {
        writer.write_field(field);
    }
    writer.end_line().await
}

/// Lists the commits between two cuts in pages that each fit in a `ChangeSet`.
pub(super) struct CommitPages<'a> {
    snapshots: &'a dyn Snapshots,
    file: Option<RelationId>,
    lsns: Range<Lsn>,
    start_time: Timestamp,
    omitted_instant_count: usize,
    /// Latest first.
    periods: Vec<Range<Timestamp>>,
}

impl<'a> CommitPages<'a> {
    /// Selects the commits that changed a catalog or `file`, with only the changes of `file`.
    pub fn new(snapshots: &'a dyn Snapshots, cuts: Range<Cut>, file: Option<RelationId>) -> Self {
        let lsns = cuts.start.lsn..cuts.end.lsn;
        let period = cuts.start.time - STAMP_MARGIN..cuts.end.time + STAMP_MARGIN;
        Self {
            snapshots,
            file,
            periods: Vec::from_iter((!lsns.is_empty()).then_some(period)),
            lsns,
            omitted_instant_count: 0,
            start_time: cuts.start.time - Duration::from_micros(1),
        }
    }

    pub async fn read_page(&mut self) -> Result<Option<Vec<Commit>>> {
        while let Some(period) = self.periods.pop() {
            let (since, until) = (period.start, period.end);
            let query = ChangeQuery {
                selection: CommitSelection::Period { since, until },
                relations: Some(Vec::from_iter(self.file)),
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

/// Reads the log of one table forwards.
pub(crate) struct RowTracer<'a> {
    pub snapshots: &'a dyn Snapshots,
    pub spool: &'a Arc<Spool>,
    pub table_oid: u32,
    pub cut: Cut,
    /// The table's file at `cut`, or `None` if the table does not exist there.
    pub file: Option<RelationId>,
    /// Those that wrote the table.
    pub earlier_undos: Vec<EarlierUndo>,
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
                let deletion = self.classify_deletion(&rewrite.commit);
                let map = rewrite.match_rows(self.snapshots, self.spool, deletion);
                self.maps.push(map.await?);
                (self.cut, self.file) = (cuts.end, rewrite.new_file);
            }
        }
        self.add_logged_changes(end).await
    }

    /// The log does not link a deleted row with the insert by which an undo restored it.
    fn classify_deletion(&self, commit: &Commit) -> Absence {
        let mut undos = self.earlier_undos.iter();
        if undos.any(|undo| undo.involves_commit(commit)) {
            return Absence::Untraceable;
        }
        Absence::Deleted
    }

    async fn add_logged_changes(&mut self, end: Cut) -> Result<()> {
        let cuts = std::mem::replace(&mut self.cut, end)..end;
        let Some(file) = self.file else {
            return Ok(());
        };
        let mut pages = CommitPages::new(self.snapshots, cuts, Some(file));
        while let Some(mut commits) = pages.read_page().await? {
            for commit in &mut commits {
                let deletion = self.classify_deletion(commit);
                for change in &mut commit.changes {
                    change.operation = match change.operation {
                        Operation::MoveOut => Operation::Update(Absence::Moved.get_position()),
                        Operation::Delete => Operation::Update(deletion.get_position()),
                        operation => operation,
                    };
                }
            }
            let files = tokio::task::spawn_blocking(|| list_net_changes(commits, Some)).await;
            let files = files.map_err(|error| ErrorCode::Internal.with_message(error))?;
            let mut writer = LineWriter::new(self.spool);
            for change in files.into_values().flatten() {
                let Some((old, mut new)) = change.old.zip(change.new) else {
                    continue;
                };
                if new.block >= Absence::Untraceable as u32 {
                    new.item = 1;
                }
                let [old, new] = [old, new].map(format_tid);
                write_successor(&mut writer, [old.as_bytes(), new.as_bytes()], true).await?;
            }
            let extents = writer.into_extents().await?;
            self.maps
                .extend((!extents.is_empty()).then_some(PositionMap::Rows(extents)));
        }
        Ok(())
    }
}
