//! Custom settings such as `app.user_id`, whose existence is state of a session: once it has named one,
//! `current_setting` returns an empty string for it instead of NULL or an error.
//!
//! PostgreSQL cannot remove such a placeholder, so it is hidden under a name that no statement can set.

use crate::abi::*;
use std::{
    cell::Cell,
    ffi::{CStr, CString, c_int},
    slice,
};

/// Replaces the first dot. It is valid in no setting's name.
const HIDDEN_SEPARATOR: u8 = 1;
/// Each new session that sets a name adds a placeholder, and PostgreSQL 15 then sorts all settings.
const HIDDEN_COUNT_MAX: usize = 500;

thread_local! {
    static HIDDEN_COUNT: Cell<usize> = const { Cell::new(0) };
}

pub fn has_too_many_hidden() -> bool {
    HIDDEN_COUNT.get() > HIDDEN_COUNT_MAX
}

/// Returns the name of a placeholder that has no value.
unsafe fn get_unset_name<'a>(setting: *mut config_generic) -> Option<&'a mut [u8]> {
    // SAFETY: a placeholder's name is in allocated memory.
    unsafe {
        let is_placeholder = (*setting).flags & GUC_CUSTOM_PLACEHOLDER as c_int != 0;
        (is_placeholder && (*setting).source == PGC_S_DEFAULT).then(|| {
            let length = CStr::from_ptr((*setting).name).count_bytes();
            slice::from_raw_parts_mut((*setting).name.cast_mut().cast(), length)
        })
    }
}

/// Returns the name if `setting` is a visible placeholder without a value.
pub unsafe fn find_visible_name(setting: *mut config_generic) -> Option<CString> {
    // SAFETY: the caller passes one of the backend's settings.
    let name = unsafe { get_unset_name(setting) }?;
    CString::new(&*name)
        .ok()
        .filter(|_| !name.contains(&HIDDEN_SEPARATOR))
}

/// Hides each placeholder without a value unless it is in `names`, and reveals those of `names`.
///
/// PostgreSQL 18 finds a setting by the stored hash of its original name, and then compares this same
/// string. PostgreSQL 15 searches a sorted array.
pub unsafe fn show_only(names: &[&CStr]) {
    // SAFETY: no setting is added, and a name keeps its length.
    unsafe {
        let settings = list_settings();
        let is_visible = |name: &CStr| {
            let mut visible = settings.iter().map(|it| CStr::from_ptr((**it).name));
            visible.any(|it| it.to_bytes().eq_ignore_ascii_case(name.to_bytes()))
        };
        let (mut hidden_count, mut has_renamed) = (0, false);
        for name in settings.iter().filter_map(|it| get_unset_name(*it)) {
            let is_separator = |byte: &u8| [b'.', HIDDEN_SEPARATOR].contains(byte);
            let Some(index) = name.iter().position(is_separator) else {
                continue;
            };
            let is_same_name = |it: &&&CStr| {
                it.to_bytes().split_at_checked(index).is_some_and(|(prefix, rest)| {
                    prefix.eq_ignore_ascii_case(&name[..index])
                        && matches!(rest, [b'.', rest @ ..] if rest.eq_ignore_ascii_case(&name[index + 1..]))
                })
            };
            let is_shown = (names.iter().find(is_same_name))
                .is_some_and(|it| name[index] == b'.' || !is_visible(it));
            let separator = if is_shown { b'.' } else { HIDDEN_SEPARATOR };
            has_renamed |= std::mem::replace(&mut name[index], separator) != separator;
            hidden_count += usize::from(!is_shown);
        }
        HIDDEN_COUNT.set(hidden_count);
        if has_renamed {
            sort_settings();
        }
    }
}
