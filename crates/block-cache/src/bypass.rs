//! Which fetched pages go to PostgreSQL's buffers without a copy in the cache.
//!
//! If PostgreSQL changes a page, it writes the page to the cache before it drops its buffer. A copy
//! from the fetch would only cost a write, and occupy a slot meanwhile (journal/page-channels.md).

use crate::{BlockCache, FileHandle};
use std::sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed};

const SCORE_COUNT: usize = 4096;
/// A file's score rises while more than four of five fetches are followed by a write.
const FETCH_COST: u8 = 4;
const WRITE_CREDIT: u8 = 5;
const BYPASS_SCORE_MIN: u8 = 128;

#[repr(C)]
pub(crate) struct BypassScores {
    is_allowed: AtomicU32,
    /// Indexed by file. Concurrent updates may be lost.
    scores: [AtomicU8; SCORE_COUNT],
}

impl BypassScores {
    fn update_score(&self, file: FileHandle, update: impl Fn(u8) -> u8) -> bool {
        let score = &self.scores[file.get_index() as usize % SCORE_COUNT];
        let value = update(score.load(Relaxed));
        score.store(value, Relaxed);
        value >= BYPASS_SCORE_MIN && self.is_allowed.load(Relaxed) != 0
    }

    /// Returns whether the file's fetched pages bypass the cache.
    pub fn record_fetch(&self, file: FileHandle) -> bool {
        self.update_score(file, |score| score.saturating_sub(FETCH_COST))
    }

    /// Like `record_fetch`, for a write of an existing block that has no written slot.
    pub fn record_first_write(&self, file: FileHandle) -> bool {
        self.update_score(file, |score| score.saturating_add(WRITE_CREDIT))
    }
}

impl BlockCache {
    /// Only for a compute whose barriers pass. Any other needs the fetched copy to recognize a write
    /// that changes only hint bits, which it would otherwise keep until it stops.
    pub fn allow_bypass(&self) {
        let scores = &self.get_header().channels.bypass;
        scores.is_allowed.store(1, Relaxed);
    }
}
