//! Exhaustive checks of the log protocol. Each prints its number of states.

use log_protocol::Goal;
use simulation::{
    fixture::build_configuration,
    model::{
        check_model,
        log::{Actor, Budget, Event, LogModel},
    },
};
use types::LogConfiguration;

/// Their generation exceeds that of every writer beside them, so they may run elections.
const REACH_HEAD: Goal = Goal::ReachHead {
    writer_generation: 3,
};
const SYNCHRONIZE_MEMBERS: Goal = Goal::SynchronizeMembers {
    writer_generation: 3,
};

fn build_writer(writer_generation: u32, frame_count: u8) -> Actor {
    Actor {
        goal: Goal::Write { writer_generation },
        frame_count,
        generation: 1,
    }
}

fn build_controller(goal: Goal, generation: u32) -> Actor {
    Actor {
        goal,
        frame_count: 0,
        generation,
    }
}

/// Three members, and a first writer that is already elected.
fn build_model(actors: &[Actor], budget: Budget, expected_events: &[Event]) -> LogModel {
    LogModel {
        configurations: vec![build_configuration(1, &[0, 1, 2], None)],
        actors: actors.to_vec(),
        budget,
        has_initial_writer: true,
        expected_events: expected_events.to_vec(),
        ..LogModel::default()
    }
}

/// Moves the log through `member_lists`, with a joint configuration between each two.
fn build_configurations(member_lists: &[&[u64]]) -> Vec<LogConfiguration> {
    let mut configurations = vec![build_configuration(1, member_lists[0], None)];
    for (lists, generation) in member_lists.windows(2).zip((2..).step_by(2)) {
        configurations.push(build_configuration(generation, lists[0], Some(lists[1])));
        configurations.push(build_configuration(generation + 1, lists[1], None));
    }
    configurations
}

fn run_model(model: LogModel) {
    println!("{} states", check_model(model));
}

#[test]
fn elects_one_writer_per_term() {
    let actors = [build_writer(1, 1), build_writer(1, 1)];
    let events = [
        Event::Success { actor: 0 },
        Event::Success { actor: 1 },
        Event::Truncation,
    ];
    run_model(LogModel {
        has_initial_writer: false,
        ..build_model(&actors, Budget::default(), &events)
    });
}

#[test]
fn keeps_commits_with_delayed_replies() {
    let actors = [build_writer(1, 1), build_writer(2, 0)];
    let events = [
        Event::Success { actor: 1 },
        Event::Fenced { actor: 0 },
        Event::Truncation,
    ];
    run_model(LogModel {
        delays_replies: true,
        ..build_model(&actors, Budget::default(), &events)
    });
}

#[test]
fn keeps_commits_through_three_terms() {
    let actors = [build_writer(1, 1), build_writer(2, 1), build_writer(3, 0)];
    let events = [Event::Success { actor: 2 }, Event::Truncation];
    run_model(build_model(&actors, Budget::default(), &events));
}

#[test]
fn skips_to_the_archived_position() {
    let actors = [build_writer(1, 2), build_writer(2, 1)];
    let budget = Budget {
        archive_count: 1,
        ..Budget::default()
    };
    run_model(build_model(
        &actors,
        budget,
        &[Event::Skip, Event::Success { actor: 1 }],
    ));
}

#[test]
fn reaches_a_head_with_every_acknowledged_commit() {
    let actors = [
        build_writer(1, 1),
        build_controller(REACH_HEAD, 1),
        build_writer(2, 0),
    ];
    run_model(build_model(
        &actors,
        Budget::default(),
        &[Event::Success { actor: 1 }],
    ));
}

/// The replica also announces a commit, which the oracle checks against every later writer's log.
#[test]
fn finds_a_read_index_with_every_acknowledged_commit() {
    let actors = [
        build_writer(1, 1),
        build_controller(Goal::FindReadIndex, 1),
        build_writer(2, 0),
    ];
    let events = [Event::Success { actor: 1 }];
    run_model(build_model(&actors, Budget::default(), &events));
}

#[test]
fn waits_for_the_lease_across_a_restart_or_release() {
    let actors = [build_writer(1, 0), build_writer(2, 0)];
    let budget = Budget {
        tick_count: 2,
        restart_count: 1,
        close_count: 1,
        ..Budget::default()
    };
    run_model(LogModel {
        has_leases: true,
        ..build_model(&actors, budget, &[Event::Lease { actor: 1 }])
    });
}

