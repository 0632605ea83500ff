//! Decides which objects of a tenant the backup keeps.

use layers::RunId;
use log_archive::ArchivedObject;
use std::collections::{HashMap, HashSet};
use types::{BranchId, Lsn, Timestamp};

/// Returns the time of the snapshot that was current at `cutoff`. It and all later ones are kept.
pub fn find_oldest_kept(
    times: impl IntoIterator<Item = Timestamp>,
    cutoff: Timestamp,
) -> Option<Timestamp> {
    times.into_iter().filter(|time| *time <= cutoff).max()
}

/// What the kept records and manifests name.
#[derive(Default)]
pub struct NamedObjects {
    /// The lowest horizon of each branch.
    horizons: HashMap<BranchId, Lsn>,
    /// Runs and segments.
    ids: HashSet<(BranchId, RunId)>,
}

impl NamedObjects {
    pub fn add_branch(&mut self, branch: BranchId, horizon: Lsn) {
        let lowest = self.horizons.entry(branch).or_insert(horizon);
        *lowest = horizon.min(*lowest);
    }

    pub fn has_branch(&self, branch: BranchId) -> bool {
        self.horizons.contains_key(&branch)
    }

    pub fn add_ids(&mut self, branch: BranchId, ids: impl IntoIterator<Item = RunId>) {
        self.ids.extend(ids.into_iter().map(|id| (branch, id)));
    }

    /// `key` has the form `PREFIX/TENANT/BRANCH/NAME`. An object of any other form is kept.
    pub fn is_needed(&self, key: &str) -> bool {
        let Some(Ok(branch)) = key.split('/').nth(2).map(str::parse) else {
            return true;
        };
        let Some(horizon) = self.horizons.get(&branch) else {
            return false;
        };
        if key.starts_with("log/") {
            ArchivedObject::parse_key(key).is_none_or(|object| object.end_lsn >= *horizon)
        } else {
            RunId::parse_object_key(key).is_none_or(|id| self.ids.contains(&(branch, id)))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use types::{BranchKey, TenantId};

    #[test]
    fn nothing_expires_before_a_snapshot_is_as_old_as_the_delay() {
        let times = [10, 20, 30].map(Timestamp);
        assert_eq!(find_oldest_kept(times, Timestamp(9)), None);
        assert_eq!(find_oldest_kept(times, Timestamp(29)), Some(Timestamp(20)));
    }

    #[test]
    fn lowest_horizon_and_every_named_run_are_kept() {
        let [key, purged] = [1, 2].map(|id| BranchKey {
            tenant: TenantId(7),
            branch: BranchId(id),
        });
        let mut named = NamedObjects::default();
        named.add_branch(key.branch, Lsn(50));
        named.add_branch(key.branch, Lsn(90));
        named.add_ids(key.branch, RunId::parse_object_key("0of1-1-1-a"));
        let format_log_key = |end| {
            ArchivedObject {
                start_lsn: Lsn(1),
                end_lsn: Lsn(end),
            }
            .get_key(key)
        };
        for (object_key, expected) in [
            (format_log_key(49), false),
            (format_log_key(50), true),
            (format!("layers/{key}/0of1-1-1-a-3"), true),
            (format!("layers/{key}/0of1-1-1-b-0"), false),
            (format!("manifests/{key}/0of1"), true),
            (format!("manifests/{purged}/0of1"), false),
        ] {
            assert_eq!(named.is_needed(&object_key), expected, "{object_key}");
        }
    }
}
