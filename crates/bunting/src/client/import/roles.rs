//! Copies roles and memberships, and compares the limits on their access with the source's.
//!
//! A membership applies in every database. One that can give access to existing data therefore commits
//! together with the copy's publication, and an earlier step grants it only within its own transaction.

use anyhow::ensure;

use super::differences::format_note;
use super::programs::{query_lines, run_psql, try_script};
use super::source::Source;
use super::target::TargetDatabase;

const GRANT_MEMBERSHIPS: &str = include_str!("roles.sql");

const CREATE_ROLES: &str = r"
SELECT json_agg(rolname) AS existing_roles FROM pg_roles \gset
SELECT format('CREATE ROLE %I NOLOGIN %s', name, CASE WHEN :'noinherit_roles'::jsonb ? name THEN 'NOINHERIT' END)
FROM json_array_elements_text(:'roles') name WHERE name NOT IN (SELECT rolname FROM pg_roles) \gexec
";

const INITIAL_CONDITION: &str = "CASE member_name WHEN current_user THEN :is_new_tenant
ELSE NOT :'existing_roles'::jsonb ? parent_name END";

/// From version 16 on, the grant of a new role to its creator is a separate row.
const MISSING_OWNER_CONDITION: &str = "member_name = current_user AND NOT EXISTS (
  SELECT FROM pg_auth_members m WHERE (roleid, m.member) = (parent.oid, member.oid)
    AND (current_setting('server_version_num')::int < 160000 OR grantor NOT IN (SELECT oid FROM pg_roles WHERE rolsuper)))";

const BEGIN_TRANSACTION: &str =
    "SET search_path = pg_catalog; BEGIN ISOLATION LEVEL READ COMMITTED;\n";

/// Selects a statement for each membership that the current transaction has granted or changed.
const SELECT_REVOCATIONS: &str = "
SELECT format('REVOKE %s FROM %s GRANTED BY %s', roleid::regrole, member::regrole, grantor::regrole)
FROM pg_auth_members WHERE xmin = pg_current_xact_id_if_assigned()::xid";

/// From version 16 on, the owner role can have a row with only `ADMIN`, which gives no privilege.
const LIST_MISSING_MEMBERSHIPS: &str = "SELECT format('%I in %I', member_name, parent_name)
FROM json_to_recordset(:'memberships') AS memberships (member_name name, parent_name name, has_inherit boolean, has_set boolean)
WHERE NOT EXISTS (
  SELECT FROM pg_auth_members m WHERE (pg_get_userbyid(member), pg_get_userbyid(roleid)) = (member_name, parent_name)
    AND coalesce((to_json(m) ->> 'inherit_option')::boolean OR (to_json(m) ->> 'set_option')::boolean, true)
      >= coalesce(has_inherit OR has_set, true))
ORDER BY 1";

const LIST_INHERITED_ROLES: &str = "SELECT json_agg(rolname) FROM pg_roles
WHERE pg_has_role(oid, 'USAGE') AND rolname NOT IN (current_user, 'pg_database_owner')";

const LIST_ALL_DATA_MEMBERS: &str = "SELECT rolname FROM pg_roles
WHERE rolname !~ '^pg_' AND NOT pg_has_role(oid, current_user, 'MEMBER')
  AND (pg_has_role(oid, 'pg_read_all_data', 'MEMBER') OR pg_has_role(oid, 'pg_write_all_data', 'MEMBER')) ORDER BY 1";

/// Rolls back the transaction of the grants, and prints each changed policy with the roles that it adds.
const EXTEND_POLICIES: &str = r"
SELECT coalesce(json_agg(changes), '[]') AS changes FROM (
  SELECT format('%I ON %s', polname, polrelid::regclass) AS policy, array_to_string(polroles::regrole[], ', ') AS roles,
    string_agg(DISTINCT quote_ident(member), ', ') AS added_roles
  FROM pg_policy, unnest(polroles) role_id, jsonb_array_elements_text(:'members'::jsonb -> pg_get_userbyid(role_id)::text) member
  WHERE NOT polpermissive AND NOT EXISTS (SELECT FROM unnest(polroles) id WHERE pg_has_role(member, id, 'USAGE'))
  GROUP BY 1, 2) changes \gset
ROLLBACK;
SELECT format('ALTER POLICY %s TO %s, %s', item ->> 'policy', item ->> 'roles', item ->> 'added_roles')
FROM json_array_elements(:'changes') item \gexec
SELECT format('%s (%s)', item ->> 'policy', item ->> 'added_roles') FROM json_array_elements(:'changes') item ORDER BY 1";

/// The memberships that commit with the copy's publication.
pub struct FinalGrants {
    memberships: String,
    condition: &'static str,
    /// Whether the tenant lacks any of them.
    pub has_changes: bool,
}

