//! Checks the source, and creates and removes its publication and its slot.

use crate::{
    Import, Target,
    connection::{Connection, has_sqlstate, quote_literal},
    copied_once::CopiedState,
    progress::{Plan, Snapshot, create_progress},
    sequences::list_foreign_sequences,
    superuser_guard::is_large_object_privilege,
    tables::{Obstacle, Table, list_tables},
    write_guard,
};
use anyhow::{Context, Result, bail, ensure};
use std::collections::{BTreeSet, HashMap};
use types::Lsn;

const LISTED_ITEMS_MAX: usize = 20;
/// The import's own, and the temporary one of the comparison.
const SLOT_COUNT: u32 = 2;

/// Changes if the URL reaches another database. A standby that was promoted has the same one, but not the slot.
pub const READ_IDENTITY: &str =
    "SELECT concat_ws('/', oid, datname) FROM pg_database WHERE datname = current_database()";

const LIST_UNSTREAMED_DATA: &str =
    "SELECT 'large objects' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)";
/// Their workers fire no trigger on statements, so the write guard cannot stop them.
const LIST_ENABLED_SUBSCRIPTIONS: &str = "SELECT subname FROM pg_subscription
  WHERE subenabled AND subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())";
const LIST_CONFIGURATION_TABLES: &str =
    "SELECT id::regclass FROM pg_extension, unnest(extconfig) id ORDER BY 1";

/// Returns the first of `items` as a list.
pub fn format_items(items: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let items = Vec::from_iter(
        items
            .into_iter()
            .map(|it| it.as_ref().replace(char::is_control, " ")),
    );
    match items.len().checked_sub(LISTED_ITEMS_MAX) {
        None | Some(0) => items.join(", "),
        Some(count) => format!("{} and {count} more", items[..LISTED_ITEMS_MAX].join(", ")),
    }
}

/// Refuses a source that following would break, or of which it would miss changes. Changes nothing, and
/// returns notes on the accepted differences.
pub fn check_source(import: &Import, accepts_differences: bool) -> Result<Vec<String>> {
    let (source, name) = (import.source.connect()?, &import.name);
    let requirements = [
        (
            "current_setting('server_version_num')::int >= 130000",
            "it needs PostgreSQL 13 or later",
        ),
        (
            "NOT pg_is_in_recovery()",
            "it is a standby; name the primary in --from",
        ),
        (
            "current_setting('wal_level') = 'logical'",
            "its wal_level is not logical; set that and restart it. On RDS set rds.logical_replication, \
             and on Bunting run `bunting tenant set NAME --logical-replication true` and `bunting compute restart`",
        ),
        (
            &format!(
                "(SELECT count(*) FROM pg_replication_slots WHERE slot_name <> '{name}') + {SLOT_COUNT} <= current_setting('max_replication_slots')::int"
            ),
            "it has fewer than two free replication slots; raise max_replication_slots",
        ),
        (
            "has_database_privilege(current_database(), 'CREATE')",
            "the role in --from cannot create a publication; grant it CREATE on the database",
        ),
    ];
    for (condition, message) in requirements {
        ensure!(
            source.query_flag(&format!("SELECT {condition}"))?,
            "{message}"
        );
    }
    let replication = import.source.connect_for_replication();
    replication
        .context("the role in --from needs REPLICATION, and the server a free WAL sender")?;
    let tables = list_tables(&source)?;
    let list_names = |obstacle| {
        let tables = tables
            .iter()
            .filter(|table| table.obstacle == Some(obstacle));
        Vec::from_iter(tables.map(|table| table.name.clone()))
    };
    let refusals = [
        (
            Obstacle::ForeignOwner,
            "only a table's owner can publish it; use that role, or a member of it, in --from",
        ),
        (
            Obstacle::NoIdentity,
            "a publication would make their updates and deletes fail; give each a primary key that is neither \
             deferrable nor generated, or run ALTER TABLE ... REPLICA IDENTITY FULL",
        ),
        (
            Obstacle::GeneratedIdentity,
            "a publication would make their updates fail, because REPLICA IDENTITY FULL covers a generated column; \
             give each a primary key, and REPLICA IDENTITY DEFAULT",
        ),
        (
            Obstacle::ReplicaTrigger,
            "a trigger or rule with ENABLE ALWAYS or ENABLE REPLICA would run again in the tenant; use a plain ENABLE",
        ),
    ];
    let refusals = refusals.into_iter().filter_map(|(obstacle, reason)| {
        let names = list_names(obstacle);
        (!names.is_empty()).then(|| format!("{}: {reason}", format_items(names)))
    });
    let refusals = Vec::from_iter(refusals);
    ensure!(refusals.is_empty(), "{}", refusals.join("\n"));
    let sequences = list_foreign_sequences(&source)?;
    ensure!(
        sequences.is_empty(),
        "{}: only a sequence's owner can stop it at the cut-over; use that role, or a member of it, in --from",
        format_items(sequences)
    );
    let mut missed = [
        list_names(Obstacle::Unlogged),
        source.query_column(LIST_UNSTREAMED_DATA)?,
    ]
    .concat();
    ensure!(
        missed.is_empty() || accepts_differences,
        "no replication stream has the changes of {}. Make a table logged, or pass --skip-unsupported to copy them once",
        format_items(missed)
    );
    missed.extend(source.query_column(LIST_CONFIGURATION_TABLES)?);
    let note = format!(
        "these are copied once, and not followed: {}",
        format_items(&missed)
    );
    Ok(Vec::from_iter((!missed.is_empty()).then_some(note)))
}

