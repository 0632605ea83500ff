//! Each test drives a queue of its own, without the thread, unless it uses the public functions.

use std::io::Read;
use std::os::unix::fs::{FileExt, symlink};
use std::process::{Command, Stdio};
use std::sync::mpsc::{TryRecvError, channel};

use super::*;
use crate::PIECE_BYTES;

const FILE_BYTES: u64 = 12 * PIECE_BYTES;

fn fill_file(file: File) -> File {
    file.write_all_at(&vec![1; FILE_BYTES as usize], 0).unwrap();
    file
}

fn create_file() -> File {
    fill_file(tempfile::tempfile().unwrap())
}

/// Returns a function that measures `file`, and does not count as a reader of it.
fn observe_file(file: &File) -> impl Fn() -> u64 + use<> {
    let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file));
    let mut options = File::options();
    let handle = options.read(true).custom_flags(libc::O_PATH).open(path);
    let handle = handle.unwrap();
    move || count_allocated_bytes(&handle.metadata().unwrap()) / PIECE_BYTES
}

fn is_intact(mut reader: impl Read) -> bool {
    let mut contents = Vec::new();
    reader.read_to_end(&mut contents).unwrap();
    contents == vec![1; FILE_BYTES as usize]
}

/// A child of another test has this process's descriptors between its `fork` and its `exec`.
fn free_one_piece(queue: &ReleaseQueue) -> (u64, bool) {
    std::iter::repeat_with(|| queue.free_next_piece(1))
        .find_map(|piece| piece)
        .unwrap()
}

#[test]
fn closed_sparse_file_is_freed_one_piece_at_a_time() {
    let (queue, file) = (ReleaseQueue::new(0), create_file());
    file.write_all_at(&[1], 1 << 39).unwrap();
    let count_pieces = observe_file(&file);
    queue.add_file(&file);
    queue.add_file(&file);
    drop(file);
    for expected_count in (0..FILE_BYTES / PIECE_BYTES).rev() {
        assert!(free_one_piece(&queue).1);
        assert_eq!(count_pieces(), expected_count);
    }
    free_one_piece(&queue);
    assert_eq!(queue.get_pending_bytes(), 0);
}

#[test]
fn file_stays_intact_while_another_process_has_inherited_it() {
    let (queue, file) = (ReleaseQueue::new(0), create_file());
    queue.add_file(&file);
    let mut child = Command::new("cat")
        .stdin(file)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    queue.free_bytes(u64::MAX);
    assert!(queue.get_pending_bytes() >= FILE_BYTES);

    let other = create_file();
    queue.add_file(&other);
    drop(other);
    assert_eq!(free_one_piece(&queue), (PIECE_BYTES, true));

    assert!(is_intact(child.stdout.take().unwrap()));
    child.wait().unwrap();
    queue.free_bytes(u64::MAX);
    assert_eq!(queue.get_pending_bytes(), 0);
}

#[test]
fn range_is_freed_exactly_and_before_its_callback() {
    let (queue, file) = (ReleaseQueue::new(0), Arc::new(create_file()));
    let (range, (sender, receiver)) = (100..FILE_BYTES - 100, channel());
    let on_freed = Box::new(move || sender.send(()).unwrap());
    queue.add_range(&file, range.clone(), on_freed).unwrap();
    assert_eq!(queue.get_pending_bytes(), range.end - PIECE_BYTES);
    while queue.get_pending_bytes() > 0 {
        assert_eq!(receiver.try_recv(), Err(TryRecvError::Empty));
        assert!(free_one_piece(&queue).0 <= PIECE_BYTES);
    }
    receiver.try_recv().unwrap();
    let mut contents = vec![0; FILE_BYTES as usize];
    file.read_exact_at(&mut contents, 0).unwrap();
    assert!(
        (0..)
            .zip(contents)
            .all(|(offset, byte)| (byte == 0) == range.contains(&offset))
    );
}

#[test]
fn nothing_is_deferred_while_the_disk_is_short() {
    let (queue, file) = (ReleaseQueue::new(u64::MAX), Arc::new(create_file()));
    queue.add_file(&file);
    let result = queue.add_range(&file, 0..FILE_BYTES, Box::new(|| ()));
    result.unwrap();
    assert_eq!((queue.get_pending_bytes(), observe_file(&file)()), (0, 0));
}

#[test]
fn removed_directory_leaves_open_and_linked_files_intact() {
    let parent = tempfile::tempdir().unwrap();
    let [removed, kept] = ["removed", "kept"].map(|name| parent.path().join(name));
    std::fs::create_dir_all(removed.join("nested")).unwrap();
    std::fs::create_dir(&kept).unwrap();
    let create_named = |path| fill_file(File::create_new(path).unwrap());
    create_named(removed.join("nested/closed"));
    let reader = create_named(removed.join("open"));
    create_named(kept.join("file"));
    std::fs::hard_link(kept.join("file"), removed.join("hard-link")).unwrap();
    symlink(&kept, removed.join("symbolic-link")).unwrap();

    remove_directory(&removed).unwrap();
    assert!(!removed.exists());
    while get_pending_bytes() > FILE_BYTES + PIECE_BYTES {
        free_pending_bytes(u64::MAX);
    }
    assert!(is_intact(File::open(kept.join("file")).unwrap()));
    assert!(is_intact(reader));
    while get_pending_bytes() > 0 {
        std::thread::yield_now();
    }
}
