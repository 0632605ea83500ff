//! The values that keys have before any log.

use crate::cursor::{Counters, Cursor};
use crate::databases::{Databases, GLOBAL_DATABASE, RelationMap};
use crate::directory::{self, BUCKET_COUNT, ForkId, SharedBuckets};
use crate::{key, record_index};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use pg_abi::MajorVersion;
use pg_boot::{ControlFile, parse_relation_file_name};
use pg_wal::{CheckPoint, FieldReader};
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};
use types::{FileId, Key, Lsn, PAGE_BYTES, RelationId, Slru};
use types::{template::Template, upgrade::Upgrade};

const BLOCKS_PER_RELATION_SEGMENT: u32 = pg_abi::RELSEG_SIZE;

/// A template, indexed by key. One instance serves all of its tenants.
#[derive(Clone)]
pub struct TemplateState {
    values: Arc<BTreeMap<Key, Bytes>>,
    /// That of the branch's own log.
    pub(crate) version: MajorVersion,
    /// The start of an upgrade in the branch's lineage, and the version up to it.
    pub(crate) earlier_version: Option<(Lsn, MajorVersion)>,
    pub(crate) control_file: Bytes,
    pub(crate) checkpoint: CheckPoint,
    pub(crate) cursor: Cursor,
    pub(crate) shared_buckets: Arc<SharedBuckets>,
}

impl TemplateState {
    pub fn new(template: Template) -> Result<Self> {
        let control_file = template
            .files
            .iter()
            .find(|(path, _)| path == ControlFile::PATH);
        let control_file = control_file
            .context("the template has no pg_control")?
            .1
            .clone();
        let control = ControlFile::decode(&control_file)?;
        ensure!(
            !control.has_data_checksums(),
            "the template has data checksums, which redo does not compute"
        );
        let (version, checkpoint) = (control.get_version(), control.get_checkpoint());
        let mut contents = Contents::default();
        for (path, file) in template.files {
            contents
                .add_file(version, &path, file)
                .with_context(|| format!("template file {path}"))?;
        }
        let mut counters = Counters::default();
        counters.apply_shutdown_checkpoint(&checkpoint);
        counters.oldest_member_offset = contents.find_oldest_member_offset(&counters)?;
        let cursor = Cursor {
            point: template.info.end,
            last_commit: template.info.end,
            counters,
        };
        Ok(Self {
            values: contents.into_values(&cursor).into(),
            version,
            earlier_version: None,
            control_file,
            checkpoint,
            cursor,
            shared_buckets: Arc::default(),
        })
    }

    /// Returns the state for a branch whose own log lies after the start of `upgrade`.
    pub fn apply_upgrade(&self, upgrade: &Upgrade) -> Self {
        Self {
            version: upgrade.postgres_version,
            earlier_version: Some((upgrade.start_lsn, self.version)),
            ..self.clone()
        }
    }

    pub(crate) fn get_value(&self, key: Key) -> Option<&Bytes> {
        self.values.get(&key)
    }

    pub(crate) fn has_any_value(&self, keys: RangeInclusive<Key>) -> bool {
        self.values.range(keys).next().is_some()
    }
}

#[derive(Default)]
struct Contents {
    databases: Databases,
    block_counts: BTreeMap<ForkId, u32>,
    values: BTreeMap<Key, Bytes>,
}

impl Contents {
    fn add_file(&mut self, version: MajorVersion, path: &str, file: Bytes) -> Result<()> {
        let (directory, name) = path.rsplit_once('/').unwrap_or(("", path));
        let slru = match directory {
            "pg_xact" => Slru::TransactionStatus,
            "pg_multixact/offsets" => Slru::MultixactOffsets,
            "pg_multixact/members" => Slru::MultixactMembers,
            "global" => return self.add_database_file(version, GLOBAL_DATABASE, name, file),
            _ => {
                let database = directory
                    .strip_prefix("base/")
                    .context("unknown directory")?;
                return self.add_database_file(version, database.parse()?, name, file);
            }
        };
        let first_page = u32::from_str_radix(name, 16)?.checked_mul(Slru::PAGES_PER_SEGMENT);
        self.add_pages(FileId::Slru(slru), first_page, file)
            .map(drop)
    }

    /// Skips the files that have no keys: free-space maps, caches, `pg_control` and `PG_VERSION`.
    fn add_database_file(
        &mut self,
        version: MajorVersion,
        database: u32,
        name: &str,
        file: Bytes,
    ) -> Result<()> {
        match (name, parse_relation_file_name(name)) {
            ("pg_filenode.map", _) => {
                self.databases
                    .maps
                    .insert(database, RelationMap::parse_file(version, &file)?);
            }
            (_, Some((file_number, fork, segment_number))) => {
                let relation = RelationId {
                    database,
                    file_number,
                };
                let first_block = segment_number.checked_mul(BLOCKS_PER_RELATION_SEGMENT);
                let end = self.add_pages(FileId::Relation(relation, fork), first_block, file)?;
                let block_count = self.block_counts.entry((relation, fork)).or_default();
                *block_count = end.max(*block_count);
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the block number after the last page, or zero for an empty file.
    fn add_pages(&mut self, file_id: FileId, first_block: Option<u32>, file: Bytes) -> Result<u32> {
        let first_block = first_block.context("the segment number is out of range")?;
        ensure!(
            file.len().is_multiple_of(PAGE_BYTES),
            "the file ends inside a page"
        );
        let mut end = 0;
        for (block, page) in (first_block..u32::MAX).zip(file.chunks(PAGE_BYTES)) {
            self.values
                .insert(key::build_page_key(file_id, block), file.slice_ref(page));
            end = block + 1;
        }
        Ok(end)
    }

    fn find_oldest_member_offset(&self, counters: &Counters) -> Result<u32> {
        if counters.oldest_multixact == counters.next_multixact {
            return Ok(counters.next_member_offset);
        }
        let slru = Slru::MultixactOffsets;
        let (page_number, index) = slru.locate_entry(counters.oldest_multixact);
        let page = self
            .values
            .get(&key::build_slru_key(slru, page_number))
            .context("the template lacks the offset of its oldest multixact")?;
        Ok(FieldReader::new(&page[index as usize * 4..]).read_u32()?)
    }

    fn into_values(mut self, cursor: &Cursor) -> BTreeMap<Key, Bytes> {
        let mut buckets = vec![Vec::new(); BUCKET_COUNT];
        for (fork, block_count) in self.block_counts {
            let entry = directory::encode_entry(fork, block_count);
            buckets[directory::get_bucket_index(fork.0)].extend(entry);
        }
        let metadata = (0..).map(directory::build_bucket_key).zip(buckets).chain([
            (key::DATABASES, self.databases.encode()),
            (key::RECORD_INDEX, record_index::encode_empty_chunk(cursor)),
        ]);
        self.values
            .extend(metadata.map(|(key, value)| (key, value.into())));
        self.values
    }
}
