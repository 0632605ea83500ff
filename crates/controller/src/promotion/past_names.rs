//! The names that the columns and schemas of a replaced branch's sequences have had.

use rpc::lineage::{ListPastNames, ListPastSequences};
use std::collections::{BTreeMap, BTreeSet};
use types::sequences::{NameCatalog, NameVersion, SequenceCatalog, SequenceVersion};

/// Each catalog's rows determine the objects to read in the following ones.
pub const CATALOGS: [NameCatalog; 4] = [
    NameCatalog::Dependency,
    NameCatalog::Class,
    NameCatalog::Attribute,
    NameCatalog::Namespace,
];

/// A sequence's name, or that of its column. No part is quoted.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct PastName {
    /// `None` matches every schema. A page node of the previous release reports no names of schemas.
    pub schema: Option<String>,
    pub relation: String,
    pub column: Option<String>,
}

/// By catalog, database and OID.
#[derive(Default)]
pub struct PastNames(BTreeMap<(NameCatalog, u32, u32), BTreeSet<NameVersion>>);

impl PastNames {
    /// The catalogs that precede `catalog` must have been added.
    pub fn build_request(
        &self,
        catalog: NameCatalog,
        sequences: &SequenceCatalog,
        range: ListPastSequences,
    ) -> ListPastNames {
        let mut objects = BTreeSet::new();
        for sequence in &sequences.sequences {
            let database = sequence.file.database;
            let iter_parents = |catalog, oid| {
                self.iter_versions(catalog, database, oid)
                    .map(|it| it.parent_oid)
            };
            let tables = iter_parents(NameCatalog::Dependency, sequence.oid);
            let oids = match catalog {
                NameCatalog::Dependency => vec![sequence.oid],
                NameCatalog::Class | NameCatalog::Attribute => tables.collect(),
                NameCatalog::Namespace => {
                    let schemas = tables.flat_map(|oid| iter_parents(NameCatalog::Class, oid));
                    schemas.chain([sequence.schema_oid]).collect()
                }
            };
            objects.extend(oids.into_iter().map(|oid| (database, oid)));
        }
        ListPastNames {
            range,
            catalog,
            catalog_files: sequences.catalog_files.clone(),
            objects,
        }
    }

    pub fn add_version(&mut self, catalog: NameCatalog, version: NameVersion) {
        let key = (catalog, version.database, version.oid);
        self.0.entry(key).or_default().insert(version);
    }

    /// Combines each past name of one part with each of the others.
    pub fn list_names(&self, sequence: &SequenceVersion) -> Vec<PastName> {
        let iter_versions = |catalog, oid| self.iter_versions(catalog, sequence.file.database, oid);
        let mut unqualified = vec![(sequence.schema_oid, &sequence.name, None)];
        for owner in iter_versions(NameCatalog::Dependency, sequence.oid) {
            let columns = iter_versions(NameCatalog::Attribute, owner.parent_oid);
            for column in columns.filter(|it| it.column_number == owner.column_number) {
                let tables = iter_versions(NameCatalog::Class, owner.parent_oid);
                unqualified.extend(tables.map(|it| (it.parent_oid, &it.name, Some(&column.name))));
            }
        }
        let mut names = Vec::new();
        for (schema_oid, relation, column) in unqualified {
            let schemas = iter_versions(NameCatalog::Namespace, schema_oid);
            let mut schemas = Vec::from_iter(schemas.map(|it| Some(it.name.clone())));
            if schemas.is_empty() {
                schemas.push(None);
            }
            names.extend(schemas.into_iter().map(|schema| PastName {
                schema,
                relation: relation.clone(),
                column: column.cloned(),
            }));
        }
        names
    }

    fn iter_versions(
        &self,
        catalog: NameCatalog,
        database: u32,
        oid: u32,
    ) -> impl Iterator<Item = &NameVersion> {
        self.0.get(&(catalog, database, oid)).into_iter().flatten()
    }
}
