//! What a compute host reports about its load, and the state that orders the moves which change it.

use crate::{BranchKey, MajorVersion};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resources {
    pub millicores: u32,
    pub memory_bytes: u64,
}

impl std::iter::Sum for Resources {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::default(), |sum, term| Self {
            millicores: sum.millicores + term.millicores,
            memory_bytes: sum.memory_bytes + term.memory_bytes,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostLoad {
    pub capacity: Resources,
    /// At least the sum over `computes`.
    pub usage: Resources,
    pub computes: Vec<ComputeLoad>,
    pub reservation_version: u64,
    /// Moves are in progress, or too recent for `usage` to show their effect.
    pub is_reserved: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComputeLoad {
    pub key: BranchKey,
    pub tenant_name: String,
    pub postgres_version: MajorVersion,
    pub writer_generation: u32,
    pub usage: Resources,
    pub has_clients: bool,
    /// It has moved too recently to move again.
    pub is_pinned: bool,
}

/// A compare-and-swap that replaces a host's reservation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reservation {
    pub expected_version: u64,
    pub duration: Duration,
    /// The computes that are about to move to the host, with the memory that they have now.
    pub arrivals: Vec<(BranchKey, u64)>,
    pub pin_duration: Duration,
}

struct Pin {
    end_time: Duration,
    memory_bytes: u64,
}

/// Kept by each host, so that it binds every controller. Times are monotonic.
///
/// Invariant: of the plans that are based on one report, at most one reserves the host.
#[derive(Default)]
pub struct ReservationState {
    version: u64,
    end_time: Duration,
    pins: BTreeMap<BranchKey, Pin>,
}

impl ReservationState {
    /// Returns false, and changes nothing, if the host has had another reservation since its report.
    pub fn apply_reservation(&mut self, reservation: &Reservation, now: Duration) -> bool {
        if reservation.expected_version != self.version {
            return false;
        }
        self.version += 1;
        self.end_time = now.saturating_add(reservation.duration);
        self.pins.retain(|_, pin| now < pin.end_time);
        let end_time = now.saturating_add(reservation.pin_duration);
        for &(key, memory_bytes) in &reservation.arrivals {
            self.pins.insert(
                key,
                Pin {
                    end_time,
                    memory_bytes,
                },
            );
        }
        true
    }

    /// A pinned compute counts with its memory before the move, because its buffers refill slowly.
    pub fn build_report(
        &self,
        capacity: Resources,
        mut computes: Vec<ComputeLoad>,
        now: Duration,
    ) -> HostLoad {
        for compute in &mut computes {
            if let Some(pin) = self.pins.get(&compute.key).filter(|pin| now < pin.end_time) {
                compute.is_pinned = true;
                compute.usage.memory_bytes = compute.usage.memory_bytes.max(pin.memory_bytes);
            }
        }
        HostLoad {
            capacity,
            usage: computes.iter().map(|compute| compute.usage).sum(),
            computes,
            reservation_version: self.version,
            is_reserved: now < self.end_time,
        }
    }
}
