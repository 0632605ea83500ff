//! The leading fields of PostgreSQL 15's parser, plan and executor structures. Their layout is
//! fixed within a major version.

use std::ffi::{c_char, c_int, c_void};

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
pub struct PlannedStmt {
    _leading_fields: [u64; 14],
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
