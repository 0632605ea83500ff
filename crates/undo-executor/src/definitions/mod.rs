//! Runs schema reversals in the executor's transaction, and verifies their result.
//!
//! A definition names other objects as they were called before its step. Those that were renamed since
//! get that name again until the end of the transaction, so each name resolves to the original object.

pub(crate) mod attachments;
mod later_objects;
mod replaced_sequences;

use crate::definitions::later_objects::{check_later_properties, check_required_tables};
use crate::definitions::replaced_sequences::{advance_replaced_sequences, read_issued_values};
use crate::suppress_triggers;
use crate::transaction::Transaction;
use outcomes::{ErrorCode, UndoColumn};
use pg_session::Session;
use postgres_protocol::escape::escape_identifier;
use std::collections::HashSet;
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_facts::definitions::SchemaReversal;
use undo_facts::definitions::entries::{HAS_OID, list_entries, query_addresses};
use undo_facts::definitions::objects::{Name, Names, find_object, list_objects};
use undo_facts::tables::LIST_PARTITIONS;
use undo_plan::Result;
use undo_plan::definitions::changes::{
    CLUSTER_FIELD, Change, NAME_FIELDS, NAMESPACE_FIELDS, refuse_changes,
};
use undo_plan::definitions::creation::{Statement, StatementKind};
use undo_plan::definitions::entries::{Address, Entry};
use undo_plan::deparsed_sql::preserve_expressions;
use undo_plan::refusals::report_conflict;
use undo_plan::sql::format_literal;
use undo_plan::sql::format_survives_conversion;

/// Tenant-defined code may have changed these since the transaction began.
const DEFINITION_SETTINGS: &str =
    "SET LOCAL ROLE NONE; SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL standard_conforming_strings = on; SET LOCAL check_function_bodies = off; SET LOCAL TimeZone = 'UTC'";

const CAN_CREATE: &str = "SELECT coalesce(
  has_schema_privilege(to_regrole($1), to_regnamespace($2), 'CREATE'), true)";
/// The role that runs a script creates objects with its default privileges.
const LIST_DEFAULT_GRANTEES: &str = "SELECT DISTINCT ', ' || grantee::regrole FROM pg_default_acl, aclexplode(nullif(defaclacl, '{}')) WHERE grantee <> 0";

/// The command for the `StatementKind::Default` $1 in each of the tables $2.
/// The shim refuses `nextval` with the privileges of the
/// service role, so the table's owner evaluates such a default.
const FORMAT_DEFAULT_UPDATE: &str = "
SELECT CASE WHEN pg_get_expr(adbin, adrelid) NOT LIKE '%nextval(%' THEN command ELSE concat_ws('; ',
  alter_table || ' NO FORCE ROW LEVEL SECURITY', 'SET LOCAL ROLE ' || relowner::regrole, command,
  'SET LOCAL ROLE NONE', alter_table || ' FORCE ROW LEVEL SECURITY') END
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
  format('UPDATE ONLY %s SET %2$I = DEFAULT WHERE num_nulls(%2$I) = 1', attrelid::regclass, attname) command,
  LATERAL (SELECT CASE WHEN relforcerowsecurity THEN 'ALTER TABLE ' || attrelid::regclass END) forced (alter_table)
WHERE c.oid = ANY ($2) AND relkind = 'r' AND attname = $1::text::json ->> 1";

/// The table and the column of the `StatementKind::Default` $1, and its default.
const DESCRIBE_DEFAULT: &str = "
SELECT (pg_identify_object('pg_class'::regclass, attrelid, 0)).identity AS table, quote_ident(attname) AS column,
  'defaulted' AS action, pg_get_expr(adbin, adrelid) AS value
FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
WHERE attrelid = ($1::text::json ->> 0)::regclass AND attname = $1::text::json ->> 1";

/// The tables with a column of an enum that this transaction has created.
const LIST_NEW_ENUM_TABLES: &str = "
SELECT attrelid FROM pg_attribute JOIN pg_type t ON atttypid IN (t.oid, typarray) WHERE typtype = 'e' AND t.xmin = pg_current_xact_id()::xid";

/// The commands after which the undo's temporary tables no longer need the type $1.
const RELEASE_TYPE: &str = "
SELECT format('ALTER TABLE pg_temp.%I ALTER %I TYPE text', relname, attname)
FROM pg_type t JOIN pg_attribute ON atttypid IN (t.oid, typarray) JOIN pg_class c ON c.oid = attrelid
WHERE t.oid = $1 AND relnamespace = pg_my_temp_schema() AND relkind = 'r'";

