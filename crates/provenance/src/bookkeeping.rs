//! Recognizes the tables in which migration tools record their work.

/// The names that common tools give their bookkeeping tables, without leading underscores. A write
/// of such a table starts an action, so a name that merely resembles one must not match.
const TABLE_NAMES: &str = "\
    bun_migrations data_migrations db_version migration migration_versions migrationhistory \
    migrations payload_migrations schema_history schema_migration schema_version";
/// These names also count after a prefix that ends with an underscore.
const PREFIXED_TABLE_NAMES: &str = "\
    alembic_version atlas_schema_revisions avram_migrations databasechangelog \
    diesel_schema_migrations directus_migrations django_migrations doctrine_migration_versions \
    drizzle_migrations efmigrationshistory fluent_migrations flyway_schema_history goose_db_version \
    gopg_migrations gorp_migrations knex_migrations kysely_migration kysely_migrations \
    micrate_db_version mikro_orm_migrations pgmigrations prisma_migrations ragtime_migrations \
    refinery_schema_history schema_migrations schemaversions seaql_migrations sequelizemeta \
    serverpod_migrations south_migrationhistory sqlx_migrations strapi_migrations \
    strapi_migrations_internal typeorm_migrations yoyo_migration";
/// The last word of a custom name.
const CUSTOM_NAME_SUFFIXES: [&str; 2] = ["migration", "migrations"];
/// A custom name may have one of these words instead.
const TOOL_NAMES: [&str; 4] = ["alembic", "flyway", "goose", "knex"];
/// All columns of the tables of Rails, golang-migrate, Ecto, Doctrine, Alembic, goose, Knex,
/// Laravel, node-pg-migrate, Entity Framework and Flyway, in order.
const COLUMN_LISTS: [&str; 11] = [
    "version",
    "version dirty",
    "version inserted_at",
    "version executed_at execution_time",
    "version_num",
    "id version_id is_applied tstamp",
    "id name batch migration_time",
    "id migration batch",
    "id name run_on",
    "MigrationId ProductVersion",
    "installed_rank version description type script checksum installed_by installed_on execution_time success",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableName {
    Bookkeeping,
    /// [`has_bookkeeping_columns`] decides.
    Candidate,
    Other,
}

fn has_custom_name(name: &str) -> bool {
    let mut words = name.rsplit('_').enumerate();
    words.any(|(index, word)| {
        TOOL_NAMES.contains(&word) || index == 0 && CUSTOM_NAME_SUFFIXES.contains(&word)
    })
}

fn has_known_name(name: &str) -> bool {
    TABLE_NAMES
        .split(' ')
        .any(|known| known == name.trim_start_matches('_'))
        || PREFIXED_TABLE_NAMES
            .split(' ')
            .filter_map(|known| name.strip_suffix(known))
            .any(|prefix| prefix.is_empty() || prefix.ends_with('_'))
}

pub fn classify_table_name(name: &str) -> TableName {
    let name = name.to_ascii_lowercase();
    match (has_known_name(&name), has_custom_name(&name)) {
        (true, _) => TableName::Bookkeeping,
        (false, true) => TableName::Candidate,
        (false, false) => TableName::Other,
    }
}

/// `names` are all of a table's columns, in order.
pub fn has_bookkeeping_columns(names: &[String]) -> bool {
    COLUMN_LISTS.contains(&&*names.join(" "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tells_known_names_from_similar_ones() {
        for (name, expected) in [
            ("_prisma_migrations", TableName::Bookkeeping),
            ("shop_SequelizeMeta", TableName::Bookkeeping),
            ("bird_migrations", TableName::Candidate),
            ("migration_jobs", TableName::Other),
        ] {
            assert_eq!(classify_table_name(name), expected, "{name}");
        }
    }
}
