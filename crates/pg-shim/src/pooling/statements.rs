//! Gives a session its own prepared statements, under its own names. Each is restored at its first use in a backend.

use super::{
    HANDOFF_SOCKET, end_lost_session, pins,
    plan_sources::{create_empty_source, describe_source, find_last_saved_source, restore_source},
    run_guarded, send_report,
};
use crate::abi::*;
use crate::provenance::ProcessLocal;
use bytes::{Bytes, BytesMut};
use pool_protocol::{
    CONTROL_TYPE, Item, MessageReader, Report, VALUE_BYTES_MAX, decode_value, encode_value,
    put_message,
};
use rustix::net::{RecvFlags, SendFlags};
use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::{CStr, CString, c_char, c_int},
    io, mem,
    os::fd::BorrowedFd,
};

/// PostgreSQL ignores the rest of a name.
const NAME_BYTES_MAX: usize = NAMEDATALEN as usize - 1;
static UNNAMED: Bytes = Bytes::new();
/// No function of PostgreSQL sets or drops the unnamed statement, so these messages do.
const PARSE_EMPTY_UNNAMED: &[u8] = b"P\0\0\0\x08\0\0\0\0";
const CLOSE_UNNAMED: &[u8] = b"C\0\0\0\x06S\0";

/// What the next `ParseComplete` or `CloseComplete` means. After an error, none comes.
#[derive(Default)]
enum Completion {
    #[default]
    Other,
    ClientParse(Bytes),
    InjectedParse,
    InjectedClose,
}

#[derive(Default)]
struct State {
    /// The session's statements that this backend lacks, with their definitions if the host has sent them.
    unloaded: BTreeMap<Bytes, Option<Bytes>>,
    /// Whatever else PostgreSQL has as its unnamed statement is not the session's.
    unnamed_source: Option<*mut CachedPlanSource>,
    /// The names that the next report covers.
    changed: BTreeSet<Bytes>,
    /// The statements that were parsed without `standard_conforming_strings`.
    nonconforming: BTreeSet<Bytes>,
    /// `standard_conforming_strings` at the start of the request.
    was_conforming: bool,
    has_dropped_all: bool,
    completion: Completion,
}

impl State {
    /// `is_conforming` is `standard_conforming_strings` for the parser.
    fn record_creation(&mut self, name: Bytes, is_conforming: bool) {
        if is_conforming {
            self.nonconforming.remove(&name);
        } else {
            self.nonconforming.insert(name.clone());
        }
        self.changed.insert(name);
    }
}

static STATE: ProcessLocal<State> = ProcessLocal::new();

unsafe fn copy_name(name: *const c_char) -> Bytes {
    // SAFETY: the caller passes a C string.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes();
    Bytes::copy_from_slice(&name[..name.len().min(NAME_BYTES_MAX)])
}

fn terminate_name(name: &[u8]) -> CString {
    CString::new(name).expect("a name must contain no NUL byte")
}

/// # Safety
///
/// Must run inside `run_guarded`, outside a transaction.
pub unsafe fn replace_statements(statements: Vec<(Bytes, Option<Bytes>)>) {
    // SAFETY: as for this function.
    unsafe { DropAllPreparedStatements() };
    STATE.with_borrow_mut(|state| {
        *state = State::default();
        state.unloaded = statements.into_iter().collect();
    });
}

/// Blocks until the host answers or closes the socket.
fn request_definition(name: &[u8]) -> io::Result<Bytes> {
    // SAFETY: the socket stays open until the process exits. Direct system calls avoid the interposers.
    let socket =
        unsafe { BorrowedFd::borrow_raw(HANDOFF_SOCKET.get().ok_or(io::ErrorKind::NotFound)?) };
    let (mut request, mut reader) = (BytesMut::new(), MessageReader::default());
    put_message(&mut request, CONTROL_TYPE, &[name]);
    // The socket's buffer is empty, and longer than a name.
    rustix::net::send(socket, &request, SendFlags::NOSIGNAL)?;
    loop {
        if let Item::Header(header) = reader.read_item(0)?
            && let Some(definition) = reader.take_message(header)
        {
            return Ok(definition);
        }
        let mut bytes = [0; 8192];
        let events = &mut [rustix::event::PollFd::new(
            &socket,
            rustix::event::PollFlags::IN,
        )];
        rustix::io::retry_on_intr(|| rustix::event::poll(events, None))?;
        match rustix::net::recv(socket, &mut bytes, RecvFlags::DONTWAIT)?.0 {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            length => reader.buffer.extend_from_slice(&bytes[..length]),
        }
    }
}

