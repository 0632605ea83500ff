//! Reads and replaces a session's settings, each with its source, so that `RESET` and privilege checks
//! have the results of the session's own backend. PostgreSQL copies settings to a parallel worker in this way.

use super::{end_lost_session, placeholders, run_transaction, send_report};
use crate::abi::*;
use crate::provenance::ProcessLocal;
use bytes::Bytes;
use pool_protocol::{Report, VALUE_BYTES_MAX, decode_value, encode_value};
use serde::{Deserialize, Serialize};
use std::{
    cell::Cell,
    ffi::{CStr, CString, c_char, c_int},
    ops::RangeInclusive,
    ptr,
};

/// From `ALTER ROLE ALL SET` to the startup message.
const LOGIN_SOURCES: RangeInclusive<GucSource> = PGC_S_GLOBAL..=PGC_S_CLIENT;
const READ_ONLY_NAME: &CStr = c"default_transaction_read_only";

#[derive(Clone, Serialize, Deserialize)]
struct Setting {
    name: CString,
    value: CString,
    source: GucSource,
    /// These two hold the privileges with which it was set. PostgreSQL checks them for a
    /// placeholder when a library defines it.
    context: GucContext,
    role: Oid,
}

#[derive(Serialize, Deserialize)]
struct Session {
    /// A session's statements name the types of one database, in the representation of one major version.
    database: (u32, Oid),
    /// What `RESET` returns to. A stored setting that changes later affects only later logins.
    login_settings: Vec<Setting>,
    changed_settings: Vec<Setting>,
    unset_placeholders: Vec<CString>,
}

#[derive(Default)]
struct State {
    /// Those that differ from their built-in defaults without any login.
    server_settings: Vec<Setting>,
    login_settings: Vec<Setting>,
    /// The encoding of the current settings, as the host has it.
    reported: Bytes,
}

static STATE: ProcessLocal<State> = ProcessLocal::new();

thread_local! {
    static MAY_HAVE_CHANGED: Cell<bool> = const { Cell::new(false) };
    /// Whether the database had a read-only mode at this backend's own login.
    static HAS_READ_ONLY_LOGIN: Cell<bool> = const { Cell::new(false) };
}

pub fn record_possible_change() {
    MAY_HAVE_CHANGED.set(true);
}

unsafe fn get_name<'a>(setting: *const config_generic) -> &'a CStr {
    // SAFETY: the caller passes one of the backend's settings.
    unsafe { CStr::from_ptr((*setting).name) }
}

/// Apart from `role`, those that `RESET ALL` skips last for one transaction or cannot change.
unsafe fn is_session_setting(setting: *const config_generic) -> bool {
    // SAFETY: the caller passes one of the backend's settings.
    unsafe { (*setting).flags & GUC_NO_RESET_ALL as c_int == 0 || get_name(setting) == c"role" }
}

unsafe fn read_settings(
    settings: &[*mut config_generic],
    sources: RangeInclusive<GucSource>,
) -> Vec<Setting> {
    // SAFETY: no setting is added. `GetConfigOption` would round a real number to six digits.
    unsafe {
        let read_setting = |setting: *mut config_generic| {
            let value = if (*setting).vartype == PGC_REAL {
                CString::new((*(*setting.cast::<config_real>()).variable).to_string()).ok()
            } else {
                let text = GetConfigOption((*setting).name, false, false);
                (!text.is_null()).then(|| CStr::from_ptr(text).to_owned())
            };
            Setting {
                name: get_name(setting).to_owned(),
                value: value.unwrap_or_default(),
                source: (*setting).source,
                context: (*setting).scontext,
                role: (*setting).srole,
            }
        };
        let selected = (settings.iter().copied()).filter(|it| sources.contains(&(**it).source));
        Vec::from_iter(
            selected
                .filter(|it| is_session_setting(*it))
                .map(read_setting),
        )
    }
}

/// # Safety
///
/// Must run in the authentication hook, before PostgreSQL applies the stored settings.
pub unsafe fn record_server_settings() {
    // SAFETY: as for this function.
    let settings = unsafe { read_settings(list_settings(), PGC_S_DYNAMIC_DEFAULT..=PGC_S_ARGV) };
    STATE.with_borrow_mut(|state| state.server_settings = settings);
}

fn is_read_only_mode(setting: &Setting) -> bool {
    *setting.name == *READ_ONLY_NAME && setting.source == PGC_S_DATABASE
}

