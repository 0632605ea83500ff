//! Collects a transaction's DDL statements, and the files that they replace.

use super::{ProcessLocal, columns, copy_text, runs, writes};
use crate::abi::*;
use provenance::{
    ColumnChange, ColumnOperation, Constants, Conversion, Effects, FileContents, ReplacedFile,
    Statement,
};
use std::collections::BTreeMap;
use std::ffi::{CStr, c_char, c_int};

const TEXT_BYTES_MAX: usize = 8 << 10;
/// Past this estimate of a record's size, further statements have no text.
const RECORD_BYTES_WITH_TEXT_MAX: usize = 1 << 20;
/// Past this one they are not recorded.
const RECORD_BYTES_MAX: usize = 16 << 20;
const ENTRY_BYTES: usize = 32;

/// The statements whose text is logged. None has a clause for a password, a function's body or a query.
const LISTED_STATEMENTS: [NodeTag; 11] = [
    T_AlterEnumStmt,
    T_AlterSeqStmt,
    T_AlterTableStmt,
    T_ClusterStmt,
    T_CreateEnumStmt,
    T_CreateSeqStmt,
    T_CreateStmt,
    T_DropStmt,
    T_IndexStmt,
    T_RenameStmt,
    T_TruncateStmt,
];
/// The options of a foreign table can hold a password.
const OPTION_COMMANDS: [AlterTableType; 2] = [AT_GenericOptions, AT_AlterColumnGenericOptions];

pub(super) struct OpenStatement {
    pub statement: Statement,
    /// Null once the statement has committed a transaction.
    pub tree: *mut Node,
    /// The columns that were altered in any way, and not yet compared with the statement's commands.
    pub altered_columns: Vec<(Oid, i16)>,
    /// The indexes in `statement.columns` of the added columns whose first value is not known yet.
    pub added_columns: Vec<usize>,
    /// The first file of each table that the statement has touched.
    old_files: BTreeMap<Oid, Oid>,
    contents: FileContents,
    is_ddl: bool,
    /// It creates a permanent table, whatever it reads.
    is_permanent: bool,
    has_nested_column_change: bool,
    subtransaction: SubTransactionId,
    /// Advances only after a write.
    command_id: CommandId,
    outer_flags: c_int,
    /// The session's `synchronize_seqscans`, if the statement has turned it off.
    scan_setting: Option<bool>,
}

struct FinishedStatement {
    statement: Statement,
    is_ddl: bool,
    subtransaction: SubTransactionId,
}

#[derive(Default)]
struct Statements {
    /// Outermost first.
    open: Vec<OpenStatement>,
    finished: Vec<FinishedStatement>,
    record_bytes: usize,
    has_unrecorded_statements: bool,
}

static STATEMENTS: ProcessLocal<Statements> = ProcessLocal::new();

/// Applies `update` to the innermost open statement. It must not call into PostgreSQL.
pub(super) fn update_open<T>(update: impl FnOnce(&mut OpenStatement) -> T) -> Option<T> {
    STATEMENTS.with_borrow_mut(|statements| statements.open.last_mut().map(update))
}

/// # Safety
///
/// The arguments must be those of the utility hook.
unsafe fn read_text(planned: *const PlannedStmt, source: *const c_char) -> Option<String> {
    // SAFETY: as for this function. A location is an offset in `source`, or -1.
    unsafe {
        let tree = (*planned).utilityStmt;
        let has_options =
            columns::iter_commands(tree).any(|it| OPTION_COMMANDS.contains(&(*it).subtype));
        let has_standard_strings =
            crate::confined_transactions::has_setting(c"standard_conforming_strings", c"on");
        if !LISTED_STATEMENTS.contains(&(*tree).type_) || has_options || !has_standard_strings {
            return None;
        }
        let start = source.add(usize::try_from((*planned).stmt_location).ok()?);
        let bytes = match usize::try_from((*planned).stmt_len).ok()? {
            0 => CStr::from_ptr(start).to_bytes(),
            byte_count => std::slice::from_raw_parts(start.cast(), byte_count),
        };
        let text = provenance::clean_statement_text(columns::decode_text(bytes)?, Constants::Keep);
        (text.len() <= TEXT_BYTES_MAX).then_some(text)
    }
}

