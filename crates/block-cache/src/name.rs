//! The names of relation and SLRU segment files.

use serde::{Deserialize, Serialize};
use std::fmt;
use types::{FileId, Fork, RelationId, Slru};

pub(crate) const BLOCK_BITS: u32 = pg_abi::RELSEG_SIZE.ilog2();
const RELATION_SEGMENT_BLOCK_COUNT: u32 = 1 << BLOCK_BITS;
const SLRU_SEGMENT_BLOCK_COUNT: u32 = pg_abi::SLRU_PAGES_PER_SEGMENT;

/// Indexed by fork number.
const FORK_SUFFIXES: [(Fork, &str); 4] = [
    (Fork::Main, ""),
    (Fork::FreeSpaceMap, "_fsm"),
    (Fork::VisibilityMap, "_vm"),
    (Fork::Init, "_init"),
];

/// The SLRUs that WAL maintains.
const LOGGED_SLRUS: [Slru; 3] = [
    Slru::TransactionStatus,
    Slru::MultixactOffsets,
    Slru::MultixactMembers,
];

/// The last three start empty, and one idle transaction can make each grow to gigabytes.
const SLRU_DIRECTORIES: [(FileDirectory, &str); 6] = [
    (FileDirectory::Slru(LOGGED_SLRUS[0]), "pg_xact"),
    (FileDirectory::Slru(LOGGED_SLRUS[1]), "pg_multixact/offsets"),
    (FileDirectory::Slru(LOGGED_SLRUS[2]), "pg_multixact/members"),
    (FileDirectory::TransientSlru(0), "pg_notify"),
    (FileDirectory::TransientSlru(1), "pg_serial"),
    (FileDirectory::TransientSlru(2), "pg_subtrans"),
];

/// A directory that holds segment files. Database 0 is `global`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileDirectory {
    Database(u32),
    Slru(Slru),
    /// Holds the `FileName::transient_id` of its segments.
    TransientSlru(u32),
}

impl FileDirectory {
    /// `path` is relative to the data directory.
    pub fn parse(path: &str) -> Option<Self> {
        let path = path.trim_start_matches("./");
        if path == "global" {
            return Some(Self::Database(0));
        }
        match path.strip_prefix("base/") {
            Some(database) => database.parse().ok().map(Self::Database),
            None => SLRU_DIRECTORIES
                .iter()
                .find(|(_, directory)| *directory == path)
                .map(|(directory, _)| *directory),
        }
    }
}

/// One segment file. Displays as its name without the directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileName {
    pub file: FileId,
    pub segment_number: u32,
    /// Set for a file that no page node has and no later compute needs: the backend ID of a
    /// temporary relation, or the number of a transient SLRU, whose `file` only gives its layout.
    pub transient_id: Option<u32>,
}

impl FileName {
    /// Returns the segment that holds `block` of a file that is not temporary, and the block's
    /// number within it.
    pub fn locate_block(file: FileId, block: u32) -> (Self, u32) {
        let segment_block_count = Self::get_segment_block_count(file);
        let name = Self {
            file,
            segment_number: block / segment_block_count,
            transient_id: None,
        };
        (name, block % segment_block_count)
    }

    pub fn get_segment_block_count(file: FileId) -> u32 {
        match file {
            FileId::Relation(..) => RELATION_SEGMENT_BLOCK_COUNT,
            FileId::Slru(_) => SLRU_SEGMENT_BLOCK_COUNT,
        }
    }

    /// Returns the number, across segments, of this segment's first block.
    pub fn get_first_block(self) -> u32 {
        self.segment_number
            .wrapping_mul(Self::get_segment_block_count(self.file))
    }

    pub fn get_directory(self) -> FileDirectory {
        match self.file {
            FileId::Relation(relation, _) => FileDirectory::Database(relation.database),
            FileId::Slru(slru) => self
                .transient_id
                .map_or(FileDirectory::Slru(slru), FileDirectory::TransientSlru),
        }
    }

    /// Returns `None` unless `path`, relative to the data directory, names a segment file.
    pub fn parse(path: &str) -> Option<Self> {
        let (directory, name) = path.rsplit_once('/')?;
        let (slru, transient_id) = match FileDirectory::parse(directory)? {
            FileDirectory::Database(database) => return Self::parse_relation(database, name),
            FileDirectory::Slru(slru) => (slru, None),
            FileDirectory::TransientSlru(id) => (Slru::TransactionStatus, Some(id)),
        };
        Some(Self {
            file: FileId::Slru(slru),
            segment_number: u32::from_str_radix(name, 16).ok()?,
            transient_id,
        })
    }

