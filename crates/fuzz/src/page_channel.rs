//! The requests that a page node gets from tenants' processes, and the replies to them.

use page_channel::{BLOCK_COUNT_MAX, Reply, Request, append_entry};
use page_encoding::compress_page;
use types::{FileId, PAGE_BYTES, Slru};

pub fn check_message(input: &[u8]) {
    if let Ok(request) = Request::decode(input) {
        assert!(request.blocks.len() <= BLOCK_COUNT_MAX);
        request.ended.find_full_xid(request.lsn.0 as u32);
    }
    let (mut reply, mut page) = (Reply(input), [0; PAGE_BYTES]);
    while reply.take_page(&mut page).is_ok() {}
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let mut request = Request::default();
    request.ended.running_xids = vec![7, 1 << 30];
    request.blocks = vec![(FileId::Slru(Slru::TransactionStatus), 300); 2];
    let mut reply = Vec::new();
    append_entry(&mut reply, |_| None);
    append_entry(&mut reply, |body| {
        Some(compress_page(&[1; PAGE_BYTES], body))
    });
    vec![postcard::to_stdvec(&request).unwrap(), reply]
}
