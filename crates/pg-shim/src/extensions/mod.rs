//! Lets tenants create the extensions that the operator allows.
//!
//! PostgreSQL reads their control files as if they said `trusted = true`. Its own rules then decide
//! who may create, update and drop one, and apply to each extension of a `CASCADE` separately.
//! Their scripts were not written for that, so they run under [`script_guard`], as do those of the
//! extensions that are trusted anyway.

mod packages;
mod script_guard;
mod versions;

pub use script_guard::{check_object_access, check_relations};
pub use versions::{check_function_version, record_deferred_packages, reset_recorded_package};

use crate::abi::{self, Node, Oid};
use crate::report::{Level, Report};
use libc::FILE;
use std::{
    cell::RefCell,
    ffi::{CStr, CString, c_char},
    ptr::null_mut,
    sync::LazyLock,
};
use types::names::ALLOWED_EXTENSIONS_VARIABLE;

static ALLOWED_NAMES: LazyLock<String> =
    LazyLock::new(|| std::env::var(ALLOWED_EXTENSIONS_VARIABLE).unwrap_or_default());

/// How the scripts of PostgreSQL's trusted extensions remove the tenant's schema from their path, and
/// equivalent commands. [`script_guard`] refuses those functions, with which a captured name could
/// reach any setting. PostgreSQL reads no more than the file's size, so no replacement is longer.
const SEARCH_PATH_REPLACEMENTS: [(&str, &str); 3] = [
    (
        "old_path pg_catalog.text := pg_catalog.current_setting('search_path')",
        "old_path pg_catalog.text",
    ),
    (
        "PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true)",
        "SHOW search_path INTO old_path;SET LOCAL search_path=pg_catalog,pg_temp",
    ),
    (
        "PERFORM pg_catalog.set_config('search_path', old_path, true)",
        "EXECUTE 'SET LOCAL search_path=' || old_path",
    ),
];

const UNNUMBERED_VERSION: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"permission denied to create this version of the extension",
    hint: c"Omit VERSION, or name a numbered version.",
};

