//! The control file: the disk's identity and the journal's start.
//!
//! It holds two copies that are overwritten one after the other, so an update needs no free space,
//! and neither a torn update nor one damaged or unreadable copy loses it.

use super::{Error, Result, sync_directory};
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, File, OpenOptions},
    io,
    os::unix::fs::FileExt,
    path::Path,
};
use types::{
    DiskId,
    envelope::{EnvelopeError, Format},
};

/// Its version covers the segments too. Version 1 differs only in having no compressed frames.
const FORMAT: Format = Format {
    name: "journal control file",
    magic: *b"BJRN",
    version: 2,
};
/// A state can have a credentials version, which a reader of `FORMAT` would drop.
const CREDENTIALS_FORMAT: Format = Format {
    version: 3,
    ..FORMAT
};
pub(super) const FILE_NAME: &str = "control";
const COPY_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Control {
    pub disk: DiskId,
    pub node_name: String,
    pub segment_sectors: u64,
    /// The first batch that recovery reads.
    pub start_sector: u64,
    /// The journal was durable up to this sector when the file was written.
    pub durable_sector: u64,
}

pub struct ControlFile {
    file: File,
    control: Control,
    format: Format,
}

impl ControlFile {
    pub fn create(directory: &Path, control: Control) -> io::Result<()> {
        let path = directory.join("control.tmp");
        let file = File::create(&path)?;
        Self {
            file,
            control,
            format: FORMAT,
        }
        .update_control(|_| {})?;
        fs::rename(path, directory.join(FILE_NAME))?;
        sync_directory(directory)
    }

    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        if !path.try_exists()? {
            return Err(Error::Damaged("the control file is missing".into()));
        }
        let file = OpenOptions::new().read(true).write(true).open(&path)?;
        // The first copy is written first, so it is never the older one.
        let mut read_error = None;
        for offset in [0, COPY_BYTES as u64] {
            let mut copy = [0; COPY_BYTES];
            match file.read_exact_at(&mut copy, offset) {
                // The missing part of a short file counts as damage.
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
                    tracing::warn!(%error, offset, "cannot read a copy in the control file");
                    read_error = Some(error);
                    continue;
                }
                _ => {}
            }
            let encoded = copy
                .split_first_chunk()
                .and_then(|(length, rest)| rest.get(..u16::from_le_bytes(*length).into()));
            let encoded = encoded.unwrap_or_default();
            let (format, control) = match CREDENTIALS_FORMAT.decode(encoded) {
                Ok(control) => (CREDENTIALS_FORMAT, Ok(control)),
                Err(_) => (FORMAT, FORMAT.decode_or_migrate::<Control, _>(encoded)),
            };
            match control {
                Ok(control) => {
                    return Ok(Self {
                        file,
                        control,
                        format,
                    });
                }
                Err(error @ EnvelopeError::Corrupt { .. }) => tracing::warn!(%error),
                Err(error) => return Err(io::Error::other(error).into()),
            }
        }
        // An unreadable copy may be intact.
        Err(read_error.map_or_else(
            || Error::Damaged("both copies in the control file are invalid".into()),
            Error::Io,
        ))
    }

    pub fn get_control(&self) -> &Control {
        &self.control
    }

    /// Keeps programs of the cluster's format version 2 from opening the journal.
    pub fn raise_version(&mut self) -> io::Result<()> {
        self.format = CREDENTIALS_FORMAT;
        self.update_control(|_| {})
    }

    /// Returns once the change is durable.
    pub fn update_control(&mut self, change: impl FnOnce(&mut Control)) -> io::Result<()> {
        change(&mut self.control);
        let encoded = self.format.encode(&self.control);
        let mut copy = [&(encoded.len() as u16).to_le_bytes()[..], &encoded].concat();
        assert!(
            copy.len() <= COPY_BYTES,
            "the control record must fit in {COPY_BYTES} bytes"
        );
        copy.resize(COPY_BYTES, 0);
        for offset in [0, COPY_BYTES as u64] {
            self.file.write_all_at(&copy, offset)?;
            self.file.sync_data()?;
        }
        Ok(())
    }
}
