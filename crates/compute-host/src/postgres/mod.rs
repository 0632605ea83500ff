//! Running the operator's PostgreSQL installation. Nothing here knows about branches or logs.

mod account;
mod admin;
mod configuration;
mod control_group;
mod directory;
mod extensions;
mod imports;
mod installation;
mod process;
mod redaction;
mod self_test;
mod server_log;
mod sql_literals;
mod usage;

pub use account::{Account, Accounts};
pub use admin::{
    FALLBACK_DATABASE, SESSION_OPTIONS, TransactionMonitor, check_owner_authentication,
    connect_as_admin, connect_to_fallback_database, convert_unlogged_relations,
    format_setting_grants, grant_replication, run_first_session, set_up_service_role,
};
pub use configuration::{Configuration, Setting};
pub use control_group::ControlGroups;
pub use directory::{DataDirectory, format_short_path, reset_directory};
pub use extensions::parse_extension_name;
pub use installation::{Build, Installation};
pub use process::{Command, Launcher, Process};
pub use self_test::run_self_test;
pub use server_log::ServerLog;
pub use types::names::ADMIN_ROLE;
pub use usage::{ServerCpuClock, list_children, read_server_memory};

/// The directory, relative to the data directory, of the socket for tenants' clients.
pub const CLIENT_SOCKET_DIRECTORY: &str = "client";
pub const SOCKET_FILE_NAME: &str = ".s.PGSQL.5432";