thread_local! {
    /// The allowed extensions whose scripts the current statement has run.
    static CHANGED_EXTENSIONS: RefCell<Vec<Oid>> = const { RefCell::new(Vec::new()) };
    /// Not on the stack, which an error leaves without running destructors.
    static COMPLETION_SQL: RefCell<CString> = RefCell::default();
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fopen(path: *const c_char, mode: *const c_char) -> *mut FILE {
    // SAFETY: the arguments are C strings. PostgreSQL itself opens a script, inside a transaction.
    unsafe {
        if let Some(path) = CStr::from_ptr(path).to_str().ok()
            && let Some((_, file_name)) = path.rsplit_once('/')
        {
            if file_name.strip_suffix(".control").is_some_and(is_allowed)
                && CStr::from_ptr(mode) == c"r"
                && let Ok(content) = std::fs::read(path)
            {
                return open_memory_stream(&[&content[..], b"\ntrusted = true\n"].concat());
            }
            if let Some((name, versions)) = file_name.split_once("--")
                && versions.ends_with(".sql")
                && abi::creating_extension
            {
                begin_script(name, versions);
                if let Some(script) = replace_search_path_calls(path) {
                    return open_memory_stream(script.as_bytes());
                }
            }
        }
        let open_real = || call_next!(fopen(path: *const c_char, mode: *const c_char) -> *mut FILE);
        crate::files::open_stream(CStr::from_ptr(path), CStr::from_ptr(mode), open_real)
    }
}

/// Returns `None` unless the script at `path` has all of the calls.
fn replace_search_path_calls(path: &str) -> Option<String> {
    let script = std::fs::read_to_string(path).ok()?;
    SEARCH_PATH_REPLACEMENTS
        .iter()
        .try_fold(script, |script, (call, command)| {
            script.contains(call).then(|| script.replace(call, command))
        })
}

fn is_allowed(name: &str) -> bool {
    ALLOWED_NAMES.split(',').any(|allowed| allowed == name)
}

fn open_memory_stream(content: &[u8]) -> *mut FILE {
    // SAFETY: the stream owns its buffer, which has room for a terminating NUL.
    unsafe {
        let stream = libc::fmemopen(null_mut(), content.len() + 1, c"w+".as_ptr());
        if !stream.is_null() {
            libc::fwrite(content.as_ptr().cast(), 1, content.len(), stream);
            libc::rewind(stream);
        }
        stream
    }
}

/// `versions` is `TO.sql` or `FROM--TO.sql`.
///
/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
unsafe fn begin_script(name: &str, versions: &str) {
    // SAFETY: as for this function.
    unsafe {
        let is_elevated = !abi::superuser_arg(abi::GetOuterUserId());
        script_guard::set_enabled(is_elevated);
        if !is_elevated || !is_allowed(name) || !abi::superuser() {
            return;
        }
        // An update from a version such as PostGIS's `unpackaged` adopts existing objects.
        if !versions.contains("--") && !versions.starts_with(|first: char| first.is_ascii_digit()) {
            UNNUMBERED_VERSION.raise_error();
        }
        CHANGED_EXTENSIONS.with_borrow_mut(|oids| oids.push(abi::CurrentExtensionObject));
    }
}

/// Returns whether `statement` can run scripts, in which case `finish_statement` must follow it.
///
/// # Safety
///
/// `statement` must be the parse tree of a utility command.
pub unsafe fn begin_statement(statement: *const Node) -> bool {
    // SAFETY: as for this function.
    unsafe {
        let tags = [abi::T_CreateExtensionStmt, abi::T_AlterExtensionStmt];
        let runs_scripts = tags.contains(&(*statement).type_) && !abi::creating_extension;
        if runs_scripts {
            CHANGED_EXTENSIONS.take();
            script_guard::record_first_oid();
        }
        runs_scripts
    }
}

/// Runs `completion.sql` as a superuser.
///
/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error, whose abort restores the user.
pub unsafe fn finish_statement() {
    if CHANGED_EXTENSIONS.with_borrow(Vec::is_empty) {
        return;
    }
    // SAFETY: as for this function.
    unsafe { run_as_superuser(include_str!("completion.sql"), || CHANGED_EXTENSIONS.take()) }
}

/// Runs `revocation.sql` for each role of `statement`.
///
/// # Safety
///
/// `statement` must be a `DROP OWNED` that has just run. May raise a PostgreSQL error.
pub unsafe fn revoke_creator_grants(statement: *const Node) {
    // SAFETY: as for this function.
    unsafe {
        for role in abi::iter_list::<abi::RoleSpec>((*statement.cast::<abi::DropOwnedStmt>()).roles)
        {
            let oid = abi::get_rolespec_oid(role, false);
            if !abi::superuser_arg(oid) {
                run_as_superuser(include_str!("revocation.sql"), || vec![oid]);
            }
        }
    }
}

/// Runs `template_settings.sql`.
///
/// # Safety
///
/// `statement` must be a `CREATE DATABASE` that has just run. May raise a PostgreSQL error.
pub unsafe fn copy_template_settings(statement: *const Node) {
    // SAFETY: as for this function. The transaction has a lock on the template.
    unsafe {
        let statement = statement.cast::<abi::CreatedbStmt>();
        let mut template = c"template1".as_ptr();
        for option in abi::iter_list::<abi::DefElem>((*statement).options) {
            if CStr::from_ptr((*option).defname) == c"template" && !(*option).arg.is_null() {
                template = abi::defGetString(option);
            }
        }
        let oids = [template, (*statement).dbname].map(|name| abi::get_database_oid(name, false));
        run_as_superuser(include_str!("template_settings.sql"), || oids.to_vec());
    }
}

/// Runs `template` with the result of `list_oids` in place of `{oids}`.
unsafe fn run_as_superuser(template: &str, list_oids: impl Fn() -> Vec<Oid>) {
    // SAFETY: as for this function.
    unsafe { execute_as_superuser(|| template.replace("{oids}", &format!("{:?}", list_oids()))) }
}

/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
pub unsafe fn execute_as_superuser(format_sql: impl Fn() -> String) {
    let sql = COMPLETION_SQL.with_borrow_mut(|sql| {
        *sql = CString::new(format_sql()).expect("template must have no NUL");
        sql.as_ptr()
    });
    // SAFETY: as for this function.
    unsafe {
        let (user, context) = crate::privileges::become_superuser();
        let nesting_level = abi::NewGUCNestLevel();
        abi::set_config_option(
            c"search_path".as_ptr(),
            c"pg_catalog, pg_temp".as_ptr(),
            abi::PGC_USERSET,
            abi::PGC_S_SESSION,
            abi::GUC_ACTION_SAVE,
            true,
            0,
            false,
        );
        abi::SPI_connect();
        abi::SPI_execute(sql, false, 0);
        abi::SPI_finish();
        abi::AtEOXact_GUC(true, nesting_level);
        abi::SetUserIdAndSecContext(user, context);
    }
}
