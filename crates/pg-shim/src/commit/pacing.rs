//! Delays a backend with a large transaction, at points where it holds no lightweight lock.
//!
//! A full ring stops a writer inside `WALWriteLock`, and with it every commit.

use super::{get_channel, get_waiter_index, wal};
use crate::abi::*;
use commit_channel::{
    PostgresEnd, get_boot_time_nanoseconds,
    pacing::{BulkPacer, LogStatus, PAUSE_DURATION, STEP_BYTES},
};
use std::{
    cell::Cell,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// A transaction with less log is *small*, and is never delayed.
const LARGE_TRANSACTION_BYTES_MIN: u64 = 64 << 10;
/// Bounds the wait if a signal arrives directly before it.
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// `CREATE TABLE AS` and `REFRESH MATERIALIZED VIEW`.
const TABLE_DESTINATIONS: [CommandDest; 2] = [DestIntoRel, DestTransientRel];

type RowReceiver = unsafe extern "C" fn(*mut TupleTableSlot, *mut DestReceiver) -> bool;

/// These two are values of `count_own_bytes`.
static TRANSACTION_START_BYTES: AtomicU64 = AtomicU64::new(0);
static NEXT_STEP_BYTES: AtomicU64 = AtomicU64::new(LARGE_TRANSACTION_BYTES_MIN);
static OWN_COMMIT_COUNT: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static PACER: Cell<BulkPacer> = Cell::default();
    /// PostgreSQL's function for each of `TABLE_DESTINATIONS`.
    static ROW_RECEIVERS: [Cell<Option<RowReceiver>>; 2] = Default::default();
}

/// The self-test writes no log, and so cannot check this field. It affects only timing.
fn count_own_bytes() -> u64 {
    // SAFETY: reads a variable of this process.
    unsafe { pgWalUsage.wal_bytes }
}

fn get_time() -> Duration {
    Duration::from_nanos(get_boot_time_nanoseconds())
}

pub(super) fn end_transaction(has_commit_record: bool) {
    let byte_count = count_own_bytes();
    let transaction_bytes = byte_count - TRANSACTION_START_BYTES.swap(byte_count, Relaxed);
    NEXT_STEP_BYTES.store(byte_count + LARGE_TRANSACTION_BYTES_MIN, Relaxed);
    if has_commit_record
        && transaction_bytes < LARGE_TRANSACTION_BYTES_MIN
        && let Some(channel) = get_channel()
    {
        channel.record_small_commit();
        OWN_COMMIT_COUNT.fetch_add(1, Relaxed);
    }
}

/// May flush the log and sleep, so the process must hold no lightweight lock.
/// A pending interrupt ends the sleep.
#[inline]
pub fn pace_bulk_writer() {
    // SAFETY: reads a variable of this process.
    let is_backend = || unsafe { MyDatabaseId != 0 };
    if count_own_bytes() >= NEXT_STEP_BYTES.load(Relaxed)
        && is_backend()
        && let Some(channel) = get_channel()
    {
        NEXT_STEP_BYTES.store(count_own_bytes() + STEP_BYTES, Relaxed);
        let mut pacer = PACER.take();
        apply_delay(channel, &mut pacer);
        PACER.set(pacer);
    }
}

/// Like [`pace_bulk_writer`], for a caller outside the storage manager that may hold a lock.
pub fn pace_if_unlocked() {
    // SAFETY: reads variables of this process. Each lightweight lock counts in the first.
    if unsafe { InterruptHoldoffCount == 0 && CritSectionCount == 0 } {
        pace_bulk_writer();
    }
}

/// Paces each row that `receiver` gets, if it fills a table. PostgreSQL 18 extends such a table
/// by 64 pages at once, so its writes are too far apart.
///
/// # Safety
///
/// `receiver` must be valid.
pub unsafe fn pace_rows(receiver: *mut DestReceiver) {
    unsafe extern "C" fn receive_row<const INDEX: usize>(
        row: *mut TupleTableSlot,
        receiver: *mut DestReceiver,
    ) -> bool {
        pace_if_unlocked();
        let receive_next = ROW_RECEIVERS.with(|functions| functions[INDEX].get());
        // SAFETY: the arguments are PostgreSQL's.
        unsafe { receive_next.expect("receiveSlot must be set")(row, receiver) }
    }
    // SAFETY: as for this function.
    unsafe {
        if let Some(index) = TABLE_DESTINATIONS
            .iter()
            .position(|it| *it == (*receiver).mydest)
        {
            let previous = (*receiver)
                .receiveSlot
                .replace([receive_row::<0>, receive_row::<1>][index]);
            ROW_RECEIVERS.with(|functions| functions[index].update(|first| first.or(previous)));
        }
    }
}

fn read_status(channel: &PostgresEnd) -> LogStatus {
    LogStatus {
        time: get_time(),
        // SAFETY: reads a variable of this process.
        end_lsn: unsafe { XactLastRecEnd },
        durable_lsn: channel.get_durable_lsn(),
        own_byte_count: count_own_bytes(),
        commit_count: channel.count_small_commits() - OWN_COMMIT_COUNT.load(Relaxed),
        bytes_per_second_max: channel.get_rate_limit(),
    }
}

fn apply_delay(channel: &PostgresEnd, pacer: &mut BulkPacer) {
    let status = read_status(channel);
    let delay = pacer.compute_delay(status);
    // Writers pause together, or none would see the undisturbed commit rate.
    let is_pause = delay.is_pause_due || status.time < channel.get_pause_end_time();
    let window_bytes = if is_pause { 0 } else { delay.window_bytes };
    let awaited_lsn = status.end_lsn.saturating_sub(window_bytes);
    if delay.resume_time > status.time
        || awaited_lsn > status.durable_lsn
        || status.end_lsn > channel.get_published_lsn() + window_bytes / 2
    {
        // SAFETY: the position is zero or ends a record, and the process holds no lightweight lock.
        unsafe { XLogFlush(status.end_lsn) };
        wal::publish_flushed();
    }
    while !wait_once(channel, awaited_lsn, INTERRUPT_CHECK_INTERVAL) {}
    if is_pause {
        let start = read_status(channel);
        if delay.is_pause_due {
            channel.start_pause(start.time, PAUSE_DURATION);
        }
        sleep_until(channel, channel.get_pause_end_time());
        pacer.record_pause(start, read_status(channel));
    }
    sleep_until(channel, delay.resume_time);
}

/// Returns true if `lsn` is durable or an interrupt is pending.
fn wait_once(channel: &PostgresEnd, lsn: u64, timeout: Duration) -> bool {
    // SAFETY: signal handlers of this process set the variable.
    let is_interrupted = || unsafe { (&raw const InterruptPending).read_volatile() != 0 };
    channel.wait_once(get_waiter_index(), lsn, Some(timeout), is_interrupted)
}

fn sleep_until(channel: &PostgresEnd, end_time: Duration) {
    while let Some(timeout) = end_time.checked_sub(get_time())
        && !wait_once(channel, u64::MAX, timeout.min(INTERRUPT_CHECK_INTERVAL))
    {}
}
