//! The text of a request's body from which its operation ID is derived. No I/O.
//!
//! Records and undo ledgers store those IDs, so this is a stored format (`docs/formats.md`): a body must have the
//! same text in every release. Append a new field only when it differs from its default.

use std::collections::BTreeMap;

pub trait RequestBody {
    fn encode_text(&self) -> String;

    /// Returns the text of release c1fd502, if that differs and that release accepted this body.
    fn encode_earlier_text(&self) -> Option<String> {
        None
    }
}

macro_rules! encode_scalars {
    ($($type:ty),*) => {$(
        impl RequestBody for $type {
            fn encode_text(&self) -> String {
                self.to_string()
            }
        }
    )*};
}

macro_rules! encode_variants {
    ($($name:ident { $($variant:ident),* })*) => {$(
        impl RequestBody for api::$name {
            fn encode_text(&self) -> String {
                match self {
                    $(Self::$variant => stringify!($variant).to_owned(),)*
                }
            }
        }
    )*};
}

/// The pattern is exhaustive, so a new or renamed field does not compile. `since_v3` marks those that c1fd502 lacks.
macro_rules! encode_structs {
    ($($name:ident { $($field:ident $(: $marker:ident)?),* })*) => {$(
        impl RequestBody for api::$name {
            fn encode_text(&self) -> String {
                let Self { $($field),* } = self;
                format_struct(stringify!($name), [$((stringify!($field), $field.encode_text())),*])
            }

            fn encode_earlier_text(&self) -> Option<String> {
                let fields = [$((stringify!($field), self.$field.encode_text(), !stringify!($($marker)?).is_empty())),*];
                format_earlier_struct(stringify!($name), fields.into())
            }
        }
    )*};
}

encode_scalars!(bool, u8, u32, u64);

encode_variants! {
    ReadVerification { Auto, Quorum }
    RowChangeKind { Delete, Update, Insert }
    TokenScope { Tenant, Branches }
    UndoMode { Preview, Apply, Sql }
    UnloggedTables { Logged, Ephemeral }
}

encode_structs! {
    CreateBranch { name, from, expires_at, lsn }
    CreateTenant { name, postgres_version }
    CreateToken { scope, from: since_v3, after: since_v3 }
    DeleteTenant { purge }
    MoveCompute { to }
    Promote { replace, skip_sequences }
    Protect { read_only }
    Reingest { since }
    ResetBranch { at, from }
    RestartCompute { kill }
    Restore { at, from, name, expires_at }
    SetExpiry { expires_at }
    SetRetention { retention, confirm }
    SplitShards { shard_count }
    TenantSettings {
        shared_buffers_bytes, disk_budget_bytes, memory_limit_bytes, cpu_limit_millicores, max_connections,
        log_bytes_per_second, page_reads_per_second, idle_timeout_seconds, early_lock_release,
        allowed_addresses: since_v3, unlogged_tables: since_v3, read_verification: since_v3,
        logical_replication: since_v3, replica_count: since_v3
    }
    Undelete { name }
    Undo {
        branch, database, commits, since, until, role: since_v3, application: since_v3, tables,
        exclude_tables: since_v3, columns: since_v3, ignore_columns: since_v3, condition: since_v3, only, cascade,
        set: since_v3, merge_columns, skip_conflicts, conflict_count_max, mode
    }
    UpgradeBranch { postgres_version }
}

impl RequestBody for () {
    fn encode_text(&self) -> String {
        "()".to_owned()
    }
}

impl RequestBody for String {
    /// The fixtures fail if a toolchain changes these escapes.
    fn encode_text(&self) -> String {
        format!("{self:?}")
    }
}

impl<T: RequestBody> RequestBody for Option<T> {
    fn encode_text(&self) -> String {
        let encode_value = |value: &T| format!("Some({})", value.encode_text());
        self.as_ref().map_or("None".to_owned(), encode_value)
    }
}

impl RequestBody for Vec<String> {
    fn encode_text(&self) -> String {
        format!("[{}]", join_texts(self.iter().map(String::encode_text)))
    }
}

impl RequestBody for BTreeMap<String, String> {
    fn encode_text(&self) -> String {
        let entries = (self.iter())
            .map(|(key, value)| format!("{}: {}", key.encode_text(), value.encode_text()));
        format!("{{{}}}", join_texts(entries))
    }
}

fn join_texts(texts: impl Iterator<Item = String>) -> String {
    Vec::from_iter(texts).join(", ")
}

fn format_struct<'a>(name: &str, fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    let fields = fields.into_iter();
    let fields = join_texts(fields.map(|(name, text)| format!("{name}: {text}")));
    format!("{name} {{ {fields} }}")
}

/// Each of `fields` has its name, its text, and whether c1fd502 lacks it.
fn format_earlier_struct(name: &str, fields: Vec<(&str, String, bool)>) -> Option<String> {
    let (added, earlier): (Vec<_>, Vec<_>) = fields.into_iter().partition(|field| field.2);
    let is_empty = |text: &str| ["None", "[]", "{}"].contains(&text);
    (!added.is_empty() && added.iter().all(|(_, text, _)| is_empty(text)))
        .then(|| format_struct(name, earlier.into_iter().map(|it| (it.0, it.1))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::de::DeserializeOwned;

    fn encode_json<T: RequestBody + DeserializeOwned>(json: &str) -> [Option<String>; 2] {
        let body: T = serde_json::from_str(json).unwrap();
        [Some(body.encode_text()), body.encode_earlier_text()]
    }

    /// The fixture has the `Debug` texts that the releases hashed. Never regenerate it.
    #[test]
    fn bodies_keep_the_texts_of_earlier_releases() {
        let texts = [
            encode_json::<api::CreateBranch>(r#"{"name": "a", "from": "b"}"#),
            encode_json::<api::CreateTenant>(r#"{"name": "a", "postgres_version": 15}"#),
            encode_json::<api::CreateToken>("{}"),
            encode_json::<api::CreateToken>(r#"{"scope": "branches", "from": "a"}"#),
            encode_json::<api::DeleteTenant>(r#"{"purge": true}"#),
            encode_json::<api::MoveCompute>("{}"),
            encode_json::<api::Promote>("{}"),
            encode_json::<api::Protect>("{}"),
            encode_json::<api::Reingest>("{}"),
            encode_json::<api::ResetBranch>("{}"),
            encode_json::<api::RestartCompute>("{}"),
            encode_json::<api::Restore>(r#"{"at": "now"}"#),
            encode_json::<api::SetExpiry>("{}"),
            encode_json::<api::SetRetention>(r#"{"retention": "1d"}"#),
            encode_json::<api::SplitShards>(r#"{"shard_count": 2}"#),
            encode_json::<api::TenantSettings>(r#"{"max_connections": 50}"#),
            encode_json::<api::TenantSettings>(
                r#"{"allowed_addresses": [], "unlogged_tables": "logged", "read_verification": "quorum"}"#,
            ),
            encode_json::<api::Undelete>("{}"),
            encode_json::<api::Undo>(r#"{"commits": ["0/1", "0/2"], "mode": "apply"}"#),
            encode_json::<api::Undo>(
                r#"{"where": "'é\"\\\n\u0001\u0301", "only": "delete", "set": {"a": "1", "b": "2"}}"#,
            ),
            encode_json::<api::UpgradeBranch>(r#"{"postgres_version": 18}"#),
        ];
        let expected = Vec::from_iter(include_str!("request_texts.txt").lines());
        assert_eq!(Vec::from_iter(texts.iter().flatten().flatten()), expected);
    }
}