/// For each of the columns $1 to $3 that is `NOT NULL`, the command that makes it so.
const FORMAT_NOT_NULL: &str = "
SELECT format('ALTER TABLE %s ALTER %I SET NOT NULL', attrelid::regclass, attname) AS text
FROM unnest($1::oid[], $2::oid[], $3::int[]) e (class, oid, sub) JOIN pg_attribute ON (attrelid, attnum) = (e.oid, e.sub)
WHERE attnotnull ORDER BY attrelid, attnum";

const FIND_RELATION: &str =
    "SELECT oid FROM pg_class WHERE (tableoid, relname, relnamespace) = ($1, $2, $3)";

pub(crate) struct SchemaExecution<'a> {
    /// Newest step first.
    reversals: &'a [SchemaReversal],
    /// The names that renamed objects must have at the end of the transaction.
    final_names: Names,
    /// Restores the search path and the time zone of the rows' statements, on which a tenant's function may rely.
    restore_path: String,
    /// The tables with a column that has got its earlier type, or an enum without its added labels.
    pub converted_oids: Vec<u32>,
}

impl<'a> SchemaExecution<'a> {
    /// Drops what the steps created, and recreates the tables and columns that they dropped.
    pub async fn run_before_rows(
        transaction: &mut Transaction<'_>,
        reversals: &'a [SchemaReversal],
    ) -> Result<Self> {
        let mut execution = Self {
            reversals,
            final_names: Names::new(),
            restore_path: String::new(),
            converted_oids: Vec::new(),
        };
        if reversals.is_empty() {
            return Ok(execution);
        }
        let query = "SELECT pg_catalog.current_setting(pg_catalog.unnest(ARRAY['search_path', 'TimeZone']))";
        let settings: Vec<String> = transaction.session.query_values(query, &[]).await?;
        transaction.run_statement(DEFINITION_SETTINGS).await?;
        for reversal in reversals {
            execution
                .set_names(transaction, &execution.final_names.clone())
                .await?;
            check_later_changes(reversal, transaction).await?;
            read_issued_values(reversal, transaction).await?;
            drop_created_objects(reversal, transaction).await?;
            execution.set_names(transaction, &reversal.names).await?;
            execution.reverse_final_names(reversal);
            check_later_properties(reversal, transaction).await?;
            run_early_creation(reversal, transaction).await?;
            transaction
                .run_statements(Vec::from_iter(reversal.column_entries.clone()))
                .await?;
        }
        execution.restore_path = format!(
            "{TRUSTED_STATEMENT_PREFIX}SELECT FROM set_config('search_path', {}, true) path, set_config('TimeZone', {}, true) zone",
            format_literal(&settings[0]),
            format_literal(&settings[1])
        );
        transaction.run_statement(&execution.restore_path).await?;
        Ok(execution)
    }

    /// Recreates everything else, and fails unless the definitions equal those before the steps.
    /// `initial_values` is parameter $2 of `alignment.sql`. Returns the recreated columns in which rows got the default.
    pub async fn run_after_rows(
        &mut self,
        transaction: &mut Transaction<'_>,
        initial_values: &str,
    ) -> Result<Vec<UndoColumn>> {
        let mut defaulted = Vec::new();
        for reversal in self.reversals {
            transaction.run_statement(DEFINITION_SETTINGS).await?;
            self.set_names(transaction, &reversal.names).await?;
            check_required_tables(reversal, transaction, self.reversals).await?;
            let creation = &reversal.creation;
            for statements in creation.statements[creation.early_count..]
                .chunk_by(|left, right| left.evaluates_rows() == right.evaluates_rows())
            {
                if statements[0].evaluates_rows() {
                    defaulted.extend(list_defaulted(transaction.session, statements).await?);
                    transaction.run_statement(&self.restore_path).await?;
                }
                run_creation(transaction, statements, initial_values).await?;
                transaction.run_statement(DEFINITION_SETTINGS).await?;
            }
            self.converted_oids
                .extend(reversal.iter_converted_columns().map(|(oid, _)| oid));
            if reversal.changes.iter().any(Change::adds_labels) {
                self.converted_oids.extend(
                    transaction
                        .session
                        .query_values::<u32>(LIST_NEW_ENUM_TABLES, &[])
                        .await?,
                );
            }
            drop_replaced_types(reversal, transaction).await?;
            verify_definitions(reversal, transaction, self.reversals).await?;
            advance_replaced_sequences(reversal, transaction).await?;
            transaction
                .run_statements(Vec::from_iter(reversal.oid_entries.clone()))
                .await?;
        }
        Ok(defaulted)
    }

