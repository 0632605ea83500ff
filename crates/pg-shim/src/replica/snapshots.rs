//! Fails a statement with `40001` if its tables and indexes may lack rows that its snapshot sees.
//!
//! PostgreSQL plans with the current catalogs. A rewrite or an index build omits the rows that no snapshot of the
//! *writer* needs, and the `CONCURRENTLY` commands wait only for the writer's sessions. None of them logs a conflict.
//!
//! **Invariant:** a statement reads only files that its own snapshot sees in `pg_class`, through indexes that it sees
//! as valid. Such a file was complete before the snapshot, and each later removal from it logs a conflict.

use super::catalog_changes::sees_all_changes;
use crate::abi::*;
use crate::files::NO_BACKEND;
use crate::report::{Level, Report};
use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    ptr::null_mut,
};

pub const CONFLICT: Report = Report {
    level: Level::Error,
    sqlstate: *b"40001",
    message: c"canceling statement because the writer has replaced a table or an index since the snapshot was taken",
    hint: c"Retry the transaction. For a long transaction, use a session at an instant.",
};

thread_local! {
    static NEXT_START_HOOK: Cell<ExecutorStart_hook_type> = const { Cell::new(None) };
    static NEXT_PERMISSION_HOOK: Cell<ExecutorCheckPerms_hook_type> = const { Cell::new(None) };
}

/// Must run in the postmaster, after all libraries have installed their hooks.
pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        NEXT_START_HOOK.set(ExecutorStart_hook);
        ExecutorStart_hook = Some(start_executor);
        NEXT_PERMISSION_HOOK.set(ExecutorCheckPerms_hook);
        ExecutorCheckPerms_hook = Some(check_permissions);
    }
}

/// This is the only hook that `COPY` of a table calls with that table.
unsafe extern "C" fn check_permissions(
    #[cfg(feature = "v18")] range_table: *mut List,
    requests: *mut List,
    reports_violation: bool,
) -> bool {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        if ActiveSnapshotSet() && !sees_all_changes(GetActiveSnapshot()) {
            for request in iter_list::<PermissionRequest>(requests) {
                check_table((*request).relid, GetActiveSnapshot());
            }
        }
        NEXT_PERMISSION_HOOK.get().is_none_or(|hook| {
            hook(
                #[cfg(feature = "v18")]
                range_table,
                requests,
                reports_violation,
            )
        })
    }
}

unsafe extern "C" fn start_executor(query: *mut QueryDesc, flags: c_int) {
    // SAFETY: the arguments are PostgreSQL's. A started plan holds the locks that keep its files.
    unsafe {
        NEXT_START_HOOK.get().unwrap_or(standard_ExecutorStart)(query, flags);
        let snapshot = (*query).snapshot;
        if flags & EXEC_FLAG_EXPLAIN_ONLY as c_int != 0 || snapshot.is_null() {
            return;
        }
        // Redo does not wait for the locks of this session, so the plan may predate the snapshot's catalogs.
        AcceptInvalidationMessages();
        if !sees_all_changes(snapshot) {
            for entry in iter_list::<RangeTblEntry>((*(*query).plannedstmt).rtable) {
                if (*entry).rtekind == RTE_RELATION {
                    check_table((*entry).relid, snapshot);
                }
            }
        }
        check_node((*query).planstate, snapshot.cast());
    }
}

unsafe extern "C" fn check_node(node: *mut PlanState, snapshot: *mut c_void) -> bool {
    // SAFETY: a node's tag determines the type of its plan.
    unsafe {
        let plan = (*node).plan;
        match (*node).type_ {
            T_IndexScanState => check_index((*plan.cast::<IndexScan>()).indexid, snapshot.cast()),
            T_IndexOnlyScanState => {
                check_index((*plan.cast::<IndexOnlyScan>()).indexid, snapshot.cast());
            }
            T_BitmapIndexScanState => {
                check_index((*plan.cast::<BitmapIndexScan>()).indexid, snapshot.cast());
            }
            _ => {}
        }
        visit_children(node, check_node, snapshot);
    }
    false
}

/// An index of a catalog whose first column is an OID.
struct CatalogIndex {
    catalog: Oid,
    index: Oid,
    column: u32,
}

const CLASS_BY_OID: CatalogIndex =
    CatalogIndex::new(RelationRelationId, ClassOidIndexId, Anum_pg_class_oid);
const INDEX_BY_OID: CatalogIndex =
    CatalogIndex::new(IndexRelationId, IndexRelidIndexId, Anum_pg_index_indexrelid);
const INDEX_BY_TABLE: CatalogIndex = CatalogIndex::new(
    IndexRelationId,
    IndexIndrelidIndexId,
    Anum_pg_index_indrelid,
);
const INHERITS_BY_PARENT: CatalogIndex = CatalogIndex::new(
    InheritsRelationId,
    InheritsParentIndexId,
    Anum_pg_inherits_inhparent,
);
const INHERITS_BY_CHILD: CatalogIndex = CatalogIndex::new(
    InheritsRelationId,
    InheritsRelidSeqnoIndexId,
    Anum_pg_inherits_inhrelid,
);

/// Stands for the current catalogs.
const CURRENT: Snapshot = null_mut();

impl CatalogIndex {
    const fn new(catalog: Oid, index: Oid, column: u32) -> Self {
        Self {
            catalog,
            index,
            column,
        }
    }

