use super::*;
use std::time::Duration;

/// A client that sends requests at true times in milliseconds, to a host that verifies if it must.
struct Exchange {
    clock: ClientClock,
    tick_milliseconds: u64,
    lost_milliseconds: u64,
    lease: Lease,
}

impl Exchange {
    /// Sends the first reply at 4 ms.
    fn connect_client(tick_milliseconds: u64) -> Self {
        let mut exchange = Self {
            clock: ClientClock::default(),
            tick_milliseconds,
            lost_milliseconds: 0,
            lease: Lease {
                requested_at: Duration::ZERO,
                duration: Duration::from_millis(400),
                clock_lag_nanoseconds: 0,
            },
        };
        exchange.clock.record_reply(Duration::from_millis(4), 0);
        exchange
    }

    /// Runs a login, whose last message arrives at 10 ms.
    fn log_in(tick_milliseconds: u64) -> Self {
        let mut exchange = Self::connect_client(tick_milliseconds);
        assert!(!exchange.send_request(5) && !exchange.send_request(10));
        exchange
    }

    fn send_request(&mut self, time: u64) -> bool {
        // The timestamp wraps around during each test.
        let ticks = ((time / self.tick_milliseconds) as u32).wrapping_sub(50);
        let is_accepted = true;
        self.send_timestamp(time, Some(TcpTimestamp { ticks, is_accepted }))
    }

    fn send_timestamp(&mut self, time: u64, timestamp: Option<TcpTimestamp>) -> bool {
        let now = Duration::from_millis(time - self.lost_milliseconds);
        let is_within_lease = self.clock.check_input(timestamp, now, self.lease);
        if !is_within_lease || now > self.lease.requested_at + self.lease.duration / 2 {
            self.lease.requested_at = now + Duration::from_micros(1);
            self.lease.clock_lag_nanoseconds = self.lost_milliseconds as i64 * 1_000_000;
        }
        is_within_lease
    }
}

#[test]
fn busy_session_verifies_only_its_login_and_the_first_request_after_an_idle_period() {
    let mut exchange = Exchange::log_in(1);
    assert!((11..5000).all(|time| exchange.send_request(time)));
    assert!(!exchange.send_request(35_000));
    assert!((35_001..36_000).all(|time| exchange.send_request(time)));
}

#[test]
fn request_after_a_freeze_as_long_as_the_lease_verifies() {
    for (tick_milliseconds, lost_milliseconds) in [(1, 400), (1, 1 << 31), (4, 400), (500, 5000)] {
        let mut exchange = Exchange::log_in(tick_milliseconds);
        (11..3000).for_each(|time| _ = exchange.send_request(time));
        exchange.lost_milliseconds = lost_milliseconds;
        assert!(!exchange.send_request(3000 + lost_milliseconds));
    }
}

#[test]
fn slow_tick_is_no_evidence_even_if_a_freeze_makes_it_look_short() {
    let mut exchange = Exchange::log_in(4);
    exchange.lost_milliseconds = 300;
    assert!((320..2000).all(|time| !exchange.send_request(time)));
}

#[test]
fn slow_tick_is_no_evidence_if_a_freeze_delays_the_answer_to_the_first_reply() {
    let mut exchange = Exchange::connect_client(4);
    // Another session renews the lease before the answer, which was stamped at 4 ms, is read.
    exchange.lost_milliseconds = 300;
    exchange.lease.clock_lag_nanoseconds = 300_000_000;
    let (ticks, is_accepted) = (1_u32.wrapping_sub(50), true);
    exchange.send_timestamp(305, Some(TcpTimestamp { ticks, is_accepted }));
    exchange.send_request(310);
    exchange.lost_milliseconds += 600;
    assert!(!exchange.send_request(920));
}

#[test]
fn long_stop_of_the_client_clock_does_not_hide_a_later_freeze_of_equal_length() {
    let mut exchange = Exchange::log_in(1);
    (11..1000).for_each(|time| _ = exchange.send_request(time));
    // The client sleeps for 5 s, while other sessions renew the lease. Then the host loses 4.6 s.
    exchange.lease.requested_at = Duration::from_secs(6);
    exchange.lost_milliseconds = 4600;
    let (ticks, is_accepted) = (5600 - 50, true);
    assert!(!exchange.send_timestamp(10_600, Some(TcpTimestamp { ticks, is_accepted })));
}

