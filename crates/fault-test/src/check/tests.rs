//! A correct record passes, and each planted violation is reported under its promise.

use super::Promise::*;
use super::*;
use crate::record::ReadKind::*;

const SECOND: Time = 1_000_000;
const MAIN: &str = "shop/main";
const COPY: &str = "shop/copy";

/// Times are in seconds. The tenant exists from second 1, and the retention is 100 seconds.
struct RecordBuilder {
    events: Vec<Event>,
}

fn build_interval(start: Time, end: Time) -> Interval {
    let (start, end) = (start * SECOND, end * SECOND);
    Interval { start, end }
}

fn build_digest(ids: &[TransactionId]) -> Digest {
    Digest {
        row_count: ids.len() as i64,
        payload_hash_sum: ids.iter().map(|id| 1 << id).sum(),
        ..Digest::default()
    }
}

impl RecordBuilder {
    /// Odd IDs are in chain 0 and even IDs in chain 1. Transaction N is sent COMMIT at second
    /// 10 N, and acknowledged two seconds later.
    fn with_four_commits() -> Self {
        let settings = Settings {
            retention: 100 * SECOND,
            clock_tolerance: 0,
            chain_count: ORDINARY_CHAIN_COUNT,
            has_replica_reads: false,
        };
        let (branch, interval) = (MAIN.to_owned(), build_interval(0, 1));
        let tenant = Tenant { branch, interval };
        let events = vec![Event::Settings(settings), Event::Tenant(tenant)];
        let builder = Self { events }
            .add_commit(MAIN, 1, 0)
            .add_commit(MAIN, 2, 0);
        builder.add_commit(MAIN, 3, 1).add_commit(MAIN, 4, 2)
    }

    fn add_event(mut self, event: Event) -> Self {
        self.events.push(event);
        self
    }

    fn send_commit(self, branch: &str, id: TransactionId, previous_id: TransactionId) -> Self {
        self.add_event(Event::Transaction(Transaction {
            id,
            branch: branch.to_owned(),
            chain_index: usize::from(id.is_multiple_of(2)),
            previous_id,
            compute_id: id as i64 / 3,
            started_at: (id as Time * 10 - 1) * SECOND,
            commit_sent_at: id as Time * 10 * SECOND,
            delta: build_digest(&[id]),
            is_migration: id >= 3,
        }))
    }

    fn add_commit(self, branch: &str, id: TransactionId, previous_id: TransactionId) -> Self {
        let time = (id as Time * 10 + 2) * SECOND;
        self.send_commit(branch, id, previous_id)
            .add_event(Event::Acknowledgement { id, time })
    }

    fn add_read(self, branch: &str, kind: ReadKind, time: Time, ids: &[TransactionId]) -> Self {
        let mut heads = vec![NO_TRANSACTION; ORDINARY_CHAIN_COUNT];
        for &id in ids {
            heads[usize::from(id.is_multiple_of(2))] = id;
        }
        self.add_event(Event::Read(Read {
            branch: branch.to_owned(),
            kind,
            interval: build_interval(time, time),
            heads,
            digest: Some(build_digest(ids)),
        }))
    }

    fn request_copy(
        self,
        (source, branch): (&str, &str),
        time: Time,
        restore_time: Option<Time>,
        outcome: CopyOutcome,
    ) -> Self {
        self.add_event(Event::CopyRequest(CopyRequest {
            source: source.to_owned(),
            branch: branch.to_owned(),
            restore_time: restore_time.map(|time| time * SECOND),
            is_nearest_reachable: false,
            interval: build_interval(time, time),
            outcome,
        }))
    }

    /// Copies `MAIN` to `COPY` at second 45.
    fn copy_main(self, restore_time: Option<Time>, ids: &[TransactionId]) -> Self {
        self.request_copy((MAIN, COPY), 45, restore_time, CopyOutcome::Created)
            .add_read(COPY, ReadKind::First, 46, ids)
    }

    /// Refuses a restore at second 200.
    fn add_refusal(self, restore_time: Time, nearest: Option<Time>) -> Self {
        let nearest_reachable = nearest.map(|time| time * SECOND);
        let outcome = CopyOutcome::Refused { nearest_reachable };
        self.request_copy((MAIN, COPY), 200, Some(restore_time), outcome)
    }

