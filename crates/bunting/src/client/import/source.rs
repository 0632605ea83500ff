//! Reads the properties of the source database, and refuses one that cannot be copied exactly.

use std::collections::BTreeMap;

use anyhow::ensure;
use serde::Deserialize;
use types::POSTGRES_MAJOR_VERSION;

use super::run_psql;

/// The roles are those that privileges and policies name, including an owner that lacks one of its
/// default privileges. The copied settings are those that change the results of queries.
const INSPECT_SOURCE: &str = "
WITH source AS (SELECT oid AS id, * FROM pg_database WHERE datname = current_database()),
copied_settings AS (
  SELECT name, setting FROM pg_settings WHERE source <> 'default' AND name IN (
    'search_path', 'TimeZone', 'DateStyle', 'IntervalStyle', 'extra_float_digits', 'bytea_output',
    'standard_conforming_strings', 'default_text_search_config', 'default_transaction_isolation'))
SELECT json_build_object(
  'major_version', current_setting('server_version_num')::int / 10000,
  'collation', (SELECT coalesce('ICU ' || (to_json(source) ->> 'daticulocale'), datcollate::text) FROM source),
  'character_type', (SELECT datctype FROM source),
  'money_sample', (
    SELECT (-1234.5)::money::text
    WHERE EXISTS (SELECT FROM pg_attribute WHERE atttypid IN ('money'::regtype, 'money[]'::regtype))
       OR EXISTS (SELECT FROM pg_type WHERE typbasetype IN ('money'::regtype, 'money[]'::regtype))),
  'settings', (SELECT coalesce(json_object_agg(name, setting), '{}') FROM copied_settings),
  'omitted_settings', ARRAY(
    SELECT split_part(entry, '=', 1) FROM source JOIN pg_db_role_setting ON setdatabase = id, unnest(setconfig) entry
    WHERE setrole = 0 EXCEPT SELECT name FROM copied_settings ORDER BY 1),
  'estimated_row_count', (
    SELECT coalesce(sum(CASE WHEN reltuples > 0 THEN reltuples::bigint ELSE n_live_tup END), 0)::bigint
    FROM pg_stat_user_tables JOIN pg_class c ON c.oid = relid WHERE relkind = 'r'),
  'roles', ARRAY(
    SELECT DISTINCT rolname FROM pg_shdepend JOIN pg_roles r ON r.oid = refobjid
    WHERE deptype IN ('a', 'r') AND rolname !~ '^pg_'
      AND dbid = (SELECT id FROM source)
    UNION
    SELECT pg_get_userbyid(role_id) FROM (
      SELECT oid, relowner, relacl, CASE relkind WHEN 'S' THEN 's' ELSE 'r' END FROM pg_class
      UNION ALL SELECT oid, proowner, proacl, 'f' FROM pg_proc
      UNION ALL SELECT oid, nspowner, nspacl, 'n' FROM pg_namespace
    ) objects (object_id, role_id, acl, kind), unnest(acldefault(kind::\"char\", role_id)) item
    -- System objects have OIDs below 16384, and an item that starts with = is for PUBLIC.
    WHERE object_id >= 16384 AND item::text !~ '^=' AND NOT acl @> item
    ORDER BY 1))";

/// The value -1234.5 as a tenant formats `money`. A dump holds this type in the source's format.
const MONEY_SAMPLE: &str = "-$1,234.50";

#[derive(Deserialize)]
pub struct Source {
    major_version: u32,
    pub collation: String,
    pub character_type: String,
    /// `None` if no column or domain has the type `money`.
    money_sample: Option<String>,
    pub settings: BTreeMap<String, String>,
    pub omitted_settings: Vec<String>,
    pub estimated_row_count: u64,
    pub roles: Vec<String>,
}

pub async fn inspect_source(url: &str) -> anyhow::Result<Source> {
    let source: Source = serde_json::from_slice(&run_psql(url, INSPECT_SOURCE, &[]).await?)?;
    let version = source.major_version;
    ensure!(
        version <= POSTGRES_MAJOR_VERSION,
        "it runs PostgreSQL {version}, and a dump of it cannot be loaded into PostgreSQL {POSTGRES_MAJOR_VERSION}"
    );
    check_money_format(source.money_sample.as_deref())?;
    Ok(source)
}

/// A tenant would read "$ 1,50" as 150.00.
fn check_money_format(sample: Option<&str>) -> anyhow::Result<()> {
    let sample = sample.unwrap_or(MONEY_SAMPLE);
    ensure!(
        sample == MONEY_SAMPLE,
        "its lc_monetary formats money as {sample:?}, and a tenant reads {MONEY_SAMPLE:?}; \
         for a currency with two decimal places, add options=-clc_monetary%3DC to the URL's query"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_money_in_another_format() {
        assert!(check_money_format(None).is_ok());
        assert!(check_money_format(Some("-$1,234.50")).is_ok());
        for sample in ["-$ 1.234,50", "-$1.235", "-1.234,50 €"] {
            assert!(check_money_format(Some(sample)).is_err(), "{sample}");
        }
    }
}
