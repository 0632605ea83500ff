//! A random order of `0..length` that can be computed in both directions, one element at a time.

const ROUND_COUNT: u64 = 4;

/// The finalizer of SplitMix64.
pub(super) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// A Feistel network over the next power of two, which is repeated until its result is in range.
#[derive(Clone, Copy)]
pub(crate) struct Permutation {
    pub key: u64,
    pub length: i64,
}

impl Permutation {
    pub fn map_forward(self, value: i64) -> i64 {
        self.apply_rounds(value, 0..ROUND_COUNT)
    }

    pub fn map_backward(self, value: i64) -> i64 {
        self.apply_rounds(value, (0..ROUND_COUNT).rev())
    }

    fn apply_rounds(self, value: i64, rounds: impl Iterator<Item = u64> + Clone) -> i64 {
        let (mut value, length) = (value as u64, self.length as u64);
        assert!(value < length, "value {value} is not below length {length}");
        let bit_count = length.next_power_of_two().ilog2();
        let low_mask = (1 << (bit_count / 2)) - 1;
        let masks = [low_mask, (1 << bit_count) - 1 - low_mask];
        loop {
            for round in rounds.clone() {
                let mask = masks[round as usize % 2];
                value ^= mix_bits(self.key ^ round << 56 ^ value & !mask) & mask;
            }
            if value < length {
                return value as i64;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_invertible_and_separates_adjacent_values() {
        for length in [1, 2, 3, 1000, 1024, 1025] {
            let permutation = Permutation { key: 7, length };
            let values = Vec::from_iter((0..length).map(|value| permutation.map_forward(value)));
            let inverses = values.iter().map(|value| permutation.map_backward(*value));
            assert!(inverses.eq(0..length), "length {length}");
            let near_pairs = values
                .windows(2)
                .filter(|pair| pair[0].abs_diff(pair[1]) < 10);
            assert!(near_pairs.count() < 50, "length {length}");
        }
    }
}
