//! Early lock release: a committing transaction that another one waits for releases its locks
//! before the quorum has its commit record. Writers of a hot row then share a round trip.
//!
//! Such a commit is *pending* until it is durable. Its own `COMMIT` returns only then, and no client
//! learns anything that depends on it before:
//!
//! | What a backend does | When it waits |
//! |---|---|
//! | A plain `SELECT` | At a row version of a pending commit, and at its start if one has removed rows from its tables |
//! | A write or a row lock | At its next reply or commit, for the pending commits on its tables |
//! | Anything else | At its next reply or commit, for every pending commit |
//!
//! A commit that waits for the quorum covers everything that its transaction saw, because its record
//! comes later in the log. So a chain of single-statement writers never waits twice.

mod registry;
mod statements;

use super::get_channel;
use commit_channel::{EARLY_RELEASE_VARIABLE, PostgresEnd};
use registry::{Registry, RelationSet, get_registry};
use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    time::Duration,
};

const RESOURCE_RELEASE_AFTER_LOCKS: c_int = 2;
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// PostgreSQL flushes a long result in pieces of this size.
const SEND_BUFFER_BYTES: usize = 8192;

type ReleaseCallback = extern "C" fn(c_int, bool, bool, *mut c_void);

postgres_functions! {
    fn IsTransactionOrTransactionBlock() -> bool;
    fn ProcessInterrupts();
    fn RegisterResourceReleaseCallback(callback: ReleaseCallback, argument: *mut c_void);
}

postgres_variables! {
    static InterruptPending: c_int;
    static ProcDiePending: c_int;
}

/// What this backend has read and written.
struct Session {
    /// The relations on whose pending commits the next reply may depend.
    observed: Cell<RelationSet>,
    /// A notification can arrive from any commit.
    is_listening: Cell<bool>,
    /// Such a command can span transactions, as VACUUM does.
    is_in_opaque_command: Cell<bool>,
    writes: Cell<Writes>,
    /// The transaction ID and the commit position, while this backend's own commit is pending.
    pending_commit: Cell<Option<(u32, u64)>>,
}

/// The current transaction's changes.
#[derive(Clone, Copy)]
struct Writes {
    changed: RelationSet,
    /// The relations in which a scan may now miss a row, with no new version to stop at.
    with_removals: RelationSet,
    /// False if the two sets may be incomplete, or if early release would not pay.
    is_releasable: bool,
}

impl Writes {
    const NONE: Self = Self {
        changed: RelationSet::EMPTY,
        with_removals: RelationSet::EMPTY,
        is_releasable: true,
    };
}

// SAFETY: a PostgreSQL process has one thread.
unsafe impl Sync for Session {}

static SESSION: Session = Session {
    observed: Cell::new(RelationSet::EMPTY),
    is_listening: Cell::new(false),
    is_in_opaque_command: Cell::new(false),
    writes: Cell::new(Writes::NONE),
    pending_commit: Cell::new(None),
};

impl Session {
    fn observe_relations(&self, relations: RelationSet) {
        self.observed.update(|observed| observed | relations);
    }

    fn forbid_release(&self) {
        self.writes.update(|writes| Writes {
            is_releasable: false,
            ..writes
        });
    }

    /// For an operation whose reads and writes are unknown.
    fn record_opaque_operation(&self) {
        self.observe_relations(RelationSet::ALL);
        self.forbid_release();
    }
}

pub use statements::{record_function_call, track_utility_command};

pub fn install_hooks() {
    if std::env::var_os(EARLY_RELEASE_VARIABLE).is_some() {
        registry::create_registry();
        statements::install_hooks();
        // SAFETY: the postmaster has one thread.
        unsafe { RegisterResourceReleaseCallback(handle_resource_release, std::ptr::null_mut()) };
    }
}

/// Returns `None` if early release is off, or no commit is pending.
fn get_pending_commits() -> Option<(&'static Registry, &'static PostgresEnd)> {
    let (registry, channel) = (get_registry()?, get_channel()?);
    (registry.get_released_lsn() > channel.get_durable_lsn()).then_some((registry, channel))
}

/// Called by a backend that is about to wait for the locks of transaction `xid`.
pub fn request_release(xid: u32) {
    if let (Some(registry), Some(channel)) = (get_registry(), get_channel())
        && let Some(waiter_index) = registry.mark_contended(xid)
    {
        channel.wake_waiter(waiter_index);
    }
}

