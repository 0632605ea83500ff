//! The parser of the replication stream that an import follows.

use pg_follow::messages::Message;

pub fn check_message(input: &[u8]) {
    let _ = Message::decode(input.to_vec().into());
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let bodies: [&[u8]; 5] = [
        b"B\0\0\0\0\0\0\0\x08\0\0\0\0\0\0\0\0\0\0\x03\0",
        b"C\0\0\0\0\0\0\0\0\x08\0\0\0\0\0\0\0\x40\0\0\0\0\0\0\0\x01",
        b"R\0\0\x40\0public\0items\0d\0\x01\x01id\0\0\0\0\x17\xff\xff\xff\xff",
        b"U\0\0\x40\0K\0\x02t\0\0\0\x011nN\0\x02t\0\0\0\x012u",
        b"T\0\0\0\x01\0\0\0\x40\0",
    ];
    bodies
        .map(|body| [&b"w"[..], &[0; 24], body].concat())
        .into()
}