    /// The name and the schema are reversed independently, because a later commit may have changed the other.
    fn reverse_final_names(&mut self, reversal: &SchemaReversal) {
        for change in reversal.changes.iter().filter(|it| it.is_rename()) {
            let address = change.get_address();
            let Some(old) = reversal.names.get(&address) else {
                continue;
            };
            let name = self.final_names.entry(address).or_insert(old.clone());
            if change.alters_field(&NAME_FIELDS) {
                name.name.clone_from(&old.name);
            }
            if change.alters_field(&NAMESPACE_FIELDS) {
                name.namespace = old.namespace;
            }
        }
    }

    pub async fn set_final_names(mut self, transaction: &mut Transaction<'_>) -> Result<()> {
        let names = self.final_names.clone();
        self.set_names(transaction, &names).await?;
        let mut holders = self.final_names.iter();
        match holders.find(|(address, _)| !names.contains_key(address)) {
            Some((_, Name { name, .. })) => Err(report_conflict(format!(
                "a later commit has given the name {name:?} to another relation"
            ))),
            None => Ok(()),
        }
    }

    /// Gives each existing object its name in `names`. Two objects may exchange their names, so all
    /// get a temporary name first. So does another relation that has one of the names.
    async fn set_names(&mut self, transaction: &mut Transaction<'_>, names: &Names) -> Result<()> {
        let session = transaction.session;
        let mut objects = list_objects(session, &Vec::from_iter(names.keys().copied())).await?;
        objects.retain(|object| object.name != names[&object.address]);
        let mut names = names.clone();
        for index in 0..objects.len() {
            let address = objects[index].address;
            let Name { name, namespace } = &names[&address];
            let holder_oids = session
                .query_values(FIND_RELATION, &[&address.class, name, namespace])
                .await?;
            if let Some(holder) = holder_oids.first().map(|&oid| Address { oid, ..address })
                && !names.contains_key(&holder)
                && let Some(object) = find_object(session, holder).await?
            {
                let name = format_temporary_name(holder);
                names.insert(
                    holder,
                    Name {
                        name,
                        ..object.name
                    },
                );
                objects.push(object);
            }
        }
        for is_temporary in [true, false] {
            for original in &objects {
                let (address, expected) = (original.address, &names[&original.address]);
                self.final_names
                    .entry(address)
                    .or_insert_with(|| original.name.clone());
                if !is_temporary
                    && original.name.namespace != expected.namespace
                    && let Some(schema_address) = expected.get_schema_address()
                    && let Some(schema) = find_object(session, schema_address).await?
                    && let Some(command) = find_object(session, address)
                        .await?
                        .and_then(|it| it.move_command)
                {
                    let schema = escape_identifier(&schema.name.name);
                    run_command(transaction, &format!("{command} SET SCHEMA {schema}")).await?;
                }
                let mut name = expected.name.clone();
                if is_temporary {
                    name = format_temporary_name(address);
                }
                let object = find_object(session, address).await?;
                let object = object.filter(|object| object.name.name != name);
                if let Some(command) = object.and_then(|object| object.rename_command) {
                    run_command(
                        transaction,
                        &format!("{command} TO {}", escape_identifier(&name)),
                    )
                    .await?;
                }
            }
        }
        Ok(())
    }
}

/// Returns the OIDs of the objects that the step created or altered.
fn list_surviving_oids(reversal: &SchemaReversal) -> Vec<u32> {
    let changes = reversal
        .changes
        .iter()
        .filter(|change| !matches!(change, Change::Drop(_)));
    changes.map(|change| change.get_address().oid).collect()
}

