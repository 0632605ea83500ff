//! What an acceptor stores, and the journal records that change it.

use crate::{LogPosition, TermMap};
use std::ops::Range;
use types::{Frame, LogSpec, Lsn, Term};

/// The persistent state of one member's copy of a log, apart from the frames.
///
/// Invariant: `first_lsn <= archived <= commit <= end`, and `term_map` contains all three positions.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct AcceptorState {
    /// Holds the highest configuration seen.
    pub spec: LogSpec,
    pub term: Term,
    pub term_map: TermMap,
    /// Stored frames below this LSN are invalid: the log skipped ahead to an archived position.
    pub first_lsn: Lsn,
    pub commit: LogPosition,
    pub end: LogPosition,
    pub is_deleted: bool,
}

/// One atomic journal entry. A log's records become durable in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Record {
    /// Replaces the state, and discards every stored frame outside `first_lsn..end.lsn`.
    State(Box<AcceptorState>),
    /// Consecutive frames that start at the log's end; never empty.
    Frames(Vec<Frame>),
    /// A hint. No reply waits for it, and the journal may delay or drop it.
    Commit(LogPosition),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the invariant that {0} is violated")]
pub struct InvariantViolation(&'static str);

pub(crate) fn require_invariant(
    holds: bool,
    invariant: &'static str,
) -> Result<(), InvariantViolation> {
    holds.then_some(()).ok_or(InvariantViolation(invariant))
}

/// Returns the position and the term with which a member that holds no frame begins.
pub(crate) fn get_origin(spec: &LogSpec) -> (LogPosition, Term) {
    match &spec.configuration.base {
        Some(base) => (
            LogPosition::from_base(base),
            Term::new(base.writer_generation, 0),
        ),
        None => (LogPosition::from_start(&spec.start), Term::ZERO),
    }
}

impl AcceptorState {
    pub fn new(spec: LogSpec) -> Self {
        let (start, term) = get_origin(&spec);
        Self {
            spec,
            term,
            term_map: TermMap::new(start),
            first_lsn: start.lsn,
            commit: start,
            end: start,
            is_deleted: false,
        }
    }

    /// Frames below this position may be trimmed, once a record with this state is durable.
    pub fn get_archived(&self) -> LogPosition {
        self.term_map.get_archived()
    }

    /// Returns the frames that a member must store. It may trim those below.
    pub fn get_required_lsns(&self) -> Range<Lsn> {
        self.get_archived().lsn..self.end.lsn
    }

    pub fn check_invariants(&self) -> Result<(), InvariantViolation> {
        let (term_map, archived) = (&self.term_map, self.get_archived());
        term_map.check_invariants()?;
        require_invariant(
            [self.first_lsn, archived.lsn, self.commit.lsn, self.end.lsn].is_sorted(),
            "first_lsn <= archived <= commit <= end",
        )?;
        require_invariant(
            term_map.get_term_at(Lsn::MAX) <= self.term,
            "no term of term map exceeds term",
        )
    }

    /// Checks that `next` is valid, and can follow this state.
    pub fn check_transition(&self, next: &Self) -> Result<(), InvariantViolation> {
        next.check_invariants()?;
        require_invariant(
            next.term_map.contains_position(next.commit)
                && next.term_map.contains_position(next.end),
            "term_map contains commit and end",
        )?;
        let [generation, next_generation] = [self, next].map(|it| it.spec.configuration.generation);
        require_invariant(
            self.term <= next.term
                && generation <= next_generation
                && self.is_deleted <= next.is_deleted,
            "term, generation and is_deleted never decrease",
        )?;
        let may_be_discarded = next.is_deleted || generation < next_generation;
        require_invariant(
            may_be_discarded
                || (self.get_archived().lsn <= next.get_archived().lsn
                    && self.commit.lsn <= next.commit.lsn),
            "archived and commit decrease only when the log is discarded",
        )
    }

    /// Replays `record`, which must follow this state.
    pub fn apply_record(&mut self, record: &Record) {
        match record {
            Record::State(state) => {
                assert_eq!(self.check_transition(state), Ok(()), "{self:?}, {state:?}");
                self.clone_from(state);
            }
            Record::Frames(frames) => {
                for frame in frames {
                    assert_eq!(frame.start_lsn, self.end.lsn, "frame must start at end.lsn");
                    self.end = LogPosition::from_frame_end(frame);
                }
            }
            Record::Commit(commit) => {
                assert!(commit.lsn <= self.end.lsn, "commit must not exceed end");
                self.commit.advance_to(*commit);
            }
        }
    }

    pub(crate) fn get_last_log_term(&self) -> Term {
        self.term_map.get_term_at(self.end.lsn)
    }

    pub(crate) fn is_synchronized(&self) -> bool {
        self.term_map.get_writer_term() == Some(self.term)
    }

    /// Discards all frames and continues with an empty log at `position`, which is archived.
    pub(crate) fn skip_to(&mut self, position: LogPosition) {
        self.first_lsn = position.lsn;
        self.commit = position;
        self.end = position;
    }

    pub(crate) fn discard_log(&mut self) {
        let (start, term) = get_origin(&self.spec);
        self.term = self.term.max(term);
        self.term_map = TermMap::new(start);
        self.skip_to(start);
    }
}
