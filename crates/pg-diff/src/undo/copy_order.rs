//! Follows rows through a commit that both rewrote their table and updated or deleted some of them.
//!
//! Such a commit can give one row all values of another, so values do not identify a copy. But `ALTER TABLE`
//! copies the rows in their physical order, and the log has each copy and the writes before and after it.

use super::lineage::{Absence, PositionMap, write_successor};
use super::versions::{format_tid, split_line};
use crate::spool::{LineWriter, Spool};
use crate::{Result, Session};
use api::ErrorCode;
use futures::TryStreamExt;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use types::RelationId;
use types::changes::{Commit, Operation, Position};

type Digests = BTreeMap<Position, u128>;

/// `query` selects a `ctid` and an MD5 digest.
pub(super) async fn read_digests_by_position(session: &Session, query: &str) -> Result<Digests> {
    let parse_line = |line: &[u8]| {
        let mut fields = split_line(line).into_iter().flat_map(str::from_utf8);
        let (block, item) = fields.next()?.trim_matches(['(', ')']).split_once(',')?;
        let (block, item) = (block.parse().ok()?, item.parse().ok()?);
        let digest = u128::from_str_radix(fields.next()?, 16).ok()?;
        Some((Position { block, item }, digest))
    };
    let (mut lines, mut digests) = (session.copy_lines(query).await?, Digests::new());
    while let Some(line) = session.check_result(lines.try_next().await).await? {
        let (position, digest) = parse_line(&line)
            .ok_or_else(|| ErrorCode::Internal.with_message("expected a ctid and an MD5 digest"))?;
        digests.insert(position, digest);
    }
    Ok(digests)
}

/// `files` and `digests` are those before and after `commit`. A row is untraceable if it was deleted, or if
/// the order leads to a row with another digest, as after a synchronized scan.
pub(super) async fn match_by_order(
    commit: &Commit,
    [old_file, new_file]: [RelationId; 2],
    [old_digests, new_digests]: [Digests; 2],
    spool: &Arc<Spool>,
) -> Result<PositionMap> {
    // By the position of each copied version: that of its row before the commit, unless it is a new row.
    let mut sources = BTreeMap::from_iter(old_digests.keys().map(|it| (*it, Some(*it))));
    for row in commit.list_row_changes(|file| (file == old_file).then_some(0)) {
        let original = row.old.and_then(|(_, old)| sources.remove(&old)).flatten();
        sources.extend(row.new.map(|(_, new)| (new, original)));
    }
    let (mut copies, mut successors) = (Vec::new(), HashMap::new());
    for change in commit.changes.iter().filter(|it| it.relation == new_file) {
        for row in change.iter_rows() {
            let [old, new] = [row.old, row.new].map(|version| Some(version?.1));
            copies.extend(new.filter(|_| change.operation == Operation::Insert));
            successors.extend(old.map(|old| (old, new)));
        }
    }
    let (mut writer, mut unmatched) = (LineWriter::new(spool), old_digests);
    for ((source, original), copy) in sources.into_iter().zip(copies) {
        let mut current = Some(copy);
        while let Some(successor) = current.and_then(|it| successors.remove(&it)) {
            current = successor;
        }
        if let Some((old, new)) = original.zip(current)
            && unmatched.get(&old) == new_digests.get(&new)
        {
            unmatched.remove(&old);
            let is_written = old != source || new != copy;
            let [old, new] = [old, new].map(format_tid);
            write_successor(&mut writer, [old.as_bytes(), new.as_bytes()], is_written).await?;
        }
    }
    let untraceable = Absence::Untraceable.format_tid();
    for old in unmatched.into_keys().map(format_tid) {
        write_successor(&mut writer, [old.as_bytes(), untraceable.as_bytes()], true).await?;
    }
    Ok(PositionMap::Rows(writer.into_extents().await?))
}