/// Fails if the reversal would overwrite a definition or drop data of a later commit.
async fn check_later_changes(
    reversal: &SchemaReversal,
    transaction: &mut Transaction<'_>,
) -> Result<()> {
    let session = transaction.session;
    let mut rewritten = HashSet::new();
    for object in list_objects(session, &Vec::from_iter(reversal.digests.keys().copied())).await? {
        transaction
            .run_statements(Vec::from_iter(object.lock_command.clone()))
            .await?;
        let actual = object.compute_digest(session).await?;
        let later = reversal.later_digests.get(&object.address);
        let expected = later
            .filter(|_| later == actual.as_ref())
            .unwrap_or(&reversal.digests[&object.address]);
        if actual.as_ref() != Some(expected) {
            rewritten.insert(object.address);
        }
        transaction.add_block_to_script(&format!(
                "BEGIN IF ({}) <> '{expected}' THEN RAISE 'conflict: a later commit has written a table or column that \
                 this script drops'; END IF; END",
                object.digest_query.unwrap_or_default()
            ));
    }
    let current = list_entries(session, HAS_OID, &[&list_surviving_oids(reversal)]).await?;
    let changes = reversal.changes.iter();
    let drops = changes.filter(|it| matches!(it, Change::Drop(_)));
    let recreated_ids = HashSet::<_>::from_iter(drops.map(|it| &it.get_entry().id));
    for change in &reversal.changes {
        let (entry, fields) = match change {
            Change::Drop(_) => continue,
            Change::Create(entry) => (entry, Vec::from_iter(entry.fields.keys())),
            Change::Alter { new, fields, .. } => {
                let restored = change.list_restored_fields().concat();
                let is_overwritten =
                    |name: &&String| fields.contains(name) || restored.contains(&name.as_str());
                (
                    new,
                    Vec::from_iter(new.fields.keys().filter(is_overwritten)),
                )
            }
        };
        // An adopted index is recreated with its earlier `CLUSTER_FIELD`, which would reverse a later `CLUSTER`.
        let is_compared = |name: &str| name != CLUSTER_FIELD || recreated_ids.contains(&entry.id);
        let differs = |now: &Entry| {
            fields
                .iter()
                .any(|name| is_compared(name) && now.fields[*name] != entry.fields[*name])
        };
        let action = match current.get(&entry.id) {
            None => "dropped",
            Some(now) if differs(now) => "altered",
            Some(_) if rewritten.contains(&entry.id.address) => "written",
            Some(_) => continue,
        };
        return Err(report_conflict(format!(
            "a later commit has {action} {}",
            entry.description
        )));
    }
    if !rewritten.is_empty() {
        let cause = "a later commit has written a table of an extension that the undo would drop";
        return Err(report_conflict(cause.to_owned()));
    }
    Ok(())
}

/// No command has `CASCADE`, but a table or column is dropped with its indexes and partitions. So
/// this fails if any entry disappears that the step did not create.
async fn drop_created_objects(
    reversal: &SchemaReversal,
    transaction: &mut Transaction<'_>,
) -> Result<()> {
    if reversal.removal.statements.is_empty() {
        return Ok(());
    }
    let session = transaction.session;
    let table_oids: Vec<u32> = reversal
        .changes
        .iter()
        .filter_map(|it| it.get_entry().table_oid)
        .collect();
    let table_oids: Vec<u32> = session
        .query_values(LIST_PARTITIONS, &[&table_oids])
        .await?;
    let mut lost = list_entries(session, "table_oid = ANY ($1)", &[&table_oids]).await?;
    for statement in reversal.removal.statements.iter().rev() {
        if !matches!(
            statement.kind,
            StatementKind::Definition | StatementKind::Attachment
        ) {
            continue;
        }
        let object = find_object(session, statement.address).await?;
        let command = object.and_then(|object| match statement.kind {
            StatementKind::Attachment => object.detach_command,
            _ if is_dropped_late(reversal, statement) => {
                let name = format_temporary_name(statement.address);
                object.rename_command.map(|it| format!("{it} TO {name}"))
            }
            _ => object.drop_command,
        });
        if let Some(command) = command {
            run_command(transaction, &command).await?;
        }
    }
    let keys = list_objects(session, &reversal.inherited_keys).await?;
    for command in keys.into_iter().filter_map(|it| it.drop_command) {
        run_command(transaction, &command).await?;
    }
    let remaining = list_entries(session, "table_oid = ANY ($1)", &[&table_oids]).await?;
    lost.retain(|id, _| !remaining.contains_key(id));
    for change in &reversal.changes {
        lost.remove(&change.get_entry().id);
    }
    match lost.values().next() {
        Some(entry) => Err(report_conflict(format!(
            "the reversal would also drop {}",
            entry.description
        ))),
        None => Ok(()),
    }
}

