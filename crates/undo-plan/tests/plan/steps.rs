use crate::{TABLE, build_commit, build_ddl_commit, build_file};
use std::collections::BTreeSet;
use types::Timestamp;
use types::changes::{Commit, CommitSelection, Operation};
use undo_plan::ledger::Ledger;
use undo_plan::steps::{Groups, OtherCommits, Step, halve_selection};

const LEDGER: u32 = 30_000;

fn build_steps(named: Vec<Commit>, others: &[Commit]) -> Vec<Step> {
    let mut groups = Groups::new(named.clone(), build_file(LEDGER), true);
    named
        .iter()
        .chain(others)
        .for_each(|it| groups.add_commit(it));
    groups.into_steps().unwrap()
}

fn describe_steps(named: Vec<Commit>, others: &[Commit]) -> Vec<(usize, OtherCommits)> {
    let steps = build_steps(named, others);
    steps
        .iter()
        .map(|it| (it.commits.len(), it.other_commits))
        .collect()
}

fn build_separate_commits(count: u64) -> Vec<Commit> {
    (1..=count)
        .map(|number| build_commit(2 * number, TABLE, &[(0, 1)]))
        .collect()
}

#[test]
fn a_few_groups_are_separate_steps_and_many_are_one() {
    assert_eq!(
        describe_steps(build_separate_commits(3), &[]),
        [(1, OtherCommits::None); 3]
    );
    assert_eq!(
        describe_steps(build_separate_commits(5000), &[]),
        [(5000, OtherCommits::Interleaved)]
    );
}

#[test]
fn no_step_contains_another_definition_or_undo() {
    let others = [build_ddl_commit(7), build_commit(15, LEDGER, &[(0, 1)])];
    let expected = [3, 4, 3].map(|count| (count, OtherCommits::Interleaved));
    assert_eq!(
        describe_steps(build_separate_commits(10), &others),
        expected
    );
}

#[test]
fn a_move_between_partitions_is_a_step_of_its_own() {
    let mut named = build_separate_commits(10);
    named[2].changes[0].operation = Operation::MoveOut;
    let expected = [
        (2, OtherCommits::Interleaved),
        (1, OtherCommits::None),
        (7, OtherCommits::Interleaved),
    ];
    assert_eq!(describe_steps(named, &[]), expected);
}

#[test]
fn definitions_are_joined_only_across_commits_that_wrote_none_of_their_tables() {
    let named = [2, 4, 6].map(build_ddl_commit).to_vec();
    let expected = [(2, OtherCommits::Unrelated), (1, OtherCommits::None)];
    assert_eq!(
        describe_steps(named, &[build_commit(5, TABLE, &[(0, 1)])]),
        expected
    );
}

#[test]
fn the_ledger_tells_subsets_of_one_span_apart() {
    let format_commits = |commits, masked: &[(u32, i16)]| {
        Ledger::new(
            &build_steps(commits, &[]),
            &BTreeSet::from_iter(masked.iter().copied()),
        )
        .format_commits()
    };
    assert_eq!(
        format_commits(build_separate_commits(2), &[]),
        "'{[20,21), [40,41)}'::nummultirange"
    );
    let (all, mut fewer) = (build_separate_commits(20), build_separate_commits(20));
    fewer.remove(9);
    let texts = [
        format_commits(all.clone(), &[]),
        format_commits(fewer, &[]),
        format_commits(all, &[(1, 2)]),
    ];
    assert_eq!(BTreeSet::from(texts).len(), 3);
}

#[test]
fn a_period_is_halved_down_to_one_instant() {
    let build_period = |since, until| CommitSelection::Period {
        since: Timestamp(since),
        until: Timestamp(until),
    };
    let halves = halve_selection(&build_period(4, 7)).unwrap();
    assert_eq!(
        format!("{halves:?}"),
        format!("{:?}", [build_period(4, 5), build_period(5, 7)])
    );
    assert!(halve_selection(&halves[0]).is_none());
}
