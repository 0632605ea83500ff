//! The sequences that existed in a range of the log, and the values that they reached.

use super::catalog_rows::{Catalog, CatalogRow};
use crate::databases::{Databases, GLOBAL_DATABASE, RelationMap};
use crate::{BranchReader, Result, heap, key};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use types::sequences::{
    NameCatalog, NameVersion, SequenceCatalog, SequenceExtrema, SequenceVersion,
};
use types::{FileId, Fork, Key, Lsn, MajorVersion, RelationId};

const PAGES_PER_READ: usize = 1024;
const PG_DEPEND_OID: u32 = 2608;

impl BranchReader {
    /// Returns the rows that this shard's pages of `pg_class` and `pg_database` held at any position
    /// from the record boundary `after` through `lsn`.
    pub async fn list_past_sequences(&self, after: Lsn, lsn: Lsn) -> Result<SequenceCatalog> {
        let mut catalog = SequenceCatalog::default();
        let list_files = |database, map: &RelationMap| {
            let catalog = match database {
                GLOBAL_DATABASE => Catalog::Database,
                _ => Catalog::Class,
            };
            Vec::from_iter(map.find_file_number(catalog.get_oid()))
        };
        let visit = |database, data: &[u8]| {
            add_row(
                &mut catalog,
                database,
                &CatalogRow::new(self.template.version, data),
            )
        };
        self.visit_past_rows(after, lsn, list_files, visit).await?;
        Ok(catalog)
    }

    /// Like [`Self::list_past_sequences`] for the rows of `objects`, which are a database and an OID.
    pub async fn list_past_names(
        &self,
        catalog: NameCatalog,
        catalog_files: &BTreeSet<(NameCatalog, RelationId)>,
        objects: &BTreeSet<(u32, u32)>,
        after: Lsn,
        lsn: Lsn,
    ) -> Result<BTreeSet<NameVersion>> {
        let list_files = |database, map: &RelationMap| {
            if objects
                .range((database, 0)..=(database, u32::MAX))
                .next()
                .is_none()
            {
                return Vec::new();
            }
            let files = catalog_files
                .iter()
                .filter(|it| (it.0, it.1.database) == (catalog, database));
            files
                .map(|it| it.1.file_number)
                .chain(map.find_file_number(get_catalog_oid(catalog)))
                .collect()
        };
        let mut versions = BTreeSet::new();
        let visit = |database, data: &[u8]| {
            let version = decode_name(self.template.version, catalog, database, data);
            versions.extend(version.filter(|it| objects.contains(&(database, it.oid))));
        };
        self.visit_past_rows(after, lsn, list_files, visit).await?;
        Ok(versions)
    }

    /// Calls `visit_row` with the database and the data of each row version in the range. `list_files`
    /// returns the numbers of a database's files to read.
    async fn visit_past_rows(
        &self,
        after: Lsn,
        lsn: Lsn,
        list_files: impl Fn(u32, &RelationMap) -> Vec<u32>,
        mut visit_row: impl FnMut(u32, &[u8]) + Send,
    ) -> Result<()> {
        let mut visit_page = |key, page: &[u8]| {
            if let Some((FileId::Relation(relation, _), _)) = key::decode_page_key(key) {
                iter_rows(page).for_each(|data| visit_row(relation.database, data));
            }
        };
        let mut ranges = Vec::new();
        for (last_lsn, relations) in self.list_catalog_files(after, lsn, list_files).await? {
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
            self.visit_pages(&keys, last_lsn, &mut visit_page).await?;
        }
        let mut visit = |key, _, page: &[u8]| visit_page(key, page);
        self.layers
            .visit_past_values(&ranges, after, lsn, &mut visit)
            .await?;
        Ok(())
    }

    /// Returns the end of the last commit from `after` through `lsn` before which no record had `full_xid` or a
    /// later transaction ID, or else `after`. The record of a `setval` in a savepoint has no transaction ID.
    pub async fn find_transaction_start(&self, full_xid: u64, after: Lsn, lsn: Lsn) -> Result<Lsn> {
        let (mut start_lsn, mut low, mut high) = (after, after.0, lsn.0 + 1);
        while low + 1 < high {
            let middle = low.midpoint(high);
            let cursor = self.read_cursor(Lsn(middle)).await?;
            if cursor.counters.next_full_xid <= full_xid {
                (start_lsn, low) = (cursor.last_commit.lsn.max(after), middle);
            } else {
                high = middle;
            }
        }
        Ok(start_lsn)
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

    /// Returns the files of `list_files`, grouped by the last position of the range at which it lists them.
    async fn list_catalog_files(
        &self,
        after: Lsn,
        lsn: Lsn,
        list_files: impl Fn(u32, &RelationMap) -> Vec<u32>,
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
                for file_number in list_files(database, map) {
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

fn get_catalog_oid(catalog: NameCatalog) -> u32 {
    match catalog {
        NameCatalog::Dependency => PG_DEPEND_OID,
        NameCatalog::Class => Catalog::Class.get_oid(),
        NameCatalog::Attribute => Catalog::Attribute.get_oid(),
        NameCatalog::Namespace => Catalog::Namespace.get_oid(),
    }
}

fn add_row(catalog: &mut SequenceCatalog, database: u32, row: &CatalogRow) {
    if database == GLOBAL_DATABASE {
        catalog.databases.insert((row.get_oid(), row.get_name()));
        return;
    }
    let file = RelationId {
        database,
        file_number: row.get_file_number(),
    };
    if row.get_relation_type() == Some("sequence") && !row.is_temporary() {
        if row.is_unlogged() {
            catalog.unlogged_sequences.insert((database, row.get_oid()));
        }
        catalog.sequences.insert(SequenceVersion {
            file,
            oid: row.get_oid(),
            schema_oid: row.get_namespace(),
            name: row.get_name(),
        });
    }
    for unmapped in [NameCatalog::Dependency, NameCatalog::Namespace] {
        if row.get_oid() == get_catalog_oid(unmapped) {
            catalog.catalog_files.insert((unmapped, file));
        }
    }
}

fn decode_name(
    version: MajorVersion,
    catalog: NameCatalog,
    database: u32,
    data: &[u8],
) -> Option<NameVersion> {
    let row = CatalogRow::new(version, data);
    let (mut oid, mut name) = (row.get_oid(), row.get_name());
    let (parent_oid, column_number) = match catalog {
        NameCatalog::Dependency => {
            let fields = data
                .as_chunks()
                .0
                .first_chunk::<6>()?
                .map(u32::from_le_bytes);
            let [class, object, _, referenced_class, table, column] = fields;
            if [class, referenced_class] != [Catalog::Class.get_oid(); 2] {
                return None;
            }
            (oid, name) = (object, String::new());
            (table, column as i16)
        }
        NameCatalog::Class => (row.get_namespace(), 0),
        NameCatalog::Attribute => (0, row.get_column_number()),
        NameCatalog::Namespace => (0, 0),
    };
    Some(NameVersion {
        database,
        oid,
        parent_oid,
        column_number,
        name,
    })
}

/// Returns `last_value` if `is_called`. The 8 bytes of `log_cnt` lie between the two columns.
fn read_issued_value(page: &[u8]) -> Option<i64> {
    let (last_value, rest) = iter_rows(page).next()?.split_first_chunk()?;
    (*rest.get(size_of::<i64>())? != 0).then(|| i64::from_le_bytes(*last_value))
}