async fn verify_definitions(
    reversal: &SchemaReversal,
    transaction: &Transaction<'_>,
    reversals: &[SchemaReversal],
) -> Result<()> {
    let earlier = reversals
        .iter()
        .filter(|it| it.step_index < reversal.step_index);
    let creations = earlier
        .flat_map(|it| &it.changes)
        .filter(|it| matches!(it, Change::Create(_)));
    // The reversals of those steps verify that these are gone.
    let created_ids = HashSet::<_>::from_iter(creations.map(|it| &it.get_entry().id));
    let condition = "(age(xmin) <= 0 OR oid = ANY ($1))";
    let current = list_entries(
        transaction.session,
        condition,
        &[&list_surviving_oids(reversal)],
    )
    .await?;
    let get_identity = |it: &Entry| {
        // A subquery's unnamed literal is printed with a cast, whose type then names it.
        let definition = it.definition.replace("::text AS text", "::text");
        [it.id.catalog.clone(), it.description.clone(), definition]
    };
    let identities: HashSet<_> = current.values().map(get_identity).collect();
    let is_reversed = |change: &Change| match change {
        Change::Drop(entry) => {
            let mut aligned = get_identity(entry);
            // A partition gets the `NOT NULL` that its parent has gained.
            aligned[2] = aligned[2].replace(r#""attnotnull": false"#, r#""attnotnull": true"#);
            identities.contains(&get_identity(entry))
                || identities.contains(&aligned)
                    && reversal.list_child_oids().contains(&entry.id.address.oid)
        }
        Change::Create(entry) => !current.contains_key(&entry.id),
        // A recreated type or a parsed body makes a field differ.
        Change::Alter { old, fields, .. } => {
            identities.contains(&get_identity(old))
                || created_ids.contains(&old.id)
                || current.get(&old.id).is_some_and(|now| {
                    fields
                        .iter()
                        .all(|name| now.fields[name] == old.fields[name])
                })
        }
    };
    let unreversed: Vec<_> = reversal
        .changes
        .iter()
        .filter(|change| !is_reversed(change))
        .collect();
    if unreversed.is_empty() {
        return Ok(());
    }
    Err(refuse_changes(unreversed))
}

/// A column may have a type that the step created, until it gets its earlier type after the rows.
fn is_dropped_late(reversal: &SchemaReversal, removal: &Statement) -> bool {
    removal.kind == StatementKind::Definition
        && removal.catalog == "pg_type"
        && reversal.iter_converted_columns().next().is_some()
}

async fn drop_replaced_types(
    reversal: &SchemaReversal,
    transaction: &mut Transaction<'_>,
) -> Result<()> {
    for statement in reversal.removal.statements.iter().rev() {
        if is_dropped_late(reversal, statement)
            && let Some(command) = find_object(transaction.session, statement.address)
                .await?
                .and_then(|it| it.drop_command)
        {
            let releases = transaction
                .session
                .query_values(RELEASE_TYPE, &[&statement.address.oid])
                .await?;
            transaction.run_statements(releases).await?;
            run_command(transaction, &command).await?;
        }
    }
    Ok(())
}

/// Fails unless the type of the `StatementKind::Conversion` `text` represents each value of its column.
async fn check_conversion(transaction: &mut Transaction<'_>, text: &str) -> Result<()> {
    let [table, column, old_type]: [String; 3] =
        serde_json::from_str(text).map_err(|error| ErrorCode::Internal.with_message(error))?;
    let query = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = $1::text::regclass AND quote_ident(attname) = $2";
    let types: Vec<String> = transaction
        .session
        .query_values(query, &[&table, &column])
        .await?;
    transaction.run_statement(format!("LOCK {table}")).await?;
    let is_kept = format_survives_conversion(&column, &types.concat(), &old_type);
    let conflict = report_conflict(format!(
        "column {table}.{column} has a later value that its earlier type {old_type} does not represent"
    ));
    let query = format!("SELECT FROM {table} WHERE NOT {is_kept}");
    match transaction.refuse_rows(&query, conflict.clone()).await {
        Err(error) if error.code == ErrorCode::InvalidValue => {
            transaction.is_refused = true;
            Err(conflict)
        }
        result => result,
    }
}

fn format_temporary_name(address: Address) -> String {
    format!("bunting_undo_{}_{}", address.oid, address.sub)
}

/// Returns the columns in which `statements` will give some row the default.
async fn list_defaulted(session: &Session, statements: &[Statement]) -> Result<Vec<UndoColumn>> {
    let mut columns = Vec::new();
    for statement in statements
        .iter()
        .filter(|it| it.kind == StatementKind::Default)
    {
        for it in session
            .query_records::<UndoColumn>(DESCRIBE_DEFAULT, &[&statement.text])
            .await?
        {
            let query = format!(
                "SELECT EXISTS (SELECT FROM {} WHERE num_nulls({}) = 1)",
                it.table, it.column
            );
            if session.query_values(&query, &[]).await?[0] {
                columns.push(it);
            }
        }
    }
    Ok(columns)
}

/// Runs the statements that precede the rows. Each of the `required_columns` stays as it is.
async fn run_early_creation(
    reversal: &SchemaReversal,
    transaction: &mut Transaction<'_>,
) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct Command {
        text: String,
    }
    let (creation, columns) = (&reversal.creation, &reversal.required_columns);
    let commands: Vec<Command> =
        query_addresses(transaction.session, FORMAT_NOT_NULL, columns, &[]).await?;
    run_creation(
        transaction,
        &creation.statements[..creation.early_count],
        "{}",
    )
    .await?;
    for command in commands {
        run_command(transaction, &command.text).await?;
    }
    Ok(())
}

