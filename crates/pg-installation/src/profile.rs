//! What differs between major versions in how a compute host sets a server up.

use pg_abi::MajorVersion;

pub struct Profile {
    pub minor_version_min: u32,
    pub initdb_arguments: &'static [&'static str],
    /// Completes the template's roles. Each statement ends with a newline.
    pub role_statements: &'static str,
    /// Settings that not every version has, and on which durability or isolation depends.
    pub fixed_settings: &'static [(&'static str, &'static str)],
}

const PROFILE_15: Profile = Profile {
    // 15.9 stopped losing in-place catalog updates, on which the page service's redo relies. 15.13
    // stopped bitmap scans from skipping table pages, which early lock release must see.
    minor_version_min: 13,
    initdb_arguments: &[],
    role_statements: "",
    fixed_settings: &[],
};

const PROFILE_18: Profile = Profile {
    minor_version_min: 0,
    // Redo computes no page checksums. Layers and frames have their own.
    initdb_arguments: &["--no-data-checksums"],
    // CREATEROLE can grant only the roles that it administers. `pg_maintain` could lock the shared
    // catalogs that the host reads, and `pg_create_subscription` opens connections.
    // A role's setting takes precedence over a tenant's `ALTER DATABASE ... SET`.
    role_statements: "GRANT pg_checkpoint, pg_monitor, pg_read_all_data, pg_read_all_settings, \
            pg_read_all_stats, pg_signal_autovacuum_worker, pg_signal_backend, pg_stat_scan_tables, \
            pg_write_all_data TO owner WITH ADMIN true, INHERIT false, SET false\n\
        ALTER ROLE CURRENT_USER SET transaction_timeout = 0\n",
    fixed_settings: &[
        // io_uring would bypass the shim, and an I/O worker knows nothing of the reader's plan.
        ("io_method", "sync"),
        ("debug_io_direct", ""),
        ("file_copy_method", "copy"),
        // The summarizer reads local WAL segments, which stay sparse.
        ("summarize_wal", "off"),
        ("max_active_replication_origins", "0"),
        ("reserved_connections", "0"),
    ],
};

pub fn get_profile(version: MajorVersion) -> &'static Profile {
    match version {
        MajorVersion::V15 => &PROFILE_15,
        MajorVersion::V18 => &PROFILE_18,
    }
}
