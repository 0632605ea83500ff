//! The files and ranges whose space is not free yet, and the thread that frees it.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use super::count_allocated_bytes;
use super::system_calls::{find_data, is_only_description, punch_hole, reopen_file};
use crate::PIECE_BYTES;

/// The caller frees this much itself, which delays other requests to the disk by about a millisecond.
pub(super) const IMMEDIATE_BYTES_MAX: u64 = 4 << 20;
/// Limits the rate to 700 MB/s where the discards follow in the background.
const PIECE_PAUSE_MIN: Duration = Duration::from_micros(1500);
/// Pieces grow with the backlog, so that a disk with slow requests keeps up.
const BACKLOG_PIECE_COUNT_MAX: u64 = 16_384;
const PIECE_BYTES_MAX: u64 = 16 << 20;
/// With less free space than this, nothing is paced.
const AVAILABLE_BYTES_MIN: u64 = 2 << 30;
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The queue takes one in this many of the process's file descriptors.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 16;
const REQUEST_COUNT_MAX: u64 = 4096;

type Callback = Box<dyn FnOnce() + Send>;

enum Target {
    /// A whole file, which other descriptors may still read.
    SharedFile,
    ExclusiveFile,
    Range(Callback),
}

struct Request {
    file: Arc<File>,
    target: Target,
    remaining: Range<u64>,
    /// This request's part of `ReleaseQueue::pending_bytes`.
    pending_bytes: u64,
}

pub(super) struct ReleaseQueue {
    requests: Mutex<VecDeque<Request>>,
    /// Held while a request is outside `requests`.
    work_lock: Mutex<()>,
    pending_bytes: AtomicU64,
    has_thread: AtomicBool,
    available_bytes_min: u64,
}

impl Default for ReleaseQueue {
    fn default() -> Self {
        Self::new(AVAILABLE_BYTES_MIN)
    }
}

pub(super) fn compute_request_count_max() -> usize {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (descriptor_limit / DESCRIPTOR_LIMIT_DIVISOR).min(REQUEST_COUNT_MAX) as usize
}

/// Returns false if any process has a request for `file`, because two would wait for each other's `close`.
fn claim_file(file: &File) -> bool {
    file.try_lock().is_ok()
}

impl Request {
    /// After an error, the last `close` frees the file.
    fn is_ready(&mut self) -> bool {
        if let Target::SharedFile = self.target {
            match is_only_description(&self.file) {
                Ok(false) => return false,
                Ok(true) => self.target = Target::ExclusiveFile,
                Err(_) => self.remaining = 0..0,
            }
        }
        true
    }

    /// Returns the bytes that are still pending.
    fn free_piece(&mut self, piece_bytes: u64) -> io::Result<u64> {
        let start = find_data(&self.file, self.remaining.start)?.unwrap_or(u64::MAX);
        if start >= self.remaining.end {
            return Ok(0);
        }
        // A block that two pieces shared would stay allocated.
        let end = (start + piece_bytes.clamp(1, PIECE_BYTES_MAX)).next_multiple_of(PIECE_BYTES);
        self.remaining.start = end.min(self.remaining.end);
        punch_hole(&self.file, start..self.remaining.start)?;
        let length = self.remaining.end - self.remaining.start;
        Ok(match self.target {
            Target::Range(_) => length,
            _ => length.min(count_allocated_bytes(&self.file.metadata()?)),
        })
    }
}

impl ReleaseQueue {
    pub fn new(available_bytes_min: u64) -> Self {
        Self {
            requests: Mutex::default(),
            work_lock: Mutex::default(),
            pending_bytes: AtomicU64::new(0),
            has_thread: AtomicBool::new(false),
            available_bytes_min,
        }
    }

    pub fn get_pending_bytes(&self) -> u64 {
        self.pending_bytes.load(Ordering::SeqCst)
    }

    fn is_disk_short(&self, file: &File) -> bool {
        let status = rustix::fs::fstatvfs(file);
        !status.is_ok_and(|it| it.f_bavail * it.f_frsize >= self.available_bytes_min)
    }

    fn can_defer(&self, file: &File, byte_count: u64) -> bool {
        byte_count > IMMEDIATE_BYTES_MAX
            && self.requests.lock().len() < compute_request_count_max()
            && !self.is_disk_short(file)
    }

