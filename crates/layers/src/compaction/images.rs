//! Decides which versions of a batch are kept and where images replace deltas. No I/O.
//!
//! In a history run, the deltas since the previous image pay for the next one, and for reading its
//! base. The cost of a key is therefore linear in its deltas, however large its value grows.

use std::sync::Arc;

use bytes::Bytes;
use types::{Key, Lsn, PAGE_BYTES};

use crate::chain::{Chain, VERSION_HEADER_BYTES_MIN, Version};
use crate::run::BatchEncoder;
use crate::tombstones::TombstoneSet;
use crate::view::materialize_versions;
use crate::{Geometry, Materializer, VersionKind};

/// A larger value gets its next image in a history run only after as many bytes of deltas, and none
/// in a memtable.
pub(crate) const SMALL_VALUE_BYTES_MAX: usize = 2 * PAGE_BYTES;

/// Returns whether `delta_bytes` of a key pay for reading `base_bytes` of its earlier versions.
pub(crate) fn is_base_read_amortized(base_bytes: usize, delta_bytes: usize) -> bool {
    base_bytes <= (16 * SMALL_VALUE_BYTES_MAX).max(2 * delta_bytes)
}

#[derive(Clone, Debug)]
pub(crate) enum Retention {
    /// Every version stays readable.
    All,
    /// Only the values at these LSNs, ascending, stay readable.
    At(Arc<[Lsn]>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Action {
    Keep,
    /// The value is a whole encoded chain, which is kept as it is.
    CopyChain,
    /// Omitted, provided that the image which follows can be materialized.
    Fold,
    /// Replaced with the image of the key at this version.
    Replace,
    /// Like `Replace` if the value is small, or the deltas since its last image are as large.
    ReplaceIfAmortized,
}

impl Action {
    fn is_replacement(self) -> bool {
        matches!(self, Self::Replace | Self::ReplaceIfAmortized)
    }
}

/// The value of a key before its first version in the batch.
pub(super) enum PreviousValue {
    Known(Option<Bytes>),
    Unknown,
}

/// The versions of a batch that are kept, and what happens to each.
pub(super) struct ImagePlan<'a> {
    versions: Vec<Version<'a>>,
    actions: Vec<Action>,
    /// Each key and the end of its versions.
    key_ends: Vec<(Key, usize)>,
    /// The keys whose first image needs a value from before the run.
    pub missing_bases: Vec<MissingBase>,
}

pub(super) struct MissingBase {
    pub key: Key,
    /// The size of the key's deltas before its first base in the batch.
    pub delta_bytes: usize,
}

/// The deltas since a key's last image.
#[derive(Default)]
struct ChainLength {
    delta_count: usize,
    byte_count: usize,
}

impl ChainLength {
    fn add_versions(&mut self, versions: &[Version<'_>]) {
        for version in versions {
            if version.kind.is_base() {
                *self = Self::default();
            }
            if version.kind != VersionKind::Image {
                self.delta_count += 1;
                self.byte_count += version.value.len();
            }
        }
    }

    fn reaches_limit(&self, delta_count: usize, byte_count: usize) -> bool {
        self.delta_count > 0 && (self.delta_count >= delta_count || self.byte_count >= byte_count)
    }
}

impl<'a> ImagePlan<'a> {
    /// `chains` ascend by key and LSN. A key that continues from the previous batch starts with a base.
    pub fn new(
        chains: &'a [Chain],
        tombstones: &TombstoneSet,
        retention: &Retention,
        geometry: &Geometry,
    ) -> Self {
        let mut plan = Self {
            versions: Vec::new(),
            actions: Vec::new(),
            key_ends: Vec::new(),
            missing_bases: Vec::new(),
        };
        let (mut versions, mut deletion_lsns) = (Vec::new(), Vec::new());
        for chains in chains.chunk_by(|left, right| left.key == right.key) {
            let (key, start) = (chains[0].key, plan.versions.len());
            deletion_lsns.clear();
            tombstones.visit_overlapping(key.into(), |tombstone| deletion_lsns.push(tombstone.lsn));
            deletion_lsns.sort_unstable();
            // A chain that starts with a base is then planned independently of earlier ones.
            let is_separable = matches!(retention, Retention::All) && deletion_lsns.is_empty();
            for chains in chains.chunk_by(|_, next| !(is_separable && next.kind.is_base())) {
                if let [chain] = chains
                    && is_separable
                    && !needs_image(chain, geometry)
                {
                    plan.add_whole_chain(chain);
                    continue;
                }
                versions.clear();
                chains
                    .iter()
                    .for_each(|chain| versions.extend(chain.iter_versions()));
                mark_initializers(&mut versions, &deletion_lsns);
                match retention {
                    Retention::All => plan.add_history(&versions, geometry),
                    Retention::At(lsns) => {
                        plan.add_values(&versions, &deletion_lsns, lsns, geometry)
                    }
                }
            }
            let mut steps = plan.versions[start..].iter().zip(&plan.actions[start..]);
            let first_stop =
                steps.find(|(it, action)| it.kind.is_base() || action.is_replacement());
            if first_stop.is_some_and(|(version, _)| !version.kind.is_base()) {
                let versions = plan.versions[start..].iter();
                let deltas = versions.take_while(|version| !version.kind.is_base());
                let delta_bytes = deltas.map(|version| version.value.len()).sum();
                plan.missing_bases.push(MissingBase { key, delta_bytes });
            }
            plan.key_ends.push((key, plan.versions.len()));
        }
        plan
    }

