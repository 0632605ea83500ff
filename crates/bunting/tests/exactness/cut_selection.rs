//! Chooses the record boundaries at which to branch.

use std::collections::BTreeMap;
use std::ops::Range;

use pg_wal::layout::{SEGMENT_BYTES, WAL_PAGE_BYTES, get_boundary_before};
use pg_wal::{Decoder, Record, ResourceManager};
use rand::{rngs::StdRng, seq::IndexedRandom};
use types::Lsn;

use crate::stock_log::StockLog;

/// A shutdown checkpoint record is longer, so after such a cut it spans a page boundary.
const SHORT_REMAINDER_BYTES: Range<u64> = 8..114;
const RANDOM: &str = "random";

#[derive(Clone, Debug)]
pub struct Cut {
    pub lsn: Lsn,
    /// The same as `lsn`, unless stock recovery to `lsn` would apply the non-transactional part of
    /// an unfinished statement. Then it is the boundary before that part.
    pub oracle_lsn: Lsn,
    pub kind: String,
}

/// Returns `random_count` uniformly drawn cuts, and up to `count_per_kind` of each special kind.
/// `statements` are the names and LSN ranges of statements that ran alone.
pub fn select_cuts(
    log: &StockLog,
    statements: &[(&str, Range<Lsn>)],
    (random_count, count_per_kind): (usize, usize),
    random: &mut StdRng,
) -> Vec<Cut> {
    let mut candidates = BTreeMap::<String, Vec<(Lsn, Lsn)>>::new();
    let mut decoder = Decoder::new(log.start_lsn, &log.wal);
    let (mut boundary, mut unfinished) = (log.start_lsn, None::<UnfinishedEffect>);
    while let Some(record) = decoder.decode_next().unwrap() {
        let lsn = record.end_lsn;
        unfinished = track_effect(unfinished, &record, boundary);
        boundary = lsn;
        if unfinished.is_some_and(|effect| effect.has_concurrent_commit) {
            continue;
        }
        let oracle_lsn = unfinished.map_or(lsn, |effect| effect.start_lsn);
        let statement = statements
            .iter()
            .find(|(_, lsns)| lsns.contains(&record.start_lsn));
        let statement_kind = statement.and_then(|(name, lsns)| match unfinished {
            Some(_) => Some(format!("{name}, after a non-transactional change")),
            None => (lsn < lsns.end).then(|| format!("inside {name}")),
        });
        let kinds = [
            Some(RANDOM),
            classify_position(&record),
            classify_split(&record),
        ];
        for kind in kinds
            .into_iter()
            .flatten()
            .map(String::from)
            .chain(statement_kind)
        {
            candidates.entry(kind).or_default().push((lsn, oracle_lsn));
        }
    }
    let mut cuts = Vec::new();
    for (kind, points) in candidates {
        let count = if kind == RANDOM {
            random_count
        } else {
            count_per_kind
        };
        cuts.extend(
            points
                .choose_multiple(random, count)
                .map(|&(lsn, oracle_lsn)| Cut {
                    lsn,
                    oracle_lsn,
                    kind: kind.clone(),
                }),
        );
    }
    cuts
}

/// Returns the cuts just before the last record that starts a page of each SLRU, where the next
/// entry has no page yet, and on both sides of each SLRU truncation.
pub fn select_slru_cuts(log: &StockLog) -> Vec<Cut> {
    let (mut decoder, mut lsns) = (Decoder::new(log.start_lsn, &log.wal), BTreeMap::new());
    while let Some(record) = decoder.decode_next().unwrap() {
        let (name, is_truncation) = match (record.resource_manager, record.info) {
            (ResourceManager::Clog, 0x00) if record.main_data[..4] == [0; 4] => {
                ("wraparound", false)
            }
            (ResourceManager::Clog, 0x00) => ("a new pg_xact page", false),
            (ResourceManager::Clog, 0x10) => ("a pg_xact truncation", true),
            (ResourceManager::Multixact, 0x00) => ("a new multixact offset page", false),
            (ResourceManager::Multixact, 0x10) => ("a new multixact member page", false),
            (ResourceManager::Multixact, 0x30) => ("a multixact truncation", true),
            _ => continue,
        };
        lsns.insert(
            format!("before {name}"),
            get_boundary_before(record.start_lsn),
        );
        lsns.extend(is_truncation.then(|| (format!("after {name}"), record.end_lsn)));
    }
    let build_cut = |(kind, lsn)| Cut {
        lsn,
        oracle_lsn: lsn,
        kind,
    };
    lsns.into_iter().map(build_cut).collect()
}

