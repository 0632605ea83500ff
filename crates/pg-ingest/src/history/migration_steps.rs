//! Divides a sequence of commits into migrations. No I/O.

use std::collections::BTreeSet;
use types::{Lsn, Timestamp};

/// A commit's write to a bookkeeping table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Bookkeeping {
    /// The insert of a tool that is known to insert its row before the work.
    Start,
    /// It follows its work, unless that work ends with an `Update`.
    Insert,
    Update,
    /// Any other write of rows. It follows its work.
    End,
    /// golang-migrate truncates its table before and after the work.
    Truncation,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Step {
    pub lsn: Lsn,
    pub time: Timestamp,
    /// It has an event.
    pub is_notable: bool,
    /// It has an event that is neither a delete nor an update.
    pub changes_schema: bool,
    /// It changes the definition of a column, which an application rarely does.
    pub changes_column: bool,
    /// The tables of its events.
    pub tables: BTreeSet<String>,
    /// The tables that it creates or truncates.
    pub empty_tables: BTreeSet<String>,
    /// The commits of its concurrent index statement, if it is part of one.
    pub statement_lsns: Vec<Lsn>,
    pub bookkeeping: Option<Bookkeeping>,
    /// It started too late to be in the migration of the previous step.
    pub follows_gap: bool,
}

impl Step {
    /// An application makes such commits too.
    pub fn is_row_change(&self) -> bool {
        !self.changes_schema && self.bookkeeping.is_none()
    }
}

/// Iterates over the sequences of `steps` that contain no gap.
pub(super) fn iter_chains(steps: &[Step]) -> impl DoubleEndedIterator<Item = &[Step]> {
    steps.chunk_by(|_, right| !right.follows_gap)
}

pub(super) fn find_bookkeeping(steps: &[Step]) -> Option<Bookkeeping> {
    steps.iter().find_map(|step| step.bookkeeping)
}

/// Returns whether `steps` contain bookkeeping or a column change. An application's job makes other
/// schema changes too, and may change the columns of a staging table that it creates or truncates.
pub(super) fn contains_migration_start(steps: &[Step]) -> bool {
    let empty_tables = BTreeSet::from_iter(steps.iter().flat_map(|step| &step.empty_tables));
    steps.iter().any(|step| {
        step.bookkeeping.is_some()
            || (step.changes_column && step.tables.iter().any(|it| !empty_tables.contains(it)))
    })
}

/// Joins the chains of one concurrent index statement, and the chain of a `Start` to that of its
/// `Update`, however long that takes. The chains between those two count as other sessions'.
pub(super) fn join_chains(steps: &[Step]) -> Vec<Vec<Step>> {
    let (mut chains, mut started_index) = (Vec::<Vec<Step>>::new(), None);
    for chain in iter_chains(steps) {
        let is_running = find_bookkeeping(chain) == Some(Bookkeeping::Update);
        let lsns = BTreeSet::from_iter(chain.iter().flat_map(|step| &step.statement_lsns));
        let has_statement = |other: &Vec<Step>| other.iter().any(|step| lsns.contains(&step.lsn));
        let earlier_index = chains.iter().rposition(has_statement);
        let chain_index = earlier_index
            .or(started_index.filter(|_| is_running))
            .unwrap_or(chains.len());
        chains.resize_with(chains.len().max(chain_index + 1), Vec::new);
        chains[chain_index].extend_from_slice(chain);
        if let Some(last_row) = chain.iter().rev().find_map(|step| step.bookkeeping) {
            started_index = (last_row == Bookkeeping::Start).then_some(chain_index);
        }
    }
    for chain in &mut chains {
        // The session of a statement commits nothing else before that statement ends.
        let mut statement_end = None;
        chain.retain(|step| {
            statement_end = statement_end.max(step.statement_lsns.last().copied());
            !step.is_row_change() || statement_end < Some(step.lsn)
        });
    }
    chains
}

/// Divides consecutive commits into migrations. A tool writes its row after the work, or writes it
/// before the work and overwrites it afterwards, or does everything in one transaction.
pub(super) fn split_migrations(steps: &[Step]) -> Vec<&[Step]> {
    use Bookkeeping::{End, Insert, Start, Truncation, Update};
    let get_row = |index: usize| steps.get(index).filter(|it| !it.is_notable)?.bookkeeping;
    let (mut migrations, mut index, mut previous_end) = (Vec::new(), 0, 0);
    let runs = steps.chunk_by(|left, right| left.bookkeeping.or(right.bookkeeping).is_none());
    for run in runs {
        let work = index..index + run.len();
        index = work.end;
        if run[0].bookkeeping.is_some() {
            continue;
        }
        let next_row = get_row(work.end);
        let has_first_row = work.start > previous_end
            && match get_row(work.start - 1) {
                Some(Start | Truncation) => true,
                Some(Insert) => next_row == Some(Update),
                Some(Update | End) | None => false,
            };
        let later_row_count = match next_row {
            Some(Update) if has_first_row => (work.end..)
                .take_while(|index| get_row(*index) == Some(Update))
                .count(),
            Some(Update | End | Truncation) => 1,
            Some(Insert) => usize::from(!has_first_row && !precedes_its_work(&steps[index..])),
            Some(Start) | None => 0,
        };
        let range = work.start - usize::from(has_first_row)..work.end + later_row_count;
        if range != work {
            previous_end = range.end;
            migrations.push(&steps[range]);
        }
    }
    migrations
}

/// Returns whether the `Insert` that `steps` start with belongs to later work.
fn precedes_its_work(steps: &[Step]) -> bool {
    steps.get(1).is_some_and(|next| next.bookkeeping.is_none())
        && find_bookkeeping(&steps[1..]) == Some(Bookkeeping::Update)
}
