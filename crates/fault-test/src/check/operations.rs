//! Checks promotions, deletions, expiries, undeletions and password rotations.
//!
//! Each [`Key`] is a regular register: a lookup returns the value of the last operation that
//! completed before it, or of one that was in progress.

use std::collections::HashMap;

use super::{EventIndex, Promise, Report};
use crate::record::*;

type Change<'a> = (&'a Operation, Option<&'a str>);

pub(super) fn check_operations(index: &EventIndex, report: &mut Report) {
    let mut changes_by_key: HashMap<&Key, Vec<Change>> = HashMap::new();
    for &operation in &index.operations {
        for (key, value) in &operation.changes {
            let changes = changes_by_key.entry(key).or_default();
            if let Some((deletion, _)) = changes.last()
                && is_refused_too_early(index.settings, deletion, operation)
            {
                let time = format_time(deletion.interval.start);
                let message = format!("{key:?} was deleted after {time}, and is not recoverable");
                report.add_violation(Promise::Undeletion, operation.interval.end, message);
            }
            changes.push((operation, value.as_deref()));
        }
    }
    for lookup in &index.lookups {
        let changes = changes_by_key.get(&lookup.key);
        let expected =
            list_possible_values(index.settings, changes.map_or(&[], Vec::as_slice), lookup);
        let Lookup { key, value, .. } = lookup;
        if !expected.contains(&value.as_deref()) {
            let promise = match key {
                Key::BranchName(_) => Promise::Routing,
                Key::Password(_) => Promise::Passwords,
            };
            let message = format!("{key:?} gave {value:?}, expected one of {expected:?}");
            report.add_violation(promise, lookup.interval.start, message);
        }
    }
}

fn is_refused_too_early(settings: Settings, deletion: &Operation, operation: &Operation) -> bool {
    let window_end = deletion.interval.start + settings.retention - settings.clock_tolerance;
    operation.kind == OperationKind::RefusedUndeletion && operation.interval.end < window_end
}

fn list_possible_values<'a>(
    settings: Settings,
    changes: &[Change<'a>],
    lookup: &'a Lookup,
) -> Vec<Option<&'a str>> {
    let mut values = Vec::new();
    for &(operation, value) in changes.iter().rev() {
        let Interval { start, end } = operation.interval;
        // No time is promised by which the sessions of a deleted branch end.
        let (start, end) = match operation.kind {
            OperationKind::Deletion => (start, Time::MAX),
            OperationKind::Expiry => (start - settings.clock_tolerance, Time::MAX),
            _ => (start, end),
        };
        if start <= lookup.interval.end {
            values.push(value);
        }
        if end < lookup.interval.start {
            return values;
        }
    }
    values.push(Some(lookup.key.get_initial_value()));
    values
}
