//! Tracks since when the backup lacks each position of a log, or version of a record.

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
};
use types::Timestamp;

/// Past this many, the last target of a key takes in the later ones.
const TARGETS_PER_KEY_MAX: usize = 64;

/// All changes up to `value` that no earlier target covers were acknowledged after `since`.
#[derive(Clone, Copy)]
struct Target<V> {
    since: Option<Timestamp>,
    value: V,
}

#[derive(Clone)]
pub struct Backlog<K, V> {
    /// Each queue is not empty, and ascends in both fields.
    targets: HashMap<K, VecDeque<Target<V>>>,
}

impl<K, V> Default for Backlog<K, V> {
    fn default() -> Self {
        let targets = HashMap::new();
        Self { targets }
    }
}

impl<K: Eq + Hash, V: Copy + Ord> Backlog<K, V> {
    /// Notes `value`, which the complete poll that began at `since` has not shown.
    pub fn add_target(&mut self, key: K, value: V, since: Option<Timestamp>) {
        let targets = self.targets.entry(key).or_default();
        let is_full = targets.len() == TARGETS_PER_KEY_MAX;
        match targets.back_mut() {
            Some(last) if is_full || value <= last.value => last.value = last.value.max(value),
            _ => targets.push_back(Target { since, value }),
        }
    }

    /// Lowers the targets of each key to its limit, because what was above was never acknowledged.
    pub fn limit_targets(&mut self, get_limit: impl Fn(&K) -> V) {
        for (key, targets) in &mut self.targets {
            let limit = get_limit(key);
            targets
                .iter_mut()
                .for_each(|it| it.value = it.value.min(limit));
        }
    }

    pub fn remove_reached(&mut self, is_reached: impl Fn(&K, V) -> bool) {
        self.targets.retain(|key, targets| {
            targets.retain(|target| !is_reached(key, target.value));
            !targets.is_empty()
        });
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.targets.contains_key(key)
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = &K> {
        self.targets.keys()
    }

    /// Yields each key with its last target.
    pub fn iter_targets(&self) -> impl Iterator<Item = (&K, V)> {
        (self.targets.iter()).map(|(key, targets)| (key, targets[targets.len() - 1].value))
    }

    /// Yields each key of which something has been missing since before `time` or an unknown time, with its last target.
    pub fn iter_overdue(&self, time: Timestamp) -> impl Iterator<Item = (&K, V)> {
        (self.iter_targets()).filter(move |(key, _)| self.targets[*key][0].since < Some(time))
    }

    /// Returns the time before which nothing is missing. The last complete poll began at `polled_at`.
    pub fn get_complete_until(&self, polled_at: Option<Timestamp>) -> Option<Timestamp> {
        let times = self.targets.values().map(|targets| targets[0].since);
        times.fold(polled_at, Ord::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Option<Timestamp> = Some(Timestamp(1000));

    #[test]
    fn time_follows_the_oldest_missing_target() {
        let mut backlog = Backlog::default();
        backlog.add_target("new", 5, None);
        for second in 1..=100 {
            backlog.add_target("busy", second * 10, Some(Timestamp(second)));
        }
        assert_eq!(backlog.get_complete_until(NOW), None);
        backlog.remove_reached(|_, value| value <= 25);
        assert_eq!(backlog.get_complete_until(NOW), Some(Timestamp(3)));
        // The last target stands for all later ones.
        backlog.remove_reached(|_, value| value <= 999);
        assert_eq!(backlog.get_complete_until(NOW), Some(Timestamp(64)));
        backlog.remove_reached(|_, value| value <= 1000);
        assert_eq!(backlog.get_complete_until(NOW), NOW);
    }

    #[test]
    fn truncated_tail_is_not_awaited() {
        let mut backlog = Backlog::default();
        backlog.add_target("log", 50, Some(Timestamp(1)));
        backlog.limit_targets(|_| 40);
        backlog.remove_reached(|_, value| value <= 39);
        assert_eq!(backlog.get_complete_until(NOW), Some(Timestamp(1)));
        backlog.remove_reached(|_, value| value <= 40);
        assert_eq!(backlog.get_complete_until(NOW), NOW);
    }
}