/// Returns whether [`finish_statement`] must follow the statement.
///
/// # Safety
///
/// The arguments must be those of the utility hook. May raise a PostgreSQL error.
pub unsafe fn begin_statement(
    planned: *const PlannedStmt,
    source: *const c_char,
    context: ProcessUtilityContext,
) -> bool {
    // SAFETY: as for this function. A node's tag determines its type.
    unsafe {
        let tree = (*planned).utilityStmt;
        let (is_ddl, contents) = match (*tree).type_ {
            _ if context == PROCESS_UTILITY_SUBCOMMAND => return false,
            T_CopyStmt if (*tree.cast::<CopyStmt>()).is_from => {
                writes::record_unlisted_write();
                return false;
            }
            T_DiscardStmt if (*tree.cast::<DiscardStmt>()).target == DISCARD_ALL => {
                runs::record_discard();
                return false;
            }
            T_AlterTableStmt => (true, FileContents::OrderedCopy),
            T_VacuumStmt => (false, FileContents::OrderedCopy),
            T_TruncateStmt => (false, FileContents::Empty),
            T_ClusterStmt | T_RefreshMatViewStmt => (false, FileContents::Other),
            // It would look up the prepared statement, and report a missing one differently.
            T_ExecuteStmt => return false,
            _ if GetCommandLogLevel(tree) == LOGSTMT_DDL => (true, FileContents::Other),
            _ => return false,
        };
        let is_permanent = (*tree).type_ == T_CreateTableAsStmt && {
            let target = &*(*(*tree.cast::<CreateTableAsStmt>()).into).rel;
            target.relpersistence as u8 != RELPERSISTENCE_TEMP
                && copy_text(target.schemaname) != "pg_temp"
        };
        let command = crate::service_role::get_command_name(tree);
        let open = OpenStatement {
            statement: Statement {
                text: read_text(planned, source),
                command: copy_text(command.as_ptr()),
                ..Statement::default()
            },
            tree,
            altered_columns: Vec::new(),
            added_columns: Vec::new(),
            old_files: BTreeMap::new(),
            contents,
            is_ddl,
            is_permanent,
            has_nested_column_change: false,
            subtransaction: GetCurrentSubTransactionId(),
            command_id: GetCurrentCommandId(false),
            outer_flags: MyXactFlags,
            scan_setting: (contents == FileContents::OrderedCopy)
                .then(|| std::ptr::replace(&raw mut synchronize_seqscans, false)),
        };
        MyXactFlags &= !(XACT_FLAGS_ACCESSEDTEMPNAMESPACE as c_int);
        STATEMENTS.with_borrow_mut(|statements| statements.open.push(open));
    }
    true
}

impl Drop for OpenStatement {
    fn drop(&mut self) {
        // SAFETY: writes variables of this process.
        unsafe {
            MyXactFlags |= self.outer_flags;
            if let Some(setting) = self.scan_setting {
                synchronize_seqscans = setting;
            }
        }
    }
}

/// Returns the file number of a permanent table or materialized view, which is 0 if it has no file.
///
/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
unsafe fn find_table_file(oid: Oid) -> Option<Oid> {
    const TABLE_KINDS: [u8; 3] = [RELKIND_RELATION, RELKIND_PARTITIONED_TABLE, RELKIND_MATVIEW];
    // SAFETY: as for this function.
    let row: FormData_pg_class =
        unsafe { columns::copy_cached_row(SearchSysCache1(RELOID as c_int, oid as Datum))? };
    let is_table = TABLE_KINDS.contains(&(row.relkind as u8))
        && row.relpersistence as u8 != RELPERSISTENCE_TEMP
        && row.relrewrite == 0;
    is_table.then_some(row.relfilenode)
}

/// The catalogs do not show the reported change yet.
///
/// # Safety
///
/// The arguments must be those of the object access hook. May raise a PostgreSQL error.
pub unsafe fn record_object_access(
    access: ObjectAccessType,
    catalog: Oid,
    oid: Oid,
    column: c_int,
) {
    if catalog != RelationRelationId || oid < FirstNormalObjectId || update_open(|_| ()).is_none() {
        return;
    }
    let number = column as i16;
    // SAFETY: as for this function.
    unsafe {
        match (access, number) {
            // This may be the target of a rewrite, which erases the added columns' missing values.
            (OAT_POST_CREATE, 0) => return columns::read_missing_values(),
            (OAT_POST_ALTER | OAT_TRUNCATE, _) | (OAT_POST_CREATE | OAT_DROP, 1..) => {}
            _ => return,
        }
        let Some(file_number) = find_table_file(oid) else {
            return;
        };
        update_open(|open| {
            open.old_files.entry(oid).or_insert(file_number);
            match (access, number) {
                (OAT_POST_ALTER, 1..) => open.altered_columns.push((oid, number)),
                (OAT_POST_CREATE, _) => columns::add_column(open, oid, number),
                (OAT_DROP, _) => open.statement.columns.push(ColumnChange {
                    table_oid: oid,
                    number,
                    operation: ColumnOperation::Drop,
                }),
                _ => {}
            }
        });
    }
}

