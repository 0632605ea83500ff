//! Keeps password verifiers from the members of `pg_read_all_data`. A copy has the roles of its
//! source, so a password that is guessed from a verifier would open the source.
//! TOAST relations are hidden too, because they keep the values of a column that a masking has dropped.

use crate::abi::{self, Oid};
use crate::report::{Level, Report};
use std::{
    ffi::{CStr, c_int, c_void},
    ptr::null_mut,
};

/// Catalogs and their columns. A value of `pg_statistic` can be a verifier.
const HIDDEN_COLUMNS: [(&CStr, &[&CStr]); 3] = [
    (c"pg_authid", &[c"rolpassword"]),
    (c"pg_shadow", &[c"passwd"]),
    (c"pg_statistic", &[c"stavalues1", c"stavalues2"]),
];

const VERIFIER_READ: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message:
        c"permission denied: a tenant role cannot read a column that can hold password verifiers",
    hint: c"Use pg_roles or pg_stats, and pg_dumpall --no-role-passwords.",
};

const TOAST_READ: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"permission denied: a tenant role cannot read chunk_data, which can hold password verifiers and the values of dropped columns",
    hint: c"Read the table to which this TOAST relation belongs.",
};

/// The shim is the first preloaded library, so there is no earlier hook to call.
pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { abi::get_relation_stats_hook = Some(omit_role_statistics) };
}

/// The planner passes statistics to a tenant's operator before the executor checks any column.
unsafe extern "C" fn omit_role_statistics(
    _planner: *mut abi::PlannerInfo,
    entry: *mut abi::RangeTblEntry,
    _column: abi::AttrNumber,
    _statistics: *mut abi::VariableStatData,
) -> bool {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe { (*entry).relid == abi::AuthIdRelationId }
}

/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
pub unsafe fn check_columns(request: &abi::PermissionRequest) {
    if request.requiredPerms == 0 {
        return;
    }
    // SAFETY: as for this function. The statement has locked the relation.
    unsafe {
        let is_toast = abi::get_rel_relkind(request.relid) as u8 == abi::RELKIND_TOASTVALUE;
        if request.relid >= abi::FirstNormalObjectId && !is_toast {
            return;
        }
        let role = match request.checkAsUser {
            // The script of a tenant's extension runs as a superuser.
            0 if abi::creating_extension => abi::GetOuterUserId(),
            0 => abi::GetUserId(),
            view_owner => view_owner,
        };
        let is_selected = |number: i16| {
            let member = c_int::from(number) - abi::FirstLowInvalidHeapAttributeNumber;
            abi::bms_is_member(member, request.selectedCols)
        };
        // Number 0 is the whole row.
        let is_read = |column: &&CStr| {
            is_selected(0) || is_selected(abi::get_attnum(request.relid, column.as_ptr()))
        };
        let name = CStr::from_ptr(abi::get_rel_name(request.relid));
        let mut catalogs = HIDDEN_COLUMNS.iter();
        let (columns, report): (&[&CStr], _) = match catalogs.find(|it| it.0 == name) {
            Some((_, columns)) => (columns, &VERIFIER_READ),
            None if is_toast => (&[c"chunk_data"], &TOAST_READ),
            None => return,
        };
        if columns.iter().any(is_read)
            && !abi::superuser_arg(role)
            && role != abi::get_role_oid(crate::service_role::SERVICE_ROLE.as_ptr(), true)
        {
            report.raise_error();
        }
    }
}

/// Adds `starelid <> 'pg_authid'` to each scan of `pg_statistic`, for the view `pg_stats`.
/// The operator reads every row.
///
/// # Safety
///
/// Must run in the planner's hook on `relation`.
pub unsafe fn hide_role_statistics(
    planner: *mut abi::PlannerInfo,
    oid: Oid,
    relation: *mut abi::RelOptInfo,
) {
    if oid != abi::StatisticRelationId {
        return;
    }
    // SAFETY: the planner reads an entry's security conditions after this hook.
    unsafe {
        // The outer role is a tenant's in an extension's script.
        if abi::superuser() && abi::superuser_arg(abi::GetOuterUserId()) {
            // A cached plan must not serve another role.
            (*(*planner).glob).dependsOnRole = true;
            return;
        }
        let create_list = |items: &[*mut c_void]| {
            items
                .iter()
                .fold(null_mut(), |list, item| abi::lappend(list, *item))
        };
        let (index, number) = ((*relation).relid, abi::Anum_pg_statistic_starelid);
        let column = abi::makeVar(index as _, number as _, abi::OIDOID, -1, 0, 0);
        let (length, value) = (size_of::<Oid>() as _, abi::AuthIdRelationId as _);
        let constant = abi::makeConst(abi::OIDOID, -1, 0, length, value, false, true);
        let (arguments, form) = (
            create_list(&[column.cast(), constant.cast()]),
            abi::COERCE_EXPLICIT_CALL,
        );
        let condition = abi::makeFuncExpr(abi::F_OIDNE, abi::BOOLOID, arguments, 0, 0, form);
        let entry = *(*planner).simple_rte_array.add(index as usize);
        let conditions = create_list(&[condition.cast()]);
        (*entry).securityQuals = abi::lappend((*entry).securityQuals, conditions.cast());
        let level = (*(*entry).securityQuals).length as _;
        (*planner).qual_security_level = (*planner).qual_security_level.max(level);
    }
}
