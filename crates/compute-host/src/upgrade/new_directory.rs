//! Tells the files that `pg_upgrade` has written from those that it has linked.

use super::{NEW_DIRECTORY, OLD_DIRECTORY};
use anyhow::{Context, ensure};
use bytes::Bytes;
use pg_boot::{ControlFile, locate_block, parse_relation_file_name};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};
use types::boot::ForkSize;
use types::{FileId, Fork, PAGE_BYTES, RelationId};

pub struct NewDirectory {
    path: PathBuf,
    pub control_file: ControlFile,
    pub relation_maps: Vec<(u32, Bytes)>,
    /// The relations that keep the parent's files.
    pub linked_relations: BTreeSet<RelationId>,
    /// The forks of all other relations.
    pub written_forks: Vec<ForkSize>,
}

impl NewDirectory {
    /// `parent` holds both data directories.
    pub fn inspect_files(parent: &Path) -> anyhow::Result<Self> {
        let path = parent.join(NEW_DIRECTORY);
        let mut new = Self {
            control_file: ControlFile::decode(&fs::read(path.join(ControlFile::PATH))?)?,
            path,
            relation_maps: Vec::new(),
            linked_relations: BTreeSet::new(),
            written_forks: Vec::new(),
        };
        ensure!(
            new.control_file.get_shutdown_lsn().is_some(),
            "the new server has not stopped cleanly"
        );
        new.add_database(parent, 0, "global")?;
        for entry in fs::read_dir(new.path.join("base"))? {
            let name = entry?.file_name();
            if let Ok(database) = name.to_string_lossy().parse() {
                new.add_database(parent, database, &format!("base/{database}"))?;
            }
        }
        Ok(new)
    }

    fn add_database(&mut self, parent: &Path, database: u32, location: &str) -> anyhow::Result<()> {
        let path = self.path.join(location);
        let map = fs::read(path.join("pg_filenode.map"))?;
        self.relation_maps.push((database, map.into()));
        let mut block_counts = BTreeMap::<_, u32>::new();
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            let (name, metadata) = (entry.file_name(), entry.metadata()?);
            let Some((file_number, fork, _)) = parse_relation_file_name(&name.to_string_lossy())
            else {
                continue;
            };
            let relation = RelationId {
                database,
                file_number,
            };
            if metadata.nlink() == 1 {
                let block_count = metadata.len() / PAGE_BYTES as u64;
                *block_counts.entry((relation, fork)).or_default() += block_count as u32;
                continue;
            }
            let original = fs::metadata(parent.join(OLD_DIRECTORY).join(location).join(&name));
            ensure!(
                original.is_ok_and(|original| original.ino() == metadata.ino()),
                "pg_upgrade has given the file {location}/{name:?} another number"
            );
            self.linked_relations.insert(relation);
        }
        for (&(relation, fork), &block_count) in &block_counts {
            let is_unlogged = block_counts.contains_key(&(relation, Fork::Init));
            if !self.linked_relations.contains(&relation) && (fork == Fork::Init || !is_unlogged) {
                self.written_forks.push(ForkSize {
                    relation,
                    fork,
                    block_count,
                });
            }
        }
        Ok(())
    }

    pub fn read_page(&self, file: FileId, block: u32) -> anyhow::Result<Vec<u8>> {
        let ((location, offset), mut page) = (locate_block(file, block), vec![0; PAGE_BYTES]);
        let read = File::open(self.path.join(&location));
        match read.and_then(|segment| segment.read_exact_at(&mut page, offset)) {
            // An SLRU page exists only from its first entry on.
            Err(error)
                if matches!(file, FileId::Slru(_))
                    && [io::ErrorKind::NotFound, io::ErrorKind::UnexpectedEof]
                        .contains(&error.kind()) => {}
            result => result.with_context(|| format!("cannot read {location}"))?,
        }
        Ok(page)
    }
}