    fn add_whole_chain(&mut self, chain: &'a Chain) {
        let (lsn, kind, value) = (chain.first_lsn, chain.kind, &chain.bytes[..]);
        self.versions.push(Version { lsn, kind, value });
        self.actions.push(Action::CopyChain);
    }

    fn add_history(&mut self, versions: &[Version<'a>], geometry: &Geometry) {
        let mut length = ChainLength::default();
        for group in versions.chunk_by(|left, right| left.lsn == right.lsn) {
            let group = skip_superseded(group);
            length.add_versions(group);
            let is_replaced =
                length.reaches_limit(geometry.chain_deltas_max, geometry.chain_bytes_max);
            let replacement = is_replaced.then_some(Action::ReplaceIfAmortized);
            self.add_group(group, replacement, &mut length);
        }
    }

    fn add_values(
        &mut self,
        mut versions: &[Version<'a>],
        deletion_lsns: &[Lsn],
        retained_lsns: &[Lsn],
        geometry: &Geometry,
    ) {
        let mut length = ChainLength::default();
        while let Some(first) = versions.first()
            && let Some(&lsn) =
                retained_lsns.get(retained_lsns.partition_point(|&it| it < first.lsn))
        {
            let group;
            (group, versions) = versions.split_at(versions.partition_point(|it| it.lsn <= lsn));
            if !is_deleted_between(deletion_lsns, group[group.len() - 1].lsn, lsn) {
                let group = skip_superseded(group);
                length.add_versions(group);
                // A short chain without a base is smaller than its image.
                let is_replaced = if group[0].kind.is_base() {
                    length.delta_count > 0
                } else {
                    length
                        .reaches_limit(geometry.chain_deltas_max / 4, geometry.chain_bytes_max / 8)
                };
                self.add_group(group, is_replaced.then_some(Action::Replace), &mut length);
            }
        }
    }

    fn add_group(
        &mut self,
        group: &[Version<'a>],
        replacement: Option<Action>,
        length: &mut ChainLength,
    ) {
        self.versions.extend_from_slice(group);
        if let Some(replacement) = replacement {
            self.actions.resize(self.versions.len() - 1, Action::Fold);
            self.actions.push(replacement);
            *length = ChainLength::default();
        } else {
            self.actions.resize(self.versions.len(), Action::Keep);
        }
    }

    /// Encodes the batch. `bases` corresponds to `missing_bases`. Where an image cannot be
    /// materialized its deltas are kept, so no version is lost and only reads of that key fail.
    pub fn encode_chains(
        &self,
        bases: Vec<PreviousValue>,
        materializer: &dyn Materializer,
        encoder: &mut BatchEncoder<'_>,
    ) {
        let mut bases = self.missing_bases.iter().zip(bases).peekable();
        let mut start = 0;
        for &(key, end) in &self.key_ends {
            let base = bases.next_if(|(missing, _)| missing.key == key);
            let base = base.map_or(PreviousValue::Unknown, |(_, base)| base);
            self.encode_key(key, start..end, base, materializer, encoder);
            start = end;
        }
    }

    fn encode_key(
        &self,
        key: Key,
        indexes: std::ops::Range<usize>,
        mut previous: PreviousValue,
        materializer: &dyn Materializer,
        encoder: &mut BatchEncoder<'_>,
    ) {
        let (mut chain_start, mut unwritten_start) = (indexes.start, indexes.start);
        let (mut image_bytes, mut delta_bytes) = match &previous {
            PreviousValue::Known(Some(image)) => (image.len(), 0),
            _ => (0, 0),
        };
        for index in indexes {
            let (version, action) = (self.versions[index], self.actions[index]);
            if version.kind.is_base() {
                (chain_start, previous) = (index, PreviousValue::Known(None));
                (image_bytes, delta_bytes) = (0, 0);
            }
            match version.kind {
                VersionKind::Image => image_bytes = version.value.len(),
                _ => delta_bytes += version.value.len(),
            }
            if action == Action::CopyChain {
                encoder.push_chain(key, version);
                unwritten_start = index + 1;
                continue;
            }
            if action == Action::Fold {
                continue;
            }
            let is_amortized = image_bytes <= delta_bytes.max(SMALL_VALUE_BYTES_MAX);
            if (action == Action::Replace || action == Action::ReplaceIfAmortized && is_amortized)
                && let PreviousValue::Known(base) = &previous
            {
                let chain = &self.versions[chain_start..=index];
                match materialize_versions(materializer, key, base.as_deref(), chain) {
                    Ok(image) => {
                        let (kind, value) = (VersionKind::Image, &image[..]);
                        encoder.push_version(
                            key,
                            Version {
                                kind,
                                value,
                                ..version
                            },
                        );
                        (image_bytes, delta_bytes) = (image.len(), 0);
                        previous = PreviousValue::Known(Some(image));
                        (chain_start, unwritten_start) = (index + 1, index + 1);
                    }
                    Err(error) => {
                        tracing::warn!(%error, "keeping deltas in place of an image");
                        metrics::counter!("bunting_page_image_failures_total").increment(1);
                        previous = PreviousValue::Unknown;
                    }
                }
            }
            let unwritten = &self.versions[unwritten_start..=index];
            unwritten
                .iter()
                .for_each(|&version| encoder.push_version(key, version));
            unwritten_start = index + 1;
        }
    }
}

fn needs_image(chain: &Chain, geometry: &Geometry) -> bool {
    let byte_count = chain.bytes.len();
    if byte_count
        < geometry
            .chain_bytes_max
            .min(geometry.chain_deltas_max * VERSION_HEADER_BYTES_MIN)
    {
        return false;
    }
    let mut length = ChainLength::default();
    chain
        .iter_versions()
        .for_each(|version| length.add_versions(&[version]));
    length.reaches_limit(geometry.chain_deltas_max, geometry.chain_bytes_max)
}

/// Turns each delta that follows a deletion into an initializer.
fn mark_initializers(versions: &mut [Version<'_>], deletion_lsns: &[Lsn]) {
    let mut previous_lsn = Lsn::ZERO;
    for version in versions {
        if !version.kind.is_base() && is_deleted_between(deletion_lsns, previous_lsn, version.lsn) {
            version.kind = VersionKind::Initializer;
        }
        previous_lsn = version.lsn;
    }
}

/// Returns true if a deletion hides a version at `version_lsn` from a read at `read_lsn`.
fn is_deleted_between(deletion_lsns: &[Lsn], version_lsn: Lsn, read_lsn: Lsn) -> bool {
    let next = deletion_lsns.get(deletion_lsns.partition_point(|&lsn| lsn <= version_lsn));
    next.is_some_and(|&lsn| lsn <= read_lsn)
}

fn skip_superseded<'a, 'b>(versions: &'b [Version<'a>]) -> &'b [Version<'a>] {
    let last_base = versions.iter().rposition(|version| version.kind.is_base());
    &versions[last_base.unwrap_or(0)..]
}
