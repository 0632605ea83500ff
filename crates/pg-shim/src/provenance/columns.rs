//! Finds what the innermost open statement did to each column.

use super::copy_text;
use super::statements::{OpenStatement, update_open};
use crate::abi::*;
use provenance::{ColumnChange, ColumnOperation, ColumnType, Conversion, FirstValue, Statement};
use std::ffi::{CStr, c_int};

const VALUE_BYTES_MAX: usize = 64 << 10;
/// Deeper casts count as an expression.
const CAST_COUNT_MAX: usize = 4;
/// The settings on which a cast between built-in types can depend.
const CAST_SETTINGS: [&CStr; 6] = [
    c"TimeZone",
    c"DateStyle",
    c"IntervalStyle",
    c"extra_float_digits",
    c"bytea_output",
    c"lc_monetary",
];
/// Under these, a value's text means the same in every session.
const OUTPUT_SETTINGS: [(&CStr, &CStr); 4] = [
    (c"DateStyle", c"ISO"),
    (c"IntervalStyle", c"postgres"),
    (c"extra_float_digits", c"3"),
    (c"search_path", c"pg_catalog"),
];

/// The types of the casts around a column, outermost first.
type Casts = [Option<*mut TypeName>; CAST_COUNT_MAX];

/// Copies the fixed part of a row that a catalog cache returned, and releases the row.
///
/// # Safety
///
/// `tuple` must be null or a row that starts with a `Row`.
pub unsafe fn copy_cached_row<Row>(tuple: HeapTuple) -> Option<Row> {
    // SAFETY: as for this function.
    unsafe {
        let header = tuple.as_ref()?.t_data;
        let data = header.byte_add((*header).t_hoff.into());
        let row = data.cast::<Row>().read_unaligned();
        ReleaseSysCache(tuple);
        Some(row)
    }
}

unsafe fn find_column(table_oid: Oid, number: i16) -> Option<FormData_pg_attribute> {
    // SAFETY: the callers run inside a transaction.
    unsafe {
        copy_cached_row(SearchSysCache2(
            ATTNUM as c_int,
            table_oid as Datum,
            number as Datum,
        ))
    }
}

fn get_type(column: &FormData_pg_attribute) -> ColumnType {
    ColumnType {
        oid: column.atttypid,
        modifier: column.atttypmod,
    }
}

/// Returns `None` if `bytes`, which are in the database's encoding, do not mean the same in UTF-8.
pub fn decode_text(bytes: &[u8]) -> Option<&str> {
    // SAFETY: reads a variable of this process.
    let is_utf8 = unsafe { GetDatabaseEncoding() } == PG_UTF8 as c_int;
    std::str::from_utf8(bytes)
        .ok()
        .filter(|text| is_utf8 || text.is_ascii())
}

/// # Safety
///
/// `tree` must be null or the parse tree of a utility command.
pub unsafe fn iter_commands(tree: *const Node) -> impl Iterator<Item = *mut AlterTableCmd> {
    // SAFETY: a node's tag determines its type.
    unsafe {
        let statement = tree.as_ref().filter(|it| it.type_ == T_AlterTableStmt);
        iter_list(statement.map_or(std::ptr::null(), |_| (*tree.cast::<AlterTableStmt>()).cmds))
    }
}

/// Returns `None` unless the `USING` of `command` is absent, or its own column inside casts.
///
/// # Safety
///
/// `command` must be the raw parse tree of an `ALTER COLUMN ... TYPE`.
pub unsafe fn classify_conversion(command: *const AlterTableCmd) -> Option<Casts> {
    let mut casts = Casts::default();
    // SAFETY: a node's tag determines its type.
    unsafe {
        let mut node = (*(*command).def.cast::<ColumnDef>()).raw_default;
        if node.is_null() {
            return Some(casts);
        }
        let mut slots = casts.iter_mut();
        while (*node).type_ == T_TypeCast {
            let cast = &*node.cast::<TypeCast>();
            (*slots.next()?, node) = (Some(cast.typeName), cast.arg);
        }
        if (*node).type_ != T_ColumnRef {
            return None;
        }
        // The expression can refer to no other table, so a qualifier names this one.
        let name = iter_list::<Node>((*node.cast::<ColumnRef>()).fields).last()?;
        let is_own_column = (*name).type_ == T_String
            && CStr::from_ptr(FigureColname(node)) == CStr::from_ptr((*command).name);
        is_own_column.then_some(casts)
    }
}

