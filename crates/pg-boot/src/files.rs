//! The names of relation and SLRU segments, and the contents of a relation map.

use anyhow::ensure;
use pg_abi::{MajorVersion, with_version};
use pg_wal::FieldReader;
use types::{FileId, Fork, PAGE_BYTES, Slru};

/// Returns the relative path of the segment that holds `block`, and the block's offset in it.
pub fn locate_block(file: FileId, block: u32) -> (String, u64) {
    let (path, index) = match file {
        FileId::Slru(slru) => {
            let directory = match slru {
                Slru::TransactionStatus => "pg_xact",
                Slru::MultixactOffsets => "pg_multixact/offsets",
                Slru::MultixactMembers => "pg_multixact/members",
            };
            let path = format!("{directory}/{:04X}", block / Slru::PAGES_PER_SEGMENT);
            (path, block % Slru::PAGES_PER_SEGMENT)
        }
        FileId::Relation(relation, fork) => {
            let suffix = ["", "_fsm", "_vm", "_init"][fork as usize];
            let mut path = match relation.database {
                0 => format!("global/{}{suffix}", relation.file_number),
                database => format!("base/{database}/{}{suffix}", relation.file_number),
            };
            if block >= pg_abi::RELSEG_SIZE {
                path += &format!(".{}", block / pg_abi::RELSEG_SIZE);
            }
            (path, block % pg_abi::RELSEG_SIZE)
        }
    };
    (path, u64::from(index) * PAGE_BYTES as u64)
}

/// Returns the file number, the fork and the segment number of a stored fork's file.
pub fn parse_relation_file_name(name: &str) -> Option<(u32, Fork, u32)> {
    let (stem, segment_number) = name.split_once('.').unwrap_or((name, "0"));
    let (file_number, fork) = match stem.split_once('_') {
        None => (stem, Fork::Main),
        Some((file_number, "vm")) => (file_number, Fork::VisibilityMap),
        Some((file_number, "init")) => (file_number, Fork::Init),
        Some(_) => return None,
    };
    Some((
        file_number.parse().ok()?,
        fork,
        segment_number.parse().ok()?,
    ))
}

/// Returns the pairs of a catalog's OID and its file number in a `pg_filenode.map`.
pub fn parse_relation_map(version: MajorVersion, file: &[u8]) -> anyhow::Result<Vec<(u32, u32)>> {
    let checksum_offset = with_version!(version, abi => abi::RELATION_MAP_CHECKSUM_OFFSET);
    let mut fields = FieldReader::new(FieldReader::new(file).read_bytes(checksum_offset)?);
    let magic = fields.read_u32()?;
    ensure!(
        magic == pg_abi::RELMAPPER_FILEMAGIC,
        "the relation map has magic number {magic:#x}"
    );
    let mappings = (0..fields.read_u32()?).map(|_| Ok((fields.read_u32()?, fields.read_u32()?)));
    mappings.collect()
}