    /// The operation lasts from second `start` for two seconds.
    fn change_key(self, kind: OperationKind, start: Time, key: &Key, value: Option<&str>) -> Self {
        self.add_event(Event::Operation(Operation {
            kind,
            interval: build_interval(start, start + 2),
            changes: vec![(key.clone(), value.map(str::to_owned))],
        }))
    }

    fn look_up_key(self, time: Time, key: &Key, value: Option<&str>) -> Self {
        self.add_event(Event::Lookup(Lookup {
            key: key.clone(),
            value: value.map(str::to_owned),
            interval: build_interval(time, time),
        }))
    }

    /// Lists pairs of an ID and a restore time at second 44.
    fn list_migrations(self, since: Time, migrations: &[(TransactionId, Time)]) -> Self {
        let migrations = migrations.iter().map(|&(id, time)| ListedMigration {
            id,
            restore_time: time * SECOND,
            action_restore_time: time * SECOND,
            earlier_commit_count: 0,
            connection_time: 0,
        });
        self.add_event(Event::HistoryListing(HistoryListing {
            branch: MAIN.to_owned(),
            interval: build_interval(44, 44),
            since: since * SECOND,
            migrations: migrations.collect(),
        }))
    }

    fn edit_first_migration(self, edit: impl FnOnce(&mut ListedMigration)) -> Self {
        self.edit_last_event(|event| match event {
            Event::HistoryListing(listing) => edit(&mut listing.migrations[0]),
            _ => panic!("the last event must be a listing"),
        })
    }

    fn edit_last_event(mut self, edit: impl FnOnce(&mut Event)) -> Self {
        edit(self.events.last_mut().unwrap());
        self
    }

    #[track_caller]
    fn expect_violations(self, expected: &[Promise]) {
        let report = check_record(&self.events);
        let promises: Vec<_> = report.violations.keys().copied().collect();
        assert_eq!(promises, expected, "{}", report.format_text());
    }
}

fn build_record() -> RecordBuilder {
    RecordBuilder::with_four_commits()
}

#[test]
fn accepts_a_correct_record_and_counts_its_events() {
    let record = build_record()
        .add_read(MAIN, Ordinary, 31, &[1, 2])
        .add_read(MAIN, Ordinary, 31, &[1, 2, 3])
        .copy_main(Some(25), &[1, 2])
        .add_commit(COPY, 5, 1)
        .add_commit(MAIN, 7, 3)
        .add_read(COPY, Last, 80, &[1, 2, 5])
        .add_read(MAIN, Last, 80, &[1, 2, 3, 4, 7]);
    let report = check_record(&record.events);
    assert_eq!(report.acknowledged_commit_count, 6);
    assert_eq!(report.compute_restart_count, 2);
    record.expect_violations(&[]);
}

#[test]
fn accepts_either_outcome_of_an_unacknowledged_commit() {
    for ids in [&[1, 2, 3, 4][..], &[1, 2, 3, 4, 5]] {
        let record = build_record().send_commit(MAIN, 5, 3);
        record.add_read(MAIN, Last, 60, ids).expect_violations(&[]);
    }
}

#[test]
fn detects_a_lost_last_commit() {
    let record = build_record().add_read(MAIN, Last, 60, &[1, 2, 3]);
    record.expect_violations(&[Durability]);
}

#[test]
fn detects_a_commit_that_a_new_writer_overwrote() {
    build_record()
        .add_commit(MAIN, 5, 1)
        .expect_violations(&[Durability]);
}

#[test]
fn detects_the_loss_of_an_unacknowledged_commit_that_was_read() {
    build_record()
        .send_commit(MAIN, 5, 3)
        .add_read(MAIN, Ordinary, 55, &[1, 2, 3, 4, 5])
        .add_commit(MAIN, 7, 3)
        .expect_violations(&[Durability]);
}

#[test]
fn detects_a_stale_read() {
    let record = build_record().add_read(MAIN, Ordinary, 33, &[1, 2]);
    record.expect_violations(&[FreshReads]);
}

#[test]
fn detects_a_stale_read_on_a_replica() {
    let record = build_record().add_read(MAIN, Replica, 33, &[1, 2]);
    record.expect_violations(&[FreshReads]);
}

