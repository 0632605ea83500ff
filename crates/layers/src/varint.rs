//! Postcard's variable-length integers, inlined. Every version has two, and calls of the library's
//! own functions were a tenth of a flush (`journal/ingest-speed.md`).

const CONTINUATION_BIT: u8 = 0x80;
/// An encoding of up to this length cannot overflow 64 bits.
const SHORT_BYTES_MAX: usize = 5;

#[inline(always)]
pub(crate) fn append_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= CONTINUATION_BIT.into() {
        output.push(value as u8 | CONTINUATION_BIT);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Removes one integer from the front of `input`. Returns `None` if it is truncated or too large.
#[inline(always)]
pub(crate) fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for index in 0..SHORT_BYTES_MAX {
        let byte = *input.get(index)?;
        value |= u64::from(byte & !CONTINUATION_BIT) << (7 * index);
        if byte < CONTINUATION_BIT {
            *input = &input[index + 1..];
            return Some(value);
        }
    }
    (value, *input) = postcard::take_from_bytes(input).ok()?;
    Some(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_postcard_at_every_length() {
        for value in (0..64).flat_map(|shift| [(1 << shift) - 1, 1 << shift, u64::MAX >> shift]) {
            let mut encoded = Vec::new();
            append_varint(&mut encoded, value);
            assert_eq!(encoded, postcard::to_stdvec(&value).unwrap());
            let mut input = &encoded[..];
            assert_eq!((take_varint(&mut input), input.len()), (Some(value), 0));
            assert_eq!(take_varint(&mut &encoded[..encoded.len() - 1]), None);
        }
    }
}
