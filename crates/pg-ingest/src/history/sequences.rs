//! The sequences that existed in a range of the log, and the values that they reached.

use super::catalog_rows::{Catalog, CatalogRow};
use crate::databases::{Databases, GLOBAL_DATABASE};
use crate::{BranchReader, Result, heap, key};
use std::collections::{BTreeMap, HashMap};
use types::sequences::{SequenceCatalog, SequenceExtrema, SequenceVersion};
use types::{FileId, Fork, Key, Lsn, MajorVersion, RelationId};

const PAGES_PER_READ: usize = 1024;

impl BranchReader {
    /// Returns the rows that this shard's pages of `pg_class` and `pg_database` held at any position
    /// from the record boundary `after` through `lsn`.
    pub async fn list_past_sequences(&self, after: Lsn, lsn: Lsn) -> Result<SequenceCatalog> {
        let (mut catalog, mut ranges) = (SequenceCatalog::default(), Vec::new());
        for (last_lsn, relations) in self.list_catalog_files(after, lsn).await? {
            let block_counts: HashMap<_, _> =
                self.read_directory(last_lsn).await?.into_iter().collect();
            let mut keys = Vec::new();
            for relation in relations {
                let file = FileId::Relation(relation, Fork::Main);
                ranges.push(key::build_page_range(file, 0..u32::MAX));
                let blocks = 0..block_counts
                    .get(&(relation, Fork::Main))
                    .copied()
                    .unwrap_or(0);
                keys.extend(blocks.map(|block| key::build_page_key(file, block)));
            }
            keys.retain(|key| key::is_owned(*key, self.shard));
            // A page that the range has not changed has no version in it.
            self.visit_pages(&keys, last_lsn, |key, page| {
                add_rows(&mut catalog, self.template.version, key, page)
            })
            .await?;
        }
        let mut visit =
            |key, _, page: &[u8]| add_rows(&mut catalog, self.template.version, key, page);
        self.layers
            .visit_past_values(&ranges, after, lsn, &mut visit)
            .await?;
        Ok(catalog)
    }

    /// Returns the extrema of each of `files` from `after` through `lsn`. This shard must own block 0
    /// of each.
    pub async fn read_sequence_extrema(
        &self,
        files: &[RelationId],
        after: Lsn,
        lsn: Lsn,
    ) -> Result<Vec<SequenceExtrema>> {
        let build_key =
            |file: &RelationId| key::build_page_key(FileId::Relation(*file, Fork::Main), 0);
        let keys = Vec::from_iter(files.iter().map(build_key));
        let ranges = Vec::from_iter(keys.iter().map(|key| *key..=*key));
        let mut extrema = HashMap::<Key, SequenceExtrema>::new();
        let mut add_page = |key, page: &[u8]| {
            extrema
                .entry(key)
                .or_default()
                .add_state(read_issued_value(page))
        };
        self.visit_pages(&keys, after, &mut add_page).await?;
        let mut visit = |key, _, page: &[u8]| add_page(key, page);
        self.layers
            .visit_past_values(&ranges, after, lsn, &mut visit)
            .await?;
        Ok(keys.iter().map(|key| extrema[key]).collect())
    }

    async fn visit_pages(
        &self,
        keys: &[Key],
        lsn: Lsn,
        mut visit: impl FnMut(Key, &[u8]),
    ) -> Result<()> {
        for keys in keys.chunks(PAGES_PER_READ) {
            let pages = self.read_values(keys, lsn).await?;
            keys.iter()
                .zip(pages)
                .for_each(|(key, page)| visit(*key, &page));
        }
        Ok(())
    }

    /// Returns the files of `pg_database` and of each database's `pg_class`, grouped by the
    /// last position of the range at which they exist.
    async fn list_catalog_files(
        &self,
        after: Lsn,
        lsn: Lsn,
    ) -> Result<BTreeMap<Lsn, Vec<RelationId>>> {
        let mut values = vec![self.read_value(key::DATABASES, after).await?.to_vec()];
        let mut last_lsns = Vec::new();
        let mut visit = |_, change_lsn: Lsn, value: &[u8]| {
            last_lsns.push(Lsn(change_lsn.0 - 1));
            values.push(value.to_vec());
        };
        self.layers
            .visit_past_values(&[key::DATABASES..=key::DATABASES], after, lsn, &mut visit)
            .await?;
        last_lsns.push(lsn);
        let mut files = BTreeMap::new();
        for (value, last_lsn) in values.iter().zip(last_lsns) {
            for (database, map) in Databases::decode(value)?.iter_committed() {
                let catalog = match database {
                    GLOBAL_DATABASE => Catalog::Database,
                    _ => Catalog::Class,
                };
                if let Some(file_number) = map.find_file_number(catalog.get_oid()) {
                    files.insert(
                        RelationId {
                            database,
                            file_number,
                        },
                        last_lsn,
                    );
                }
            }
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (file, last_lsn) in files {
            groups.entry(last_lsn).or_default().push(file);
        }
        Ok(groups)
    }
}

fn iter_rows(page: &[u8]) -> impl Iterator<Item = &[u8]> {
    let item_numbers = 1..=heap::count_items(page);
    item_numbers.filter_map(|number| heap::get_tuple_data(heap::find_tuple(page, number)?))
}

fn add_rows(catalog: &mut SequenceCatalog, version: MajorVersion, key: Key, page: &[u8]) {
    let Some((FileId::Relation(RelationId { database, .. }, _), _)) = key::decode_page_key(key)
    else {
        return;
    };
    for row in iter_rows(page).map(|data| CatalogRow::new(version, data)) {
        if database == GLOBAL_DATABASE {
            catalog.databases.insert((row.get_oid(), row.get_name()));
        } else if row.get_relation_type() == Some("sequence") && !row.is_temporary() {
            catalog.sequences.insert(SequenceVersion {
                file: RelationId {
                    database,
                    file_number: row.get_file_number(),
                },
                oid: row.get_oid(),
                schema_oid: row.get_namespace(),
                name: row.get_name(),
            });
        }
    }
}

/// Returns `last_value` if `is_called`. The 8 bytes of `log_cnt` lie between the two columns.
fn read_issued_value(page: &[u8]) -> Option<i64> {
    let (last_value, rest) = iter_rows(page).next()?.split_first_chunk()?;
    (*rest.get(size_of::<i64>())? != 0).then(|| i64::from_le_bytes(*last_value))
}