#[test]
fn requires_a_commit_that_a_replica_has_shown() {
    for (kind, time, expected) in [
        (Replica, 51, &[][..]),
        (Replica, 53, &[FreshReads]),
        (Ordinary, 51, &[]),
        (Ordinary, 53, &[FreshReads]),
    ] {
        build_record()
            .send_commit(MAIN, 5, 3)
            .add_read(MAIN, Replica, 52, &[1, 2, 3, 4, 5])
            .add_read(MAIN, kind, time, &[1, 2, 3, 4])
            .expect_violations(expected);
    }
}

#[test]
fn detects_a_stale_read_inside_a_transaction() {
    build_record()
        .send_commit(MAIN, 5, 1)
        .add_commit(MAIN, 7, 3)
        .expect_violations(&[FreshReads]);
}

#[test]
fn detects_a_partial_transaction() {
    build_record()
        .add_read(MAIN, Last, 60, &[1, 2, 3, 4])
        .edit_last_event(|event| match event {
            Event::Read(read) => read.digest = Some(build_digest(&[1, 2, 3])),
            _ => unreachable!(),
        })
        .expect_violations(&[Atomicity]);
}

#[test]
fn detects_a_transaction_that_was_never_committed() {
    let record = build_record().add_read(MAIN, Ordinary, 5, &[9]);
    record.expect_violations(&[Atomicity]);
}

#[test]
fn detects_an_error_that_indicates_damage() {
    for (sqlstate, expected) in [
        ("XX001", &[Atomicity][..]),
        ("58030", &[Atomicity]),
        ("53100", &[Atomicity]),
        ("57P01", &[]),
    ] {
        let event = Event::SqlError {
            branch: MAIN.to_owned(),
            time: 0,
            sqlstate: sqlstate.to_owned(),
            message: String::new(),
        };
        build_record().add_event(event).expect_violations(expected);
    }
}

#[test]
fn detects_an_acknowledgement_without_a_quorum() {
    for (start, end, expected) in [(29, 33, &[Quorum][..]), (31, 41, &[])] {
        let interval = build_interval(start, end);
        build_record()
            .add_event(Event::QuorumOutage { interval })
            .expect_violations(expected);
    }
}

#[test]
fn detects_an_inexact_restore() {
    for (restore_time, ids, expected) in [
        (32, &[1, 2, 3][..], &[][..]),
        (31, &[1, 2, 3], &[]),
        (31, &[1, 2], &[]),
        (32, &[1, 2], &[ExactCopies]),
        (29, &[1, 2, 3], &[ExactCopies]),
        (35, &[1, 3], &[ExactCopies]),
    ] {
        build_record()
            .copy_main(Some(restore_time), ids)
            .expect_violations(expected);
    }
}

#[test]
fn detects_a_branch_that_lacks_an_acknowledged_commit() {
    build_record()
        .copy_main(None, &[1, 2, 3, 4])
        .expect_violations(&[]);
    build_record()
        .copy_main(None, &[1, 2, 3])
        .expect_violations(&[ExactCopies]);
}

#[test]
fn detects_a_copy_of_a_commit_that_the_source_discarded() {
    build_record()
        .send_commit(MAIN, 5, 3)
        .request_copy((MAIN, COPY), 55, None, CopyOutcome::Created)
        .add_read(COPY, First, 56, &[1, 2, 3, 4, 5])
        .add_commit(MAIN, 7, 3)
        .expect_violations(&[ExactCopies]);
}

#[test]
fn detects_a_restore_that_shrinks_when_repeated() {
    build_record()
        .copy_main(Some(31), &[1, 2, 3])
        .request_copy((MAIN, "shop/second"), 50, Some(31), CopyOutcome::Created)
        .add_read("shop/second", First, 51, &[1, 2])
        .expect_violations(&[ExactCopies]);
}

