//! Checks of the structures in a backend's private memory.

use super::Outcome;
use crate::abi::*;
use std::{
    ffi::{CStr, c_char, c_int},
    mem::offset_of,
    ptr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

static FUNCTION_NAME: &CStr = c"check_log_message";

pub unsafe fn check_port() -> Outcome {
    // SAFETY: a backend has a `Port`.
    unsafe {
        let port = MyProcPort;
        check!(crate::privileges::is_operator_socket((*port).sock));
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
    // SAFETY: this is the call sequence of `ereport`, which returns after a warning.
    unsafe {
        let previous_hook = ptr::replace(&raw mut emit_log_hook, Some(discard_warning));
        if errstart(WARNING as c_int, ptr::null()) {
            errfinish(c"pg-shim".as_ptr(), 0, FUNCTION_NAME.as_ptr());
        }
        emit_log_hook = previous_hook;
    }
    check!(HAS_MATCHED_ERROR_DATA.load(Relaxed));
    Ok(())
}

pub unsafe fn check_settings() -> Outcome {
    // SAFETY: each entry is valid, and no setting is added here.
    let get_context = |name| unsafe {
        let setting = crate::settings::list_settings()
            .iter()
            .find(|setting| CStr::from_ptr((***setting).name) == name);
        setting.map(|setting| (**setting).context)
    };
    check!(get_context(c"block_size") == Some(PGC_INTERNAL));
    check!(get_context(c"log_statement") == Some(PGC_SUSET));
    check!(get_context(c"work_mem") == Some(PGC_USERSET));
    Ok(())
}

/// The list's link follows the server's copy of the definition, so its position gives their size.
pub unsafe fn check_background_worker() -> Outcome {
    // SAFETY: a backend inherits the postmaster's list, which starts with the shim's worker.
    unsafe {
        let link = BackgroundWorkerList.head.next;
        check!(!link.is_null());
        let worker = link
            .byte_sub(offset_of!(RegisteredBgWorker, rw_lnode))
            .cast::<BackgroundWorker>();
        check!(
            CStr::from_ptr((*worker).bgw_name.as_ptr())
                .to_bytes()
                .starts_with(b"bunting ")
        );
    }
    Ok(())
}