    /// Parses `[tBACKEND_]NUMBER[_FORK][.SEGMENT]`.
    fn parse_relation(database: u32, name: &str) -> Option<Self> {
        let (backend, name) = match name.strip_prefix('t') {
            Some(rest) => {
                let (backend, name) = rest.split_once('_')?;
                (Some(backend.parse().ok()?), name)
            }
            None => (None, name),
        };
        let (name, segment_number) = name.split_once('.').unwrap_or((name, "0"));
        let (file_number, suffix) = name.split_at(name.find('_').unwrap_or(name.len()));
        let (fork, _) = FORK_SUFFIXES.iter().find(|(_, known)| *known == suffix)?;
        let relation = RelationId {
            database,
            file_number: file_number.parse().ok()?,
        };
        Some(Self {
            file: FileId::Relation(relation, *fork),
            segment_number: segment_number.parse().ok()?,
            transient_id: backend,
        })
    }

    /// The second word holds the kind (3 bits), `transient_id` plus one (29) and the segment (32).
    pub(crate) fn encode(self) -> [u64; 2] {
        let (identifier, kind) = match self.file {
            FileId::Relation(relation, fork) => {
                let database = u64::from(relation.database);
                (
                    database << 32 | u64::from(relation.file_number),
                    fork as u64,
                )
            }
            FileId::Slru(slru) => (0, FORK_SUFFIXES.len() as u64 + slru as u64),
        };
        let backend = self
            .transient_id
            .map_or(0, |backend| u64::from(backend) + 1);
        let segment_number = u64::from(self.segment_number);
        [identifier, kind << 61 | backend << 32 | segment_number]
    }

    pub(crate) fn decode([identifier, fields]: [u64; 2]) -> Option<Self> {
        let relation = RelationId {
            database: (identifier >> 32) as u32,
            file_number: identifier as u32,
        };
        let kind = (fields >> 61) as usize;
        let file = match FORK_SUFFIXES.get(kind) {
            Some((fork, _)) => FileId::Relation(relation, *fork),
            None => FileId::Slru(*LOGGED_SLRUS.get(kind - FORK_SUFFIXES.len())?),
        };
        Some(Self {
            file,
            segment_number: fields as u32,
            transient_id: ((fields << 3 >> 35) as u32).checked_sub(1),
        })
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FileId::Relation(relation, fork) = self.file else {
            return write!(formatter, "{:04X}", self.segment_number);
        };
        if let Some(backend) = self.transient_id {
            write!(formatter, "t{backend}_")?;
        }
        let (_, suffix) = FORK_SUFFIXES[fork as usize];
        write!(formatter, "{}{suffix}", relation.file_number)?;
        match self.segment_number {
            0 => Ok(()),
            segment_number => write!(formatter, ".{segment_number}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segment_names_survive_parsing_and_encoding() {
        for path in [
            "global/1262",
            "./base/5/4294967295_fsm",
            "base/16384/16400_vm.2",
            "base/16384/16400_init",
            "base/16384/t0_16400.32767",
            "base/16384/t262143_16400_fsm",
            "pg_xact/0FFF",
            "pg_notify/0000",
            "pg_subtrans/FFFF",
            "pg_multixact/offsets/0000",
            "pg_multixact/members/14078",
        ] {
            let name = FileName::parse(path).expect(path);
            let (directory, file_name) = path.rsplit_once('/').unwrap();
            assert_eq!(Some(name.get_directory()), FileDirectory::parse(directory));
            assert_eq!(name.to_string(), file_name);
            assert_eq!(FileName::decode(name.encode()), Some(name));
        }
    }

    #[test]
    fn other_files_are_not_segments() {
        for path in [
            "global/pg_control",
            "base/5/PG_VERSION",
            "base/5/pg_internal.init.123",
            "base/5",
            "base/pgsql_tmp/pgsql_tmp12.0",
            "pg_commit_ts/0000",
            "pg_xact/..",
            "/base/5/1259",
        ] {
            assert_eq!(FileName::parse(path), None, "{path}");
        }
    }
}
