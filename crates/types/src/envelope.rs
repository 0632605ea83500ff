//! The versioned, checksummed wrapper of small stored records.
//!
//! Encoding: magic (4), format version (2, little-endian), postcard body, CRC-32C of all that
//! precedes (4, little-endian).

use serde::{Serialize, de::DeserializeOwned};

/// One stored format.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub name: &'static str,
    pub magic: [u8; 4],
    pub version: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EnvelopeError {
    #[error("{name} is corrupt: {reason}")]
    Corrupt { name: &'static str, reason: String },
    #[error("{name} has format version {version}, which this release cannot read")]
    UnsupportedVersion { name: &'static str, version: u16 },
}

impl Format {
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let header = [&self.magic[..], &self.version.to_le_bytes()].concat();
        let mut output = postcard::to_extend(value, header).expect("stored types must serialize");
        output.extend(crc_fast::crc32_iscsi(&output).to_le_bytes());
        output
    }

    /// Like `decode`, but also reads format version 1 as a `Version1` and converts it.
    pub fn decode_or_migrate<Version1, T>(&self, input: &[u8]) -> Result<T, EnvelopeError>
    where
        Version1: DeserializeOwned + Into<T>,
        T: DeserializeOwned,
    {
        match self.decode(input) {
            Err(EnvelopeError::UnsupportedVersion { version: 1, .. }) => {
                let version = 1;
                let format = Self { version, ..*self };
                format.decode::<Version1>(input).map(Into::into)
            }
            result => result,
        }
    }

    pub fn decode<T: DeserializeOwned>(&self, input: &[u8]) -> Result<T, EnvelopeError> {
        let name = self.name;
        let corrupt = |reason: &str| EnvelopeError::Corrupt {
            name,
            reason: reason.to_owned(),
        };
        let (content, checksum) = input
            .split_last_chunk()
            .ok_or_else(|| corrupt("truncated"))?;
        if crc_fast::crc32_iscsi(content) != u32::from_le_bytes(*checksum) {
            return Err(corrupt("checksum mismatch"));
        }
        let (version, body) = content
            .strip_prefix(&self.magic)
            .and_then(<[u8]>::split_first_chunk)
            .ok_or_else(|| corrupt("wrong magic number"))?;
        match u16::from_le_bytes(*version) {
            version if version == self.version => {
                postcard::from_bytes(body).map_err(|error| corrupt(&error.to_string()))
            }
            version => Err(EnvelopeError::UnsupportedVersion { name, version }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMAT: Format = Format {
        name: "sample",
        magic: *b"SMPL",
        version: 1,
    };

    #[test]
    fn rejects_every_bit_flip_and_other_versions() {
        let encoded = FORMAT.encode(&(7u64, "text"));
        assert_eq!(FORMAT.decode(&encoded), Ok((7u64, "text".to_owned())));
        for bit_index in 0..encoded.len() * 8 {
            let mut damaged = encoded.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(FORMAT.decode::<(u64, String)>(&damaged).is_err());
        }
        let newer = Format {
            version: 2,
            ..FORMAT
        }
        .encode(&7u64);
        let expected = EnvelopeError::UnsupportedVersion {
            name: "sample",
            version: 2,
        };
        assert_eq!(FORMAT.decode::<u64>(&newer), Err(expected));
    }
}
