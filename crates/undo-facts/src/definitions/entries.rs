//! Reads the catalog rows of one state of a database.

use pg_session::Session;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::collections::HashSet;
use tokio_postgres::types::ToSql;
use types::changes::Commit;
use undo_plan::Result;
use undo_plan::definitions::entries::{Address, Entries, Entry};

/// The catalogs that `entries.sql` lacks, and whose rows each are one object with an OID.
const OTHER_CATALOGS: [&str; 16] = [
    "pg_cast",
    "pg_collation",
    "pg_conversion",
    "pg_default_acl",
    "pg_extension",
    "pg_foreign_data_wrapper",
    "pg_foreign_server",
    "pg_language",
    "pg_opclass",
    "pg_operator",
    "pg_opfamily",
    "pg_publication",
    "pg_publication_namespace",
    "pg_transform",
    "pg_ts_config",
    "pg_ts_dict",
];

/// Only a snapshot's sessions may read this catalog. The compute host maintains the service role.
const ROLE_ENTRIES: &str = "
UNION ALL SELECT 'pg_authid', tableoid, oid, 0, '', NULL, xmin,
  to_jsonb(r) || jsonb_build_object('rolpassword', CASE WHEN rolname <> 'owner' THEN md5(rolpassword) END), NULL
FROM pg_authid r WHERE rolname !~ '^pg_'";

/// Omits temporary objects, TOAST indexes, the members of extensions with their parts, and the undo ledger.
const SELECT_DETAILS: &str = "
SELECT catalog, class::int8, oid::int8, sub, key, table_oid::int8, fields,
  pg_describe_object(class, oid, sub) AS description,
  concat(definition, fields - '{attributes, bound, contents, generation, owned_by}'::text[] - ARRAY(
      SELECT attname::text FROM pg_attribute WHERE attrelid = catalog::regclass AND atttypid = ANY (
        '{oid, oid[], oidvector, regproc, int2[], int2vector, pg_node_tree, aclitem[]}'::regtype[])),
    (SELECT concat(owner::regrole, ARRAY(
        SELECT item::text FROM unnest(coalesce(acl, acldefault(acl_kind::\"char\", owner))) item ORDER BY 1))
     FROM ownerships o WHERE (o.class, o.oid, o.sub) = (e.class, e.oid, e.sub)
       AND catalog IN (e.class::regclass::text, 'pg_attribute'))) AS definition
FROM entries e
WHERE definition IS DISTINCT FROM 'derived'
  AND coalesce(table_oid, 0) NOT IN (
    SELECT objid FROM pg_depend JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid) JOIN pg_roles r ON r.oid = relowner
    WHERE deptype = 'e' AND rolsuper)
  AND (class, oid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e') AND coalesce(
    (SELECT relnamespace::regnamespace::text FROM pg_class WHERE oid = table_oid), fields ->> 'nspname',
    (pg_identify_object(class, oid, sub)).schema, '') !~ '^(pg_temp|pg_toast|information_schema$)'";

pub const HAS_OID: &str = "oid = ANY ($1)";

/// Runs `query`, which continues `common.sql`, with the parts of `addresses` as $1 to $3.
pub async fn query_addresses<T: DeserializeOwned>(
    session: &Session,
    query: &str,
    addresses: &[Address],
    other_parameters: &[&(dyn ToSql + Sync)],
) -> Result<Vec<T>> {
    if addresses.is_empty() {
        return Ok(Vec::new());
    }
    let parts = addresses.iter().map(|it| (it.class, it.oid, it.sub));
    let (classes, oids, subs): (Vec<_>, Vec<_>, Vec<_>) = parts.collect();
    let mut parameters: Vec<&(dyn ToSql + Sync)> = vec![&classes, &oids, &subs];
    parameters.extend(other_parameters);
    let query = format!("{}{query}", include_str!("common.sql"));
    session.query_records(&query, &parameters).await
}

fn format_query(role_entries: &str, select: &str) -> String {
    let other_entries = OTHER_CATALOGS.map(|catalog| {
        format!(
            "UNION ALL SELECT '{catalog}', tableoid, oid, 0, '', NULL, xmin, to_jsonb(o), NULL \
             FROM {catalog} o WHERE oid >= 16384\n"
        )
    });
    format!(
        "{}, entries AS NOT MATERIALIZED ({}{}{role_entries}) {select}",
        include_str!("common.sql"),
        include_str!("entries.sql"),
        other_entries.concat()
    )
}

pub async fn list_entries(
    session: &Session,
    condition: &str,
    parameters: &[&(dyn ToSql + Sync)],
) -> Result<Entries> {
    query_entries(session, "", condition, parameters).await
}

async fn query_entries(
    session: &Session,
    role_entries: &str,
    condition: &str,
    parameters: &[&(dyn ToSql + Sync)],
) -> Result<Entries> {
    let query = format_query(role_entries, &format!("{SELECT_DETAILS} AND {condition}"));
    let entries: Vec<Entry> = session.query_records(&query, parameters).await?;
    Ok(entries
        .into_iter()
        .map(|entry| (entry.id.clone(), entry))
        .collect())
}

/// Returns each snapshot's entries of the objects that may differ between the two. `commits` have made those changes.
pub(crate) async fn list_changed_entries(
    before: &Session,
    after: &Session,
    commits: &[Commit],
) -> Result<(Entries, Entries)> {
    #[derive(PartialEq, Eq, Hash, Deserialize)]
    struct Digest {
        oid: u32,
        digest: String,
    }
    // Comparing `xmin` is faster, but misses the fields that an entry takes from other catalogs.
    // Once the IDs have wrapped around, an older version may have the `xmin` of one of `commits` too.
    let query = format_query(
        ROLE_ENTRIES,
        "SELECT oid::int8, md5(string_agg(digest, '' ORDER BY digest)) AS digest
         FROM (SELECT oid, md5(concat(catalog, fields)) AS digest FROM entries
               WHERE catalog IN ('pg_class', 'pg_sequence', 'pg_type')
               UNION ALL SELECT oid, concat_ws(' ', catalog, sub, key, xmin, xmin::text::int8 = ANY ($1)) FROM entries
               WHERE catalog NOT IN ('pg_class', 'pg_sequence', 'pg_type')) digests
         GROUP BY oid",
    );
    let catalog_commits = commits.iter().filter(|it| it.has_catalog_changes);
    let xids = Vec::from_iter(catalog_commits.flat_map(Commit::iter_xids).map(i64::from));
    let [old_parameters, new_parameters]: [[&(dyn ToSql + Sync); 1]; 2] =
        [[&xids], [&Vec::<i64>::new()]];
    let (old, new) = tokio::try_join!(
        before.query_records(&query, &old_parameters),
        after.query_records(&query, &new_parameters)
    )?;
    let [old, new] = [old, new].map(HashSet::<Digest>::from_iter);
    let oids: Vec<u32> = old.symmetric_difference(&new).map(|it| it.oid).collect();
    let parameters: [&(dyn ToSql + Sync); 1] = [&oids];
    let list_details = |session| query_entries(session, ROLE_ENTRIES, HAS_OID, &parameters);
    tokio::try_join!(list_details(before), list_details(after))
}
