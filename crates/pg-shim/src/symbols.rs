//! Access to libc. PostgreSQL's own symbols come from `pg-abi`.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    sync::atomic::{AtomicPtr, Ordering},
};

/// Calls the libc function that an interposer hides. Must appear in an `unsafe` block:
/// `call_next!(close(descriptor: c_int) -> c_int)`.
macro_rules! call_next {
    ($name:ident($($argument:ident: $type:ty),*) -> $result:ty) => {{
        static SYMBOL: $crate::symbols::Symbol =
            $crate::symbols::Symbol::new(concat!(stringify!($name), "\0"));
        // Resolves at load, because the first call may come from a signal handler.
        #[used]
        #[unsafe(link_section = ".init_array")]
        static CONSTRUCTOR: extern "C" fn() = {
            extern "C" fn resolve_symbol() {
                SYMBOL.get_address();
            }
            resolve_symbol
        };
        type Function = unsafe extern "C" fn($($type),*) -> $result;
        std::mem::transmute::<*mut std::ffi::c_void, Function>(SYMBOL.get_address())($($argument),*)
    }};
}

pub struct Symbol {
    /// Ends with a NUL byte.
    name: &'static str,
    address: AtomicPtr<c_void>,
}

impl Symbol {
    pub const fn new(name: &'static str) -> Self {
        let address = AtomicPtr::new(std::ptr::null_mut());
        Self { name, address }
    }

    /// Aborts if libc has no such symbol. Another library's constructor can call an interposer
    /// before the shim's constructors have run.
    #[inline]
    pub fn get_address(&self) -> *mut c_void {
        let mut address = self.address.load(Ordering::Relaxed);
        if address.is_null() {
            // SAFETY: `name` is NUL-terminated.
            address = unsafe { libc::dlsym(libc::RTLD_NEXT, self.name.as_ptr().cast()) };
            assert!(!address.is_null(), "symbol {:?} is undefined", self.name);
            self.address.store(address, Ordering::Relaxed);
        }
        address
    }
}

/// Converts `name` to a fixed-size C string.
pub fn pad_name<const LENGTH: usize>(name: &CStr) -> [c_char; LENGTH] {
    let bytes = name.to_bytes();
    assert!(
        bytes.len() < LENGTH,
        "{name:?} must be shorter than {LENGTH} bytes"
    );
    std::array::from_fn(|index| bytes.get(index).map_or(0, |byte| *byte as c_char))
}

pub fn set_errno(value: c_int) {
    // SAFETY: libc returns the address of the calling thread's `errno`.
    unsafe { *libc::__errno_location() = value };
}

/// Takes ownership of the descriptor whose number the compute host put in the environment
/// variable `name`, and keeps it from the programs that PostgreSQL starts.
pub fn take_inherited_descriptor(name: &str) -> Option<std::os::fd::OwnedFd> {
    let descriptor: c_int = std::env::var(name).ok()?.parse().ok()?;
    // SAFETY: the descriptor is new to this process, so no other code owns it.
    unsafe {
        let status = libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC);
        assert_eq!(status, 0, "{name}={descriptor} is not an open descriptor");
        Some(std::os::fd::FromRawFd::from_raw_fd(descriptor))
    }
}
