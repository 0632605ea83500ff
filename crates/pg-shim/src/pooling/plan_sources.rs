//! Converts between a prepared statement's `CachedPlanSource` and its definition.
//!
//! A restored statement is in the state that an invalidation leaves, which PostgreSQL may cause at any
//! time: it has its parse tree, its parameters' types and its result's columns. PostgreSQL analyzes it at
//! its next use, and raises `0A000` if the columns have changed. Restoring reads no catalog, so it also
//! works in a failed transaction, and for a statement whose table is dropped.

use super::{drop_notices, end_lost_session};
use crate::abi::*;
use serde::{Deserialize, Serialize};
use std::{
    cell::Cell,
    ffi::{CStr, CString, c_char, c_int},
    ptr, slice,
};

#[derive(Serialize, Deserialize)]
pub struct Definition {
    text: CString,
    /// For SQL's `PREPARE`: where that command starts in `text`, which can hold several.
    pub command_offset: Option<c_int>,
    /// `standard_conforming_strings`, the one setting that changes a parse tree.
    pub has_conforming_strings: bool,
    parameter_types: Vec<Oid>,
    columns: Option<Vec<Column>>,
}

/// What PostgreSQL's `ExecTypeFromTL` takes from an expression and from its type.
#[derive(Serialize, Deserialize)]
struct Column {
    name: CString,
    type_oid: Oid,
    type_modifier: i32,
    collation: Oid,
    length: i16,
    is_by_value: bool,
    alignment: c_char,
    storage: c_char,
}

thread_local! {
    static FIRST_SOURCE: Cell<*mut CachedPlanSource> = const { Cell::new(ptr::null_mut()) };
}

/// Returns the source of an empty statement, in the current memory context.
pub unsafe fn create_empty_source() -> *mut CachedPlanSource {
    // SAFETY: these are the values that a `Parse` message with an empty text gives it.
    unsafe {
        let source = CreateCachedPlan(ptr::null_mut(), c"".as_ptr(), CMDTAG_UNKNOWN);
        (*source).cursor_options = CURSOR_OPT_PARALLEL_OK as c_int;
        (
            (*source).fixed_result,
            (*source).is_complete,
            (*source).is_valid,
        ) = (true, true, true);
        source
    }
}

/// # Safety
///
/// The backend must not have saved a plan yet.
pub unsafe fn save_first_source() {
    // SAFETY: the authentication hook runs after the caches' initialization.
    unsafe {
        FIRST_SOURCE.set(create_empty_source());
        SaveCachedPlan(FIRST_SOURCE.get());
    }
}

/// PostgreSQL exports neither the unnamed statement nor its circular list of saved sources, to whose end it adds each.
pub unsafe fn find_last_saved_source() -> *mut CachedPlanSource {
    // SAFETY: the list's head precedes the first source, and the last source precedes the head.
    unsafe {
        let node = (*(*FIRST_SOURCE.get()).node.prev).prev;
        node.byte_sub(std::mem::offset_of!(CachedPlanSource, node))
            .cast()
    }
}

/// # Safety
///
/// `source` must be that of a prepared statement.
pub unsafe fn describe_source(
    source: *const CachedPlanSource,
    is_from_sql: bool,
    has_conforming_strings: bool,
) -> Definition {
    // SAFETY: as for this function.
    unsafe {
        let source = &*source;
        let describe_column = |column: &FormData_pg_attribute| Column {
            name: CStr::from_ptr(column.attname.data.as_ptr()).to_owned(),
            type_oid: column.atttypid,
            type_modifier: column.atttypmod,
            collation: column.attcollation,
            length: column.attlen,
            is_by_value: column.attbyval,
            alignment: column.attalign,
            storage: column.attstorage,
        };
        Definition {
            text: CStr::from_ptr(source.query_string).to_owned(),
            command_offset: is_from_sql.then(|| (*source.raw_parse_tree).stmt_location),
            has_conforming_strings,
            parameter_types: match source.num_params {
                0 => Vec::new(),
                count => slice::from_raw_parts(source.param_types, count as usize).to_vec(),
            },
            columns: (!source.resultDesc.is_null()).then(|| {
                list_attributes(source.resultDesc)
                    .iter()
                    .map(describe_column)
                    .collect()
            }),
        }
    }
}

