//! The branches' passwords in the tenants that have an administrator. The record holds only the
//! index of the rotation to which a password belongs.

use std::collections::HashMap;

use anyhow::Context;
use parking_lot::Mutex;

use super::Branch;
use crate::record::Key;

#[derive(Clone)]
pub struct Password {
    pub validity: Validity,
    pub bytes: Vec<u8>,
}

#[derive(Clone, PartialEq)]
pub enum Validity {
    /// The password is accepted exactly while this key has a value.
    UntilRotation(Key),
    /// The password was issued during a rotation, before or after its catalog write.
    Unknown,
    /// The password belongs to another branch name.
    Never,
}

#[derive(Default)]
pub struct Passwords {
    passwords_by_tenant: Mutex<HashMap<String, TenantPasswords>>,
}

#[derive(Default)]
struct TenantPasswords {
    rotation_count: usize,
    is_rotating: bool,
    /// By branch name, because a promotion moves a password with the name.
    current: HashMap<String, Password>,
    /// The passwords that the last rotation replaced.
    previous: HashMap<String, Password>,
}

impl TenantPasswords {
    fn get_key(&self, tenant: &str) -> Key {
        Key::Password(format!("{tenant}/{}", self.rotation_count))
    }

    fn parse_password(&self, branch: &Branch) -> anyhow::Result<Password> {
        let config: tokio_postgres::Config = branch.url.parse()?;
        let bytes = config.get_password().context("the URL has no password")?;
        Ok(Password {
            validity: if self.is_rotating {
                Validity::Unknown
            } else {
                Validity::UntilRotation(self.get_key(&branch.tenant))
            },
            bytes: bytes.to_vec(),
        })
    }
}

impl Passwords {
    pub fn add_tenant(&self, main: &Branch) -> anyhow::Result<()> {
        let tenant = main.tenant.clone();
        self.passwords_by_tenant.lock().entry(tenant).or_default();
        self.add_password(main)
    }

    /// Stores the password of a branch that has just got its name, if its tenant is tracked.
    pub fn add_password(&self, branch: &Branch) -> anyhow::Result<()> {
        let mut passwords_by_tenant = self.passwords_by_tenant.lock();
        let Some(passwords) = passwords_by_tenant.get_mut(&branch.tenant) else {
            return Ok(());
        };
        let password = passwords.parse_password(branch)?;
        // A whole rotation can pass between a request's catalog write and its response. That
        // rotation has then listed the branch, with a newer password.
        let stored = passwords.current.get(&branch.name);
        if passwords.is_rotating || stored.is_none_or(|stored| stored.validity != password.validity)
        {
            passwords.current.insert(branch.name.clone(), password);
        }
        Ok(())
    }

    /// Forgets the password of a name that another branch may take.
    pub fn remove_password(&self, branch: &Branch) {
        if let Some(passwords) = self.passwords_by_tenant.lock().get_mut(&branch.tenant) {
            passwords.current.remove(&branch.name);
        }
    }

    /// Returns the key of the passwords that the rotation ends.
    pub fn start_rotation(&self, tenant: &str) -> Key {
        let mut passwords_by_tenant = self.passwords_by_tenant.lock();
        let passwords = passwords_by_tenant.entry(tenant.to_owned()).or_default();
        passwords.is_rotating = true;
        passwords.get_key(tenant)
    }

    /// Stores the passwords that a rotation returned.
    pub fn finish_rotation(&self, tenant: &str, branches: &[Branch]) -> anyhow::Result<()> {
        let mut passwords_by_tenant = self.passwords_by_tenant.lock();
        let passwords = passwords_by_tenant.entry(tenant.to_owned()).or_default();
        passwords.previous = passwords.current.clone();
        passwords.rotation_count += 1;
        passwords.is_rotating = false;
        // A live branch that the rotation did not list was created after its catalog write.
        let validity = Validity::UntilRotation(passwords.get_key(tenant));
        for password in passwords.current.values_mut() {
            if password.validity == Validity::Unknown {
                password.validity = validity.clone();
            }
        }
        for branch in branches {
            let password = passwords.parse_password(branch)?;
            passwords.current.insert(branch.name.clone(), password);
        }
        Ok(())
    }

    pub fn find_password(&self, branch: &Branch) -> Option<Password> {
        let passwords_by_tenant = self.passwords_by_tenant.lock();
        let passwords = passwords_by_tenant.get(&branch.tenant)?;
        passwords.current.get(&branch.name).cloned()
    }

    pub fn find_previous_password(&self, branch: &Branch) -> Option<Password> {
        let passwords_by_tenant = self.passwords_by_tenant.lock();
        let passwords = passwords_by_tenant.get(&branch.tenant)?;
        passwords.previous.get(&branch.name).cloned()
    }
}
