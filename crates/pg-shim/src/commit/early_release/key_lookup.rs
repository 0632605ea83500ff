//! Recognizes a request that only finds one durable row by a unique key. Its reply is the same
//! whether or not the pending commits are lost:
//!
//! - The row version stays visible, because its creator is durable and a loss deletes nothing.
//! - No other version becomes visible under that key, because the index is unique.
//! - The catalogs are the same, because a commit that changes them is never pending.
//!
//! A request is everything between two `ReadyForQuery` messages. Any other plan, function, utility
//! command or type of message in it cancels the exemption. So does such a function earlier in the
//! transaction: PostgreSQL reports a call when a portal is bound, and a later request can execute it.

use super::registry::get_registry;
use crate::abi::*;
use crate::commit::get_channel;
use std::{
    ffi::{c_char, c_int},
    ptr, slice,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

const READY_FOR_QUERY: u8 = b'Z';
/// The completions of Parse, Bind and Close, the descriptions of parameters and rows, `DataRow`,
/// `CommandComplete`, `ReadyForQuery`, and the reports of a pooled session, which depend on no row.
const LOOKUP_MESSAGE_TYPES: &[u8] = b"123tTDCZ~";

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestState {
    Initial,
    LookupStarted,
    DurableRowFound,
    /// Lasts until the request ends.
    NotExempt,
}

// A PostgreSQL process has one thread, and no reference to these variables is ever taken.
static mut REQUEST_STATE: RequestState = RequestState::NotExempt;
static mut LAST_MESSAGE_TYPE: u8 = 0;

/// Whether this transaction has initialized a call of any function but a built-in immutable one.
static HAS_UNTRUSTED_FUNCTION: AtomicBool = AtomicBool::new(false);
static SOCKET_METHODS: OnceLock<PQcommMethods> = OnceLock::new();

fn get_state() -> RequestState {
    // SAFETY: see the variable.
    unsafe { REQUEST_STATE }
}

fn set_state(state: RequestState) {
    // SAFETY: see the variable.
    unsafe { REQUEST_STATE = state };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        PqCommMethods = Box::leak(Box::new(PQcommMethods {
            putmessage: Some(put_message),
            ..*SOCKET_METHODS.get_or_init(|| *PqCommMethods)
        }));
    }
}

/// Called for each `send`. Returns true if its bytes complete the reply to an exempt request.
pub fn take_exemption() -> bool {
    // SAFETY: see the variable.
    if unsafe { ptr::replace(&raw mut LAST_MESSAGE_TYPE, 0) } != READY_FOR_QUERY {
        return false;
    }
    let is_exempt = get_state() == RequestState::DurableRowFound;
    set_state(RequestState::Initial);
    is_exempt
}

/// No portal's plan outlives its transaction.
pub fn end_transaction() {
    HAS_UNTRUSTED_FUNCTION.store(false, Relaxed);
}

pub fn record_utility_command() {
    set_state(RequestState::NotExempt);
}

/// A tenant can declare any function as immutable, so only built-in ones are trusted.
///
/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
pub unsafe fn record_function_call(function_id: Oid) {
    // SAFETY: as for this function.
    let is_immutable = || unsafe { func_volatile(function_id) } as u8 == PROVOLATILE_IMMUTABLE;
    let is_trusted = || function_id < FirstNormalObjectId && is_immutable();
    if HAS_UNTRUSTED_FUNCTION.load(Relaxed) || !is_trusted() {
        HAS_UNTRUSTED_FUNCTION.store(true, Relaxed);
        set_state(RequestState::NotExempt);
    }
}

unsafe extern "C" fn put_message(
    message_type: c_char,
    body: *const c_char,
    length: usize,
) -> c_int {
    if !LOOKUP_MESSAGE_TYPES.contains(&(message_type as u8)) {
        set_state(RequestState::NotExempt);
    }
    let put_next = SOCKET_METHODS.get().and_then(|methods| methods.putmessage);
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        let status = put_next.expect("putmessage must be set")(message_type, body, length);
        LAST_MESSAGE_TYPE = message_type as u8;
        status
    }
}

