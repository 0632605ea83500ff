//! Memory that all processes of one server share.

pub mod huge_pages;

/// Returns a zeroed value that this process shares with its later children.
///
/// # Safety
///
/// All zeros must be a valid `T`.
pub unsafe fn map_shared_value<T: Sync>() -> &'static T {
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    let (flags, length) = (libc::MAP_SHARED | libc::MAP_ANONYMOUS, size_of::<T>());
    // SAFETY: the new mapping is zeroed, aliases nothing and is never unmapped.
    unsafe {
        let address = libc::mmap(std::ptr::null_mut(), length, protection, flags, -1, 0);
        assert_ne!(address, libc::MAP_FAILED, "cannot map {length} bytes");
        &*address.cast()
    }
}
