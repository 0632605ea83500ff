//! Bloom filters in memory, one for the leaves below each of a run's lowest inner nodes.
//!
//! Most runs lack any given page. A filter proves that with one memory access, in a twentieth of
//! the leaves' memory. It is built from the disk cache, so it needs no download and no stored format.

use std::sync::Arc;

use types::Key;

use super::{Access, Node, NodeReference, RunReader, Selection};
use crate::Result;
use crate::cache::{HotItem, ItemKey};
use crate::chain::hash_key;

/// Gives about 1% of false positives.
const KEYS_PER_WORD: usize = 5;
/// A selection with more keys below one node is not filtered.
const TESTED_KEYS_MAX: usize = 64;
/// Bounds how long a build occupies a thread that serves reads.
const LEAVES_PER_STEP: usize = 8;

pub(crate) struct KeyFilter {
    words: Vec<u64>,
}

impl KeyFilter {
    fn new(hashes: &[u64]) -> Self {
        let words = vec![0; hashes.len() / KEYS_PER_WORD + 1];
        let mut filter = Self { words };
        for &hash in hashes {
            let (index, mask) = filter.locate_bits(hash);
            filter.words[index] |= mask;
        }
        filter
    }

    pub fn get_byte_count(&self) -> usize {
        size_of_val(&self.words[..])
    }

    /// Returns a word's index, from the upper half of `hash`, and up to five of its bits.
    fn locate_bits(&self, hash: u64) -> (usize, u64) {
        let index = ((hash >> 32) * self.words.len() as u64) >> 32;
        let mask = (0..5).fold(0, |mask, part| mask | 1 << ((hash >> (6 * part)) & 63));
        (index as usize, mask)
    }

    /// Returns false only if no selected chain is below `reference`, which must be the filter's
    /// node or one of its leaves.
    pub fn may_match(&self, reference: &NodeReference, selection: &Selection<'_>) -> bool {
        let Selection::Latest(keys, _) = selection else {
            return true;
        };
        let (first, last) = (reference.first.0, reference.last_key);
        let ranges = keys.find_overlapping((first, last).into()).iter();
        let keys = ranges.flat_map(|range| range.first.max(first).0..=range.last.min(last).0);
        keys.enumerate()
            .any(|(index, key)| index == TESTED_KEYS_MAX || self.may_contain(Key(key)))
    }

    pub fn may_contain(&self, key: Key) -> bool {
        let (index, mask) = self.locate_bits(hash_key(key));
        self.words[index] & mask == mask
    }
}

impl RunReader {
    /// Returns the filter of the node at `reference`, which is `height` levels above the leaves.
    /// Frequent calls that find none start its build.
    pub(super) fn get_filter(
        &self,
        reference: &NodeReference,
        height: u8,
    ) -> Option<HotItem<Arc<KeyFilter>>> {
        if height != 1 {
            return None;
        }
        let filter = self
            .cache
            .memory
            .get_hot_item(self.get_filter_key(reference));
        if filter.is_none()
            && self.cache.disk.get_capacity() > 0
            && rand::random_ratio(1, self.cache.searches_per_filter_build)
            && let Ok(permit) = self.cache.filter_permits.clone().try_acquire_owned()
        {
            let (reader, reference) = (self.clone(), *reference);
            tokio::spawn(async move {
                // Fails if the disk cache lacks a leaf.
                let _ = reader.build_filter(reference).await;
                drop(permit);
            });
        }
        filter
    }

    /// No extent has this key, because an offset has only 64 bits.
    pub(super) fn get_filter_key(&self, reference: &NodeReference) -> ItemKey {
        let (tenant, nonce, position) = self.get_item_key(&reference.extent);
        (tenant, nonce, !position)
    }

    async fn build_filter(&self, reference: NodeReference) -> Result<()> {
        let nodes = self
            .load_nodes(&[reference], false, Access::CacheOnly)
            .await?;
        let Node::Inner(children) = &*nodes[0] else {
            return Ok(());
        };
        let mut hashes = Vec::new();
        for references in children.chunks(LEAVES_PER_STEP) {
            for node in self
                .read_nodes(references, true, Access::CacheOnly, false)
                .await?
            {
                if let Node::Leaf(leaf) = &*node {
                    hashes.extend(leaf.iter_keys().map(hash_key));
                }
            }
            tokio::task::yield_now().await;
        }
        let filter = Arc::new(KeyFilter::new(&hashes));
        self.cache
            .memory
            .insert_item(self.get_filter_key(&reference), filter);
        metrics::counter!("bunting_page_filter_builds_total").increment(1);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use types::Lsn;

    use super::*;
    use crate::key_ranges::KeySet;
    use crate::run::Extent;

    #[test]
    fn matches_every_stored_key_and_few_others() {
        let hashes = Vec::from_iter((0..20_000).step_by(2).map(|key| hash_key(Key(key))));
        let filter = KeyFilter::new(&hashes);
        let reference = NodeReference {
            first: (Key(0), Lsn::ZERO),
            last_key: Key(u128::MAX),
            extent: Extent::compress_content(&[], &mut Vec::new()),
            blocks_offset: 0,
            chain_bytes: 0,
        };
        let may_match = |first, last| {
            let keys = KeySet::from_iter([(Key(first), Key(last))]);
            filter.may_match(&reference, &Selection::Latest(&keys, Lsn::MAX))
        };
        let count_matches = |first| {
            (first..20_000)
                .step_by(2)
                .filter(|&key| may_match(key, key))
                .count()
        };
        assert_eq!(count_matches(0), 10_000);
        assert!(count_matches(1) < 200);
        assert!(may_match(1 << 100, u128::MAX));
    }
}
