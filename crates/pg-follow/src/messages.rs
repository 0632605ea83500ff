//! The messages of a replication stream with version 1 of `pgoutput`'s protocol. No I/O.

use anyhow::{Result, bail, ensure};
use bytes::{Buf, BufMut, Bytes};
use types::{Lsn, Timestamp};

/// The start and the end of the data in the log, and the time of sending.
const DATA_HEADER_BYTES: usize = 24;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Value {
    Null,
    /// A TOASTed value that an update has kept.
    Unchanged,
    Text(Bytes),
}

pub type Row = Vec<Value>;

#[derive(Debug, PartialEq, Eq)]
pub struct RelationColumn {
    pub name: Bytes,
    pub is_identity: bool,
    pub type_oid: u32,
    pub type_modifier: i32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Change {
    Insert(Row),
    /// `old` has at least the replica identity. It is absent if that has not changed.
    Update {
        old: Option<Row>,
        new: Row,
    },
    Delete(Row),
}

#[derive(Debug, PartialEq, Eq)]
pub enum Message {
    /// Every transaction that commits before `lsn` has been sent.
    Keepalive {
        lsn: Lsn,
    },
    Begin {
        commit_lsn: Lsn,
        xid: u32,
    },
    Commit {
        end_lsn: Lsn,
        time: Timestamp,
    },
    Relation {
        id: u32,
        columns: Vec<RelationColumn>,
    },
    Change {
        relation_id: u32,
        change: Change,
    },
    Truncate {
        relation_ids: Vec<u32>,
    },
    /// The name of a type or of an origin.
    Ignored,
}

fn take_bytes(input: &mut Bytes, length: usize) -> Result<Bytes> {
    ensure!(length <= input.len(), "the message is truncated");
    Ok(input.split_to(length))
}

fn take_name(input: &mut Bytes) -> Result<Bytes> {
    let length = input.iter().position(|byte| *byte == 0);
    let name = take_bytes(input, length.unwrap_or(usize::MAX))?;
    input.advance(1);
    Ok(name)
}

fn take_row(input: &mut Bytes) -> Result<Row> {
    let count = usize::from(input.try_get_u16()?);
    let mut row = Vec::with_capacity(count.min(input.len()));
    for _ in 0..count {
        row.push(match input.try_get_u8()? {
            b'n' => Value::Null,
            b'u' => Value::Unchanged,
            b't' => {
                let length = input.try_get_u32()? as usize;
                Value::Text(take_bytes(input, length)?)
            }
            kind => bail!("a value has the unknown kind {kind:#x}"),
        });
    }
    Ok(row)
}

fn take_change(kind: u8, input: &mut Bytes) -> Result<Change> {
    let (tag, row) = (input.try_get_u8()?, take_row(input)?);
    Ok(match (kind, tag) {
        (b'I', b'N') => Change::Insert(row),
        (b'D', b'K' | b'O') => Change::Delete(row),
        (b'U', b'N') => Change::Update {
            old: None,
            new: row,
        },
        (b'U', b'K' | b'O') if input.try_get_u8()? == b'N' => Change::Update {
            old: Some(row),
            new: take_row(input)?,
        },
        _ => bail!("a row has the unexpected tag {tag:#x}"),
    })
}

fn take_relation(input: &mut Bytes) -> Result<Message> {
    let id = input.try_get_u32()?;
    let _schema_name_and_identity = (take_name(input)?, take_name(input)?, input.try_get_u8()?);
    let columns = (0..input.try_get_u16()?).map(|_| {
        Ok(RelationColumn {
            is_identity: input.try_get_u8()? & 1 != 0,
            name: take_name(input)?,
            type_oid: input.try_get_u32()?,
            type_modifier: input.try_get_i32()?,
        })
    });
    let columns = columns.collect::<Result<_>>()?;
    Ok(Message::Relation { id, columns })
}

impl Message {
    /// `input` is the body of one `CopyData` message.
    pub fn decode(mut input: Bytes) -> Result<Self> {
        let input = &mut input;
        match input.try_get_u8()? {
            b'k' => {
                return Ok(Self::Keepalive {
                    lsn: Lsn(input.try_get_u64()?),
                });
            }
            b'w' => drop(take_bytes(input, DATA_HEADER_BYTES)?),
            kind => bail!("the stream has a message of the unknown kind {kind:#x}"),
        }
        let message = match input.try_get_u8()? {
            b'B' => {
                let (commit_lsn, _time) = (Lsn(input.try_get_u64()?), input.try_get_i64()?);
                let xid = input.try_get_u32()?;
                Self::Begin { commit_lsn, xid }
            }
            b'C' => {
                let _flags_and_start = (input.try_get_u8()?, input.try_get_u64()?);
                Self::Commit {
                    end_lsn: Lsn(input.try_get_u64()?),
                    time: Timestamp::from_postgres(input.try_get_i64()?),
                }
            }
            b'R' => take_relation(input)?,
            kind @ (b'I' | b'U' | b'D') => Self::Change {
                relation_id: input.try_get_u32()?,
                change: take_change(kind, input)?,
            },
            b'T' => {
                let (count, _options) = (input.try_get_u32()?, input.try_get_u8()?);
                let ids = (0..count).map(|_| input.try_get_u32());
                let relation_ids = ids.collect::<Result<_, _>>()?;
                Self::Truncate { relation_ids }
            }
            b'O' | b'Y' => return Ok(Self::Ignored),
            kind => bail!("pgoutput has sent a message of the unknown kind {kind:#x}"),
        };
        ensure!(input.is_empty(), "the message has trailing bytes");
        Ok(message)
    }
}

/// Confirms `lsn`, and asks for a [`Message::Keepalive`].
pub(crate) fn encode_feedback(lsn: Lsn) -> Vec<u8> {
    let mut message = vec![b'r'];
    for position in [lsn; 3] {
        message.put_u64(position.0);
    }
    message.put_i64(Timestamp::now().to_postgres());
    message.put_u8(1);
    message
}
