//! The passwords of the tenants whose password is rotated. The record holds only their indexes.

use std::collections::HashMap;

use anyhow::Context;
use parking_lot::Mutex;

use crate::record::Key;

#[derive(Clone)]
pub struct Password {
    pub key: Key,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Passwords {
    /// Oldest first.
    passwords_by_tenant: Mutex<HashMap<String, Vec<Password>>>,
}

impl Passwords {
    /// Makes the password in `url` the current one of `tenant`.
    pub fn add_password(&self, tenant: &str, url: &str) -> anyhow::Result<()> {
        let config: tokio_postgres::Config = url.parse()?;
        let bytes = config.get_password().context("the URL has no password")?;
        let mut passwords_by_tenant = self.passwords_by_tenant.lock();
        let passwords = passwords_by_tenant.entry(tenant.to_owned()).or_default();
        passwords.push(Password {
            key: Key::Password(format!("{tenant}/{}", passwords.len())),
            bytes: bytes.to_vec(),
        });
        Ok(())
    }

    /// Returns the password that `tenant` had `rotation_count` rotations ago.
    pub fn find_password(&self, tenant: &str, rotation_count: usize) -> Option<Password> {
        let passwords_by_tenant = self.passwords_by_tenant.lock();
        let mut passwords = passwords_by_tenant.get(tenant)?.iter();
        passwords.nth_back(rotation_count).cloned()
    }
}
