//! Streams the rows and large objects of a snapshot into the target.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Context;
use futures::future::try_join_all;

use super::programs::{build_psql_command, check_output, format_array, run_psql, spawn_command};
use super::progress::Progress;
use super::session::Session;
use super::snapshot::Snapshot;
use super::source::Source;

/// Well below the kernel's limit for the arguments of one process.
const STATEMENT_BYTES_PER_PROCESS: usize = 128 << 10;

/// A larger table is copied in ranges of this size, 32 MiB.
const BLOCKS_PER_TASK: u32 = 4096;
const WORKER_CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

const JOIN_SNAPSHOT: &str = concat!(
    include_str!("dump_settings.sql"),
    "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT :'snapshot'"
);

/// A request that waits behind a `TRUNCATE` would never end, because that waits for the snapshot's own session.
const LOCK_WITHOUT_WAIT: &str = r"SELECT format('LOCK ONLY %s IN ACCESS SHARE MODE NOWAIT', id) FROM unnest(:'table_ids'::oid[]::regclass[]) id \gexec";

/// The settings of `pg_restore`.
const LOAD_SETTINGS: &str = "SET search_path = ''; SET xmloption = content; SET row_security = off; SET client_min_messages = error;
SELECT count(set_config(name, '0', false)) FROM pg_settings WHERE name IN ('statement_timeout', 'lock_timeout', 'transaction_timeout')";

/// An extension gives each of its configuration tables a condition, which selects the users' rows.
const COPY_TABLE: &str = r"
SELECT format('COPY %s TO STDOUT (ENCODING %L)', CASE WHEN condition <> '' OR :'range' <> ''
  THEN format('(SELECT %s FROM ONLY %s %s)', columns, :id::oid::regclass, coalesce('WHERE ' || nullif(:'range', ''), condition))
  ELSE concat(:id::oid::regclass, '(' || columns || ')') END, :'dump_encoding')
FROM (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) AS columns FROM pg_attribute a
      WHERE attrelid = :id::oid AND attnum > 0 AND NOT attisdropped AND coalesce(to_json(a) ->> 'attgenerated', '') = '') attributes
LEFT JOIN (SELECT condition FROM pg_extension, unnest(extconfig, extcondition) tables (id, condition) WHERE id = :id::oid) conditions ON true \gexec";

/// The hash of a value, such as that of an enum, can select another partition than in the source.
const FORMAT_LOAD_STATEMENTS: &str = "SET search_path = '';
SELECT to_json(ARRAY(
  SELECT format('COPY %s %s FROM STDIN (ENCODING %L)',
    CASE WHEN EXISTS (SELECT FROM pg_partition_ancestors(id) JOIN pg_partitioned_table ON partrelid = relid WHERE partstrat = 'h')
      THEN pg_partition_root(id) ELSE id END,
    (SELECT '(' || string_agg(quote_ident(name), ', ' ORDER BY number) || ')'
     FROM json_array_elements_text(item -> 'columns') WITH ORDINALITY columns (name, number)), :'encoding')
  FROM json_array_elements(:'tables') WITH ORDINALITY tables (item, table_number),
    CAST(format('%I.%I', item ->> 'schema_name', item ->> 'name') AS regclass) id
  ORDER BY table_number))";

/// Reads each object in parts of 1 MiB.
const COPY_LARGE_OBJECTS: &str = "
COPY (SELECT oid, start, lo_get(oid, start, 1048576) FROM pg_largeobject_metadata, LATERAL (
  WITH RECURSIVE parts (start) AS (SELECT 0::int8 UNION ALL SELECT start + 1048576 FROM parts WHERE lo_get(oid, start + 1048576, 1) <> '')
  TABLE parts) parts) TO STDOUT";

const CREATE_PARTS_VIEW: &str = "
CREATE TEMPORARY VIEW parts AS SELECT 0::oid AS id, 0::int8 AS start, ''::bytea AS data;
CREATE FUNCTION pg_temp.write_part() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
  IF NEW.start = 0 THEN PERFORM lo_from_bytea(NEW.id, NEW.data); ELSE PERFORM lo_put(NEW.id, NEW.start, NEW.data); END IF;
  RETURN NULL;
END$$;
CREATE TRIGGER write_part INSTEAD OF INSERT ON parts FOR EACH ROW EXECUTE FUNCTION pg_temp.write_part()";

/// A row is a grant, whose `grantee` is NULL for `PUBLIC`, or a comment.
const COPY_LARGE_OBJECT_PROPERTIES: &str = "
COPY (SELECT m.oid, privilege_type = 'UPDATE', rolname, is_grantable, NULL
      FROM pg_largeobject_metadata m, aclexplode(lomacl) LEFT JOIN pg_roles r ON r.oid = grantee WHERE grantee <> lomowner
      UNION ALL SELECT objoid, NULL, NULL, NULL, description FROM pg_description WHERE classoid = 'pg_largeobject'::regclass
) TO STDOUT (ENCODING :'dump_encoding')";

