//! Postcard encoding for the paths that write millions of small values a second.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// Up to this length, pushing each byte is cheaper than a call of `memcpy`.
const SHORT_SLICE_BYTES_MAX: usize = 5;

struct AppendToVector<'a>(&'a mut Vec<u8>);

impl Flavor for AppendToVector<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= SHORT_SLICE_BYTES_MAX {
            bytes.iter().for_each(|&byte| self.0.push(byte))
        } else {
            self.0.extend_from_slice(bytes)
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the postcard encoding of `value` to `output`.
#[inline]
pub fn append_value(output: &mut Vec<u8>, value: &impl Serialize) {
    let result = postcard::serialize_with_flavor(value, AppendToVector(output));
    result.expect("stored types must serialize")
}
