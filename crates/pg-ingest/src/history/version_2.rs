//! Format version 2 stores flags as the numbers 1 to 5 among the OIDs of the rewritten relations.

use super::bursts::BurstDetector;
use super::recorder::RecorderState;
use super::summary::SummaryFlags;
use super::transaction::{MergedTransaction, OpenTransactions};
use serde::{Deserialize, Serialize};

const ANALYSIS: u32 = 1;
const MERGED_SUBTRANSACTIONS: u32 = 2;
const SCHEMA: u32 = 3;
/// Repeated for each invalidated type.
const TYPE: u32 = 4;
const POSSIBLE_ROLLBACK: u32 = 5;

pub(super) fn pack_flags(flags: SummaryFlags, oids: &mut Vec<u32>) {
    oids.extend(flags.has_analysis.then_some(ANALYSIS));
    oids.extend(
        flags
            .has_merged_subtransactions
            .then_some(MERGED_SUBTRANSACTIONS),
    );
    oids.extend(flags.invalidates_schema.then_some(SCHEMA));
    oids.extend(std::iter::repeat_n(TYPE, flags.invalidated_type_count));
}

pub(super) fn unpack_flags(oids: &mut Vec<u32>) -> SummaryFlags {
    let numbers = Vec::from_iter(oids.extract_if(.., |oid| *oid <= POSSIBLE_ROLLBACK));
    SummaryFlags {
        has_analysis: numbers.contains(&ANALYSIS),
        has_merged_subtransactions: numbers.contains(&MERGED_SUBTRANSACTIONS),
        invalidates_schema: numbers.contains(&SCHEMA),
        invalidated_type_count: numbers.iter().filter(|number| **number == TYPE).count(),
    }
}

/// A [`RecorderState`] in an ingest checkpoint of version 2.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PackedState {
    open: OpenTransactions,
    bursts: BurstDetector,
}

/// Version 1 had no bursts.
impl From<OpenTransactions> for PackedState {
    fn from(open: OpenTransactions) -> Self {
        let bursts = BurstDetector::default();
        Self { open, bursts }
    }
}

impl From<&RecorderState> for PackedState {
    fn from(state: &RecorderState) -> Self {
        let mut open = state.open.clone();
        for (xid, merged) in &state.merged.0 {
            let catalogs = open
                .0
                .entry(*xid)
                .or_default()
                .catalogs
                .get_or_insert_default();
            let oids = &mut catalogs.rewritten_relations;
            oids.push(MERGED_SUBTRANSACTIONS);
            oids.extend(merged.has_possible_rollback.then_some(POSSIBLE_ROLLBACK));
        }
        let bursts = state.bursts.clone();
        Self { open, bursts }
    }
}

impl From<PackedState> for RecorderState {
    fn from(PackedState { open, bursts }: PackedState) -> Self {
        let mut state = Self {
            open,
            bursts,
            ..Self::default()
        };
        for (xid, changes) in &mut state.open.0 {
            let Some(catalogs) = &mut changes.catalogs else {
                continue;
            };
            let has_possible_rollback = catalogs.rewritten_relations.contains(&POSSIBLE_ROLLBACK);
            if unpack_flags(&mut catalogs.rewritten_relations).has_merged_subtransactions {
                let merged = MergedTransaction {
                    has_possible_rollback,
                };
                state.merged.0.insert(*xid, merged);
            }
        }
        state
    }
}
