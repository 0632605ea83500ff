//! The leading fields of PostgreSQL 15's parser, plan and executor structures. Their layout is
//! fixed within a major version.

use std::ffi::{c_char, c_int, c_void};

pub const COMMAND_SELECT: c_int = 1;
pub const ENTRY_KIND_RELATION: c_int = 0;
pub const ROW_EXCLUSIVE_LOCK: c_int = 3;
pub const PERMISSION_INSERT: u32 = 1;
pub const PERMISSION_UPDATE: u32 = 4;
pub const PERMISSION_DELETE: u32 = 8;

/// The node tags of executor states that scan a relation.
pub const SEQUENTIAL_SCAN: c_int = 72;
pub const SAMPLE_SCAN: c_int = 73;
pub const INDEX_SCAN: c_int = 74;
pub const INDEX_ONLY_SCAN: c_int = 75;
pub const BITMAP_HEAP_SCAN: c_int = 77;
pub const TID_SCAN: c_int = 78;
pub const TID_RANGE_SCAN: c_int = 79;
pub const CUSTOM_SCAN: c_int = 88;

/// The node tags of utility commands.
pub const ALTER_TABLE_STATEMENT: c_int = 245;
pub const CREATE_DATABASE_STATEMENT: c_int = 274;
pub const ALTER_SEQUENCE_STATEMENT: c_int = 280;

/// A value of `AlterTableCmd::kind`.
pub const SET_LOGGED: c_int = 34;

/// `AlterTableStmt` or `AlterSeqStmt`.
#[repr(C)]
pub struct AlterStmt<T: 'static> {
    _leading_fields: [u64; 2],
    clauses: Option<&'static List<T>>,
}

impl<T> AlterStmt<T> {
    pub fn iter_clauses(&self) -> impl Iterator<Item = &'static T> {
        self.clauses
            .into_iter()
            .flat_map(List::get_elements)
            .copied()
    }
}

#[repr(C)]
pub struct AlterTableCmd {
    _tag: c_int,
    pub kind: c_int,
}

#[repr(C)]
pub struct DefElem {
    _leading_fields: [u64; 2],
    pub name: *const c_char,
}

#[repr(C)]
pub struct QueryDesc {
    pub operation: c_int,
    pub statement: &'static PlannedStmt,
    _other_fields: [u64; 9],
    pub plan_state: *mut PlanState,
}

#[repr(C)]
pub struct PlannedStmt {
    _leading_fields: [u8; 17],
    pub has_modifying_cte: bool,
    _plan_fields: [u64; 2],
    pub range_table: Option<&'static List<RangeTblEntry>>,
    _relation_fields: [u64; 4],
    pub row_marks: Option<&'static List<c_void>>,
    _dependency_fields: [u64; 3],
    pub utility_statement: *const c_void,
}

#[repr(C)]
pub struct List<T: 'static> {
    _tag: c_int,
    length: c_int,
    _capacity: c_int,
    elements: *const &'static T,
}

impl<T> List<T> {
    pub fn get_elements(&self) -> &[&'static T] {
        // SAFETY: a list of pointers has `length` cells, none of which is null.
        unsafe { std::slice::from_raw_parts(self.elements, self.length as usize) }
    }
}

#[repr(C)]
pub struct RangeTblEntry {
    _tag: c_int,
    pub kind: c_int,
    pub relation_id: u32,
    pub relation_kind: u8,
    pub lock_mode: c_int,
    _other_fields: [u32; 44],
    pub required_permissions: u32,
    _column_fields: [u64; 3],
    pub updated_columns: *const c_void,
}

#[repr(C)]
pub struct PlanState {
    pub tag: c_int,
    _other_fields: [u64; 7],
    pub filter: *mut ExprState,
}

pub type Evaluator = unsafe extern "C" fn(*mut ExprState, *mut ExprContext, *mut bool) -> usize;

/// The whole structure.
#[repr(C)]
pub struct ExprState {
    _leading_fields: [u64; 4],
    pub evaluate: Evaluator,
    _other_fields: [u64; 9],
}

#[repr(C)]
pub struct ExprContext {
    _tag: c_int,
    pub scan_slot: *mut c_void,
}

#[repr(C)]
pub struct HeapTuple {
    _other_fields: [u32; 4],
    /// The first field of the tuple's header.
    pub xmin: &'static u32,
}

#[repr(C)]
pub struct RelationData {
    _leading_fields: [u64; 8],
    pub descriptor: &'static TupleDesc,
    _other_fields: [u64; 4],
    pub triggers: Option<&'static TriggerDesc>,
}

#[repr(C)]
pub struct TupleDesc {
    _other_fields: [u32; 4],
    pub constraints: Option<&'static TupleConstr>,
}

#[repr(C)]
pub struct TupleConstr {
    _other_fields: [u8; 29],
    pub has_generated_columns: bool,
}

#[repr(C)]
pub struct TriggerDesc {
    _other_fields: [u8; 17],
    pub has_before_update_row: bool,
}
