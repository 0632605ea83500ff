//! The default orders of common key types, on their stored bytes. An order that differs from the
//! index's own only causes wrong predictions.

use crate::tuple::read_u16;
use std::cmp::Ordering;

pub type Comparator = fn(&[u8], &[u8]) -> Ordering;

/// Compares signed integers of up to eight bytes each.
pub fn compare_signed(left: &[u8], right: &[u8]) -> Ordering {
    let decode = |bytes: &[u8]| {
        let sign = bytes.last().map_or(0, |byte| i64::from(*byte as i8) >> 8);
        extend_integer(sign as u64, bytes) as i64
    };
    decode(left).cmp(&decode(right))
}

pub fn compare_unsigned(left: &[u8], right: &[u8]) -> Ordering {
    extend_integer(0, left).cmp(&extend_integer(0, right))
}

pub fn compare_doubles(left: &[u8], right: &[u8]) -> Ordering {
    let decode = |bytes| f64::from_bits(extend_integer(0, bytes));
    decode(left).total_cmp(&decode(right))
}

pub fn compare_numerics(left: &[u8], right: &[u8]) -> Ordering {
    let decode = |bytes| approximate_numeric(bytes).unwrap_or(f64::INFINITY);
    decode(left).total_cmp(&decode(right))
}

fn extend_integer(high_bits: u64, bytes: &[u8]) -> u64 {
    let append = |value: u64, byte: &u8| value << 8 | u64::from(*byte);
    bytes.iter().rfold(high_bits, append)
}

/// Returns `None` for NaN and the infinities.
fn approximate_numeric(bytes: &[u8]) -> Option<f64> {
    const BASE: f64 = 10_000.0;
    let header = read_u16(bytes, 0)?;
    let (is_negative, weight, digits) = match header >> 14 {
        3 => return None,
        // The short format has its sign in bit 13, and a signed weight in the lowest seven bits.
        2 => (
            header >> 13 & 1 == 1,
            (header << 9) as i16 >> 9,
            &bytes[2..],
        ),
        sign => (sign == 1, read_u16(bytes, 2)? as i16, &bytes[4..]),
    };
    let prepend =
        |value: f64, digit: &[u8; 2]| value / BASE + f64::from(u16::from_le_bytes(*digit));
    let magnitude = digits.as_chunks().0.iter().rfold(0.0, prepend) * BASE.powi(weight.into());
    Some(if is_negative { -magnitude } else { magnitude })
}
