//! A backend whose host, relay thread and page node are the test.

use crate::tests::{Fixture, build_page, create_channels, create_fixture, read_page, write_page};
use crate::*;
use page_channel::{ChannelKey, Request, ServerEnd};
use page_encoding::PageEncoding;
use rustix::net::RecvFlags;
use std::{os::fd::AsFd, os::unix::net::UnixStream, thread, time::Duration};
use types::{EndedTransactions, Lsn, PAGE_BYTES};

const HOST_VALUE: u8 = 0xEE;

/// Cells, each with its block number.
type Requests = Vec<(CellRequest, u32)>;

struct Scene {
    fixture: Fixture,
    file: FileHandle,
}

impl Scene {
    fn start() -> Self {
        let fixture = create_fixture(64);
        fixture.host.publish_relays(&[1]);
        let name = FileName::parse("base/1/16384").unwrap();
        let file = fixture.host.add_file(name, 100).unwrap().unwrap();
        Self { fixture, file }
    }

    /// Returns the value of the page that a read of `block` gets while `serve` runs.
    fn read_value(&self, block: u32, serve: impl FnOnce(&Fixture, BlockKey)) -> u8 {
        let key = BlockKey::new(self.file, block);
        thread::scope(|scope| {
            let read = scope.spawn(|| read_page(&self.fixture.backend, key));
            serve(&self.fixture, key);
            read.join().unwrap()[PAGE_BYTES - 1]
        })
    }

    fn send_batch(&self, blocks: &[u32]) {
        let mut batch = HintBatch::new(&self.fixture.backend);
        for block in blocks {
            batch.request_block(BlockKey::new(self.file, *block), None);
        }
        batch.send_with_miss(BlockKey::new(self.file, blocks[0]));
    }

    fn prefetch_blocks(&self, blocks: &[u32]) -> Requests {
        self.send_batch(blocks);
        receive_requests(&self.fixture)
    }
}

fn receive_message(fixture: &Fixture) -> ToHost {
    let mut buffer = [0; MESSAGE_BYTES_MAX];
    rustix::net::recv(&fixture.host_socket, &mut buffer, RecvFlags::empty()).unwrap();
    postcard::from_bytes(&buffer).unwrap()
}

fn receive_requests(fixture: &Fixture) -> Requests {
    loop {
        let requests = fixture.host.take_requests(0);
        let requests = Vec::from_iter(requests.map(|(cell, address)| (cell, address.unwrap().1)));
        if !requests.is_empty() {
            return requests;
        }
        thread::yield_now();
    }
}

/// Expects the backend to report a miss of `key`.
fn serve_from_host(fixture: &Fixture, key: BlockKey) {
    assert_eq!(receive_message(fixture), ToHost::Misses);
    assert_eq!(fixture.host.take_misses(), [key]);
    assert_eq!(fixture.host.take_misses(), []);
    let claim = fixture.host.claim_block(key, false).unwrap().unwrap();
    let page = build_page(1, HOST_VALUE);
    fixture
        .host
        .fill_slot(claim, &page, Pin::NONE)
        .unwrap()
        .unwrap();
}

/// A page's value is its block number. Blocks from 50 on are declined.
fn append_page(block: u32, body: &mut Vec<u8>) -> Option<PageEncoding> {
    (block < 50).then(|| {
        body.extend(build_page(1, block as u8));
        PageEncoding::Plain
    })
}

fn answer_requests(fixture: &Fixture, requests: &[(CellRequest, u32)]) {
    for &(cell, block) in requests {
        let mut reply = Vec::new();
        page_channel::append_entry(&mut reply, |body| append_page(block, body));
        let entry = page_channel::Reply(&reply).take_entry().unwrap();
        fixture.host.answer_request(cell, entry.unwrap_or_default());
    }
}

fn serve_from_channel(fixture: &Fixture, _: BlockKey) {
    answer_requests(fixture, &receive_requests(fixture));
}

#[test]
fn a_miss_fills_its_slot_and_is_counted() {
    let scene = Scene::start();
    let value = scene.read_value(1, serve_from_channel);
    assert_eq!([value, scene.read_value(1, |_, _| {})], [1, 1]);
    let report = scene.fixture.host.take_channel_report();
    assert_eq!(report.miss_latencies[0].0, 1);
}

