//! One session on a host that can be frozen together with its clock, with the production rule for
//! the client's clock.
//!
//! A later writer may start as soon as the last lease has ended in true time. So a request that is
//! answered without a verification must have been sent before that.

use read_protocol::{ClientClock, FilterState, Lease, SegmentAccount};
use stateright::{Model, Property};
use std::time::Duration;

const STEP_MILLISECONDS: u32 = 200;
const LEASE_STEPS: u8 = 2;
const END_STEP: u8 = 5;
const REQUEST_COUNT_MAX: u8 = 3;
const RENEWAL_COUNT_MAX: u8 = 2;
const REQUEST_BYTES: usize = 10;
/// The timestamps wrap around during the run.
const INITIAL_TICKS: u32 = u32::MAX - 250;
/// How far ahead of the client's clock the timestamp of a rejected segment is.
const REJECTED_LEAD_TICKS: u32 = 300;

#[derive(Clone, Copy, Debug)]
pub struct ReadModel;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    AdvanceTime,
    /// Only the true time and the client's clock advance.
    FreezeHost,
    SendRequest,
    DeliverRequest,
    /// TCP rejects this segment and the next, after the filter has seen them.
    DeliverDuplicate,
    DeliverFutureTimestamp,
    ReadRequest,
    RequestLease,
    GrantLease,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Request {
    sent_step: u8,
    is_delivered: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct ReadState {
    tick_milliseconds: u32,
    step: u8,
    lost_steps: u8,
    /// Orders reads against lease requests within one step of the host's clock.
    host_microseconds: u8,
    request: Option<Request>,
    request_count: u8,
    has_rejected_segment: bool,
    filter: FilterState,
    account: SegmentAccount,
    clock: ClientClock,
    lease: Lease,
    /// In true time.
    lease_end_step: u8,
    /// The host's time and the true step of a lease request that is not granted yet.
    renewal: Option<(Duration, u8)>,
    renewal_count: u8,
    /// For the last request that needed no verification, whether it was sent within the lease.
    was_answer_current: Option<bool>,
}

fn convert_steps(step_count: u8) -> Duration {
    Duration::from_millis(STEP_MILLISECONDS.into()) * step_count.into()
}

impl ReadState {
    /// Starts after the first reply and the client's answer to it.
    fn new(tick_milliseconds: u32) -> Self {
        let mut state = Self {
            tick_milliseconds,
            step: 0,
            lost_steps: 0,
            host_microseconds: 0,
            request: None,
            request_count: 0,
            has_rejected_segment: false,
            filter: FilterState {
                ticks: Some(INITIAL_TICKS),
                byte_count: REQUEST_BYTES as u64,
            },
            account: SegmentAccount::default(),
            clock: ClientClock::default(),
            lease: Lease {
                requested_at: Duration::ZERO,
                duration: convert_steps(LEASE_STEPS),
                clock_lag_nanoseconds: 0,
            },
            lease_end_step: LEASE_STEPS,
            renewal: None,
            renewal_count: 0,
            was_answer_current: None,
        };
        state.clock.record_reply(Duration::ZERO, 0);
        state.read_request(0);
        state
    }

    fn read_host_clock(&self) -> Duration {
        convert_steps(self.step - self.lost_steps)
            + Duration::from_micros(self.host_microseconds.into())
    }

    fn get_ticks(&self, step: u8) -> u32 {
        INITIAL_TICKS.wrapping_add(u32::from(step) * STEP_MILLISECONDS / self.tick_milliseconds)
    }

    fn filter_segment(&mut self, ticks: u32) {
        let is_later = |highest: &u32| ticks.wrapping_sub(*highest).cast_signed() >= 0;
        self.filter.ticks = self.filter.ticks.filter(is_later).and(Some(ticks));
        self.filter.byte_count += REQUEST_BYTES as u64;
    }

    fn read_request(&mut self, sent_step: u8) {
        let filter = self.filter;
        let timestamp = self
            .account
            .record_read(filter, REQUEST_BYTES, true, filter);
        let now = self.read_host_clock();
        let is_within_lease = self.clock.check_input(timestamp, now, self.lease);
        if is_within_lease && now < self.lease.requested_at + self.lease.duration {
            self.was_answer_current = Some(sent_step < self.lease_end_step);
        }
    }
}

impl Model for ReadModel {
    type State = ReadState;
    type Action = Action;

    fn init_states(&self) -> Vec<ReadState> {
        [1, 4].map(ReadState::new).into()
    }

    fn actions(&self, _: &ReadState, actions: &mut Vec<Action>) {
        actions.extend([
            Action::AdvanceTime,
            Action::FreezeHost,
            Action::SendRequest,
            Action::DeliverRequest,
            Action::DeliverDuplicate,
            Action::DeliverFutureTimestamp,
            Action::ReadRequest,
            Action::RequestLease,
            Action::GrantLease,
        ]);
    }

    fn next_state(&self, state: &ReadState, action: Action) -> Option<ReadState> {
        let mut next = state.clone();
        next.was_answer_current = None;
        match (action, &mut next.request) {
            (Action::AdvanceTime, _) if state.step < END_STEP => {
                (next.step, next.host_microseconds) = (state.step + 1, 0);
            }
            (Action::FreezeHost, _) if state.step < END_STEP => {
                (next.step, next.lost_steps) = (state.step + 1, state.lost_steps + 1);
            }
            (Action::SendRequest, None) if state.request_count < REQUEST_COUNT_MAX => {
                next.request_count += 1;
                next.request = Some(Request {
                    sent_step: state.step,
                    is_delivered: false,
                });
            }
            (Action::DeliverRequest, Some(request)) if !request.is_delivered => {
                request.is_delivered = true;
                let ticks = state.get_ticks(request.sent_step);
                next.filter_segment(ticks);
            }
            (Action::DeliverDuplicate, _) if !state.has_rejected_segment => {
                next.has_rejected_segment = true;
                next.filter_segment(INITIAL_TICKS);
            }
            (Action::DeliverFutureTimestamp, _) if !state.has_rejected_segment => {
                next.has_rejected_segment = true;
                next.filter_segment(
                    state
                        .get_ticks(state.step)
                        .wrapping_add(REJECTED_LEAD_TICKS),
                );
            }
            (Action::ReadRequest, &mut Some(request)) if request.is_delivered => {
                next.request = None;
                next.read_request(request.sent_step);
            }
            (Action::RequestLease, _)
                if state.renewal.is_none() && state.renewal_count < RENEWAL_COUNT_MAX =>
            {
                next.renewal_count += 1;
                let requested_at = state.read_host_clock() + Duration::from_micros(1);
                next.renewal = Some((requested_at, state.step));
                next.host_microseconds += 2;
            }
            (Action::GrantLease, _) => {
                let (requested_at, step) = next.renewal.take()?;
                next.lease.requested_at = requested_at;
                next.lease.clock_lag_nanoseconds =
                    convert_steps(state.lost_steps).as_nanos() as i64;
                next.lease_end_step = step + LEASE_STEPS;
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &ReadState| {
                state.was_answer_current != Some(false)
            }),
            Property::sometimes(
                "a request needs no verification after a short freeze and a rejected segment",
                |_, state: &ReadState| {
                    state.was_answer_current.is_some()
                        && state.lost_steps > 0
                        && state.has_rejected_segment
                },
            ),
        ]
    }
}
