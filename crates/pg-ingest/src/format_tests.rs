//! Stored values of version 1 of the key space, as `docs/formats/key-space.md` describes them.

use crate::databases::{Databases, Effect};
use crate::record_index::ChunkReader;
use crate::{directory, key, slru};
use types::{FileId, Fork, Key, Lsn, PAGE_BYTES, RelationId, Slru, Timestamp};

const RELATION: RelationId = RelationId {
    database: 5,
    file_number: 0x4000,
};

#[test]
fn builds_the_stored_keys() {
    let page_key = key::build_page_key(FileId::Relation(RELATION, Fork::VisibilityMap), 7);
    assert_eq!(page_key, Key(0x0500_0000_0000_0500_0040_0002_0000_0007));
    let slru_key = key::build_slru_key(Slru::MultixactMembers, 9);
    assert_eq!(slru_key, Key(0x0400_0000_0000_0000_0000_0002_0000_0009));
    assert_eq!(directory::get_bucket_index(RELATION), 33);
}

#[test]
fn reads_a_stored_directory_bucket() {
    let image = b"\0\0\0\x05\0\0\x40\0\x00\0\0\0\x09\0\0\0\x05\0\0\x40\0\x02\0\0\0\x01";
    let removal = b"\0\0\0\x05\0\0\x40\0\x82\0\0\0\0";
    let bucket = directory::apply_deltas(image, [&removal[..]].into_iter()).unwrap();
    let forks = directory::decode_bucket(&bucket).unwrap();
    assert_eq!(forks, [((RELATION, Fork::Main), 9)]);
}

#[test]
fn reads_a_stored_slru_delta() {
    let mut page = [0xFF; PAGE_BYTES];
    slru::apply_delta(&mut page, &[1, 0, 0x0C, 0x04, 2, 0x80, 1, 2, 3, 4]).unwrap();
    assert_eq!(page[..7], [0xFF, 0xF7, 1, 2, 3, 4, 0xFF]);
}

#[test]
fn reads_a_stored_chunk_of_the_record_index() {
    let (point, counters) = ([64, 32, 10], [100, 1, 0, 7, 3, 1, 1, 1, 0, 32]);
    let chunk = [&point[..], &point, &counters, &[8], &[11, 3, 20, 1]].concat();
    let cursor = ChunkReader::new(&chunk)
        .unwrap()
        .replay_through(Lsn(136), Timestamp::MAX)
        .unwrap();
    let point = cursor.last_commit;
    assert_eq!((point.last_record_lsn, point.lsn), (Lsn(96), Lsn(136)));
    assert_eq!(point.max_commit_time, Timestamp(25));
    assert_eq!(
        (cursor.counters.next_full_xid, cursor.counters.next_oid),
        (101, 7)
    );
}

#[test]
fn reads_a_stored_database_list() {
    let databases = Databases::decode(&[1, 0, 1, 0xEE, 0x09, 77, 1, 9, 1, 5]).unwrap();
    assert_eq!(databases.maps[&0].find_file_number(1262), Some(77));
    let pending = &databases.pending[0];
    assert_eq!(
        (pending.xid, &pending.effect),
        (9, &Effect::DropDatabase(5))
    );
}
