//! SP-GiST pages. Other pages link to a tuple by its offset, so a removed tuple leaves a tombstone.

mod apply;
mod compile;

pub(crate) use apply::Operation;
pub(crate) use compile::{RECORD_TYPES, V18_RECORD_TYPES};