#[test]
fn fences_a_writer_generation() {
    let actors = [
        build_writer(1, 1),
        build_controller(
            Goal::Fence {
                writer_generation: 2,
            },
            1,
        ),
    ];
    let budget = Budget {
        tick_count: 2,
        restart_count: 1,
        ..Budget::default()
    };
    run_model(LogModel {
        has_leases: true,
        ..build_model(&actors, budget, &[Event::Success { actor: 1 }])
    });
}

#[test]
fn survives_lost_messages() {
    let actors = [build_writer(1, 1), build_writer(2, 1)];
    let budget = Budget {
        reconnect_count: 1,
        ..Budget::default()
    };
    run_model(build_model(&actors, budget, &[Event::Success { actor: 1 }]));
}

/// The writer reaches a quorum of the old members that overlaps the controller's in one node.
#[test]
fn replaces_one_of_three_members_under_a_running_writer() {
    let actors = [build_writer(1, 1), build_controller(SYNCHRONIZE_MEMBERS, 2)];
    let events = [Event::Success { actor: 0 }, Event::Success { actor: 1 }];
    run_model(LogModel {
        configurations: build_configurations(&[&[0, 1, 2], &[0, 1, 3]]),
        partitions: vec![(0, 0), (1, 2)],
        ..build_model(&actors, Budget::default(), &events)
    });
}

/// With one member per list, the old and the new quorum are disjoint.
#[test]
fn replaces_all_members_during_an_election() {
    let controller = build_controller(SYNCHRONIZE_MEMBERS, 2);
    let actors = [build_writer(1, 1), controller, build_writer(2, 1)];
    let events = [Event::Success { actor: 1 }, Event::Success { actor: 2 }];
    run_model(LogModel {
        configurations: build_configurations(&[&[0], &[1]]),
        ..build_model(&actors, Budget::default(), &events)
    });
}

#[test]
fn adds_a_removed_member_again() {
    let [first, second] =
        [2, 4].map(|generation| build_controller(SYNCHRONIZE_MEMBERS, generation));
    let actors = [build_writer(1, 1), first, second];
    run_model(LogModel {
        configurations: build_configurations(&[&[0], &[1], &[0]]),
        ..build_model(&actors, Budget::default(), &[Event::Success { actor: 2 }])
    });
}

#[test]
fn ends_old_leases_before_a_membership_change_completes() {
    let successor = Actor {
        generation: 3,
        ..build_writer(2, 0)
    };
    let actors = [
        build_writer(1, 0),
        build_controller(SYNCHRONIZE_MEMBERS, 2),
        successor,
    ];
    let budget = Budget {
        tick_count: 2,
        ..Budget::default()
    };
    run_model(LogModel {
        configurations: build_configurations(&[&[0], &[1]]),
        has_leases: true,
        ..build_model(&actors, budget, &[Event::Success { actor: 2 }])
    });
}

/// The writer can stop in the middle of its election, after which the controller runs its own.
#[test]
fn reaches_the_head_after_an_abandoned_election() {
    let actors = [
        build_writer(1, 1),
        build_writer(2, 0),
        build_controller(REACH_HEAD, 1),
    ];
    let budget = Budget {
        tick_count: 1,
        ..Budget::default()
    };
    run_model(LogModel {
        partitions: vec![(1, 1), (1, 2), (2, 2)],
        ..build_model(
            &actors,
            budget,
            &[Event::Success { actor: 2 }, Event::Fenced { actor: 0 }],
        )
    });
}

fn build_confirmer() -> Actor {
    build_controller(
        Goal::ConfirmMembers {
            writer_generation: 1,
        },
        1,
    )
}

/// The first writer never reaches node 2, so node 1 holds one of the two copies of each commit.
fn build_rollback_model(actors: &[Actor]) -> LogModel {
    let budget = Budget {
        rollback_count: 1,
        ..Budget::default()
    };
    let successes = (0..actors.len()).map(|actor| Event::Success { actor });
    let events: Vec<_> = successes.chain([Event::Confirmation]).collect();
    LogModel {
        partitions: vec![(0, 2)],
        ..build_model(actors, budget, &events)
    }
}