#[test]
fn checks_a_restore_of_a_copy_against_the_copys_lineage() {
    for (restore_time, ids, expected) in [
        (15, &[1][..], &[][..]),
        (15, &[], &[ExactCopies]),
        (44, &[1, 2], &[]),
        (44, &[1, 2, 3, 4], &[ExactCopies, Independence]),
        (55, &[1, 2, 5], &[]),
    ] {
        build_record()
            .copy_main(Some(25), &[1, 2])
            .add_commit(COPY, 5, 1)
            .request_copy(
                (COPY, "shop/x"),
                60,
                Some(restore_time),
                CopyOutcome::Created,
            )
            .add_read("shop/x", First, 61, ids)
            .expect_violations(expected);
    }
}

#[test]
fn detects_a_write_that_crosses_branches() {
    let build_copy = || build_record().copy_main(None, &[1, 2, 3, 4]);
    for (writer, reader) in [(COPY, MAIN), (MAIN, COPY)] {
        build_copy()
            .add_commit(writer, 5, 3)
            .add_read(reader, Last, 60, &[1, 2, 3, 4, 5])
            .expect_violations(&[Independence]);
    }
}

#[test]
fn detects_an_accepted_time_outside_the_window() {
    for (restore_time, expected) in [(99, &[Refusals][..]), (201, &[Refusals]), (150, &[])] {
        build_record()
            .request_copy((MAIN, COPY), 200, Some(restore_time), CopyOutcome::Created)
            .expect_violations(expected);
    }
}

#[test]
fn detects_a_wrong_refusal() {
    for (restore_time, nearest, expected) in [
        (50, Some(110), &[][..]),
        (300, Some(200), &[]),
        (50, None, &[Refusals]),
        (50, Some(90), &[Refusals]),
        (50, Some(130), &[Refusals]),
        (300, Some(150), &[Refusals]),
        (150, Some(149), &[Refusals]),
    ] {
        build_record()
            .add_refusal(restore_time, nearest)
            .expect_violations(expected);
    }
}

#[test]
fn excuses_a_refusal_during_a_fault_unless_the_service_named_that_instant() {
    let build_refusal = || {
        let (name, interval) = ("fault".to_owned(), build_interval(140, 210));
        // Without these commits, the record would also have a stall.
        build_record()
            .add_commit(MAIN, 9, 3)
            .add_commit(MAIN, 13, 9)
            .add_commit(MAIN, 17, 13)
            .add_event(Event::Scenario { name, interval })
            .add_refusal(150, Some(140))
    };
    build_refusal().expect_violations(&[]);
    build_refusal()
        .edit_last_event(|event| match event {
            Event::CopyRequest(request) => request.is_nearest_reachable = true,
            _ => unreachable!(),
        })
        .expect_violations(&[Refusals]);
}

#[test]
fn detects_a_url_that_reaches_the_wrong_side_of_a_promotion() {
    let key = Key::BranchName(MAIN.to_owned());
    for (time, value, expected) in [
        (49, Some(MAIN), &[][..]),
        (49, Some(COPY), &[Routing]),
        (51, Some(MAIN), &[]),
        (51, Some(COPY), &[]),
        (51, None, &[Routing]),
        (53, Some(MAIN), &[Routing]),
        (53, Some(COPY), &[]),
        (63, Some(MAIN), &[]),
        (63, Some(COPY), &[Routing]),
    ] {
        build_record()
            .change_key(OperationKind::Promotion, 50, &key, Some(COPY))
            .change_key(OperationKind::Promotion, 60, &key, Some(MAIN))
            .look_up_key(time, &key, value)
            .expect_violations(expected);
    }
}

#[test]
fn detects_a_branch_that_is_absent_before_its_deletion_or_after_its_undeletion() {
    let key = Key::BranchName(COPY.to_owned());
    for kind in [OperationKind::Deletion, OperationKind::Expiry] {
        for (time, expected) in [(49, &[Routing][..]), (55, &[]), (61, &[]), (63, &[Routing])] {
            build_record()
                .change_key(kind, 50, &key, None)
                .change_key(OperationKind::Undeletion, 60, &key, Some(COPY))
                .look_up_key(time, &key, None)
                .expect_violations(expected);
        }
    }
}

#[test]
fn detects_an_undeletion_that_is_refused_within_the_retention() {
    let key = Key::BranchName(COPY.to_owned());
    for (time, expected) in [(147, &[Undeletion][..]), (149, &[])] {
        build_record()
            .change_key(OperationKind::Deletion, 50, &key, None)
            .change_key(OperationKind::RefusedUndeletion, time, &key, None)
            .expect_violations(expected);
    }
}

