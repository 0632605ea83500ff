//! One key's versions in a memtable, already in the encoding of a chain.
//!
//! Small versions share a buffer, so a read or a flush copies a few contiguous fragments instead of
//! gathering each version, and a version needs no index entry of its own.

use smallvec::SmallVec;
use types::Lsn;

use crate::VersionKind;
use crate::chain::{LsnRange, VERSION_HEADER_BYTES_MAX, Version, decode_version, encode_version};

/// Bounds what a growing buffer copies, and what a split scans. A larger version stands alone.
const FRAGMENT_BYTES_MAX: usize = 1024;
const FRAGMENT_BYTES_MIN: usize = 64;

/// Consecutive versions, of which only the first may be a base.
pub(super) struct Fragment {
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
    pub kind: VersionKind,
    bytes: Vec<u8>,
}

impl Fragment {
    pub fn new(version: Version<'_>, minimum_capacity: usize) -> Self {
        let capacity = version.value.len() + VERSION_HEADER_BYTES_MAX;
        let mut bytes = Vec::with_capacity(capacity.max(minimum_capacity));
        encode_version(&mut bytes, 0, version.value);
        Self {
            first_lsn: version.lsn,
            last_lsn: version.lsn,
            kind: version.kind,
            bytes,
        }
    }

    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity()
    }

    /// Moves the versions above `lsn` to a new fragment, unless all or none of them are above it.
    fn split_above(&mut self, lsn: Lsn) -> Option<Self> {
        let bytes = &mut self.bytes;
        if !(self.first_lsn..self.last_lsn).contains(&lsn) {
            return None;
        }
        let (mut rest, mut kept_lsn) = (&bytes[..], self.first_lsn);
        decode_version(&mut rest)?;
        let (offset, first_lsn) = loop {
            let offset = bytes.len() - rest.len();
            match kept_lsn + decode_version(&mut rest)?.0 {
                next_lsn if next_lsn > lsn => break (offset, next_lsn),
                next_lsn => kept_lsn = next_lsn,
            }
        };
        Some(Self {
            first_lsn,
            last_lsn: std::mem::replace(&mut self.last_lsn, kept_lsn),
            kind: VersionKind::Delta,
            bytes: bytes.split_off(offset),
        })
    }
}

/// Returns an upper bound of the bytes that [`concatenate_fragments`] appends.
pub(super) fn estimate_chain_bytes(fragments: &[Fragment]) -> usize {
    let lengths = fragments.iter().map(|fragment| fragment.bytes.len());
    lengths
        .map(|length| length + VERSION_HEADER_BYTES_MAX)
        .sum()
}

/// Appends `fragments`, of which only the first may start with a base, to `output` as one chain.
pub(super) fn concatenate_fragments(fragments: &[Fragment], output: &mut Vec<u8>) {
    output.reserve(estimate_chain_bytes(fragments));
    let mut previous_lsn = fragments[0].first_lsn;
    for fragment in fragments {
        let increment = fragment.first_lsn.bytes_since(previous_lsn);
        previous_lsn = fragment.last_lsn;
        let mut rest = &fragment.bytes[..];
        let (_, value) = decode_version(&mut rest).expect("a fragment must be valid");
        encode_version(output, increment, value);
        output.extend_from_slice(rest);
    }
}

/// Ascending by LSN. A base is never preceded by another version at its LSN.
///
/// Each change adds the memory that it allocates to `memory_bytes`. Replaced versions stay counted.
#[derive(Default)]
pub(super) struct FragmentList(SmallVec<[Fragment; 1]>);

impl FragmentList {
    pub fn as_slice(&self) -> &[Fragment] {
        &self.0
    }

    #[inline]
    pub fn insert_version(&mut self, version: Version<'_>, memory_bytes: &mut usize) {
        let mut minimum_capacity = FRAGMENT_BYTES_MIN;
        if let Some(last) = self.0.last_mut()
            && version.kind == VersionKind::Delta
            && last.last_lsn <= version.lsn
        {
            let bytes = &mut last.bytes;
            let added_length = version.value.len() + VERSION_HEADER_BYTES_MAX;
            if bytes.len() + added_length <= FRAGMENT_BYTES_MAX {
                if bytes.len() + added_length > bytes.capacity() {
                    let capacity = (bytes.len() + added_length).next_power_of_two();
                    *memory_bytes += capacity - bytes.capacity();
                    bytes.reserve_exact(capacity - bytes.len());
                }
                encode_version(bytes, version.lsn.bytes_since(last.last_lsn), version.value);
                last.last_lsn = version.lsn;
                return;
            }
            // A key that has filled one buffer with small versions is likely to fill another.
            if last.first_lsn < last.last_lsn && added_length < FRAGMENT_BYTES_MAX / 4 {
                minimum_capacity = FRAGMENT_BYTES_MAX;
            }
        }
        self.insert_fragment(Fragment::new(version, minimum_capacity), memory_bytes);
    }