/// The default of `client_encoding` and the stored settings are known only after the authentication.
pub unsafe fn record_database_settings() {
    // SAFETY: no setting is added.
    let login_settings = unsafe { read_settings(list_settings(), LOGIN_SOURCES) };
    HAS_READ_ONLY_LOGIN.set(login_settings.iter().any(is_read_only_mode));
    let setting = Setting {
        name: c"client_encoding".to_owned(),
        // SAFETY: the name is a static string.
        value: unsafe { CStr::from_ptr(GetDatabaseEncodingName()) }.to_owned(),
        source: PGC_S_DYNAMIC_DEFAULT,
        context: PGC_BACKEND,
        role: BOOTSTRAP_SUPERUSERID,
    };
    STATE.with_borrow_mut(|state| state.server_settings.push(setting));
}

/// A null `value` restores the value for `RESET`, or with the source `PGC_S_DEFAULT` the built-in one.
unsafe fn set_value(name: &CStr, value: *const c_char, source: GucSource) {
    let (name, action, level) = (name.as_ptr(), GUC_ACTION_SET, ERROR as c_int);
    // SAFETY: the caller is in a transaction.
    unsafe {
        set_config_option(
            name,
            value,
            PGC_SU_BACKEND,
            source,
            action,
            true,
            level,
            false,
        )
    };
}

/// Returns every setting to the server's value, also for `RESET`. Only the placeholders in `names` stay.
unsafe fn reset_settings(names: &[&CStr]) {
    // SAFETY: the caller is in a transaction, and no setting is added.
    unsafe {
        set_value(c"role", ptr::null(), PGC_S_SESSION);
        ResetAllOptions();
        for &setting in list_settings() {
            if LOGIN_SOURCES.contains(&(*setting).reset_source) && is_session_setting(setting) {
                let name = get_name(setting);
                let server_setting = STATE.with_borrow_mut(|state| {
                    state
                        .server_settings
                        .iter()
                        .rfind(|it| *it.name == *name)
                        .cloned()
                });
                clear_setting_sources(setting);
                match server_setting {
                    Some(it) => set_value(name, it.value.as_ptr(), it.source),
                    None => set_value(name, ptr::null(), PGC_S_DEFAULT),
                }
            }
        }
        placeholders::show_only(names);
    }
}

/// Has the order of PostgreSQL's `process_settings`.
unsafe fn apply_stored_settings() {
    // SAFETY: the caller is in a transaction.
    unsafe {
        let (lock, database, role) = (AccessShareLock as c_int, MyDatabaseId, GetSessionUserId());
        let catalog = table_open(DbRoleSettingRelationId, lock);
        let snapshot = RegisterSnapshot(GetCatalogSnapshot(DbRoleSettingRelationId));
        ApplySetting(snapshot, database, role, catalog, PGC_S_DATABASE_USER);
        ApplySetting(snapshot, 0, role, catalog, PGC_S_USER);
        ApplySetting(snapshot, database, 0, catalog, PGC_S_DATABASE);
        ApplySetting(snapshot, 0, 0, catalog, PGC_S_GLOBAL);
        UnregisterSnapshot(snapshot);
        table_close(catalog, lock);
    }
}

/// Has the order of PostgreSQL's `process_startup_options`, for a role that is no superuser.
unsafe fn apply_startup_parameters(parameters: &[(Bytes, Bytes)]) {
    let convert = |bytes: &Bytes| CString::new(&**bytes).unwrap_or_default();
    // SAFETY: the caller is in a transaction. Each argument takes two bytes of the options or more.
    unsafe {
        if let Some((_, options)) = parameters.iter().rfind(|(name, _)| name == "options") {
            let (mut arguments, mut count) = (vec![ptr::null_mut(); options.len() / 2 + 3], 1);
            arguments[0] = c"postgres".as_ptr().cast_mut();
            pg_split_opts(
                arguments.as_mut_ptr(),
                &mut count,
                convert(options).as_ptr(),
            );
            process_postgres_switches(count, arguments.as_mut_ptr(), PGC_BACKEND, ptr::null_mut());
        }
        for (name, value) in parameters.iter().filter(|(name, _)| name != "options") {
            let [name, value] = [name, value].map(convert);
            SetConfigOption(name.as_ptr(), value.as_ptr(), PGC_BACKEND, PGC_S_CLIENT);
        }
    }
}