#[test]
fn detects_a_password_that_is_rejected_before_its_rotation_or_accepted_after_it() {
    let key = Key::Password("shop/0".to_owned());
    for (time, is_accepted, expected) in [
        (49, true, &[][..]),
        (49, false, &[Passwords]),
        (51, true, &[]),
        (51, false, &[]),
        (53, true, &[Passwords]),
        (53, false, &[]),
    ] {
        build_record()
            .change_key(OperationKind::Rotation, 50, &key, None)
            .look_up_key(time, &key, is_accepted.then_some("shop/0"))
            .expect_violations(expected);
    }
}

#[test]
fn aborted_operation_explains_only_the_lookups_after_its_start() {
    for (kind, key, promise) in [
        (
            OperationKind::Rotation,
            Key::Password("shop/0".to_owned()),
            Passwords,
        ),
        (
            OperationKind::Deletion,
            Key::BranchName(COPY.to_owned()),
            Routing,
        ),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let recorder = Recorder::create(file.path()).unwrap();
        drop(recorder.begin_operation(kind, 50 * SECOND, vec![(key.clone(), None)]));
        recorder.flush_events().unwrap();
        let aborted = read_record(file.path()).unwrap().remove(0);
        build_record()
            .look_up_key(51, &key, None)
            .expect_violations(&[promise]);
        for (time, expected) in [(49, &[promise][..]), (51, &[])] {
            build_record()
                .add_event(aborted.clone())
                .look_up_key(time, &key, None)
                .expect_violations(expected);
        }
    }
}

#[test]
fn detects_a_tenant_that_answers_after_its_deletion() {
    let key = Key::BranchName(MAIN.to_owned());
    for (time, expected) in [(51, &[][..]), (55, &[Routing]), (63, &[])] {
        build_record()
            .change_key(OperationKind::TenantDeletion, 50, &key, None)
            .change_key(OperationKind::TenantUndeletion, 60, &key, Some(MAIN))
            .look_up_key(time, &key, Some(MAIN))
            .expect_violations(expected);
    }
}

#[test]
fn detects_a_wrong_row_of_the_dense_tenant() {
    for (count, expected) in [(4, &[][..]), (3, &[DenseRows])] {
        let event = Event::LedgerRead {
            branch: MAIN.to_owned(),
            time: 0,
            counts: vec![count],
            expected: vec![4],
        };
        build_record().add_event(event).expect_violations(expected);
    }
}

#[test]
fn detects_an_undo_that_is_partial_or_refused_within_the_retention() {
    for (outcome, time, sum_after, expected) in [
        (UndoOutcome::Applied, 50, 10, &[][..]),
        (UndoOutcome::Applied, 50, 4, &[Promise::Undo]),
        (UndoOutcome::OutOfRange, 50, 4, &[Promise::Undo]),
        (UndoOutcome::OutOfRange, 150, 4, &[]),
        (UndoOutcome::OutOfRange, 150, 7, &[Promise::Undo]),
    ] {
        let event = Event::Undo(crate::record::Undo {
            branch: MAIN.to_owned(),
            statement: String::new(),
            period: build_interval(40, 45),
            interval: build_interval(time, time),
            outcome,
            sum_before: 4,
            sum_after,
            sum_without_statement: 10,
        });
        build_record().add_event(event).expect_violations(expected);
    }
}

#[test]
fn detects_a_wrong_history_listing() {
    for (since, migrations, expected) in [
        (0, &[(3, 31), (4, 41)][..], &[][..]),
        (35, &[(4, 41)], &[]),
        (0, &[(4, 41)], &[History]),
        (35, &[(4, 41), (4, 41)], &[History]),
        (35, &[(4, 39)], &[History]),
        (35, &[(4, 41), (5, 51)], &[History]),
    ] {
        let record = build_record().send_commit(MAIN, 5, 3);
        record
            .list_migrations(since, migrations)
            .expect_violations(expected);
    }
}

#[test]
fn detects_a_listed_instant_whose_copy_holds_the_migration() {
    for (ids, expected) in [(&[1, 2][..], &[][..]), (&[1, 2, 3], &[History])] {
        build_record()
            .list_migrations(0, &[(3, 31), (4, 41)])
            .copy_main(Some(31), ids)
            .expect_violations(expected);
    }
}