const CREATE_PROPERTIES_TABLE: &str = "CREATE TEMPORARY TABLE properties (id oid, is_update bool, grantee name, is_grantable bool, description text)";

/// One transaction would keep a lock on every object.
const APPLY_LARGE_OBJECT_PROPERTIES: &str = "DO $$DECLARE item record; BEGIN
  FOR item IN TABLE pg_temp.properties LOOP
    EXECUTE CASE WHEN item.description IS NOT NULL THEN format('COMMENT ON LARGE OBJECT %s IS %L', item.id, item.description)
      ELSE format('GRANT %s ON LARGE OBJECT %s TO %s %s', CASE WHEN item.is_update THEN 'UPDATE' ELSE 'SELECT' END, item.id,
        coalesce(quote_ident(item.grantee), 'PUBLIC'), CASE WHEN item.is_grantable THEN 'WITH GRANT OPTION' END) END;
    COMMIT;
  END LOOP;
END$$";

/// A script for the source that runs one `COPY TO`, and the statements for the target that run one `COPY FROM`.
/// Recent versions of `psql` accept that only as an argument of its own.
struct Transfer {
    source_script: String,
    target_statements: Vec<String>,
}

/// The transfers of one process that loads rows.
#[derive(Default)]
struct Task {
    transfers: Vec<Transfer>,
    table_ids: Vec<u32>,
    block_count: u32,
    statement_bytes: usize,
}

impl Task {
    fn add_transfer(&mut self, table_id: u32, block_count: u32, transfer: Transfer) {
        self.table_ids.push(table_id);
        self.block_count += block_count;
        self.statement_bytes += transfer.target_statements.concat().len();
        self.transfers.push(transfer);
    }

    fn is_full(&self) -> bool {
        self.block_count >= BLOCKS_PER_TASK || self.statement_bytes >= STATEMENT_BYTES_PER_PROCESS
    }
}

/// Copies the tables `table_ids`, and all large objects, over up to `job_count` connections to each side.
pub async fn copy_rows(
    source: &Source,
    snapshot: &mut Snapshot,
    target_url: &str,
    table_ids: &[u32],
    job_count: usize,
    progress: &Progress,
) -> anyhow::Result<()> {
    let [configuration, tasks] = plan_tasks(source, snapshot, target_url, table_ids).await?;
    let session = &mut snapshot.session;
    // A generated column or a constraint can read these, as `ST_Transform` reads `spatial_ref_sys`.
    for task in configuration {
        run_transfers(session, target_url, &task.transfers, progress).await?;
    }
    let worker_count = job_count.min(tasks.len()).saturating_sub(1);
    let mut snapshot_name = String::new();
    if worker_count > 0 {
        let output = session
            .run_script("SELECT pg_export_snapshot()", &[])
            .await?;
        snapshot_name = str::from_utf8(output.trim_ascii())?.to_owned();
    }
    let queue = Mutex::new(tasks);
    let run_worker = async || {
        let variables = [
            ("snapshot", &*snapshot_name),
            ("dump_encoding", source.encoding.get_dump_encoding()),
        ];
        // The source may have no further connection, or a pooler may queue this one.
        let open = Session::open(&source.url, JOIN_SNAPSHOT, &variables);
        let Ok(Ok(mut session)) = tokio::time::timeout(WORKER_CONNECTION_TIMEOUT, open).await
        else {
            return Ok(());
        };
        while let Some(task) = take_task(&queue) {
            let ids = format_array(task.table_ids.iter().copied());
            if session
                .run_script(LOCK_WITHOUT_WAIT, &[("table_ids", &ids)])
                .await
                .is_err()
            {
                queue.lock().expect("no holder panics").push_back(task);
                break;
            }
            run_transfers(&mut session, target_url, &task.transfers, progress).await?;
        }
        anyhow::Ok(())
    };
    let workers = try_join_all((0..worker_count).map(|_| run_worker()));
    tokio::try_join!(run_tasks(session, target_url, &queue, progress), workers)?;
    run_tasks(session, target_url, &queue, progress).await?;
    if !snapshot.contents.has_large_objects {
        return Ok(());
    }
    let transfers = plan_large_objects(source.encoding.get_dump_encoding());
    run_transfers(session, target_url, &transfers, progress).await
}

fn take_task(queue: &Mutex<VecDeque<Task>>) -> Option<Task> {
    queue.lock().expect("no holder panics").pop_front()
}

