//! The record that precedes each commit record, and its encoding.

use crate::Statement;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A longer wait for the client ends a [`Run`].
pub const IDLE_TIME_MAX: Duration = Duration::from_secs(2);
/// A run with more commits is no action.
pub const ACTION_COMMIT_COUNT_MAX: u64 = 20_000;
/// A [`ShortRecord`] can refer to positions that are at most this far before it.
pub const SHORT_DISTANCE_BYTES_MAX: u64 = (WORD_BYTES << 32) - WORD_BYTES;

/// Record boundaries are multiples of this.
const WORD_BYTES: u64 = 8;
/// The first byte is the version in its upper half, and the form in its lower half.
const VERSION: u8 = 1;
const SHORT_FIRST: u8 = VERSION << 4;
const SHORT_LATER: u8 = VERSION << 4 | 1;
const FULL: u8 = VERSION << 4 | 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    Short(ShortRecord),
    Full(Box<FullRecord>),
}

/// The record of an ordinary commit. With its header it has 40 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShortRecord {
    /// The end of an earlier [`FullRecord`] with the same `session` and `run`.
    pub full_record_lsn: u64,
    pub previous_commit_lsn: Option<u64>,
    /// From the transaction's start to this record.
    pub duration_milliseconds: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FullRecord {
    pub session: Session,
    pub run: Run,
    /// The number of earlier commits in the run.
    pub commit_index: u64,
    /// The end of the run's previous commit record.
    pub previous_commit_lsn: Option<u64>,
    /// Microseconds since 1970.
    pub start_time: i64,
    pub duration_milliseconds: u32,
    /// This commit or an earlier one of the run has DDL or a bookkeeping write.
    pub is_in_action: bool,
    pub effects: Effects,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    /// Random, so it is unique across restarts and branches.
    pub id: u64,
    pub database_oid: u32,
    /// The role that logged in, whatever `SET ROLE` did later. Empty for a background process.
    pub role: String,
    pub application_name: String,
    /// The session has changed its `application_name` between commits or run `DISCARD ALL`, as a
    /// pooler does between its clients.
    pub is_reused: bool,
}

/// A session's consecutive commits with one `application_name`, between which it never waited for its
/// client for more than [`IDLE_TIME_MAX`]. A wait after a transaction's first write does not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The number of the session's earlier runs.
    pub index: u64,
    /// The start of the run's first transaction, in microseconds since 1970.
    pub start_time: i64,
}

/// What a transaction did. A [`ShortRecord`] stands for the default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effects {
    /// One of `statements` is DDL. `TRUNCATE`, `VACUUM` and `REFRESH MATERIALIZED VIEW` are not.
    pub has_ddl: bool,
    /// It wrote the table in which a migration tool records its work.
    pub has_bookkeeping_write: bool,
    /// In the order in which they ended.
    pub statements: Vec<Statement>,
    /// `statements` proves nothing: it reached its limit, or an event trigger altered columns inside
    /// another such statement.
    pub has_unrecorded_statements: bool,
    /// Sorted by file. Empty unless the transaction ran a delete or an update outside triggers.
    pub trigger_writes: Vec<TriggerWrite>,
}

/// A table's file that was the target of a statement in a trigger, or of a foreign key's action. That
/// statement may have changed no row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TriggerWrite {
    pub file_number: u32,
    pub other_writes: OtherWrites,
}

/// What the transaction may have done to a file outside triggers. Triggers made its remaining changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OtherWrites {
    #[default]
    None,
    Deletes,
    Any,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the provenance record's first byte {0:#04x} names an unknown version or form")]
    UnknownFormat(u8),
    #[error("the provenance record is malformed")]
    Malformed,
}

impl ShortRecord {
    pub const ENCODED_BYTES: usize = 13;

    /// Both positions must be within [`SHORT_DISTANCE_BYTES_MAX`] of the record's end.
    pub fn encode(&self) -> [u8; Self::ENCODED_BYTES] {
        let shorten_lsn = |lsn: u64| (lsn / WORD_BYTES) as u32;
        let words = [
            shorten_lsn(self.full_record_lsn),
            shorten_lsn(self.previous_commit_lsn.unwrap_or(0)),
            self.duration_milliseconds,
        ];
        let tag = self
            .previous_commit_lsn
            .map_or(SHORT_FIRST, |_| SHORT_LATER);
        let mut bytes = [tag; Self::ENCODED_BYTES];
        bytes[1..].copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
        bytes
    }

    fn decode(body: &[u8], has_previous_commit: bool, end_lsn: u64) -> Option<Self> {
        let (&[full_record, previous_commit, duration], []) = body.as_chunks() else {
            return None;
        };
        let extend_lsn = |word| {
            let distance = ((end_lsn / WORD_BYTES) as u32).wrapping_sub(u32::from_le_bytes(word));
            let word_index = (end_lsn / WORD_BYTES).checked_sub(distance.into());
            word_index.map(|index| index * WORD_BYTES)
        };
        let mut previous_commit_lsn = None;
        if has_previous_commit {
            previous_commit_lsn = Some(extend_lsn(previous_commit)?);
        }
        Some(Self {
            full_record_lsn: extend_lsn(full_record)?,
            previous_commit_lsn,
            duration_milliseconds: u32::from_le_bytes(duration),
        })
    }
}