/// Returns null for an empty statement.
unsafe fn parse_statement(definition: &Definition) -> *mut RawStmt {
    // SAFETY: the text has been parsed before. The parser's other settings only reject a text.
    unsafe {
        let variable = &raw mut standard_conforming_strings;
        let previous = ptr::replace(variable, definition.has_conforming_strings);
        let list = drop_notices(|| raw_parser(definition.text.as_ptr(), RAW_PARSE_DEFAULT));
        *variable = previous;
        let mut statements = iter_list::<RawStmt>(list);
        let Some(offset) = definition.command_offset else {
            return statements.next().unwrap_or_default();
        };
        match statements.find(|it| (**it).stmt_location == offset) {
            Some(command) if (*(*command).stmt).type_ == T_PrepareStmt => {
                (*command).stmt = (*(*command).stmt.cast::<PrepareStmt>()).query;
                command
            }
            _ => end_lost_session(),
        }
    }
}

unsafe fn build_descriptor(columns: &[Column]) -> TupleDesc {
    // SAFETY: the descriptor has an attribute for each column.
    unsafe {
        let descriptor = CreateTemplateTupleDesc(columns.len() as c_int);
        for (index, column) in columns.iter().enumerate() {
            let (number, name) = (index as AttrNumber + 1, column.name.as_ptr());
            TupleDescInitBuiltinEntry(descriptor, number, name, TEXTOID, column.type_modifier, 0);
            let attribute = list_attributes(descriptor).as_ptr().add(index).cast_mut();
            *attribute = FormData_pg_attribute {
                atttypid: column.type_oid,
                attcollation: column.collation,
                attlen: column.length,
                attbyval: column.is_by_value,
                attalign: column.alignment,
                attstorage: column.storage,
                ..*attribute
            };
            #[cfg(feature = "v18")]
            populate_compact_attribute(descriptor, index as c_int);
        }
        descriptor
    }
}

/// Returns the statement's parse tree, or null.
///
/// # Safety
///
/// Must run inside `run_guarded`. `source` must be that of an empty statement that has not run.
pub unsafe fn restore_source(source: *mut CachedPlanSource, definition: &Definition) -> *mut Node {
    // SAFETY: as for this function. All parts of a source are in its memory context.
    unsafe {
        let (tree, source) = (parse_statement(definition), &mut *source);
        // PostgreSQL never invalidates other statements, whose analysis only wraps their tree.
        source.is_valid = tree.is_null() || !stmt_requires_parse_analysis(tree);
        let query = (source.is_valid && !tree.is_null())
            .then(|| transformTopLevelStmt(make_parsestate(ptr::null_mut()), tree));
        let context = ptr::replace(&raw mut CurrentMemoryContext, source.context);
        source.raw_parse_tree = copyObjectImpl(tree.cast()).cast();
        source.query_string = MemoryContextStrdup(source.context, definition.text.as_ptr());
        if let Some(query) = query {
            source.query_list = lappend(ptr::null_mut(), copyObjectImpl(query.cast()));
        }
        let types = definition.parameter_types.as_slice();
        source.param_types = palloc(size_of_val(types)).cast();
        source.param_types.copy_from(types.as_ptr(), types.len());
        source.num_params = types.len() as c_int;
        source.resultDesc =
            (definition.columns.as_deref()).map_or(ptr::null_mut(), |it| build_descriptor(it));
        CurrentMemoryContext = context;
        source
            .raw_parse_tree
            .as_ref()
            .map_or(ptr::null_mut(), |tree| {
                source.commandTag = CreateCommandTag(tree.stmt);
                tree.stmt
            })
    }
}
