//! Describes open relations and PostgreSQL's values to `lookahead`.

use crate::abi::*;
use lookahead::{
    Column, Field, File, IndexScan, KeyColumn, Lookup, Output, Table, Tid,
    compare::{self, Comparator},
    read_variable_field,
};
use std::{cmp::Ordering, ffi::CStr, rc::Rc, slice};
use types::{Fork, RelationId};

pub unsafe fn describe_file(relation: Relation) -> File {
    // SAFETY: the relation is open.
    unsafe {
        let (database, file_number) = get_relation_file(relation);
        File {
            relation: RelationId {
                database,
                file_number,
            },
            fork: Fork::Main,
            is_temporary: (*relation).rd_islocaltemp,
        }
    }
}

unsafe fn describe_columns(relation: Relation) -> Vec<Column> {
    let describe = |attribute: &FormData_pg_attribute| Column {
        length: attribute.attlen.try_into().ok(),
        alignment: match attribute.attalign as u8 {
            b'd' => 8,
            b'i' => 4,
            b's' => 2,
            _ => 1,
        },
    };
    // SAFETY: the relation is open.
    let attributes = unsafe { list_attributes((*relation).rd_att) };
    attributes.iter().map(describe).collect()
}

pub unsafe fn describe_table(relation: Relation, lookups: Vec<Lookup>) -> Rc<Table> {
    // SAFETY: the relation is open.
    let (file, columns) = unsafe { (describe_file(relation), describe_columns(relation)) };
    Rc::new(Table {
        file,
        columns,
        lookups,
    })
}

pub unsafe fn is_btree(index: Relation) -> bool {
    // SAFETY: the index is null or open.
    unsafe { !index.is_null() && (*(*index).rd_rel).relam == BTREE_AM_OID }
}

/// Returns the table's column number of each key column, or zero for an expression.
pub unsafe fn list_key_columns<'a>(index: Relation) -> &'a [AttrNumber] {
    // SAFETY: the index is open.
    unsafe {
        let definition = (*index).rd_index;
        (*definition)
            .indkey
            .values
            .as_slice((*definition).indnkeyatts as usize)
    }
}

/// Returns a forward scan, if `index` is a B-tree and the order of its first column is known.
pub unsafe fn describe_index(index: Relation, output: Output) -> Option<IndexScan> {
    // SAFETY: the arrays of an open index have an element for each key column.
    unsafe {
        let describe_key = |column| {
            let options = *(*index).rd_indoption.add(column) as u32;
            let has_locale = *(*index).rd_indcollation.add(column) == DEFAULT_COLLATION_OID
                && !matches!(
                    *(*index).rd_opfamily.add(column),
                    TEXT_PATTERN_BTREE_FAM_OID | BPCHAR_PATTERN_BTREE_FAM_OID
                );
            Some(KeyColumn {
                compare: choose_comparator(*(*index).rd_opcintype.add(column), has_locale)?,
                is_descending: options & INDOPTION_DESC != 0,
                has_nulls_first: options & INDOPTION_NULLS_FIRST != 0,
            })
        };
        let key_count = is_btree(index).then(|| list_key_columns(index).len())?;
        let keys = Vec::from_iter((0..key_count).map_while(describe_key));
        (!keys.is_empty())
            .then(|| IndexScan::new(describe_file(index), describe_columns(index), keys, output))
    }
}

fn choose_comparator(key_type: Oid, has_locale: bool) -> Option<Comparator> {
    Some(match key_type {
        INT2OID | INT4OID | INT8OID | DATEOID | TIMEOID | TIMESTAMPOID | TIMESTAMPTZOID => {
            compare::compare_signed
        }
        // An enum's values are in the order of their OIDs, unless one was added between two others.
        BOOLOID | OIDOID | ANYENUMOID => compare::compare_unsigned,
        FLOAT8OID => compare::compare_doubles,
        NUMERICOID => compare::compare_numerics,
        TEXTOID | BPCHAROID if has_locale => compare_in_locale,
        TEXTOID | BPCHAROID | BYTEAOID | UUIDOID => <[u8]>::cmp,
        _ => return None,
    })
}

