//! Checks of the structures in a backend's private memory.

use super::Outcome;
use crate::abi::*;
use std::{
    ffi::{CStr, c_char, c_int, c_void},
    ptr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

static FUNCTION_NAME: &CStr = c"check_log_message";

pub unsafe fn check_port() -> Outcome {
    // SAFETY: a backend has a `Port`.
    unsafe {
        let port = MyProcPort;
        check!(crate::privileges::is_operator_socket((*port).sock));
        check!(get_client_socket() == Some((*port).sock));
        for address in [(*port).laddr, (*port).raddr] {
            check!(c_int::from(address.addr.ss_family) == libc::AF_UNIX);
            check!((2..=size_of::<libc::sockaddr_un>()).contains(&(address.salen as usize)));
        }
        check!(get_role_oid((*port).user_name, true) == GetSessionUserId());
        let options = crate::closed_databases::get_startup_options(port);
        check!(options.is_some_and(|options| options.starts_with("-c ")));
    }
    Ok(())
}

pub unsafe fn check_protocol_methods() -> Outcome {
    static HAS_CALLED_PUTMESSAGE: AtomicBool = AtomicBool::new(false);
    extern "C" fn discard_message(message_type: c_char, _: *const c_char, length: usize) -> c_int {
        HAS_CALLED_PUTMESSAGE.store(message_type as u8 == b'I' && length == 0, Relaxed);
        0
    }
    // SAFETY: the methods are restored before their replacement goes out of scope.
    unsafe {
        let methods = PQcommMethods {
            putmessage: Some(discard_message),
            ..*PqCommMethods
        };
        let previous_methods = ptr::replace(&raw mut PqCommMethods, &methods);
        pq_putemptymessage(b'I' as c_char);
        PqCommMethods = previous_methods;
    }
    check!(HAS_CALLED_PUTMESSAGE.load(Relaxed));
    Ok(())
}

pub unsafe fn check_log_message() -> Outcome {
    static HAS_MATCHED_ERROR_DATA: AtomicBool = AtomicBool::new(false);
    unsafe extern "C" fn discard_warning(message: *mut ErrorData) {
        // SAFETY: PostgreSQL passes a valid message.
        unsafe {
            let is_match =
                (*message).funcname == FUNCTION_NAME.as_ptr() && (*message).output_to_server;
            HAS_MATCHED_ERROR_DATA.store(is_match, Relaxed);
            ((*message).output_to_server, (*message).output_to_client) = (false, false);
        }
    }
    unsafe extern "C" fn set_flag(flag: *mut c_void) {
        // SAFETY: the argument is `has_called_context`.
        unsafe { *flag.cast() = true };
    }
    let mut has_called_context = false;
    // SAFETY: this is the call sequence of `ereport`, which returns after a warning.
    unsafe {
        let previous_hook = ptr::replace(&raw mut emit_log_hook, Some(discard_warning));
        let mut context = ErrorContextCallback {
            previous: error_context_stack,
            callback: Some(set_flag),
            arg: (&raw mut has_called_context).cast(),
        };
        error_context_stack = &raw mut context;
        if errstart(WARNING as c_int, ptr::null()) {
            errfinish(c"pg-shim".as_ptr(), 0, FUNCTION_NAME.as_ptr());
        }
        emit_log_hook = previous_hook;
        error_context_stack = context.previous;
    }
    check!(has_called_context);
    check!(HAS_MATCHED_ERROR_DATA.load(Relaxed));
    Ok(())
}

pub unsafe fn check_settings() -> Outcome {
    // SAFETY: each entry is valid, and no setting is added here.
    let get_context = |name| unsafe {
        let setting = list_settings()
            .iter()
            .find(|setting| CStr::from_ptr((***setting).name) == name);
        setting.map(|setting| (**setting).context)
    };
    check!(get_context(c"block_size") == Some(PGC_INTERNAL));
    check!(get_context(c"log_statement") == Some(PGC_SUSET));
    check!(get_context(c"work_mem") == Some(PGC_USERSET));
    Ok(())
}

/// Shared memory has a header of 16 bytes, and a definition with another such header for each worker.
pub unsafe fn check_background_worker() -> Outcome {
    // SAFETY: both functions only read the setting.
    let (byte_count, setting) = unsafe {
        let setting = GetConfigOption(c"max_worker_processes".as_ptr(), false, false);
        (BackgroundWorkerShmemSize(), CStr::from_ptr(setting))
    };
    let worker_count: usize = setting.to_string_lossy().parse().unwrap_or_default();
    check!(byte_count == 16 + worker_count * (16 + size_of::<BackgroundWorker>()));
    Ok(())
}

pub unsafe fn check_process_types() -> Outcome {
    // SAFETY: a description is a static string.
    let describe_type = |process_type| unsafe { CStr::from_ptr(GetBackendTypeDesc(process_type)) };
    check!(describe_type(B_AUTOVAC_WORKER) == c"autovacuum worker");
    check!(describe_type(B_CHECKPOINTER) == c"checkpointer");
    Ok(())
}
