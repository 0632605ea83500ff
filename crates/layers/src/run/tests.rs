//! Properties of the parsers and searches. `PROPTEST_CASES` turns them into a fuzz run.

use proptest::prelude::*;
use proptest::sample::Index;
use types::{Key, Lsn};

use super::{BatchEncoder, Extent, Node, NodeReference, Selection};
use crate::chain::{Chain, LsnRange, Version};
use crate::key_ranges::{KeyRange, KeySet};
use crate::manifest::Manifest;
use crate::tombstones::{Tombstone, TombstoneSet};
use crate::{Checkpoint, Geometry, VersionKind};

fn generate_range() -> impl Strategy<Value = KeyRange> {
    (0..40u128, 0..6u128).prop_map(|(first, width)| (Key(first), Key(first + width)).into())
}

/// Returns the reference and the uncompressed bytes of a leaf with an image at each position.
fn encode_leaf(positions: impl IntoIterator<Item = (u128, u64)>) -> (NodeReference, Vec<u8>) {
    let mut encoder = BatchEncoder::new(Geometry {
        block_bytes: 20,
        ..Geometry::default()
    });
    for (key, lsn) in positions {
        encoder.push_version(
            Key(key),
            Version {
                lsn: Lsn(lsn),
                kind: VersionKind::Image,
                value: b"value",
            },
        );
    }
    let batch = encoder.finish_batch();
    let reference = batch.references[0];
    (
        reference,
        reference.extent.decompress_content(&batch.leaves).unwrap(),
    )
}

#[test]
fn decoded_leaf_is_compact_and_finds_keys_of_any_width() {
    for (key_step, lsn_step, chain_bytes_max) in [(3, 1 << 20, 16), (1 << 118, 1 << 54, 36)] {
        let positions =
            (1..=500).map(|index: u64| (u128::from(index) * key_step, index * lsn_step));
        let (reference, content) = encode_leaf(positions.clone());
        let node = decode_node(reference, true, &content).unwrap();
        assert!(node.get_byte_count() <= 500 * chain_bytes_max);
        let Node::Leaf(leaf) = node else {
            panic!("invalid leaf")
        };
        let locate = |key, lsn| leaf.locate_chain((Key(key), Lsn(lsn)), &reference);
        for (key, lsn) in positions {
            let location = locate(key, lsn).unwrap();
            assert_eq!((location.key.0, location.first_lsn.0), (key, lsn));
            assert!(locate(key, lsn - 1).is_none() && locate(key + 1, u64::MAX).is_none());
        }
    }
}

#[test]
fn rewrite_copies_only_the_blocks_that_it_leaves_unchanged() {
    let images = [[1; 300], [2; 300], [3; 300]];
    let build_image = |value| Version {
        lsn: Lsn(5),
        kind: VersionKind::Image,
        value,
    };
    let input = Vec::from_iter((0..).zip(&images).map(|(index, image)| {
        let mut bytes = Vec::new();
        crate::chain::encode_version(&mut bytes, 0, image);
        // No compressor of the encoder gives this frame.
        let stored = [
            zstd::bulk::compress(&bytes[..9], 1).unwrap(),
            zstd::bulk::compress(&bytes[9..], 1).unwrap(),
        ];
        let (first_lsn, kind) = (Lsn(5), VersionKind::Image);
        Chain {
            key: Key(2 * index + 1),
            first_lsn,
            kind,
            bytes: bytes.into(),
            stored_block: Some(stored.concat().into()),
        }
    }));
    let delta = Version {
        lsn: Lsn(6),
        kind: VersionKind::Delta,
        value: b"delta",
    };
    let mut encoder = BatchEncoder::for_rewrite(Geometry::SMALL, super::Compression::Fast, &input);
    for (key, version) in [
        (0, delta),
        (1, build_image(&images[0])),
        (3, build_image(&images[1])),
        (3, delta),
        (5, build_image(&images[0])),
    ] {
        encoder.push_version(Key(key), version);
    }
    let (batch, expected) = (
        encoder.finish_batch(),
        input[0].stored_block.clone().unwrap(),
    );
    assert_eq!(batch.copied_bytes, expected.len() as u64);
    assert!(
        batch
            .blocks
            .windows(expected.len())
            .any(|it| it == expected)
    );
}

/// Decodes `content` as if its checksum were right.
fn decode_node(reference: NodeReference, is_leaf: bool, content: &[u8]) -> Option<Node> {
    let mut stored = Vec::new();
    let extent = Extent::compress_content(content, &mut stored);
    Node::decode(
        &NodeReference {
            extent,
            ..reference
        },
        is_leaf,
        &stored,
    )
    .ok()
}

