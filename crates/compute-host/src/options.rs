//! The flags of `bunting compute-host`.

use crate::postgres::{Setting, parse_extension_name};
use bytesize::ByteSize;
use std::{path::PathBuf, time::Duration};
use types::ComputeSettings;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    pub node: node::NodeOptions,
    #[command(flatten)]
    pub compute: ComputeOptions,
    #[command(flatten)]
    pub storage: compute_storage::StorageOptions,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ComputeOptions {
    /// The pg_config of a PostgreSQL installation; repeat for each major version [default: all found]
    #[arg(long, env = pg_installation::PG_CONFIG_VARIABLE)]
    pub pg_config: Vec<PathBuf>,
    /// Ignored. A command line for 0.2.0 can have it
    #[arg(long, hide = true, value_name = "PATH")]
    pub pgbouncer: Option<PathBuf>,
    /// The extensions that tenants may create where installed, besides PostgreSQL's trusted ones
    #[arg(long, env = types::names::ALLOWED_EXTENSIONS_VARIABLE, value_name = "NAMES", value_delimiter = ',')]
    #[arg(default_value = "amcheck,earthdistance,moddatetime,pg_prewarm,pg_stat_statements,pgstattuple,postgis,vector", value_parser = parse_extension_name)]
    pub allowed_extensions: Vec<String>,
    /// NAME=VALUE for every compute's postgresql.conf; repeat the flag or separate with ';'
    #[arg(
        long = "postgres-setting",
        env = "BUNTING_POSTGRES_SETTINGS",
        value_delimiter = ';'
    )]
    pub postgres_settings: Vec<Setting>,
    /// Environment variables that PostgreSQL inherits from this process; it gets no others
    #[arg(long, env = "BUNTING_POSTGRES_VARIABLES", value_delimiter = ',')]
    pub postgres_variables: Vec<String>,
    /// When running as root, each compute gets its own of the 1,048,576 user IDs from this one on
    #[arg(long, env = "BUNTING_FIRST_USER_ID", default_value_t = 0x7000_0000, value_parser = clap::value_parser!(u32).range(1000..))]
    pub first_user_id: u32,
    /// The default size of a compute's shared buffers [default: 256MiB, and down to 32MiB as the host fills]
    #[arg(long, env = "BUNTING_SHARED_BUFFERS")]
    pub shared_buffers: Option<ByteSize>,
    /// The default limit on a compute's client connections
    #[arg(long, env = "BUNTING_MAX_CONNECTIONS", default_value_t = 256)]
    pub max_connections: u32,
    /// The default time without a client after which a compute is suspended
    #[arg(long, env = "BUNTING_IDLE_TIMEOUT", default_value = "5m", value_parser = humantime::parse_duration)]
    pub idle_timeout: Duration,
    /// The default limit on the log that a compute writes per second [default: none]
    #[arg(long, env = "BUNTING_LOG_RATE_LIMIT")]
    pub log_rate_limit: Option<ByteSize>,
    /// The log per second of a compute without a limit, while another tenant uses the host
    #[arg(long, env = "BUNTING_SHARED_LOG_RATE", default_value = "130MB")]
    pub shared_log_rate: ByteSize,
    /// The readahead per second of a compute without a read limit, while another tenant uses the host
    #[arg(long, env = "BUNTING_SHARED_SCAN_RATE", default_value = "520MB")]
    pub shared_scan_rate: ByteSize,
    /// The default limit on a compute's CPU time, in thousandths of a core [default: none]
    #[arg(long, env = "BUNTING_CPU_LIMIT_MILLICORES")]
    pub cpu_limit_millicores: Option<u32>,
    /// The default limit on a compute's memory, shared buffers included [default: none]
    #[arg(long, env = "BUNTING_MEMORY_LIMIT")]
    pub memory_limit: Option<ByteSize>,
    /// Whether, by default, a commit that others wait for releases its locks before it is durable
    #[arg(long, env = "BUNTING_EARLY_LOCK_RELEASE", default_value_t = true, action = clap::ArgAction::Set)]
    pub early_lock_release: bool,
    /// The time after which a compute that has had no client since its start is suspended
    #[arg(long, env = "BUNTING_UNUSED_TIMEOUT", default_value = "20s", value_parser = humantime::parse_duration)]
    pub unused_timeout: Duration,
    /// A compute's writes slow down while a healthy page node is further behind than this
    #[arg(long, env = "BUNTING_INGEST_LAG_MAX", default_value = "256MiB")]
    pub ingest_lag_max: ByteSize,
    /// How many new branches and restored copies may start at once [default: one per eight cores]
    #[arg(long, env = "BUNTING_CONCURRENT_COPY_STARTS")]
    pub concurrent_copy_starts: Option<std::num::NonZeroUsize>,
    /// How many postmasters, each with other settings, may wait for a compute's start
    #[arg(long, env = "BUNTING_SPARE_POSTMASTERS", default_value_t = 4)]
    pub spare_postmasters: usize,
    /// The CPU time, in thousandths of a core, that placement counts as a load of 100% [default: all cores]
    #[arg(long, env = "BUNTING_CPU_CAPACITY_MILLICORES")]
    pub cpu_capacity_millicores: Option<std::num::NonZeroU32>,
    /// The memory that counts as a load of 100% [default: the machine's or the control group's]
    #[arg(long, env = "BUNTING_MEMORY_CAPACITY")]
    pub memory_capacity: Option<ByteSize>,
    /// A compute with clients gets a successor on another host once it uses this many thousandths of a core
    #[arg(long, env = "BUNTING_SUCCESSOR_CPU_MILLICORES", default_value_t = 250)]
    pub successor_cpu_millicores: u32,
    /// The threads that ship all computes' WAL [default: one per eight cores]
    #[arg(long, env = "BUNTING_LOG_THREADS")]
    pub log_threads: Option<std::num::NonZeroUsize>,
    /// Save CPU by batching many computes' appends for their slowest log node, while that lengthens the time to a quorum by at most this percentage
    // That time is at most about 70% of a commit, so the default costs a client at most 5%. Raise it
    // where clients are far away (journal/log-batching.md).
    #[arg(
        long,
        env = "BUNTING_LOG_BATCHING_LATENCY_PERCENT",
        default_value_t = 7
    )]
    pub log_batching_latency_percent: u16,
}