    fn add_request(&self, file: Arc<File>, target: Target, range: Range<u64>, byte_count: u64) {
        self.pending_bytes.fetch_add(byte_count, Ordering::SeqCst);
        self.requests.lock().push_back(Request {
            file,
            target,
            remaining: range,
            pending_bytes: byte_count,
        });
    }

    pub fn add_file(&self, file: &File) {
        let Ok(metadata) = file.metadata() else {
            return;
        };
        let byte_count = count_allocated_bytes(&metadata);
        if metadata.is_file()
            && metadata.nlink() == 0
            && self.can_defer(file, byte_count)
            && let Ok(file) = reopen_file(file)
            && claim_file(&file)
        {
            let range = 0..metadata.len();
            self.add_request(file.into(), Target::SharedFile, range, byte_count);
        }
    }

    pub fn add_range(
        &self,
        file: &Arc<File>,
        range: Range<u64>,
        on_freed: Callback,
    ) -> io::Result<()> {
        let mut middle = range.end;
        if self.can_defer(file, range.end - range.start) {
            middle = (range.start + 1).next_multiple_of(PIECE_BYTES);
        }
        let result = punch_hole(file, range.start..middle);
        if result.is_ok() && middle < range.end {
            let (target, byte_count) = (Target::Range(on_freed), range.end - middle);
            self.add_request(file.clone(), target, middle..range.end, byte_count);
        } else {
            on_freed();
        }
        result
    }

    /// Frees about `piece_bytes` of the first request that is ready. Returns the freed bytes, and
    /// whether a pause is due.
    pub fn free_next_piece(&self, piece_bytes: u64) -> Option<(u64, bool)> {
        let _work_guard = self.work_lock.lock();
        let mut request = {
            let mut requests = self.requests.lock();
            let index = requests.iter_mut().position(Request::is_ready)?;
            requests.remove(index)?
        };
        let is_paced = !self.is_disk_short(&request.file);
        // After an error, the space stays with the file until its last `close`.
        let remaining_bytes = request.free_piece(piece_bytes).unwrap_or(0);
        let freed_bytes = request.pending_bytes.saturating_sub(remaining_bytes);
        request.pending_bytes -= freed_bytes;
        match request.target {
            _ if request.pending_bytes > 0 => self.requests.lock().push_front(request),
            Target::Range(on_freed) => on_freed(),
            _ => drop(request),
        }
        self.pending_bytes.fetch_sub(freed_bytes, Ordering::SeqCst);
        Some((freed_bytes, is_paced))
    }

    pub fn free_bytes(&self, mut byte_count: u64) {
        while byte_count > 0
            && self.get_pending_bytes() > 0
            && let Some((freed_bytes, _)) = self.free_next_piece(byte_count)
        {
            byte_count = byte_count.saturating_sub(freed_bytes);
        }
    }

    /// The thread ends when nothing is pending.
    pub fn start_thread(self: &Arc<Self>) {
        if self.get_pending_bytes() == 0 || self.has_thread.swap(true, Ordering::SeqCst) {
            return;
        }
        let queue = self.clone();
        let builder = std::thread::Builder::new().name("disk-release".into());
        if builder.spawn(move || queue.run_thread()).is_err() {
            self.has_thread.store(false, Ordering::SeqCst);
            self.free_bytes(u64::MAX);
        }
    }

    /// Keeps the disk busy for at most half of the time.
    fn run_thread(self: Arc<Self>) {
        while let pending_bytes @ 1.. = self.get_pending_bytes() {
            let piece_bytes = pending_bytes / BACKLOG_PIECE_COUNT_MAX;
            let start = Instant::now();
            std::thread::sleep(match self.free_next_piece(piece_bytes) {
                Some((freed_bytes, true)) => {
                    let piece_count = freed_bytes as f64 / PIECE_BYTES as f64;
                    start.elapsed().max(PIECE_PAUSE_MIN.mul_f64(piece_count))
                }
                Some((_, false)) => Duration::ZERO,
                None => CLOSE_POLL_INTERVAL,
            });
        }
        self.has_thread.store(false, Ordering::SeqCst);
        self.start_thread();
    }
}
