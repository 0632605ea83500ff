//! Compresses pages on their way between machines (journal/log-compression.md).

use crate::{ErrorKind, Result};
use bytes::Bytes;
use std::cell::RefCell;
use zstd::zstd_safe::{self, CCtx, CParameter, DCtx};

/// The first level without entropy coding of literals, which would double the time for one page.
pub(crate) const FAST_LEVEL: i32 = -1;
/// Makes a page 7% smaller than `FAST_LEVEL` does, and higher levels no smaller.
pub const SMALLEST_PAGE_LEVEL: i32 = 1;
const BODY_BYTES_MIN: usize = 1 << 10;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(create_compressor());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

fn create_compressor() -> CCtx<'static> {
    let mut context = CCtx::create();
    let parameter = CParameter::ChecksumFlag(true);
    context
        .set_parameter(parameter)
        .expect("the parameter must be valid");
    context
}

/// Returns `None` if that saves less than an eighth.
pub fn compress_body(body: &[u8], level: i32) -> Option<Bytes> {
    if body.len() < BODY_BYTES_MIN {
        return None;
    }
    let mut output = Vec::with_capacity(body.len() - body.len() / 8);
    COMPRESSOR
        .with_borrow_mut(|context| {
            context.set_parameter(CParameter::CompressionLevel(level))?;
            context.compress2(&mut output, body)
        })
        .ok()?;
    // A queued response must occupy no more than its reservation, which is its length.
    Some(output.into_boxed_slice().into())
}

pub fn decompress_body(compressed: &[u8], length_max: usize) -> Result<Bytes> {
    let build_error =
        |reason| ErrorKind::Corrupt.with_message(format!("cannot decompress a response: {reason}"));
    let length = zstd_safe::get_frame_content_size(compressed).ok().flatten();
    let length = length
        .filter(|length| *length <= length_max as u64)
        .ok_or_else(|| build_error("its length is missing or too large"))?;
    let mut body = Vec::with_capacity(length as usize);
    DECOMPRESSOR
        .with_borrow_mut(|context| context.decompress(&mut body, compressed))
        .map_err(|code| build_error(zstd_safe::get_error_name(code)))?;
    Ok(body.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn returns_the_body_or_an_error() {
        let mut body = vec![0; 2048];
        StdRng::seed_from_u64(1).fill(&mut body[..]);
        assert_eq!(compress_body(&body, FAST_LEVEL), None);
        body[1024..].fill(0);
        let compressed = compress_body(&body, FAST_LEVEL).unwrap();
        assert_eq!(decompress_body(&compressed, body.len()).unwrap(), body);
        assert!(decompress_body(&compressed, body.len() - 1).is_err());
        for bit_index in 0..compressed.len() * 8 {
            let mut damaged = compressed.to_vec();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            let result = decompress_body(&damaged, 1 << 20);
            assert!(
                result.ok().is_none_or(|actual| actual == body),
                "bit {bit_index}"
            );
        }
    }
}