/// Returns the lines of the source's definitions. Of the objects of imports, only this one's publication counts.
fn read_schema(import: &Import) -> Result<Vec<String>> {
    let (dump, publication) = (
        (import.dump_schema)(import)?,
        format!("PUBLICATION {}", import.name),
    );
    let mut lines = Vec::new();
    for line in dump.lines() {
        let is_definition = !(line.is_empty() || line.starts_with("--") || line.starts_with('\\'));
        if is_definition && (line.contains(&publication) || !crate::contains_import_name(line)) {
            lines.push(line.to_owned());
        } else if line.starts_with("    ADD CONSTRAINT ") {
            // The `ALTER TABLE` of the write guard's constraint has a line of its own.
            lines.pop();
        }
    }
    Ok(lines)
}

fn check_same_schema(import: &Import, expected: &[String]) -> Result<()> {
    let actual = read_schema(import)?;
    let [actual, expected] = [&actual[..], expected]
        .map(|lines| Vec::from_iter(lines.iter().filter(|it| !is_large_object_privilege(it))));
    let [left, right] = [&actual, &expected].map(BTreeSet::from_iter);
    let changed = left.symmetric_difference(&right).map(|line| line.trim());
    ensure!(
        actual == expected,
        "the source's schema has changed since the import began, and no stream has such changes. \
         Reverse them, or run the import with --abandon and begin again. These lines of pg_dump differ: {}",
        format_items(changed)
    );
    Ok(())
}

/// Fails if the source has changed in a way that the stream lacks.
pub fn check_unstreamed_changes(import: &Import, source: &Connection, plan: &Plan) -> Result<()> {
    ensure!(
        plan.accepts_differences || source.query_column(LIST_UNSTREAMED_DATA)?.is_empty(),
        "the source has large objects that the initial copy lacks, and no stream has them. \
         Remove them, or run the import with --abandon and begin again"
    );
    let subscriptions = source.query_column(LIST_ENABLED_SUBSCRIPTIONS)?;
    ensure!(
        subscriptions.is_empty(),
        "the source's subscriptions {} would write after the cut-over; run ALTER SUBSCRIPTION ... DISABLE, and repeat it",
        format_items(&subscriptions)
    );
    check_same_schema(import, &plan.schema_lines)?;
    check_table_names(source, plan)
}

/// The stream identifies a table by its OID, and an exchange of two tables' names can leave the dump unchanged.
pub fn check_table_names(source: &Connection, plan: &Plan) -> Result<()> {
    let names: HashMap<u32, String> = source.query_json(
        "SELECT json_object_agg(oid, oid::regclass) FROM pg_class WHERE relkind IN ('r', 'p')",
    )?;
    let tables = plan.tables.iter();
    let renamed = Vec::from_iter(tables.filter(|it| names.get(&it.id) != Some(&it.name)));
    ensure!(
        renamed.is_empty(),
        "the source has renamed or replaced these tables since the import began: {}. \
         Reverse that, or run the import with --abandon and begin again",
        format_items(renamed.iter().map(|table| &table.name))
    );
    Ok(())
}

/// A source whose slot holds every transaction that a snapshot from now on does not see.
pub struct Preparation {
    /// Holds a lock that keeps a second import of this name from replacing the slot.
    source: Connection,
    tables: Vec<Table>,
    schema_lines: Vec<String>,
    start_lsn: Lsn,
    has_large_objects: bool,
    /// From before the copy of the roles.
    copied_state: CopiedState,
}

