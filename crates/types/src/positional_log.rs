//! A log's spec as the positional formats store it. These definitions must not change.

use crate::{BranchKey, Incarnation, LogConfiguration, LogMember, LogPoint, LogSpec};
use serde::{Deserialize, Serialize};

/// Lacks the fields of format version 3, which each format stores elsewhere.
#[derive(Serialize, Deserialize)]
pub struct PositionalLogSpec {
    key: BranchKey,
    start: LogPoint,
    generation: u32,
    members: Vec<LogMember>,
    next_members: Option<Vec<LogMember>>,
    initial_incarnations: Vec<Incarnation>,
}

impl PositionalLogSpec {
    /// Also returns the credentials version. A configuration without one is unsealed and has no base.
    pub fn split_spec(spec: LogSpec) -> (Self, Option<u64>) {
        let LogSpec {
            key,
            start,
            configuration,
        } = spec;
        let LogConfiguration {
            generation,
            members,
            next_members,
            initial_incarnations,
            credentials_version,
            is_sealed: _,
            base: _,
        } = configuration;
        (
            Self {
                key,
                start,
                generation,
                members,
                next_members,
                initial_incarnations,
            },
            credentials_version,
        )
    }

    pub fn into_spec(self, credentials_version: Option<u64>) -> LogSpec {
        LogSpec {
            key: self.key,
            start: self.start,
            configuration: LogConfiguration {
                generation: self.generation,
                members: self.members,
                next_members: self.next_members,
                initial_incarnations: self.initial_incarnations,
                credentials_version,
                is_sealed: false,
                base: None,
            },
        }
    }
}
