//! Logs the existing unlogged relations, in one transaction for each database.
//!
//! Each relation's pages are copied to a new, logged file. Unlike `SET LOGGED`, that rebuilds no index
//! and is no DDL command. So no tenant function or event trigger runs, and foreign keys impose no order.
//!
//! **Invariant:** no client is admitted and autovacuum waits, so the relations need no locks.

use crate::abi::*;
use crate::files::{NO_BACKEND, get_backend, get_library_path};
use crate::report::{Level, Report};
use crate::symbols::pad_name;
use block_cache::{FileName, Page, prepare_page_for_logging};
use commit_channel::CONVERSION_STATEMENT;
use std::{
    ffi::{CStr, c_char, c_int},
    io::Write,
    ptr::null_mut,
    time::Duration,
};
use types::{FileId, Fork, RelationId};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Without a prefetch, each small relation would wait for its own request to the object store.
const PREFETCHED_RELATION_COUNT: usize = 256;
const PREFETCHED_BLOCK_COUNT: u32 = 8;

const CONVERSION_FAILED: Report = Report {
    level: Level::Error,
    sqlstate: *b"55000",
    message: c"cannot log the unlogged tables of a database; the PostgreSQL log names the cause",
    hint: c"The next start repeats the conversion.",
};

/// PostgreSQL 18 requires this alignment of a page that it writes.
#[repr(align(4096))]
struct AlignedPage(Page);

fn is_converting() -> bool {
    crate::commit::get_channel().is_some_and(|channel| channel.is_converting())
}

