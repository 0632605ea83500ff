//! Copies roles and memberships, and compares the limits on their access with the source's.

use anyhow::ensure;

use super::programs::{query_lines, run_psql};
use super::source::Source;
use super::target::TargetDatabase;

const CREATE_ROLES: &str = include_str!("roles.sql");

const LIST_INHERITED_ROLES: &str = "SELECT json_agg(rolname) FROM pg_roles
WHERE pg_has_role(oid, 'USAGE') AND rolname NOT IN (current_user, 'pg_database_owner')";

const LIST_ALL_DATA_MEMBERS: &str = "SELECT rolname FROM pg_roles
WHERE rolname !~ '^pg_' AND NOT pg_has_role(oid, current_user, 'MEMBER')
  AND (pg_has_role(oid, 'pg_read_all_data', 'MEMBER') OR pg_has_role(oid, 'pg_write_all_data', 'MEMBER')) ORDER BY 1";

/// Prints each changed policy with the roles that it adds.
const EXTEND_POLICIES: &str = r"
SET search_path = pg_catalog;
SELECT coalesce(json_agg(changes), '[]') AS changes FROM (
  SELECT format('%I ON %s', polname, polrelid::regclass) AS policy, array_to_string(polroles::regrole[], ', ') AS roles,
    string_agg(DISTINCT quote_ident(member), ', ') AS added_roles
  FROM pg_policy, unnest(polroles) role_id, jsonb_array_elements_text(:'members'::jsonb -> pg_get_userbyid(role_id)::text) member
  WHERE NOT polpermissive AND NOT EXISTS (SELECT FROM unnest(polroles) id WHERE pg_has_role(member, id, 'USAGE'))
  GROUP BY 1, 2) changes \gset
SELECT format('ALTER POLICY %s TO %s, %s', item ->> 'policy', item ->> 'roles', item ->> 'added_roles')
FROM json_array_elements(:'changes') item \gexec
SELECT format('%s (%s)', item ->> 'policy', item ->> 'added_roles') FROM json_array_elements(:'changes') item ORDER BY 1";

/// Defines a statement that reverses each membership and each ADMIN OPTION. A superuser grants a new
/// role to its creator, who cannot revoke that.
const REVOCATIONS: &str = "WITH revocations AS (
SELECT parent_name, member_name, is_option,
  format('REVOKE %s %I FROM %I;', CASE WHEN is_option THEN 'ADMIN OPTION FOR' END, parent_name, member_name) AS statement
FROM pg_auth_members, pg_get_userbyid(roleid) parent_name, pg_get_userbyid(member) member_name, unnest(ARRAY[false, true]) is_option
WHERE (admin_option OR NOT is_option) AND grantor NOT IN (SELECT oid FROM pg_roles WHERE rolsuper)) ";

/// Without the staging database, the copy was published although its confirmation was lost.
/// The restrictive policies of another import, finished or not, can rely on the same memberships.
const LIST_NEW_REVOCATIONS: &str = "SELECT statement FROM revocations
JOIN json_to_recordset(:'memberships') AS memberships (member_name name, parent_name name) USING (member_name, parent_name)
WHERE NOT :'initial_state'::jsonb ? statement AND (:is_complete OR member_name = current_user)
  AND EXISTS (SELECT FROM pg_database WHERE datname = :'staging')
  AND NOT EXISTS (SELECT FROM pg_database WHERE datname <> :'staging'
    AND (datname ~ '^import_[0-9a-f]{8}$' OR NOT :'initial_state'::jsonb ? concat(oid, ' ', datname)))
ORDER BY NOT is_option";

const READ_INITIAL_STATE: &str = "SELECT to_json(ARRAY(
  SELECT statement FROM revocations UNION ALL SELECT concat(oid, ' ', datname) FROM pg_database))";

const EXTEND_INITIAL_STATE: &str = "SELECT :'initial_state'::jsonb || to_jsonb(ARRAY(
  SELECT statement FROM revocations WHERE member_name <> current_user))";

/// Tells the memberships that an import has granted from those that the tenant had.
#[derive(Default)]
pub struct MembershipChanges {
    /// A JSON array of the statements of `REVOCATIONS`, and of each database's OID and name.
    initial_state: Option<String>,
    /// Set before `complete_memberships`. Until then, only the owner role gains any access.
    is_complete: bool,
}

impl MembershipChanges {
    pub async fn read_initial_state(&mut self, target_url: &str) -> anyhow::Result<()> {
        self.read_state(target_url, READ_INITIAL_STATE).await
    }

