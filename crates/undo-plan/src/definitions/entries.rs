//! Catalog rows in a form that can be compared between two states of a database.

use serde::Deserialize;
use std::collections::BTreeMap;

pub const PG_CLASS_OID: u32 = 1259;

/// Identifies an object as `pg_depend` does. After `pg_upgrade`, objects of different catalogs share OIDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Deserialize)]
pub struct Address {
    pub oid: u32,
    /// The OID of the object's catalog.
    pub class: u32,
    /// A column's `attnum`, or 0.
    pub sub: i32,
}

#[derive(Clone, PartialEq, Eq, Hash, PartialOrd, Ord, Deserialize)]
pub struct EntryId {
    #[serde(flatten)]
    pub address: Address,
    pub catalog: String,
    /// Distinguishes an object's rows in one catalog.
    key: String,
}

#[derive(Clone, Deserialize)]
pub struct Entry {
    #[serde(flatten)]
    pub id: EntryId,
    /// The table or view that the object is, or belongs to.
    pub table_oid: Option<u32>,
    pub fields: BTreeMap<String, serde_json::Value>,
    /// The object's type and name, such as `column id of table public.users`.
    pub description: String,
    /// Has no OID, so it is equal for an object and its exact recreation.
    pub definition: String,
}

pub type Entries = BTreeMap<EntryId, Entry>;

impl Address {
    pub fn from_relation(oid: u32) -> Self {
        Self {
            oid,
            class: PG_CLASS_OID,
            sub: 0,
        }
    }

    /// Returns the OID of a relation, or of a column's relation.
    pub fn get_relation_oid(self) -> Option<u32> {
        (self.class == PG_CLASS_OID).then_some(self.oid)
    }

    /// Returns a column's table, and any other object itself.
    pub fn get_whole_object(self) -> Self {
        Self { sub: 0, ..self }
    }
}
