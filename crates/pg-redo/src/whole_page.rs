//! Records that need no knowledge of an access method: page images, sequences and generic WAL.

use crate::error::{Result, UNEXPECTED_BLOCK, check_condition};
use crate::operation::{DeltaWriter, Operation};
use crate::record_type::{RecordType, require_image};
use pg_wal::{BlockReference, FieldReader, Record, xlog_info};
use types::PAGE_BYTES;

const SEQUENCE_MAGIC: u32 = pg_abi::SEQ_MAGIC;
/// A sequence record starts with the relation's identity, which its block reference repeats.
const SEQUENCE_PREFIX_BYTES: usize = size_of::<pg_abi::v15::xl_seq_rec>();
const _: () = assert!(SEQUENCE_PREFIX_BYTES == size_of::<pg_abi::v18::xl_seq_rec>());

pub const IMAGE_RECORD_TYPES: &[RecordType] = &[
    RecordType::new(xlog_info::PAGE_IMAGE, "FPI", &[0], require_image),
    // Without `full_page_writes` this record has no image, and changes nothing.
    RecordType::new(
        xlog_info::PAGE_IMAGE_FOR_HINT,
        "FPI_FOR_HINT",
        &[0],
        |_, _, _| Ok(()),
    ),
];

pub const SEQUENCE_RECORD_TYPES: &[RecordType] = &[RecordType::new(
    pg_abi::XLOG_SEQ_LOG as u8,
    "LOG",
    &[0],
    compile_sequence,
)];

pub const GENERIC_RECORD_TYPES: &[RecordType] =
    &[RecordType::new(0x00, "GENERIC", &[], compile_generic)];

fn compile_sequence(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let mut fields = FieldReader::new(record.main_data);
    fields.skip_bytes(SEQUENCE_PREFIX_BYTES)?;
    delta.initialize_page(&SEQUENCE_MAGIC.to_le_bytes());
    delta.insert_item(1, fields.read_remaining());
    Ok(())
}

/// The data is a list of byte ranges. It omits the free space, which the primary zeroes.
fn compile_generic(_: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let mut fields = FieldReader::new(block.data);
    while !fields.is_empty() {
        let position = fields.read_u16()?;
        let length = fields.read_u16()?.into();
        let is_inside = usize::from(position) + length <= PAGE_BYTES;
        check_condition(is_inside, "a byte range extends past the page")?;
        delta.push_operation(Operation::PatchBytes {
            position,
            bytes: fields.read_bytes(length)?,
        });
    }
    delta.push_operation(Operation::ZeroFreeSpace);
    Ok(())
}