/// Waits until the commit of `xid` at `lsn` is durable, or may become visible as a pending commit.
pub fn wait_for_commit(channel: &PostgresEnd, xid: u32, lsn: u64) {
    let (writes, waiter_index) = (SESSION.writes.get(), super::get_waiter_index());
    if let Some(registry) = get_registry()
        && writes.is_releasable
        && writes.changed != RelationSet::EMPTY
    {
        registry.register_waiter(xid, waiter_index);
        let is_contended = || registry.is_contended(xid);
        while !channel.wait_once(waiter_index, lsn, None, is_contended) {}
        if channel.get_durable_lsn() < lsn
            && registry.try_add_commit(xid, lsn, writes.changed, writes.with_removals)
        {
            SESSION.pending_commit.set(Some((xid, lsn)));
            return;
        }
    }
    channel.wait_until_durable(waiter_index, lsn);
    SESSION.observed.set(RelationSet::EMPTY);
}

pub fn has_pending_commit() -> bool {
    SESSION.pending_commit.get().is_some()
}

/// Completes the wait of a pending commit, inside `CommitTransaction`.
extern "C" fn handle_resource_release(phase: c_int, _: bool, _: bool, _: *mut c_void) {
    if phase == RESOURCE_RELEASE_AFTER_LOCKS
        && let Some((xid, lsn)) = SESSION.pending_commit.take()
        && let (Some(registry), Some(channel)) = (get_registry(), get_channel())
    {
        channel.wait_until_durable(super::get_waiter_index(), lsn);
        registry.remove_commit(xid);
        SESSION.observed.set(RelationSet::EMPTY);
    }
}

/// A commit that does not wait for the quorum still publishes notifications and unlogged rows.
///
/// # Safety
///
/// May raise a PostgreSQL error.
pub unsafe fn hold_unlogged_commit() {
    if let Some((registry, channel)) = get_pending_commits() {
        // SAFETY: as for this function.
        unsafe { wait_or_raise(channel, registry.get_change_lsn(SESSION.observed.get())) };
    }
    SESSION.observed.set(RelationSet::EMPTY);
}

pub fn end_transaction() {
    SESSION.writes.set(Writes::NONE);
    if SESSION.is_in_opaque_command.get() {
        SESSION.record_opaque_operation();
    }
}

/// Waits until a reply of `byte_count` bytes may leave. Returns false if the backend is terminated
/// first.
pub fn hold_reply(byte_count: usize) -> bool {
    // The successor of an interactive transaction would only move its wait to its next reply.
    if SESSION.writes.get().changed != RelationSet::EMPTY {
        SESSION.forbid_release();
    }
    if SESSION.is_listening.get() {
        SESSION.observe_relations(RelationSet::ALL);
    }
    if SESSION.observed.get() == RelationSet::EMPTY {
        return true;
    }
    if let Some((registry, channel)) = get_pending_commits()
        && let lsn = registry.get_change_lsn(SESSION.observed.get())
        && lsn > channel.get_durable_lsn()
    {
        // A long result would otherwise move one buffer per round trip.
        if byte_count >= SEND_BUFFER_BYTES {
            registry.suspend_release();
        }
        while !wait_once(channel, lsn) {
            // SAFETY: a signal handler of this process sets the variable.
            if unsafe { ProcDiePending().read_volatile() } != 0 {
                return false;
            }
        }
    }
    // SAFETY: reads this process's transaction state. An open cursor keeps its dependencies.
    if !unsafe { IsTransactionOrTransactionBlock() } {
        // A command that failed has left the flag set.
        SESSION.is_in_opaque_command.set(false);
        SESSION.observed.set(RelationSet::EMPTY);
    }
    true
}

fn wait_once(channel: &PostgresEnd, lsn: u64) -> bool {
    let timeout = Some(INTERRUPT_CHECK_INTERVAL);
    channel.wait_once(super::get_waiter_index(), lsn, timeout, || false)
}

/// Waits until `lsn` is durable.
///
/// # Safety
///
/// Raises PostgreSQL's error for a cancel request or a timeout.
unsafe fn wait_or_raise(channel: &PostgresEnd, lsn: u64) {
    while lsn > channel.get_durable_lsn() && !wait_once(channel, lsn) {
        // SAFETY: this is PostgreSQL's `CHECK_FOR_INTERRUPTS`.
        unsafe {
            if InterruptPending().read_volatile() != 0 {
                ProcessInterrupts();
            }
        }
    }
}
