use std::ops::RangeInclusive;

use bytes::Bytes;
use types::{Key, Lsn};

#[derive(Clone, Copy, Debug)]
pub struct Delta<'a> {
    pub lsn: Lsn,
    pub value: &'a [u8],
}

/// Gives values their meaning. Reads and compaction call it from any thread.
pub trait Materializer: Send + Sync + 'static {
    /// Applies `deltas`, which is never empty, to `base`, which is `None` if the key had no value.
    /// Must be a pure left fold, because any result may be stored and passed back as `base`.
    fn materialize(
        &self,
        key: Key,
        base: Option<&[u8]>,
        deltas: &[Delta<'_>],
    ) -> anyhow::Result<Bytes>;

    /// Returns the value of `key` at the start of the oldest ancestor.
    fn read_template(&self, key: Key) -> Option<Bytes>;

    /// Returns false only if the template has none of `keys`, so that compaction may drop a
    /// tombstone for them.
    fn overlaps_template(&self, keys: RangeInclusive<Key>) -> bool;

    /// Returns false if a rebuild from the log may give `key` another value at some LSN.
    fn is_cacheable(&self, _key: Key) -> bool {
        true
    }

    /// Returns true if the value of `key` never exceeds a page, so its size need not be measured.
    fn is_page(&self, _key: Key) -> bool {
        false
    }

    /// Returns false if `key` will never be read again, for example because it belongs to another
    /// shard. Compaction may then drop any of its versions.
    fn retains_key(&self, _key: Key) -> bool {
        true
    }
}
