//! Receives what PostgreSQL writes to WAL segments.

/// Takes the place of a `pwrite` of `bytes` at position `lsn`. The segment file stays sparse.
pub fn write(_lsn: u64, _bytes: &[u8]) {}

/// Takes the place of `fsync` or `fdatasync` on a segment.
pub fn sync() {}
