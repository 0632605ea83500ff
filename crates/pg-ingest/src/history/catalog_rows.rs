//! The fixed-width columns of the system catalogs that the history reads, in PostgreSQL 15.

use serde::{Deserialize, Serialize};

/// Objects below this OID, and files below this number, come from `initdb`.
pub(super) const FIRST_USER_OID: u32 = 16_384;

const NAME_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Catalog {
    Class,
    Attribute,
    Procedure,
    Database,
    Namespace,
    Index,
}

impl Catalog {
    /// The catalogs whose changes are recorded. A relation map names their files.
    pub const TRACKED: [Self; 4] = [
        Self::Class,
        Self::Attribute,
        Self::Procedure,
        Self::Database,
    ];

    pub fn get_oid(self) -> u32 {
        match self {
            Self::Class => 1259,
            Self::Attribute => 1249,
            Self::Procedure => 1255,
            Self::Database => 1262,
            Self::Namespace => 2615,
            Self::Index => 2610,
        }
    }
}

/// A row's column values. A column past the end of the row reads as zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct CatalogRow(pub Vec<u8>);

impl CatalogRow {
    fn read_array<const LENGTH: usize>(&self, offset: usize) -> [u8; LENGTH] {
        let bytes = self.0.get(offset..).and_then(<[u8]>::first_chunk);
        bytes.copied().unwrap_or([0; LENGTH])
    }

    fn read_u32(&self, offset: usize) -> u32 {
        u32::from_le_bytes(self.read_array(offset))
    }

    /// `oid`, `attrelid` or `indexrelid`.
    pub fn get_oid(&self) -> u32 {
        self.read_u32(0)
    }

    /// The second column of every catalog but `pg_index`.
    pub fn get_name(&self) -> String {
        let bytes = self.read_array::<NAME_BYTES>(4);
        let length = bytes
            .iter()
            .position(|byte| *byte == 0)
            .unwrap_or(NAME_BYTES);
        String::from_utf8_lossy(&bytes[..length]).into_owned()
    }

    /// `relnamespace` or `pronamespace`.
    pub fn get_namespace(&self) -> u32 {
        self.read_u32(68)
    }

    /// `indrelid`.
    pub fn get_indexed_table(&self) -> u32 {
        self.read_u32(4)
    }

    /// `relfilenode`.
    pub fn get_file_number(&self) -> u32 {
        self.read_u32(88)
    }

    /// `reltuples`, which is negative before the first VACUUM or ANALYZE.
    pub fn get_estimated_row_count(&self) -> Option<u64> {
        let estimate = f32::from_le_bytes(self.read_array(100));
        (estimate > 0.0).then_some(estimate as u64)
    }

    /// From `relpersistence`.
    pub fn is_temporary(&self) -> bool {
        self.read_array(114) == *b"t"
    }

    /// From `relkind`. Returns `None` for TOAST tables and composite types.
    pub fn get_relation_type(&self) -> Option<&'static str> {
        match self.read_array(115) {
            [b'r' | b'p' | b'f'] => Some("table"),
            [b'i' | b'I'] => Some("index"),
            [b'v' | b'm'] => Some("view"),
            [b'S'] => Some("sequence"),
            _ => None,
        }
    }

    /// `relrewrite`: the relation that this one is about to replace.
    pub fn get_rewritten_relation(&self) -> Option<u32> {
        Some(self.read_u32(128)).filter(|oid| *oid != 0)
    }

    /// `attnum`.
    pub fn get_column_number(&self) -> i16 {
        i16::from_le_bytes(self.read_array(78))
    }

    /// `atttypid`, `atttypmod`, `attnotnull`, `atthasdef`, `attidentity` and `attgenerated`.
    pub fn get_column_definition(&self) -> (u32, u32, [u8; 2], [u8; 2]) {
        (
            self.read_u32(68),
            self.read_u32(88),
            self.read_array(96),
            self.read_array(99),
        )
    }

    /// `attisdropped`.
    pub fn is_dropped_column(&self) -> bool {
        self.read_array(101) != [0]
    }
}
