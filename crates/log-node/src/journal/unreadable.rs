//! Tells a block that the disk has lost from a failure of the whole device. The latter may be
//! transient and affect every member at once, so it must not end the disk's identity.

use super::sector::BLOCK_BYTES;
use std::io;

/// A sector of these bytes has a wrong checksum.
const DAMAGED_BYTE: u8 = 0x55;

/// Fills `buffer` by `read` from `offset`. A block that gives `EIO` twice, each time followed by a
/// successful `probe_device`, is returned as damaged sectors.
pub fn read_blocks(
    buffer: &mut [u8],
    offset: u64,
    read: impl Fn(&mut [u8], u64) -> io::Result<()>,
    probe_device: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let is_unreadable = |buffer: &mut [u8], offset| match read(buffer, offset) {
        Err(error) if error.raw_os_error() == Some(libc::EIO) => probe_device().map(|()| true),
        result => result.map(|()| false),
    };
    if is_unreadable(buffer, offset)? {
        let offsets = (offset..).step_by(BLOCK_BYTES);
        for (block, offset) in buffer.chunks_mut(BLOCK_BYTES).zip(offsets) {
            if is_unreadable(block, offset)? && is_unreadable(block, offset)? {
                block.fill(DAMAGED_BYTE);
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::journal::sector::{SECTOR_BYTES, SectorState, classify_sector};

    #[test]
    fn unreadable_block_is_damage_only_on_a_working_device() {
        let fail = || Err(io::Error::from_raw_os_error(libc::EIO));
        let read = |buffer: &mut [u8], offset: u64| {
            buffer.fill(0);
            let range = offset..offset + buffer.len() as u64;
            if range.contains(&(2 * BLOCK_BYTES as u64)) {
                return fail();
            }
            Ok(())
        };
        let mut buffer = vec![1; 3 * BLOCK_BYTES];
        read_blocks(&mut buffer, BLOCK_BYTES as u64, read, fail).unwrap_err();
        read_blocks(&mut buffer, BLOCK_BYTES as u64, read, || Ok(())).unwrap();
        let classify_block = |block: &[u8]| classify_sector(&block[..SECTOR_BYTES], 8);
        let states: Vec<_> = buffer.chunks(BLOCK_BYTES).map(classify_block).collect();
        let expected = [SectorState::Stale, SectorState::Damaged, SectorState::Stale];
        assert_eq!(states, expected);
    }
}
