//! Adds the virtual segments to directory listings, for copying, measuring and removing a database
//! and for SLRU truncation. Each interposer has the safety contract of its libc function.

use super::{get_backend, paths::borrow_path};
use crate::abi::{IsUnderPostmaster, NOTIFY_SEGMENT_NAME_LENGTH};
use block_cache::{FileDirectory, FileName};
use libc::{DIR, dirent};
use std::{
    ffi::{c_char, c_int},
    sync::{Mutex, MutexGuard},
};

struct Listing {
    stream_address: usize,
    remaining_names: Vec<FileName>,
    /// Boxed, because the caller keeps a pointer to it while it opens other directories.
    entry: Box<dirent>,
}

static LISTINGS: Mutex<Vec<Listing>> = Mutex::new(Vec::new());

fn lock_listings() -> MutexGuard<'static, Vec<Listing>> {
    LISTINGS.lock().expect("a panic aborts the process")
}

#[unsafe(no_mangle)]
unsafe extern "C" fn opendir(path: *const c_char) -> *mut DIR {
    unsafe {
        let stream = call_next!(opendir(path: *const c_char) -> *mut DIR);
        // The postmaster lists every database at start, for temporary relations that a new
        // directory cannot have. That would make start time grow with the number of relations.
        if let Some(directory) = borrow_path(path).and_then(FileDirectory::parse)
            && !stream.is_null()
            && IsUnderPostmaster
        {
            let names = get_backend().cache.iter_files().map(|(_, name)| name);
            let names = names.filter(|name| name.get_directory() == directory);
            lock_listings().push(Listing {
                stream_address: stream.addr(),
                remaining_names: names.collect(),
                entry: Box::new(std::mem::zeroed()),
            });
        }
        stream
    }
}

fn take_virtual_entry(stream: *mut DIR) -> Option<*mut dirent> {
    let mut listings = lock_listings();
    let listing = listings
        .iter_mut()
        .find(|listing| listing.stream_address == stream.addr())?;
    let name = listing.remaining_names.pop()?;
    let is_notification = Some(name.get_directory()) == FileDirectory::parse("pg_notify");
    let length_min = usize::from(is_notification) * NOTIFY_SEGMENT_NAME_LENGTH;
    let name = format!("{:0>length_min$}\0", name.to_string());
    for (character, byte) in listing.entry.d_name.iter_mut().zip(name.bytes()) {
        *character = byte as c_char;
    }
    listing.entry.d_type = libc::DT_REG;
    Some(&raw mut *listing.entry)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn readdir(stream: *mut DIR) -> *mut dirent {
    take_virtual_entry(stream)
        .unwrap_or_else(|| unsafe { call_next!(readdir(stream: *mut DIR) -> *mut dirent) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn closedir(stream: *mut DIR) -> c_int {
    lock_listings().retain(|listing| listing.stream_address != stream.addr());
    unsafe { call_next!(closedir(stream: *mut DIR) -> c_int) }
}
