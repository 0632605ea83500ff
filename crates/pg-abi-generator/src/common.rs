//! Finds the types and constants that are equal in all major versions.

use quote::ToTokens;
use std::collections::{BTreeMap, BTreeSet};

/// PostgreSQL 18 defines its integer types through `stdint.h`, and 15 through C's basic types.
const INTEGER_TYPES: [(&str, &str); 8] = [
    ("ffi::c_schar", "i8"),
    ("ffi::c_uchar", "u8"),
    ("ffi::c_short", "i16"),
    ("ffi::c_ushort", "u16"),
    ("ffi::c_int", "i32"),
    ("ffi::c_uint", "u32"),
    ("ffi::c_long", "i64"),
    ("ffi::c_ulong", "u64"),
];

/// Maps the name of each type and constant in `bindings` to its definition.
fn list_definitions(bindings: &str) -> anyhow::Result<BTreeMap<String, String>> {
    let bindings = INTEGER_TYPES
        .iter()
        .fold(bindings.to_owned(), |text, (name, primitive)| {
            text.replace(name, primitive)
        });
    let items = syn::parse_file(&bindings)?.items;
    let definitions = items.iter().filter_map(|item| {
        let name = match item {
            syn::Item::Const(item) => &item.ident,
            syn::Item::Struct(item) => &item.ident,
            syn::Item::Type(item) => &item.ident,
            syn::Item::Union(item) => &item.ident,
            _ => return None,
        };
        Some((name.to_string(), item.to_token_stream().to_string()))
    });
    Ok(definitions.collect())
}

/// Returns the names whose definition is the same in all `bindings`, and refers only to such names.
pub fn list_common_names(bindings: &[String]) -> anyhow::Result<BTreeSet<String>> {
    let first = list_definitions(&bindings[0])?;
    let mut names: BTreeSet<_> = first.keys().cloned().collect();
    for other in &bindings[1..] {
        let other = list_definitions(other)?;
        names.retain(|name| other.get(name) == first.get(name));
    }
    loop {
        let previous = names.clone();
        let is_different = |name: &str| first.contains_key(name) && !previous.contains(name);
        names.retain(|name| !first[name].split(crate::is_separator).any(is_different));
        if names == previous {
            return Ok(names);
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_difference_propagates_to_every_item_that_refers_to_it() {
        let bindings = ["u32", "u64"].map(|integer| {
            format!(
                "pub struct Outer {{ inner: Inner }} pub struct Inner {{ id: Id }}
                 pub type Id = {integer}; pub const SIZE: u32 = 8; pub const ONLY_{integer}: u8 = 1;"
            )
        });
        let names = super::list_common_names(&bindings).unwrap();
        assert_eq!(Vec::from_iter(names), ["SIZE"]);
    }
}