impl FullRecord {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![FULL]).expect("writing to a Vec must succeed")
    }

    /// Returns whether the main data `bytes` are in this form.
    pub fn matches_form(bytes: &[u8]) -> bool {
        bytes.first() == Some(&FULL)
    }

    /// The time of the record, in microseconds since 1970.
    pub fn get_time(&self) -> i64 {
        let duration = i64::from(self.duration_milliseconds) * 1000;
        self.start_time.saturating_add(duration)
    }
}

impl Effects {
    /// Returns each command tag of `statements` once, in the order of their first use.
    pub fn list_commands(&self) -> Vec<String> {
        let mut commands = Vec::new();
        for statement in &self.statements {
            if !commands.contains(&statement.command) {
                commands.push(statement.command.clone());
            }
        }
        commands
    }
}

impl Record {
    /// `bytes` are the main data of the `XLOG_NOOP` record that ends at `end_lsn`.
    pub fn decode(bytes: &[u8], end_lsn: u64) -> Result<Self, DecodeError> {
        let record = match *bytes.first().ok_or(DecodeError::Malformed)? {
            tag @ (SHORT_FIRST | SHORT_LATER) => {
                ShortRecord::decode(&bytes[1..], tag == SHORT_LATER, end_lsn).map(Self::Short)
            }
            FULL => match postcard::take_from_bytes(&bytes[1..]) {
                Ok((record, [])) => Some(Self::Full(record)),
                _ => None,
            },
            tag => return Err(DecodeError::UnknownFormat(tag)),
        };
        record.ok_or(DecodeError::Malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::*;

    #[test]
    fn restores_the_positions_of_a_short_record_across_a_wraparound() {
        let end_lsn = (5 << 35) + 64;
        for distance in [8, 72, SHORT_DISTANCE_BYTES_MAX] {
            for previous_commit_lsn in [None, Some(end_lsn - distance), Some(5 << 35)] {
                let record = ShortRecord {
                    full_record_lsn: end_lsn - distance,
                    previous_commit_lsn,
                    duration_milliseconds: 7,
                };
                let decoded = Record::decode(&record.encode(), end_lsn);
                assert_eq!(decoded, Ok(Record::Short(record)));
            }
        }
    }

    /// A change of this encoding needs a new `VERSION`.
    #[test]
    fn decodes_a_full_record_of_version_1() {
        let stored = [
            0x12, 9, 5, 1, b'r', 1, b'a', 0, 2, 20, 3, 1, 64, 22, 4, 1, 1, 0, 1, 1, b'c', 0, 0, 2,
            100, 4, 0, 23, 1, 1, 1, b'7', 100, 2, 1, 20, 1, 0, 1, 25, 1, 1, 100, 101, 102, 1, 0, 0,
            1, 103, 1,
        ];
        let get_type = |oid| ColumnType { oid, modifier: -1 };
        let operations = [
            ColumnOperation::Add {
                column_type: get_type(23),
                first_value: FirstValue::Constant("7".into()),
            },
            ColumnOperation::Convert {
                new_type: get_type(20),
                conversion: Conversion::Casts(vec![get_type(25)]),
            },
        ];
        let build_change = |(operation, number)| ColumnChange {
            table_oid: 100,
            number,
            operation,
        };
        let statement = Statement {
            command: "c".into(),
            columns: Vec::from_iter(operations.into_iter().zip([2, 1]).map(build_change)),
            replaced_files: vec![ReplacedFile {
                table_oid: 100,
                old_file_number: 101,
                new_file_number: 102,
                contents: FileContents::OrderedCopy,
            }],
            ..Statement::default()
        };
        let expected = FullRecord {
            session: Session {
                id: 9,
                database_oid: 5,
                role: "r".into(),
                application_name: "a".into(),
                is_reused: false,
            },
            run: Run {
                index: 2,
                start_time: 10,
            },
            commit_index: 3,
            previous_commit_lsn: Some(64),
            start_time: 11,
            duration_milliseconds: 4,
            is_in_action: true,
            effects: Effects {
                has_ddl: true,
                statements: vec![statement],
                trigger_writes: vec![TriggerWrite {
                    file_number: 103,
                    other_writes: OtherWrites::Deletes,
                }],
                ..Effects::default()
            },
        };
        assert_eq!(expected.encode(), stored);
        assert_eq!(
            Record::decode(&stored, 128),
            Ok(Record::Full(expected.into()))
        );
    }

    #[test]
    fn rejects_other_versions_and_truncated_records() {
        assert_eq!(
            Record::decode(&[0x20], 8),
            Err(DecodeError::UnknownFormat(0x20))
        );
        for bytes in [&[][..], &[SHORT_LATER, 1], &[FULL, 9]] {
            assert_eq!(Record::decode(bytes, 8), Err(DecodeError::Malformed));
        }
    }
}
