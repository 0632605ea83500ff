//! Finds the provenance records of commits. Each precedes its commit record, usually in the same segment.

use super::scanner::Scanner;
use super::{ChangeIndex, Part};
use crate::{Error, Result};
use bytes::Bytes;
use provenance::{FullRecord, Record};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use types::Lsn;
use types::changes::{Commit, Operation, Provenance};

/// Scans the stored records backwards.
pub(crate) struct RecordFinder<'a> {
    scanner: Scanner<'a>,
    /// The end and the main data of the scanned records, by transaction.
    records: FxHashMap<u64, (Lsn, Bytes)>,
    /// Where the scanned range starts.
    start_lsn: Lsn,
    /// No transaction with this or a later ID has a record before that range.
    next_full_xid: u64,
}

fn decode_record((lsn, bytes): &(Lsn, Bytes)) -> Result<Record> {
    Record::decode(bytes, lsn.0).map_err(|error| Error::for_value("provenance", error))
}

impl<'a> RecordFinder<'a> {
    pub fn new(index: ChangeIndex<'a>) -> Self {
        Self {
            scanner: Scanner::new(index.reader, index.log, index.head_lsn, Part::Provenance),
            records: FxHashMap::default(),
            start_lsn: Lsn(u64::MAX),
            next_full_xid: u64::MAX,
        }
    }

    /// Adds the segment before the scanned range, and forgets the records past `lsn`.
    /// Returns false if that segment has expired, or if an earlier release ingested it.
    async fn scan_segment(&mut self, lsn: Lsn) -> Result<bool> {
        let end_lsn = lsn.min(self.start_lsn);
        self.records.retain(|_, record| record.0 <= lsn);
        (self.start_lsn, self.next_full_xid) = (end_lsn, u64::MAX);
        let segment = match self.scanner.read_stored_segment(end_lsn).await {
            Err(Error::Layers(layers::Error::BelowHorizon { .. })) | Ok(None) => return Ok(false),
            Err(error) => return Err(error),
            Ok(Some(segment)) => segment,
        };
        segment.visit_provenance(|full_xid, record_lsn, bytes| {
            if record_lsn <= end_lsn {
                self.records.insert(full_xid, (record_lsn, bytes));
            }
        })?;
        self.start_lsn = segment.header.start_lsn;
        self.next_full_xid = segment.header.next_full_xid;
        Ok(true)
    }

    /// The commits of consecutive calls must be in descending order.
    pub async fn find_record(&mut self, commit: &Commit) -> Result<Option<Record>> {
        loop {
            if let Some(record) = self.records.get(&commit.full_xid) {
                return decode_record(record).map(Some);
            }
            let is_covered =
                self.start_lsn < commit.before && self.next_full_xid <= commit.full_xid;
            if is_covered || !self.scan_segment(commit.before).await? {
                return Ok(None);
            }
        }
    }

    /// Returns the record that ends at `lsn`, which must not increase between calls.
    async fn find_full_record(&mut self, lsn: Lsn) -> Result<Option<Box<FullRecord>>> {
        if lsn <= self.start_lsn {
            self.scan_segment(lsn).await?;
        }
        let record = self.records.values().find(|record| record.0 == lsn);
        Ok(match record.map(decode_record).transpose()? {
            Some(Record::Full(record)) => Some(record),
            _ => None,
        })
    }
}

impl ChangeIndex<'_> {
    /// Sets `trigger_writes` in `commits`, which are in log order.
    pub async fn add_trigger_writes(self, commits: &mut [Commit]) -> Result<()> {
        let mut finder = RecordFinder::new(self);
        for commit in commits.iter_mut().rev() {
            if commit
                .changes
                .iter()
                .any(|it| it.operation == Operation::Delete)
            {
                commit.trigger_writes = finder.find_record(commit).await?.map(|it| match it {
                    Record::Full(record) => record.effects.trigger_writes,
                    Record::Short(_) => Vec::new(),
                });
            }
        }
        Ok(())
    }

    /// Sets `provenance` in each of `commits` whose records are in the retained log.
    pub async fn add_provenance(self, mut commits: Vec<&mut Commit>) -> Result<()> {
        commits.sort_unstable_by_key(|commit| Reverse(commit.after));
        let get_start =
            |commit: &Commit, duration: u32| commit.time - Duration::from_millis(duration.into());
        let (mut finder, mut short_records) =
            (RecordFinder::new(self), BTreeMap::<_, Vec<_>>::new());
        for commit in commits {
            match finder.find_record(commit).await? {
                Some(Record::Full(record)) => {
                    commit.provenance = Some(Box::new(Provenance {
                        session: Arc::new(record.session),
                        run: record.run,
                        start_time: types::Timestamp(record.start_time),
                        effects: record.effects,
                    }));
                }
                Some(Record::Short(record)) => {
                    let waiting = short_records.entry(Lsn(record.full_record_lsn));
                    waiting.or_default().push((commit, record));
                }
                None => {}
            }
        }
        finder = RecordFinder::new(self);
        for (lsn, commits) in short_records.into_iter().rev() {
            let Some(full_record) = finder.find_full_record(lsn).await? else {
                continue;
            };
            let session = Arc::new(full_record.session);
            for (commit, record) in commits {
                commit.provenance = Some(Box::new(Provenance {
                    session: session.clone(),
                    run: full_record.run,
                    start_time: get_start(commit, record.duration_milliseconds),
                    effects: provenance::Effects::default(),
                }));
            }
        }
        Ok(())
    }
}
