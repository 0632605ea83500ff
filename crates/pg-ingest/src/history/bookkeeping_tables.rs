//! Recognizes the tables in which migration tools record their work.

use super::catalog_rows::CatalogRow;
use super::catalogs::HeadCatalogs;
use crate::Result;
use std::sync::Arc;

/// The names that common tools give their bookkeeping tables, without leading underscores. An undo
/// deletes the rows of such a table, so a name that merely resembles one must not match.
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

/// When a tool first writes the row of a migration.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RowOrder {
    BeforeWork,
    AfterWork,
    /// An option of the tool decides, and it never updates the row.
    Configurable,
    Unknown,
}

pub(super) fn get_row_order(table_name: &str) -> RowOrder {
    let name = table_name.to_ascii_lowercase();
    let order = name.split('_').find_map(|word| match word {
        "prisma" => Some(RowOrder::BeforeWork),
        "alembic" => Some(RowOrder::AfterWork),
        "bun" => Some(RowOrder::Configurable),
        _ => None,
    });
    order.unwrap_or(RowOrder::Unknown)
}

fn has_custom_name(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    let mut words = name.rsplit('_').enumerate();
    words.any(|(index, word)| {
        TOOL_NAMES.contains(&word) || index == 0 && CUSTOM_NAME_SUFFIXES.contains(&word)
    })
}

fn has_known_name(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    TABLE_NAMES
        .split(' ')
        .any(|known| known == name.trim_start_matches('_'))
        || PREFIXED_TABLE_NAMES
            .split(' ')
            .filter_map(|known| name.strip_suffix(known))
            .any(|prefix| prefix.is_empty() || prefix.ends_with('_'))
}

/// Returns their current rows of `pg_class`.
pub(super) async fn list_bookkeeping_tables(
    catalogs: &HeadCatalogs<'_>,
    database: u32,
) -> Result<Vec<Arc<CatalogRow>>> {
    let has_known_columns = async |table: &CatalogRow| {
        let columns = catalogs.list_columns(database, table.get_oid()).await?;
        let names = Vec::from_iter(columns.iter().map(|column| column.get_name()));
        Result::Ok(COLUMN_LISTS.contains(&&*names.join(" ")))
    };
    let is_candidate = |name: &str| has_known_name(name) || has_custom_name(name);
    let mut tables = Vec::new();
    for table in catalogs.list_tables(database, is_candidate).await? {
        if has_known_name(&table.get_name()) || has_known_columns(&table).await? {
            tables.push(table);
        }
    }
    Ok(tables)
}
