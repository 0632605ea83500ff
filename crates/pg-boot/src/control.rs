//! `global/pg_control`.

use anyhow::{Context, ensure};
use pg_wal::CheckPoint;
use types::Lsn;

const FILE_BYTES: usize = pg_abi::PG_CONTROL_FILE_SIZE as usize;
const FORMAT_VERSION: u32 = pg_abi::v15::PG_CONTROL_VERSION;
const STATE_SHUT_DOWN: u32 = pg_abi::DB_SHUTDOWNED;

const SYSTEM_IDENTIFIER_OFFSET: usize = pg_abi::offsets::CONTROL_SYSTEM_IDENTIFIER;
const VERSION_OFFSET: usize = pg_abi::offsets::CONTROL_VERSION;
const STATE_OFFSET: usize = pg_abi::offsets::CONTROL_STATE;
const TIME_OFFSET: usize = pg_abi::offsets::CONTROL_TIME;
const CHECKPOINT_LSN_OFFSET: usize = pg_abi::offsets::CONTROL_CHECKPOINT_LSN;
const CHECKPOINT_OFFSET: usize = pg_abi::offsets::CONTROL_CHECKPOINT;
const UNLOGGED_LSN_OFFSET: usize = pg_abi::offsets::CONTROL_UNLOGGED_LSN;
const CHECKSUM_OFFSET: usize = pg_abi::offsets::CONTROL_CHECKSUM;

/// A control file with a valid checksum and PostgreSQL 15's layout.
#[derive(Clone, Debug)]
pub struct ControlFile([u8; CHECKSUM_OFFSET]);

impl ControlFile {
    pub const PATH: &str = "global/pg_control";

    pub fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        let (content, rest) = bytes
            .split_first_chunk()
            .context("pg_control is truncated")?;
        let file = Self(*content);
        let version = u32::from_le_bytes(file.read_field(VERSION_OFFSET));
        ensure!(
            version == FORMAT_VERSION,
            "pg_control has version {version}, expected {FORMAT_VERSION}"
        );
        ensure!(
            rest.starts_with(&crc_fast::crc32_iscsi(content).to_le_bytes()),
            "pg_control has a checksum mismatch"
        );
        Ok(file)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [&self.0[..], &crc_fast::crc32_iscsi(&self.0).to_le_bytes()].concat();
        bytes.resize(FILE_BYTES, 0);
        bytes
    }

    fn read_field<const LENGTH: usize>(&self, offset: usize) -> [u8; LENGTH] {
        std::array::from_fn(|index| self.0[offset + index])
    }

    fn write_field(&mut self, offset: usize, value: &[u8]) {
        self.0[offset..][..value.len()].copy_from_slice(value);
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
        CheckPoint::decode(&self.0[CHECKPOINT_OFFSET..]).expect("the file holds a whole checkpoint")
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
