//! The position from which a decoder reads.
//!
//! A walsender keeps reading from the restart position that its slot had when the command began.
//! A consumer's first confirmation can move the slot far past that, to a position which an earlier
//! decoder has proposed.

use super::shared_slots::iter_slots;
use crate::abi::{self, MyReplicationSlot};
use std::{
    cell::RefCell,
    ffi::{CStr, CString},
};
use types::Lsn;

thread_local! {
    /// The text of the last replication command, and the valid slots' positions at its start.
    static LAST_COMMAND: RefCell<(CString, Vec<(CString, Lsn)>)> = RefCell::default();
}

fn get_current_command() -> Option<&'static CStr> {
    // SAFETY: the variable is null, or a C string that lasts until the command ends.
    unsafe { (!abi::debug_query_string.is_null()).then(|| CStr::from_ptr(abi::debug_query_string)) }
}

/// Must precede a replication command's acquisition of its slot.
pub fn record_positions() {
    let slots = iter_slots().filter(|slot| slot.data.restart_lsn != 0);
    let positions = slots.map(|slot| (slot.get_name().to_owned(), Lsn(slot.data.restart_lsn)));
    let command = get_current_command().unwrap_or_default();
    LAST_COMMAND.set((command.to_owned(), positions.collect()));
}

/// Returns a position at or before the first record that this process decodes.
///
/// # Safety
///
/// The process must hold a slot.
pub unsafe fn get_position() -> Lsn {
    // SAFETY: only the slot's holder changes these fields, and a name ends with a NUL byte.
    let (name, current_lsn) = unsafe {
        let data = &raw const (*MyReplicationSlot).data;
        let name = CStr::from_ptr((&raw const (*data).name).cast());
        (name, Lsn((*data).restart_lsn))
    };
    LAST_COMMAND.with_borrow(|(command, positions)| {
        let position = positions.iter().find(|it| *it.0 == *name);
        let position = position.filter(|_| get_current_command() == Some(command));
        position.map_or(current_lsn, |it| it.1.min(current_lsn))
    })
}