impl Preparation {
    /// Fails if another import uses the name. Changes nothing.
    pub fn reserve_name(import: &Import, branch_id: &str) -> Result<Self> {
        let (source, name) = (import.source.connect()?, &import.name);
        ensure!(
            source.query_flag(&format!(
                "SELECT pg_try_advisory_lock(hashtextextended('{name}', 0))"
            ))?,
            "another process is copying this source into the same database"
        );
        let owners = source.query_column(&format!(
            "SELECT obj_description(oid, 'pg_publication') FROM pg_publication WHERE pubname = '{name}'"
        ))?;
        ensure!(
            owners.iter().all(|owner| owner == branch_id),
            "the source has the slot {name} of an import into an earlier or another tenant of this name; \
             run the import with --abandon to remove it"
        );
        Ok(Self {
            has_large_objects: !source.query_column(LIST_UNSTREAMED_DATA)?.is_empty(),
            copied_state: CopiedState::read_from(&source)?,
            source,
            tables: Vec::new(),
            schema_lines: Vec::new(),
            start_lsn: Lsn::ZERO,
        })
    }

    /// Replaces what an interrupted copy has left.
    pub fn create_slot(&mut self, import: &Import, branch_id: &str) -> Result<()> {
        let (source, name) = (&self.source, &import.name);
        remove_source_objects(import)?;
        self.tables = list_tables(source)?;
        // `FOR ALL TABLES` would break the updates of a later table without a key.
        let published = self.tables.iter().filter(|table| table.is_published());
        let list = Vec::from_iter(published.map(|table| format!("ONLY {}", table.name))).join(", ");
        let clause = if list.is_empty() { "" } else { "FOR TABLE" };
        let lock_timeout = write_guard::OUTLAST_AUTOVACUUM;
        let creation = format!(
            "{lock_timeout}; CREATE PUBLICATION {name} {clause} {list}; COMMENT ON PUBLICATION {name} IS {}",
            quote_literal(branch_id)
        );
        write_guard::run_without_blocking(import, source, "the published tables", &creation)?;
        (import.report_progress)(
            "Creating a replication slot, which waits for the source's open transactions",
        );
        // A writer that began before the publication may not log its rows' identities.
        wait_for_open_transactions(import, source)?;
        let creation = format!("CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput NOEXPORT_SNAPSHOT");
        let slot = import
            .source
            .connect_for_replication()?
            .execute_sql(&creation)?;
        self.start_lsn = parse_slot_start(&slot)?;
        // A transaction can precede the slot in the log, and not be visible yet.
        wait_for_open_transactions(import, source)?;
        self.schema_lines = read_schema(import)?;
        ensure!(
            list_tables(source)? == self.tables,
            "the source's tables have changed while the import started; repeat it"
        );
        Ok(())
    }

    /// `target` has the rows of the snapshot at `position`.
    pub fn install_progress(
        &mut self,
        import: &Import,
        target: &Target,
        position: &str,
        unrestricted_view_ids: Vec<u32>,
        accepts_differences: bool,
    ) -> Result<()> {
        check_same_schema(import, &self.schema_lines)?;
        let connection = target.endpoint.connect()?;
        let names = serde_json::to_string(&Vec::from_iter(
            self.tables.iter().map(|it| (it.id, &it.name)),
        ))?;
        let mut role_names = BTreeSet::from_iter(connection.query_column(
            "SELECT rolname FROM pg_roles WHERE NOT rolsuper AND rolname !~ '^pg_'",
        )?);
        role_names.insert(self.source.query_text("SELECT current_user")?);
        let plan = Plan {
            name: import.name.clone(),
            branch_id: target.branch_id.clone(),
            source_identity: self.source.query_text(READ_IDENTITY)?,
            snapshot: Snapshot::parse(position).context("the snapshot has no position")?,
            tables: self.tables.clone(),
            omitted_table_ids: connection.query_json(&format!(
                "SELECT to_json(ARRAY(SELECT item -> 0 FROM json_array_elements({}) item WHERE to_regclass(item ->> 1) IS NULL))",
                quote_literal(&names)
            ))?,
            forced_policy_tables: connection
                .query_column("SELECT oid::regclass FROM pg_class WHERE relforcerowsecurity")?,
            schema_lines: self.schema_lines.clone(),
            accepts_differences: accepts_differences && self.has_large_objects,
            unrestricted_view_ids,
            copied_state: Some(std::mem::take(&mut self.copied_state).select_roles(role_names)),
        };
        create_progress(&connection, &plan, self.start_lsn)
    }
}

