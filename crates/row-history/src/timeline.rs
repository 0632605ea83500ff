//! Orders the tuples of one key by the commits that added and removed them. No I/O.

use page_trace::{Outcome, TracedCommit};
use std::collections::BTreeMap;
use types::Lsn;

/// The visible tuples of a key within a range of the log.
#[derive(Debug, PartialEq, Eq)]
pub struct Timeline<T> {
    pub last_tuple: Option<T>,
    /// Newest first, each with the tuple that was visible before it.
    pub commits: Vec<(TracedCommit, Option<T>)>,
}

/// Several tuples of the key were visible after this commit or, without one, at the range's start.
#[derive(Debug, PartialEq, Eq)]
pub struct DuplicateKey(pub Option<TracedCommit>);

impl<T: Clone> Timeline<T> {
    /// `tuples` has the outcome of each tuple's creator and remover.
    pub fn build(tuples: Vec<(T, [Outcome; 2])>) -> Result<Self, DuplicateKey> {
        /// A commit, whether it removed a tuple, and the tuples that it added.
        type Changes<T> = BTreeMap<Lsn, (TracedCommit, bool, Vec<T>)>;
        let (mut first_tuples, mut changes) = (Vec::new(), Changes::new());
        for (tuple, [creator, remover]) in tuples {
            if creator == Outcome::NotCommitted
                || remover == Outcome::CommittedEarlier
                || creator == remover
            {
                continue;
            }
            if let Outcome::Committed(commit) = remover {
                changes
                    .entry(commit.after)
                    .or_insert((commit, false, Vec::new()))
                    .1 = true;
            }
            match creator {
                Outcome::Committed(commit) => {
                    &mut changes
                        .entry(commit.after)
                        .or_insert((commit, false, Vec::new()))
                        .2
                }
                _ => &mut first_tuples,
            }
            .push(tuple);
        }
        if first_tuples.len() > 1 {
            return Err(DuplicateKey(None));
        }
        let (mut last_tuple, mut commits) = (first_tuples.pop(), Vec::new());
        for (commit, has_removal, mut added) in changes.into_values() {
            if added.len() > 1 || last_tuple.is_some() && !has_removal {
                return Err(DuplicateKey(Some(commit)));
            }
            commits.push((commit, std::mem::replace(&mut last_tuple, added.pop())));
        }
        commits.reverse();
        Ok(Self {
            last_tuple,
            commits,
        })
    }

    pub fn iter_tuples(&self) -> impl Iterator<Item = &Option<T>> {
        std::iter::once(&self.last_tuple).chain(self.commits.iter().map(|(_, tuple)| tuple))
    }

    /// Keeps the commits of the row that is visible at the end, with the one at which it appears only if
    /// its first tuple `is_inserted`.
    pub fn keep_last_row(&mut self, is_inserted: impl Fn(&T) -> bool) {
        let tuples = Vec::from_iter(self.iter_tuples().map_while(Option::as_ref));
        let count = tuples.len() - usize::from(tuples.last().is_some_and(|it| !is_inserted(it)));
        self.commits.truncate(count);
    }

    pub fn get_first_tuple(&self) -> Option<&T> {
        self.iter_tuples().last()?.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Outcome::{CommittedEarlier, NotCommitted};

    fn build_commit(lsn: u64) -> TracedCommit {
        TracedCommit {
            after: Lsn(lsn),
            ..TracedCommit::default()
        }
    }

    fn commit_at(lsn: u64) -> Outcome {
        Outcome::Committed(build_commit(lsn))
    }

    #[test]
    fn lists_the_net_effect_of_each_commit() {
        let timeline = Timeline::build(vec![
            ("reinserted", [commit_at(3), NotCommitted]),
            ("dead", [CommittedEarlier, CommittedEarlier]),
            ("first", [CommittedEarlier, commit_at(1)]),
            ("intermediate", [commit_at(1), commit_at(1)]),
            ("aborted", [NotCommitted, NotCommitted]),
            ("second", [commit_at(1), commit_at(2)]),
            ("never visible", [commit_at(4), commit_at(4)]),
        ]);
        let commits = [(3, None), (2, Some("second")), (1, Some("first"))];
        let expected = Timeline {
            last_tuple: Some("reinserted"),
            commits: commits
                .map(|(lsn, tuple)| (build_commit(lsn), tuple))
                .into(),
        };
        assert_eq!(timeline, Ok(expected));
    }

    #[test]
    fn keeps_the_arrival_of_a_row_only_if_it_is_an_insertion() {
        for (is_inserted, expected) in [(true, &[4, 3][..]), (false, &[4])] {
            let mut timeline = Timeline::build(vec![
                ("other", [commit_at(1), commit_at(2)]),
                ("first", [commit_at(3), commit_at(4)]),
                ("second", [commit_at(4), NotCommitted]),
            ])
            .unwrap();
            timeline.keep_last_row(|tuple| *tuple == "first" && is_inserted);
            assert_eq!(
                Vec::from_iter(timeline.commits.iter().map(|it| it.0.after.0)),
                expected
            );
        }
    }

    #[test]
    fn refuses_tuples_that_were_visible_together() {
        for (creator, expected) in [
            (CommittedEarlier, None),
            (commit_at(1), Some(build_commit(1))),
        ] {
            let tuples = vec![
                (1, [CommittedEarlier, commit_at(2)]),
                (2, [creator, NotCommitted]),
            ];
            assert_eq!(Timeline::build(tuples), Err(DuplicateKey(expected)));
        }
    }
}