/// A backend's `LC_COLLATE` is that of its database.
fn compare_in_locale(left: &[u8], right: &[u8]) -> Ordering {
    let [left, right] = [left, right].map(|text| [text, b"\0"].concat());
    // SAFETY: both strings end with a NUL byte.
    unsafe { libc::strcoll(left.as_ptr().cast(), right.as_ptr().cast()) }.cmp(&0)
}

/// Returns the scan of `table`'s TOAST index. Reads `pg_class`, and opens neither TOAST relation.
pub unsafe fn describe_toast_index(table: Relation) -> Option<IndexScan> {
    // SAFETY: the table is open, and `relname` ends with a NUL byte.
    unsafe {
        let read_class = |oid: Oid| {
            let tuple = SearchSysCache1(RELOID as _, (oid != 0).then_some(oid)? as Datum);
            let header = tuple.as_ref()?.t_data;
            let class = header
                .byte_add((*header).t_hoff.into())
                .cast::<FormData_pg_class>()
                .read();
            ReleaseSysCache(tuple);
            let mut file = describe_file(table);
            file.relation.file_number = class.relfilenode;
            Some((class, file))
        };
        let (class, file) = read_class((*(*table).rd_rel).reltoastrelid)?;
        let name = [
            CStr::from_ptr(class.relname.data.as_ptr()).to_bytes(),
            b"_index\0",
        ]
        .concat();
        let (_, index_file) =
            read_class(get_relname_relid(name.as_ptr().cast(), class.relnamespace))?;
        let chunk_id = Column {
            length: Some(size_of::<Oid>() as u16),
            alignment: align_of::<Oid>() as u8,
        };
        let key = KeyColumn {
            compare: compare::compare_unsigned,
            is_descending: false,
            has_nulls_first: false,
        };
        let (columns, lookups) = Default::default();
        let output = Output::Rows(Rc::new(Table {
            file,
            columns,
            lookups,
        }));
        // `chunk_seq` has the same layout.
        Some(IndexScan::new(
            index_file,
            vec![chunk_id; 2],
            vec![key],
            output,
        ))
    }
}

/// # Safety
///
/// `datum` must be a valid value of `attribute`'s type.
pub unsafe fn borrow_datum<'a>(datum: &'a Datum, attribute: &FormData_pg_attribute) -> Field<'a> {
    let start = if attribute.attbyval {
        std::ptr::from_ref(datum).cast()
    } else {
        *datum as *const u8
    };
    // SAFETY: each length is the type's, or comes from the value's header.
    let get_prefix = |length| unsafe { slice::from_raw_parts(start, length) };
    match usize::try_from(attribute.attlen) {
        _ if attribute.attbyval => Field::Bytes(get_prefix(size_of::<Datum>())),
        Ok(length) => Field::Bytes(get_prefix(length)),
        // A length of -2 marks a C string.
        Err(_) => {
            read_variable_field(|length| (attribute.attlen == -1).then(|| get_prefix(length)))
                .map_or(Field::Null, |(field, _)| field)
        }
    }
}

pub fn convert_tid(pointer: ItemPointerData) -> Tid {
    Tid {
        block: u32::from(pointer.ip_blkid.bi_hi) << 16 | u32::from(pointer.ip_blkid.bi_lo),
        item: pointer.ip_posid,
    }
}

/// Returns the TID of the row in `slot`, which may be null or empty.
pub unsafe fn get_row_tid(slot: *const TupleTableSlot) -> Option<Tid> {
    // SAFETY: the slot is null or valid.
    let slot = unsafe { slot.as_ref() }?;
    (u32::from(slot.tts_flags) & TTS_FLAG_EMPTY == 0).then(|| convert_tid(slot.tts_tid))
}
