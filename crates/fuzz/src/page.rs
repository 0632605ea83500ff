//! The decoder of the pages that a page node sends to a backend.

use page_encoding::{PageEncoding, compress_page, decode_page, patch_image};
use types::PAGE_BYTES;

/// The first byte is the encoding. Whatever the decoder accepts must survive another encoding.
pub fn check_page(input: &[u8]) {
    let (mut page, mut decoded, mut bytes) = ([0; PAGE_BYTES], [0; PAGE_BYTES], Vec::new());
    if let Some((&byte, input)) = input.split_first()
        && let Some(encoding) = PageEncoding::from_byte(byte)
        && decode_page(encoding, input, &mut page).is_ok()
    {
        let encoding = compress_page(&page, &mut bytes);
        assert_eq!(decode_page(encoding, &bytes, &mut decoded), Ok(()));
        assert_eq!(decoded, page);
    }
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let image = std::array::from_fn(|index| (index * index / 7) as u8);
    let (mut page, mut compressed) = (image, vec![PageEncoding::Lz4 as u8]);
    page[PAGE_BYTES - 20..].fill(1);
    compress_page(&image, &mut compressed);
    let mut patched = vec![PageEncoding::PatchedLz4 as u8];
    patch_image(&image, &compressed[1..], &page, &mut patched).expect("the patch must be short");
    vec![compressed, patched]
}
