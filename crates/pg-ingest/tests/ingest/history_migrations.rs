//! Which commits the history counts as one migration.

use crate::harness::Recording;
use crate::history::History;
use stock_postgres::StockPostgres;

/// `write_slowly` makes its transaction a slow step that writes over 16 MiB of log. `wait_for_checkout`
/// returns after [`CHECKOUT`] has committed.
const SETUP: &str = "
    CREATE TABLE schema_migrations (version int);
    CREATE TABLE alembic_version (version_num int);
    CREATE TABLE bun_migrations (id int);
    CREATE TABLE _prisma_migrations (id int, finished_at date);
    CREATE TABLE users AS SELECT generate_series(1, 1500) id, 0 plan;
    CREATE TABLE carts AS SELECT generate_series(1, 12) id;
    CREATE TABLE clicks (id int);
    CREATE PROCEDURE write_slowly() LANGUAGE sql AS
        'SELECT pg_switch_wal(); INSERT INTO clicks VALUES (1); SELECT pg_switch_wal(), pg_sleep(1.2)';
    CREATE PROCEDURE wait_for_checkout() LANGUAGE plpgsql AS 'BEGIN
        PERFORM pg_advisory_lock(1);
        WHILE EXISTS (TABLE carts) LOOP PERFORM pg_sleep(0.01); END LOOP; END';
    SELECT pg_sleep(2.1);";
const CHECKOUT: &str = "DO 'BEGIN
    WHILE NOT EXISTS (SELECT FROM pg_locks WHERE locktype = ''advisory'') LOOP PERFORM pg_sleep(0.01); END LOOP;
    DELETE FROM carts; END'";
const INSERT_ROW: &str = "INSERT INTO schema_migrations VALUES (1);";

async fn check_script(script: &str, expected: &[&str]) {
    assert_eq!(list_events(script).await, expected, "{script}");
}

/// Returns the events of `script`, without bursts.
async fn list_events(script: &str) -> Vec<String> {
    let recording = Recording::new(StockPostgres::initialize(""), |server| {
        server.run_sql(SETUP);
        std::thread::scope(|scope| {
            if script.contains("wait_for_checkout") {
                scope.spawn(|| server.run_sql(CHECKOUT));
            }
            server.run_sql(script);
        });
    });
    let history = History::ingest_points(&recording, &recording.list_points(), usize::MAX).await;
    let mut events = history.format_events(None).await;
    events.retain(|event| !event.contains("burst"));
    events.split_off(SETUP.matches("CREATE").count())
}

