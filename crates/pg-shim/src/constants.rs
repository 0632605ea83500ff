//! Replaces the function pointers in PostgreSQL's constant tables, where no hook exists.

/// Calls `update` while `constant` is writable. Returns `None` if this server's layout prevents that.
///
/// # Safety
///
/// `constant` must be a constant of the server's program, and the process must have one thread.
pub unsafe fn modify_constant<T, R>(constant: *mut T, update: impl FnOnce() -> R) -> Option<R> {
    // SAFETY: as for this function.
    unsafe {
        let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        let start = constant.map_addr(|address| address / page_bytes * page_bytes);
        let length = constant.add(1).addr() - start.addr();
        let protect = |protection| libc::mprotect(start.cast(), length, protection) == 0;
        if !is_relocated_constant(constant.addr()) || !protect(libc::PROT_READ | libc::PROT_WRITE) {
            return None;
        }
        let result = update();
        protect(libc::PROT_READ);
        Some(result)
    }
}

/// Returns whether `address` is in the program's `PT_GNU_RELRO` segment, whose pages are read-only and
/// hold no code. A position-independent executable has its constant function pointers there.
fn is_relocated_constant(address: usize) -> bool {
    // SAFETY: the kernel passes the address and the number of the program's headers.
    let headers: &[libc::Elf64_Phdr] = unsafe {
        let start = std::ptr::with_exposed_provenance(libc::getauxval(libc::AT_PHDR) as usize);
        std::slice::from_raw_parts(start, libc::getauxval(libc::AT_PHNUM) as usize)
    };
    let find_header = |kind| headers.iter().find(|header| header.p_type == kind);
    let segments = find_header(libc::PT_PHDR).zip(find_header(libc::PT_GNU_RELRO));
    segments.is_some_and(|(own, constants)| {
        let start = headers.as_ptr().addr() - own.p_vaddr as usize + constants.p_vaddr as usize;
        (start..start + constants.p_memsz as usize).contains(&address)
    })
}
