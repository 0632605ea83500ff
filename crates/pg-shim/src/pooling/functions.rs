//! Makes PL/pgSQL compile its functions again for each session.
//!
//! It resolves the types of variables, such as `payments.amount%TYPE`, at a function's first call in a backend,
//! with that caller's `search_path`. It compiles again only if the `xmin` of the `pg_proc` row differs from its copy.

use crate::abi::*;
use crate::provenance::ProcessLocal;
use std::{
    collections::BTreeSet,
    ffi::{c_char, c_void},
    mem, ptr,
};

/// The first fields of `PLpgSQL_function`.
#[cfg(not(feature = "v18"))]
#[repr(C)]
struct CompiledFunction {
    signature: *mut c_char,
    oid: Oid,
    xmin: TransactionId,
}

/// The first fields of `PLpgSQL_function`, which starts with a `CachedFunction`.
#[cfg(feature = "v18")]
#[repr(C)]
struct CompiledFunction {
    hash_key: *mut c_void,
    xmin: TransactionId,
    tuple_id: ItemPointerData,
    delete_callback: *mut c_void,
    use_count: u64,
    signature: *mut c_char,
    oid: Oid,
}

/// `PLpgSQL_plugin`.
#[repr(C)]
struct Plugin {
    set_up_function: unsafe extern "C" fn(*mut c_void, *mut CompiledFunction),
    /// Four optional hooks, and five functions that PL/pgSQL stores.
    other_functions: [*const c_void; 9],
}

unsafe extern "C" {
    fn find_rendezvous_variable(name: *const c_char) -> *mut *mut Plugin;
}

/// Those that the current session has called. PostgreSQL never frees the structure of a function that has run.
static CALLED_FUNCTIONS: ProcessLocal<BTreeSet<*mut CompiledFunction>> = ProcessLocal::new();

/// # Safety
///
/// Must run in a backend.
pub unsafe fn install_plugin() {
    let plugin = Box::leak(Box::new(Plugin {
        set_up_function: record_call,
        other_functions: [ptr::null(); 9],
    }));
    // SAFETY: the variable lasts as long as the process, also if PL/pgSQL is not loaded yet.
    unsafe { *find_rendezvous_variable(c"PLpgSQL_plugin".as_ptr()) = plugin };
}

unsafe extern "C" fn record_call(_: *mut c_void, function: *mut CompiledFunction) {
    // SAFETY: PL/pgSQL passes the function that starts. That of a `DO` block has no OID, and is freed.
    if unsafe { (*function).oid } != 0 {
        CALLED_FUNCTIONS.with_borrow_mut(|functions| functions.insert(function));
    }
}

pub fn invalidate_called_functions() {
    for function in CALLED_FUNCTIONS.with_borrow_mut(mem::take) {
        // SAFETY: the structure is still allocated. No row has this `xmin`.
        unsafe { (*function).xmin = 0 };
    }
}
