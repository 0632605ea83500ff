//! The transactions for which a page may carry hint bits.

use crate::FIRST_NORMAL_XID;
use serde::{Deserialize, Serialize};

/// A subset of the transactions and subtransactions that no longer run on one compute. A commit that
/// is durable, but still in PostgreSQL's list of running transactions, is not among them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedTransactions {
    /// The exclusive upper bound, with its epoch.
    pub limit_full_xid: u64,
    /// The exceptions below the bound, in numeric order.
    pub running_xids: Vec<u32>,
}

impl EndedTransactions {
    /// Returns `xid` with its epoch, if it has ended.
    #[inline]
    pub fn find_full_xid(&self, xid: u32) -> Option<u64> {
        let age = (self.limit_full_xid as u32).wrapping_sub(xid) as i32;
        let has_ended =
            age > 0 && xid >= FIRST_NORMAL_XID && self.running_xids.binary_search(&xid).is_err();
        let full_xid = self.limit_full_xid.checked_sub(age as u64);
        full_xid.filter(|_| has_ended)
    }
}

/// Compares 32-bit counters that wrap around.
#[inline]
pub fn is_earlier_id(left: u32, right: u32) -> bool {
    (left.wrapping_sub(right) as i32) < 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_epoch_on_both_sides_of_wraparound() {
        let epoch = 1 << 32;
        let mut ended = EndedTransactions {
            limit_full_xid: epoch + 10,
            running_xids: vec![5, u32::MAX - 1],
        };
        assert_eq!(ended.find_full_xid(9), Some(epoch + 9));
        assert_eq!(ended.find_full_xid(u32::MAX), Some(epoch - 1));
        for xid in [0, 2, 5, 10, 11, u32::MAX - 1] {
            assert_eq!(ended.find_full_xid(xid), None, "{xid}");
        }
        ended.limit_full_xid = 10;
        assert_eq!(ended.find_full_xid(u32::MAX), None);
    }
}