    /// Precedes `complete_memberships`, and excludes what other clients have granted since the start.
    pub async fn mark_complete(&mut self, target_url: &str) -> anyhow::Result<()> {
        self.read_state(target_url, EXTEND_INITIAL_STATE).await?;
        self.is_complete = true;
        Ok(())
    }

    async fn read_state(&mut self, target_url: &str, query: &str) -> anyhow::Result<()> {
        let variables = [(
            "initial_state",
            self.initial_state.as_deref().unwrap_or_default(),
        )];
        let output = run_psql(target_url, &[REVOCATIONS, query].concat(), &variables).await?;
        self.initial_state = Some(String::from_utf8(output)?);
        Ok(())
    }

    /// Returns the script that revokes the memberships that an unpublished import has granted.
    pub async fn build_revocations(
        &self,
        source: &Source,
        target: &TargetDatabase,
    ) -> anyhow::Result<String> {
        let Some(initial_state) = &self.initial_state else {
            return Ok(String::new());
        };
        let variables = [
            ("initial_state", initial_state.as_str()),
            ("memberships", &serde_json::to_string(&source.memberships)?),
            ("is_complete", &self.is_complete.to_string()),
        ];
        let script = [REVOCATIONS, LIST_NEW_REVOCATIONS].concat();
        target.run_maintenance_script(&script, &variables).await
    }
}

/// Returns the roles that the tenant has granted to its owner role as a JSON array, if it has any.
pub async fn read_inherited_roles(target_url: &str) -> anyhow::Result<Option<String>> {
    let roles = String::from_utf8(run_psql(target_url, LIST_INHERITED_ROLES, &[]).await?)?;
    Ok((!roles.trim().is_empty()).then_some(roles))
}

/// Creates the missing roles, and grants the memberships that give no access to existing data.
pub async fn copy_roles(source: &Source, target_url: &str) -> anyhow::Result<()> {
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
    run_role_script(source, target_url, None).await.map(drop)
}

/// Returns the memberships that the tenant lacks afterwards. `completed_target` is `None` until the
/// copy is complete.
async fn run_role_script(
    source: &Source,
    target_url: &str,
    completed_target: Option<&TargetDatabase>,
) -> anyhow::Result<Vec<String>> {
    if source.roles.is_empty() {
        return Ok(Vec::new());
    }
    let roles = serde_json::to_string(&source.roles)?;
    let noinherit_roles = serde_json::to_string(&source.noinherit_roles)?;
    let memberships = serde_json::to_string(&source.memberships)?;
    let has_other_databases = match completed_target {
        Some(target) => target.has_other_databases().await?,
        None => true,
    };
    let variables = [
        ("roles", roles.as_str()),
        ("noinherit_roles", &noinherit_roles),
        ("memberships", &memberships),
        ("is_complete", &completed_target.is_some().to_string()),
        ("has_other_databases", &has_other_databases.to_string()),
    ];
    query_lines(target_url, CREATE_ROLES, &variables).await
}

/// Grants the remaining memberships, which a failed import must not leave behind. Returns notes on
/// the created roles, and on the memberships that the tenant lacks afterwards.
pub async fn complete_memberships(
    source: &Source,
    target_url: &str,
    target: &TargetDatabase,
) -> anyhow::Result<Vec<String>> {
    let missing = run_role_script(source, target_url, Some(target)).await?;
    let notes = [
        super::format_note(
            "these roles, where missing, were created without LOGIN or a password",
            &source.roles,
        ),
        super::format_note(
            "these memberships were not copied, because owner may not grant them or they may reach more rows than in the source",
            &missing,
        ),
    ];
    Ok(notes.into_iter().flatten().collect())
}

/// Adds each role to the restrictive policies that apply to it only in the source, where it owns the
/// database or has a membership that was not copied. Returns a note on the changes.
pub async fn extend_restrictive_policies(
    source: &Source,
    target_url: &str,
) -> anyhow::Result<Option<String>> {
    let members = serde_json::to_string(&source.restricted_members)?;
    let policies = query_lines(target_url, EXTEND_POLICIES, &[("members", &members)]).await?;
    Ok(super::format_note(
        "these restrictive policies now name the roles that they limit through a membership in the source",
        &policies,
    ))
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
    Ok(super::format_note(
        "PUBLIC has these privileges, unlike in the source, because a tenant cannot revoke them",
        &gained,
    ))
}
