//! Chains: consecutive versions of one key, of which only the first may be a base.
//!
//! Encoding of each version: LSN minus the previous version's LSN (varint, ignored in the first),
//! value length (varint), value.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{Key, Lsn};

use crate::error::FormatError;
use crate::varint::{append_varint, take_varint};

/// The order of chains in a run. No two chains of a run share a position.
pub(crate) type Position = (Key, Lsn);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionKind {
    /// A complete value.
    Image,
    /// A delta that ignores earlier versions: it is materialized without a base.
    Initializer,
    Delta,
}

impl VersionKind {
    /// Returns true if a read needs nothing older than this version.
    pub(crate) fn is_base(self) -> bool {
        self != Self::Delta
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Version<'a> {
    pub lsn: Lsn,
    pub kind: VersionKind,
    pub value: &'a [u8],
}

/// The LSNs above `floor`, up to and including `ceiling`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LsnRange {
    pub floor: Lsn,
    pub ceiling: Lsn,
}

impl LsnRange {
    pub const ALL: Self = Self::new(Lsn::ZERO, Lsn::MAX);

    pub const fn new(floor: Lsn, ceiling: Lsn) -> Self {
        Self { floor, ceiling }
    }

    pub fn contains_lsn(self, lsn: Lsn) -> bool {
        self.floor < lsn && lsn <= self.ceiling
    }

    pub fn is_empty(self) -> bool {
        self.ceiling <= self.floor
    }

    pub fn intersect_range(self, other: Self) -> Self {
        Self::new(self.floor.max(other.floor), self.ceiling.min(other.ceiling))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Chain {
    pub key: Key,
    pub first_lsn: Lsn,
    /// The kind of the first version.
    pub kind: VersionKind,
    pub bytes: Bytes,
    /// The compressed form of `bytes`, if they are a whole block that a background job has read.
    pub stored_block: Option<Bytes>,
}

/// A 64-bit and a 32-bit varint.
pub(crate) const VERSION_HEADER_BYTES_MAX: usize = 15;
pub(crate) const VERSION_HEADER_BYTES_MIN: usize = 2;

#[inline]
pub(crate) fn encode_version(output: &mut Vec<u8>, lsn_increment: u64, value: &[u8]) {
    append_varint(output, lsn_increment);
    append_varint(output, value.len() as u64);
    output.extend_from_slice(value);
}

/// Removes one version from the front of `input`, and returns its LSN increment and value.
#[inline(always)]
pub(crate) fn decode_version<'a>(input: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (lsn_increment, length) = (take_varint(input)?, take_varint(input)?);
    Some((
        lsn_increment,
        input.split_off(..usize::try_from(length).ok()?)?,
    ))
}

/// Yields the versions of the chain in `input`, whose first version has the LSN and kind of `start`.
pub(crate) fn decode_chain(
    mut input: &[u8],
    start: (Lsn, VersionKind),
) -> impl Iterator<Item = Result<Version<'_>, &'static str>> {
    let mut previous_lsn: Option<Lsn> = None;
    std::iter::from_fn(move || {
        (!input.is_empty()).then(|| {
            let (increment, value) = decode_version(&mut input).ok_or("a chain is truncated")?;
            let (mut lsn, mut kind) = start;
            if let Some(previous) = previous_lsn {
                lsn = Lsn(previous
                    .0
                    .checked_add(increment)
                    .ok_or("an LSN overflows")?);
                kind = VersionKind::Delta;
            }
            previous_lsn = Some(lsn);
            Ok(Version { lsn, kind, value })
        })
    })
}

impl Chain {
    /// Validates the encoding and keeps the versions in `lsns`, without copying. Every chain that
    /// was read from a run passes through here before [`Self::iter_versions`].
    pub fn clip_versions(mut self, lsns: LsnRange) -> Result<Option<Self>, FormatError> {
        let mut input = &self.bytes[..];
        let (mut lsn, mut first, mut end) = (self.first_lsn, None, 0);
        while !input.is_empty() {
            let offset = self.bytes.len() - input.len();
            let (increment, _) = decode_version(&mut input).ok_or("a chain is truncated")?;
            if offset > 0 {
                lsn = Lsn(lsn.0.checked_add(increment).ok_or("an LSN overflows")?);
            }
            if lsn > lsns.ceiling {
                break;
            }
            if lsn > lsns.floor {
                first.get_or_insert((offset, lsn));
                end = self.bytes.len() - input.len();
            }
        }
        let Some((start, first_lsn)) = first else {
            return Ok(None);
        };
        if start > 0 {
            self.kind = VersionKind::Delta;
            self.first_lsn = first_lsn;
        }
        if end - start < self.bytes.len() {
            (self.bytes, self.stored_block) = (self.bytes.slice(start..end), None);
        }
        Ok(Some(self))
    }

    pub fn iter_versions(&self) -> impl Iterator<Item = Version<'_>> {
        let versions = decode_chain(&self.bytes, (self.first_lsn, self.kind));
        versions.map(|version| version.expect("a chain must be validated"))
    }

    pub fn compute_digest(&self) -> u64 {
        compute_digest((self.key, self.first_lsn), self.kind, &self.bytes)
    }
}

/// Returns one chain's term of the sum that identifies a run's contents.
pub(crate) fn compute_digest((key, lsn): Position, kind: VersionKind, bytes: &[u8]) -> u64 {
    let checksum = u64::from(crc_fast::crc32_iscsi(bytes)) << 8 | kind as u64;
    mix_bits(mix_bits(hash_key(key) ^ lsn.0) ^ checksum)
}

/// Part of the stored format, so it cannot be a library's unstable hash.
pub(crate) fn hash_key(key: Key) -> u64 {
    mix_bits(mix_bits((key.0 >> 64) as u64) ^ key.0 as u64)
}

/// One step of SplitMix64.
fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
