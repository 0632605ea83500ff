//! Decides whether the source's schema has changed between two moments.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use serde::Deserialize;

use super::archive::Archive;
use super::programs::run_psql;

pub const READ_CATALOG_VERSIONS: &str = concat!(
    "SET search_path = ''; SET statement_timeout = 0; SET work_mem = '64MB';\n",
    "SELECT count(set_config(name, 'off', false)) FROM pg_settings WHERE name = 'jit' \\gset\n",
    include_str!("catalog_versions.sql")
);

#[derive(Deserialize)]
struct RelationVersion {
    /// The `xmin` of its row in `pg_class`.
    version: String,
    file_number: u32,
    definition_digest: String,
}

/// Covers no temporary object.
#[derive(Deserialize)]
pub struct CatalogVersions {
    /// A digest of the `xmin` of every row, by the name of each catalog but `pg_class` and `pg_sequence`.
    catalog_digests: BTreeMap<String, String>,
    relations: BTreeMap<u32, RelationVersion>,
    /// By description: each object that no lock on a table protects, with its version and whether a `COPY` uses its current definition.
    unlocked_versions: BTreeMap<String, (String, bool)>,
}

impl CatalogVersions {
    pub async fn read_from(url: &str) -> anyhow::Result<Self> {
        Ok(serde_json::from_slice(
            &run_psql(url, READ_CATALOG_VERSIONS, &[]).await?,
        )?)
    }

    pub fn get_file_number(&self, relation_id: u32) -> Option<u32> {
        Some(self.relations.get(&relation_id)?.file_number)
    }

    /// Accepts a relation that has only got a new file, as by `TRUNCATE`, `REFRESH` or `RESTART`.
    pub fn check_same_schema(&self, later: &Self) -> anyhow::Result<()> {
        for (name, digest) in &self.catalog_digests {
            ensure!(
                later.catalog_digests.get(name) == Some(digest),
                "the catalog {name} has changed"
            );
        }
        for id in self.relations.keys().chain(later.relations.keys()) {
            let versions = self.relations.get(id).zip(later.relations.get(id));
            ensure!(
                versions.is_some_and(|(old, new)| old.definition_digest == new.definition_digest
                    && (old.version == new.version || old.file_number != new.file_number)),
                "the relation with OID {id} has changed"
            );
        }
        Ok(())
    }

    /// Fails if `archive` has a relation that was created before its dump, and dropped since.
    pub fn check_dumped_relations(&self, archive: &Archive) -> anyhow::Result<()> {
        let mut relations = archive.entries.iter().filter(|it| it.is_user_relation());
        match relations.find(|it| !self.relations.contains_key(&it.object_id)) {
            Some(entry) => bail!("{} was dropped", entry.format_name()),
            None => Ok(()),
        }
    }

    /// `self` is from the snapshot, and `later` from after its last `COPY`.
    pub fn check_unlocked_objects(&self, later: &Self) -> anyhow::Result<()> {
        for (name, (version, is_used)) in &self.unlocked_versions {
            ensure!(
                !is_used
                    || later
                        .unlocked_versions
                        .get(name)
                        .is_some_and(|it| it.0 == *version),
                "the {name} was altered in the source while its rows were read, so the copy may have wrong values; repeat the import"
            );
        }
        Ok(())
    }
}