#[tokio::test(flavor = "multi_thread")]
async fn other_traffic_does_not_join_an_earlier_event_to_a_migration() {
    check_script(
        &format!(
            "DELETE FROM carts; CALL write_slowly(); CREATE INDEX i ON carts (id); {INSERT_ROW}"
        ),
        &[
            "delete public.carts 12",
            "create_index public.carts i migration=1/2",
        ],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_step_joins_schema_changes_but_not_rows_of_other_tables() {
    let backfill = "BEGIN; UPDATE users SET plan = 1; CALL write_slowly(); COMMIT;";
    check_script(
        &format!("DELETE FROM carts; {backfill} {INSERT_ROW} ALTER TABLE carts ADD a int; {backfill} {backfill} {INSERT_ROW}"),
        &[
            "delete public.carts 12",
            "update public.users 1500 migration=1/2",
            "add_column public.carts a migration=1/4",
            "update public.users 1500 migration=2/4",
            "update public.users 1500 migration=3/4",
        ],
    )
    .await;
}

/// The log is the same if the backfill starts 1.2 s after an application's delete.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an idle branch does not record when a step started")]
async fn a_migration_starts_with_its_row_changes_before_a_slow_step() {
    let script = format!(
        "DELETE FROM carts; BEGIN; UPDATE users SET plan = 1; CALL write_slowly(); COMMIT; {INSERT_ROW}"
    );
    assert_eq!(
        list_events(&script).await[0],
        "delete public.carts 12 migration=1/3",
        "known issue: an idle branch does not record when a step started"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delete_during_a_slow_step_is_no_part_of_its_migration() {
    for step in [
        "UPDATE users SET plan = 1; CALL wait_for_checkout(); CALL write_slowly()",
        "UPDATE users SET plan = 1; CALL write_slowly(); CALL wait_for_checkout()",
    ] {
        check_script(
            &format!("ALTER TABLE users ADD a int; BEGIN; {step}; COMMIT; {INSERT_ROW}"),
            &[
                "add_column public.users a migration=1/3",
                "delete public.carts 12",
                "update public.users 1500 migration=2/3",
            ],
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backfill_of_an_altered_table_may_write_late() {
    check_script(
        &format!(
            "ALTER TABLE users ADD a int; CALL write_slowly(); DELETE FROM carts; CALL write_slowly();
             UPDATE users SET a = 1; {INSERT_ROW}"
        ),
        &[
            "add_column public.users a migration=1/3",
            "delete public.carts 12",
            "update public.users 1500 migration=2/3",
        ],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_does_not_include_the_row_of_another() {
    check_script(
        &format!(
            "{INSERT_ROW} ALTER TABLE users ADD a int; SELECT pg_sleep(2.1);
             INSERT INTO alembic_version VALUES (1); ALTER TABLE users ADD b int;
             UPDATE alembic_version SET version_num = 2; UPDATE alembic_version SET version_num = 3;
             ALTER TABLE users ADD c int;"
        ),
        &[
            "add_column public.users a",
            "add_column public.users b migration=1/2",
            "add_column public.users c",
        ],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tool_may_insert_its_row_before_or_after_the_work() {
    let row = "INSERT INTO bun_migrations VALUES (1);";
    check_script(
        &format!(
            "{row} ALTER TABLE users ADD a int; {row} ALTER TABLE users ADD b int; SELECT pg_sleep(2.1);
             ALTER TABLE users ADD c int; {row} ALTER TABLE users ADD d int; {row}"
        ),
        &[
            "add_column public.users a migration=2/2",
            "add_column public.users b migration=2/2",
            "add_column public.users c migration=1/2",
            "add_column public.users d migration=1/2",
        ],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_migration_includes_the_insert_that_started_it() {
    let start = "INSERT INTO _prisma_migrations VALUES (1);";
    let finish = "UPDATE _prisma_migrations SET finished_at = now();".repeat(2);
    check_script(
        &format!(
            "{start} SELECT pg_sleep(1.1); UPDATE users SET plan = 1; {finish}
             {start} ALTER TABLE users ADD a int; SELECT pg_sleep(1.1); DELETE FROM carts;
             SELECT pg_sleep(1.1); ALTER TABLE users ADD b int; {finish}
             {start} ALTER TABLE users ADD c int;"
        ),
        &[
            "update public.users 1500 migration=2/4",
            "add_column public.users a migration=2/5",
            "delete public.carts 12",
            "add_column public.users b migration=3/5",
            "add_column public.users c migration=2/2",
        ],
    )
    .await;
}

/// Even with a new clock hour among them, some of these batches have no summary.
fn build_batches() -> String {
    let build_batch = |index| format!("UPDATE users SET plan = 1 WHERE id % 25 = {index};");
    (0..25).map(build_batch).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_includes_all_of_its_batches() {
    let script = format!(
        "ALTER TABLE users ADD a int; {} UPDATE users SET plan = 2 WHERE id = 1;
         ALTER TABLE users DROP plan; {INSERT_ROW}",
        build_batches().replace(';', "; SELECT pg_sleep(0.1);")
    );
    let events = list_events(&script).await;
    assert_eq!(
        [&events[0], &events[events.len() - 1]],
        [
            "add_column public.users a migration=1/28",
            "drop_column public.users plan migration=27/28"
        ]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_continues_after_a_migration_is_no_part_of_it() {
    let batches = build_batches().replace(';', "; SELECT pg_sleep(0.1);");
    let script = format!("{batches} ALTER TABLE carts ADD a int; {INSERT_ROW} {batches}");
    check_job_is_excluded(&script).await;
}

fn get_hour() -> impl PartialEq {
    types::Timestamp::now().0 / 3_600_000_000
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_may_consist_of_batches() {
    let script = format!("{} {INSERT_ROW}", build_batches());
    let (first_hour, events) = (get_hour(), list_events(&script).await);
    assert!(
        events[0] == "update public.users 60 migration=1/26" || get_hour() != first_hour,
        "{events:?}"
    );
}

async fn check_job_is_excluded(script: &str) {
    let (first_hour, events) = (get_hour(), list_events(script).await);
    let expected = "add_column public.carts a migration=1/2".to_owned();
    // A new clock hour makes ten more batches events.
    assert!(
        events.contains(&expected) || get_hour() != first_hour,
        "{events:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_includes_all_commits_of_a_slow_concurrent_index_build() {
    let script = format!(
        "CREATE FUNCTION sleep_once(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN PERFORM pg_sleep(1.1) WHERE id = 1; RETURN id; END';
         CREATE INDEX CONCURRENTLY i ON carts (sleep_once(id)); {INSERT_ROW}"
    );
    let expected = [
        "create_function sleep_once migration=1/5",
        "create_index public.carts i migration=2/5",
        "alter_table public.carts migration=3/5",
        "alter_table public.carts migration=4/5",
    ];
    check_script(&script, &expected).await;
}

/// The log is the same if the second row is that of another migration without events.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a squashed migration omits its further rows")]
async fn a_squashed_migration_includes_all_of_its_rows() {
    assert_eq!(
        list_events(&format!("DROP TABLE carts; {INSERT_ROW} {INSERT_ROW}")).await,
        ["drop_table public.carts migration=1/3"],
        "known issue: a squashed migration omits its further rows"
    );
}

async fn check_event(script: &str, expected: &str, message: &str) {
    let events = list_events(script).await;
    assert!(
        events.iter().any(|event| event == expected),
        "{message}: {events:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_ends_at_a_migration_is_no_part_of_it() {
    let batches = build_batches().replace(';', "; SELECT pg_sleep(0.1);");
    check_job_is_excluded(&format!(
        "{batches} ALTER TABLE carts ADD a int; {INSERT_ROW}"
    ))
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_starts_with_schema_changes_is_no_part_of_a_migration() {
    let batches = build_batches().replace(';', "; SELECT pg_sleep(0.1);");
    check_job_is_excluded(&format!(
        "TRUNCATE clicks; CREATE TEMPORARY TABLE ids (id int); ALTER TABLE ids ADD a int;
         CREATE TABLE staging (id int); ALTER TABLE staging ADD PRIMARY KEY (id), ADD a int;
         CREATE MATERIALIZED VIEW totals AS SELECT 1; REFRESH MATERIALIZED VIEW totals;
         CREATE INDEX i ON users (id); {batches} ALTER TABLE carts ADD a int; {INSERT_ROW}"
    ))
    .await;
}

/// The log is the same if a job creates the table, and the migration ends that job.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a migration omits the batches before its column changes")]
async fn a_migration_includes_its_batches_after_a_new_table() {
    let batches = build_batches();
    check_event(
        &format!("CREATE TABLE plans (); {batches} ALTER TABLE users DROP plan; {INSERT_ROW}"),
        "drop_column public.users plan migration=27/28",
        "known issue: a migration omits the batches before its column changes",
    )
    .await;
}

/// The log is the same if the batches are those of a job that the migration ends.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a migration omits the batches before its schema changes")]
async fn a_migration_starts_with_its_batches() {
    let batches = build_batches();
    check_event(
        &format!("{batches} ALTER TABLE users DROP plan; {INSERT_ROW}"),
        "drop_column public.users plan migration=26/27",
        "known issue: a migration omits the batches before its schema changes",
    )
    .await;
}

fn build_prisma_migration(work: &str) -> String {
    format!(
        "INSERT INTO _prisma_migrations VALUES (1); {work};
         UPDATE _prisma_migrations SET finished_at = now();"
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_prisma_migration_excludes_other_sessions() {
    let create_trigger = "
        CREATE FUNCTION create_receipt() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN CREATE TABLE receipt (); RETURN NULL; END';
        CREATE TRIGGER t AFTER DELETE ON carts EXECUTE FUNCTION create_receipt();";
    let migration = build_prisma_migration(
        "SELECT pg_sleep(1.1); TRUNCATE clicks;
         BEGIN; ALTER TABLE users ADD a int; SELECT pg_sleep(1.1); CALL wait_for_checkout(); COMMIT",
    );
    for setup in ["", create_trigger] {
        let script = format!("{setup} {migration}");
        check_event(&script, "add_column public.users a migration=2/3", &script).await;
    }
}

/// The log is the same if another session drops the table.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a Prisma migration omits its steps between two gaps")]
async fn a_prisma_migration_includes_its_step_between_two_gaps() {
    check_event(
        &build_prisma_migration(
            "SELECT pg_sleep(1.1); DROP TABLE carts; SELECT pg_sleep(1.1); ALTER TABLE users ADD a int",
        ),
        "add_column public.users a migration=3/4",
        "known issue: a Prisma migration omits its steps between two gaps",
    )
    .await;
}

/// Opens a transaction whose first write follows a commit that is over a second late.
const LATE_BACKFILL: &str = "SELECT pg_sleep(1.1); INSERT INTO clicks VALUES (1);
    BEGIN; UPDATE users SET plan = 1; CALL write_slowly();";

#[tokio::test(flavor = "multi_thread")]
async fn a_backfill_may_write_late_after_a_column_change_of_another_table() {
    let script = format!("ALTER TABLE carts ADD a int; {LATE_BACKFILL} COMMIT; {INSERT_ROW}");
    check_event(&script, "add_column public.carts a migration=1/3", &script).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_schema_change_between_two_truncations_may_write_late() {
    let row = format!("BEGIN; TRUNCATE schema_migrations; {INSERT_ROW} COMMIT;");
    let script = format!("{row} {LATE_BACKFILL} ALTER TABLE carts ADD a int; COMMIT; {row}");
    check_event(&script, "add_column public.carts a migration=2/3", &script).await;
}

/// The log is the same if the delete is an application's.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a late first write splits a migration")]
async fn a_migration_starts_with_its_delete_before_a_late_backfill() {
    check_event(
        &format!("DELETE FROM users WHERE id <= 500; {LATE_BACKFILL} COMMIT; {INSERT_ROW}"),
        "delete public.users 500 migration=1/3",
        "known issue: a late first write splits a migration",
    )
    .await;
}

/// The log is the same if the first schema change and the insert are those of other sessions.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a slow step without events splits a migration")]
async fn a_migration_continues_after_a_slow_insert() {
    check_event(
        &format!(
            "ALTER TABLE carts ADD a int; CALL write_slowly(); DROP TABLE users; {INSERT_ROW}"
        ),
        "add_column public.carts a migration=1/3",
        "known issue: a slow step without events splits a migration",
    )
    .await;
}