async fn run_tasks(
    session: &mut Session,
    target_url: &str,
    queue: &Mutex<VecDeque<Task>>,
    progress: &Progress,
) -> anyhow::Result<()> {
    while let Some(task) = take_task(queue) {
        run_transfers(session, target_url, &task.transfers, progress).await?;
    }
    Ok(())
}

/// Returns the tasks of the extensions' configuration tables, and those of the others.
async fn plan_tasks(
    source: &Source,
    snapshot: &Snapshot,
    target_url: &str,
    table_ids: &[u32],
) -> anyhow::Result<[VecDeque<Task>; 2]> {
    let mut tables = Vec::new();
    for id in table_ids {
        let table = snapshot.contents.relations.get(id);
        tables.push(table.with_context(|| format!("the snapshot lacks the table with OID {id}"))?);
    }
    let variables = [
        ("tables", &*serde_json::to_string(&tables)?),
        ("encoding", source.encoding.get_dump_encoding()),
    ];
    let statements: Vec<String> =
        serde_json::from_slice(&run_psql(target_url, FORMAT_LOAD_STATEMENTS, &variables).await?)?;
    let mut groups = <[VecDeque<Task>; 2]>::default();
    for ((id, table), statement) in table_ids.iter().zip(tables).zip(statements) {
        let tasks = &mut groups[usize::from(!table.is_configuration)];
        // An earlier version would scan the whole table for each range.
        let can_split =
            source.major_version >= 14 && !table.is_configuration && !table.columns.is_empty();
        let part_count = if can_split {
            table.block_count.div_ceil(BLOCKS_PER_TASK).max(1)
        } else {
            1
        };
        for index in 0..part_count {
            let format_bound =
                |operator, index| format!("ctid {operator} ''({},0)''", index * BLOCKS_PER_TASK);
            let start = (index > 0).then(|| format_bound(">=", index));
            let end = (index + 1 < part_count).then(|| format_bound("<", index + 1));
            let range = Vec::from_iter(start.into_iter().chain(end)).join(" AND ");
            let transfer = Transfer {
                source_script: format!("\\set id {id}\n\\set range '{range}'{COPY_TABLE}"),
                target_statements: vec![statement.clone()],
            };
            if tasks.back().is_none_or(Task::is_full) {
                tasks.push_back(Task::default());
            }
            let block_count = if part_count > 1 {
                BLOCKS_PER_TASK
            } else {
                table.block_count
            };
            let task = tasks.back_mut().expect("one was added");
            task.add_transfer(*id, block_count, transfer);
        }
    }
    Ok(groups)
}

fn plan_large_objects(encoding: &str) -> [Transfer; 2] {
    [
        Transfer {
            source_script: COPY_LARGE_OBJECTS.to_owned(),
            target_statements: vec![
                CREATE_PARTS_VIEW.to_owned(),
                "COPY parts FROM STDIN".to_owned(),
            ],
        },
        Transfer {
            source_script: COPY_LARGE_OBJECT_PROPERTIES.to_owned(),
            target_statements: vec![
                CREATE_PROPERTIES_TABLE.to_owned(),
                format!("COPY properties FROM STDIN (ENCODING '{encoding}')"),
                APPLY_LARGE_OBJECT_PROPERTIES.to_owned(),
            ],
        },
    ]
}

/// The statements are arguments, so that `psql` reads only rows from the source's output, and never a command.
async fn run_transfers(
    session: &mut Session,
    target_url: &str,
    transfers: &[Transfer],
    progress: &Progress,
) -> anyhow::Result<()> {
    let mut command = build_psql_command(target_url)?;
    command.args(["-c", LOAD_SETTINGS]);
    for statement in transfers.iter().flat_map(|it| &it.target_statements) {
        command.args(["-c", statement]);
    }
    let mut loader = spawn_command(&mut command)?;
    let mut writer = loader.stdin.take().expect("stdin is piped");
    let relay = async move {
        for Transfer { source_script, .. } in transfers {
            let mut is_first_read = true;
            let count_rows = |bytes: &[u8]| {
                let line_count = memchr::memchr_iter(b'\n', bytes).count() as u64;
                // One line of each table is its end.
                let end_line_count =
                    u64::from(line_count > 0 && std::mem::take(&mut is_first_read));
                progress.add_rows(line_count - end_line_count);
            };
            session
                .relay_output(source_script, &[], &mut writer, count_rows)
                .await?;
        }
        anyhow::Ok(())
    };
    let (relayed, loaded) = tokio::join!(relay, loader.wait_with_output());
    let loaded = check_output(loaded?);
    match relayed {
        // A write fails once the loader has exited, and its message is the cause.
        Err(error) if error.is::<std::io::Error>() => loaded.and(Err(error)),
        relayed => relayed.and(loaded.map(drop)),
    }
}
