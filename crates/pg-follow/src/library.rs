//! The functions of libpq, which is loaded at run time. It is installed with `psql`, gives a URL the same
//! meaning, and speaks the replication protocol.

#![allow(unsafe_code)]

use anyhow::Context;
use bytes::Bytes;
use libloading::Library;
use std::{
    ffi::{CStr, CString, c_char, c_int, c_void},
    net::TcpStream,
    os::fd::BorrowedFd,
    path::Path,
    ptr::{null, null_mut},
    sync::OnceLock,
    time::Duration,
};

const FILE_NAME: &str = "libpq.so.5";
const CONNECTION_OK: c_int = 0;
/// `PGRES_EMPTY_QUERY`, `PGRES_COMMAND_OK`, `PGRES_TUPLES_OK` and `PGRES_COPY_BOTH`.
const SUCCESS_STATUSES: [c_int; 4] = [0, 1, 2, 8];
const FIELD_SQLSTATE: c_int = b'C' as c_int;
const BINARY_FORMAT: c_int = 1;

type Handle = *mut c_void;
type Text = *const c_char;

macro_rules! define_functions {
    ($($name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        #[allow(non_snake_case, clippy::type_complexity)]
        struct Functions {
            $($name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
            _library: Library,
        }

        impl Functions {
            fn resolve_symbols(library: Library) -> anyhow::Result<Self> {
                // SAFETY: these are the declarations of libpq-fe.h, and `Self` keeps the library loaded.
                unsafe {
                    Ok(Self {
                        $($name: *library.get(stringify!($name).as_bytes())?,)*
                        _library: library,
                    })
                }
            }
        }
    };
}

define_functions! {
    PQconnectdbParams(*const Text, *const Text, c_int) -> Handle;
    PQstatus(Handle) -> c_int;
    PQerrorMessage(Handle) -> Text;
    PQsocket(Handle) -> c_int;
    PQfinish(Handle);
    PQexec(Handle, Text) -> Handle;
    PQexecParams(Handle, Text, c_int, *const u32, *const Text, *const c_int, *const c_int, c_int) -> Handle;
    PQgetResult(Handle) -> Handle;
    PQresultStatus(Handle) -> c_int;
    PQresultErrorField(Handle, c_int) -> Text;
    PQcmdTuples(Handle) -> Text;
    PQntuples(Handle) -> c_int;
    PQnfields(Handle) -> c_int;
    PQgetvalue(Handle, c_int, c_int) -> Text;
    PQclear(Handle);
    PQconsumeInput(Handle) -> c_int;
    PQgetCopyData(Handle, *mut *mut c_char, c_int) -> c_int;
    PQputCopyData(Handle, Text, c_int) -> c_int;
    PQflush(Handle) -> c_int;
    PQfreemem(*mut c_void);
}

/// Prefers the library beside `program_directory`, and otherwise takes the system's.
fn load_functions(program_directory: &Path) -> anyhow::Result<&'static Functions> {
    static FUNCTIONS: OnceLock<Functions> = OnceLock::new();
    if let Some(functions) = FUNCTIONS.get() {
        return Ok(functions);
    }
    let own_path = program_directory.join("../lib").join(FILE_NAME);
    let is_installed = program_directory.is_absolute() && own_path.exists();
    let path = if is_installed {
        own_path
    } else {
        FILE_NAME.into()
    };
    // SAFETY: libpq's initializers have no precondition.
    let library =
        unsafe { Library::new(path) }.context("cannot load PostgreSQL's client library")?;
    let functions = Functions::resolve_symbols(library)?;
    Ok(FUNCTIONS.get_or_init(|| functions))
}

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct ServerError {
    /// Empty if the connection has failed.
    pub sqlstate: String,
    message: String,
}

#[derive(Default)]
pub struct Outcome {
    /// NULL is an empty string.
    pub rows: Vec<Vec<String>>,
    pub changed_row_count: usize,
}

/// One `PGconn`.
pub struct RawConnection {
    functions: &'static Functions,
    handle: Handle,
}

// SAFETY: libpq lets any one thread at a time use a connection.
unsafe impl Send for RawConnection {}

/// # Safety
///
/// `text` must be null or a C string.
unsafe fn copy_text(text: Text) -> String {
    // SAFETY: as for this function.
    let text = (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) });
    text.unwrap_or_default().to_string_lossy().into_owned()
}

impl RawConnection {
    /// The first `dbname` of `parameters` may be a URL. A later value overrides an earlier one.
    pub fn open(program_directory: &Path, parameters: &[(&CStr, CString)]) -> anyhow::Result<Self> {
        let functions = load_functions(program_directory)?;
        let pointers = parameters.iter().map(|it| (it.0.as_ptr(), it.1.as_ptr()));
        let (names, values): (Vec<_>, Vec<_>) = pointers.chain([(null(), null())]).unzip();
        // SAFETY: both arrays end with null. `PQstatus` accepts null.
        unsafe {
            let handle = (functions.PQconnectdbParams)(names.as_ptr(), values.as_ptr(), 1);
            let connection = Self { functions, handle };
            if (functions.PQstatus)(handle) != CONNECTION_OK {
                return Err(connection.build_error(String::new()));
            }
            Ok(connection)
        }
    }