/// `rows` is the result of `CREATE_REPLICATION_SLOT`.
pub fn parse_slot_start(rows: &[Vec<String>]) -> Result<Lsn> {
    let lsn = rows.first().and_then(|row| row.get(1)?.parse().ok());
    lsn.context("the source has reported no start of the slot")
}

fn wait_for_open_transactions(import: &Import, source: &Connection) -> Result<()> {
    let xid = source.query_text("SELECT pg_current_xact_id()")?;
    let query = format!("SELECT pg_snapshot_xmin(pg_current_snapshot()) >= '{xid}'");
    import.poll_until(|| Ok(source.query_flag(&query)?.then_some(())))
}

/// Ends the sender of a process that is gone, and returns whether the slot exists.
fn release_slot(source: &Connection, name: &str) -> Result<bool> {
    let query = format!(
        "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = '{name}' AND database = current_database()"
    );
    Ok(!source.execute_sql(&query)?.is_empty())
}

/// Fails unless the slot still has every transaction from `applied_lsn` on. Returns once it is free.
pub fn claim_slot(
    import: &Import,
    source: &Connection,
    plan: &Plan,
    applied_lsn: Lsn,
) -> Result<()> {
    let name = &import.name;
    ensure!(
        source.query_text(READ_IDENTITY)? == plan.source_identity,
        "--from names another database than when the import began"
    );
    let query = format!(
        "SELECT CASE WHEN confirmed_flush_lsn > '{applied_lsn}' THEN 'consumed' WHEN wal_status = 'lost' THEN 'lost' ELSE active::text END
         FROM pg_replication_slots WHERE slot_name = '{name}'"
    );
    import.poll_until(|| {
        let cause = match source.query_column(&query)?.first().map(String::as_str) {
            Some("false") => return Ok(Some(())),
            Some("true") => return release_slot(source, name).map(|_| None),
            Some("consumed") => "was advanced by another client",
            Some(_) => "has lost its log, as max_slot_wal_keep_size allows",
            None => "is gone, as after a failover",
        };
        bail!("the source's slot {name} {cause}, so the copy cannot catch up; run the import with --abandon, and begin again")
    })
}

pub fn remove_slot(import: &Import, source: &Connection) -> Result<()> {
    let name = &import.name;
    while release_slot(source, name)? {
        let removal = format!("DROP_REPLICATION_SLOT {name}");
        match import
            .source
            .connect_for_replication()?
            .execute_sql(&removal)
        {
            // It is still in use, or its creation has failed meanwhile.
            Err(error) if has_sqlstate(&error, &["55006", "42704"]) => {}
            result => drop(result?),
        }
    }
    // An event trigger that writes is refused after a cut-over. Without its slot, the publication has no effect.
    match source.execute_sql(&format!("DROP PUBLICATION IF EXISTS {name}")) {
        Err(error) if has_sqlstate(&error, &write_guard::REFUSAL_SQLSTATES) => {
            (import.report_progress)(&format!(
                "note: the source keeps the publication {name} until --abandon, because an event trigger would write"
            ));
            Ok(())
        }
        result => result.map(drop),
    }
}

/// Fails if the source has nothing of this import but the slot of another, which the user may have meant.
pub fn check_import_name(import: &Import) -> Result<()> {
    let (source, name) = (import.source.connect()?, &import.name);
    let mut slots = source.query_column(&format!(
        "SELECT slot_name FROM pg_replication_slots WHERE database = current_database() AND NOT temporary
         AND to_regnamespace('{name}') IS NULL AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '{name}')"
    ))?;
    slots.retain(|slot| crate::contains_import_name(slot));
    ensure!(
        slots.is_empty() || slots.contains(name),
        "the source has nothing of this import, and keeps the slots {} of others; \
         to remove one, give --abandon the name, --branch and --database of its --follow",
        format_items(&slots)
    );
    Ok(())
}

/// Leaves nothing of the import in its source, which then admits writes.
pub fn remove_source_objects(import: &Import) -> Result<()> {
    let source = import.source.connect()?;
    write_guard::resume_writes(import, &source)?;
    remove_slot(import, &source)?;
    write_guard::remove_guards(import, &source)
}
