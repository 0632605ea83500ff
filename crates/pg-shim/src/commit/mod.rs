//! The commit path.

pub mod wal;

pub fn initialize() {}

pub fn install_hooks() {}
