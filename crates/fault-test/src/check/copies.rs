//! Checks branches, restores and refusals.

use std::collections::HashMap;

use super::history::{Forest, Histories};
use super::snapshots::get_last_commit_time;
use super::{EventIndex, Promise, Report};
use crate::record::*;

const SECOND: Time = 1_000_000;
/// At the window's old end, the nearest instant is inside by this or a tenth of the retention.
const MARGIN_MAX: Time = 60 * SECOND;
/// Every past instant is restorable "within seconds".
const RESTORE_DELAY_MAX: Time = 15 * SECOND;

pub(super) fn check_copies(
    index: &EventIndex,
    forest: &Forest,
    histories: &Histories,
    report: &mut Report,
) {
    let mut restores_by_source: HashMap<&str, Vec<_>> = HashMap::new();
    for &request in &index.copy_requests {
        for problem in find_window_problems(index, request) {
            report_problem(report, Promise::Refusals, request, &problem);
        }
        if let CopyOutcome::Failed { message, code } = &request.outcome {
            let follows_fault = index.has_fault(Interval {
                start: request.interval.start - RESTORE_DELAY_MAX,
                ..request.interval
            });
            if !follows_fault || code.as_ref().is_some_and(|code| code != "unavailable") {
                report_problem(report, Promise::Opening, request, message);
            }
        }
        let Some(read) = index.find_first_read(&request.branch) else {
            continue;
        };
        for problem in find_cut_problems(index, forest, histories, request, read) {
            report_problem(report, Promise::ExactCopies, request, &problem);
        }
        if request.restore_time.is_some() {
            let depths: Vec<_> = read.heads.iter().map(|&id| forest.get_depth(id)).collect();
            let restores = restores_by_source.entry(&request.source).or_default();
            restores.push((request, depths));
        }
    }
    for restores in restores_by_source.values() {
        check_nesting(restores, report);
    }
}

fn report_problem(report: &mut Report, promise: Promise, request: &CopyRequest, problem: &str) {
    let (branch, source) = (&request.branch, &request.source);
    let operation = match request.restore_time {
        Some(time) => format!("restore of {source} at {}", format_time(time)),
        None => format!("branch of {source}"),
    };
    let message = format!("{branch} ({operation}): {problem}");
    report.add_violation(promise, request.interval.start, message);
}

/// The copy must hold what was confirmed before `bounds.start`, and nothing sent after `bounds.end`.
fn find_cut_problems(
    index: &EventIndex,
    forest: &Forest,
    histories: &Histories,
    request: &CopyRequest,
    read: &Read,
) -> Vec<String> {
    let tolerance = index.settings.clock_tolerance;
    let bounds = request
        .restore_time
        .map_or(request.interval, |time| Interval {
            start: time - tolerance + 1,
            end: time + tolerance,
        });
    let mut problems = Vec::new();
    let tenant = index.find_tenant(&request.source);
    if read.heads.is_empty() && tenant.is_some_and(|tenant| tenant.interval.end < bounds.start) {
        problems.push("lacks the tables".to_owned());
    }
    let threshold = get_last_commit_time(forest, &read.heads).max(bounds.start);
    let chains = histories.get_chains(&request.source);
    for (chain, &head) in chains.iter().zip(&read.heads) {
        let depth = forest.get_depth(head);
        let required_depth = match request.restore_time {
            Some(_) => chain.get_confirmed_depth(threshold),
            None => chain
                .get_confirmed_depth(threshold)
                .max(chain.inherited_depth),
        };
        if depth < required_depth {
            let (count, first) = (required_depth - depth, chain.describe_transaction(depth));
            problems.push(format!("lacks {count} commits, from {first} on"));
        }
        let sent_at = get_last_commit_time(forest, &[head]);
        if sent_at > bounds.end {
            let sent_at = format_time(sent_at);
            problems.push(format!(
                "holds transaction {head}, sent COMMIT at {sent_at}"
            ));
        }
    }
    problems
}

/// A later restore of the same or a later time holds all that an earlier one held.
fn check_nesting(restores: &[(&CopyRequest, Vec<usize>)], report: &mut Report) {
    for (request, depths) in restores {
        let larger = restores.iter().find(|(earlier, earlier_depths)| {
            earlier.interval.end < request.interval.start
                && earlier.restore_time <= request.restore_time
                && depths
                    .iter()
                    .zip(earlier_depths)
                    .any(|(own, other)| own < other)
        });
        if let Some((earlier, _)) = larger {
            let problem = format!("lacks commits that {} holds", earlier.branch);
            report_problem(report, Promise::ExactCopies, request, &problem);
        }
    }
}

fn find_window_problems(index: &EventIndex, request: &CopyRequest) -> Vec<String> {
    let (Some(time), Some(tenant)) = (request.restore_time, index.find_tenant(&request.source))
    else {
        return Vec::new();
    };
    let Settings {
        retention,
        clock_tolerance: tolerance,
        ..
    } = index.settings;
    let Interval { start, end } = request.interval;
    // The window moves during the request. It always contains `inner`, and lies within `outer`.
    let inner_start = (end - retention).max(tenant.interval.end) + tolerance;
    let outer = (start - retention).max(tenant.interval.start) - tolerance..=end + tolerance;
    let mut conditions = Vec::new();
    match request.outcome {
        CopyOutcome::Created => {
            conditions.push((!outer.contains(&time), "accepted outside the window"));
        }
        CopyOutcome::Refused {
            nearest_reachable: None,
        } => conditions.push((true, "refused without a nearest instant")),
        CopyOutcome::Refused {
            nearest_reachable: Some(nearest),
        } => {
            let has_fault = index.has_fault(request.interval);
            let margin = MARGIN_MAX.min(retention / 10);
            let settled_end = start - tolerance - RESTORE_DELAY_MAX;
            let has_expired = time < end - retention + tolerance;
            conditions.extend([
                (
                    request.is_nearest_reachable && !has_expired,
                    "the nearest reachable instant was refused",
                ),
                (
                    !has_fault && !outer.contains(&nearest),
                    "the nearest instant is outside the window",
                ),
                (
                    !has_fault && (inner_start..=settled_end).contains(&time),
                    "refused inside the window with no fault",
                ),
                (
                    time < nearest && nearest > inner_start + margin + SECOND,
                    "the nearest instant is later than the window's start and margin",
                ),
                (
                    !has_fault && time > nearest && nearest < settled_end,
                    "the nearest instant is far in the past with no fault",
                ),
            ]);
        }
        CopyOutcome::Failed { .. } => {}
    }
    let problems = conditions
        .into_iter()
        .filter(|(is_violated, _)| *is_violated);
    let outcome = match request.outcome {
        CopyOutcome::Refused {
            nearest_reachable: Some(nearest),
        } => format!(" (nearest_reachable {})", format_time(nearest)),
        _ => String::new(),
    };
    let problems = problems.map(|(_, problem)| format!("{problem}{outcome}"));
    problems.collect()
}
