//! Names that every tenant has.

/// The branch that a new tenant has, and that requests mean when they name none.
pub const DEFAULT_BRANCH: &str = "main";

/// The role and the database that every template contains and every branch URL names.
pub const OWNER_ROLE: &str = "owner";
pub const DEFAULT_DATABASE: &str = "app";

/// The only superuser. It has no password, and logs in only through the operator socket.
pub const ADMIN_ROLE: &str = "bunting_admin";

/// The role of a controller's sessions. It is created on a branch at its first use.
pub const SERVICE_ROLE: &str = "pg_bunting_service";

/// The startup parameter, passed through `options`, whose value is `tenant.branch`.
pub const ROUTE_PARAMETER: &str = "bunting.route";
/// In a route, separates the branch from the instant of a read-only session. No name contains it.
pub const INSTANT_SEPARATOR: char = '~';
/// Follows that separator in the pooled URL.
pub const POOLED_SUFFIX: &str = "pooled";
/// Follows it in the URL of the read replicas.
pub const REPLICA_SUFFIX: &str = "replica";

/// Returns `main~20270106T130509_120000Z~0123abcd`, which needs no escaping in a URL and has no dot.
pub fn format_instant_name(branch: &str, time: crate::Timestamp, cut_hash: Option<u32>) -> String {
    let time = time.to_string().replace(['-', ':'], "").replace('.', "_");
    let suffix = cut_hash.map(|hash| format!("{INSTANT_SEPARATOR}{hash:08x}"));
    format!(
        "{branch}{INSTANT_SEPARATOR}{time}{}",
        suffix.unwrap_or_default()
    )
}

/// Parses what follows the first [`INSTANT_SEPARATOR`]: a time, and perhaps the hash of its cut.
pub fn parse_instant_suffix(text: &str) -> Option<(crate::Timestamp, Option<u32>)> {
    let (time, cut_hash) = match text.split_once(INSTANT_SEPARATOR) {
        Some((time, hash)) => (time, Some(u32::from_str_radix(hash, 16).ok()?)),
        None => (text, None),
    };
    let time: jiff::Timestamp = time.replace('_', ".").parse().ok()?;
    Some((crate::Timestamp(time.as_microsecond()), cut_hash))
}

/// Ends the `options` of a service session, followed by a database's OID. The session is exempt from
/// that database's connection restrictions, and must not alter the database or its privileges.
pub const CLOSED_DATABASE_OPTION: &str = " -c bunting.closed_database=";
/// Starts a statement of a service session that evaluates no tenant-defined expression. Only such a
/// statement may call `setval`, `set_config` or the functions of large objects.
pub const TRUSTED_STATEMENT_PREFIX: &str = "/* trusted */ ";

/// `SET LOCAL` of this setting confines tenant-defined functions for the rest of a transaction, as in a
/// service session. With the value `trusted`, statements count as having `TRUSTED_STATEMENT_PREFIX`.
pub const CONFINEMENT_SETTING: &std::ffi::CStr = c"bunting.confinement";

/// The common prefix of a branch's saved states, spilled pages and working set.
pub fn format_compute_prefix(branch: crate::BranchKey) -> String {
    format!("compute/{branch}/")
}

/// The key begins with `lsn`, so that a clean stop can delete what earlier terms left.
pub fn format_compute_key(branch: crate::BranchKey, lsn: crate::Lsn, suffix: &str) -> String {
    format!("{}{:016x}-{suffix}", format_compute_prefix(branch), lsn.0)
}

/// Precedes the term in the key of the object that marks a conversion of unlogged tables.
pub const CONVERSION_MARKER_STEM: &str = "conversion-";

/// The key of the object that lists the blocks which the branch's compute reads most often.
pub fn format_working_set_key(branch: crate::BranchKey) -> String {
    format_compute_prefix(branch) + "working-set"
}

/// Tells the shim which extensions a tenant may create, separated by commas.
pub const ALLOWED_EXTENSIONS_VARIABLE: &str = "BUNTING_ALLOWED_EXTENSIONS";
/// Set in the servers of an upgrade, to the descriptor of a pipe that the compute host holds open.
pub const UPGRADE_PIPE_VARIABLE: &str = "BUNTING_UPGRADE_PIPE";