    /// Returns the first result of `visit` for the rows with `key`. `Row` must be the catalog's structure.
    unsafe fn find_map<Row, T>(
        &self,
        key: Oid,
        snapshot: Snapshot,
        visit: impl Fn(&Row) -> Option<T>,
    ) -> Option<T> {
        // SAFETY: the caller is in a transaction, and a tuple is valid until the scan advances.
        unsafe {
            let (mut scan_key, strategy) = (std::mem::zeroed(), BTEqualStrategyNumber as _);
            ScanKeyInit(&mut scan_key, self.column as _, strategy, F_OIDEQ, key as _);
            let catalog = table_open(self.catalog, AccessShareLock as c_int);
            let scan = systable_beginscan(catalog, self.index, true, snapshot, 1, &mut scan_key);
            let result = std::iter::from_fn(|| systable_getnext(scan).as_ref()).find_map(|tuple| {
                visit(&*tuple.t_data.byte_add((*tuple.t_data).t_hoff.into()).cast())
            });
            systable_endscan(scan);
            table_close(catalog, AccessShareLock as c_int);
            result
        }
    }
}

#[derive(Clone, Copy)]
struct ClassRow {
    kind: u8,
    file_number: Oid,
    toast_table: Oid,
    is_partition: bool,
}

unsafe fn find_class(oid: Oid, snapshot: Snapshot) -> Option<ClassRow> {
    // SAFETY: the structure is the catalog's.
    unsafe {
        CLASS_BY_OID.find_map(oid, snapshot, |row: &FormData_pg_class| {
            Some(ClassRow {
                kind: row.relkind as u8,
                file_number: row.relfilenode,
                toast_table: row.reltoastrelid,
                is_partition: row.relispartition,
            })
        })
    }
}

/// Every row of such a partition is later than `snapshot`.
unsafe fn is_new_partition(oid: Oid, snapshot: Snapshot) -> bool {
    // SAFETY: the caller is in a transaction.
    unsafe {
        find_class(oid, snapshot).is_none()
            && find_class(oid, CURRENT).is_some_and(|it| it.is_partition && it.file_number == oid)
    }
}

/// `COPY FREEZE` writes rows that every snapshot sees, and logs no conflict. It needs a file that its own transaction
/// has created, so a file that is empty after that commit never gets such rows.
unsafe fn is_file_empty(file_number: Oid) -> bool {
    // SAFETY: the caller is in a transaction.
    unsafe {
        let file = smgropen(locate_file(MyDatabaseId, file_number), NO_BACKEND);
        smgrnblocks(file, MAIN_FORKNUM) == 0
    }
}

unsafe fn has_same_file(oid: Oid, snapshot: Snapshot) -> bool {
    // SAFETY: the caller is in a transaction.
    let get_file = |snapshot| unsafe { find_class(oid, snapshot) }.map(|it| it.file_number);
    get_file(snapshot) == get_file(CURRENT)
}

unsafe fn check_table(oid: Oid, snapshot: Snapshot) {
    // SAFETY: the caller is in a transaction, and holds no value with a destructor.
    unsafe {
        let Some(table) = find_class(oid, CURRENT) else {
            return;
        };
        if matches!(table.kind, RELKIND_VIEW | RELKIND_FOREIGN_TABLE)
            || is_new_partition(oid, snapshot) && is_file_empty(table.file_number)
        {
            return;
        }
        if !has_same_file(oid, snapshot)
            || table.kind == RELKIND_PARTITIONED_TABLE && !has_same_partitions(oid, snapshot)
        {
            CONFLICT.raise_error();
        }
        // A TOAST table that is later than the snapshot has none of its values.
        if table.toast_table != 0 && find_class(table.toast_table, snapshot).is_some() {
            check_table(table.toast_table, snapshot);
            let get_valid_index =
                |row: &FormData_pg_index| row.indisvalid.then_some(row.indexrelid);
            if let Some(index) =
                INDEX_BY_TABLE.find_map(table.toast_table, CURRENT, get_valid_index)
            {
                check_index(index, snapshot);
            }
        }
    }
}

unsafe fn has_same_partitions(parent: Oid, snapshot: Snapshot) -> bool {
    // SAFETY: the structure is the catalog's.
    unsafe {
        let has_child = |child, snapshot| {
            let is_match = |row: &FormData_pg_inherits| (row.inhparent == parent).then_some(());
            INHERITS_BY_CHILD
                .find_map(child, snapshot, is_match)
                .is_some()
        };
        let is_detached = |row: &FormData_pg_inherits| {
            (!row.inhdetachpending && !has_child(row.inhrelid, CURRENT)).then_some(())
        };
        let is_attached = |row: &FormData_pg_inherits| {
            (!has_child(row.inhrelid, snapshot) && !is_new_partition(row.inhrelid, snapshot))
                .then_some(())
        };
        INHERITS_BY_PARENT
            .find_map(parent, snapshot, is_detached)
            .is_none()
            && INHERITS_BY_PARENT
                .find_map(parent, CURRENT, is_attached)
                .is_none()
    }
}

unsafe fn check_index(oid: Oid, snapshot: Snapshot) {
    // SAFETY: the caller is in a transaction, and holds no value with a destructor.
    unsafe {
        let is_usable = get_index_isvalid(oid) && sees_all_changes(snapshot) || {
            let find_index = |snapshot| {
                let get_fields = |row: &FormData_pg_index| Some((row.indisvalid, row.indrelid));
                INDEX_BY_OID.find_map(oid, snapshot, get_fields)
            };
            match find_index(snapshot) {
                Some((is_valid, _)) => is_valid && has_same_file(oid, snapshot),
                None => {
                    find_index(CURRENT).is_some_and(|(_, table)| is_new_partition(table, snapshot))
                }
            }
        };
        if !is_usable {
            CONFLICT.raise_error();
        }
    }
}
