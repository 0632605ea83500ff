//! The files of one PgBouncer, and the login that it serves. No I/O.

use crate::options::Limits;
use std::time::Duration;

pub const CLIENT_COUNT_MAX: u32 = 10_000;
/// The ports only name Unix sockets: PgBouncer's own, and the host's for its server connections.
pub const CLIENT_PORT: u16 = 6432;
pub const SERVER_PORT: u16 = 5432;
pub const SETTINGS_FILE: &str = "pgbouncer.ini";
pub const USERS_FILE: &str = "users.txt";
/// The name of PgBouncer's console.
pub const RESERVED_DATABASE: &str = "pgbouncer";

/// Four roles can fill their pools, unless direct sessions use the connections.
const POOLS_PER_COMPUTE: u32 = 4;
const SERVER_IDLE_TIMEOUT_MAX: Duration = Duration::from_secs(10);
/// The length and the protocol version.
const STARTUP_HEADER_BYTES: usize = 8;

/// What a startup message asks for.
#[derive(Debug, PartialEq, Eq)]
pub struct Login {
    pub role: String,
    pub database: String,
    pub is_replication: bool,
}

impl Login {
    /// Returns `None` for a role that PgBouncer's file cannot name.
    pub fn from_startup(packet: &[u8]) -> Option<Self> {
        let fields = Vec::from_iter(packet.get(STARTUP_HEADER_BYTES..)?.split(|byte| *byte == 0));
        let find_value = |name: &str| {
            let mut pairs = fields.as_chunks::<2>().0.iter();
            let [_, value] = pairs.rfind(|[key, _]| *key == name.as_bytes())?;
            Some(*value).filter(|value| !value.is_empty())
        };
        let decode = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).ok();
        let role = find_value("user")?;
        Some(Self {
            role: decode(role).filter(|role| !role.contains(char::is_control))?,
            database: decode(find_value("database").unwrap_or(role))?,
            is_replication: find_value("replication").is_some(),
        })
    }
}

/// A client's SCRAM exchange gives PgBouncer the key with which it logs in to PostgreSQL.
pub fn format_users(role: &str, verifier: &str) -> String {
    let [role, verifier] = [role, verifier].map(|text| text.replace('"', "\"\""));
    format!("\"{role}\" \"{verifier}\"\n")
}

/// `DISCARD ALL` records in the log that the session is shared, so no undo groups its commits.
pub fn format_settings(directory: &str, limits: &Limits) -> String {
    let pool_size = (limits.max_connections / POOLS_PER_COMPUTE).max(1);
    let idle_seconds = limits
        .idle_timeout
        .min(SERVER_IDLE_TIMEOUT_MAX)
        .as_secs()
        .max(1);
    let route_parameter = types::names::ROUTE_PARAMETER;
    format!(
        "[databases]
* = host={directory} port={SERVER_PORT} connect_query='DISCARD ALL'

[pgbouncer]
unix_socket_dir = {directory}
listen_port = {CLIENT_PORT}
listen_backlog = 4096
auth_type = scram-sha-256
auth_file = {directory}/{USERS_FILE}
pool_mode = transaction
max_client_conn = {CLIENT_COUNT_MAX}
default_pool_size = {pool_size}
max_user_connections = {pool_size}
max_prepared_statements = 500
ignore_startup_parameters = extra_float_digits, {route_parameter}
server_idle_timeout = {idle_seconds}
server_connect_timeout = 70
server_login_retry = 0.1
log_connections = 0
log_disconnections = 0
log_pooler_errors = 0
log_stats = 0
"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn login_has_the_last_values_and_names_stay_text() {
        let parse = |body: &[u8]| Login::from_startup(&[&[0; 8], body, b"\0"].concat());
        let login = parse(b"user\0a\0options\0user\0user\0b\" \"c\0database\0\0").unwrap();
        assert_eq!((&*login.role, &*login.database), ("b\" \"c", "b\" \"c"));
        assert_eq!(format_users(&login.role, "x"), "\"b\"\" \"\"c\" \"x\"\n");
        assert_eq!(parse(b"user\0a\nb\0"), None);
        assert_eq!(parse(b"database\0app\0"), None);
    }
}