/// Completes what the innermost open statement has done in this transaction.
///
/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
unsafe fn read_results() {
    // SAFETY: as for this function.
    unsafe {
        CommandCounterIncrement();
        while let Some((oid, old_file)) = update_open(|open| open.old_files.pop_first()).flatten() {
            let new_file = find_table_file(oid).unwrap_or(0);
            update_open(|open| {
                // A function that the statement called can have changed the setting.
                let contents = match open.contents {
                    FileContents::OrderedCopy if synchronize_seqscans => FileContents::Other,
                    contents => contents,
                };
                if new_file != 0 && (new_file != old_file || contents == FileContents::Empty) {
                    open.statement.replaced_files.push(ReplacedFile {
                        table_oid: oid,
                        old_file_number: old_file,
                        new_file_number: new_file,
                        contents,
                    });
                }
            });
        }
        columns::read_column_changes();
    }
}

impl Statements {
    /// Moves the results of the innermost open statement to `finished`.
    fn add_results(&mut self) {
        let Some((open, outer)) = self.open.split_last_mut() else {
            return;
        };
        let remainder = Statement {
            command: open.statement.command.clone(),
            text: open.statement.text.clone(),
            ..Statement::default()
        };
        let mut statement = std::mem::replace(&mut open.statement, remainder);
        // SAFETY: reads variables of this process.
        let (flags, command_id) = unsafe { (MyXactFlags as u32, GetCurrentCommandId(false)) };
        let is_temporary = flags & XACT_FLAGS_ACCESSEDTEMPNAMESPACE != 0 && !open.is_permanent;
        let entry_count = statement.columns.len() + statement.replaced_files.len();
        if entry_count == 0 && (!open.is_ddl || is_temporary || command_id == open.command_id) {
            return;
        }
        if entry_count > 0 {
            self.has_unrecorded_statements |= open.has_nested_column_change;
            for outer in outer {
                outer.has_nested_column_change = true;
            }
        }
        // A table that is temporary or has no rows reports no conversion, so the commands decide.
        // SAFETY: the tree is null or that of the running statement.
        statement.is_text_redacted = unsafe { columns::has_expression(open.tree) }
            || statement.columns.iter().any(|change| {
                matches!(&change.operation, ColumnOperation::Convert { conversion, .. }
                    if *conversion == Conversion::Expression)
            });
        statement.text = (statement.text)
            .filter(|_| self.record_bytes < RECORD_BYTES_WITH_TEXT_MAX)
            .map(|text| {
                if statement.is_text_redacted {
                    return provenance::clean_statement_text(&text, Constants::Redact);
                }
                text
            });
        self.record_bytes += (entry_count + 1) * ENTRY_BYTES
            + statement.text.as_ref().map_or(0, String::len)
            + columns::count_value_bytes(&statement);
        if self.record_bytes > RECORD_BYTES_MAX {
            self.has_unrecorded_statements = true;
            return;
        }
        self.finished.push(FinishedStatement {
            statement,
            is_ddl: open.is_ddl,
            subtransaction: open.subtransaction,
        });
    }
}

/// # Safety
///
/// Must follow a statement for which [`begin_statement`] returned true. May raise a PostgreSQL error.
pub unsafe fn finish_statement() {
    // SAFETY: as for this function.
    unsafe { read_results() };
    STATEMENTS.with_borrow_mut(|statements| {
        statements.add_results();
        statements.open.pop();
    });
}

/// `VACUUM FULL` and the concurrent commands commit before they end.
///
/// # Safety
///
/// Must run at the pre-commit event. May raise a PostgreSQL error.
pub unsafe fn finish_committed_part() {
    if update_open(|open| open.tree = std::ptr::null_mut()).is_some() {
        // SAFETY: as for this function.
        unsafe { read_results() };
        STATEMENTS.with_borrow_mut(Statements::add_results);
    }
}

pub fn take_effects(effects: &mut Effects) {
    STATEMENTS.with_borrow_mut(|statements| {
        effects.has_unrecorded_statements = statements.has_unrecorded_statements;
        effects.has_ddl = statements.has_unrecorded_statements;
        for finished in std::mem::take(&mut statements.finished) {
            effects.has_ddl |= finished.is_ddl;
            effects.statements.push(finished.statement);
        }
    });
}

/// A subtransaction's ID is lower than those of its descendants, and higher than all earlier ones.
pub fn discard_statements(aborted: SubTransactionId) {
    STATEMENTS.with_borrow_mut(|Statements { open, finished, .. }| {
        while open.pop_if(|it| it.subtransaction >= aborted).is_some() {}
        while finished.pop_if(|it| it.subtransaction >= aborted).is_some() {}
    });
}

pub fn end_transaction(is_committed: bool) {
    STATEMENTS.with_borrow_mut(|statements| {
        while statements.open.pop_if(|_| !is_committed).is_some() {}
        for open in &mut statements.open {
            (open.command_id, open.outer_flags) = (0, 0);
        }
        statements.finished.clear();
        (
            statements.record_bytes,
            statements.has_unrecorded_statements,
        ) = (0, false);
    });
}
