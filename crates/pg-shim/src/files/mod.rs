//! PostgreSQL's file I/O.

pub fn initialize() {}

pub fn install_hooks() {}
