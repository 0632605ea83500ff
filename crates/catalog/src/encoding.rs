//! The encoding of a record in the cluster's format version, and its decoding from every version.
//!
//! The envelope's version is the format version. From version 3 on, fields are stored by name.

use crate::Error;
use serde::{Serialize, de::DeserializeOwned};
use types::{
    ClusterFormat, FormatVersion,
    envelope::{EnvelopeError, Format},
};

pub(crate) trait StoredRecord: Serialize + DeserializeOwned + PartialEq {
    const NAME: &str;
    const MAGIC: [u8; 4];
    type Version1: DeserializeOwned + Into<Self::Version2>;
    type Version2: Serialize + DeserializeOwned;
}

fn get_envelope<T: StoredRecord>(version: FormatVersion) -> Format {
    Format {
        name: T::NAME,
        magic: T::MAGIC,
        version: version.0,
    }
}

/// Fails unless `version` holds `record` exactly.
pub(crate) fn encode_record<T: StoredRecord>(
    record: &T,
    version: FormatVersion,
) -> Result<Vec<u8>, Error> {
    if version >= FormatVersion::V3 {
        return Ok(get_envelope::<T>(FormatVersion::V3).encode_named(record));
    }
    convert_by_name::<T::Version2>(record)
        .ok()
        .filter(|old| convert_by_name::<T>(old).is_ok_and(|restored| restored == *record))
        .map(|old| get_envelope::<T>(FormatVersion::V2).encode(&old))
        .ok_or(Error::NeedsFormat(FormatVersion::V3))
}

/// A record of version 3 proves that the cluster has that version, so it raises `format`.
pub(crate) fn decode_record<T: StoredRecord>(
    key: &str,
    bytes: &[u8],
    format: &ClusterFormat,
) -> Result<T, Error> {
    let to_error = |error| Error::new_corrupt_record(key, error);
    match get_envelope::<T>(FormatVersion::V3).decode_named(bytes) {
        Ok(record) => {
            format.raise_version(FormatVersion::V3);
            Ok(record)
        }
        Err(EnvelopeError::UnsupportedVersion { version: 1 | 2, .. }) => {
            let old = get_envelope::<T>(FormatVersion::V2)
                .decode_or_migrate::<T::Version1, T::Version2>(bytes)
                .map_err(to_error)?;
            convert_by_name(&old).map_err(|error| Error::new_corrupt_record(key, error))
        }
        Err(error) => Err(to_error(error)),
    }
}

/// Drops the fields that `T` lacks. The human-readable mode tells `version_2::json_text` from postcard.
fn convert_by_name<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, String> {
    let mut bytes = Vec::new();
    let serializer = rmp_serde::Serializer::new(&mut bytes).with_struct_map();
    value
        .serialize(&mut serializer.with_human_readable())
        .map_err(|error| error.to_string())?;
    let deserializer = rmp_serde::Deserializer::from_read_ref(&bytes);
    T::deserialize(&mut deserializer.with_human_readable()).map_err(|error| error.to_string())
}
