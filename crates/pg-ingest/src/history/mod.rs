//! What happened in a branch: schema changes, large deletes and updates, and write activity.
//!
//! Ingest does no I/O for this. It counts rows per transaction, and stores a summary for
//! each notable commit, with file numbers and the positions of changed catalog rows. A query turns
//! those into names by reading the catalog pages as they were at that commit.
//! `docs/internals/history.md` has the design.

mod action_index;
mod actions;
mod activity;
mod all_commits;
mod bursts;
mod catalog_rows;
mod catalogs;
mod definitions;
mod describe;
mod encodings;
mod list;
mod names;
mod recorder;
mod relation_versions;
mod row_events;
mod sequences;
mod sessions;
mod summary;
mod thresholds;
mod toast_bursts;
mod traces;
mod transaction;
mod version_2;

pub(crate) use action_index::push_action_entry;
pub(crate) use activity::merge_activity;
pub use catalogs::PageSource;
pub(crate) use recorder::{Recorder, RecorderState};
pub(crate) use transaction::OpenTransactions;
pub(crate) use version_2::PackedState;

use crate::key::Kind;
use crate::{Error, Result};
use layers::Batch;
use serde::{Serialize, de::DeserializeOwned};
use types::{Key, Lsn, Timestamp};

/// A sequence of keys, each of which covers a fixed span of commit times.
#[derive(Clone, Copy)]
struct Series {
    kind: Kind,
    id: u8,
    seconds_per_key: u64,
}

impl Series {
    const fn new(kind: Kind, id: u8, seconds_per_key: u64) -> Self {
        Self {
            kind,
            id,
            seconds_per_key,
        }
    }

    fn build_key(self, second: u64) -> Key {
        self.kind
            .build_key(u128::from(self.id) << 64 | u128::from(second / self.seconds_per_key))
    }

    fn contains_key(self, key: Key) -> bool {
        key.0 >> 64 == self.build_key(0).0 >> 64
    }

    /// Returns the keys that cover the seconds from `first` through `last`.
    fn list_keys(self, first: u64, last: u64) -> Vec<Key> {
        (self.build_key(first).0..=self.build_key(last).0)
            .map(Key)
            .collect()
    }
}

/// The seconds in which [`SUMMARIES`] has a value.
const SUMMARY_INDEX: Series = Series::new(Kind::History, 0, 4 * 3600);
const SUMMARIES: Series = Series::new(Kind::History, 1, 1);
/// By the second in which a burst starts.
const BURSTS: Series = Series::new(Kind::History, 2, 4 * 3600);
/// The entries of the next two series before format version 4, by the second in which a run starts.
/// Release c1fd502 would read another series of `Kind::History` as bursts.
const ACTIONS: Series = Series::new(Kind::ChangeIndex, 3, 3600);
/// The last entry of each run, by the second in which the run starts.
const RUN_ENDS: Series = Series::new(Kind::ChangeIndex, 4, 60);
/// The entries with DDL or a bookkeeping write, by their own second.
const RUN_CHANGES: Series = Series::new(Kind::ChangeIndex, 5, 60);
const ACTIVITY_BY_SECOND: Series = Series::new(Kind::Activity, 0, 300);
const ACTIVITY_BY_MINUTE: Series = Series::new(Kind::Activity, 1, 4 * 3600);
/// The commits whose activity may include rows that were rolled back.
const UNCERTAIN_COMMITS: Series = Series::new(Kind::Activity, 2, 4 * 3600);

const MICROSECONDS_PER_SECOND: i64 = 1_000_000;

fn get_second(time: Timestamp) -> u64 {
    (time.0.max(0) / MICROSECONDS_PER_SECOND) as u64
}

fn get_second_start(second: u64) -> Timestamp {
    Timestamp(second as i64 * MICROSECONDS_PER_SECOND)
}

/// Deletes the keys whose span ends before `time`.
pub(crate) fn expire_history(time: Timestamp, lsn: Lsn, batch: &mut Batch) {
    let second = get_second(time);
    for (series, second) in [
        (SUMMARY_INDEX, second),
        (SUMMARIES, second),
        (BURSTS, second.saturating_sub(bursts::BURST_SECONDS_MAX)),
        (ACTIONS, second),
        (RUN_ENDS, second),
        (RUN_CHANGES, second),
        (ACTIVITY_BY_SECOND, second),
        (ACTIVITY_BY_MINUTE, second),
        (UNCERTAIN_COMMITS, second),
    ] {
        let (first_key, retained_key) = (series.build_key(0), series.build_key(second));
        if first_key < retained_key {
            batch.delete_range(first_key..=Key(retained_key.0 - 1), lsn);
        }
    }
}

/// Returns the image of a key of [`Kind::History`] or [`Kind::ChangeIndex`], given the
/// concatenation of its versions.
pub(crate) fn merge_history(key: Key, value: Vec<u8>) -> Result<Vec<u8>> {
    if BURSTS.contains_key(key) {
        bursts::merge_bursts(&value)
    } else if ACTIONS.contains_key(key) || RUN_ENDS.contains_key(key) {
        action_index::merge_entries(&value, ACTIONS.contains_key(key))
    } else {
        Ok(value)
    }
}

/// Replaces the error of a read below the horizon by the default value.
fn ignore_expired<T: Default>(result: Result<T>) -> Result<T> {
    match result {
        Err(Error::Layers(layers::Error::BelowHorizon { .. })) => Ok(T::default()),
        result => result,
    }
}

fn encode_entry(entry: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(entry, output).expect("writing to a Vec must succeed");
}

fn take_entry<T: DeserializeOwned>(value: &mut &[u8]) -> Result<T> {
    let entry;
    (entry, *value) =
        postcard::take_from_bytes(value).map_err(|error| Error::for_value("history", error))?;
    Ok(entry)
}

/// Every value of the history is a concatenation of entries.
fn decode_entries<T: DeserializeOwned>(mut value: &[u8]) -> Result<Vec<T>> {
    std::iter::from_fn(|| (!value.is_empty()).then(|| take_entry(&mut value))).collect()
}
