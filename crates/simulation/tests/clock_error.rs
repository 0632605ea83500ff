//! The writer's estimate of its clock's error, between the grants of one renewal.

use log_protocol::{Acceptor, ClockError, Context, Goal, Now, Output, Proposer};
use simulation::fixture::{build_configuration, build_log_spec};
use std::{collections::HashMap, time::Duration};
use types::{Incarnation, Timestamp};

/// Returns the estimate after each grant. The members' clocks are ahead by `lead_milliseconds`.
fn collect_estimates(lead_milliseconds: [u64; 3]) -> Vec<ClockError> {
    let mut estimates = Vec::new();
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
            let error = Duration::from_millis(lead_milliseconds[disk.0 as usize]);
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
            estimates.extend(is_renewal.then(|| writer.get_clock_error()));
        }
        assert!(writer.get_lease_expiry() > Some(monotonic));
    }
    estimates
}

#[test]
fn one_wrong_member_causes_no_wait_after_an_idle_period() {
    assert_eq!(collect_estimates([400, 0, 0]), [ClockError::default(); 3]);
}

#[test]
#[should_panic(expected = "documented limit: a clock error of 2 ms is not waited out")]
fn commits_wait_out_any_proven_error() {
    for lag in [5, 2] {
        let estimate = collect_estimates([lag; 3]).pop().unwrap();
        assert!(
            estimate.lag == Duration::from_millis(lag),
            "documented limit: a clock error of {lag} ms is not waited out"
        );
    }
}