/// # Safety
///
/// `tree` must be null or the parse tree of a utility command.
pub unsafe fn has_expression(tree: *const Node) -> bool {
    // SAFETY: as for this function.
    unsafe {
        iter_commands(tree)
            .any(|it| (*it).subtype == AT_AlterColumnType && classify_conversion(it).is_none())
    }
}

pub fn add_column(open: &mut OpenStatement, table_oid: Oid, number: i16) {
    open.added_columns.push(open.statement.columns.len());
    open.statement.columns.push(ColumnChange {
        table_oid,
        number,
        operation: ColumnOperation::Add {
            column_type: ColumnType::default(),
            first_value: FirstValue::Unrecorded,
        },
    });
}

pub fn count_value_bytes(statement: &Statement) -> usize {
    let count_bytes = |change: &ColumnChange| match &change.operation {
        ColumnOperation::Add {
            first_value: FirstValue::Constant(text),
            ..
        } => text.len(),
        _ => 0,
    };
    statement.columns.iter().map(count_bytes).sum()
}

/// # Safety
///
/// `column` must have a missing value. May raise a PostgreSQL error.
unsafe fn format_missing_value(column: &FormData_pg_attribute) -> FirstValue {
    // SAFETY: as for this function. The statement has locked the table.
    unsafe {
        let (table, mut is_null) = (RelationIdGetRelation(column.attrelid), false);
        let value = getmissingattr((*table).rd_att, column.attnum.into(), &mut is_null);
        let (mut function, nest_level) = (0, NewGUCNestLevel());
        getTypeOutputInfo(column.atttypid, &mut function, &mut false);
        for (name, setting) in OUTPUT_SETTINGS {
            set_config_option(
                name.as_ptr(),
                setting.as_ptr(),
                PGC_USERSET,
                PGC_S_SESSION,
                GUC_ACTION_SAVE,
                true,
                0,
                false,
            );
        }
        let text = (!is_null).then(|| CStr::from_ptr(OidOutputFunctionCall(function, value)));
        AtEOXact_GUC(true, nest_level);
        RelationClose(table);
        text.map_or(FirstValue::Null, |text| {
            let text = decode_text(text.to_bytes()).filter(|it| it.len() <= VALUE_BYTES_MAX);
            text.map_or(FirstValue::Unrecorded, |it| FirstValue::Constant(it.into()))
        })
    }
}

/// Calls `read_value` for each added column without a first value, and stores its result if any.
unsafe fn read_first_values(
    read_value: impl Fn(&FormData_pg_attribute) -> Option<FirstValue> + Copy,
) {
    let column_count = update_open(|open| open.added_columns.len()).unwrap_or(0);
    for index in (0..column_count).rev() {
        let key = update_open(|open| {
            let change = &open.statement.columns[open.added_columns[index]];
            (change.table_oid, change.number)
        });
        // SAFETY: the callers run inside a transaction.
        if let Some(column) = key.and_then(|(oid, number)| unsafe { find_column(oid, number) })
            && let Some(first_value) = read_value(&column)
        {
            update_open(|open| {
                let change = &mut open.statement.columns[open.added_columns.swap_remove(index)];
                change.operation = ColumnOperation::Add {
                    column_type: get_type(&column),
                    first_value,
                };
            });
        }
    }
}

/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
pub unsafe fn read_missing_values() {
    // SAFETY: as for this function.
    unsafe { read_first_values(|it| it.atthasmissing.then(|| format_missing_value(it))) }
}

