//! A backend with a channel, whose page node and host are the test.

use crate::tests::{Fixture, build_page, create_fixture, read_page, write_page};
use crate::*;
use page_channel::{Request, ServerEnd};
use page_encoding::PageEncoding;
use std::{os::fd::AsFd, os::unix::net::UnixStream, thread, time::Duration};
use types::{EndedTransactions, Lsn, PAGE_BYTES, ShardId};

const LONG_TIMEOUT: Duration = Duration::from_secs(60);
const HOST_VALUE: u8 = 0xEE;

struct Scene {
    fixture: Fixture,
    file: FileHandle,
    server: ServerEnd,
}

impl Scene {
    /// The first miss asks for the channel, and the host serves it.
    fn start() -> Self {
        let fixture = create_fixture(64);
        fixture.host.set_prefetch_forced(true);
        fixture.host.set_channel_timeout(LONG_TIMEOUT);
        let name = FileName::parse("base/1/16384").unwrap();
        let file = fixture.host.add_file(name, 100).unwrap().unwrap();
        let (socket, server) = UnixStream::pair().unwrap();
        thread::scope(|scope| {
            scope.spawn(|| read_page(&fixture.backend, BlockKey::new(file, 99)));
            let (message, control) = receive_message(&fixture);
            assert!(matches!(message, ToHost::OpenChannel { block: 99, .. }));
            let (shards, key) = (vec![ShardId::UNSHARDED], None);
            let offer = postcard::to_stdvec(&ChannelOffer { shards, key }).unwrap();
            client_handoff::send_message(control[0].as_fd(), &offer, &[socket.as_fd()]).unwrap();
            serve_from_host(&fixture, BlockKey::new(file, 99));
        });
        let server = ServerEnd::new(server.into(), None, LONG_TIMEOUT).unwrap();
        Self {
            fixture,
            file,
            server,
        }
    }

    /// Returns the value of the page that a read of `block` gets while `serve` runs.
    fn read_value(
        &mut self,
        block: u32,
        serve: impl FnOnce(&Fixture, &mut ServerEnd, BlockKey),
    ) -> u8 {
        let key = BlockKey::new(self.file, block);
        thread::scope(|scope| {
            let read = scope.spawn(|| read_page(&self.fixture.backend, key));
            serve(&self.fixture, &mut self.server, key);
            read.join().unwrap()[PAGE_BYTES - 1]
        })
    }

    fn prefetch_blocks(&mut self, blocks: &[u32]) -> Request {
        let mut batch = HintBatch::new(&self.fixture.backend);
        for block in blocks {
            batch.request_block(BlockKey::new(self.file, *block), None);
        }
        batch.send_with_miss(BlockKey::new(self.file, blocks[0]));
        self.server.receive_request().unwrap()
    }
}

fn receive_message(fixture: &Fixture) -> (ToHost, Vec<std::os::fd::OwnedFd>) {
    let receive = || client_handoff::receive_message(fixture.host_socket.as_fd());
    let (bytes, sockets) = std::iter::repeat_with(receive).flatten().next().unwrap();
    (postcard::from_bytes(&bytes).unwrap(), sockets)
}

