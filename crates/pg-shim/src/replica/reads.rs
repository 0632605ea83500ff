//! Holds each request until the replica has every commit that was acknowledged before it arrived.

use crate::abi::*;
use crate::commit::{SessionEnd, get_channel, wait_while_connected};
use std::{cell::Cell, ffi::c_int, ptr, sync::atomic::Ordering::SeqCst, time::Duration};
use types::Lsn;

/// Bounds the delay of a signal that arrives just before a sleep.
const SLEEP_DURATION_MAX: Duration = Duration::from_millis(20);
/// These messages take no snapshot. Replay may be waiting for the end of this session's transaction.
const EXEMPT_INPUTS: [&[u8]; 6] = [
    b"Q\0\0\0\x0aBEGIN\0",
    b"Q\0\0\0\x0bCOMMIT\0",
    b"Q\0\0\0\x0cCOMMIT;\0",
    b"Q\0\0\0\x0dROLLBACK\0",
    b"Q\0\0\0\x0eROLLBACK;\0",
    b"X\0\0\0\x04",
];

static mut MAX_STALENESS_MILLISECONDS: c_int = 0;

pub fn define_settings() {
    // SAFETY: the strings and the variable are static.
    unsafe {
        DefineCustomIntVariable(
            c"bunting.max_staleness".as_ptr(),
            c"On a read replica, how long before a read a commit may be that it does not see."
                .as_ptr(),
            ptr::null(),
            &raw mut MAX_STALENESS_MILLISECONDS,
            0,
            0,
            c_int::MAX,
            PGC_USERSET,
            GUC_UNIT_MS as c_int,
            None,
            None,
            None,
        );
    }
}

/// `input` has just arrived. A recovery conflict ends the session here, as it ends an idle one.
pub fn wait_for_read_index(socket: c_int, input: &[u8]) -> Result<(), SessionEnd> {
    let (Some(follower), Some(channel)) = (super::get_follower(), get_channel()) else {
        return Ok(());
    };
    // Before the first read index, only the host's own checks connect.
    if follower.read_index.load(SeqCst) == 0 || EXEMPT_INPUTS.contains(&input) {
        return Ok(());
    }
    let now = Duration::from_nanos(commit_channel::get_boot_time_nanoseconds());
    // SAFETY: the process has one thread.
    let staleness = Duration::from_millis(unsafe { MAX_STALENESS_MILLISECONDS } as u64);
    let oldest_time = now.saturating_sub(staleness);
    // The host stores a read index before its time, so the index covers that time.
    let load_round = || {
        let time = channel.get_verified_time();
        (time, Lsn(follower.read_index.load(SeqCst)))
    };
    if !staleness.is_zero() {
        // A round that starts early keeps a busy session from ever waiting.
        channel.request_verification(now.saturating_sub(staleness / 2));
        let (time, index) = load_round();
        if follower.get_replayed_lsn() >= index {
            follower.replayed_time.fetch_max(time, SeqCst);
        }
        if follower.replayed_time.load(SeqCst) > oldest_time.as_nanos() as u64 {
            return Ok(());
        }
    }
    let round = Cell::new(None);
    wait_while_connected(socket, |timeout| {
        let timeout = timeout.min(SLEEP_DURATION_MAX);
        // SAFETY: PostgreSQL holds off cancellations while it reads a command, so this returns or exits.
        unsafe {
            if (&raw const InterruptPending).read_volatile() != 0 {
                ProcessInterrupts();
            }
        }
        if round.get().is_none() && channel.wait_for_verification(oldest_time, timeout) {
            round.set(Some(load_round()));
        }
        round
            .get()
            .is_some_and(|(_, index)| follower.wait_for_replay(index, timeout))
    })
}