/// The COMMIT of transaction 1 is in flight at second 11, so only the listing decides about it.
#[test]
fn detects_a_restore_at_whose_copy_holds_the_first_commit_of_the_action() {
    for (ids, expected) in [(&[][..], &[][..]), (&[1], &[History])] {
        build_record()
            .list_migrations(0, &[(3, 31), (4, 41)])
            .edit_first_migration(|migration| {
                migration.action_restore_time = 11 * SECOND;
                migration.earlier_commit_count = 1;
            })
            .copy_main(Some(11), ids)
            .expect_violations(expected);
    }
}

#[test]
fn detects_an_action_that_starts_before_its_session() {
    for (connection_second, expected) in [(20, &[][..]), (35, &[History])] {
        build_record()
            .list_migrations(0, &[(3, 31), (4, 41)])
            .edit_first_migration(|it| it.connection_time = connection_second * SECOND)
            .expect_violations(expected);
    }
}

#[test]
fn counts_a_stall_that_never_ends_as_a_commit_gap() {
    let (name, interval) = ("fault".to_owned(), build_interval(40, 100));
    let record = build_record().add_event(Event::Scenario { name, interval });
    let report = check_record(&record.events);
    assert_eq!(report.scenarios["fault"].commit_gap_max_seconds, 58.0);
}

fn build_scenario(name: &str, start: Time, end: Time) -> Event {
    let (name, interval) = (name.to_owned(), build_interval(start, end));
    Event::Scenario { name, interval }
}

#[test]
fn detects_a_commit_gap_above_a_minute() {
    for (name, end, expected) in [
        ("fault", 102, &[][..]),
        ("fault", 103, &[Recovery]),
        (EXTERNAL_SCENARIO, 103, &[]),
    ] {
        build_record()
            .add_event(build_scenario(name, 40, end))
            .expect_violations(expected);
    }
}

#[test]
fn detects_a_copy_that_opens_after_a_minute() {
    for (name, read_end, expected) in [
        ("fault", 230, &[][..]),
        ("fault", 231, &[Promise::Opening]),
        (EXTERNAL_SCENARIO, 231, &[]),
    ] {
        let opening = Event::Opening(crate::record::Opening {
            branch: COPY.to_owned(),
            creation: build_interval(45, 75),
            first_read: build_interval(200, read_end),
        });
        let record = build_record().add_event(build_scenario(name, 40, 50));
        record.add_event(opening).expect_violations(expected);
    }
}

#[test]
fn excuses_a_failed_copy_only_as_unavailable_during_a_fault() {
    for (code, time, expected) in [
        ("unavailable", 45, &[][..]),
        ("internal", 45, &[Promise::Opening]),
        ("unavailable", 30, &[Promise::Opening]),
        ("unavailable", 70, &[Promise::Opening]),
    ] {
        let outcome = CopyOutcome::Failed {
            message: String::new(),
            code: Some(code.to_owned()),
        };
        build_record()
            .add_event(build_scenario("fault", 40, 50))
            .request_copy((MAIN, COPY), time, None, outcome)
            .expect_violations(expected);
    }
}

#[test]
fn a_stream_may_repeat_commits_but_neither_skip_nor_invent_one() {
    let cases: [(&[TransactionId], &[Promise]); 5] = [
        (&[2, 3, 2, 3, 4], &[]),
        (&[1, 2, 3, 4], &[]),
        (&[3, 4], &[ChangeStream]),
        (&[2, 3], &[ChangeStream]),
        (&[2, 3, 4, 5], &[ChangeStream]),
    ];
    for (ids, expected) in cases {
        let mut record = build_record().send_commit(MAIN, 5, 3);
        for &id in ids {
            let (branch, time) = (MAIN.to_owned(), 60 * SECOND);
            record = record.add_event(Event::StreamedCommit(StreamedCommit { branch, id, time }));
        }
        let (branch, interval) = (MAIN.to_owned(), build_interval(15, 55));
        let record = record.add_event(Event::Stream { branch, interval });
        record.expect_violations(expected);
    }
}