/// Restores the statement unless the backend has it, or the session has none of that name.
unsafe fn load_statement(name: &Bytes) {
    let Some(encoded) = STATE.with_borrow_mut(|state| state.unloaded.remove(name)) else {
        return;
    };
    // SAFETY: for the unnamed statement, the caller has just had PostgreSQL parse an empty one.
    unsafe {
        run_guarded(|| {
            let encoded = encoded.map_or_else(|| request_definition(name), Ok);
            let Ok(definition) = encoded.and_then(|it| decode_value(&it)) else {
                end_lost_session()
            };
            let source = if name.is_empty() {
                find_last_saved_source()
            } else {
                create_empty_source()
            };
            let tree = restore_source(source, &definition);
            if name.is_empty() {
                STATE.with_borrow_mut(|state| state.unnamed_source = Some(source));
            } else {
                let is_from_sql = definition.command_offset.is_some();
                StorePreparedStatement(terminate_name(name).as_ptr(), source, is_from_sql);
            }
            if !definition.has_conforming_strings {
                STATE.with_borrow_mut(|state| state.nonconforming.insert(name.clone()));
            }
            load_executed_statement(tree);
        })
    }
}

pub unsafe fn load_all_statements() {
    let names = STATE.with_borrow_mut(|state| Vec::from_iter(state.unloaded.keys().cloned()));
    for name in names.iter().filter(|name| !name.is_empty()) {
        // SAFETY: the name is not empty.
        unsafe { load_statement(name) };
    }
}

/// # Safety
///
/// `tree` must be null or a parse tree.
pub unsafe fn load_executed_statement(tree: *const Node) {
    // SAFETY: a node starts with its tag, and SQL has no empty name.
    unsafe {
        let load_query = |query: *mut Node| match (*query).type_ {
            T_Query => load_executed_statement((*query.cast::<Query>()).utilityStmt),
            _ => load_executed_statement(query),
        };
        match tree.as_ref().map(|node| node.type_) {
            Some(T_ExecuteStmt) => load_statement(&copy_name((*tree.cast::<ExecuteStmt>()).name)),
            Some(T_ExplainStmt) => load_query((*tree.cast::<ExplainStmt>()).query),
            Some(T_CreateTableAsStmt) => load_query((*tree.cast::<CreateTableAsStmt>()).query),
            _ => {}
        }
    }
}

unsafe fn prepare_change(name: Bytes) {
    // SAFETY: the callers pass no empty name.
    unsafe { load_statement(&name) };
    STATE.with_borrow_mut(|state| state.changed.insert(name));
}

/// Returns whether the command drops every named statement if it succeeds.
///
/// # Safety
///
/// `tree` must be the parse tree of a utility command.
pub unsafe fn prepare_command(tree: *const Node) -> bool {
    // SAFETY: a node starts with its tag.
    unsafe {
        match (*tree).type_ {
            T_PrepareStmt => {
                let name = (*tree.cast::<PrepareStmt>()).name;
                load_statement(&copy_name(name));
                if FetchPreparedStatement(name, false).is_null() {
                    let (name, is_conforming) = (copy_name(name), standard_conforming_strings);
                    STATE.with_borrow_mut(|state| {
                        // The command was parsed either with the request, or later inside a function.
                        if state.was_conforming != is_conforming {
                            pins::pin_permanently();
                        }
                        state.record_creation(name, is_conforming);
                    });
                }
            }
            T_DeallocateStmt => match (*tree.cast::<DeallocateStmt>()).name {
                name if name.is_null() => return true,
                name => prepare_change(copy_name(name)),
            },
            T_DiscardStmt => return (*tree.cast::<DiscardStmt>()).target == DISCARD_ALL,
            _ => load_executed_statement(tree),
        }
    }
    false
}

pub fn record_drop_of_all() {
    STATE.with_borrow_mut(|state| {
        state.unloaded.retain(|name, _| name.is_empty());
        state.has_dropped_all = true;
    });
}