impl FinalGrants {
    /// Adapts the copy's policies to these grants. Returns notes on the created roles, the omitted
    /// memberships and the changed policies.
    pub async fn prepare_copy(
        source: &Source,
        target_url: &str,
        target: &TargetDatabase,
    ) -> anyhow::Result<(Self, Vec<String>)> {
        let mut grants = Self {
            memberships: serde_json::to_string(&source.memberships)?,
            condition: if target.has_other_databases().await? {
                "parent_name NOT IN ('pg_read_all_data', 'pg_write_all_data')"
            } else {
                "true"
            },
            has_changes: false,
        };
        let members = serde_json::to_string(&source.restricted_members)?;
        let query_after_grants = async |query| {
            let script = [BEGIN_TRANSACTION, GRANT_MEMBERSHIPS, query].concat();
            let variables = [&grants.list_variables()[..], &[("members", &members)]].concat();
            query_lines(target_url, &script, &variables).await
        };
        let notes = [
            format_note(
                "these roles, where missing, were created without LOGIN or a password",
                &source.roles,
            ),
            format_note(
                "these memberships were not copied, because owner may not grant them or they may reach more rows than in the source",
                &query_after_grants(LIST_MISSING_MEMBERSHIPS).await?,
            ),
            // Such a role owns the source's database, or has a membership that was not copied.
            format_note(
                "these restrictive policies now name the roles that they limit through a membership in the source",
                &query_after_grants(EXTEND_POLICIES).await?,
            ),
        ];
        grants.has_changes = !query_after_grants(SELECT_REVOCATIONS).await?.is_empty();
        Ok((grants, notes.into_iter().flatten().collect()))
    }

    /// Returns the note of [`TargetDatabase::publish_copy`].
    pub async fn commit_with_copy(
        &self,
        target: &TargetDatabase,
    ) -> anyhow::Result<Option<String>> {
        target
            .publish_copy(GRANT_MEMBERSHIPS, &self.list_variables())
            .await
    }

    fn list_variables(&self) -> [(&str, &str); 2] {
        [
            ("memberships", &self.memberships),
            ("condition", self.condition),
        ]
    }
}

/// Returns the roles that the tenant has granted to its owner role as a JSON array, if it has any.
pub async fn read_inherited_roles(target_url: &str) -> anyhow::Result<Option<String>> {
    let roles = String::from_utf8(run_psql(target_url, LIST_INHERITED_ROLES, &[]).await?)?;
    Ok((!roles.trim().is_empty()).then_some(roles))
}

/// Creates the missing roles, and grants the memberships that give no access to existing data.
pub async fn copy_roles(
    source: &Source,
    target_url: &str,
    is_new_tenant: bool,
) -> anyhow::Result<()> {
    if !source.unproven_relations.is_empty() {
        let members = query_lines(target_url, LIST_ALL_DATA_MEMBERS, &[]).await?;
        ensure!(
            members.is_empty(),
            "{:?} may reach more rows than in the source, and these roles of the tenant need no grant to use them: {}; \
             revoke their pg_read_all_data and pg_write_all_data until you have set the objects' owners",
            source.unproven_relations,
            members.join(", ")
        );
    }
    let variables = [
        ("condition", INITIAL_CONDITION),
        ("roles", &serde_json::to_string(&source.roles)?),
        (
            "noinherit_roles",
            &serde_json::to_string(&source.noinherit_roles)?,
        ),
        ("memberships", &serde_json::to_string(&source.memberships)?),
        ("is_new_tenant", &is_new_tenant.to_string()),
    ];
    let script = [CREATE_ROLES, GRANT_MEMBERSHIPS].concat();
    run_psql(target_url, &script, &variables).await.map(drop)
}

/// Like [`try_script`], in one transaction in which the owner role has the source's memberships.
pub async fn try_script_with_memberships(
    source: &Source,
    target_url: &str,
    script: &str,
    variables: &[(&str, &str)],
) -> anyhow::Result<Option<String>> {
    let script = format!(
        "{BEGIN_TRANSACTION}{GRANT_MEMBERSHIPS} RESET search_path; {script};
         SET search_path = pg_catalog; {SELECT_REVOCATIONS} \\gexec\nCOMMIT"
    );
    let grant_variables = [
        ("condition", MISSING_OWNER_CONDITION),
        ("memberships", &serde_json::to_string(&source.memberships)?),
    ];
    try_script(target_url, &script, &[variables, &grant_variables].concat()).await
}

pub async fn list_system_privileges(url: &str, is_granted: bool) -> anyhow::Result<Vec<String>> {
    let script = include_str!("system_privileges.sql");
    query_lines(url, script, &[("is_granted", &is_granted.to_string())]).await
}

/// Fails if `PUBLIC` reaches rows of a catalog or an extension that it does not reach in the source.
/// Those objects belong to the superuser, so the owner role cannot revoke a privilege on them.
/// With `skip_unsupported`, returns a note instead.
pub async fn check_system_privileges(
    source: &Source,
    target_url: &str,
    skip_unsupported: bool,
) -> anyhow::Result<Option<String>> {
    let mut gained = list_system_privileges(target_url, true).await?;
    gained.retain(|privilege| source.denied_system_privileges.contains(privilege));
    ensure!(
        gained.is_empty() || skip_unsupported,
        "no rows were copied, because PUBLIC lacks these privileges in the source, and a tenant cannot revoke them: {}. \
         Grant them to PUBLIC in the source, or pass --skip-unsupported to let PUBLIC have them in the tenant",
        gained.join("; ")
    );
    Ok(format_note(
        "PUBLIC has these privileges, unlike in the source, because a tenant cannot revoke them",
        &gained,
    ))
}
