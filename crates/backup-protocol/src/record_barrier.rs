//! Finds a time before which every catalog record is copied, without waiting for later changes of the catalog.
//!
//! A record is in the primary's listing or on the log nodes before its logs exist. So the records of that
//! time name every log that was reported earlier, unless its branch is purged.

/// A sweep, with what it and the next poll of the log nodes have found.
struct Sweep<T> {
    started_at: T,
    /// The copy of each record that the sweep has found was requested before this.
    requested_until: T,
    /// By key, the versions that the log nodes had and the backup lacked.
    kept_versions: Vec<(String, u64)>,
}

/// `T` is the time of a monotonic clock.
pub struct RecordBarrier<T> {
    awaited_sweep: Option<Sweep<T>>,
    copied_until: Option<T>,
}

impl<T> Default for RecordBarrier<T> {
    fn default() -> Self {
        Self {
            awaited_sweep: None,
            copied_until: None,
        }
    }
}

impl<T: Copy + Ord> RecordBarrier<T> {
    /// Waits for the records of the sweep that began at `started_at`, unless an earlier one is awaited.
    /// `kept_versions` must come from a poll that began after that sweep.
    pub fn add_sweep(
        &mut self,
        started_at: T,
        now: T,
        kept_versions: impl Iterator<Item = (String, u64)>,
    ) {
        if self.awaited_sweep.is_none() && self.copied_until < Some(started_at) {
            self.awaited_sweep = Some(Sweep {
                started_at,
                requested_until: now,
                kept_versions: kept_versions.collect(),
            });
        }
    }

    /// `oldest_request` is the time of the earliest request for a record's copy that is unfinished.
    pub fn note_copies(
        &mut self,
        oldest_request: Option<T>,
        has_record: impl Fn(&str, u64) -> bool,
    ) {
        let is_copied = |sweep: &mut Sweep<T>| {
            oldest_request.is_none_or(|time| time > sweep.requested_until)
                && (sweep.kept_versions.iter()).all(|(key, version)| has_record(key, *version))
        };
        if let Some(sweep) = self.awaited_sweep.take_if(is_copied) {
            self.copied_until = Some(sweep.started_at);
        }
    }

    /// Returns whether the backup has every record that existed at `time`, in that version or a later one.
    pub fn has_passed(&self, time: T) -> bool {
        self.copied_until > Some(time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn barrier_waits_for_the_records_of_its_sweep_and_for_no_later_one() {
        let mut barrier = RecordBarrier::default();
        let list_versions = |version| std::iter::once(("shop".to_owned(), version));
        barrier.add_sweep(10, 12, list_versions(5));
        barrier.add_sweep(20, 22, list_versions(6));
        barrier.note_copies(Some(11), |_, _| true);
        barrier.note_copies(None, |_, version| version < 5);
        assert!(!barrier.has_passed(9));
        barrier.note_copies(Some(13), |_, version| version < 6);
        assert!(barrier.has_passed(9) && !barrier.has_passed(10));
        barrier.add_sweep(20, 30, list_versions(7));
        barrier.note_copies(None, |_, _| true);
        assert!(barrier.has_passed(19));
    }
}