/// For an added column without a missing value.
unsafe fn classify_first_value(column: &FormData_pg_attribute, tree: *const Node) -> FirstValue {
    // SAFETY: the caller runs inside a transaction.
    unsafe {
        let is_rewritten = update_open(|open| {
            let files = &open.statement.replaced_files;
            (files.binary_search_by_key(&column.attrelid, |file| file.table_oid)).is_ok()
        });
        // A later command of the statement may have removed the default.
        let may_have_expression = column.atthasdef
            || column.attidentity != 0
            || get_typtype(column.atttypid) as u8 == TYPTYPE_DOMAIN
            || iter_commands(tree).any(|command| (*command).subtype == AT_ColumnDefault);
        if get_rel_relkind(column.attrelid) as u8 == RELKIND_PARTITIONED_TABLE {
            FirstValue::Unrecorded
        } else if column.attgenerated != 0 || (is_rewritten == Some(true) && may_have_expression) {
            FirstValue::Computed
        } else {
            FirstValue::Null
        }
    }
}

/// Returns `None` if no command of `tree` converts `column`.
unsafe fn find_conversion(column: &FormData_pg_attribute, tree: *const Node) -> Option<Conversion> {
    #[cfg(feature = "v18")]
    const CONVERTING_COMMANDS: [AlterTableType; 2] = [AT_AlterColumnType, AT_SetExpression];
    #[cfg(not(feature = "v18"))]
    const CONVERTING_COMMANDS: [AlterTableType; 1] = [AT_AlterColumnType];
    // SAFETY: those commands have a name. The statement has resolved the same types.
    unsafe {
        let name = CStr::from_ptr(column.attname.data.as_ptr());
        let mut commands = iter_commands(tree).filter(|&command| {
            CONVERTING_COMMANDS.contains(&(*command).subtype)
                && CStr::from_ptr((*command).name) == name
        });
        let command = commands.next()?;
        if commands.next().is_some() || (*command).subtype != AT_AlterColumnType {
            return Some(Conversion::Expression);
        }
        let Some(casts) = classify_conversion(command) else {
            return Some(Conversion::Expression);
        };
        let types = casts.map(|name| {
            let mut resolved = ColumnType::default();
            let (oid, modifier) = (&mut resolved.oid, &mut resolved.modifier);
            typenameTypeIdAndMod(std::ptr::null_mut(), name?, oid, modifier);
            Some(resolved)
        });
        Some(Conversion::Casts(
            types.into_iter().rev().flatten().collect(),
        ))
    }
}

/// # Safety
///
/// The statement's changes and replaced files must be known. May raise a PostgreSQL error.
pub unsafe fn read_column_changes() {
    let tree = update_open(|open| {
        open.altered_columns
            .sort_unstable_by(|left, right| right.cmp(left));
        open.altered_columns.dedup();
        open.tree
    });
    let (tree, mut has_conversion) = (tree.unwrap_or_default(), false);
    // SAFETY: as for this function.
    unsafe {
        read_missing_values();
        read_first_values(|column| Some(classify_first_value(column, tree)));
        while let Some((table_oid, number)) = update_open(|it| it.altered_columns.pop()).flatten() {
            if let Some(column) = find_column(table_oid, number)
                && let Some(conversion) = find_conversion(&column, tree)
            {
                let new_type = get_type(&column);
                let change = ColumnChange {
                    table_oid,
                    number,
                    operation: ColumnOperation::Convert {
                        new_type,
                        conversion,
                    },
                };
                has_conversion = update_open(|open| open.statement.columns.push(change)).is_some();
            }
        }
        for name in CAST_SETTINGS.into_iter().filter(|_| has_conversion) {
            let value = copy_text(GetConfigOption(name.as_ptr(), false, false));
            update_open(|open| (open.statement.settings).push((copy_text(name.as_ptr()), value)));
        }
    }
}
