//! Symbols of libc and PostgreSQL, resolved on first use, so that the library links against neither
//! PostgreSQL nor its headers.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    sync::atomic::{AtomicPtr, Ordering},
};

/// Calls the libc function that an interposer hides. Must appear in an `unsafe` block:
/// `call_next!(close(descriptor: c_int) -> c_int)`.
macro_rules! call_next {
    ($name:ident($($argument:ident: $type:ty),*) -> $result:ty) => {
        std::mem::transmute::<*mut std::ffi::c_void, unsafe extern "C" fn($($type),*) -> $result>(
            resolve_symbol!(libc::RTLD_NEXT, $name),
        )($($argument),*)
    };
}

/// Declares PostgreSQL's functions as unsafe Rust functions of the same name.
macro_rules! postgres_functions {
    ($($visibility:vis fn $name:ident($($argument:ident: $type:ty),*) $(-> $result:ty)?;)+) => {$(
        #[allow(non_snake_case, clippy::too_many_arguments)]
        $visibility unsafe fn $name($($argument: $type),*) $(-> $result)? {
            type Function = unsafe extern "C" fn($($type),*) $(-> $result)?;
            let address = resolve_symbol!(libc::RTLD_DEFAULT, $name);
            // SAFETY: the declaration matches PostgreSQL's header.
            unsafe { std::mem::transmute::<*mut std::ffi::c_void, Function>(address)($($argument),*) }
        }
    )+};
}

/// Declares PostgreSQL's global variables as functions that return their address.
macro_rules! postgres_variables {
    ($($visibility:vis static $name:ident: $type:ty;)+) => {$(
        #[allow(non_snake_case)]
        $visibility fn $name() -> *mut $type {
            resolve_symbol!(libc::RTLD_DEFAULT, $name).cast()
        }
    )+};
}

macro_rules! resolve_symbol {
    ($scope:expr, $name:ident) => {{
        static SYMBOL: $crate::symbols::Symbol =
            $crate::symbols::Symbol::new(concat!(stringify!($name), "\0"));
        SYMBOL.get_address($scope)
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

    /// Aborts if `scope` has no such symbol.
    #[inline]
    pub fn get_address(&self, scope: *mut c_void) -> *mut c_void {
        let mut address = self.address.load(Ordering::Relaxed);
        if address.is_null() {
            // SAFETY: `name` is NUL-terminated.
            address = unsafe { libc::dlsym(scope, self.name.as_ptr().cast()) };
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
    // SAFETY: the constructor runs before any other code can own or close the descriptor.
    unsafe {
        let status = libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC);
        assert_eq!(status, 0, "{name}={descriptor} is not an open descriptor");
        Some(std::os::fd::FromRawFd::from_raw_fd(descriptor))
    }
}
