//! `global/pg_control`.

use anyhow::{Context, ensure};
use pg_abi::{MajorVersion, with_version};
use pg_wal::CheckPoint;
use std::mem::offset_of;
use types::Lsn;

const FILE_BYTES: usize = pg_abi::PG_CONTROL_FILE_SIZE as usize;
const STATE_SHUT_DOWN: u32 = pg_abi::DB_SHUTDOWNED;
const WAL_LEVEL_REPLICA: u32 = 1;

const SYSTEM_IDENTIFIER_OFFSET: usize = pg_abi::offsets::CONTROL_SYSTEM_IDENTIFIER;
const VERSION_OFFSET: usize = pg_abi::offsets::CONTROL_VERSION;
const STATE_OFFSET: usize = pg_abi::offsets::CONTROL_STATE;
const TIME_OFFSET: usize = pg_abi::offsets::CONTROL_TIME;
const CHECKPOINT_LSN_OFFSET: usize = pg_abi::offsets::CONTROL_CHECKPOINT_LSN;
const CHECKPOINT_OFFSET: usize = pg_abi::offsets::CONTROL_CHECKPOINT;
const UNLOGGED_LSN_OFFSET: usize = pg_abi::offsets::CONTROL_UNLOGGED_LSN;

/// A control file of a supported version, with a valid checksum.
#[derive(Clone, Debug)]
pub struct ControlFile {
    version: MajorVersion,
    /// The bytes before the checksum.
    content: Vec<u8>,
}

impl ControlFile {
    pub const PATH: &str = "global/pg_control";

    pub fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        let field = bytes.get(VERSION_OFFSET..).and_then(<[u8]>::first_chunk);
        let format = u32::from_le_bytes(*field.context("pg_control is truncated")?);
        let version = MajorVersion::ALL
            .into_iter()
            .find(|version| with_version!(version, abi => abi::PG_CONTROL_VERSION) == format)
            .with_context(|| format!("pg_control has the unsupported version {format}"))?;
        let (content, rest) = bytes
            .split_at_checked(with_version!(version, abi => offset_of!(abi::ControlFileData, crc)))
            .context("pg_control is truncated")?;
        ensure!(
            rest.starts_with(&crc_fast::crc32_iscsi(content).to_le_bytes()),
            "pg_control has a checksum mismatch"
        );
        let content = content.to_vec();
        Ok(Self { version, content })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.content.clone();
        bytes.extend(crc_fast::crc32_iscsi(&self.content).to_le_bytes());
        bytes.resize(FILE_BYTES, 0);
        bytes
    }

    pub fn get_version(&self) -> MajorVersion {
        self.version
    }

    pub fn has_data_checksums(&self) -> bool {
        let offset = with_version!(self.version, abi => {
            offset_of!(abi::ControlFileData, data_checksum_version)
        });
        self.read_field(offset) != [0; 4]
    }

    /// Makes the next start run crash recovery.
    pub fn set_in_production(&mut self) {
        self.write_field(STATE_OFFSET, &pg_abi::DB_IN_PRODUCTION.to_le_bytes());
    }

    /// Lets a hot standby start with any settings. They need to cover the writer's only to replay its log.
    pub fn allow_hot_standby(&mut self) {
        let (level_offset, limit_offsets) = with_version!(self.version, abi => (
            offset_of!(abi::ControlFileData, wal_level),
            offset_of!(abi::ControlFileData, MaxConnections)
                ..offset_of!(abi::ControlFileData, track_commit_timestamp),
        ));
        self.write_field(level_offset, &WAL_LEVEL_REPLICA.to_le_bytes());
        self.content[limit_offsets].fill(0);
    }

    /// Makes a standby start at the online `checkpoint`, and admit no client before it has replayed `end_lsn`.
    pub fn set_recovery_range(&mut self, checkpoint: &CheckPoint, end_lsn: Lsn) {
        self.set_shutdown_checkpoint(checkpoint);
        self.allow_hot_standby();
        let (lsn_offset, timeline_offset) = with_version!(self.version, abi => (
            offset_of!(abi::ControlFileData, minRecoveryPoint),
            offset_of!(abi::ControlFileData, minRecoveryPointTLI),
        ));
        self.write_field(
            STATE_OFFSET,
            &pg_abi::DB_SHUTDOWNED_IN_RECOVERY.to_le_bytes(),
        );
        self.write_field(lsn_offset, &end_lsn.0.to_le_bytes());
        self.write_field(timeline_offset, &checkpoint.timeline.to_le_bytes());
    }

    /// Clears all but the format's versions and the build's constants, which suffice to launch a postmaster.
    pub fn into_placeholder(mut self) -> Self {
        let (constants_offset, nonce_offset) = with_version!(self.version, abi => (
            offset_of!(abi::ControlFileData, maxAlign),
            offset_of!(abi::ControlFileData, mock_authentication_nonce),
        ));
        self.content[..VERSION_OFFSET].fill(0);
        self.content[STATE_OFFSET..constants_offset].fill(0);
        self.content[nonce_offset..].fill(0);
        self
    }

    fn read_field<const LENGTH: usize>(&self, offset: usize) -> [u8; LENGTH] {
        std::array::from_fn(|index| self.content[offset + index])
    }

    fn write_field(&mut self, offset: usize, value: &[u8]) {
        self.content[offset..][..value.len()].copy_from_slice(value);
    }

    pub fn get_system_identifier(&self) -> u64 {
        u64::from_le_bytes(self.read_field(SYSTEM_IDENTIFIER_OFFSET))
    }

    /// Returns the start of the shutdown checkpoint record, if the server stopped cleanly.
    pub fn get_shutdown_lsn(&self) -> Option<Lsn> {
        (self.read_field(STATE_OFFSET) == STATE_SHUT_DOWN.to_le_bytes())
            .then(|| Lsn(u64::from_le_bytes(self.read_field(CHECKPOINT_LSN_OFFSET))))
    }

    pub fn get_checkpoint(&self) -> CheckPoint {
        CheckPoint::decode(&self.content[CHECKPOINT_OFFSET..])
            .expect("the file holds a whole checkpoint")
    }

    /// The counter from which unlogged GiST indexes take their page LSNs.
    pub fn get_unlogged_lsn(&self) -> Lsn {
        Lsn(u64::from_le_bytes(self.read_field(UNLOGGED_LSN_OFFSET)))
    }

    pub fn set_unlogged_lsn(&mut self, lsn: Lsn) {
        self.write_field(UNLOGGED_LSN_OFFSET, &lsn.0.to_le_bytes());
    }

    /// Records a clean stop at `checkpoint`, whose record starts at its own `redo_lsn`.
    pub fn set_shutdown_checkpoint(&mut self, checkpoint: &CheckPoint) {
        self.write_field(STATE_OFFSET, &STATE_SHUT_DOWN.to_le_bytes());
        self.write_field(TIME_OFFSET, &checkpoint.time_seconds.to_le_bytes());
        self.write_field(CHECKPOINT_LSN_OFFSET, &checkpoint.redo_lsn.0.to_le_bytes());
        self.write_field(CHECKPOINT_OFFSET, &checkpoint.encode());
    }
}