fn classify_position(record: &Record) -> Option<&'static str> {
    let get_remainder = |size| record.end_lsn.0.next_multiple_of(size) - record.end_lsn.0;
    let is_switch = (record.resource_manager, record.info)
        == (ResourceManager::Xlog, pg_wal::xlog_info::SWITCH);
    Some(
        match (get_remainder(SEGMENT_BYTES), get_remainder(WAL_PAGE_BYTES)) {
            _ if is_switch => "after a segment switch",
            (0, _) => "on a segment boundary",
            (_, 0) => "on a page boundary",
            (remainder, _) if SHORT_REMAINDER_BYTES.contains(&remainder) => {
                "before a segment boundary"
            }
            (_, remainder) if SHORT_REMAINDER_BYTES.contains(&remainder) => {
                "before a page boundary"
            }
            _ => return None,
        },
    )
}

/// Each of these records leaves an index in a state that a later record completes.
fn classify_split(record: &Record) -> Option<&'static str> {
    let mut record_types =
        pg_redo::iter_record_types(stock_postgres::get_version(), record.resource_manager);
    let record_type = record_types.find(|it| it.info == record.info)?;
    Some(match (record.resource_manager, record_type.name) {
        (ResourceManager::Btree, "SPLIT_L" | "SPLIT_R") => "inside a B-tree split",
        (ResourceManager::Btree, "MARK_PAGE_HALFDEAD") => "inside a B-tree page deletion",
        (ResourceManager::Hash, "SPLIT_ALLOCATE_PAGE" | "SPLIT_PAGE") => "inside a hash split",
        (ResourceManager::Gin, "SPLIT") => "inside a GIN split",
        (ResourceManager::Gist, "PAGE_SPLIT") => "inside a GiST split",
        _ => return None,
    })
}

#[derive(Clone, Copy)]
struct UnfinishedEffect {
    start_lsn: Lsn,
    /// Zero if the transaction had no ID yet.
    xid: u32,
    /// No stock recovery has that commit without the effect, so such a cut has no oracle.
    has_concurrent_commit: bool,
}

/// Returns the state after `record`, which follows `boundary`.
fn track_effect(
    unfinished: Option<UnfinishedEffect>,
    record: &Record,
    boundary: Lsn,
) -> Option<UnfinishedEffect> {
    let Some(mut effect) = unfinished else {
        return has_nontransactional_effect(record).then_some(UnfinishedEffect {
            start_lsn: boundary,
            xid: record.xid,
            has_concurrent_commit: false,
        });
    };
    let is_commit = record.get_commit_time().is_some();
    effect.has_concurrent_commit |= is_commit;
    (!is_commit || ![0, record.xid].contains(&effect.xid)).then_some(effect)
}

/// Matches a relation map, and the update that sets `pg_database.datconnlimit` to -2.
fn has_nontransactional_effect(record: &Record) -> bool {
    match (record.resource_manager, record.info, record.blocks.first()) {
        (ResourceManager::RelationMap, ..) => true,
        (ResourceManager::Heap, 0x70, Some(block)) => {
            block.relation.database == 0 && block.data.get(80..84) == Some(&(-2i32).to_le_bytes())
        }
        _ => false,
    }
}
