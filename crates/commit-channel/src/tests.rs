use crate::{HostEnd, PostgresEnd, get_boot_time_nanoseconds, layout::RING_BYTES};
use std::{thread, time::Duration};

const PAGE_BYTES: u64 = 8192;
const START_LSN: u64 = 100 * PAGE_BYTES + 120;

fn create_channel() -> (HostEnd, PostgresEnd) {
    let host = HostEnd::create().unwrap();
    host.set_start_lsn(START_LSN);
    let wakeup = host.get_wakeup_descriptor().try_clone_to_owned().unwrap();
    let postgres = PostgresEnd::open(host.get_memory_descriptor(), wakeup).unwrap();
    (host, postgres)
}

fn get_expected_byte(lsn: u64) -> u8 {
    (lsn % 251) as u8
}

/// Writes the pages that hold `start_lsn..end_lsn`, with garbage past `end_lsn`.
fn write_pages(postgres: &PostgresEnd, start_lsn: u64, end_lsn: u64) {
    let page_lsn = start_lsn - start_lsn % PAGE_BYTES;
    let pages: Vec<u8> = (page_lsn..end_lsn.next_multiple_of(PAGE_BYTES))
        .map(|lsn| {
            if lsn < end_lsn {
                get_expected_byte(lsn)
            } else {
                0xff
            }
        })
        .collect();
    postgres.write_wal(page_lsn, &pages, |_| {});
}

/// Sleeps as the host does, so a lost wake-up hangs the test.
fn wait_for_wal(host: &HostEnd) {
    use rustix::event::{PollFd, PollFlags, poll};
    host.arm_wakeup();
    if host.get_unread_byte_count() == 0 {
        let wakeup = host.get_wakeup_descriptor();
        poll(&mut [PollFd::new(&wakeup, PollFlags::IN)], None).unwrap();
        rustix::io::read(wakeup, &mut [0; 8]).unwrap();
    }
}

#[test]
fn delivers_exactly_the_flushed_bytes_for_writes_of_any_size() {
    let (host, postgres) = create_channel();
    let sizes = [8, 8064, 8192, 40, 3 * RING_BYTES as u64 + 16, 2704].repeat(8);
    let final_lsn = START_LSN + sizes.iter().sum::<u64>();
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut lsn = START_LSN;
            for size in &sizes {
                write_pages(&postgres, lsn, lsn + size);
                lsn += size;
                postgres.publish_wal(lsn);
                postgres.wait_until_durable(7, lsn);
                assert_eq!(postgres.get_durable_lsn(), lsn);
            }
        });
        let mut lsn = START_LSN;
        while lsn < final_lsn {
            wait_for_wal(&host);
            host.read_wal(100_000, |bytes| {
                for byte in bytes {
                    assert_eq!(*byte, get_expected_byte(lsn), "wrong byte at {lsn}");
                    lsn += 1;
                }
            });
            host.set_durable_lsn(lsn);
        }
    });
}

#[test]
fn withholds_the_last_page_until_it_is_published() {
    let (host, postgres) = create_channel();
    write_pages(&postgres, START_LSN, START_LSN + PAGE_BYTES);
    assert_eq!(host.get_unread_byte_count() as u64, PAGE_BYTES - 120);
    postgres.publish_wal(START_LSN + PAGE_BYTES);
    assert_eq!(host.get_unread_byte_count() as u64, PAGE_BYTES);
}

#[test]
fn lease_is_requested_on_demand_and_revocation_is_final() {
    let (host, postgres) = create_channel();
    assert!(!host.is_lease_requested());
    assert!(!postgres.wait_for_lease(Duration::from_millis(1)));
    assert!(host.is_lease_requested());

    host.set_lease(get_boot_time_nanoseconds());
    assert!(!postgres.check_lease());

    let expiry = get_boot_time_nanoseconds() + 3_600_000_000_000;
    host.set_lease(expiry);
    assert!(postgres.check_lease());
    assert!(!host.is_lease_requested());

    host.revoke_lease();
    host.set_lease(expiry);
    assert!(!postgres.check_lease());
}

#[test]
fn verification_wakes_each_process_whose_time_it_has_passed() {
    let (host, postgres) = create_channel();
    let mut verified_time = 1 << 40;
    for step in [1, 40_000, 700_000, 1 << 20, 1 << 30] {
        host.set_verified_time(verified_time);
        thread::scope(|scope| {
            for time in [
                verified_time,
                verified_time + step / 2,
                verified_time + step - 1,
            ] {
                let (postgres, time) = (&postgres, Duration::from_nanos(time));
                scope.spawn(move || while !postgres.wait_for_verification(time, Duration::MAX) {});
            }
            thread::sleep(Duration::from_millis(20));
            verified_time += step;
            host.set_verified_time(verified_time);
        });
        assert!(!postgres.request_verification(Duration::from_nanos(verified_time)));
    }
}
