//! How one page travels from a page node to a compute. It has no checksum of its own.

use types::PAGE_BYTES;

/// A page that does not shrink is sent as it is.
pub const ENCODED_PAGE_BYTES_MAX: usize = PAGE_BYTES;
/// A page with a longer patch is compressed again.
const PATCH_BYTES_MAX: usize = PAGE_BYTES / 4;
/// The unit in which pages are compared.
const WORD_BYTES: usize = 8;

type Page = [u8; PAGE_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum PageEncoding {
    Plain,
    /// One LZ4 block.
    Lz4,
    /// The length of an LZ4 block, that block, and the ranges in which the page differs from its
    /// content. A range is an offset, a length and the bytes. Numbers have two bytes.
    PatchedLz4,
    /// One zstd frame. Only a compute host asks for it and decodes it, so [`decode_page`] refuses it,
    /// and PostgreSQL's processes need no such decoder.
    Zstd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{byte_count} bytes are not a page in the encoding {encoding:?}")]
pub struct DecodeError {
    encoding: PageEncoding,
    byte_count: usize,
}

impl PageEncoding {
    pub fn from_byte(byte: u8) -> Option<Self> {
        [Self::Plain, Self::Lz4, Self::PatchedLz4, Self::Zstd]
            .get(usize::from(byte))
            .copied()
    }
}

/// Appends `page` to `output`, compressed if that makes it smaller.
pub fn compress_page(page: &Page, output: &mut Vec<u8>) -> PageEncoding {
    // With less room than `LZ4_COMPRESSBOUND`, the compressor checks the output's end for each match.
    let mut block = [0; PAGE_BYTES + PAGE_BYTES / 255 + 16];
    let (encoding, bytes) = match lz4::block::compress_to_buffer(page, None, false, &mut block) {
        Ok(length) if length < PAGE_BYTES => (PageEncoding::Lz4, &block[..length]),
        _ => (PageEncoding::Plain, &page[..]),
    };
    output.extend_from_slice(bytes);
    encoding
}

/// Appends `page` to `output` without compressing it: as `block`, which is the LZ4 block of `image`,
/// and their differences. Returns `None`, and leaves `output` unchanged, if that is too long.
pub fn patch_image(
    image: &Page,
    block: &[u8],
    page: &Page,
    output: &mut Vec<u8>,
) -> Option<PageEncoding> {
    let start = output.len();
    let end_max = start + ENCODED_PAGE_BYTES_MAX.min(block.len() + PATCH_BYTES_MAX);
    output.extend((block.len() as u16).to_le_bytes());
    output.extend_from_slice(block);
    let (old, new) = (
        image.as_chunks::<WORD_BYTES>().0,
        page.as_chunks::<WORD_BYTES>().0,
    );
    let mut end = 0;
    while output.len() <= end_max {
        let Some(first) = (end..new.len()).find(|&index| old[index] != new[index]) else {
            return Some(PageEncoding::PatchedLz4);
        };
        end = (first..new.len())
            .find(|&index| old[index] == new[index])
            .unwrap_or(new.len());
        for word_count in [first, end - first] {
            output.extend(((word_count * WORD_BYTES) as u16).to_le_bytes());
        }
        output.extend_from_slice(new[first..end].as_flattened());
    }
    output.truncate(start);
    None
}

fn take_number(bytes: &mut &[u8]) -> Option<usize> {
    Some(u16::from_le_bytes(*bytes.split_off(..2)?.as_array()?).into())
}

fn decompress_block(block: &[u8], page: &mut Page) -> Option<()> {
    let length = lz4::block::decompress_to_buffer(block, Some(PAGE_BYTES as i32), page);
    (length.ok()? == PAGE_BYTES).then_some(())
}

fn decode_patched_image(mut bytes: &[u8], page: &mut Page) -> Option<()> {
    let block_length = take_number(&mut bytes)?;
    decompress_block(bytes.split_off(..block_length)?, page)?;
    while !bytes.is_empty() {
        let (offset, length) = (take_number(&mut bytes)?, take_number(&mut bytes)?);
        page.get_mut(offset..offset + length)?
            .copy_from_slice(bytes.split_off(..length)?);
    }
    Some(())
}

/// After an error, the contents of `page` are unspecified.
pub fn decode_page(
    encoding: PageEncoding,
    bytes: &[u8],
    page: &mut Page,
) -> Result<(), DecodeError> {
    let result = match encoding {
        PageEncoding::Plain => bytes.as_array().map(|bytes| *page = *bytes),
        PageEncoding::Lz4 => decompress_block(bytes, page),
        PageEncoding::PatchedLz4 => decode_patched_image(bytes, page),
        PageEncoding::Zstd => None,
    };
    let byte_count = bytes.len();
    result.ok_or(DecodeError {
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

    #[test]
    fn patches_an_image_unless_the_page_differs_widely() {
        let (mut random, mut image, mut block) =
            (StdRng::seed_from_u64(1), [0; PAGE_BYTES], Vec::new());
        random.fill(&mut image[..PAGE_BYTES / 2]);
        compress_page(&image, &mut block);
        for (change_count, is_patched) in [(0, true), (1, true), (100, true), (1000, false)] {
            let (mut page, mut decoded, mut bytes) = (image, [1; PAGE_BYTES], vec![7]);
            let offsets = std::iter::repeat_with(|| random.random_range(0..PAGE_BYTES));
            for offset in [PAGE_BYTES - 1, 0]
                .into_iter()
                .chain(offsets)
                .take(change_count)
            {
                page[offset] ^= 1;
            }
            let encoding = patch_image(&image, &block, &page, &mut bytes);
            assert_eq!(
                (encoding.is_some(), bytes.len() > 1),
                (is_patched, is_patched)
            );
            if let Some(encoding) = encoding {
                assert_eq!(decode_page(encoding, &bytes[1..], &mut decoded), Ok(()));
                assert_eq!(decoded, page);
            }
        }
    }
}
