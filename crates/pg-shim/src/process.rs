//! Leaves no process and no kernel object behind when the postmaster is killed.

use crate::abi::PostmasterPid;
use std::ffi::{c_int, c_ulong, c_void};

/// The ID of the only System V segment that a postmaster creates.
const SEGMENT_ID: c_int = 0;
/// With `shared_memory_type = mmap`, that segment holds one small header.
const SEGMENT_BYTES: usize = 4096;

/// Makes the kernel end the largest process of any compute when memory runs out, and never the compute
/// host, whose death ends every compute. Children inherit the value, and raising it needs no privilege.
pub fn raise_out_of_memory_score() {
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
}

/// Children inherit the limit, which does not count shared memory.
pub fn limit_private_memory() {
    let text = std::env::var(commit_channel::PROCESS_MEMORY_VARIABLE).unwrap_or_default();
    if let Ok(byte_count) = text.parse() {
        let mut limit = libc::rlimit {
            rlim_cur: 0,
            rlim_max: 0,
        };
        // SAFETY: `limit` outlives both calls.
        unsafe {
            if libc::getrlimit(libc::RLIMIT_DATA, &mut limit) == 0 {
                limit.rlim_cur = limit.rlim_cur.min(byte_count);
                libc::setrlimit(libc::RLIMIT_DATA, &limit);
            }
        }
    }
}

/// Each child of the postmaster asks for a signal at its death, and reacts only when it next
/// waits. This makes that signal SIGKILL. The arguments are variadic in C, and arrive in registers.
#[unsafe(no_mangle)]
unsafe extern "C" fn prctl(
    option: c_int,
    first: c_ulong,
    second: c_ulong,
    third: c_ulong,
    fourth: c_ulong,
) -> c_int {
    // SAFETY: the arguments are the caller's, apart from the signal number.
    unsafe {
        if option != libc::PR_SET_PDEATHSIG {
            return libc::syscall(libc::SYS_prctl, option, first, second, third, fourth) as c_int;
        }
        let result = libc::syscall(libc::SYS_prctl, option, libc::SIGKILL as c_ulong);
        if libc::getppid() != PostmasterPid {
            libc::_exit(1);
        }
        result as c_int
    }
}

// PostgreSQL creates a System V segment to keep two servers out of one data directory. A compute's
// directory is never reused, and every crash would leak one of the machine's 4,096 segments, so
// private memory stands in for it.

#[unsafe(no_mangle)]
extern "C" fn shmget(_key: libc::key_t, byte_count: usize, _flags: c_int) -> c_int {
    assert!(
        byte_count <= SEGMENT_BYTES,
        "shared_memory_type must be mmap"
    );
    SEGMENT_ID
}

#[unsafe(no_mangle)]
extern "C" fn shmat(_id: c_int, _address: *const c_void, _flags: c_int) -> *mut c_void {
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    // SAFETY: a new mapping aliases nothing. Both calls report failure as -1.
    unsafe {
        libc::mmap(
            std::ptr::null_mut(),
            SEGMENT_BYTES,
            protection,
            flags,
            -1,
            0,
        )
    }
}

#[unsafe(no_mangle)]
extern "C" fn shmdt(_address: *const c_void) -> c_int {
    0
}

#[unsafe(no_mangle)]
extern "C" fn shmctl(_id: c_int, _command: c_int, _status: *mut libc::shmid_ds) -> c_int {
    0
}