#[test]
fn missing_or_decreasing_timestamp_ends_the_evidence() {
    let (ticks, is_accepted) = (40, true);
    for timestamp in [None, Some(TcpTimestamp { ticks, is_accepted })] {
        let mut exchange = Exchange::log_in(1);
        assert!(exchange.send_request(100));
        assert!(!exchange.send_timestamp(101, timestamp));
        assert!((102..1000).all(|time| !exchange.send_request(time)));
    }
}

#[test]
fn stopped_clock_is_no_evidence() {
    let mut exchange = Exchange::log_in(1);
    let (ticks, is_accepted) = (50, true);
    assert!(exchange.send_request(100));
    assert!(!exchange.send_timestamp(190, Some(TcpTimestamp { ticks, is_accepted })));
}

#[test]
fn read_beside_a_rejected_segment_is_unconfirmed_and_a_later_one_is_accepted() {
    let mut account = SegmentAccount::default();
    let mut read_bytes = |filtered_byte_count, byte_count, is_drained| {
        let state = FilterState {
            ticks: Some(7),
            byte_count: filtered_byte_count,
        };
        let timestamp = account.record_read(state, byte_count, is_drained, state);
        timestamp.unwrap().is_accepted
    };
    assert!(read_bytes(10, 10, true));
    assert!(!read_bytes(30, 10, true));
    assert!(!read_bytes(130, 60, false));
    assert!(read_bytes(130, 40, true));
}

#[test]
fn relay_frames_decode_however_the_stream_is_split() {
    let (ticks, is_accepted) = (9, true);
    let timestamp = Some(TcpTimestamp { ticks, is_accepted });
    let headers = [(3, None), (4, timestamp)].map(|it| encode_relay_header(it.0, it.1));
    let stream = [&headers[0][..], b"abc", &headers[1], b"defg"].concat();
    for part_length in 1..=stream.len() {
        let (mut decoder, mut payload) = (RelayDecoder::default(), Vec::new());
        for part in stream.clone().chunks_mut(part_length) {
            let length = decoder.remove_headers(part);
            payload.extend_from_slice(&part[..length]);
            assert!(payload.len() <= 3 || decoder.get_timestamp() == timestamp);
        }
        assert_eq!(payload, b"abcdefg");
    }
}

/// Returns whether the verification is requested at the input, and whether the output waits for it.
fn exchange_messages(session: &mut Session, input: &[u8], output: &[u8]) -> [bool; 2] {
    let is_requested = session.record_input(input, Duration::ZERO, false);
    let is_awaited = session.get_awaited_time(output).is_some();
    session.record_output(output);
    [is_requested, is_awaited]
}

#[test]
fn only_password_challenges_and_a_lone_begin_are_exempt() {
    const BEGIN_REPLY: &[u8] = b"C\0\0\0\x0aBEGIN\0Z\0\0\0\x05T";
    const CHALLENGE: &[u8] = b"R\0\0\0\x0a\0\0\0\x0br=";
    let (session, query) = (&mut { Session::INITIAL }, b"Q\0\0\0\x06x\0");
    assert_eq!(exchange_messages(session, b"p", CHALLENGE), [false; 2]);
    let ready = b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I";
    assert_eq!(exchange_messages(session, b"p\0\0\0\0c=", ready), [true; 2]);
    for output in [CHALLENGE, &[b"1\0\0\0\x04", BEGIN_REPLY].concat()] {
        assert_eq!(
            exchange_messages(&mut { *session }, query, output),
            [true; 2]
        );
    }
    let begin = b"Q\0\0\0\x0abegin\0";
    assert_eq!(exchange_messages(session, begin, BEGIN_REPLY), [false; 2]);
    // A pipelined statement follows without new input.
    assert!(session.get_awaited_time(BEGIN_REPLY).is_some());
}

#[test]
fn session_whose_requests_commit_asks_for_no_early_verification() {
    let mut session = Session::INITIAL;
    session.record_output(b"Z\0\0\0\x05I");
    let requests = [(); 3].map(|()| {
        let is_requested = session.record_input(b"B", Duration::ZERO, false);
        session.record_commit();
        is_requested
    });
    assert_eq!(requests, [true, true, false]);
}
