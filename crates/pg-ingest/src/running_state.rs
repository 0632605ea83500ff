//! What a read replica must know about the transactions that run at its first position: one key on
//! shard 0, with an image at each shutdown checkpoint and a delta for each standby record. From format
//! version 4 on, locks and assignments go to [`crate::transaction_buckets`], and a read adds them.
//!
//! The value is a superset, and `pg_xact` says which of its transactions still run. It is empty while
//! no shutdown checkpoint has been ingested in format version 3.

use crate::cursor::Counters;
use crate::slru::TransactionStatus;
use crate::transaction_buckets::{self, BucketWriter, Entry, NO_RELATION};
use crate::{BranchReader, Error, key};
use anyhow::{Result, bail};
use layers::{Batch, VersionKind};
use pg_wal::{CheckPoint, FieldReader, Record, ResourceManager, xlog_info};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use types::boot::{RunningState, RunningStateReply};
use types::{ClusterFormat, FIRST_NORMAL_XID, FormatVersion, Lsn, Slru, is_earlier_id};

/// The first byte of a delta, which the record's main data follows.
const LOCKS: u8 = 0;
const RUNNING_TRANSACTIONS: u8 = 1;
const ASSIGNMENT: u8 = 2;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Candidates {
    /// Every earlier transaction has ended.
    oldest_xid: u32,
    /// The subtransactions that the log has assigned to each top-level transaction.
    assignments: BTreeMap<u32, Vec<u32>>,
    /// The transaction, database and relation of each `ACCESS EXCLUSIVE` lock.
    locks: BTreeSet<[u32; 3]>,
}

enum Change {
    Entries(Vec<Entry>),
    RunningTransactions {
        next_xid: u32,
        oldest_xid: u32,
        is_overflowed: bool,
        xids: BTreeSet<u32>,
    },
}

impl Change {
    fn parse(tag: u8, main_data: &[u8]) -> Result<Self> {
        let words = main_data.as_chunks().0.iter();
        let words = Vec::from_iter(words.copied().map(u32::from_le_bytes));
        Ok(match (tag, &words[..]) {
            (LOCKS, [_count, locks @ ..]) => Self::Entries(locks.as_chunks().0.to_vec()),
            (ASSIGNMENT, [top_xid, _count, xids @ ..]) => {
                let build_entry = |xid: &u32| [*xid, *top_xid, NO_RELATION];
                Self::Entries(xids.iter().map(build_entry).collect())
            }
            (RUNNING_TRANSACTIONS, [_, _, flag, next_xid, oldest_xid, _, xids @ ..]) => {
                Self::RunningTransactions {
                    next_xid: *next_xid,
                    oldest_xid: *oldest_xid,
                    is_overflowed: flag & 0xFF != 0,
                    xids: xids.iter().copied().collect(),
                }
            }
            _ => bail!("a delta with tag {tag} has {} words", words.len()),
        })
    }
}

/// Adds the versions that `record` causes. A shutdown checkpoint must not be in `counters` yet.
#[inline]
pub(crate) fn push_change(
    record: &Record,
    counters: &Counters,
    format: &ClusterFormat,
    buckets: &mut BucketWriter,
    batch: &mut Batch,
) -> Result<()> {
    let (operation, lsn) = (u32::from(record.info), record.end_lsn);
    let tag = match record.resource_manager {
        ResourceManager::Standby if operation == pg_abi::XLOG_STANDBY_LOCK => LOCKS,
        ResourceManager::Standby if operation == pg_abi::XLOG_RUNNING_XACTS => RUNNING_TRANSACTIONS,
        ResourceManager::Transaction
            if operation & pg_abi::XLOG_XACT_OPMASK == pg_abi::XLOG_XACT_ASSIGNMENT =>
        {
            ASSIGNMENT
        }
        ResourceManager::Xlog if record.info == xlog_info::CHECKPOINT_SHUTDOWN => {
            let image = postcard::to_stdvec(&Candidates {
                oldest_xid: CheckPoint::decode(record.main_data)?.next_full_xid as u32,
                ..Candidates::default()
            })?;
            batch.push_version(key::RUNNING_STATE, lsn, VersionKind::Image, &image);
            buckets.delete_ended(None, counters, lsn, batch);
            return Ok(());
        }
        _ => return Ok(()),
    };
    // A delta that cannot be applied would fail every compaction.
    match Change::parse(tag, record.main_data)? {
        Change::Entries(entries) if format.supports(FormatVersion::V4) => {
            buckets.push_entries(&entries, counters, lsn, batch);
            return Ok(());
        }
        Change::Entries(_) => {}
        Change::RunningTransactions { oldest_xid, .. } => {
            buckets.delete_ended(Some(oldest_xid), counters, lsn, batch)
        }
    }
    let delta = [&[tag], record.main_data].concat();
    batch.push_version(key::RUNNING_STATE, lsn, VersionKind::Delta, &delta);
    Ok(())
}

pub(crate) fn apply_deltas<'a>(
    base: &[u8],
    mut deltas: impl Iterator<Item = &'a [u8]>,
) -> Result<Vec<u8>> {
    if base.is_empty() {
        return Ok(Vec::new());
    }
    let mut candidates: Candidates = postcard::from_bytes(base)?;
    deltas.try_for_each(|delta| candidates.apply_delta(delta))?;
    Ok(postcard::to_stdvec(&candidates)?)
}

