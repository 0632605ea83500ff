//! The long timeouts that scenario tests shorten. Fault tests use `Timeouts::DEFAULT`.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// The pause between a node's checks of the object store.
    pub store_check_interval: Duration,
    pub store_check: Duration,
    /// A check with its interval takes longer only if the process was paused.
    pub store_round_duration_max: Duration,
    /// The value of a log node's `--archive-interval` that `purge_grace_period_min` assumes.
    pub archive_interval: Duration,
    /// How long a purge must find no object before the catalog forgets its branch or tenant.
    pub purge_grace_period_min: Duration,
}

impl Timeouts {
    pub const DEFAULT: Self = Self {
        store_check_interval: Duration::from_secs(5),
        store_check: Duration::from_secs(4),
        store_round_duration_max: Duration::from_secs(11),
        archive_interval: Duration::from_secs(10),
        purge_grace_period_min: Duration::from_secs(12),
    }
    .check_relations();

    pub const SHORT: Self = Self {
        store_check_interval: Duration::from_secs(1),
        store_check: Duration::from_secs(2),
        store_round_duration_max: Duration::from_secs(5),
        archive_interval: Duration::from_secs(1),
        purge_grace_period_min: Duration::from_secs(3),
    }
    .check_relations();

    /// Fails the compilation of a constant that violates a relation.
    const fn check_relations(self) -> Self {
        const MARGIN: Duration = Duration::from_secs(2);
        let round_duration = self.store_check_interval.saturating_add(self.store_check);
        assert!(
            self.store_round_duration_max.as_millis()
                >= round_duration.saturating_add(MARGIN).as_millis(),
            "store_round_duration_max must exceed a failed check, or no failure would be counted"
        );
        assert!(
            self.purge_grace_period_min.as_millis()
                >= self.archive_interval.saturating_add(MARGIN).as_millis(),
            "purge_grace_period_min must exceed archive_interval, or an upload could outlast a purge"
        );
        self
    }
}