async fn run_creation(
    transaction: &mut Transaction<'_>,
    statements: &[Statement],
    initial_values: &str,
) -> Result<()> {
    let default_grantees: Vec<String> = transaction
        .session
        .query_values(LIST_DEFAULT_GRANTEES, &[])
        .await?;
    for statement in statements {
        if statement.kind == StatementKind::Conversion {
            check_conversion(transaction, &statement.text).await?;
            continue;
        }
        if statement.kind != StatementKind::Owner {
            let mut command = statement.text.clone();
            if statement.kind == StatementKind::Revocation {
                command += &default_grantees.concat();
            }
            for command in
                list_commands(transaction.session, statement.kind, command, initial_values).await?
            {
                run_command(transaction, &preserve_expressions(&command)).await?;
            }
            continue;
        }
        let (mut command, schema, owner): (String, Option<String>, String) =
            serde_json::from_str(&statement.text)
                .map_err(|error| ErrorCode::Internal.with_message(error))?;
        // PostgreSQL requires this privilege of a new owner, who may have lost it.
        let can_create: Vec<bool> = transaction
            .session
            .query_values(CAN_CREATE, &[&owner, &schema])
            .await?;
        if let Some(schema) = schema.filter(|_| !can_create[0]) {
            command = format!(
                "GRANT CREATE ON SCHEMA {schema} TO {owner};\n{command};\nREVOKE CREATE ON SCHEMA {schema} FROM {owner}"
            );
        }
        run_command(transaction, &command).await?;
    }
    Ok(())
}

/// Returns the commands for the `text` of a statement, which for some kinds depend on the current tables.
async fn list_commands(
    session: &Session,
    kind: StatementKind,
    text: String,
    initial_values: &str,
) -> Result<Vec<String>> {
    match kind {
        StatementKind::Alignment => {
            session
                .query_values(include_str!("alignment.sql"), &[&text, &initial_values])
                .await
        }
        StatementKind::Labels => {
            session
                .query_values(include_str!("labels.sql"), &[&text])
                .await
        }
        StatementKind::Default | StatementKind::Update => {
            let find_oid = "SELECT ($1::text::json ->> 0)::regclass::oid";
            let root_oids: Vec<u32> = session.query_values(find_oid, &[&text]).await?;
            let oids: Vec<u32> = session.query_values(LIST_PARTITIONS, &[&root_oids]).await?;
            let updates = if kind == StatementKind::Default {
                session
                    .query_values(FORMAT_DEFAULT_UPDATE, &[&text, &oids])
                    .await?
            } else {
                session
                    .query_values("SELECT $1::text::json ->> 1", &[&text])
                    .await?
            };
            suppress_triggers(session, &oids, updates).await
        }
        _ => Ok(vec![text]),
    }
}

/// `command` was valid before its step, so a later commit is the usual cause of its failure.
async fn run_command(transaction: &mut Transaction<'_>, command: &str) -> Result<()> {
    let result = transaction.run_statement(command).await;
    transaction.is_refused |= result
        .as_ref()
        .is_err_and(|it| it.code == ErrorCode::InvalidValue);
    result.map_err(|error| {
        let first_line = command
            .lines()
            .next()
            .unwrap_or_default()
            .trim_end_matches([' ', '(']);
        let mut cause = format!("`{first_line}` failed: {}", error.message);
        if first_line.contains(" NOT NULL") && error.code == ErrorCode::Conflict {
            cause += ". If the undo recreates this column, --set COLUMN=SQL gives its value to the rows that were inserted since";
        }
        match error.code {
            ErrorCode::Conflict | ErrorCode::InvalidValue => report_conflict(cause),
            ErrorCode::Forbidden => ErrorCode::Irreversible.with_message(cause),
            _ => error,
        }
    })
}
