//! The state that changes with almost every record: log positions and PostgreSQL's counters.

use pg_wal::CheckPoint;
use serde::{Deserialize, Serialize};
use types::{FIRST_NORMAL_XID, LogPoint, Lsn, is_earlier_id};

pub(crate) const FIRST_MULTIXACT: u32 = pg_abi::FirstMultiXactId;

/// The state at one record boundary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub point: LogPoint,
    /// The end of the lineage's last commit record, or of the template's log.
    pub last_commit: LogPoint,
    pub counters: Counters,
}

impl Cursor {
    #[inline]
    pub fn advance_past_record(&mut self, start_lsn: Lsn, end_lsn: Lsn, xid: u32) {
        (self.point.last_record_lsn, self.point.lsn) = (start_lsn, end_lsn);
        self.counters.advance_past_xid(xid);
    }
}

/// What crash recovery would compute for the checkpoint that ends it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counters {
    pub next_full_xid: u64,
    pub next_multixact: u32,
    pub next_member_offset: u32,
    pub next_oid: u32,
    pub oldest_xid: u32,
    pub oldest_xid_database: u32,
    pub oldest_multixact: u32,
    pub oldest_multixact_database: u32,
    /// The start of the retained multixact members. Checkpoints do not contain it.
    pub oldest_member_offset: u32,
    /// The start of the last shutdown checkpoint record, by which a compute detects a clean stop.
    pub shutdown_lsn: Lsn,
}

pub(crate) const COUNTER_COUNT: usize = 10;

impl Counters {
    pub fn to_array(self) -> [u64; COUNTER_COUNT] {
        [
            self.next_full_xid,
            self.next_multixact.into(),
            self.next_member_offset.into(),
            self.next_oid.into(),
            self.oldest_xid.into(),
            self.oldest_xid_database.into(),
            self.oldest_multixact.into(),
            self.oldest_multixact_database.into(),
            self.oldest_member_offset.into(),
            self.shutdown_lsn.0,
        ]
    }

    pub fn from_array(values: [u64; COUNTER_COUNT]) -> Self {
        Self {
            next_full_xid: values[0],
            next_multixact: values[1] as u32,
            next_member_offset: values[2] as u32,
            next_oid: values[3] as u32,
            oldest_xid: values[4] as u32,
            oldest_xid_database: values[5] as u32,
            oldest_multixact: values[6] as u32,
            oldest_multixact_database: values[7] as u32,
            oldest_member_offset: values[8] as u32,
            shutdown_lsn: Lsn(values[9]),
        }
    }

    /// Makes the next transaction ID follow `xid`, which is within 2^31 of it.
    #[inline]
    pub fn advance_past_xid(&mut self, xid: u32) {
        let next_xid = self.next_full_xid as u32;
        if xid >= FIRST_NORMAL_XID && !is_earlier_id(xid, next_xid) {
            let distance = u64::from(xid.wrapping_sub(next_xid)) + 1;
            let skipped_count = u32::from(xid == u32::MAX) * FIRST_NORMAL_XID;
            self.next_full_xid = self
                .next_full_xid
                .wrapping_add(distance + u64::from(skipped_count));
        }
    }

    /// Records of concurrently created multixacts are not in the order of their IDs.
    pub fn advance_multixact(&mut self, next_multixact: u32, next_member_offset: u32) {
        let next_multixact = next_multixact.max(FIRST_MULTIXACT);
        if is_earlier_id(self.next_multixact, next_multixact) {
            self.next_multixact = next_multixact;
        }
        if is_earlier_id(self.next_member_offset, next_member_offset) {
            self.next_member_offset = next_member_offset;
        }
    }

    pub fn advance_oldest_xid(&mut self, xid: u32, database: u32) {
        if is_earlier_id(self.oldest_xid, xid) {
            (self.oldest_xid, self.oldest_xid_database) = (xid, database);
        }
    }

    pub fn advance_oldest_multixact(&mut self, multixact: u32, database: u32) {
        if is_earlier_id(self.oldest_multixact, multixact) {
            (self.oldest_multixact, self.oldest_multixact_database) = (multixact, database);
        }
    }

    /// An online checkpoint sampled its counters before later records were written, so they are
    /// lower bounds. Its next OID may be older than the last `NEXTOID` record, and is ignored.
    pub fn apply_online_checkpoint(&mut self, checkpoint: &CheckPoint) {
        self.next_full_xid = self.next_full_xid.max(checkpoint.next_full_xid);
        self.advance_multixact(checkpoint.next_multixact, checkpoint.next_multixact_offset);
        self.advance_oldest_xid(checkpoint.oldest_xid, checkpoint.oldest_xid_database);
        self.advance_oldest_multixact(
            checkpoint.oldest_multixact,
            checkpoint.oldest_multixact_database,
        );
    }

    pub fn apply_shutdown_checkpoint(&mut self, checkpoint: &CheckPoint) {
        *self = Self {
            next_full_xid: checkpoint.next_full_xid,
            next_multixact: checkpoint.next_multixact.max(FIRST_MULTIXACT),
            next_member_offset: checkpoint.next_multixact_offset,
            next_oid: checkpoint.next_oid,
            oldest_xid: checkpoint.oldest_xid,
            oldest_xid_database: checkpoint.oldest_xid_database,
            oldest_multixact: checkpoint.oldest_multixact,
            oldest_multixact_database: checkpoint.oldest_multixact_database,
            oldest_member_offset: self.oldest_member_offset,
            shutdown_lsn: checkpoint.redo_lsn,
        };
    }

    /// Returns `checkpoint` with these counters.
    pub fn fill_checkpoint(&self, checkpoint: CheckPoint) -> CheckPoint {
        CheckPoint {
            redo_lsn: self.shutdown_lsn,
            next_full_xid: self.next_full_xid,
            next_oid: self.next_oid,
            next_multixact: self.next_multixact,
            next_multixact_offset: self.next_member_offset,
            oldest_xid: self.oldest_xid,
            oldest_xid_database: self.oldest_xid_database,
            oldest_multixact: self.oldest_multixact,
            oldest_multixact_database: self.oldest_multixact_database,
            ..checkpoint
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advances_the_next_xid_across_wraparound() {
        let epoch = 1 << 32;
        for (next_full_xid, xid, expected) in [
            (100, 0, 100),
            (100, 99, 100),
            (100, 100, 101),
            (epoch - 5, u32::MAX, epoch + 3),
            (epoch - 5, 7, epoch + 8),
            (epoch + 8, u32::MAX, epoch + 8),
            (epoch - 5, 2, epoch - 5),
        ] {
            let mut counters = Counters {
                next_full_xid,
                ..Counters::default()
            };
            counters.advance_past_xid(xid);
            assert_eq!(counters.next_full_xid, expected, "{next_full_xid} {xid}");
        }
    }

    #[test]
    fn advances_multixact_counters_across_wraparound() {
        let mut counters = Counters {
            next_multixact: u32::MAX - 1,
            next_member_offset: u32::MAX - 3,
            ..Counters::default()
        };
        counters.advance_multixact(0, 2);
        counters.advance_multixact(u32::MAX, u32::MAX - 1);
        assert_eq!(
            (counters.next_multixact, counters.next_member_offset),
            (1, 2)
        );
    }
}
