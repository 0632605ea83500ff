//! Tracks the archive entries that an import does not restore, and reports them.

use std::collections::{HashMap, HashSet};

use anyhow::ensure;

use super::archive::{Archive, Entry, EntryKind};
use super::source::Source;

const UNPROVEN_REASON: &str =
    "row security or privileges may limit it by an object's owner in the source";

enum Cause {
    Reason(String),
    /// The name of an omitted entry that this entry depends on.
    Dependency(String),
}

pub struct Omissions {
    causes: HashMap<u32, Cause>,
    /// The ID of an extension's entry, by the ID of each entry with its configuration data. The
    /// archive lacks these dependencies.
    extension_ids: HashMap<u32, u32>,
}

impl Omissions {
    /// Starts with the entries that are omitted without an attempt to restore them.
    pub fn new(archive: &Archive, source: &Source) -> Self {
        let entries = archive.entries.iter();
        let unproven_ids: HashSet<u32> = entries
            .clone()
            .filter(|entry| source.unproven_object_ids.contains(&entry.object_id))
            .map(|entry| entry.id)
            .collect();
        let reasons = entries.clone().filter_map(|entry| {
            let reason = match entry.kind {
                EntryKind::Unsupported(reason) => reason.to_owned(),
                EntryKind::ViewData if unproven_ids.contains(&entry.id) => {
                    format!(
                        "{UNPROVEN_REASON}; set the owners here, then run REFRESH MATERIALIZED VIEW"
                    )
                }
                EntryKind::Privileges
                    if entry
                        .dependency_ids
                        .iter()
                        .any(|id| unproven_ids.contains(id)) =>
                {
                    format!("{UNPROVEN_REASON}; set the owners here, then repeat the grants")
                }
                _ => return None,
            };
            Some((entry.id, reason))
        });
        let mut omissions = Self {
            causes: HashMap::new(),
            extension_ids: entries
                .filter_map(|entry| Some((entry.id, find_extension(archive, source, entry)?.id)))
                .collect(),
        };
        omissions.add_entries(archive, reasons);
        omissions
    }

    /// Omits the entries with the IDs in `reasons`, and all entries that depend on them.
    pub fn add_entries(
        &mut self,
        archive: &Archive,
        reasons: impl IntoIterator<Item = (u32, String)>,
    ) {
        self.causes.extend(
            reasons
                .into_iter()
                .map(|(id, reason)| (id, Cause::Reason(reason))),
        );
        let mut omitted_entries: HashMap<u32, &Entry> = HashMap::new();
        for entry in &archive.entries {
            let mut dependency_ids = entry
                .dependency_ids
                .iter()
                .chain(self.extension_ids.get(&entry.id));
            // A table that the server did not reject exists, even without its access method.
            let is_created_table = entry.is_table() && !self.contains_entry(entry.id);
            if !is_created_table
                && let Some(dependency) = dependency_ids.find_map(|id| omitted_entries.get(id))
            {
                self.causes
                    .insert(entry.id, Cause::Dependency(dependency.format_name()));
            }
            if self.contains_entry(entry.id) {
                omitted_entries.insert(entry.id, entry);
            }
        }
    }

    pub fn contains_entry(&self, id: u32) -> bool {
        self.causes.contains_key(&id)
    }

    /// Returns the entries of `kinds` that are not omitted.
    pub fn select_entries<'a>(&self, archive: &'a Archive, kinds: &[EntryKind]) -> Vec<&'a Entry> {
        let is_selected =
            |entry: &&Entry| kinds.contains(&entry.kind) && !self.contains_entry(entry.id);
        archive.entries.iter().filter(is_selected).collect()
    }

    /// Fails if an essential entry is omitted.
    pub fn check_essential_entries(&self, archive: &Archive) -> anyhow::Result<()> {
        let is_missing =
            |entry: &Entry| entry.kind == EntryKind::Essential && self.contains_entry(entry.id);
        ensure!(
            !archive.entries.iter().any(is_missing),
            "no rows were copied, because a tenant cannot have these objects:\n{}\n\
             Change them in the source, or pass --skip-unsupported to import everything else",
            self.format_list(archive)
        );
        Ok(())
    }

    /// Fails if a restrictive policy is omitted, because the other policies would expose its rows.
    pub fn check_restrictive_policies(
        &self,
        archive: &Archive,
        source: &Source,
    ) -> anyhow::Result<()> {
        for entry in &archive.entries {
            ensure!(
                !(self.contains_entry(entry.id)
                    && source.restrictive_policy_ids.contains(&entry.object_id)),
                "{} is restrictive and depends on an unsupported object, and --skip-unsupported cannot omit it; change it in the source",
                entry.format_name()
            );
        }
        Ok(())
    }

    /// Fails if a view was created but its query is omitted. `pg_dump` breaks a dependency cycle with
    /// a placeholder view, which returns one row of nulls until its rule `_RETURN` is restored.
    pub fn check_placeholder_views(&self, archive: &Archive) -> anyhow::Result<()> {
        let entries = archive.entries.iter();
        for rule in entries
            .clone()
            .filter(|entry| self.contains_entry(entry.id))
        {
            let rule_name = rule.format_name();
            if let Some(view) = rule_name
                .strip_prefix("RULE ")
                .and_then(|name| name.strip_suffix(" _RETURN"))
            {
                let is_placeholder = |entry: &Entry| {
                    rule.dependency_ids.contains(&entry.id)
                        && !self.contains_entry(entry.id)
                        && entry.format_name() == format!("VIEW {view}")
                };
                ensure!(
                    !entries.clone().any(is_placeholder),
                    "VIEW {view} depends on an unsupported object, and --skip-unsupported cannot omit it; drop it in the source"
                );
            }
        }
        Ok(())
    }

    pub fn format_note(&self, archive: &Archive) -> Option<String> {
        (!self.causes.is_empty()).then(|| {
            format!(
                "these objects were not copied:\n{}",
                self.format_list(archive)
            )
        })
    }

    /// Returns one line per entry, except for the comments and privileges of omitted objects.
    fn format_list(&self, archive: &Archive) -> String {
        let lines = archive.entries.iter().filter_map(|entry| {
            let reason = match (self.causes.get(&entry.id)?, entry.kind) {
                (Cause::Dependency(_), EntryKind::Comment | EntryKind::Privileges) => return None,
                (Cause::Dependency(name), _) => &format!("depends on {name}"),
                (Cause::Reason(reason), _) => reason,
            };
            Some(format!("  {}: {reason}", entry.format_name()))
        });
        lines.collect::<Vec<_>>().join("\n")
    }
}

/// Returns the extension whose configuration data is in `entry`.
fn find_extension<'a>(archive: &'a Archive, source: &Source, entry: &Entry) -> Option<&'a Entry> {
    let relation = ["TABLE DATA ", "SEQUENCE SET "]
        .iter()
        .find_map(|prefix| entry.text.strip_prefix(prefix))?;
    let object_id = *source.extension_relations.get(relation)?;
    let is_extension =
        |entry: &&Entry| entry.kind == EntryKind::Auxiliary && entry.object_id == object_id;
    archive.entries.iter().find(is_extension)
}
