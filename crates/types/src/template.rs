//! The stored form of a template.

use crate::{TemplateInfo, envelope::Format};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The object at `TemplateId::get_object_key` is this envelope, compressed with zstd.
pub const TEMPLATE_FORMAT: Format = Format {
    name: "template",
    magic: *b"BTPL",
    version: 1,
};

/// A cleanly stopped data directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Template {
    pub info: TemplateInfo,
    /// The files under `global`, `base`, `pg_xact` and `pg_multixact`, by relative path.
    pub files: Vec<(String, Bytes)>,
}