fn mutate_bytes(bytes: &mut [u8], mutations: Vec<(Index, u8)>) {
    for (index, value) in mutations {
        bytes[index.index(bytes.len())] = value;
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn leaf_finds_the_last_chain_of_each_key(
        positions in prop::collection::btree_set((0..40u128, 1..9u64), 1..80),
        ranges in prop::collection::vec(generate_range(), 0..5),
        lsn in 0..10u64,
    ) {
        let (reference, content) = encode_leaf(positions.iter().copied());
        let Some(Node::Leaf(leaf)) = decode_node(reference, true, &content) else { panic!("invalid leaf") };
        let (keys, mut locations) = (ranges.into_iter().collect::<KeySet>(), Vec::new());
        leaf.locate_chains(&Selection::Latest(&keys, Lsn(lsn)), &mut locations);
        let find_last = |key: Key| positions.range((key.0, 0)..=(key.0, lsn)).next_back().copied();
        let expected: Vec<_> = keys.iter_keys().filter_map(find_last).collect();
        let actual: Vec<_> = locations.iter().map(|it| (it.key.0, it.first_lsn.0)).collect();
        prop_assert_eq!(actual, expected);
    }

    #[test]
    fn mutated_leaf_is_rejected_or_points_within_its_blocks(
        positions in prop::collection::btree_set((0..40u128, 1..9u64), 1..20),
        mutations in prop::collection::vec(any::<(Index, u8)>(), 1..4),
    ) {
        let (reference, mut content) = encode_leaf(positions);
        mutate_bytes(&mut content, mutations);
        if let Some(Node::Leaf(leaf)) = decode_node(reference, true, &content) {
            let mut locations = Vec::new();
            leaf.locate_chains(&Selection::Between((Key(0), Lsn::ZERO), None), &mut locations);
            prop_assert!(locations.is_sorted_by_key(|it| (it.key, it.first_lsn)));
            for location in locations {
                prop_assert!(location.range.start < location.range.end);
                prop_assert!(location.range.end <= location.block.uncompressed_length);
            }
        }
    }

    #[test]
    fn mutated_inner_node_is_rejected_or_searchable(
        mutations in prop::collection::vec(any::<(Index, u8)>(), 1..4),
        range in generate_range(),
    ) {
        let children: Vec<_> = (0..5).map(|index| encode_leaf([(index * 9, 3)]).0).collect();
        let mut content = postcard::to_stdvec(&children).unwrap();
        mutate_bytes(&mut content, mutations);
        if let Some(Node::Inner(children)) = decode_node(children[0], false, &content) {
            let (keys, mut indexes) = (std::iter::once(range).collect(), Vec::new());
            Selection::Latest(&keys, Lsn(5)).visit_spans(&children, |index| indexes.push(index));
            prop_assert!(indexes.is_sorted_by(|left, right| left < right));
        }
    }

    #[test]
    fn arbitrary_chain_is_rejected_or_clipped_to_its_range(
        bytes in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..24),
        first_lsn in prop_oneof![0..9u64, Just(u64::MAX)],
        floor in 0..9u64,
        ceiling in prop_oneof![0..20u64, Just(u64::MAX)],
    ) {
        let chain = Chain { key: Key(0), first_lsn: Lsn(first_lsn), kind: VersionKind::Image, bytes: bytes.into(), stored_block: None };
        let lsns = LsnRange::new(Lsn(floor), Lsn(ceiling));
        if let Ok(Some(chain)) = chain.clip_versions(lsns) {
            prop_assert!(chain.iter_versions().all(|version| lsns.contains_lsn(version.lsn)));
            prop_assert_eq!(chain.kind.is_base(), first_lsn > floor);
        }
    }

    #[test]
    fn key_set_subtraction_matches_enumeration(
        left in prop::collection::vec(generate_range(), 0..8),
        right in prop::collection::vec(generate_range(), 0..8),
    ) {
        let contains = |ranges: &[KeyRange], key: Key| ranges.iter().any(|range| range.overlaps_range(key.into()));
        let expected: KeySet = (0..50).map(Key).filter(|&key| contains(&left, key) && !contains(&right, key)).collect();
        prop_assert_eq!(left.into_iter().collect::<KeySet>().subtract_keys(&right.into_iter().collect()), expected);
    }

    #[test]
    fn interval_tree_matches_a_linear_search(
        ranges in prop::collection::vec(generate_range(), 0..60),
        split: Index,
        query in generate_range(),
    ) {
        let tombstones: Vec<_> = (0..).zip(ranges).map(|(lsn, keys)| Tombstone { keys, lsn: Lsn(lsn) }).collect();
        let (indexed, unindexed) = tombstones.split_at(split.index(tombstones.len() + 1));
        let (mut set, mut actual) = (TombstoneSet::new(indexed.to_vec()), Vec::new());
        set.add_tombstones(unindexed);
        set.visit_overlapping(query, |&tombstone| actual.push(tombstone));
        actual.sort_by_key(|tombstone| tombstone.lsn);
        let expected: Vec<_> = tombstones.into_iter().filter(|it| it.keys.overlaps_range(query)).collect();
        prop_assert_eq!(actual, expected);
    }

    #[test]
    fn cleanups_in_any_order_keep_exactly_what_all_of_them_keep(
        calls in prop::collection::vec((0..20u64, prop::collection::btree_set(0..20u64, 0..12)), 0..5),
    ) {
        let mut manifest = Manifest::new(Checkpoint { lsn: Lsn(20), state: None });
        for (horizon, pins) in &calls {
            manifest.restrict_reads(Lsn(*horizon), &pins.iter().copied().map(Lsn).collect::<Vec<_>>());
        }
        for lsn in 0..=20 {
            let is_kept = calls.iter().all(|(horizon, pins)| lsn >= *horizon || pins.contains(&lsn));
            prop_assert_eq!(manifest.check_readable(Lsn(lsn)).is_ok(), is_kept);
        }
    }
}
