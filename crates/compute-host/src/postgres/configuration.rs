//! A compute's `postgresql.conf` and `pg_hba.conf`.

use super::{ADMIN_ROLE, CLIENT_SOCKET_DIRECTORY, server_log};
use crate::options::Limits;
use commit_channel::{OPERATOR_SOCKET_DIRECTORY, WAITER_COUNT_MAX};
use pg_installation::get_profile;
use std::{fmt::Write, str::FromStr};
use types::MajorVersion;
use types::names::{OWNER_ROLE, SERVICE_ROLE};

/// Connections beyond the tenant's limit, for the host, the operator and the service role.
const RESERVED_CONNECTION_COUNT: u32 = 8;

/// Leaves backend IDs for autovacuum and background workers.
const CONNECTION_COUNT_MAX: u32 = WAITER_COUNT_MAX as u32 - 1024;

/// PostgreSQL's default interval between autovacuum visits to one database.
const NAPTIME_SECONDS_MAX: u64 = 60;

/// The operator can override these.
const DEFAULT_SETTINGS: &[(&str, &str)] = &[
    // What `initdb` writes.
    ("datestyle", "iso, mdy"),
    ("default_text_search_config", "pg_catalog.english"),
    ("lc_monetary", "C"),
    ("lc_numeric", "C"),
    ("lc_time", "C"),
    ("log_timezone", "UTC"),
    ("timezone", "UTC"),
    // No recovery ever starts from a checkpoint, so checkpoints are rare.
    ("checkpoint_timeout", "30min"),
    ("max_wal_size", "32GB"),
    // Writing WAL is a copy to memory, and the server clears these buffers at every start.
    ("wal_buffers", "2MB"),
    // At their default of 200 ms, these wake-ups are a tenth of a slow tenant's CPU time. Commits
    // flush their own WAL, and the background writer keeps its limit of pages a second.
    ("bgwriter_delay", "1s"),
    ("bgwriter_lru_maxpages", "500"),
    ("wal_writer_delay", "1s"),
    // Parallel queries use this memory before they map files in the data directory.
    ("min_dynamic_shared_memory", "128MB"),
    ("huge_pages", "off"),
    ("update_process_title", "off"),
    ("log_checkpoints", "off"),
    // pg_stat_statements is idle until CREATE EXTENSION turns this on for a database.
    ("compute_query_id", "off"),
    ("pg_stat_statements.max", "2000"),
    // Statements can hold passwords.
    ("log_min_error_statement", "panic"),
    ("log_error_verbosity", "terse"),
];

/// Durability and isolation depend on these.
const FIXED_SETTINGS: &[(&str, &str)] = &[
    // Every commit waits for a standby that cannot connect; the shim completes the wait.
    ("synchronous_commit", "on"),
    // An `application_name` has at most 63 bytes, so no consumer can have this name.
    (
        "synchronous_standby_names",
        "bunting_log_quorum_whose_name_is_longer_than_any_application_name",
    ),
    ("max_wal_senders", "1"),
    // The shim learns from a warning that PostgreSQL is about to abandon that wait.
    ("log_min_messages", "warning"),
    // Prepared transactions expose state before it is durable. `decoding.rs` adds slots.
    ("max_prepared_transactions", "0"),
    ("max_replication_slots", "0"),
    ("max_logical_replication_workers", "0"),
    ("wal_level", "replica"),
    ("archive_mode", "off"),
    // Local segments stay sparse, so nothing can be recovered from them.
    ("restart_after_crash", "off"),
    ("wal_init_zero", "off"),
    ("wal_recycle", "off"),
    // A killed server must leave nothing outside its directory.
    ("shared_memory_type", "mmap"),
    ("dynamic_shared_memory_type", "mmap"),
    ("listen_addresses", ""),
    ("port", "5432"),
    // A session at a past instant is a standby's.
    ("hot_standby", "on"),
    // The host reads the log.
    ("lc_messages", "C"),
    ("log_destination", "stderr"),
    ("log_line_prefix", server_log::LINE_PREFIX),
    ("logging_collector", "off"),
];

/// The host computes these for each compute, except `wal_compression`, which the shim makes read-only.
const RESERVED_SETTING_NAMES: [&str; 6] = [
    "max_connections",
    "shared_buffers",
    "shared_preload_libraries",
    "superuser_reserved_connections",
    "unix_socket_directories",
    "wal_compression",
];

fn iter_fixed_settings(
    version: MajorVersion,
) -> impl Iterator<Item = &'static (&'static str, &'static str)> {
    FIXED_SETTINGS
        .iter()
        .chain(compute_storage::POSTGRES_SETTINGS)
        .chain(get_profile(version).fixed_settings)
}

