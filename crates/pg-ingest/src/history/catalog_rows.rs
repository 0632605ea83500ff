//! The fixed-width columns of the system catalogs that the history reads.

use super::encodings::{decode_text, find_encoding};
use encoding_rs::{Encoding, UTF_8};
use pg_abi::{MajorVersion, with_version};
use serde::{Deserialize, Serialize};
use std::mem::offset_of;
use types::RelationId;

/// Objects below this OID, and files below this number, come from `initdb`.
pub(super) const FIRST_USER_OID: u32 = pg_abi::FirstNormalObjectId;

/// `pg_largeobject_metadata`, with one row per object. `initdb` gives its file the same number.
pub(super) const LARGE_OBJECTS_OID: u32 = pg_abi::LargeObjectMetadataRelationId;

/// A row type and its array type.
pub(super) const TYPES_PER_RELATION: usize = 2;

const NAME_BYTES: usize = pg_abi::NAMEDATALEN as usize;

/// Returns false for the files of the catalogs whose rows are no user data.
#[inline]
pub(super) fn is_counted_file(file: RelationId) -> bool {
    matches!(file.file_number, LARGE_OBJECTS_OID | FIRST_USER_OID..)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Catalog {
    Class,
    Attribute,
    Procedure,
    Database,
    Namespace,
    Index,
    DatabaseSetting,
    Inheritance,
    Constraint,
    Trigger,
    Policy,
    Rule,
    Type,
}

impl Catalog {
    /// The catalogs whose changes are recorded. A relation map names their files.
    pub const TRACKED: [Self; 5] = [
        Self::Class,
        Self::Attribute,
        Self::Procedure,
        Self::Database,
        Self::DatabaseSetting,
    ];

    /// The catalogs whose rows are further parts of a table's or a view's definition.
    pub const DEFINITIONS: [Self; 4] = [Self::Constraint, Self::Trigger, Self::Policy, Self::Rule];

    pub fn get_oid(self) -> u32 {
        match self {
            Self::Class => pg_abi::RelationRelationId,
            Self::Attribute => pg_abi::AttributeRelationId,
            Self::Procedure => pg_abi::ProcedureRelationId,
            Self::Database => pg_abi::DatabaseRelationId,
            Self::Namespace => pg_abi::NamespaceRelationId,
            Self::Index => pg_abi::IndexRelationId,
            Self::DatabaseSetting => pg_abi::DbRoleSettingRelationId,
            Self::Inheritance => pg_abi::InheritsRelationId,
            Self::Constraint => pg_abi::ConstraintRelationId,
            Self::Trigger => pg_abi::TriggerRelationId,
            Self::Policy => pg_abi::PolicyRelationId,
            Self::Rule => pg_abi::RewriteRelationId,
            Self::Type => pg_abi::TypeRelationId,
        }
    }
}

/// The offset of a column in the major version of `$row`.
macro_rules! locate_column {
    ($row:ident, $catalog:ident, $column:ident) => {
        with_version!($row.version, abi => offset_of!(abi::$catalog, $column))
    };
}

/// A row's column values. A column past the end of the row reads as zeros.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct CatalogRow {
    version: MajorVersion,
    data: Vec<u8>,
}

impl CatalogRow {
    pub fn new(version: MajorVersion, data: &[u8]) -> Self {
        let data = data.to_vec();
        Self { version, data }
    }

    fn read_array<const LENGTH: usize>(&self, offset: usize) -> [u8; LENGTH] {
        let bytes = self.data.get(offset..).and_then(<[u8]>::first_chunk);
        bytes.copied().unwrap_or([0; LENGTH])
    }

    fn read_u32(&self, offset: usize) -> u32 {
        u32::from_le_bytes(self.read_array(offset))
    }

    /// `oid`, `attrelid`, `indexrelid`, `inhrelid` or `setdatabase`.
    pub fn get_oid(&self) -> u32 {
        self.read_u32(locate_column!(self, FormData_pg_class, oid))
    }

    /// The second column, in a catalog of named objects.
    pub fn get_name(&self) -> String {
        self.decode_name(UTF_8)
    }

    pub fn decode_name(&self, encoding: &'static Encoding) -> String {
        let bytes = self.read_array::<NAME_BYTES>(locate_column!(self, FormData_pg_class, relname));
        let length = bytes
            .iter()
            .position(|byte| *byte == 0)
            .unwrap_or(NAME_BYTES);
        decode_text(&bytes[..length], encoding)
    }

