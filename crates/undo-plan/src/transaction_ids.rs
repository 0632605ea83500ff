//! When two row versions with one `xmin` may be the work of two transactions.

use crate::target::Target;

/// An `xmin` has 32 bits, so it recurs after this many transactions.
pub const XIDS_PER_EPOCH: u64 = 1 << 32;
/// A script must run within this many transactions after it was printed.
pub const SCRIPT_XID_COUNT_MAX: u64 = 1 << 31;
/// An undo's transaction has at least this many transactions of time.
const UNDO_XID_COUNT: u64 = 1 << 28;

/// Returns the first full ID from `first_xid` on that has the 32 `bits`.
pub fn find_next_xid(bits: u32, first_xid: u64) -> u64 {
    first_xid + u64::from(bits.wrapping_sub(first_xid as u32))
}

/// Returns the first full ID that may give a later version the `xmin` of one of the new versions of `target`.
fn find_first_repetition(target: &Target) -> Option<u64> {
    let history = target
        .history
        .filter(|_| target.has_inserts() || target.has_updates())?;
    history
        .steps
        .iter()
        .map(|it| it.first_xid + XIDS_PER_EPOCH)
        .min()
}

/// Whether only the log tells which rows of `target` were written again. `next_xid` is the branch's next full ID.
pub fn may_repeat_xids(target: &Target, next_xid: u64) -> bool {
    find_first_repetition(target).is_some_and(|xid| xid < next_xid + UNDO_XID_COUNT)
}

/// Returns a query that has a row once the statements which were planned at `next_xid` can no longer rely on an `xmin`.
/// `expiry_xid` is that limit for the large objects.
pub fn select_expiry(targets: &[Target], next_xid: u64, expiry_xid: Option<u64>) -> String {
    let compared = targets.iter().filter(|it| !it.may_repeat_xids);
    let limit = compared
        .filter_map(find_first_repetition)
        .chain(expiry_xid)
        .fold(next_xid + SCRIPT_XID_COUNT_MAX, u64::min);
    format!("SELECT WHERE pg_snapshot_xmax(pg_current_snapshot()) >= '{limit}'")
}
