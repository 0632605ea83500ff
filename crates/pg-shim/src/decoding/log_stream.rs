//! The WAL segments that a decoder reads. They are virtual, and hold what the host sends: committed
//! log, from the slot's restart position on.

use crate::abi::{self, MyReplicationSlot};
use crate::report::{Level, Report};
use pg_wal::layout::{self, WAL_PAGE_BYTES};
use rustix::{
    event::{PollFd, PollFlags, Timespec},
    io::Errno,
    net::{RecvFlags, SendFlags},
};
use std::{cell::RefCell, io, os::unix::net::UnixStream};
use types::{Lsn, MajorVersion};

const RECEIVE_BYTES: usize = 256 << 10;
/// Between two waits, the process handles interrupts.
const WAIT_TIMEOUT: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 50_000_000,
};

const UNAVAILABLE: Report = Report {
    level: Level::Error,
    sqlstate: *b"58P01",
    message: c"the log that this replication slot needs is not available",
    hint: c"If it has left the retention window, the slot becomes invalid. Otherwise run \
        `bunting verify`.",
};

thread_local! {
    static STREAM: RefCell<Option<LogStream>> = const { RefCell::new(None) };
}

struct LogStream {
    socket: UnixStream,
    /// The start of a page.
    start_lsn: Lsn,
    bytes: Vec<u8>,
    /// The bytes before this position are made up.
    opened_lsn: Lsn,
    /// The highest position that the host has been asked for.
    requested_lsn: Lsn,
}

/// PostgreSQL checks the header of the page and of the segment in which it starts. Neither needs to
/// be in this branch's log, or above its horizon.
fn create_empty_page(page_lsn: Lsn) -> Vec<u8> {
    let version = MajorVersion::try_from(abi::PG_MAJORVERSION_NUM).expect("the version is known");
    let mut page = Vec::new();
    // SAFETY: reads the control file in shared memory.
    let system_identifier = unsafe { abi::GetSystemIdentifier() };
    layout::encode_page_header(version, page_lsn, 0, system_identifier, &mut page);
    page.resize(WAL_PAGE_BYTES as usize, 0);
    page
}

impl LogStream {
    fn open(restart_lsn: Lsn) -> io::Result<Self> {
        let boundary = layout::get_boundary_before(restart_lsn);
        let start_lsn = layout::get_page_start(boundary);
        let mut bytes = create_empty_page(start_lsn);
        bytes.truncate(boundary.bytes_since(start_lsn) as usize);
        let socket = UnixStream::connect(slots::LOG_SOCKET_FILE)?;
        rustix::net::send(&socket, &boundary.0.to_le_bytes(), SendFlags::NOSIGNAL)?;
        Ok(Self {
            socket,
            start_lsn,
            bytes,
            opened_lsn: boundary,
            requested_lsn: boundary,
        })
    }

    fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.bytes.len() as u64
    }

    /// Discards the pages before that of `lsn`, and returns whether more log has arrived.
    fn receive_log(&mut self, lsn: Lsn) -> io::Result<bool> {
        let start_lsn = layout::get_page_start(lsn.min(self.get_end_lsn()));
        let discarded_count = start_lsn.bytes_since(self.start_lsn) as usize;
        self.bytes.drain(..discarded_count);
        self.start_lsn = start_lsn;
        self.bytes.reserve(RECEIVE_BYTES);
        let space = rustix::buffer::spare_capacity(&mut self.bytes);
        match rustix::net::recv(&self.socket, space, RecvFlags::DONTWAIT) {
            Ok((0, _)) => Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(_) => Ok(true),
            Err(Errno::AGAIN | Errno::INTR) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    fn wait_for_log(&mut self, end_lsn: Lsn) -> io::Result<()> {
        if std::mem::replace(&mut self.requested_lsn, end_lsn) != end_lsn {
            rustix::net::send(&self.socket, &end_lsn.0.to_le_bytes(), SendFlags::NOSIGNAL)?;
        }
        super::push_output();
        let request = &mut [PollFd::new(&self.socket, PollFlags::IN)];
        // After a signal or an error, the caller receives and waits again.
        let _ = rustix::event::poll(request, Some(&WAIT_TIMEOUT));
        Ok(())
    }
}

pub fn is_decoding() -> bool {
    // SAFETY: reads a variable of this process.
    super::get_branch().is_some() && unsafe { !MyReplicationSlot.is_null() }
}

/// Frees the host's reader.
pub fn close_stream() {
    // A process that exits may have destroyed the variable.
    let _ = STREAM.try_with(RefCell::take);
}

/// Copies the log from `lsn` to `end_lsn`, and returns true. Otherwise makes progress or waits once.
fn try_read_log(lsn: Lsn, end_lsn: Lsn, restart_lsn: Lsn, output: &mut [u8]) -> io::Result<bool> {
    let Some(mut stream) = STREAM
        .take()
        .filter(|stream| stream.start_lsn <= lsn)
        .filter(|stream| {
            (stream.opened_lsn..=stream.get_end_lsn())
                .contains(&layout::get_boundary_before(restart_lsn))
        })
    else {
        STREAM.set(Some(LogStream::open(restart_lsn)?));
        return Ok(false);
    };
    let is_complete = end_lsn <= stream.get_end_lsn();
    if is_complete {
        let bytes = &stream.bytes[lsn.bytes_since(stream.start_lsn) as usize..];
        let (valid, rest) = output.split_at_mut(end_lsn.bytes_since(lsn) as usize);
        valid.copy_from_slice(&bytes[..valid.len()]);
        rest.fill(0);
    } else if !stream.receive_log(lsn)? {
        // A flush can end inside a record, which is committed only as a whole.
        if crate::commit::wal::get_recent_lsn() < end_lsn.0 {
            // SAFETY: a decoder reads outside `XLogInsert` and `XLogFlush`.
            unsafe { super::flush_log() };
        }
        stream.wait_for_log(end_lsn)?;
    }
    STREAM.set(Some(stream));
    Ok(is_complete)
}

/// Takes the place of a `pread` of one page, or of its start, at `lsn`. PostgreSQL uses the bytes up
/// to the flush position, so this waits until those are committed.
///
/// # Safety
///
/// The process must hold a slot. May raise a PostgreSQL error.
pub unsafe fn read_log(lsn: Lsn, output: &mut [u8]) {
    // SAFETY: as for this function.
    unsafe {
        super::access::check_enabled();
        let restart_lsn = super::restart_positions::get_position();
        if lsn < layout::get_page_start(restart_lsn) {
            return output.copy_from_slice(&create_empty_page(lsn)[..output.len()]);
        }
        let flush_lsn = Lsn(abi::GetFlushRecPtr(std::ptr::null_mut()));
        let end_lsn = flush_lsn.clamp(lsn, lsn + output.len() as u64);
        loop {
            match try_read_log(lsn, end_lsn, restart_lsn, output).ok() {
                Some(true) => return,
                Some(false) if (&raw const abi::InterruptPending).read_volatile() == 0 => {}
                Some(false) => abi::ProcessInterrupts(),
                None => UNAVAILABLE.raise_error(),
            }
        }
    }
}