/// # Safety
///
/// The executor of `query` must be about to run.
pub unsafe fn record_plan(query: *mut QueryDesc) {
    // SAFETY: as for this function.
    unsafe {
        if get_state() == RequestState::Initial
            && !HAS_UNTRUSTED_FUNCTION.load(Relaxed)
            && let Some(scan) = find_unique_scan(query)
        {
            (*scan).ExecProcNode = Some(fetch_row);
            set_state(RequestState::LookupStarted);
        } else {
            set_state(RequestState::NotExempt);
        }
    }
}

/// Returns the plan's only node besides a `LIMIT`, if it is an index scan that compares each key
/// column of a unique index with one value.
pub unsafe fn find_unique_scan(query: *const QueryDesc) -> Option<*mut PlanState> {
    // SAFETY: a node's tag determines its type. A scan that is about to run has opened its index.
    unsafe {
        let mut node = (*query).planstate;
        if (*node).type_ == T_LimitState {
            node = (*node).lefttree;
        }
        if (*node).type_ != T_IndexScanState || !(*(*query).plannedstmt).subplans.is_null() {
            return None;
        }
        let scan = node.cast::<IndexScanState>();
        let index = (*(*scan).iss_RelationDesc).rd_index;
        let keys = slice::from_raw_parts((*scan).iss_ScanKeys, (*scan).iss_NumScanKeys as usize);
        // A flag marks an array, a row comparison or a test for NULL.
        let has_equality_key = |column| {
            keys.iter().any(|key| {
                key.sk_attno == column
                    && key.sk_flags == 0
                    && u32::from(key.sk_strategy) == BTEqualStrategyNumber
            })
        };
        // A temporal key is a unique GiST index, whose strategy numbers have other meanings.
        let is_btree = (*(*(*scan).iss_RelationDesc).rd_rel).relam == BTREE_AM_OID;
        let is_unique = is_btree && (*index).indisunique && (*index).indimmediate;
        (is_unique && (1..=(*index).indnkeyatts).all(has_equality_key)).then_some(node)
    }
}

unsafe extern "C" fn fetch_row(node: *mut PlanState) -> *mut TupleTableSlot {
    // SAFETY: `node` is an index scan. While it returns a row, its scan slot holds the heap tuple.
    unsafe {
        let row = crate::prefetch::run_node(node);
        if !row.is_null() && u32::from((*row).tts_flags) & TTS_FLAG_EMPTY == 0 {
            let slot = (*node.cast::<ScanState>()).ss_ScanTupleSlot;
            let header = (*ExecFetchSlotHeapTuple(slot, false, ptr::null_mut())).t_data;
            if get_state() == RequestState::LookupStarted
                && !is_pending((*header).t_choice.t_heap.t_xmin)
            {
                set_state(RequestState::DurableRowFound);
            } else {
                set_state(RequestState::NotExempt);
            }
        }
        row
    }
}

fn is_pending(xid: TransactionId) -> bool {
    let commit_lsn = get_registry().and_then(|registry| registry.find_commit_lsn(xid));
    commit_lsn > get_channel().map(|channel| channel.get_durable_lsn())
}

/// Whether the argument above holds if the committing transaction becomes pending: its rows carry
/// its own ID, and it has changed no catalog entry that a plan can depend on.
pub fn is_commit_detectable() -> bool {
    let (mut children, mut messages, mut changes_init_file) =
        (ptr::null_mut(), ptr::null_mut(), false);
    // SAFETY: `RecordTransactionCommit`, which is on the stack, has made the same calls.
    unsafe {
        xactGetCommittedChildren(&mut children) == 0
            && xactGetCommittedInvalidationMessages(&mut messages, &mut changes_init_file) == 0
    }
}
