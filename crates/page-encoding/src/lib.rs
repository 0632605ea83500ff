//! How one page travels from a page node to a compute. It has no checksum of its own.

use types::PAGE_BYTES;

/// A page that does not shrink is sent as it is.
pub const ENCODED_PAGE_BYTES_MAX: usize = PAGE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum PageEncoding {
    Plain,
    /// One LZ4 block.
    Lz4,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{byte_count} bytes are not a page in the encoding {encoding:?}")]
pub struct DecodeError {
    encoding: PageEncoding,
    byte_count: usize,
}

impl PageEncoding {
    pub fn from_byte(byte: u8) -> Option<Self> {
        [Self::Plain, Self::Lz4].get(usize::from(byte)).copied()
    }
}

/// Appends `page` to `output`, compressed if that makes it smaller.
pub fn compress_page(page: &[u8; PAGE_BYTES], output: &mut Vec<u8>) -> PageEncoding {
    let mut block = [0; lz4_flex::block::get_maximum_output_size(PAGE_BYTES)];
    let (encoding, bytes) = match lz4_flex::block::compress_into(page, &mut block) {
        Ok(length) if length < PAGE_BYTES => (PageEncoding::Lz4, &block[..length]),
        _ => (PageEncoding::Plain, &page[..]),
    };
    output.extend_from_slice(bytes);
    encoding
}

/// After an error, the contents of `page` are unspecified.
pub fn decode_page(
    encoding: PageEncoding,
    bytes: &[u8],
    page: &mut [u8; PAGE_BYTES],
) -> Result<(), DecodeError> {
    let is_decoded = match encoding {
        PageEncoding::Plain => bytes.as_array().map(|bytes| *page = *bytes).is_some(),
        PageEncoding::Lz4 => {
            lz4_flex::block::decompress_into(bytes, page).is_ok_and(|length| length == PAGE_BYTES)
        }
    };
    let byte_count = bytes.len();
    is_decoded.then_some(()).ok_or(DecodeError {
        encoding,
        byte_count,
    })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn decodes_what_it_encodes_and_refuses_a_prefix() {
        for (random_length, expected) in
            [(PAGE_BYTES, PageEncoding::Plain), (99, PageEncoding::Lz4)]
        {
            let (mut page, mut decoded, mut bytes) = ([0; PAGE_BYTES], [1; PAGE_BYTES], Vec::new());
            StdRng::seed_from_u64(1).fill(&mut page[..random_length]);
            assert_eq!(compress_page(&page, &mut bytes), expected);
            assert_eq!(PageEncoding::from_byte(expected as u8), Some(expected));
            assert!(decode_page(expected, &bytes[..bytes.len() - 1], &mut decoded).is_err());
            assert_eq!(decode_page(expected, &bytes, &mut decoded), Ok(()));
            assert_eq!(decoded, page);
        }
    }
}