/// Expects the backend to report a miss of `key`.
fn serve_from_host(fixture: &Fixture, key: BlockKey) {
    assert_eq!(receive_message(fixture).0, ToHost::Misses);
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
fn send_reply(server: &mut ServerEnd, request: &Request) {
    let append_page = |(_, block), body: &mut Vec<u8>| {
        (block < 50).then(|| {
            body.extend(build_page(1, block as u8));
            PageEncoding::Plain
        })
    };
    server.send_reply(&request.blocks, append_page).unwrap();
}

fn serve_from_channel(_: &Fixture, server: &mut ServerEnd, _: BlockKey) {
    let request = server.receive_request().unwrap();
    send_reply(server, &request);
}

#[test]
fn a_miss_uses_the_published_position_and_fills_its_slot() {
    let mut scene = Scene::start();
    let ended = EndedTransactions {
        limit_full_xid: 900,
        running_xids: vec![5, 7],
    };
    scene.fixture.host.publish_position(Lsn(300), &ended);
    let value = scene.read_value(1, |_, server, _| {
        let request = server.receive_request().unwrap();
        assert_eq!((request.lsn, &request.ended), (Lsn(300), &ended));
        send_reply(server, &request);
    });
    assert_eq!([value, scene.read_value(1, |_, _, _| {})], [1, 1]);
    let report = scene.fixture.host.take_channel_report();
    assert_eq!((report.page_count, report.miss_latencies[0].0), (1, 1));
}

#[test]
fn the_host_serves_marked_and_declined_blocks_and_those_of_a_closed_channel() {
    let mut scene = Scene::start();
    let keys = [1, 2].map(|block| BlockKey::new(scene.file, block));
    keys.iter()
        .for_each(|key| scene.fixture.host.mark_block(*key));
    scene
        .fixture
        .host
        .unmark_blocks(keys[1]..keys[1].get_successor());
    let value = scene.read_value(1, |fixture, _, key| serve_from_host(fixture, key));
    assert_eq!(
        [value, scene.read_value(2, serve_from_channel)],
        [HOST_VALUE, 2]
    );
    let value = scene.read_value(50, |fixture, server, key| {
        serve_from_channel(fixture, server, key);
        serve_from_host(fixture, key);
    });
    assert_eq!(value, HOST_VALUE);
    let value = scene.read_value(3, |fixture, server, key| {
        server.receive_request().unwrap();
        *server = ServerEnd::new(UnixStream::pair().unwrap().0.into(), None, LONG_TIMEOUT).unwrap();
        serve_from_host(fixture, key);
    });
    assert_eq!(value, HOST_VALUE);
}

#[test]
fn a_late_reply_replaces_no_newer_page_and_answers_no_other_request() {
    let mut scene = Scene::start();
    scene
        .fixture
        .host
        .set_channel_timeout(Duration::from_millis(1));
    for block in [1, 2] {
        let value = scene.read_value(block, |fixture, _, key| serve_from_host(fixture, key));
        assert_eq!(value, HOST_VALUE);
    }
    let key = BlockKey::new(scene.file, 1);
    write_page(&scene.fixture.backend, key, &build_page(2000, 77));
    serve_from_channel(&scene.fixture, &mut scene.server, key);
    scene.fixture.host.set_channel_timeout(LONG_TIMEOUT);
    assert_eq!(scene.read_value(3, serve_from_channel), 3);
    assert_eq!(scene.read_value(1, |_, _, _| {}), 77);
}

#[test]
fn predicted_blocks_share_one_exchange_and_declined_ones_go_to_the_host() {
    let mut scene = Scene::start();
    let request = scene.prefetch_blocks(&[4, 60, 8]);
    assert_eq!(
        scene.read_value(8, |_, server, _| send_reply(server, &request)),
        8
    );
    assert_eq!(scene.read_value(4, |_, _, _| {}), 4);
    let expected = ToHost::Fetch {
        file: scene.file,
        blocks: 60..61,
        priority: Priority::Prefetch,
    };
    assert_eq!(receive_message(&scene.fixture).0, expected);
}

#[test]
fn blocks_whose_replies_are_never_received_can_be_read_and_evicted() {
    let mut scene = Scene::start();
    scene.prefetch_blocks(&[4, 8]);
    // Another process has other channels.
    scene.fixture.backend.channels = Channels::default();
    scene.fixture.host.set_prefetch_forced(false);
    let value = scene.read_value(4, |fixture, _, key| serve_from_host(fixture, key));
    assert_eq!(value, HOST_VALUE);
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
    let mut scene = Scene::start();
    scene.fixture.host.allow_bypass();
    let (file, page) = (scene.file, build_page(2000, 77));
    let write_block = |scene: &Scene, block| {
        write_page(&scene.fixture.backend, BlockKey::new(file, block), &page)
    };
    (60..90).for_each(|block| write_block(&scene, block));
    let free_slot_count = scene.fixture.host.get_free_slot_count();
    let request = scene.prefetch_blocks(&[4, 5, 6]);
    assert_eq!(
        scene.read_value(4, |_, server, _| send_reply(server, &request)),
        4
    );
    write_block(&scene, 6);
    assert_eq!(
        [5, 6].map(|block| scene.read_value(block, |_, _, _| {})),
        [5, 77]
    );
    assert_eq!(
        scene.fixture.host.get_free_slot_count(),
        free_slot_count - 1
    );
    // Fetches without writes end the bypass.
    (10..30).for_each(|block| assert_eq!(scene.read_value(block, serve_from_channel), block as u8));
    assert_eq!(
        [28, 29].map(|block| scene.read_value(block, |_, _, _| {})),
        [28, 29]
    );
}
