use crate::{TABLE, build_commit, build_file, build_position};
use std::collections::HashSet;
use types::Lsn;
use types::changes::{Commit, Position};
use undo_plan::copy_order::LoggedRewrite;
use undo_plan::interleaving::{Interleaving, Row, Version, choose_cuts};
use undo_plan::net::list_net_changes;
use undo_plan::positions::Absence;

fn get_item(position: Option<Position>) -> u16 {
    position.map_or(0, |it| it.item)
}

#[test]
fn consecutive_commits_leave_one_change_for_each_row() {
    let commits = vec![
        build_commit(1, TABLE, &[(1, 4), (2, 5), (0, 6)]),
        build_commit(2, TABLE, &[(4, 7), (5, 0), (6, 0), (0, 1)]),
    ];
    let files = list_net_changes(commits, Some, |_| false, &HashSet::new(), &HashSet::new());
    let items = Vec::from_iter(
        files[&TABLE]
            .iter()
            .map(|it| (get_item(it.old), get_item(it.new))),
    );
    assert_eq!(items, [(0, 1), (1, 7), (2, 0)]);
}

#[test]
fn a_rewrite_copies_the_live_rows_in_their_order() {
    let changes = [
        build_commit(1, TABLE, &[(2, 9), (5, 0)]),
        build_commit(1, TABLE + 1, &[(0, 1), (0, 2)]),
    ];
    let mut rewrite = LoggedRewrite {
        changes: changes.into_iter().flat_map(|it| it.changes).collect(),
        files: vec![build_file(TABLE), build_file(TABLE + 1)],
        positions: [2, 5, 7].map(build_position).to_vec(),
        row_count: 2,
    };
    let rows = rewrite.follow_rows().unwrap();
    let actual = Vec::from_iter(
        rows.iter()
            .map(|it| (it.origin, it.position, it.is_written)),
    );
    let deleted = Absence::Deleted.get_position();
    assert_eq!(
        actual,
        [
            (Some(2), build_position(1), false),
            (Some(0), build_position(2), true),
            (Some(1), deleted, true)
        ]
    );
    rewrite.row_count = 3;
    assert!(rewrite.follow_rows().is_none());
}

/// Each commit has one write, and whether it is named.
fn trace_rows(writes: &[(bool, u16, u16)]) -> Vec<Row> {
    let commits = (1..).zip(writes).map(|(number, &(is_named, old, new))| {
        (is_named, build_commit(number, TABLE, &[(old, new)]))
    });
    let named: Vec<Commit> = commits.clone().filter(|it| it.0).map(|it| it.1).collect();
    let mut interleaving = Interleaving::new(&named, Lsn(10)..Lsn(99), true);
    commits.for_each(|(_, commit)| interleaving.add_commit(commit));
    interleaving.take_rows(build_file(TABLE))
}

fn build_version(item: u16, start: u64, end: u64) -> Option<Version> {
    Some(Version {
        position: build_position(item),
        lsns: Lsn(start)..=Lsn(end),
    })
}

fn list_versions(row: &Row) -> Vec<[Option<Version>; 2]> {
    row.runs
        .iter()
        .map(|it| [it.old.clone(), it.new.clone()])
        .collect()
}

#[test]
fn another_write_ends_a_run() {
    let rows = trace_rows(&[
        (true, 1, 2),
        (true, 2, 3),
        (false, 3, 4),
        (false, 4, 5),
        (true, 5, 6),
        (false, 6, 7),
    ]);
    let expected = [
        [build_version(1, 10, 10), build_version(3, 21, 30)],
        [build_version(5, 41, 50), build_version(6, 51, 60)],
    ];
    assert_eq!(
        (rows.len(), list_versions(&rows[0])),
        (1, expected.to_vec())
    );
    assert_eq!(rows[0].later_position, Some(build_position(7)));
}

#[test]
fn a_row_keeps_its_position_from_before_the_other_writes() {
    let rows = trace_rows(&[
        (false, 1, 2),
        (false, 2, 3),
        (true, 3, 0),
        (false, 0, 4),
        (false, 4, 5),
        (true, 5, 0),
    ]);
    assert_eq!(
        Vec::from_iter(rows.iter().map(|it| get_item(it.earlier_position))),
        [1, 0]
    );
}

#[test]
fn a_reused_position_belongs_to_another_row() {
    let rows = trace_rows(&[(true, 0, 1), (false, 1, 0), (false, 0, 1), (true, 1, 0)]);
    assert_eq!(list_versions(&rows[0]), [[None, build_version(1, 11, 20)]]);
    assert_eq!(
        rows[0].later_position,
        Some(Absence::Deleted.get_position())
    );
    assert_eq!(list_versions(&rows[1]), [[build_version(1, 31, 40), None]]);
}

#[test]
fn overlapping_versions_share_a_cut() {
    let versions =
        [(1, 9), (2, 4), (4, 5), (6, 7)].map(|(start, end)| build_version(1, start, end).unwrap());
    assert_eq!(choose_cuts(&versions.each_ref()), [7, 4, 4, 7].map(Lsn));
}