#[test]
fn the_host_serves_marked_and_declined_blocks_and_those_without_a_relay_thread() {
    let scene = Scene::start();
    let (host, keys) = (
        &scene.fixture.host,
        [1, 2].map(|block| BlockKey::new(scene.file, block)),
    );
    keys.iter().for_each(|key| host.mark_block(*key));
    host.unmark_blocks(keys[1]..keys[1].get_successor());
    assert_eq!(scene.read_value(1, serve_from_host), HOST_VALUE);
    assert_eq!(scene.read_value(2, serve_from_channel), 2);
    let value = scene.read_value(50, |fixture, key| {
        serve_from_channel(fixture, key);
        serve_from_host(fixture, key);
    });
    assert_eq!(value, HOST_VALUE);
    for (block, relay_masks) in [(3, &[0][..]), (4, &[])] {
        host.publish_relays(relay_masks);
        assert_eq!(scene.read_value(block, serve_from_host), HOST_VALUE);
    }
}

#[test]
fn a_late_answer_replaces_no_newer_page() {
    let scene = Scene::start();
    let requests = scene.prefetch_blocks(&[1, 2]);
    let key = BlockKey::new(scene.file, 2);
    write_page(&scene.fixture.backend, key, &build_page(2000, 77));
    answer_requests(&scene.fixture, &requests);
    assert_eq!(
        [1, 2].map(|block| scene.read_value(block, |_, _| {})),
        [1, 77]
    );
}

#[test]
fn a_process_that_returns_late_takes_no_answer_of_another() {
    let mut scene = Scene::start();
    answer_requests(&scene.fixture, &scene.prefetch_blocks(&[4]));
    let answered = scene.fixture.host.free_abandoned_cells(&[]);
    assert_eq!(answered.len(), 1);
    assert_eq!(scene.fixture.host.free_abandoned_cells(&answered), []);
    // Another process has other requests, and gets the same cell.
    let mut other = std::mem::replace(&mut scene.fixture.backend.channels, create_channels());
    answer_requests(&scene.fixture, &scene.prefetch_blocks(&[8]));
    std::mem::swap(&mut scene.fixture.backend.channels, &mut other);
    assert_eq!(scene.read_value(4, serve_from_host), HOST_VALUE);
    scene.fixture.backend.channels = other;
    assert_eq!(scene.read_value(8, |_, _| {}), 8);
}

#[test]
fn the_host_serves_a_miss_while_no_cell_is_free() {
    let scene = Scene::start();
    let (cells, key) = (scene.fixture.host.get_cells(), BlockKey::new(scene.file, 9));
    let submit_request = || cells.submit_request(key, 0);
    assert_eq!(std::iter::from_fn(submit_request).count(), CELL_COUNT);
    assert_eq!(scene.read_value(1, serve_from_host), HOST_VALUE);
}

#[test]
fn predicted_blocks_are_requested_together_and_declined_ones_go_to_the_host() {
    let scene = Scene::start();
    let mut requests = scene.prefetch_blocks(&[4, 60, 8]);
    requests.sort_by_key(|(_, block)| *block == 8);
    let value = scene.read_value(8, |fixture, _| answer_requests(fixture, &requests));
    assert_eq!([value, scene.read_value(4, |_, _| {})], [8, 4]);
    let expected = ToHost::Fetch {
        file: scene.file,
        blocks: 60..61,
        priority: Priority::Prefetch,
    };
    assert_eq!(receive_message(&scene.fixture), expected);
}

#[test]
fn blocks_whose_answers_are_never_taken_can_be_read_and_evicted() {
    let mut scene = Scene::start();
    scene.prefetch_blocks(&[4, 8]);
    // Another process has other requests.
    scene.fixture.backend.channels = create_channels();
    assert_eq!(scene.read_value(4, serve_from_channel), 4);
    let (cache, mut policy) = (&scene.fixture.host, ReplacementPolicy::new(true));
    for _ in 0..2 * ReplacementPolicy::count_rotation_steps(cache) {
        let victim = policy.advance_hand(cache);
        if let Some((slot, _)) = victim.and_then(|index| cache.inspect_slot(index).unwrap()) {
            cache.evict_slot(slot, || {}).unwrap();
        }
    }
    assert_eq!(cache.get_free_slot_count(), cache.get_slot_count());
}

#[test]
fn pages_of_a_file_that_is_rewritten_bypass_the_cache_unless_they_change() {
    let scene = Scene::start();
    scene.fixture.host.allow_bypass();
    let (file, page) = (scene.file, build_page(2000, 77));
    let write_block = |block| write_page(&scene.fixture.backend, BlockKey::new(file, block), &page);
    (60..90).for_each(write_block);
    let free_slot_count = scene.fixture.host.get_free_slot_count();
    answer_requests(&scene.fixture, &scene.prefetch_blocks(&[4, 5, 6]));
    assert_eq!(scene.read_value(4, |_, _| {}), 4);
    write_block(6);
    assert_eq!(
        [5, 6].map(|block| scene.read_value(block, |_, _| {})),
        [5, 77]
    );
    assert_eq!(
        scene.fixture.host.get_free_slot_count(),
        free_slot_count - 1
    );
    // Fetches without writes end the bypass.
    (10..30).for_each(|block| assert_eq!(scene.read_value(block, serve_from_channel), block as u8));
    assert_eq!(
        [28, 29].map(|block| scene.read_value(block, |_, _| {})),
        [28, 29]
    );
}

