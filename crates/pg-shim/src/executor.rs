//! The hooks around each run of a plan, and on the relations and functions of each plan and `COPY`.

use crate::{abi::*, commit, prefetch};

/// The shim is the first preloaded library, so there is no earlier hook to call.
pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        ExecutorRun_hook = Some(run_executor);
        ExecutorCheckPerms_hook = Some(check_permissions);
        needs_fmgr_hook = Some(crate::extensions::check_function_version);
        get_relation_info_hook = Some(restrict_scans);
        post_parse_analyze_hook = Some(finish_analysis);
    }
}

unsafe extern "C" fn finish_analysis(_: *mut ParseState, query: *mut Query, _: *mut JumbleState) {
    // SAFETY: the query is PostgreSQL's, and this hook may raise an error.
    unsafe { commit::deliver_deferred_cancel((*query).utilityStmt) }
}

unsafe extern "C" fn restrict_scans(
    planner: *mut PlannerInfo,
    oid: Oid,
    _has_children: bool,
    relation: *mut RelOptInfo,
) {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        crate::verifiers::hide_role_statistics(planner, oid, relation);
        crate::collations::hide_outdated_indexes(oid, relation);
    }
}

unsafe extern "C" fn check_permissions(
    #[cfg(feature = "v18")] _range_table: *mut List,
    requests: *mut List,
    _reports_violation: bool,
) -> bool {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        let requests = iter_list::<PermissionRequest>(requests).map(|request| &*request);
        for request in requests.filter(|request| request.relid != 0) {
            crate::verifiers::check_columns(request);
            let is_read = request.requiredPerms & !(ACL_SELECT as AclMode) == 0;
            crate::collations::check_relation(request.relid, is_read);
            if !is_read {
                crate::decoding::record_row_write();
            }
        }
    }
    true
}

unsafe extern "C" fn run_executor(
    query: *mut QueryDesc,
    direction: ScanDirection,
    row_count_max: u64,
    #[cfg(not(feature = "v18"))] executes_once: bool,
) {
    // SAFETY: the arguments are PostgreSQL's, and the executor has started.
    unsafe {
        crate::extensions::check_relations((*query).plannedstmt);
        crate::unlogged::rewrite_destination((*query).dest);
        commit::install_row_size_checks();
        prefetch::track_query(query, || {
            commit::deliver_deferred_cancel(std::ptr::null_mut());
            commit::record_plan(query);
            commit::pace_if_unlocked();
            commit::pace_rows((*query).dest);
            standard_ExecutorRun(
                query,
                direction,
                row_count_max,
                #[cfg(not(feature = "v18"))]
                executes_once,
            );
        });
    }
}
