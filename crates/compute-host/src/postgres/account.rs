//! The OS users under which PostgreSQL runs when the host runs as root.

use anyhow::Context;
use std::{
    io,
    ops::Range,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    path::Path,
};

/// `nobody`. Unlike the IDs of computes it has a name, which `initdb` requires.
const NOBODY_ID: u32 = 65534;

/// Far more than the computes of one machine, so a random ID is almost always free.
const USER_ID_COUNT: u32 = 1 << 20;
const ALLOCATION_ATTEMPTS_MAX: usize = 100;

pub enum Accounts {
    /// The host is unprivileged, and PostgreSQL runs as the same user.
    Inherited,
    /// The host is root in a user namespace that does not map the configured IDs.
    Shared,
    Separate(Range<u32>),
}

pub struct Account {
    /// Both the user ID and the group ID. `None` keeps the host's.
    pub id: Option<u32>,
    /// An abstract socket named after `id`, which excludes other hosts on this machine.
    _reservation: Option<UnixDatagram>,
}

impl Accounts {
    /// Finds the strongest isolation available, by giving away a file in `directory`.
    pub fn detect(first_user_id: u32, directory: &Path) -> anyhow::Result<Self> {
        if !rustix::process::geteuid().is_root() {
            tracing::info!("not running as root, so all computes share this process's user");
            return Ok(Self::Inherited);
        }
        let end_id = first_user_id
            .checked_add(USER_ID_COUNT)
            .context("--first-user-id is too high")?;
        let file = tempfile::tempfile_in(directory)?;
        let is_mapped = |id| std::os::unix::fs::fchown(&file, Some(id), Some(id)).is_ok();
        if is_mapped(first_user_id) && is_mapped(end_id - 1) {
            return Ok(Self::Separate(first_user_id..end_id));
        }
        tracing::warn!(
            first_user_id,
            "these user IDs are unavailable, so all computes run as nobody"
        );
        Ok(Self::Shared)
    }

    /// Returns an account that has an entry in the user database.
    pub fn get_named_account(&self) -> Account {
        let id = (!matches!(self, Self::Inherited)).then_some(NOBODY_ID);
        Account {
            id,
            _reservation: None,
        }
    }

    /// Returns an account that, if the host allows it, no other compute has until it is dropped.
    pub fn allocate_account(&self) -> io::Result<Account> {
        let Self::Separate(ids) = self else {
            return Ok(self.get_named_account());
        };
        for _ in 0..ALLOCATION_ATTEMPTS_MAX {
            let id = rand::random_range(ids.clone());
            let name = SocketAddr::from_abstract_name(format!("bunting-user-{id}"))?;
            match UnixDatagram::bind_addr(&name) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => continue,
                socket => {
                    return Ok(Account {
                        id: Some(id),
                        _reservation: Some(socket?),
                    });
                }
            }
        }
        Err(io::Error::other("no free user ID for a compute"))
    }
}
