//! Logs a slot whenever PostgreSQL saves or drops it. Both take effect with a `rename`.

use super::shared_slots::{SlotCopy, find_slot, iter_slots};
use crate::abi::{self, B_CHECKPOINTER, MyBackendType};
use crate::report::{Level, Report};
use crate::symbols::set_errno;
use slots::{ALLOWED_PLUGINS, Change, SlotChange, SlotRecord};
use std::ffi::{CStr, c_char, c_int};
use types::Lsn;

const PLUGIN: Report = Report {
    level: Level::Error,
    sqlstate: *b"0A000",
    message: c"this output plugin is not supported",
    hint: c"Use pgoutput or test_decoding.",
};

#[unsafe(no_mangle)]
unsafe extern "C" fn rename(source: *const c_char, target: *const c_char) -> c_int {
    // SAFETY: the arguments are the caller's. PostgreSQL may raise an error at both kinds of rename.
    unsafe {
        if super::get_branch().is_some()
            && let Some(path) = (CStr::from_ptr(source).to_bytes()).strip_prefix(b"pg_replslot/")
        {
            match path.strip_suffix(b"/state.tmp").map(find_slot) {
                Some(Some(copy)) if !log_save(&copy) => return -1,
                Some(_) => {}
                None => log_drop(find_slot(path)),
            }
        }
        call_next!(rename(source: *const c_char, target: *const c_char) -> c_int)
    }
}

/// Returns false, with `errno` set, if the save must fail. The slot then stays dirty.
unsafe fn log_save(copy: &SlotCopy) -> bool {
    // SAFETY: the caller holds the slot's I/O lock.
    unsafe {
        let is_checkpointer = MyBackendType == B_CHECKPOINTER;
        // A new slot is saved before its plugin is loaded.
        let plugin = copy.get_plugin().to_str().unwrap_or_default();
        if !ALLOWED_PLUGINS.contains(&plugin) {
            if !is_checkpointer {
                PLUGIN.raise_error();
            }
            set_errno(libc::EPERM);
            return false;
        }
        // A record during the shutdown checkpoint is a PANIC, and no slot is in use by then. Earlier,
        // the checkpointer's save can take the place of the holder's.
        if !copy.is_persistent() || is_checkpointer && copy.active_pid == 0 {
            return true;
        }
        let result = copy.read_change().map(|change| log_changes(vec![change]));
        let result = result.map_err(|error| error.raw_os_error().unwrap_or(libc::EIO));
        result.map_err(set_errno).is_ok()
    }
}

unsafe fn log_drop(copy: Option<SlotCopy>) {
    if let Some(copy) = copy.filter(SlotCopy::is_persistent) {
        let name = copy.get_name().to_string_lossy().into();
        // SAFETY: the caller holds the allocation lock.
        unsafe { log_changes(vec![SlotChange { name, slot: None }]) }
    }
}

/// # Safety
///
/// The caller must keep others from logging the same slots.
pub unsafe fn log_changes(changes: Vec<SlotChange>) {
    // Read first, because a slot that is created later restarts later.
    let insert_lsn = crate::files::get_insert_boundary();
    let is_unchanged = |copy: &SlotCopy| {
        let name = copy.get_name().to_bytes();
        changes.iter().all(|change| change.name.as_bytes() != name)
    };
    let restart_lsns = iter_slots()
        .filter(is_unchanged)
        .map(|it| it.data.restart_lsn);
    let retained_lsn = restart_lsns.filter(|lsn| *lsn != 0).map(Lsn);
    let record = SlotRecord {
        branch: super::get_branch().expect("a server with slots must have a branch"),
        retained_lsn: retained_lsn.fold(insert_lsn, Lsn::min),
        changes,
    };
    let mut data = Change::Slots(record).encode();
    data.insert(0, pg_wal::SLOT_RECORD_MARKER);
    // SAFETY: these calls fail only with a PANIC, and `data` outlives them.
    unsafe {
        abi::XLogBeginInsert();
        abi::XLogRegisterData(data.as_mut_ptr().cast(), data.len() as _);
        abi::XLogSetRecordFlags(abi::XLOG_MARK_UNIMPORTANT as u8);
        abi::XLogInsert(abi::RM_XLOG_ID as abi::RmgrId, abi::XLOG_NOOP as u8);
        super::replies::record_slot_change(super::flush_log());
    }
}