#[test]
fn keeps_commits_while_a_controller_confirms_a_rolled_back_member() {
    run_model(build_rollback_model(&[
        build_writer(1, 1),
        build_confirmer(),
    ]));
}

#[test]
fn keeps_commits_while_the_writer_confirms_a_rolled_back_member() {
    run_model(LogModel {
        partitions: Vec::new(),
        ..build_rollback_model(&[build_writer(1, 1)])
    });
}

/// The two writers' quorums overlap only in the node that is rolled back.
#[test]
fn keeps_one_writer_when_a_vote_is_rolled_back() {
    let actors = [build_writer(1, 1), build_writer(2, 1)];
    run_model(LogModel {
        partitions: vec![(0, 2), (1, 0)],
        ..build_rollback_model(&actors)
    });
}

/// The first writer must ask node 0 about the rollback, although it has seen that disk as lost.
#[test]
fn keeps_one_writer_when_a_lost_disk_returns_before_a_rollback() {
    let actors = [build_writer(1, 1), build_writer(2, 1)];
    run_model(LogModel {
        partitions: vec![(0, 0), (1, 2)],
        remounted_node: Some(0),
        ..build_rollback_model(&actors)
    });
}

#[test]
fn discards_a_rolled_back_vote_after_a_confirmation() {
    let actors = [build_writer(1, 1), build_writer(2, 0), build_confirmer()];
    run_model(LogModel {
        partitions: vec![(0, 2), (1, 0)],
        undelayed_actor: Some(2),
        ..build_rollback_model(&actors)
    });
}

/// The writer relies on the catalog to show every successor, so the controller must not campaign.
#[test]
fn leaves_a_slow_election_to_the_writer_of_the_current_generation() {
    let controller = build_controller(
        Goal::SynchronizeMembers {
            writer_generation: 1,
        },
        1,
    );
    let mut model = LogModel {
        has_initial_writer: false,
        partitions: vec![(0, 2), (1, 0)],
        expected_events: vec![Event::Success { actor: 0 }, Event::Confirmation],
        ..build_rollback_model(&[build_writer(1, 1), controller])
    };
    model.budget.tick_count = 1;
    run_model(model);
}

/// The catalog keeps naming the first writer, whose quorum overlaps its successor's only in the node
/// that is rolled back.
#[test]
fn keeps_one_writer_when_a_designated_successor_is_forgotten() {
    let actors = [build_writer(1, 1), build_writer(2, 1)];
    run_model(LogModel {
        partitions: vec![(0, 2), (1, 0)],
        designated_actor: Some(1),
        ..build_rollback_model(&actors)
    });
}

#[test]
fn fences_a_writer_and_its_designated_successor() {
    let fence = Goal::Fence {
        writer_generation: 3,
    };
    let actors = [
        build_writer(1, 0),
        build_writer(2, 0),
        build_controller(fence, 1),
    ];
    let budget = Budget {
        tick_count: 2,
        ..Budget::default()
    };
    let events = [Event::Lease { actor: 1 }, Event::Success { actor: 2 }];
    run_model(LogModel {
        has_leases: true,
        partitions: vec![(0, 2), (1, 0), (2, 1)],
        designated_actor: Some(1),
        ..build_model(&actors, budget, &events)
    });
}

const SEAL: Goal = Goal::Seal {
    writer_generation: 2,
};

/// Parks a log of three members, and wakes it on `next_members` in configuration 4.
fn build_parking(next_members: &[u64]) -> Vec<LogConfiguration> {
    let open = build_configuration(1, &[0, 1, 2], None);
    let sealed = open.build_successor(true);
    let mut parked = sealed.build_successor(true);
    parked.members.clear();
    vec![
        open,
        sealed,
        parked,
        build_configuration(4, next_members, None),
    ]
}

fn build_woken_writer(frame_count: u8) -> Actor {
    Actor {
        generation: 4,
        ..build_writer(3, frame_count)
    }
}

