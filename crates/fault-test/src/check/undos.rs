//! Checks that an undo reverses its commits wholly and once, and keeps a later one.

use super::{EventIndex, Promise, Report};
use crate::record::*;

pub(super) fn check_undos(index: &EventIndex, report: &mut Report) {
    for undo in &index.undos {
        if !is_correct(index, undo) {
            report.add_violation(Promise::Undo, undo.interval.start, format!("{undo:?}"));
        }
    }
}

fn is_correct(index: &EventIndex, undo: &Undo) -> bool {
    let is_reversed = undo.sum_after == undo.sum_without_statement;
    match undo.outcome {
        UndoOutcome::Applied => is_reversed,
        // An earlier attempt may have taken effect.
        UndoOutcome::OutOfRange => {
            let settings = index.settings;
            let window_start = undo.interval.end - settings.retention + settings.clock_tolerance;
            (undo.period.start < window_start || index.has_fault(undo.interval))
                && (is_reversed || undo.sum_after == undo.sum_before)
        }
        UndoOutcome::Failed { .. } => false,
    }
}