/// One of the operator's PostgreSQL settings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Setting {
    name: String,
    value: String,
}

impl FromStr for Setting {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
        let (name, value) = (name.trim().to_ascii_lowercase(), value.trim().to_owned());
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"._".contains(&byte);
        if name.is_empty() || !name.bytes().all(is_name_byte) || name.starts_with("include") {
            return Err(format!("{name:?} is not the name of a PostgreSQL setting"));
        }
        if RESERVED_SETTING_NAMES.contains(&name.as_str())
            || MajorVersion::ALL
                .into_iter()
                .flat_map(iter_fixed_settings)
                .any(|(fixed_name, _)| *fixed_name == name)
        {
            return Err(format!(
                "the compute host controls {name}; --shared-buffers and --max-connections set a \
                 compute's size"
            ));
        }
        Ok(Self { name, value })
    }
}

pub struct Configuration<'a> {
    pub version: MajorVersion,
    pub limits: Limits,
    pub shared_buffers_bytes: u64,
    pub operator_settings: &'a [Setting],
    /// The shim's path, as it appears in `LD_PRELOAD`.
    pub library_path: &'a str,
    /// Loaded after the shim, so their hooks run around its own.
    pub other_libraries: &'a [&'a str],
}

impl Configuration<'_> {
    /// Formats `postgresql.conf`, in which the last value of a setting counts.
    pub fn format_settings(&self) -> String {
        let mut text = String::new();
        let mut set = |name: &str, value: &str| {
            let value = value
                .replace('\\', r"\\")
                .replace('\'', "''")
                .replace('\n', r"\n");
            writeln!(text, "{name} = '{value}'").expect("writing to a string must succeed");
        };
        // Autovacuum must visit every database between the last client's exit and suspension.
        let naptime_seconds =
            (self.limits.idle_timeout.as_secs() / 2).clamp(1, NAPTIME_SECONDS_MAX);
        set("autovacuum_naptime", &naptime_seconds.to_string());
        DEFAULT_SETTINGS
            .iter()
            .for_each(|(name, value)| set(name, value));
        self.operator_settings
            .iter()
            .for_each(|setting| set(&setting.name, &setting.value));
        iter_fixed_settings(self.version).for_each(|(name, value)| set(name, value));
        let connection_count = self.limits.max_connections.clamp(1, CONNECTION_COUNT_MAX);
        set(
            "max_connections",
            &(connection_count + RESERVED_CONNECTION_COUNT).to_string(),
        );
        set(
            "superuser_reserved_connections",
            &RESERVED_CONNECTION_COUNT.to_string(),
        );
        set(
            "shared_buffers",
            &format!("{}kB", self.shared_buffers_bytes / 1024),
        );
        let libraries = [&[self.library_path], self.other_libraries].concat();
        set("shared_preload_libraries", &libraries.join(","));
        // The postmaster creates its sockets after it has entered the data directory.
        let socket_directories = [CLIENT_SOCKET_DIRECTORY, OPERATOR_SOCKET_DIRECTORY];
        set("unix_socket_directories", &socket_directories.join(","));
        text
    }

    /// Formats `pg_hba.conf`. The shim refuses the service role and every superuser outside the
    /// operator socket, and itself runs the SCRAM exchange of the owner. No line admits a physical
    /// replication connection.
    pub fn format_authentication_rules() -> String {
        format!(
            "local all {ADMIN_ROLE},{SERVICE_ROLE},{OWNER_ROLE} trust\n\
             host all {OWNER_ROLE} all trust\n\
             local all all scram-sha-256\n\
             host all all all scram-sha-256\n"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn refuses_settings_that_guarantees_depend_on() {
        for text in [
            "Synchronous_Commit=off",
            "shared_buffers=1GB",
            "a b=1",
            "include=x",
            "jit",
        ] {
            assert!(text.parse::<Setting>().is_err(), "{text}");
        }
    }

    #[test]
    fn values_stay_text() {
        let configuration = Configuration {
            version: MajorVersion::V18,
            shared_buffers_bytes: 1 << 20,
            limits: Limits {
                max_connections: 200,
                idle_timeout: Duration::ZERO,
                log_bytes_per_second: None,
                cpu_millicores: None,
                memory_bytes: None,
            },
            operator_settings: &["search_path = a'\nfsync='\\".parse().unwrap()],
            library_path: "/shim.so",
            other_libraries: &[],
        };
        let text = configuration.format_settings();
        assert!(
            text.contains("\nsearch_path = 'a''\\nfsync=''\\\\'\n"),
            "{text}"
        );
        assert!(text.contains("\nmax_connections = '208'\n"), "{text}");
    }
}
