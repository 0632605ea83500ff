//! A table of integers in memory, in which each column has as many bytes as its largest value needs.

const VALUE_BYTES: usize = size_of::<u128>();

#[derive(Debug)]
pub(super) struct PackedRows<const COLUMN_COUNT: usize> {
    /// Has `VALUE_BYTES` of padding, so that every value is one load and a mask.
    bytes: Box<[u8]>,
    row_count: usize,
    /// The end of each column in a row.
    column_ends: [u8; COLUMN_COUNT],
}

impl<const COLUMN_COUNT: usize> PackedRows<COLUMN_COUNT> {
    pub fn new(rows: impl ExactSizeIterator<Item = [u128; COLUMN_COUNT]> + Clone) -> Self {
        let unions = rows.clone().fold([1; COLUMN_COUNT], |unions, row| {
            std::array::from_fn(|column| unions[column] | row[column])
        });
        let (widths, mut row_bytes) = (unions.map(|union: u128| union.ilog2() as u8 / 8 + 1), 0);
        let column_ends = widths.map(|width| {
            row_bytes += width;
            row_bytes
        });
        let (row_count, mut offset) = (rows.len(), 0);
        let mut bytes = vec![0; row_count * usize::from(row_bytes) + VALUE_BYTES];
        for row in rows {
            for (value, width) in row.into_iter().zip(widths) {
                bytes[offset..][..VALUE_BYTES].copy_from_slice(&value.to_le_bytes());
                offset += usize::from(width);
            }
        }
        Self {
            bytes: bytes.into(),
            row_count,
            column_ends,
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// `row` must be below the row count.
    #[inline]
    pub fn get_value(&self, row: usize, column: usize) -> u128 {
        debug_assert!(row < self.row_count);
        let get_end = |column: usize| usize::from(self.column_ends[column]);
        let start = column.checked_sub(1).map_or(0, get_end);
        let bytes = self.bytes[row * get_end(COLUMN_COUNT - 1) + start..].first_chunk();
        let mask = u128::MAX >> (8 * (VALUE_BYTES + start - get_end(column)));
        u128::from_le_bytes(*bytes.expect("the rows must be padded")) & mask
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_values_of_every_width() {
        for bit_count in 1..=128 {
            let value_max = u128::MAX >> (128 - bit_count);
            let rows = [[0, value_max, 255], [0, 1, 256], [0, value_max / 3, 0]];
            let packed = PackedRows::new(rows.into_iter());
            let get_row = |row| std::array::from_fn(|column| packed.get_value(row, column));
            assert_eq!([0, 1, 2].map(get_row), rows);
            let row_bytes = 1 + usize::div_ceil(bit_count, 8) + 2;
            assert_eq!(packed.get_byte_count(), 3 * row_bytes + VALUE_BYTES);
        }
    }
}
