//! Follows the end of a file whose newest blocks are read most. No I/O.
//!
//! A list is some seconds old, and a promoted copy can be from any instant, so such a file has another
//! size than when its blocks were listed.

use super::list::ListedBlock;
use std::{cmp::Reverse, collections::HashMap};
use types::FileId;

/// A shorter tail is fetched on demand within a few milliseconds.
const TAIL_BLOCK_COUNT_MIN: usize = 64;
/// The share of a tail's blocks that are listed.
const TAIL_DENSITY_PERCENT_MIN: usize = 80;

/// Returns the length of the dense range that starts with the first of `blocks`, which descend, and the
/// mean frequency of its blocks.
fn find_tail(blocks: &[ListedBlock]) -> Option<(u32, u8)> {
    let get_length = |index: usize| blocks[0].block - blocks[index].block + 1;
    let is_dense =
        |index: &usize| get_length(*index) as usize * TAIL_DENSITY_PERCENT_MIN <= (index + 1) * 100;
    let last = (TAIL_BLOCK_COUNT_MIN - 1..blocks.len())
        .take_while(is_dense)
        .last()?;
    let frequency_sum: usize = blocks[..=last]
        .iter()
        .map(|it| usize::from(it.frequency))
        .sum();
    Some((get_length(last), (frequency_sum / (last + 1)) as u8))
}

/// For each file whose listed blocks end with a dense range, adds as many of its present last blocks.
/// Returns all blocks by descending frequency.
pub fn add_tails(
    listed: Vec<ListedBlock>,
    block_counts: &HashMap<FileId, u32>,
) -> Vec<ListedBlock> {
    let mut by_location = listed.clone();
    by_location.sort_unstable_by_key(|it| Reverse(it.get_location()));
    let mut blocks = Vec::new();
    for file_blocks in by_location.chunk_by(|left, right| left.file == right.file) {
        let file = file_blocks[0].file;
        if let Some(((length, frequency), &end)) =
            find_tail(file_blocks).zip(block_counts.get(&file))
        {
            let tail = end.saturating_sub(length)..end;
            blocks.extend(tail.map(|block| ListedBlock {
                file,
                block,
                frequency,
            }));
        }
    }
    blocks.extend(listed);
    blocks.sort_by_key(|it| Reverse(it.frequency));
    blocks
}

#[cfg(test)]
mod tests {
    use super::*;
    use types::{Fork, RelationId};

    #[test]
    fn dense_tail_follows_the_end_of_its_file_and_scattered_blocks_do_not() {
        let [appended, scattered] = [1, 2].map(|file_number| {
            FileId::Relation(
                RelationId {
                    database: 1,
                    file_number,
                },
                Fork::Main,
            )
        });
        let list = |file, frequency| {
            move |block| ListedBlock {
                file,
                block,
                frequency,
            }
        };
        let hot = Vec::from_iter((0..200).map(|index| index * 5).map(list(scattered, 9)));
        let tail = Vec::from_iter([3].into_iter().chain(900..1000).map(list(appended, 4)));
        for end in [500, 1500] {
            let block_counts = HashMap::from([(appended, end), (scattered, end)]);
            let added = Vec::from_iter((end - 100..end).map(list(appended, 4)));
            assert_eq!(
                add_tails([&hot[..], &tail].concat(), &block_counts),
                [&hot[..], &added, &tail].concat()
            );
        }
    }
}
