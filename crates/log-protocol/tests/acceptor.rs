//! Acceptor rules about faults that the model checks and the simulation do not inject.

use log_protocol::{
    Acceptor, Answer, Command, Confirmation, Context, Goal, LogPosition, Now, Output, Proposer,
    Rejection, Reply, Request,
};
use proptest::{collection::vec, prelude::*};
use std::time::Duration;
use types::{
    BranchId, BranchKey, DiskId, Frame, Incarnation, LogConfiguration, LogMember, LogPoint,
    LogSpec, Lsn, NodeAddress, Payload, TenantId, Term, Timestamp,
};

const DISK: DiskId = DiskId(7);
const CONTEXT: Context = Context {
    disk: DISK,
    incarnation: Incarnation::FIRST,
    started_at: Duration::ZERO,
    now: Now {
        monotonic: Duration::ZERO,
        wall: Timestamp::ZERO,
    },
    has_space: true,
};

fn build_spec() -> LogSpec {
    let node = NodeAddress {
        name: "log-1".into(),
        address: "127.0.0.1:1".into(),
    };
    LogSpec {
        key: BranchKey {
            tenant: TenantId(1),
            branch: BranchId(1),
        },
        start: LogPoint {
            lsn: Lsn(16),
            last_record_lsn: Lsn(8),
            max_commit_time: Timestamp::ZERO,
        },
        configuration: LogConfiguration {
            generation: 1,
            members: vec![LogMember { node, disk: DISK }],
            next_members: None,
            initial_incarnations: Vec::new(),
            credentials_version: None,
            is_sealed: false,
            base: None,
        },
    }
}

fn take_request(writer: &mut Proposer) -> Option<Request> {
    writer.take_output().map(|output| match output {
        Output::Send(request) => request,
        Output::Read(read) => panic!("unexpected {read:?}"),
    })
}

fn exchange_messages(writer: &mut Proposer, acceptor: &mut Acceptor) {
    while let Some(request) = take_request(writer) {
        let reply = acceptor.handle_request(request, &CONTEXT).reply;
        writer.handle_reply(DISK, reply, CONTEXT.now);
    }
}

/// Returns a writer that has committed one frame, and its acceptor.
fn commit_one_frame() -> (Proposer, Acceptor) {
    let query = Request::new(&build_spec(), DISK, Command::Query);
    let mut acceptor = Acceptor::create(&query, &CONTEXT).unwrap();
    let mut writer = Proposer::start(
        build_spec(),
        Goal::Write {
            writer_generation: 1,
        },
    );
    exchange_messages(&mut writer, &mut acceptor);
    let end = writer.append_frame(Payload::from_uncompressed("record"), Timestamp::ZERO);
    exchange_messages(&mut writer, &mut acceptor);
    assert_eq!(writer.get_commit(), end);
    (writer, acceptor)
}

#[test]
fn a_node_with_another_disk_does_not_vote() {
    let (_, mut acceptor) = commit_one_frame();
    let mut candidate = Proposer::start(
        build_spec(),
        Goal::Write {
            writer_generation: 2,
        },
    );
    let vote = take_request(&mut candidate).unwrap();
    let context = Context {
        disk: DiskId(8),
        ..CONTEXT
    };
    assert_eq!(Acceptor::create(&vote, &context), Err(Reply::WrongDisk));
    let outcome = acceptor.handle_request(vote, &context);
    assert_eq!(
        (outcome.reply, outcome.records),
        (Reply::WrongDisk, Vec::new())
    );
}

#[test]
fn a_full_disk_refuses_frames_but_learns_the_commit_position() {
    let (mut writer, mut acceptor) = commit_one_frame();
    writer.append_frame(types::Payload::from_uncompressed("record"), Timestamp::ZERO);
    let context = Context {
        has_space: false,
        ..CONTEXT
    };
    let reply = acceptor
        .handle_request(take_request(&mut writer).unwrap(), &context)
        .reply;
    let Reply::Answered { status, answer, .. } = reply else {
        panic!("unexpected {reply:?}");
    };
    assert_eq!(answer, Answer::Rejected(Rejection::DiskFull));
    assert_eq!(
        [Some(status.end), Some(status.commit)],
        [writer.get_commit(); 2]
    );
}

#[test]
fn a_tombstone_outlasts_a_restart_and_a_delayed_copy() {
    let (mut writer, mut acceptor) = commit_one_frame();
    let delete = Request::new(&build_spec(), DISK, Command::Delete);
    let mut state = acceptor.get_state().clone();
    for record in acceptor.handle_request(delete, &CONTEXT).records {
        state.apply_record(&record);
    }
    let mut acceptor = Acceptor::recover(
        state,
        Confirmation::new(CONTEXT.incarnation),
        Duration::ZERO,
    );
    writer.handle_connect(DISK);
    let outcome = acceptor.handle_request(take_request(&mut writer).unwrap(), &CONTEXT);
    assert_eq!(
        (outcome.reply, outcome.records),
        (Reply::Deleted, Vec::new())
    );
    assert_eq!(
        acceptor.advance_archived(writer.get_commit().unwrap()),
        None
    );
}

#[test]
fn an_idle_writer_has_no_timer() {
    let (mut writer, mut acceptor) = commit_one_frame();
    let monotonic = writer
        .get_deadline()
        .expect("the commit position is unannounced");
    writer.handle_timeout(Now {
        monotonic,
        ..CONTEXT.now
    });
    exchange_messages(&mut writer, &mut acceptor);
    assert_eq!(Some(acceptor.get_state().commit), writer.get_commit());
    assert_eq!(writer.get_deadline(), None);
}

