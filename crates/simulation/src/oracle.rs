//! The safety properties of one log, judged from every frame that any writer created. It uses no
//! term map, so it shares no logic with the protocol.

use crate::{Violation, replica::Replica, require};
use log_protocol::{LogPosition, Proposer, WriterStart};
use std::{collections::BTreeMap, ops::Range, time::Duration};
use types::{DiskId, Frame, LogBase, LogConfiguration, LogMember, LogPoint, Lsn, Term, Timestamp};

/// The highest acknowledged position, by the generation of the writer's configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Acknowledgements(BTreeMap<u32, Lsn>);

impl Acknowledgements {
    fn get_lsn(&self, generation_max: u32) -> Lsn {
        let lsns = self.0.range(..=generation_max).map(|(_, lsn)| *lsn);
        lsns.max().unwrap_or(Lsn::ZERO)
    }

    /// A head covers every commit. If it was found under a sealed `configuration`, it may lack only those
    /// of later configurations, which its reader detects in the catalog.
    pub fn check_head(&self, lsn: Lsn, configuration: &LogConfiguration) -> Result<(), Violation> {
        let generation = configuration.generation;
        let sealed_generation = configuration.is_sealed.then_some(generation);
        let acknowledged_lsn = self.get_lsn(sealed_generation.unwrap_or(u32::MAX));
        require!(
            lsn >= acknowledged_lsn,
            "head {lsn} of configuration {generation} lacks the acknowledged commit {acknowledged_lsn}"
        );
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LogOracle {
    start: LogPosition,
    /// Each frame by its end, with the position that it follows. The frames form a tree.
    frames: BTreeMap<(Lsn, Term), (Frame, LogPosition)>,
    /// The highest position that anyone has treated as committed.
    committed: LogPosition,
    /// The highest position that a writer has acknowledged to its clients.
    pub acknowledged_lsn: Lsn,
    pub acknowledgements: Acknowledgements,
    started_terms: Vec<Term>,
    /// No writer below this term may serve a read.
    lowest_readable_term: Term,
}

impl LogOracle {
    pub fn new(start: &LogPoint) -> Self {
        let start = LogPosition::from_start(start);
        Self {
            start,
            frames: BTreeMap::new(),
            committed: start,
            acknowledged_lsn: start.lsn,
            acknowledgements: Acknowledgements::default(),
            started_terms: Vec::new(),
            lowest_readable_term: Term::ZERO,
        }
    }

    pub fn get_committed(&self) -> LogPosition {
        self.committed
    }

    pub fn record_frame(&mut self, previous: LogPosition, frame: Frame) {
        let key = (frame.get_end_lsn(), frame.term);
        self.frames.insert(key, (frame, previous));
    }

    /// Iterates backward over the frames of the log that ends at `end`.
    pub fn iter_frames(&self, end: LogPosition) -> impl Iterator<Item = &Frame> {
        let find = |end: &LogPosition| self.frames.get(&(end.lsn, end.term));
        std::iter::successors(find(&end), move |(_, previous)| find(previous))
            .map(|(frame, _)| frame)
    }

    /// Returns the committed bytes in `lsns`, which are fewer if it ends above the commit position.
    pub fn read_committed(&self, lsns: Range<Lsn>) -> Vec<u8> {
        let frames: Vec<_> = self.iter_frames(self.committed).collect();
        let bytes = frames.iter().rev().flat_map(|frame| {
            types::decompress_frames(std::slice::from_ref(frame)).expect("frames must be intact")
        });
        let bytes = bytes.skip(lsns.start.bytes_since(self.start.lsn) as usize);
        bytes
            .take(lsns.end.bytes_since(lsns.start) as usize)
            .collect()
    }

    /// Returns the end of the last committed frame up to `through_lsn` with no commit after `time`.
    pub fn find_cut(&self, time: Timestamp, through_lsn: Lsn) -> Option<LogPoint> {
        let is_included =
            |frame: &&Frame| frame.get_end_lsn() <= through_lsn && frame.max_commit_time <= time;
        let frame = self.iter_frames(self.committed).find(is_included)?;
        Some(LogPoint {
            lsn: frame.get_end_lsn(),
            last_record_lsn: frame.start_lsn,
            max_commit_time: frame.max_commit_time,
        })
    }

    fn is_prefix(&self, prefix: LogPosition, end: LogPosition) -> bool {
        let ends = self.iter_frames(end).map(LogPosition::from_frame_end);
        let mut ends = ends.chain([self.start]);
        ends.find(|position| position.lsn <= prefix.lsn) == Some(prefix)
    }

    /// All positions that are ever treated as committed must lie in one log.
    pub fn record_commit(&mut self, position: LogPosition) -> Result<(), Violation> {
        let committed = self.committed;
        require!(
            self.is_prefix(position, committed) || self.is_prefix(committed, position),
            "committed positions diverge: {position:?} and {committed:?}"
        );
        self.committed.advance_to(position);
        Ok(())
    }

    /// `generation` is that of the writer's configuration.
    pub fn record_acknowledgement(
        &mut self,
        position: LogPosition,
        generation: u32,
    ) -> Result<(), Violation> {
        if position.lsn
            > self
                .acknowledgements
                .get_lsn(generation)
                .max(self.start.lsn)
        {
            self.acknowledgements.0.insert(generation, position.lsn);
        }
        self.acknowledged_lsn = self.acknowledged_lsn.max(position.lsn);
        self.record_commit(position)
    }

    pub fn record_writer_start(
        &mut self,
        start: WriterStart,
        generation: u32,
    ) -> Result<(), Violation> {
        let Err(index) = self.started_terms.binary_search(&start.term) else {
            return Err(format!("two writers have term {}", start.term));
        };
        self.started_terms.insert(index, start.term);
        self.record_fence(start.term);
        self.record_acknowledgement(start.end, generation)
    }

    pub fn record_fence(&mut self, term: Term) {
        self.lowest_readable_term = self.lowest_readable_term.max(term);
    }

    pub fn is_superseded(&self, term: Term) -> bool {
        term < self.lowest_readable_term
    }

    /// A writer with a valid lease must have no successor, and must know every acknowledged commit.
    pub fn check_lease(&self, writer: &Proposer, now: Duration) -> Result<(), Violation> {
        let (Some(start), Some(commit), Some(expiry)) = (
            writer.get_writer_start(),
            writer.get_commit(),
            writer.get_lease_expiry(),
        ) else {
            return Ok(());
        };
        let (term, commit_lsn) = (start.term, commit.lsn);
        let (lowest_term, acknowledged_lsn) = (self.lowest_readable_term, self.acknowledged_lsn);
        require!(
            expiry <= now || (term >= lowest_term && commit_lsn >= acknowledged_lsn),
            "stale read: term {term} holds a lease at {commit_lsn}, \
             after term {lowest_term} and commit {acknowledged_lsn}"
        );
        Ok(())
    }

    /// A replica must store exactly the unarchived frames of the log that it claims to hold.
    pub fn check_replica(&mut self, replica: &Replica) -> Result<(), Violation> {
        let Some(state) = &replica.state else {
            return Ok(());
        };
        let archived = state.get_archived();
        let frames = self.iter_frames(state.end);
        let expected = frames.take_while(|frame| frame.start_lsn >= archived.lsn);
        require!(
            expected.eq(replica.frames.iter().rev()) && self.is_prefix(state.commit, state.end),
            "replica holds the wrong frames: {replica:?}"
        );
        self.record_commit(archived)?;
        self.record_commit(state.commit)
    }

    /// The position at which a log was parked is committed, and only later writers continue it.
    pub fn check_base(&self, base: &LogBase) -> Result<(), Violation> {
        let frames = self.iter_frames(self.committed);
        let next = frames
            .take_while(|frame| frame.start_lsn >= base.lsn)
            .last();
        require!(
            self.is_prefix(LogPosition::from_base(base), self.committed)
                && next.is_none_or(|it| it.term.get_writer_generation() >= base.writer_generation),
            "the log was parked at {base:?}, but is committed through {:?}",
            self.committed
        );
        Ok(())
    }

    /// Whichever quorum an election hears from, its best log must contain every commit.
    /// `get_replica` returns `None` for a disk that is lost, or rolled back and not confirmed.
    pub fn check_durability<'a>(
        &self,
        configuration: &LogConfiguration,
        get_replica: impl Fn(DiskId) -> Option<&'a Replica>,
    ) -> Result<(), Violation> {
        let origin = configuration
            .base
            .as_ref()
            .map_or(self.start, LogPosition::from_base);
        let get_rank = |member: &LogMember| {
            // A member's copy from before the last parking counts as none.
            let state = (get_replica(member.disk)?.state.as_ref())
                .filter(|state| state.spec.configuration.base >= configuration.base);
            Some(state.map_or((origin.term, origin), |state| {
                (state.term_map.get_term_at(state.end.lsn), state.end)
            }))
        };
        for best in configuration.iter_members() {
            let Some((term, end)) = get_rank(best) else {
                continue;
            };
            let has_majority = |members: &[LogMember]| {
                let ranks = members.iter().filter_map(get_rank);
                let outranked = ranks.filter(|other| (other.0, other.1.lsn) <= (term, end.lsn));
                outranked.count() * 2 > members.len()
            };
            let can_win = has_majority(&configuration.members)
                && configuration
                    .next_members
                    .as_deref()
                    .is_none_or(has_majority);
            require!(
                !can_win || self.is_prefix(self.committed, end),
                "lost commit: the log of disk {} can win an election but ends at {end:?}, without {:?}",
                best.disk,
                self.committed
            );
        }
        Ok(())
    }
}