    /// For a row of `pg_database`.
    pub fn get_encoding(&self) -> &'static Encoding {
        find_encoding(self.read_u32(locate_column!(self, FormData_pg_database, encoding)))
    }

    /// `relnamespace` or `pronamespace`.
    pub fn get_namespace(&self) -> u32 {
        self.read_u32(locate_column!(self, FormData_pg_class, relnamespace))
    }

    /// `indrelid` or `inhparent`.
    pub fn get_parent_oid(&self) -> u32 {
        self.read_u32(locate_column!(self, FormData_pg_index, indrelid))
    }

    /// `indisvalid`.
    pub fn get_file_number(&self) -> u32 {
        self.read_u32(locate_column!(self, FormData_pg_class, relfilenode))
    }

    /// `reltoastrelid`, which is 0 without a TOAST table.
    pub fn get_toast_oid(&self) -> u32 {
        self.read_u32(locate_column!(self, FormData_pg_class, reltoastrelid))
    }

    /// Returns the OID of the table whose TOAST table this is.
    pub fn get_toast_owner(&self) -> Option<u32> {
        self.get_name().strip_prefix("pg_toast_")?.parse().ok()
    }

    /// `reltuples`, which is negative before the first VACUUM or ANALYZE.
    pub fn get_estimated_row_count(&self) -> Option<u64> {
        let estimate =
            f32::from_le_bytes(self.read_array(locate_column!(self, FormData_pg_class, reltuples)));
        (estimate > 0.0).then_some(estimate as u64)
    }

    pub fn is_temporary(&self) -> bool {
        self.read_array(locate_column!(self, FormData_pg_class, relpersistence)) == *b"t"
    }

    pub fn is_unlogged(&self) -> bool {
        self.read_array(locate_column!(self, FormData_pg_class, relpersistence)) == *b"u"
    }

    /// From `relkind`. Returns `None` for TOAST tables and composite types.
    pub fn get_relation_type(&self) -> Option<&'static str> {
        match self.read_array(locate_column!(self, FormData_pg_class, relkind)) {
            [b'r' | b'p' | b'f'] => Some("table"),
            [b'i' | b'I'] => Some("index"),
            [b'v' | b'm'] => Some("view"),
            [b'S'] => Some("sequence"),
            _ => None,
        }
    }

    /// `reltype` is set. Its array type is created, renamed and dropped with it.
    pub fn has_row_type(&self) -> bool {
        self.read_u32(locate_column!(self, FormData_pg_class, reltype)) != 0
    }

    /// From `relkind`.
    pub fn is_composite_type(&self) -> bool {
        self.read_array(locate_column!(self, FormData_pg_class, relkind)) == *b"c"
    }

    /// Returns whether this row of `pg_type` is a row type or an array type.
    pub fn is_implicit_type(&self) -> bool {
        let [kind] = self.read_array(locate_column!(self, FormData_pg_type, typtype));
        let [category] = self.read_array(locate_column!(self, FormData_pg_type, typcategory));
        matches!((kind, category), (b'c', _) | (b'b', b'A'))
    }

    /// Returns the name, the schema and the owner in this row of `pg_type`.
    pub fn get_type_identity(&self) -> (String, u32, u32) {
        (
            self.get_name(),
            self.read_u32(locate_column!(self, FormData_pg_type, typnamespace)),
            self.read_u32(locate_column!(self, FormData_pg_type, typowner)),
        )
    }

    /// `relispartition`.
    pub fn is_partition(&self) -> bool {
        self.read_array(locate_column!(self, FormData_pg_class, relispartition)) != [0]
    }

    /// `relrewrite`: the relation that this one is about to replace.
    pub fn get_rewritten_relation(&self) -> Option<u32> {
        Some(self.read_u32(locate_column!(self, FormData_pg_class, relrewrite)))
            .filter(|oid| *oid != 0)
    }

    /// `relowner`, the five flags from `relrowsecurity` through `relispartition`, and the columns of
    /// variable length: privileges, options and the partition bound.
    pub fn get_relation_settings(&self) -> (u32, [u8; 5], Option<&[u8]>) {
        let fixed_bytes = locate_column!(self, FormData_pg_class, relminmxid) + size_of::<u32>();
        (
            self.read_u32(locate_column!(self, FormData_pg_class, relowner)),
            self.read_array(locate_column!(self, FormData_pg_class, relrowsecurity)),
            self.data.get(fixed_bytes..),
        )
    }

    /// Returns the relation that this row of `catalog` belongs to, and whether PostgreSQL derived
    /// the row from a constraint, which can be another table's.
    pub fn get_defined_relation(&self, catalog: Catalog) -> Option<(u32, bool)> {
        let (offset, is_derived) = match catalog {
            Catalog::Constraint => (
                locate_column!(self, FormData_pg_constraint, conrelid),
                self.read_u32(locate_column!(self, FormData_pg_constraint, conparentid)) != 0,
            ),
            Catalog::Trigger => (
                locate_column!(self, FormData_pg_trigger, tgrelid),
                self.read_array(locate_column!(self, FormData_pg_trigger, tgisinternal)) != [0],
            ),
            Catalog::Policy => (locate_column!(self, FormData_pg_policy, polrelid), false),
            Catalog::Rule => (locate_column!(self, FormData_pg_rewrite, ev_class), false),
            _ => return None,
        };
        Some((self.read_u32(offset), is_derived))
    }

    pub fn get_column_number(&self) -> i16 {
        i16::from_le_bytes(self.read_array(locate_column!(self, FormData_pg_attribute, attnum)))
    }

    /// `atttypid`, `atttypmod`, `attnotnull`, `atthasdef`, `attidentity` and `attgenerated`.
    pub fn get_column_definition(&self) -> (u32, u32, [u8; 2], [u8; 2]) {
        (
            self.read_u32(locate_column!(self, FormData_pg_attribute, atttypid)),
            self.read_u32(locate_column!(self, FormData_pg_attribute, atttypmod)),
            self.read_array(locate_column!(self, FormData_pg_attribute, attnotnull)),
            self.read_array(locate_column!(self, FormData_pg_attribute, attidentity)),
        )
    }

    pub fn is_dropped_column(&self) -> bool {
        self.read_array(locate_column!(self, FormData_pg_attribute, attisdropped)) != [0]
    }
}