    /// `fragment` has one version. A base replaces the versions at its LSN, and a delta follows them.
    pub fn insert_fragment(&mut self, fragment: Fragment, memory_bytes: &mut usize) {
        let lsn = fragment.first_lsn;
        *memory_bytes += fragment.get_memory_bytes();
        if self.0.last().is_none_or(|last| last.last_lsn < lsn) {
            return self.0.push(fragment);
        }
        let start = fragment
            .kind
            .is_base()
            .then(|| self.split_above(Lsn(lsn.0 - 1), memory_bytes));
        let end = self.split_above(lsn, memory_bytes);
        match start.filter(|&start| start < end) {
            Some(start) => {
                self.0[start] = fragment;
                self.0.drain(start + 1..end);
            }
            None => self.0.insert(end, fragment),
        }
    }

    /// Returns the index from which the fragments hold exactly the versions above `lsn`.
    fn split_above(&mut self, lsn: Lsn, memory_bytes: &mut usize) -> usize {
        let index = self.0.partition_point(|it| it.first_lsn <= lsn);
        if let Some(upper) = self.0[..index]
            .last_mut()
            .and_then(|it| it.split_above(lsn))
        {
            *memory_bytes += upper.get_memory_bytes();
            self.0.insert(index, upper);
        }
        index
    }

    /// Returns the fragments of the last chain in `lsns`. The outer two may extend past `lsns`.
    pub fn find_last_chain(&self, lsns: LsnRange) -> &[Fragment] {
        let fragments = &self.0[..self.0.partition_point(|it| it.first_lsn <= lsns.ceiling)];
        let fragments = &fragments[fragments.partition_point(|it| it.last_lsn <= lsns.floor)..];
        let start = fragments.iter().rposition(|it| it.kind.is_base());
        &fragments[start.unwrap_or(0)..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::Chain;
    use proptest::prelude::*;

    fn generate_version() -> impl Strategy<Value = (u64, VersionKind, Vec<u8>)> {
        let kind = prop_oneof![
            1 => Just(VersionKind::Image),
            1 => Just(VersionKind::Initializer),
            12 => Just(VersionKind::Delta)
        ];
        let length = prop_oneof![9 => 0..200usize, 1 => 900..1200usize];
        let value = (any::<u8>(), length).prop_map(|(byte, length)| vec![byte; length]);
        (1..40u64, kind, value)
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn holds_the_versions_of_a_sorted_list(
            mut inputs in prop::collection::vec(generate_version(), 1..120),
            sorted_count in 0..120usize,
            floor in 0..20u64,
            ceiling in 20..45u64,
        ) {
            let sorted_count = sorted_count.min(inputs.len());
            inputs[..sorted_count].sort_by_key(|input| input.0);
            let (mut list, mut expected) = (FragmentList::default(), Vec::<Version>::new());
            for (lsn, kind, value) in &inputs {
                let version = Version { lsn: Lsn(*lsn), kind: *kind, value };
                list.insert_version(version, &mut 0);
                expected.retain(|other| other.lsn != version.lsn || !kind.is_base());
                expected.insert(expected.partition_point(|other| other.lsn <= version.lsn), version);
            }
            let lsns = LsnRange::new(Lsn(floor), Lsn(ceiling));
            expected.retain(|version| lsns.contains_lsn(version.lsn));
            expected.drain(..expected.iter().rposition(|it| it.kind.is_base()).unwrap_or(0));
            let fragments = list.find_last_chain(lsns);
            let chain = fragments.first().and_then(|first| {
                let mut bytes = Vec::new();
                concatenate_fragments(fragments, &mut bytes);
                let (first_lsn, kind) = (first.first_lsn, first.kind);
                Chain { key: types::Key(0), first_lsn, kind, bytes: bytes.into(), stored_block: None }.clip_versions(lsns).unwrap()
            });
            prop_assert_eq!(Vec::from_iter(chain.iter().flat_map(Chain::iter_versions)), expected);
        }
    }
}
