//! The list of a compute's most frequently read blocks (docs/formats/saved-state.md).

use crate::compute::ComputeFiles;
use block_cache::{BlockKey, FREQUENCY_MAX};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{FileId, envelope::Format};

const FORMAT: Format = Format {
    name: "working set",
    magic: *b"BWST",
    version: 1,
};
/// 8 GiB of pages, in a list of at most 3 MB.
const BLOCK_COUNT_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedBlock {
    pub file: FileId,
    pub block: u32,
    pub frequency: u8,
}

impl ListedBlock {
    pub fn get_location(&self) -> (FileId, u32) {
        (self.file, self.block)
    }
}

#[derive(Serialize, Deserialize)]
struct Group {
    frequency: u8,
    file: FileId,
    /// The first block number, and then the difference of each from the previous one.
    block_deltas: Vec<u32>,
}

/// In descending order of frequency.
#[derive(Default, Serialize, Deserialize)]
pub struct WorkingSet(Vec<Group>);

impl WorkingSet {
    /// Visits every slot, so it blocks for about 100 ns per cached page.
    pub fn collect(compute: &ComputeFiles) -> Self {
        let cache = &compute.cache;
        let mut keys_by_frequency = vec![Vec::new(); usize::from(FREQUENCY_MAX) + 1];
        for index in 1..=cache.get_last_slot_index() {
            let estimate = compute.replacement.lock().estimate_slot(cache, index);
            if let Some((key, frequency @ 1..)) = estimate {
                let keys = &mut keys_by_frequency[usize::from(frequency)];
                keys.extend((keys.len() < BLOCK_COUNT_MAX).then_some(key));
            }
        }
        let (mut groups, mut remaining_count) = (Vec::new(), BLOCK_COUNT_MAX);
        for (frequency, mut keys) in (0..=FREQUENCY_MAX).zip(keys_by_frequency).rev() {
            keys.truncate(remaining_count);
            remaining_count -= keys.len();
            keys.sort_unstable();
            for keys in keys.chunk_by(|left, right| left.get_file() == right.get_file()) {
                let name = cache.get_file_name(keys[0].get_file());
                let Some(name) = name.filter(|name| name.transient_id.is_none()) else {
                    continue;
                };
                let mut previous_block = 0;
                let compute_delta = |key: &BlockKey| {
                    let block = name.get_first_block().wrapping_add(key.get_block());
                    block.wrapping_sub(std::mem::replace(&mut previous_block, block))
                };
                groups.push(Group {
                    frequency,
                    file: name.file,
                    block_deltas: keys.iter().map(compute_delta).collect(),
                });
            }
        }
        Self(groups)
    }

    pub fn count_blocks(&self) -> usize {
        self.0.iter().map(|group| group.block_deltas.len()).sum()
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = ListedBlock> {
        self.0.iter().flat_map(|group| {
            group.block_deltas.iter().scan(0u32, |block, delta| {
                *block = block.wrapping_add(*delta);
                Some(ListedBlock {
                    file: group.file,
                    block: *block,
                    frequency: group.frequency,
                })
            })
        })
    }

    pub fn encode(&self) -> Bytes {
        FORMAT.encode(self).into()
    }

    pub fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        Ok(FORMAT.decode(bytes)?)
    }
}
