//! The names that objects have in one session, and the commands that use those names.

use crate::definitions::entries::query_addresses;
use pg_session::Session;
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use undo_plan::Result;
use undo_plan::definitions::entries::Address;

const PG_NAMESPACE_OID: u32 = 2615;

#[derive(Clone, PartialEq, Eq, Deserialize)]
pub struct Name {
    pub name: String,
    /// The OID of the schema.
    pub namespace: Option<u32>,
}

pub type Names = BTreeMap<Address, Name>;

#[derive(Deserialize)]
pub struct Object {
    #[serde(flatten)]
    pub address: Address,
    #[serde(flatten)]
    pub name: Name,
    /// Lacks `TO name`.
    pub rename_command: Option<String>,
    /// Lacks `SET SCHEMA name`.
    pub move_command: Option<String>,
    pub drop_command: Option<String>,
    pub detach_command: Option<String>,
    pub lock_command: Option<String>,
    /// Present if the object holds data.
    pub digest_query: Option<String>,
}

impl Name {
    pub fn get_schema_address(&self) -> Option<Address> {
        self.namespace.map(|oid| Address {
            oid,
            class: PG_NAMESPACE_OID,
            sub: 0,
        })
    }
}

impl Object {
    pub async fn compute_digest(&self, session: &Session) -> Result<Option<String>> {
        match &self.digest_query {
            Some(query) => Ok(session.query_values(query, &[]).await?.pop()),
            None => Ok(None),
        }
    }
}

/// Omits the objects that do not exist.
pub async fn list_objects(session: &Session, addresses: &[Address]) -> Result<Vec<Object>> {
    query_addresses(session, include_str!("objects.sql"), addresses, &[]).await
}

pub async fn find_object(session: &Session, address: Address) -> Result<Option<Object>> {
    Ok(list_objects(session, &[address]).await?.pop())
}

/// Also returns the names of the objects' tables and schemas.
pub(crate) async fn list_names(session: &Session, addresses: &[Address]) -> Result<Names> {
    let whole_objects = addresses.iter().map(|address| address.get_whole_object());
    let mut pending: BTreeSet<Address> = whole_objects.chain(addresses.iter().copied()).collect();
    let mut names = Names::new();
    while !pending.is_empty() {
        let addresses = Vec::from_iter(std::mem::take(&mut pending));
        for object in list_objects(session, &addresses).await? {
            pending.extend(object.name.get_schema_address());
            names.insert(object.address, object.name);
        }
    }
    Ok(names)
}
