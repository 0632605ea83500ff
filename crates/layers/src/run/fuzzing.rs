//! Entry points of the `fuzz` crate. They give the parsers input that has passed its checksum.

use types::{Key, Lsn};

use super::{BatchEncoder, Extent, Node, NodeReference, Selection};
use crate::chain::{Chain, LsnRange, Version};
use crate::key_ranges::{KeyRange, KeySet};
use crate::manifest::{Manifest, Segment};
use crate::tombstones::{Tombstone, TombstoneSet};
use crate::{Checkpoint, Geometry, VersionKind};

const KEYS: KeyRange = KeyRange {
    first: Key(3),
    last: Key(40),
};

/// Parses `content` as each of the stored structures, and searches what parses.
pub fn parse_structures(content: &[u8]) {
    let mut stored = Vec::new();
    let extent = Extent::compress_content(content, &mut stored);
    search_node(extent, true, &stored);
    search_node(extent, false, &stored);
    if let Ok(tombstones) = extent.deserialize_value(&stored) {
        let set = TombstoneSet::new(tombstones);
        set.visit_overlapping(KEYS, |tombstone| {
            assert!(tombstone.keys.overlaps_range(KEYS))
        });
        set.find_visible_lsns(KEYS.first, LsnRange::ALL);
    }
    // As a compressed frame.
    _ = extent.decompress_content(content);
    let chain = Chain {
        key: KEYS.first,
        first_lsn: Lsn(1),
        kind: VersionKind::Image,
        bytes: content.to_vec().into(),
        stored_block: None,
    };
    let lsns = LsnRange::new(Lsn(2), Lsn(1 << 40));
    if let Ok(Some(chain)) = chain.clip_versions(lsns) {
        assert!(chain.iter_versions().all(|it| lsns.contains_lsn(it.lsn)));
    }
    if let Ok(manifest) = postcard::from_bytes::<Manifest>(content) {
        _ = manifest.check_readable(Lsn(5));
    }
    _ = postcard::from_bytes::<Segment>(content);
}

fn search_node(extent: Extent, is_leaf: bool, stored: &[u8]) {
    let reference = NodeReference {
        first: (Key(0), Lsn::ZERO),
        last_key: Key(u128::MAX),
        extent,
        blocks_offset: 0,
        chain_bytes: 0,
    };
    let Ok(node) = Node::decode(&reference, is_leaf, stored) else {
        return;
    };
    let keys = KeySet::from_iter([KEYS]);
    for selection in [
        Selection::Latest(&keys, Lsn(5)),
        Selection::Between((KEYS.first, Lsn::ZERO), None),
    ] {
        let mut locations = Vec::new();
        match &node {
            Node::Leaf(leaf) => leaf.locate_chains(&selection, &mut locations),
            Node::Inner(children) => {
                selection.visit_spans(children, |it| assert!(it < children.len()))
            }
        }
        for location in locations {
            assert!(location.range.start < location.range.end);
            assert!(location.range.end <= location.block.uncompressed_length);
        }
    }
}

/// Returns a valid instance of each structure.
pub fn build_seeds() -> Vec<Vec<u8>> {
    let geometry = Geometry {
        block_bytes: 40,
        node_entries_max: 6,
        ..Geometry::default()
    };
    let mut encoder = BatchEncoder::new(geometry);
    for index in 0..60u64 {
        let version = Version {
            lsn: Lsn(1 + index),
            kind: [VersionKind::Image, VersionKind::Delta][index as usize % 2],
            value: b"value",
        };
        encoder.push_version(Key((index / 4).into()), version);
    }
    let batch = encoder.finish_batch();
    let leaf = batch.references[0].extent;
    let stored_leaf = &batch.leaves[..leaf.length as usize];
    let tombstones = [Tombstone {
        keys: KEYS,
        lsn: Lsn(4),
    }];
    let (lsn, state) = (Lsn(9), Some("state".into()));
    vec![
        stored_leaf.to_vec(),
        leaf.decompress_content(stored_leaf)
            .expect("a leaf must be valid"),
        encode_value(&batch.references),
        encode_value(&&tombstones[..]),
        b"\x00\x01a\x02\x02bc\x07\x01d".to_vec(),
        encode_value(&Manifest::new(Checkpoint { lsn, state })),
    ]
}

fn encode_value(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("stored types must serialize")
}
