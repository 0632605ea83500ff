//! Wakes the writers of a busy row in turn (journal/row-queues.md).
//!
//! PostgreSQL wakes every waiter of a transaction at its end. One gets the row, and the others wait for
//! that one. So a commit costs as much as the queue is long, and a long queue never drains.
//! Here a backend that has lost such a race sleeps until the one that waited before it has left the queue.
//!
//! This affects only timing: each sleep follows a granted lock, and has a timeout.

use crate::layout::{Event, WAITER_COUNT_MAX};
use std::{
    sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering::SeqCst},
    time::{Duration, Instant},
};

const TAIL_COUNT: usize = 1024;
/// This many waiters of a transaction follow nobody, so the row has a contender while the next one wakes.
const LEADER_COUNT: u8 = 2;
/// The predecessor may have exited, may want another row, or may be part of a deadlock.
const TURN_TIMEOUT: Duration = Duration::from_millis(100);

/// Lies in memory that all backends share. All zeros are a valid value.
pub struct RowQueues {
    /// By transaction ID, the encoded [`Tail`].
    tails: [AtomicU64; TAIL_COUNT],
    members: [Member; WAITER_COUNT_MAX],
}

struct Member {
    departure_count: AtomicU16,
    has_follower: AtomicBool,
    departures: Event,
}

/// The latest waiter of transaction `xid`.
#[derive(Clone, Copy)]
struct Tail {
    xid: u32,
    /// Saturates at `LEADER_COUNT`.
    waiter_count: u8,
    waiter_index: u16,
    departure_count: u16,
}

const _: () = assert!(WAITER_COUNT_MAX <= 1 << 14 && LEADER_COUNT < 4);

impl Tail {
    fn encode(self) -> u64 {
        u64::from(self.xid) << 32
            | u64::from(self.waiter_count) << 30
            | u64::from(self.waiter_index) << 16
            | u64::from(self.departure_count)
    }

    fn decode(word: u64) -> Self {
        Self {
            xid: (word >> 32) as u32,
            waiter_count: (word >> 30) as u8 & 3,
            waiter_index: (word >> 16) as u16 & 0x3fff,
            departure_count: word as u16,
        }
    }
}

/// One backend's own state.
#[derive(Clone, Copy, Default)]
pub struct QueuePosition {
    /// The transaction of its latest wait, until it leaves the queue.
    awaited_xid: Option<u32>,
    predecessor: Option<Tail>,
}

impl RowQueues {
    /// Precedes each sleep in a wait for transaction `xid`.
    pub fn enter_queue(&self, position: &mut QueuePosition, waiter_index: usize, xid: u32) {
        let has_lost_race = match position.awaited_xid.replace(xid) {
            Some(previous_xid) if previous_xid == xid => return,
            previous_xid => previous_xid.is_some(),
        };
        let departure_count = self.members[waiter_index].departure_count.load(SeqCst);
        let find_tail = |word| Some(Tail::decode(word)).filter(|tail| tail.xid == xid);
        let word = self.tails[xid as usize % TAIL_COUNT].update(SeqCst, SeqCst, |word| {
            let waiter_count = find_tail(word).map_or(0, |tail| tail.waiter_count);
            let tail = Tail {
                xid,
                waiter_count: LEADER_COUNT.min(waiter_count + 1),
                waiter_index: waiter_index as u16,
                departure_count,
            };
            tail.encode()
        });
        // The first waiters of a transaction often want different rows, and all succeed.
        position.predecessor =
            find_tail(word).filter(|tail| has_lost_race && tail.waiter_count == LEADER_COUNT);
    }

    /// Follows the end of the awaited transaction. Returns early once `is_interrupted` holds.
    pub fn wait_for_turn(&self, position: &mut QueuePosition, is_interrupted: impl Fn() -> bool) {
        let Some(predecessor) = position.predecessor.take() else {
            return;
        };
        let member = &self.members[usize::from(predecessor.waiter_index)];
        let is_turn = || {
            member.has_follower.store(true, SeqCst);
            member.departure_count.load(SeqCst) != predecessor.departure_count || is_interrupted()
        };
        let start_time = Instant::now();
        while let Some(timeout) = TURN_TIMEOUT.checked_sub(start_time.elapsed())
            && !member.departures.wait_once(Some(timeout), is_turn)
        {}
    }

    /// Precedes any other sleep: the backend has got its row, or has given up.
    pub fn leave_queue(&self, position: &mut QueuePosition, waiter_index: impl FnOnce() -> usize) {
        if std::mem::take(position).awaited_xid.is_some() {
            let member = &self.members[waiter_index()];
            member.departure_count.fetch_add(1, SeqCst);
            if member.has_follower.swap(false, SeqCst) {
                member.departures.notify_all();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    /// Returns whether the backend would sleep.
    fn must_wait(queues: &RowQueues, mut position: QueuePosition) -> bool {
        let is_asked = Cell::new(false);
        queues.wait_for_turn(&mut position, || {
            is_asked.set(true);
            true
        });
        is_asked.get()
    }

    #[test]
    fn losers_of_a_race_follow_each_other_and_first_waiters_follow_nobody() {
        // SAFETY: all zeros are a valid value.
        let queues = unsafe { Box::<RowQueues>::new_zeroed().assume_init() };
        let mut positions = [QueuePosition::default(); 5];
        let list_sleepers = |positions: &[QueuePosition]| {
            Vec::from_iter((0..5).filter(|index| must_wait(&queues, positions[*index])))
        };
        for (xid, expected) in [(7, &[][..]), (7, &[]), (8, &[2, 3, 4]), (8, &[2, 3, 4])] {
            for (index, position) in positions.iter_mut().enumerate() {
                queues.enter_queue(position, index, xid);
            }
            assert_eq!(list_sleepers(&positions), expected);
        }
        queues.leave_queue(&mut positions[1], || 1);
        assert_eq!(list_sleepers(&positions), [3, 4]);
        // The predecessor loses again, and keeps its follower.
        queues.enter_queue(&mut positions[2], 2, 9);
        assert_eq!(list_sleepers(&positions), [3, 4]);
        queues.leave_queue(&mut positions[2], || 2);
        assert_eq!(list_sleepers(&positions), [4]);
        // This one's predecessor never leaves.
        let start_time = Instant::now();
        queues.wait_for_turn(&mut positions[4], || false);
        assert!(start_time.elapsed() >= TURN_TIMEOUT);
    }
}
