//! The role of a page in its database, from its file and its content.

use crate::{
    FileName, Page,
    page::{BTREE_CYCLE_ID_MAX, get_special_bytes, read_u16, read_u32},
};
use types::{FileId, Fork, PAGE_BYTES};

/// `BTPageOpaqueData` ends a B-tree page: two siblings, the level, the flags and the vacuum cycle ID.
const BTREE_SPECIAL_BYTES: usize = 16;
const BTREE_LEVEL_OFFSET: usize = PAGE_BYTES - 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageKind {
    Heap,
    /// Any page of an index other than a `BtreeInner`.
    IndexLeaf,
    BtreeInner,
    VisibilityMap,
    FreeSpaceMap,
    Catalog,
    Slru,
}

impl PageKind {
    /// The values of a metric's label, in the order of the variants.
    pub const LABELS: [&str; 7] = [
        "heap",
        "index_leaf",
        "btree_inner",
        "visibility_map",
        "free_space_map",
        "catalog",
        "slru",
    ];

    pub fn classify_page(name: FileName, page: &Page) -> Self {
        match name.file {
            FileId::Relation(_, Fork::VisibilityMap) => Self::VisibilityMap,
            FileId::Relation(_, Fork::FreeSpaceMap) => Self::FreeSpaceMap,
            FileId::Relation(relation, _) if relation.file_number < pg_abi::FirstNormalObjectId => {
                Self::Catalog
            }
            FileId::Relation(..) if is_btree_inner_page(page) => Self::BtreeInner,
            // A new page has no special offset.
            FileId::Relation(..) if get_special_bytes(page).is_multiple_of(PAGE_BYTES) => {
                Self::Heap
            }
            FileId::Relation(..) => Self::IndexLeaf,
            _ => Self::Slru,
        }
    }
}

pub(crate) fn is_btree_inner_page(page: &Page) -> bool {
    get_special_bytes(page) == BTREE_SPECIAL_BYTES
        && read_u16(page, PAGE_BYTES - 2) <= BTREE_CYCLE_ID_MAX
        && read_u32(page, BTREE_LEVEL_OFFSET) > 0
}
