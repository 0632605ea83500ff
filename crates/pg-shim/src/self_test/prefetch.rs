//! Checks that prefetch finds, in a scan that has returned one row, the row that it returns next.

use super::{Outcome, statements::inspect_query};
use crate::abi::*;
use crate::prefetch::{
    CachedPages, Plan, convert_tid, get_row_value, is_active, predict_reads, run_node,
    visit_stored_rows,
};
use lookahead::{Field, Page, PageId, Pages, Presence, Stream};
use std::{ffi::CStr, ops::RangeInclusive};

/// Lets one refill pass the dead versions of a row.
const WINDOW: usize = 4096;

/// Collects the heap pages of a scan, which are those whose content is not needed.
#[derive(Default)]
struct Prediction {
    blocks: Vec<u32>,
    /// An index page was not cached.
    is_incomplete: bool,
}

impl Pages for Prediction {
    fn get_window_limits(&self) -> RangeInclusive<usize> {
        WINDOW..=WINDOW
    }

    fn request_page(&mut self, page: PageId) -> Presence {
        self.blocks.push(page.block);
        Presence::Cached
    }

    fn copy_page(&mut self, page: PageId, content: &mut Page) -> Presence {
        let presence = CachedPages::new().copy_page(page, content);
        self.is_incomplete |= presence != Presence::Cached;
        presence
    }
}

unsafe fn check_next_block(query: *mut QueryDesc, tag: NodeTag) -> Outcome {
    // SAFETY: the executor has started.
    unsafe {
        let root = (*query).planstate;
        check!((*root).type_ == tag && !is_active(root));
        run_node(root);
        check!(is_active(root));
        let mut predicted = Prediction::default();
        Stream::default().restart(
            predict_reads(root, &Plan::default()).unwrap_or_default(),
            &mut predicted,
        );
        // The first column is `ctid`.
        let next_tid = get_row_value(run_node(root), 0).map(|value| *(value as ItemPointer));
        let next_block = next_tid.map(|tid| convert_tid(tid).block);
        check!(
            next_block
                .is_some_and(|block| predicted.blocks.contains(&block) || predicted.is_incomplete)
        );
    }
    Ok(())
}

unsafe fn check_array_key(node: *mut PlanState) -> Outcome {
    // SAFETY: the executor has started, and the node's tag determines its type.
    unsafe {
        check!((*node).type_ == T_IndexScanState);
        run_node(node);
        let scan = (*node.cast::<IndexScanState>()).iss_ScanDesc;
        check!(matches!(get_array_key(scan), Some((0, [1249, 1259], _))));
        check!(is_column_selected(node, 1) && !is_column_selected(node, 2));
        #[cfg(feature = "v18")]
        check!(!(*(*scan).opaque.cast::<BTScanOpaqueData>()).skipScan);
    }
    Ok(())
}

unsafe fn check_stored_rows(query: *mut QueryDesc) -> Outcome {
    // SAFETY: the executor has started, and the plan returns two integers.
    unsafe {
        let root = (*query).planstate;
        run_node(root);
        check!(is_active(root));
        let mut stored_bytes = Vec::new();
        visit_stored_rows(root, |row| {
            if let [Field::Bytes(bytes)] = row {
                stored_bytes.extend_from_slice(bytes);
            }
        });
        check!(
            get_row_value(run_node(root), 0)
                .is_some_and(|value| stored_bytes == value.to_le_bytes())
        );
    }
    Ok(())
}

/// The queries name no type and no function, whose lookups would fetch catalog pages during a start.
pub unsafe fn check_predictions() -> Outcome {
    // SAFETY: the script's rollback restores the settings.
    unsafe {
        let set_option = |name: &CStr, value: &CStr| {
            SetConfigOption(name.as_ptr(), value.as_ptr(), PGC_SUSET, PGC_S_SESSION);
        };
        let check_scan = |sql, tag| inspect_query(sql, |query| check_next_block(query, tag));
        let range = c"SELECT ctid FROM pg_attribute WHERE attrelid = '1259'";
        check_scan(range, T_IndexScanState)?;
        let union = c"SELECT ctid FROM (SELECT ctid, attrelid, attnum FROM pg_attribute \
            UNION ALL SELECT ctid, attrelid, attnum FROM pg_attribute) twice WHERE attrelid = '1259' AND attnum = '1'";
        check_scan(union, T_AppendState)?;
        inspect_query(
            c"SELECT ctid FROM pg_attribute WHERE attrelid = ANY ('{1249,1259}')",
            |query| check_array_key((*query).planstate),
        )?;
        set_option(c"enable_indexscan", c"off");
        set_option(c"enable_bitmapscan", c"on");
        check_scan(range, T_BitmapHeapScanState)?;
        set_option(c"enable_sort", c"off");
        set_option(c"enable_hashagg", c"on");
        inspect_query(c"SELECT (SELECT 7)", |query| {
            check!(has_pending_initplan((*query).estate, 0));
            run_node((*query).planstate);
            check!(!has_pending_initplan((*query).estate, 0));
            Ok(())
        })?;
        inspect_query(c"VALUES (7), (8)", |query| check_stored_rows(query))?;
        inspect_query(c"SELECT DISTINCT * FROM (VALUES (7), (8)) keys", |query| {
            check_stored_rows(query)
        })?;
        inspect_query(
            c"SELECT * FROM ROWS FROM (coalesce(7), coalesce(8))",
            |query| {
                run_node((*query).planstate);
                let results = list_function_results((*query).planstate.cast());
                check!(results.len() == 2 && results[1].column_count == 1);
                check!(
                    (*results[1].descriptor).natts == 1 && tuplestore_in_memory(results[1].rows)
                );
                Ok(())
            },
        )
    }
}