impl Candidates {
    fn apply_delta(&mut self, delta: &[u8]) -> Result<()> {
        let mut fields = FieldReader::new(delta);
        match Change::parse(fields.read_u8()?, fields.read_remaining())? {
            Change::Entries(entries) => self.add_entries(entries),
            Change::RunningTransactions {
                next_xid,
                oldest_xid,
                is_overflowed,
                xids,
            } => {
                let may_run = |xid: u32| !is_earlier_id(xid, next_xid) || xids.contains(&xid);
                self.assignments.retain(|xid, _| may_run(*xid));
                // A subtransaction can hold a lock, and an overflowed record lists none.
                self.locks.retain(|[xid, ..]| {
                    may_run(*xid) || is_overflowed && !is_earlier_id(*xid, oldest_xid)
                });
                self.oldest_xid = oldest_xid;
            }
        }
        Ok(())
    }

    fn add_entries(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            match entry {
                [xid, top_xid, NO_RELATION] => {
                    self.assignments.entry(top_xid).or_default().push(xid)
                }
                lock => _ = self.locks.insert(lock),
            }
        }
    }

    /// `xids` are the running transactions and subtransactions, oldest first.
    fn select_running(mut self, mut xids: Vec<u32>) -> RunningState {
        let running = BTreeSet::from_iter(xids.iter().copied());
        self.assignments.retain(|top_xid, children| {
            children.retain(|xid| running.contains(xid));
            running.contains(top_xid) && !children.is_empty()
        });
        let assigned = BTreeSet::from_iter(self.assignments.values().flatten());
        xids.retain(|xid| !assigned.contains(xid));
        self.locks.retain(|[xid, ..]| running.contains(xid));
        RunningState {
            xids,
            assignments: self.assignments.into_iter().collect(),
            locks: self.locks.into_iter().collect(),
        }
    }
}

impl BranchReader {
    /// `lsn` must be a record boundary. Only shard 0 can answer.
    pub async fn read_running_state(&self, lsn: Lsn) -> crate::Result<RunningStateReply> {
        let (cursor, databases, value) = tokio::try_join!(
            self.read_cursor(lsn),
            self.read_databases(lsn),
            self.read_value(key::RUNNING_STATE, lsn)
        )?;
        // A branch's own log begins with a shutdown checkpoint, so no inherited transaction commits.
        if lsn == self.start.lsn || cursor.counters.shutdown_lsn == cursor.point.last_record_lsn {
            return Ok(RunningStateReply::Known(RunningState::default()));
        } else if value.is_empty() {
            return Ok(RunningStateReply::Unrecorded);
        } else if !databases.pending.is_empty() {
            return Ok(RunningStateReply::HasDeferredEffects);
        }
        let mut candidates: Candidates = postcard::from_bytes(&value)
            .map_err(|error| Error::for_value("running state", error))?;
        let (oldest_xid, slru) = (candidates.oldest_xid, Slru::TransactionStatus);
        let distance = (cursor.counters.next_full_xid as u32).wrapping_sub(oldest_xid) as i32;
        let xids = (0..distance.max(0) as u32).map(|offset| oldest_xid.wrapping_add(offset));
        let get_page_number = |xid| slru.locate_entry(xid).0;
        let mut page_numbers = Vec::new();
        for page_number in xids.clone().map(get_page_number) {
            if page_numbers.last() != Some(&page_number) {
                page_numbers.push(page_number);
            }
        }
        let keys = Vec::from_iter(page_numbers.iter().map(|it| key::build_slru_key(slru, *it)));
        let (pages, mut page_index) = (self.read_values(&keys, lsn).await?, 0);
        let running_xids = xids.filter(|xid| {
            let (page_number, index) = slru.locate_entry(*xid);
            page_index += usize::from(page_numbers[page_index] != page_number);
            *xid >= FIRST_NORMAL_XID
                && TransactionStatus::read_entry(&pages[page_index], index).is_none()
        });
        let (running_xids, mut keys) = (Vec::from_iter(running_xids), Vec::new());
        for &xid in &running_xids {
            let key = transaction_buckets::build_bucket_key(&cursor.counters, xid);
            if keys.last() != Some(&key) {
                keys.push(key);
            }
        }
        for bucket in self.read_values(&keys, lsn).await? {
            let entries = transaction_buckets::decode_entries(&bucket)
                .map_err(|error| Error::for_value("running state", error))?;
            candidates.add_entries(entries);
        }
        let state = candidates.select_running(running_xids);
        Ok(RunningStateReply::Known(state))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply_words(candidates: &mut Candidates, tag: u8, words: &[u32]) {
        let bytes = words.iter().flat_map(|word| word.to_le_bytes());
        let delta = Vec::from_iter([tag].into_iter().chain(bytes));
        candidates.apply_delta(&delta).unwrap();
    }

    #[test]
    fn keeps_a_subtransaction_lock_through_an_overflowed_list_and_drops_ended_ones() {
        let mut candidates = Candidates::default();
        apply_words(&mut candidates, LOCKS, &[3, 9, 5, 1, 11, 5, 2, 13, 5, 3]);
        apply_words(&mut candidates, ASSIGNMENT, &[10, 2, 11, 12]);
        apply_words(&mut candidates, ASSIGNMENT, &[14, 1, 15]);
        apply_words(
            &mut candidates,
            RUNNING_TRANSACTIONS,
            &[1, 0, 1, 16, 10, 15, 10],
        );
        assert_eq!(candidates.oldest_xid, 10);
        assert_eq!(Vec::from_iter(candidates.assignments.keys()), [&10]);
        let expected = RunningState {
            xids: vec![10, 16],
            assignments: vec![(10, vec![11])],
            locks: vec![[11, 5, 2]],
        };
        assert_eq!(candidates.select_running(vec![10, 11, 16]), expected);
    }
}
