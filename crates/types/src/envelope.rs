//! The versioned, checksummed wrapper of small stored records.
//!
//! Encoding: magic (4), format version (2, little-endian), body, CRC-32C of all that precedes (4,
//! little-endian). A format's body is either positional (postcard) or by field name (MessagePack).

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
    #[error("{name} has the field {field}, which this release cannot read")]
    UnknownField { name: &'static str, field: String },
}

impl Format {
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let output = postcard::to_extend(value, self.build_header());
        append_checksum(output.expect("stored types must serialize"))
    }

    /// Stores fields and variants by name, so a field with `#[serde(default)]` can be added.
    pub fn encode_named(&self, value: &impl Serialize) -> Vec<u8> {
        let mut output = self.build_header();
        rmp_serde::encode::write_named(&mut output, value).expect("stored types must serialize");
        append_checksum(output)
    }

    fn build_header(&self) -> Vec<u8> {
        [&self.magic[..], &self.version.to_le_bytes()].concat()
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
        postcard::from_bytes(self.get_body(input)?).map_err(|error| self.build_corruption(error))
    }

    /// Refuses a field that `T` lacks, because a rewrite of the record would lose it. A map's keys must
    /// be strings or integers.
    pub fn decode_named<T: DeserializeOwned>(&self, input: &[u8]) -> Result<T, EnvelopeError> {
        let mut deserializer = rmp_serde::Deserializer::from_read_ref(self.get_body(input)?);
        let mut unknown_field = None;
        let value = serde_ignored::deserialize(&mut deserializer, |path| {
            unknown_field.get_or_insert_with(|| path.to_string());
        });
        match unknown_field {
            Some(field) => Err(EnvelopeError::UnknownField {
                name: self.name,
                field,
            }),
            None => value.map_err(|error| self.build_corruption(error)),
        }
    }

    fn get_body<'a>(&self, input: &'a [u8]) -> Result<&'a [u8], EnvelopeError> {
        let (content, checksum) = input
            .split_last_chunk()
            .ok_or_else(|| self.build_corruption("truncated"))?;
        if crc_fast::crc32_iscsi(content) != u32::from_le_bytes(*checksum) {
            return Err(self.build_corruption("checksum mismatch"));
        }
        let (version, body) = content
            .strip_prefix(&self.magic)
            .and_then(<[u8]>::split_first_chunk)
            .ok_or_else(|| self.build_corruption("wrong magic number"))?;
        match (self.name, u16::from_le_bytes(*version)) {
            (_, version) if version == self.version => Ok(body),
            (name, version) => Err(EnvelopeError::UnsupportedVersion { name, version }),
        }
    }

    fn build_corruption(&self, reason: impl ToString) -> EnvelopeError {
        let (name, reason) = (self.name, reason.to_string());
        EnvelopeError::Corrupt { name, reason }
    }
}

fn append_checksum(mut output: Vec<u8>) -> Vec<u8> {
    output.extend(crc_fast::crc32_iscsi(&output).to_le_bytes());
    output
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
    fn named_body_gains_a_default_field_and_refuses_an_unknown_one() {
        #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
        struct Earlier {
            size: u64,
        }
        #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
        struct Later {
            #[serde(default)]
            count: u64,
            size: u64,
        }
        let decoded = FORMAT.decode_named(&FORMAT.encode_named(&[Earlier { size: 7 }]));
        assert_eq!(decoded, Ok([Later { count: 0, size: 7 }]));
        let encoded = FORMAT.encode_named(&[Later { count: 1, size: 7 }]);
        let expected = EnvelopeError::UnknownField {
            name: "sample",
            field: "0.count".to_owned(),
        };
        assert_eq!(FORMAT.decode_named::<[Earlier; 1]>(&encoded), Err(expected));
    }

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
