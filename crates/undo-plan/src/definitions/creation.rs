//! The statements that create catalog entries, in an order that satisfies their dependencies.

use crate::definitions::entries::Address;
use serde::Deserialize;
use std::collections::HashMap;
use std::ops::RangeInclusive;

/// The lowest rank in `statements.sql` that follows the rows.
const FIRST_RANK_AFTER_ROWS: i32 = 50;
/// That of the owner of a routine that follows the rows. An earlier statement may need the routine, and run it.
const LATE_OWNER_RANK: i32 = 53;
const ALIGNMENT_RANK: i32 = 70;
/// Those of domains and generated columns, of defaults, of indexes and checks, and of `REFRESH`.
const EVALUATING_RANKS: [RangeInclusive<i32>; 4] = [50..=51, 56..=56, 61..=72, 97..=97];

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StatementKind {
    /// Creates the object.
    Definition,
    /// Makes the table a partition.
    Attachment,
    Property,
    /// The text is a JSON array of a table and a column, whose NULLs get the default.
    Default,
    /// The text is a JSON array of a table and an `UPDATE` of it.
    Update,
    /// The text is the parameter of `alignment.sql`.
    Alignment,
    /// The text is a JSON array of a table, a column, and a type that must represent all its values.
    Conversion,
    /// The text is the parameter of `labels.sql`.
    Labels,
    /// Makes columns and constraints of a child table only inherited.
    Inheritance,
    /// The text ends with a list of roles.
    Revocation,
    /// The text is a JSON array of the command, the object's schema and the new owner.
    Owner,
    /// The text is a query that returns the command, which has no tenant-defined expression.
    Query,
}

#[derive(Clone, Deserialize)]
pub struct Statement {
    #[serde(flatten)]
    pub address: Address,
    pub catalog: String,
    rank: i32,
    pub kind: StatementKind,
    pub text: String,
}

impl Statement {
    /// Returns a statement about a relation, for insertion into sorted statements.
    pub fn new(address: Address, kind: StatementKind, text: String) -> Self {
        Self {
            address,
            catalog: "pg_class".to_owned(),
            rank: ALIGNMENT_RANK,
            kind,
            text,
        }
    }

    /// Whether it may call a tenant's function for existing rows, if it follows them.
    pub fn evaluates_rows(&self) -> bool {
        EVALUATING_RANKS
            .iter()
            .any(|ranks| ranks.contains(&self.rank))
    }
}

#[derive(Default)]
pub struct Creation {
    pub statements: Vec<Statement>,
    /// The number of statements that precede the rows.
    pub early_count: usize,
    /// The objects that the statements name.
    pub referenced: Vec<Address>,
}

/// Keeps the order of the ranks, but moves each definition before the first statement that needs it.
pub fn sort_statements(
    statements: &[Statement],
    dependencies: &HashMap<Address, Vec<Address>>,
) -> Creation {
    let definitions: HashMap<Address, usize> = statements
        .iter()
        .enumerate()
        .filter(|(_, statement)| statement.kind == StatementKind::Definition)
        .map(|(index, statement)| (statement.address, index))
        .collect();
    let late_owners: HashMap<Address, usize> = statements
        .iter()
        .enumerate()
        .filter(|(_, it)| it.kind == StatementKind::Owner && it.rank == LATE_OWNER_RANK)
        .map(|(index, statement)| (statement.address, index))
        .collect();
    let mut creation = Creation::default();
    let mut is_visited = vec![false; statements.len()];
    for (root_index, root) in statements.iter().enumerate() {
        let mut stack = Vec::from_iter((!is_visited[root_index]).then_some(root_index));
        while let Some(&index) = stack.last() {
            is_visited[index] = true;
            let address = &statements[index].address;
            let required_index = dependencies
                .get(address)
                .into_iter()
                .flatten()
                .chain([address])
                .filter_map(|it| {
                    definitions
                        .get(it)
                        .or(definitions.get(&it.get_whole_object()))
                })
                .find(|index| !is_visited[**index]);
            match required_index {
                Some(index) => stack.push(*index),
                None => {
                    creation.statements.push(statements[index].clone());
                    stack.pop();
                    stack.extend(late_owners.get(address).filter(|it| !is_visited[**it]));
                }
            }
        }
        if root.rank < FIRST_RANK_AFTER_ROWS {
            creation.early_count = creation.statements.len();
        }
    }
    creation
}
