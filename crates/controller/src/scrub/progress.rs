//! The scrubber's stored cursor. No I/O.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};
use types::{BranchId, Lsn, ShardId, Timestamp, envelope::Format};

pub const PROGRESS_FORMAT: Format = Format {
    name: "progress of the scrubber",
    magic: *b"BSCR",
    version: 1,
};
const LISTED_TENANTS_MAX: usize = 1000;
const PROBLEM_CHARACTERS_MAX: usize = 400;
/// A tenant with a problem is checked again this often between two passes.
const RETRIES_PER_INTERVAL: u32 = 28;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Makes the bytes of each write distinct.
    pub version: u64,
    /// The start of the last complete pass.
    pub completed_pass_started_at: Option<Timestamp>,
    pub pass: Option<Pass>,
    /// The tenants that are partly checked, by name.
    pub positions: BTreeMap<String, Position>,
    /// The first problem that the last check of each tenant has left.
    pub problems: BTreeMap<String, String>,
    pub retried_at: Timestamp,
    /// Since the start of the last pass.
    pub totals: Totals,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pass {
    pub started_at: Timestamp,
    /// Tenants are visited in the order of their names.
    pub last_name: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub object_count: u64,
    pub byte_count: u64,
    pub repair_count: u64,
}

/// Where the check of one tenant continues. Branches are visited in the order of their IDs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub branch: Option<BranchId>,
    pub part: Part,
    pub problem: Option<String>,
    /// The consecutive steps that have failed.
    pub failure_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Part {
    #[default]
    SavedState,
    Archive {
        start_lsn: Lsn,
        end_lsn: Lsn,
    },
    Layers {
        shard: ShardId,
        cursor: Option<Bytes>,
    },
    Complete,
}

impl Position {
    pub fn record_problem(&mut self, problem: &str) {
        self.problem
            .get_or_insert_with(|| problem.chars().take(PROBLEM_CHARACTERS_MAX).collect());
    }
}

impl Totals {
    pub fn add_totals(&mut self, other: Self) {
        self.object_count += other.object_count;
        self.byte_count += other.byte_count;
        self.repair_count += other.repair_count;
    }
}

impl Progress {
    /// Starts a pass, or else another check of the tenants with a problem, if that is due. Returns
    /// whether there is work. A time in the future counts as due, so a wrong clock delays nothing.
    pub fn start_due_work(&mut self, now: Timestamp, interval: Duration) -> bool {
        let is_due =
            |time: Timestamp, delay| !(time..time + delay).contains(&(now + types::CLOCK_SKEW_MAX));
        if self.pass.is_none()
            && self
                .completed_pass_started_at
                .is_none_or(|time| is_due(time, interval))
        {
            self.pass = Some(Pass {
                started_at: now,
                last_name: String::new(),
            });
            (self.totals, self.retried_at) = (Totals::default(), now);
        }
        if self.pass.is_none()
            && self.positions.is_empty()
            && is_due(self.retried_at, interval / RETRIES_PER_INTERVAL)
        {
            self.positions.extend(
                self.problems
                    .keys()
                    .map(|name| (name.clone(), Position::default())),
            );
            self.retried_at = now;
        }
        self.pass.is_some() || !self.positions.is_empty()
    }

    pub fn finish_tenant(&mut self, name: &str, problem: Option<String>) {
        self.positions.remove(name);
        self.problems.remove(name);
        if self.problems.len() < LISTED_TENANTS_MAX {
            self.problems
                .extend(problem.map(|problem| (name.to_owned(), problem)));
        }
    }

    pub fn finish_pass(&mut self, is_tenant: impl Fn(&String) -> bool) {
        if let Some(pass) = self.pass.take() {
            self.completed_pass_started_at = Some(pass.started_at);
            self.problems.retain(|name, _| is_tenant(name));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(24 * 3600);

    #[test]
    fn pass_is_due_each_interval_and_a_problem_each_day() {
        let (mut progress, start) = (Progress::default(), Timestamp::ZERO + 100 * DAY);
        assert!(progress.start_due_work(start, 28 * DAY));
        progress.finish_tenant("shop", Some("damaged".to_owned()));
        progress.finish_tenant("purged", Some("damaged".to_owned()));
        progress.finish_pass(|name| name == "shop");
        assert!(!progress.start_due_work(start + DAY / 2, 28 * DAY));

        assert!(progress.start_due_work(start + DAY, 28 * DAY));
        assert!(progress.pass.is_none() && progress.positions.keys().eq(["shop"]));
        progress.finish_tenant("shop", None);
        assert!(!progress.start_due_work(start + 27 * DAY, 28 * DAY));
        for now in [start + 28 * DAY, start - DAY] {
            assert!(progress.clone().start_due_work(now, 28 * DAY));
        }
    }
}