/// A tenant's settings, with the host's defaults filled in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub max_connections: u32,
    pub idle_timeout: Duration,
    pub log_bytes_per_second: Option<u64>,
    pub cpu_millicores: Option<u32>,
    pub memory_bytes: Option<u64>,
}

impl ComputeOptions {
    /// Shared buffers cannot be reclaimed, so a default size leaves room under a memory limit.
    pub fn choose_buffer_bytes(&self, settings: &ComputeSettings, automatic_bytes: u64) -> u64 {
        let default_bytes = self
            .shared_buffers
            .map_or(automatic_bytes, |size| size.as_u64());
        let memory_bytes = self.get_limits(settings).memory_bytes.unwrap_or(u64::MAX);
        settings
            .shared_buffers_bytes
            .unwrap_or(default_bytes.min(memory_bytes / 4))
    }

    pub fn get_limits(&self, settings: &ComputeSettings) -> Limits {
        let default_log_rate = self.log_rate_limit.map(|size| size.as_u64());
        let memory_bytes = settings
            .memory_limit_bytes
            .or(self.memory_limit.map(|size| size.as_u64()));
        Limits {
            max_connections: settings.max_connections.unwrap_or(self.max_connections),
            idle_timeout: settings.idle_timeout.unwrap_or(self.idle_timeout),
            log_bytes_per_second: settings.log_bytes_per_second.or(default_log_rate),
            cpu_millicores: settings.cpu_limit_millicores.or(self.cpu_limit_millicores),
            memory_bytes,
        }
    }
}