/// PostgreSQL refuses to change `temp_buffers` once an earlier session has allocated them.
unsafe fn change_settings(change: impl FnOnce()) {
    // SAFETY: the caller is outside a transaction. Only that check reads the variable in `change`.
    unsafe {
        run_transaction(|| {
            let buffer_count = ptr::replace(&raw mut NLocBuffer, 0);
            change();
            NLocBuffer = buffer_count;
        })
    }
}

/// # Safety
///
/// Must run inside `run_guarded`, outside a transaction.
pub unsafe fn start_session(parameters: &[(Bytes, Bytes)]) {
    // SAFETY: as for this function.
    let login_settings = unsafe {
        change_settings(|| {
            reset_settings(&[]);
            apply_startup_parameters(parameters);
            apply_stored_settings();
        });
        read_settings(list_settings(), LOGIN_SOURCES)
    };
    STATE.with_borrow_mut(|it| (it.login_settings, it.reported) = (login_settings, Bytes::new()));
    record_possible_change();
}

/// An import's cut-over makes its target writable and its source read-only, and ends the backends of both so that
/// their clients reconnect. A pooled session outlives its backend, so it takes that one setting from the database.
unsafe fn update_read_only_mode(login_settings: &mut Vec<Setting>) {
    let has_mode = login_settings.iter().any(is_read_only_mode);
    if has_mode || HAS_READ_ONLY_LOGIN.get() {
        // SAFETY: the caller is in a transaction.
        let stored_settings = unsafe {
            reset_settings(&[]);
            apply_stored_settings();
            read_settings(list_settings(), LOGIN_SOURCES)
        };
        match stored_settings.into_iter().find(is_read_only_mode) {
            None => login_settings.retain(|it| !is_read_only_mode(it)),
            Some(setting) if !has_mode => login_settings.push(setting),
            Some(_) => {}
        }
    }
}

/// # Safety
///
/// Must run inside `run_guarded`, outside a transaction.
pub unsafe fn resume_session(encoded: Bytes) {
    if STATE.with_borrow_mut(|state| state.reported == encoded) {
        return;
    }
    // SAFETY: as for this function.
    unsafe {
        let mut session = match decode_value::<Session>(&encoded) {
            Ok(session) if session.database == (PG_MAJORVERSION_NUM, MyDatabaseId) => session,
            _ => end_lost_session(),
        };
        change_settings(|| {
            update_read_only_mode(&mut session.login_settings);
            let settings = session
                .login_settings
                .iter()
                .chain(&session.changed_settings);
            let names = settings
                .clone()
                .map(|it| &it.name)
                .chain(&session.unset_placeholders);
            reset_settings(&Vec::from_iter(names.map(CString::as_c_str)));
            let (action, level) = (GUC_ACTION_SET, ERROR as c_int);
            for it in settings {
                let (name, value) = (it.name.as_ptr(), it.value.as_ptr());
                set_config_option_ext(
                    name, value, it.context, it.source, it.role, action, true, level, false,
                );
            }
            // This only looks the name up, which creates a placeholder unless a library reserves the prefix.
            for name in &session.unset_placeholders {
                let (name, value, level) = (name.as_ptr(), ptr::null(), DEBUG5 as c_int);
                set_config_option(
                    name,
                    value,
                    PGC_USERSET,
                    PGC_S_SESSION,
                    action,
                    false,
                    level,
                    false,
                );
            }
        });
        STATE.with_borrow_mut(|it| {
            (it.login_settings, it.reported) = (session.login_settings, encoded)
        });
    }
}

/// Returns false if the settings are too long for a report.
///
/// # Safety
///
/// Must run inside `run_guarded`, outside a transaction.
pub unsafe fn report_changes() -> bool {
    if !MAY_HAVE_CHANGED.get() {
        return true;
    }
    // SAFETY: as for this function.
    unsafe {
        let settings = list_settings();
        let unset_names = settings
            .iter()
            .filter_map(|it| placeholders::find_visible_name(*it));
        let encoded = Bytes::from(encode_value(&Session {
            database: (PG_MAJORVERSION_NUM, MyDatabaseId),
            login_settings: STATE.with_borrow_mut(|state| state.login_settings.clone()),
            changed_settings: read_settings(settings, PGC_S_SESSION..=PGC_S_SESSION),
            unset_placeholders: unset_names.collect(),
        }));
        if encoded.len() > VALUE_BYTES_MAX {
            return false;
        }
        if STATE.with_borrow_mut(|it| std::mem::replace(&mut it.reported, encoded.clone()))
            != encoded
        {
            send_report(&Report::Settings(encoded));
        }
    }
    MAY_HAVE_CHANGED.set(false);
    true
}
