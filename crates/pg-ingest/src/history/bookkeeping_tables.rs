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
/// A custom name contains one of these.
const NAME_PARTS: &str = "\
    alembic_version databasechangelog db_version migration schema_history schema_version \
    schemaversions sequelizemeta";
/// A table with a custom name needs one of these columns, which are written without underscores.
const SPECIFIC_COLUMNS: &str = "\
    applied appliedat appliedon batch checksum executedat filename hash installedon migration \
    migrationid migrationname runon scriptname version versionid versionnum";
/// The other columns that it may have.
const GENERAL_COLUMNS: &str = "\
    app appliedstepscount createdat description dirty executiontime finishedat groupid id insertedat \
    installedby installedrank isapplied logs migratedat migrationtime name productversion \
    rolledbackat schemaversionsid script startedat success timestamp tstamp type updatedat";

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

fn has_custom_name(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    NAME_PARTS.split(' ').any(|part| name.contains(part))
}

fn has_bookkeeping_columns(columns: &[Arc<CatalogRow>]) -> bool {
    let is_listed = |names: &str, column: &CatalogRow| {
        let name = column.get_name().to_ascii_lowercase().replace('_', "");
        names.split(' ').any(|known| known == name)
    };
    columns.iter().any(|it| is_listed(SPECIFIC_COLUMNS, it))
        && columns
            .iter()
            .all(|it| is_listed(SPECIFIC_COLUMNS, it) || is_listed(GENERAL_COLUMNS, it))
}

/// Returns their current rows of `pg_class`.
pub(super) async fn list_bookkeeping_tables(
    catalogs: &HeadCatalogs<'_>,
    database: u32,
) -> Result<Vec<Arc<CatalogRow>>> {
    let is_candidate = |name: &str| has_known_name(name) || has_custom_name(name);
    let mut tables = Vec::new();
    for table in catalogs.list_tables(database, is_candidate).await? {
        if has_known_name(&table.get_name())
            || has_bookkeeping_columns(&catalogs.list_columns(database, table.get_oid()).await?)
        {
            tables.push(table);
        }
    }
    Ok(tables)
}
