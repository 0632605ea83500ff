//! Keeps an erasure of stale sectors away from those that the writer uses.

use parking_lot::{Condvar, Mutex};
use std::ops::Range;

#[derive(Default)]
pub struct WriteClaims {
    claims: Mutex<Claims>,
    erasure_ended: Condvar,
}

#[derive(Default)]
struct Claims {
    /// The end of the last batch whose write has begun.
    written_end_sector: u64,
    /// The start of the erasure in progress.
    erased_sector: Option<u64>,
}

impl WriteClaims {
    /// Returns once no erasure writes below `end_sector`, now or later.
    pub fn claim_for_batch(&self, end_sector: u64) {
        let mut claims = self.claims.lock();
        claims.written_end_sector = end_sector;
        self.erasure_ended.wait_while(&mut claims, |claims| {
            claims.erased_sector.is_some_and(|start| start < end_sector)
        });
    }

    /// Calls `erase` with those of `sectors` that no batch has claimed. Calls must not overlap.
    pub fn run_erasure<T>(&self, sectors: Range<u64>, erase: impl FnOnce(Range<u64>) -> T) -> T {
        let mut claims = self.claims.lock();
        let start = claims.written_end_sector.clamp(sectors.start, sectors.end);
        assert_eq!(claims.erased_sector.replace(start), None);
        drop(claims);
        scopeguard::defer! {
            self.claims.lock().erased_sector = None;
            self.erasure_ended.notify_one();
        }
        erase(start..sectors.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{sync::mpsc, time::Duration};

    #[test]
    fn batch_waits_only_for_an_erasure_that_it_overlaps() {
        let (claims, (sender, receiver)) = (WriteClaims::default(), mpsc::channel());
        claims.claim_for_batch(16);
        std::thread::scope(|scope| {
            claims.run_erasure(8..64, |sectors| {
                assert_eq!(sectors, 16..64);
                claims.claim_for_batch(16);
                scope.spawn(|| {
                    claims.claim_for_batch(24);
                    sender.send(())
                });
                assert!(receiver.recv_timeout(Duration::from_millis(200)).is_err());
            });
            receiver.recv().unwrap();
        });
        assert!(claims.run_erasure(8..16, |sectors| sectors.is_empty()));
    }
}
