//! Streams the rows and large objects of a snapshot into the target.

use anyhow::Context;

use super::programs::{build_psql_command, check_output, run_psql, spawn_command};
use super::progress::Progress;
use super::snapshot::Snapshot;
use super::source::Source;

/// Well below the kernel's limit for the arguments of one process.
const STATEMENT_BYTES_PER_PROCESS: usize = 128 << 10;

/// The settings of `pg_restore`.
const LOAD_SETTINGS: &str = "SET search_path = ''; SET xmloption = content; SET row_security = off; SET client_min_messages = error;
SELECT count(set_config(name, '0', false)) FROM pg_settings WHERE name IN ('statement_timeout', 'lock_timeout', 'transaction_timeout')";

/// An extension gives each of its configuration tables a condition, which selects the users' rows.
const COPY_TABLE: &str = r"
SELECT format('COPY %s TO STDOUT (ENCODING %L)', CASE WHEN condition <> '' THEN format('(SELECT %s FROM ONLY %s %s)', columns, :id::oid::regclass, condition)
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

/// Copies the tables `table_ids`, and all large objects.
pub async fn copy_rows(
    source: &Source,
    snapshot: &mut Snapshot,
    target_url: &str,
    table_ids: &[u32],
    progress: &mut Progress,
) -> anyhow::Result<()> {
    let mut transfers = plan_transfers(source, snapshot, target_url, table_ids).await?;
    while !transfers.is_empty() {
        let mut byte_count = 0;
        let is_last = |transfer: &Transfer| {
            byte_count += transfer.target_statements.concat().len();
            byte_count > STATEMENT_BYTES_PER_PROCESS
        };
        let count = transfers
            .iter()
            .position(is_last)
            .map_or(transfers.len(), |index| index + 1);
        run_transfers(snapshot, target_url, &transfers[..count], progress).await?;
        transfers.drain(..count);
    }
    Ok(())
}

async fn plan_transfers(
    source: &Source,
    snapshot: &Snapshot,
    target_url: &str,
    table_ids: &[u32],
) -> anyhow::Result<Vec<Transfer>> {
    let mut tables = Vec::new();
    for id in table_ids {
        let table = snapshot.contents.relations.get(id);
        tables.push((
            id,
            table.with_context(|| format!("the snapshot lacks the table with OID {id}"))?,
        ));
    }
    // A generated column or a constraint can read these, as `ST_Transform` reads `spatial_ref_sys`.
    tables.sort_by_key(|(_, table)| !table.is_configuration);
    let (ids, tables): (Vec<&u32>, Vec<_>) = tables.into_iter().unzip();
    let encoding = source.encoding.get_dump_encoding();
    let variables = [
        ("tables", &*serde_json::to_string(&tables)?),
        ("encoding", encoding),
    ];
    let statements: Vec<String> =
        serde_json::from_slice(&run_psql(target_url, FORMAT_LOAD_STATEMENTS, &variables).await?)?;
    let mut transfers =
        Vec::from_iter(ids.iter().zip(statements).map(|(id, statement)| Transfer {
            source_script: format!("\\set id {id}{COPY_TABLE}"),
            target_statements: vec![statement],
        }));
    if snapshot.contents.has_large_objects {
        transfers.push(Transfer {
            source_script: COPY_LARGE_OBJECTS.to_owned(),
            target_statements: vec![
                CREATE_PARTS_VIEW.to_owned(),
                "COPY parts FROM STDIN".to_owned(),
            ],
        });
        transfers.push(Transfer {
            source_script: COPY_LARGE_OBJECT_PROPERTIES.to_owned(),
            target_statements: vec![
                CREATE_PROPERTIES_TABLE.to_owned(),
                format!("COPY properties FROM STDIN (ENCODING '{encoding}')"),
                APPLY_LARGE_OBJECT_PROPERTIES.to_owned(),
            ],
        });
    }
    Ok(transfers)
}

/// The statements are arguments, so that `psql` reads only rows from the source's output, and never a command.
async fn run_transfers(
    snapshot: &mut Snapshot,
    target_url: &str,
    transfers: &[Transfer],
    progress: &mut Progress,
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
                let line_count = bytes.iter().filter(|byte| **byte == b'\n').count() as u64;
                // One line of each table is its end.
                let end_line_count =
                    u64::from(line_count > 0 && std::mem::take(&mut is_first_read));
                progress.add_rows(line_count - end_line_count);
            };
            let session = &mut snapshot.session;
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
