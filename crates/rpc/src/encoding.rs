//! The encoding of every message between nodes: MessagePack, with fields and variants by name.
//! docs/internals/messages.md has the rules for changing a message.

use crate::{ErrorKind, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::value::UnitDeserializer};

const INITIAL_CAPACITY_BYTES: usize = 1024;

pub fn encode_value(value: &impl Serialize) -> Result<Bytes> {
    let mut output = Vec::with_capacity(INITIAL_CAPACITY_BYTES);
    append_value(&mut output, value)?;
    // A queued response must occupy no more than its reservation, which is its length.
    Ok(output.into_boxed_slice().into())
}

pub(crate) fn append_value(output: &mut impl std::io::Write, value: &impl Serialize) -> Result<()> {
    rmp_serde::encode::write_named(output, value)
        .map_err(|error| ErrorKind::Internal.with_message(error))
}

pub fn decode_value<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    // `()` and unit structs ignore the body, so that a later version can give them fields.
    if size_of::<T>() == 0
        && let Ok(unit) = T::deserialize(UnitDeserializer::<serde::de::value::Error>::new())
    {
        return Ok(unit);
    }
    rmp_serde::from_slice(body).map_err(|error| {
        let name = std::any::type_name::<T>();
        ErrorKind::InvalidRequest.with_message(format!(
            "cannot decode {name}, which may come from another version: {error}"
        ))
    })
}