/// A vacuum would change pages during their copy, or log a freeze of rows that a crash reverts.
pub fn wait_for_conversion() {
    while is_converting() {
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn iter_unlogged_relations() -> impl Iterator<Item = RelationId> {
    let files = get_backend().cache.iter_files();
    files.filter_map(|(_, name)| match name.file {
        FileId::Relation(relation, Fork::Init) if name.segment_number == 0 => Some(relation),
        _ => None,
    })
}

fn iter_database_relations(database: Oid) -> impl Iterator<Item = RelationId> {
    iter_unlogged_relations().filter(move |relation| relation.database == database)
}

/// Converts every database if `statement` is the host's request.
///
/// # Safety
///
/// The arguments must be those of the utility hook. May raise a PostgreSQL error.
pub unsafe fn run_if_requested(statement: *const PlannedStmt, text: *const c_char) {
    // SAFETY: as for this function. The iterators have no destructor.
    unsafe {
        if (*(*statement).utilityStmt).type_ != T_VariableSetStmt
            || !is_converting()
            || CStr::from_ptr(text).to_bytes() != CONVERSION_STATEMENT.as_bytes()
            || !superuser()
        {
            return;
        }
        let find_next_database = |previous: Oid| {
            let databases = iter_unlogged_relations().map(|relation| relation.database);
            databases.filter(|database| *database > previous).min()
        };
        for database in std::iter::successors(find_next_database(0), |it| find_next_database(*it)) {
            if is_valid_database(database) {
                run_worker(database);
            } else {
                // An interrupted `CREATE DATABASE` or `DROP DATABASE` has left these files.
                iter_database_relations(database).for_each(|relation| drop_files(relation));
            }
        }
        // A copied sequence keeps its count of values that are logged in advance.
        crate::sequences::force_sequence_logging();
    }
}

unsafe fn is_valid_database(database: Oid) -> bool {
    // SAFETY: the tuple is valid until its release, and its data starts with the fixed-width columns.
    unsafe {
        let tuple = SearchSysCache1(DATABASEOID as c_int, database as Datum);
        if tuple.is_null() {
            return false;
        }
        let header = (*tuple).t_data;
        let row = header
            .byte_add((*header).t_hoff.into())
            .cast::<FormData_pg_database>();
        let is_valid = (*row).datconnlimit != DATCONNLIMIT_INVALID_DB;
        ReleaseSysCache(tuple);
        is_valid
    }
}

/// A worker connects by OID, also to a database that refuses connections, and fires no login trigger.
unsafe fn run_worker(database: Oid) {
    let name = pad_name(c"bunting unlogged conversion");
    // SAFETY: PostgreSQL copies the definition.
    unsafe {
        let mut worker = BackgroundWorker {
            bgw_name: name,
            bgw_type: name,
            bgw_flags: (BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION) as c_int,
            bgw_start_time: BgWorkerStart_ConsistentState,
            bgw_restart_time: BGW_NEVER_RESTART,
            bgw_library_name: pad_name(get_library_path()),
            bgw_function_name: pad_name(c"run_conversion_worker"),
            bgw_main_arg: database as Datum,
            bgw_extra: [0; _],
            bgw_notify_pid: MyProcPid,
        };
        let mut handle = null_mut();
        if RegisterDynamicBackgroundWorker(&mut worker, &mut handle) {
            WaitForBackgroundWorkerShutdown(handle);
        }
        // Only the worker's commit removes the init forks.
        if iter_database_relations(database).next().is_some() {
            CONVERSION_FAILED.raise_error();
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn run_conversion_worker(argument: Datum) {
    let database = argument as Oid;
    // SAFETY: this is the call sequence of a background worker. An error ends the process.
    unsafe {
        BackgroundWorkerUnblockSignals();
        crate::settings::ignore_database_settings();
        BackgroundWorkerInitializeConnectionByOid(database, 0, BGWORKER_BYPASS_ALLOWCONN);
        StartTransactionCommand();
        PushActiveSnapshot(GetTransactionSnapshot());
        SPI_connect();
        let mut upcoming = iter_database_relations(database);
        for (index, relation) in iter_database_relations(database).enumerate() {
            if index % PREFETCHED_RELATION_COUNT == 0 {
                let batch = upcoming.by_ref().take(PREFETCHED_RELATION_COUNT);
                batch.for_each(prefetch_first_blocks);
            }
            convert_relation(relation);
        }
        // Partitioned relations have no files, and a failed concurrent index build has no init fork.
        update_unlogged_rows(format_args!("WHERE true"));
        SPI_finish();
        PopActiveSnapshot();
        CommitTransactionCommand();
    }
}

fn prefetch_first_blocks(relation: RelationId) {
    let (name, _) = FileName::locate_block(FileId::Relation(relation, Fork::Main), 0);
    if let Ok(Some(file)) = get_backend().cache.find_file(name) {
        get_backend().prefetch_blocks(
            file,
            0..PREFETCHED_BLOCK_COUNT,
            block_cache::FetchCause::Readahead,
        );
    }
}

/// Marks unlogged rows of `pg_class` as logged, and returns how many. `clauses` ends with a condition.
unsafe fn update_unlogged_rows(clauses: std::fmt::Arguments) -> u64 {
    let mut sql = [0; 512];
    write!(
        &mut sql[..],
        "UPDATE pg_catalog.pg_class SET relpersistence = 'p' {clauses} \
         AND relpersistence OPERATOR(pg_catalog.=) 'u'"
    )
    .expect("the statement must fit");
    // SAFETY: the caller has connected to SPI, and `sql` ends with a NUL.
    unsafe {
        if SPI_execute(sql.as_ptr().cast(), false, 0) < 0 {
            CONVERSION_FAILED.raise_error();
        }
        SPI_processed
    }
}

unsafe fn convert_relation(relation: RelationId) {
    // SAFETY: the worker is inside a transaction.
    unsafe {
        let persistence = RELPERSISTENCE_PERMANENT as c_char;
        let file_number = allocate_file_number(0, null_mut(), persistence);
        let row_count = update_unlogged_rows(format_args!(
            ", relfilenode = '{file_number}' WHERE reltablespace OPERATOR(pg_catalog.=) '0' \
             AND relfilenode OPERATOR(pg_catalog.=) '{}'",
            relation.file_number
        ));
        // Without a row, a crash has aborted the transaction that created the files.
        if row_count > 0 {
            let target = locate_file(relation.database, file_number);
            RelationCreateStorage(target, persistence, true);
            copy_main_fork(locate_file(relation.database, relation.file_number), target);
        }
        drop_files(relation);
    }
}

/// The next vacuum rebuilds the free-space map and the visibility map.
unsafe fn copy_main_fork(source: RelFileLocator, mut target: RelFileLocator) {
    let fork = Fork::Main as ForkNumber;
    // SAFETY: the buffer is pinned while it is read, and buffer numbers start at 1.
    unsafe {
        for block in 0..smgrnblocks(smgropen(source, NO_BACKEND), fork) {
            let buffer =
                ReadBufferWithoutRelcache(source, fork, block, RBM_NORMAL, null_mut(), false);
            let mut page = AlignedPage(*BufferBlocks.cast::<Page>().add(buffer as usize - 1));
            ReleaseBuffer(buffer);
            prepare_page_for_logging(&mut page.0);
            let bytes = page.0.as_mut_ptr();
            log_newpage(&mut target, fork, block, bytes.cast(), false);
            smgrextend(
                smgropen(target, NO_BACKEND),
                fork,
                block,
                bytes.cast(),
                true,
            );
        }
    }
}

/// Removes every fork of `relation` at the commit.
unsafe fn drop_files(relation: RelationId) {
    // SAFETY: `RelationDropStorage` reads only the file, the backend number and `rd_smgr`.
    unsafe {
        // Only a transaction with an ID can remove files.
        GetTopTransactionId();
        let mut entry: RelationData = std::mem::zeroed();
        set_relation_file(
            &mut entry,
            locate_file(relation.database, relation.file_number),
        );
        entry.rd_backend = NO_BACKEND;
        RelationDropStorage(&mut entry);
    }
}