#[test]
fn missed_fence_installs_the_mark_of_a_revocation() {
    let mut spec = build_spec();
    let disk = spec.configuration.members[0].disk;
    let mut state = log_protocol::AcceptorState::new(spec.clone());
    state.term = types::Term::new(1, 1);
    assert!(log_protocol::build_missed_fence(&spec, 1, disk, Some(&state)).is_none());
    spec.configuration.generation += 1;
    let request = log_protocol::build_missed_fence(&spec, 1, disk, Some(&state)).unwrap();
    assert_eq!(request.generation, spec.configuration.generation);
    assert_eq!(request.spec.as_deref(), Some(&spec));
}

/// The new member's rank equals the others', although it has no term map of the writer.
#[test]
fn new_member_that_skips_to_the_archived_position_is_no_abandoned_election() {
    for new_disk in [DiskId(DISK.0 - 1), DiskId(DISK.0 + 1)] {
        let (writer, mut old_member) = commit_one_frame();
        let mut joint = build_spec();
        let mut next_members = joint.configuration.members.clone();
        next_members[0].disk = new_disk;
        joint.configuration.next_members = Some(next_members);
        joint.configuration.generation += 1;
        let new_context = Context {
            disk: new_disk,
            ..CONTEXT
        };
        let query = Request::new(&joint, new_disk, Command::Query);
        let mut new_member = Acceptor::create(&query, &new_context).unwrap();
        for member in [&mut old_member, &mut new_member] {
            member
                .advance_archived(writer.get_commit().unwrap())
                .unwrap();
        }
        let goal = Goal::SynchronizeMembers {
            writer_generation: 1,
        };
        let (mut controller, mut now) = (Proposer::start(joint, goal), CONTEXT.now);
        while controller.get_completion().is_none() {
            assert_eq!(controller.get_stop_reason(), None, "{new_disk:?}");
            let Some(request) = take_request(&mut controller) else {
                now.monotonic = controller.get_deadline().unwrap();
                controller.handle_timeout(now);
                continue;
            };
            let disk = request.disk;
            let member = if disk == DISK {
                &mut old_member
            } else {
                &mut new_member
            };
            let context = Context {
                disk,
                now,
                ..CONTEXT
            };
            controller.handle_reply(disk, member.handle_request(request, &context).reply, now);
        }
        assert_eq!(new_member.get_state().term, Term::new(1, 1));
    }
}

fn build_position((lsn, election): (u64, u32)) -> LogPosition {
    LogPosition {
        lsn: Lsn(lsn),
        term: Term::new(1, election),
        max_commit_time: Timestamp::ZERO,
    }
}

/// The term maps come from the wire format, which admits any order of terms and positions.
fn generate_command() -> impl Strategy<Value = Command> {
    let position = || (14..30u64, 0..4u32).prop_map(build_position);
    let term = || (0..4u32).prop_map(|election| Term::new(1, election));
    let term_map = (position(), any::<bool>(), vec((term(), position()), 0..3));
    let frame = (position(), 1..4usize).prop_map(|(start, length)| Frame {
        term: start.term,
        start_lsn: start.lsn,
        max_commit_time: Timestamp::ZERO,
        payload: Payload::from_uncompressed(vec![0; length]),
    });
    prop_oneof![
        term().prop_map(|term| Command::Vote { term }),
        term_map.prop_map(|(archived, starts_at_archived, mut starts)| {
            if starts_at_archived && let Some(first) = starts.first_mut() {
                first.1 = archived;
            }
            let encoded = postcard::to_stdvec(&(archived, starts)).unwrap();
            let term_map = postcard::from_bytes(&encoded).unwrap();
            Command::Synchronize { term_map }
        }),
        (term(), vec(frame, 0..2), position(), position()).prop_map(
            |(term, frames, commit, archived)| Command::Append {
                term,
                frames,
                commit,
                archived,
            }
        ),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn contradictory_requests_leave_a_valid_state(commands in vec(generate_command(), 1..12)) {
        let (_, mut acceptor) = commit_one_frame();
        let mut replayed = acceptor.get_state().clone();
        for command in commands {
            let previous = acceptor.get_state().clone();
            let request = Request::new(&build_spec(), DISK, command);
            for record in acceptor.handle_request(request, &CONTEXT).records {
                replayed.apply_record(&record);
            }
            assert_eq!(previous.check_transition(acceptor.get_state()), Ok(()));
            assert_eq!(&replayed, acceptor.get_state());
        }
    }
}

#[test]
fn an_early_grant_acknowledges_no_frame_and_ends_with_a_vote() {
    let (mut writer, mut acceptor) = commit_one_frame();
    let (mut grants, commit) = (log_protocol::EarlyGrants::default(), writer.get_commit());
    writer.request_lease(CONTEXT.now);
    let renewal = take_request(&mut writer).unwrap();
    assert_eq!(grants.grant_lease(&mut acceptor, &renewal, &CONTEXT), None);
    grants.record_durable_reply(&acceptor.handle_request(renewal.clone(), &CONTEXT).reply);

    writer.append_frame(Payload::from_uncompressed("record"), Timestamp::ZERO);
    let _unwritten = acceptor.handle_request(take_request(&mut writer).unwrap(), &CONTEXT);
    let reply = grants.grant_lease(&mut acceptor, &renewal, &CONTEXT);
    writer.handle_reply(DISK, reply.unwrap(), CONTEXT.now);
    assert_eq!(writer.get_commit(), commit);

    let term = Term::new(2, 1);
    let vote = Request::new(&build_spec(), DISK, Command::Vote { term });
    let _unwritten = acceptor.handle_request(vote, &CONTEXT);
    assert_eq!(grants.grant_lease(&mut acceptor, &renewal, &CONTEXT), None);
}