    fn build_error(&self, sqlstate: String) -> anyhow::Error {
        // SAFETY: the handle is open.
        let message = unsafe { copy_text((self.functions.PQerrorMessage)(self.handle)) };
        let mut message = Vec::from_iter(message.split_whitespace()).join(" ");
        message.retain(|character| !character.is_control());
        if message.is_empty() {
            message = "the server has ended the stream".to_owned();
        }
        ServerError { sqlstate, message }.into()
    }

    /// The result is only for `shutdown`, which applies to a Unix socket too.
    pub fn duplicate_socket(&self) -> anyhow::Result<TcpStream> {
        // SAFETY: the handle is open, and owns a descriptor that is not negative.
        unsafe {
            match (self.functions.PQsocket)(self.handle) {
                ..0 => Err(self.build_error(String::new())),
                socket => Ok(BorrowedFd::borrow_raw(socket).try_clone_to_owned()?.into()),
            }
        }
    }

    /// `parameters` are in binary format. Without any, `sql` may have several statements.
    pub fn execute_sql(&self, sql: &str, parameters: &[Vec<u8>]) -> anyhow::Result<Outcome> {
        let (functions, sql) = (self.functions, CString::new(sql)?);
        let values = Vec::from_iter(parameters.iter().map(|it| it.as_ptr().cast()));
        let lengths = parameters.iter().map(|it| c_int::try_from(it.len()));
        let lengths = lengths.collect::<Result<Vec<_>, _>>()?;
        let formats = vec![BINARY_FORMAT; parameters.len()];
        // SAFETY: the three arrays have one element for each parameter, and outlive the call.
        unsafe {
            self.take_result(match parameters.len() {
                0 => (functions.PQexec)(self.handle, sql.as_ptr()),
                count => (functions.PQexecParams)(
                    self.handle,
                    sql.as_ptr(),
                    count as c_int,
                    null(),
                    values.as_ptr(),
                    lengths.as_ptr(),
                    formats.as_ptr(),
                    0,
                ),
            })
        }
    }

    /// # Safety
    ///
    /// `result` must be null or a `PGresult`, which this frees.
    unsafe fn take_result(&self, result: Handle) -> anyhow::Result<Outcome> {
        let functions = self.functions;
        // SAFETY: each function accepts null, and the indexes are in range.
        unsafe {
            let outcome = if SUCCESS_STATUSES.contains(&(functions.PQresultStatus)(result)) {
                let read_row = |row| {
                    let columns = 0..(functions.PQnfields)(result);
                    let read_value =
                        |column| copy_text((functions.PQgetvalue)(result, row, column));
                    columns.map(read_value).collect()
                };
                let count = copy_text((functions.PQcmdTuples)(result));
                Ok(Outcome {
                    rows: (0..(functions.PQntuples)(result)).map(read_row).collect(),
                    changed_row_count: count.parse().unwrap_or(0),
                })
            } else if (functions.PQstatus)(self.handle) == CONNECTION_OK {
                let sqlstate = (functions.PQresultErrorField)(result, FIELD_SQLSTATE);
                Err(self.build_error(copy_text(sqlstate)))
            } else {
                Err(self.build_error(String::new()))
            };
            (functions.PQclear)(result);
            outcome
        }
    }

    /// Returns the next message of a stream, or `None` after at most `timeout`. The stream's end is an error.
    pub fn read_message(&self, timeout: Duration) -> anyhow::Result<Option<Bytes>> {
        let (functions, mut buffer) = (self.functions, null_mut());
        // SAFETY: the handle is open, and a positive length is that of `buffer`, which the caller must free.
        unsafe {
            let mut length = (functions.PQgetCopyData)(self.handle, &mut buffer, 1);
            if length == 0 {
                let mut request = libc::pollfd {
                    fd: (functions.PQsocket)(self.handle),
                    events: libc::POLLIN,
                    revents: 0,
                };
                libc::poll(&mut request, 1, timeout.as_millis() as c_int);
                if (functions.PQconsumeInput)(self.handle) == 0 {
                    return Err(self.build_error(String::new()));
                }
                length = (functions.PQgetCopyData)(self.handle, &mut buffer, 1);
            }
            match length {
                0 => Ok(None),
                1.. => {
                    let message = std::slice::from_raw_parts(buffer.cast(), length as usize);
                    let message = Bytes::copy_from_slice(message);
                    (functions.PQfreemem)(buffer.cast());
                    Ok(Some(message))
                }
                _ => {
                    // The server's reason is the next result. `PGRES_COPY_IN` has no SQLSTATE.
                    self.take_result((functions.PQgetResult)(self.handle))?;
                    Err(self.build_error(String::new()))
                }
            }
        }
    }

    pub fn write_message(&self, message: &[u8]) -> anyhow::Result<()> {
        let (functions, length) = (self.functions, message.len() as c_int);
        // SAFETY: the handle is open, and `message` has `length` bytes.
        let is_sent = unsafe {
            (functions.PQputCopyData)(self.handle, message.as_ptr().cast(), length) == 1
                && (functions.PQflush)(self.handle) == 0
        };
        is_sent
            .then_some(())
            .ok_or_else(|| self.build_error(String::new()))
    }
}

impl Drop for RawConnection {
    fn drop(&mut self) {
        // SAFETY: nothing uses the handle afterwards.
        unsafe { (self.functions.PQfinish)(self.handle) }
    }
}
