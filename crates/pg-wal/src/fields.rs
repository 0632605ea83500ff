//! Bounds-checked reading of little-endian fields.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a field of {expected} bytes is truncated to {available}")]
pub struct Truncated {
    pub expected: usize,
    pub available: usize,
}

/// A cursor over a byte slice. It applies no alignment: callers skip padding themselves.
#[derive(Clone, Copy, Debug)]
pub struct FieldReader<'a> {
    remaining: &'a [u8],
}

macro_rules! define_integer_readers {
    ($($name:ident => $integer:ty),*) => {$(
        #[inline]
        pub fn $name(&mut self) -> Result<$integer, Truncated> {
            self.read_array().map(<$integer>::from_le_bytes)
        }
    )*};
}

impl<'a> FieldReader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    #[inline]
    pub fn get_remaining(&self) -> &'a [u8] {
        self.remaining
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.remaining.is_empty()
    }

    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], Truncated> {
        self.remaining.split_off(..length).ok_or(Truncated {
            expected: length,
            available: self.remaining.len(),
        })
    }

    #[inline]
    pub fn read_remaining(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.remaining)
    }

    #[inline]
    pub fn skip_bytes(&mut self, length: usize) -> Result<(), Truncated> {
        self.read_bytes(length).map(drop)
    }

    #[inline]
    pub fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], Truncated> {
        let mut array = [0; LENGTH];
        array.copy_from_slice(self.read_bytes(LENGTH)?);
        Ok(array)
    }

    define_integer_readers!(
        read_u8 => u8, read_u16 => u16, read_u32 => u32, read_u64 => u64,
        read_i32 => i32, read_i64 => i64
    );
}
