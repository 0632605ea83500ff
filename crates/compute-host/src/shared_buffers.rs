//! The default size of shared buffers, which falls as the host fills.
//!
//! The kernel cannot reclaim a buffer that was used once, and PostgreSQL cannot shrink them. So sizes
//! follow what is allocated, not what is resident yet (journal/shedding.md).

use parking_lot::Mutex;
use std::sync::Arc;

const DEFAULT_BYTES_MAX: u64 = 256 << 20;
/// The default halves each time that the allocations reach one in this many bytes of the memory.
const HALVING_DIVISORS: [u64; 3] = [8, 4, 2];

pub struct BufferBudget {
    memory_bytes: u64,
    allocated_bytes: Arc<Mutex<u64>>,
}

/// The shared buffers of one server. Dropping it returns them to the budget.
pub struct BufferAllocation {
    pub byte_count: u64,
    allocated_bytes: Arc<Mutex<u64>>,
}

impl BufferBudget {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            memory_bytes,
            allocated_bytes: Arc::default(),
        }
    }

    /// `choose_size` gets the current default, and returns the size to allocate.
    pub fn allocate_buffers(&self, choose_size: impl FnOnce(u64) -> u64) -> BufferAllocation {
        let mut allocated_bytes = self.allocated_bytes.lock();
        let is_reached = |divisor: &&u64| *allocated_bytes >= self.memory_bytes / **divisor;
        let halving_count = HALVING_DIVISORS.iter().filter(is_reached).count();
        let byte_count = choose_size(DEFAULT_BYTES_MAX >> halving_count);
        *allocated_bytes += byte_count;
        BufferAllocation {
            byte_count,
            allocated_bytes: self.allocated_bytes.clone(),
        }
    }
}

impl Drop for BufferAllocation {
    fn drop(&mut self) {
        *self.allocated_bytes.lock() -= self.byte_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_buffers_of_300_computes_fit_in_20_of_32_gibibytes() {
        let budget = BufferBudget::new(32 << 30);
        let allocate = || budget.allocate_buffers(|default_bytes| default_bytes);
        let allocations: Vec<_> = std::iter::repeat_with(allocate).take(300).collect();
        let sizes = [15, 47, 175, 299].map(|index| allocations[index].byte_count >> 20);
        assert_eq!(sizes, [256, 128, 64, 32]);
        assert!(*budget.allocated_bytes.lock() <= 20 << 30);
        drop(allocations);
        assert_eq!(allocate().byte_count, DEFAULT_BYTES_MAX);
    }
}