/// Returns the page node's end of a channel that the backend has received.
fn open_direct_channel(scene: &Scene) -> ServerEnd {
    let (host, timeout) = (&scene.fixture.host, Duration::from_secs(60));
    host.set_prefetch_forced(true);
    host.set_direct_timeout(Some(timeout));
    (40..44).for_each(|block| assert_eq!(scene.read_value(block, serve_from_channel), block as u8));
    let (bytes, control) =
        client_handoff::receive_message(scene.fixture.host_socket.as_fd()).unwrap();
    assert_eq!(postcard::from_bytes(&bytes), Ok(ToHost::OpenChannel));
    let (socket, server) = UnixStream::pair().unwrap();
    let offer = postcard::to_stdvec(&None::<ChannelKey>).unwrap();
    client_handoff::send_message(control[0].as_fd(), &offer, &[socket.as_fd()]).unwrap();
    ServerEnd::new(server.into(), None, timeout).unwrap()
}

fn serve_directly(server: &mut ServerEnd) -> Request {
    let request = server.receive_request().unwrap();
    let append_page = |(_, block), body: &mut _| append_page(block, body);
    server.send_reply(&request.blocks, append_page).unwrap();
    request
}

#[test]
fn a_direct_channel_uses_the_published_position_and_one_exchange_for_predicted_blocks() {
    let scene = Scene::start();
    let mut server = open_direct_channel(&scene);
    let ended = EndedTransactions {
        limit_full_xid: 900,
        running_xids: vec![5, 7],
    };
    scene.fixture.host.publish_position(Lsn(300), &ended);
    scene.send_batch(&[4, 8]);
    let request = serve_directly(&mut server);
    assert_eq!((request.lsn, request.ended), (Lsn(300), ended));
    assert_eq!(
        [8, 4].map(|block| scene.read_value(block, |_, _| {})),
        [8, 4]
    );
    assert_eq!(
        scene.fixture.host.take_channel_report().direct_page_count,
        2
    );
    let value = scene.read_value(50, |fixture, key| {
        serve_directly(&mut server);
        serve_from_host(fixture, key);
    });
    assert_eq!(value, HOST_VALUE);
    drop(server);
    assert_eq!(scene.read_value(3, serve_from_channel), 3);
}

#[test]
fn the_host_serves_a_block_whose_direct_channel_closes_before_the_reply() {
    let scene = Scene::start();
    let mut server = open_direct_channel(&scene);
    let value = scene.read_value(3, move |fixture, key| {
        server.receive_request().unwrap();
        drop(server);
        serve_from_host(fixture, key);
    });
    assert_eq!(value, HOST_VALUE);
}

#[test]
fn a_late_direct_reply_replaces_no_newer_page_and_answers_no_other_request() {
    let scene = Scene::start();
    let (host, mut server) = (&scene.fixture.host, open_direct_channel(&scene));
    host.set_direct_timeout(Some(Duration::from_millis(1)));
    assert_eq!(scene.read_value(1, serve_from_host), HOST_VALUE);
    write_page(
        &scene.fixture.backend,
        BlockKey::new(scene.file, 1),
        &build_page(2000, 77),
    );
    serve_directly(&mut server);
    host.set_direct_timeout(Some(Duration::from_secs(60)));
    assert_eq!(scene.read_value(2, serve_from_channel), 2);
    assert_eq!(
        scene.read_value(3, |_, _| drop(serve_directly(&mut server))),
        3
    );
    assert_eq!(scene.read_value(1, |_, _| {}), 77);
}

#[test]
fn a_read_whose_answer_has_arrived_reports_no_wait() {
    let scene = Scene::start();
    answer_requests(&scene.fixture, &scene.prefetch_blocks(&[4, 8]));
    let (key, mut page) = (BlockKey::new(scene.file, 8), [0; PAGE_BYTES]);
    let on_wait = |_| panic!("the read must not wait");
    (scene
        .fixture
        .backend
        .read_block(key, &mut page, || false, on_wait))
    .unwrap();
    assert_eq!(page, build_page(1, 8));
}