/// The first writer is paused with a frame in flight. Node 2 can miss the seal, and then gets the log again.
#[test]
fn parks_and_wakes_beside_a_paused_writer() {
    let actors = [
        build_writer(1, 1),
        build_controller(SEAL, 2),
        build_woken_writer(1),
    ];
    let events = [
        Event::Success { actor: 0 },
        Event::Fenced { actor: 0 },
        Event::Success { actor: 2 },
    ];
    run_model(LogModel {
        configurations: build_parking(&[2, 3, 4]),
        partitions: vec![(1, 2), (2, 4)],
        ..build_model(&actors, Budget::default(), &events)
    });
}

/// The relay is that of a member which holds a frame that the seal has not seen.
#[test]
fn commits_no_tail_of_a_minority_after_the_seal() {
    let actors = [
        build_writer(1, 1),
        build_controller(SEAL, 2),
        build_controller(REACH_HEAD, 1),
    ];
    let events = [Event::Success { actor: 1 }, Event::Success { actor: 2 }];
    run_model(LogModel {
        configurations: build_parking(&[3])[..3].to_vec(),
        outdated_actor: Some(2),
        partitions: vec![(0, 0), (1, 2), (2, 0)],
        ..build_model(&actors, Budget::default(), &events)
    });
}

/// A host starts from a cached spec at any time, and reaches both the previous and the next members.
#[test]
fn recreates_no_parked_log_from_a_cached_spec() {
    let actors = [
        build_writer(1, 1),
        build_controller(SEAL, 2),
        build_woken_writer(1),
    ];
    let events = [Event::Fenced { actor: 0 }, Event::Success { actor: 2 }];
    run_model(LogModel {
        configurations: build_parking(&[2, 3, 4]),
        has_initial_writer: false,
        outdated_actor: Some(0),
        partitions: vec![(0, 0), (1, 2), (2, 4)],
        undelayed_actor: Some(1),
        ..build_model(&actors, Budget::default(), &events)
    });
}

#[test]
fn marks_the_head_of_a_cached_spec_after_a_wake() {
    let actors = [
        build_controller(SEAL, 2),
        build_woken_writer(1),
        build_controller(REACH_HEAD, 1),
    ];
    let events = [Event::Success { actor: 1 }, Event::Success { actor: 2 }];
    run_model(LogModel {
        configurations: build_parking(&[3]),
        has_initial_writer: false,
        outdated_actor: Some(2),
        ..build_model(&actors, Budget::default(), &events)
    });
}

#[test]
fn wakes_a_log_during_its_seal() {
    let mut configurations = build_parking(&[])[..2].to_vec();
    configurations.push(configurations[1].build_successor(false));
    let woken_writer = Actor {
        generation: 3,
        ..build_writer(3, 1)
    };
    let actors = [build_writer(1, 1), build_controller(SEAL, 2), woken_writer];
    let events = [Event::Success { actor: 1 }, Event::Success { actor: 2 }];
    run_model(LogModel {
        configurations,
        partitions: vec![(0, 0), (1, 2), (2, 1)],
        ..build_model(&actors, Budget::default(), &events)
    });
}

#[test]
fn ends_the_lease_before_a_log_is_parked() {
    let actors = [
        build_writer(1, 0),
        build_controller(SEAL, 2),
        build_woken_writer(0),
    ];
    let budget = Budget {
        tick_count: 2,
        ..Budget::default()
    };
    run_model(LogModel {
        configurations: build_parking(&[3]),
        has_leases: true,
        partitions: vec![(1, 2)],
        ..build_model(&actors, budget, &[Event::Lease { actor: 2 }])
    });
}

/// Node 1 is a member before and after. The controller with the cached spec reaches only the previous members.
#[test]
fn confirms_no_rolled_back_member_from_before_the_parking() {
    let confirm = Goal::ConfirmMembers {
        writer_generation: 1,
    };
    let actors = [
        build_controller(SEAL, 2),
        build_woken_writer(1),
        build_controller(confirm, 4),
    ];
    let budget = Budget {
        rollback_count: 1,
        ..Budget::default()
    };
    run_model(LogModel {
        configurations: build_parking(&[1, 3, 4]),
        has_initial_writer: false,
        outdated_actor: Some(2),
        partitions: vec![(0, 2), (1, 4), (2, 3), (2, 4)],
        undelayed_actor: Some(0),
        ..build_model(&actors, budget, &[Event::Success { actor: 1 }])
    });
}
