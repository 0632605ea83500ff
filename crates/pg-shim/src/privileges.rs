//! Limits on what a tenant's roles can obtain.

pub fn install_hooks() {}
