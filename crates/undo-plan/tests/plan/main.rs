//! The planner's decisions, on commits that the tests construct.

mod definitions;
mod rows;
mod steps;

use types::changes::{Change, Commit, Operation, Position, Provenance};
use types::provenance::Statement;
use types::{Lsn, RelationId};

const TABLE: u32 = 20_000;

fn build_file(file_number: u32) -> RelationId {
    RelationId {
        database: 5,
        file_number,
    }
}

fn build_position(item: u16) -> Position {
    Position { block: 0, item }
}

/// Each write replaces the version at one item by that at another. The item 0 stands for no version.
/// Commit `number` spans the positions from `10 * number` to `10 * number + 1`.
fn build_commit(number: u64, file_number: u32, writes: &[(u16, u16)]) -> Commit {
    let build_change = |&(old, new): &(u16, u16)| {
        let (operation, item) = match (old, new) {
            (0, _) => (Operation::Insert, new),
            (_, 0) => (Operation::Delete, old),
            _ => (Operation::Update(build_position(new)), old),
        };
        Change {
            relation: build_file(file_number),
            operation,
            first: build_position(item),
            row_count: 1,
        }
    };
    Commit {
        before: Lsn(10 * number),
        after: Lsn(10 * number + 1),
        previous: Lsn(10 * number - 9),
        changes: writes.iter().map(build_change).collect(),
        ..Commit::default()
    }
}

fn build_ddl_commit(number: u64) -> Commit {
    let mut provenance = Provenance::default();
    provenance.effects.statements.push(Statement::default());
    Commit {
        has_catalog_changes: true,
        provenance: Some(provenance.into()),
        ..build_commit(number, TABLE, &[])
    }
}
