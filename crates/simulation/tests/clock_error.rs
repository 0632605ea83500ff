//! The writer's estimate of its clock's error, between the grants of one renewal.

use log_protocol::{Acceptor, ClockError, Context, Goal, Now, Output, Proposer};
use simulation::fixture::{build_configuration, build_log_spec};
use std::{collections::HashMap, time::Duration};
use types::{DiskId, Incarnation, Timestamp};

#[test]
fn one_wrong_member_causes_no_wait_after_an_idle_period() {
    let spec = build_log_spec(build_configuration(1, &[0, 1, 2], None));
    let mut writer = Proposer::start(
        spec,
        Goal::Write {
            writer_generation: 1,
        },
    );
    let mut acceptors = HashMap::new();
    for monotonic in [10, 20].map(Duration::from_secs) {
        let now = Now {
            monotonic,
            wall: Timestamp::ZERO + monotonic,
        };
        let is_renewal = writer.get_lease_expiry().is_some();
        if is_renewal {
            writer.verify_term(monotonic - Duration::from_millis(1), now);
        }
        while let Some(Output::Send(request)) = writer.take_output() {
            let disk = request.disk;
            let error = Duration::from_millis(if disk == DiskId(0) { 400 } else { 0 });
            let context = Context {
                disk,
                incarnation: Incarnation::FIRST,
                started_at: Duration::ZERO,
                now: Now {
                    wall: now.wall + error,
                    ..now
                },
                has_space: true,
            };
            let acceptor = acceptors
                .entry(disk)
                .or_insert_with(|| Acceptor::create(&request, &context).unwrap());
            writer.handle_reply(disk, acceptor.handle_request(request, &context).reply, now);
            assert!(!is_renewal || writer.get_clock_error() == ClockError::default());
        }
        assert!(writer.get_lease_expiry() > Some(monotonic));
    }
}
