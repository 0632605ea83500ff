//! What WAL omits and a clean stop keeps: exact sequence values, cumulative statistics, file sizes, and
//! the last changes of free-space maps. A start can do without all of it. Earlier releases also saved
//! unlogged relations.

pub mod branch_files;
mod earlier_release;
mod store;
mod verification;

pub use earlier_release::{ConversionSource, StagedUploads, Terms};
pub use store::SavedStore;
pub use verification::verify_saved_state;

use block_cache::{FileName, can_hold_sequence};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use types::{FileId, Fork, Lsn, RelationId};

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedState {
    /// The start of the shutdown checkpoint record.
    pub stop_lsn: Lsn,
    pub unlogged_lsn: Lsn,
    /// Ordinary files, by their path in the data directory.
    pub data_files: Vec<(String, Bytes)>,
    pub object_keys: Vec<String>,
    pub segments: Vec<SavedSegment>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedSegment {
    pub name: FileName,
    pub block_count: u32,
    pub pages: BTreeMap<u32, SavedPage>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SavedPage {
    Inline(Bytes),
    Stored {
        object_index: u32,
        page_index: u32,
        checksum: u32,
    },
}

impl SavedState {
    /// Removes the pages of logged main forks that are not sequences. Earlier releases saved
    /// some index pages as sequences, and not always their last version.
    pub fn remove_index_pages(&mut self, is_unlogged: impl Fn(RelationId) -> bool) {
        for SavedSegment { name, pages, .. } in &mut self.segments {
            if matches!(name.file, FileId::Relation(relation, Fork::Main) if !is_unlogged(relation))
            {
                pages.retain(|block, _| can_hold_sequence(*name, *block));
            }
        }
    }

    pub fn retain_relations(&mut self, is_retained: impl Fn(RelationId) -> bool) {
        self.segments.retain(
            |segment| matches!(segment.name.file, FileId::Relation(relation, _) if is_retained(relation)),
        );
    }

    pub fn iter_file_sizes(&self) -> impl Iterator<Item = (FileName, u32)> {
        self.segments
            .iter()
            .map(|segment| (segment.name, segment.block_count))
    }
}