/// `name` is that of the statement that the request uses, in the client's encoding. Returns the messages
/// that PostgreSQL must process first.
///
/// # Safety
///
/// PostgreSQL must have processed every earlier message.
pub unsafe fn prepare_request(message_type: u8, name: Option<Bytes>) -> &'static [u8] {
    // SAFETY: the conversion reads no catalog.
    let name = name.map(|name| unsafe {
        if name.is_ascii() {
            return name.slice(..name.len().min(NAME_BYTES_MAX));
        }
        let text = terminate_name(&name);
        run_guarded(|| copy_name(pg_client_to_server(text.as_ptr(), name.len() as c_int)))
    });
    let is_unnamed = name.as_ref().is_some_and(Bytes::is_empty);
    // SAFETY: the name is not empty.
    match (message_type, name.clone().filter(|_| !is_unnamed)) {
        (b'C', Some(name)) => unsafe { prepare_change(name) },
        (_, Some(name)) => unsafe { load_statement(&name) },
        (_, None) => {}
    }
    STATE.with_borrow_mut(|state| {
        // SAFETY: reads a variable of this process.
        state.was_conforming = unsafe { standard_conforming_strings };
        // If PostgreSQL skips the request after an error, it keeps a statement that the session loses.
        if (message_type == b'Q' || is_unnamed && b"PC".contains(&message_type))
            && (state.unnamed_source.take().is_some() || state.unloaded.remove(&UNNAMED).is_some())
        {
            state.changed.insert(Bytes::new());
        }
        let lacks_unnamed = is_unnamed && state.unnamed_source.is_none();
        let (completion, injected) = match (message_type, name) {
            (b'P', Some(name)) => (Completion::ClientParse(name), &[][..]),
            (b'B' | b'D', _) if lacks_unnamed && state.unloaded.contains_key(&UNNAMED) => {
                (Completion::InjectedParse, PARSE_EMPTY_UNNAMED)
            }
            (b'B' | b'D', _) if lacks_unnamed => (Completion::InjectedClose, CLOSE_UNNAMED),
            _ => (Completion::Other, &[][..]),
        };
        state.completion = completion;
        injected
    })
}

/// Returns whether the client gets the message.
///
/// # Safety
///
/// PostgreSQL must be sending `ParseComplete` or `CloseComplete`.
pub unsafe fn handle_completion() -> bool {
    // SAFETY: PostgreSQL saves a statement's source directly before it sends `ParseComplete`.
    unsafe {
        match STATE.with_borrow_mut(|state| mem::take(&mut state.completion)) {
            Completion::Other => {}
            Completion::ClientParse(name) => {
                let (source, is_conforming) =
                    (find_last_saved_source(), standard_conforming_strings);
                STATE.with_borrow_mut(|state| {
                    if name.is_empty() {
                        state.unnamed_source = Some(source);
                    }
                    state.record_creation(name, is_conforming);
                });
            }
            Completion::InjectedParse => {
                load_statement(&UNNAMED);
                return false;
            }
            Completion::InjectedClose => return false,
        }
    }
    true
}

/// Returns false if a statement is too long for a report.
///
/// # Safety
///
/// Must run inside `run_guarded`, between two requests.
pub unsafe fn report_changes() -> bool {
    let (changed, has_dropped_all, unnamed_source) = STATE.with_borrow_mut(|state| {
        (
            mem::take(&mut state.changed),
            mem::take(&mut state.has_dropped_all),
            state.unnamed_source,
        )
    });
    // SAFETY: as for this function.
    unsafe {
        if has_dropped_all {
            send_report(&Report::NamedStatementsDropped);
        }
        for name in changed {
            let source = if name.is_empty() {
                unnamed_source.map(|source| (source, false))
            } else {
                let statement = FetchPreparedStatement(terminate_name(&name).as_ptr(), false);
                statement.as_ref().map(|it| (it.plansource, it.from_sql))
            };
            let is_conforming = STATE.with_borrow_mut(|state| !state.nonconforming.contains(&name));
            let definition = source.map(|(source, is_from_sql)| {
                Bytes::from(encode_value(&describe_source(
                    source,
                    is_from_sql,
                    is_conforming,
                )))
            });
            if definition
                .as_ref()
                .is_some_and(|it| it.len() > VALUE_BYTES_MAX)
            {
                STATE.with_borrow_mut(|state| state.changed.insert(name));
            } else {
                send_report(&Report::Statement { name, definition });
            }
        }
    }
    STATE.with_borrow_mut(|state| state.changed.is_empty())
}
