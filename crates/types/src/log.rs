//! Positions in a branch's log, and the nodes that hold it.

use crate::{BranchKey, DiskId, FormatVersion, Incarnation, NodeAddress, Timestamp};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A byte position in PostgreSQL's WAL. A record's version is visible at the record's end LSN.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lsn(pub u64);

impl Lsn {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    /// Returns zero if `earlier` is past `self`.
    pub fn bytes_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl std::ops::Add<u64> for Lsn {
    type Output = Self;

    fn add(self, byte_count: u64) -> Self {
        Self(self.0 + byte_count)
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl std::str::FromStr for Lsn {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |half| u32::from_str_radix(half, 16).ok().map(u64::from);
        let halves = text.trim().split_once('/');
        let lsn = halves.and_then(|(upper, lower)| Some(Self(parse(upper)? << 32 | parse(lower)?)));
        lsn.ok_or_else(|| format!("invalid LSN {text:?}: expected a value such as 0/16B3748"))
    }
}

impl fmt::Debug for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A writer's term. The upper 32 bits are the catalog's writer generation and the lower 32 bits
/// count elections within it, so a compute host with an outdated assignment cannot win an election.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Term(pub u64);

impl Term {
    pub const ZERO: Self = Self(0);

    pub fn new(writer_generation: u32, election_count: u32) -> Self {
        Self(u64::from(writer_generation) << 32 | u64::from(election_count))
    }

    pub fn get_writer_generation(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

impl fmt::Display for Term {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.0 >> 32, self.0 as u32)
    }
}

/// A position at which a branch can start: the end of a commit record, or of a template's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPoint {
    /// The 8-byte-aligned end of the last included record.
    pub lsn: Lsn,
    /// The start of the last included record, which the next record stores as `xl_prev`.
    pub last_record_lsn: Lsn,
    /// The latest commit timestamp at or below `lsn` in the whole lineage.
    pub max_commit_time: Timestamp,
}

/// A voter. A node whose disk identity differs from `disk` is not this member.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogMember {
    pub node: NodeAddress,
    pub disk: DiskId,
}

/// The members of one log. The catalog orders configurations by `generation`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogConfiguration {
    pub generation: u32,
    pub members: Vec<LogMember>,
    /// Present during a membership change, when a quorum is a majority of each list.
    pub next_members: Option<Vec<LogMember>>,
    /// The incarnations that were running before their nodes became members, and so need no
    /// confirmation.
    pub initial_incarnations: Vec<Incarnation>,
    /// `None` if the last change precedes format version 3. See `get_credentials_version`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials_version: Option<u64>,
    /// No writer may use this configuration, because the log is being parked or, without members,
    /// is parked. It does not show whether a later configuration has admitted a writer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_sealed: bool,
    /// `None` if the log was never parked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<LogBase>,
}

/// The position at which a log was last parked. The archive holds the log below it, and each
/// member's copy begins there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogBase {
    pub lsn: Lsn,
    /// The term of the frame that ends at `lsn`.
    pub term: Term,
    pub max_commit_time: Timestamp,
    /// The members reject every writer of a lower generation.
    pub writer_generation: u32,
}

/// In format version 2, the generation holds the credentials version above this many bits.
const MEMBERSHIP_STEP_BITS: u32 = 4;
/// Leaves half of all generations to membership changes.
const CREDENTIALS_VERSION_MAX: u32 = u32::MAX >> (MEMBERSHIP_STEP_BITS + 1);

impl LogConfiguration {
    /// Returns the lowest catalog version from which a compute may take the owner's password.
    /// It never exceeds the version of the record that holds this configuration.
    pub fn get_credentials_version(&self) -> u64 {
        let packed_version = (self.generation >> MEMBERSHIP_STEP_BITS).into();
        self.credentials_version.unwrap_or(packed_version)
    }

    /// Keeps the credentials version, except that in format version 2 every 16th call raises it.
    pub fn increment_generation(&mut self, format_version: FormatVersion) {
        if format_version >= FormatVersion::V3 {
            self.credentials_version = Some(self.get_credentials_version());
        }
        self.generation += 1;
    }

    /// Raises the generation too, and keeps the members.
    pub fn raise_credentials_version(
        &mut self,
        catalog_version: u64,
        format_version: FormatVersion,
    ) {
        if format_version >= FormatVersion::V3 || self.credentials_version.is_some() {
            self.credentials_version = Some(catalog_version);
            self.generation += 1;
        } else {
            let version = catalog_version.min(CREDENTIALS_VERSION_MAX.into()) as u32;
            self.generation = self.generation.max(version << MEMBERSHIP_STEP_BITS);
        }
    }

    pub fn is_parked(&self) -> bool {
        self.is_sealed && self.members.is_empty()
    }

    /// Returns the next configuration, which has the same members.
    pub fn build_successor(&self, is_sealed: bool) -> Self {
        let mut next = self.clone();
        next.increment_generation(FormatVersion::V3);
        next.is_sealed = is_sealed;
        next
    }

    /// Returns the successor of a sealed configuration whose log ends, and is archived, at `base`.
    pub fn build_parked(&self, base: LogBase) -> Self {
        Self {
            members: Vec::new(),
            next_members: None,
            initial_incarnations: Vec::new(),
            base: Some(base),
            ..self.build_successor(true)
        }
    }

    /// Returns the successor of a parked configuration, with the members of `placement`.
    pub fn build_unparked(&self, placement: &Self, writer_generation: u32) -> Self {
        Self {
            members: placement.members.clone(),
            initial_incarnations: placement.initial_incarnations.clone(),
            base: self.base.map(|base| LogBase {
                writer_generation,
                ..base
            }),
            ..self.build_successor(false)
        }
    }

    /// Iterates over the members of both lists, without duplicates.
    pub fn iter_members(&self) -> impl Iterator<Item = &LogMember> {
        let next_members = self.next_members.iter().flatten();
        self.members
            .iter()
            .chain(next_members.filter(|member| !self.members.contains(member)))
    }
}

/// Everything needed to reach one branch's log. A member creates its copy on first use.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSpec {
    pub key: BranchKey,
    /// The branch point. The branch's own log starts at `start.lsn`.
    pub start: LogPoint,
    pub configuration: LogConfiguration,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_configuration() -> LogConfiguration {
        LogConfiguration {
            generation: 1,
            members: Vec::new(),
            next_members: None,
            initial_incarnations: Vec::new(),
            credentials_version: None,
            is_sealed: false,
            base: None,
        }
    }

    #[test]
    fn credentials_version_outlasts_membership_changes_and_never_lowers_the_generation() {
        let mut configuration = build_configuration();
        configuration.raise_credentials_version(7, FormatVersion::V2);
        configuration.generation += 15;
        assert_eq!(configuration.get_credentials_version(), 7);
        configuration.raise_credentials_version(u64::MAX, FormatVersion::V2);
        configuration.generation += 1 << 31;
        let expected = configuration.clone();
        configuration.raise_credentials_version(u64::MAX, FormatVersion::V2);
        assert_eq!(configuration, expected);
    }

    #[test]
    fn packed_credentials_version_moves_to_its_field_and_stays_there() {
        let mut configuration = build_configuration();
        configuration.raise_credentials_version(7, FormatVersion::V2);
        for _ in 0..100 {
            configuration.increment_generation(FormatVersion::V3);
        }
        assert_eq!(configuration.get_credentials_version(), 7);
        // A controller can learn of the rise late.
        let generation = configuration.generation;
        configuration.raise_credentials_version(9, FormatVersion::V2);
        assert_eq!(configuration.get_credentials_version(), 9);
        assert!(configuration.generation > generation);
    }
}
