//! Reads `regclass` and similar values as OIDs, so that they refer to the same object after a rename.

use crate::repair::catalog::Column;
use crate::sql::join_list;
use crate::{Result, Session};
use api::ErrorCode;
use serde::Deserialize;
use std::collections::HashMap;

const FIRST_USER_OID: u32 = 16384;

/// The types $1, and all types that their values contain.
const LIST_TYPES: &str = "
WITH RECURSIVE types AS NOT MATERIALIZED (
  SELECT oid, CASE WHEN typtype = 'd' THEN 'domain' WHEN typtype = 'c' THEN 'composite'
                   WHEN typtype IN ('r', 'm') THEN 'range' WHEN typinput = 'array_in'::regproc THEN 'array'
                   WHEN oid < 16384 AND typname ^@ 'reg' THEN 'reference' ELSE 'scalar' END AS kind,
    ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
      || ARRAY(SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))
      || array_remove(ARRAY[typbasetype, typelem], 0) AS part_oids,
    ARRAY(SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
      AS field_names
  FROM pg_type t
), reached AS (
  SELECT * FROM types WHERE oid = ANY ($1)
  UNION SELECT t.* FROM reached r, LATERAL (SELECT * FROM types WHERE oid = ANY (r.part_oids) OFFSET 0) t)
SELECT oid::int8, kind, part_oids::int8[], field_names FROM reached";

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum TypeKind {
    Scalar,
    Reference,
    Domain,
    Array,
    Composite,
    Range,
}

#[derive(Deserialize)]
struct Type {
    oid: u32,
    kind: TypeKind,
    /// The types of its fields, or else its base type, element type or subtype.
    part_oids: Vec<u32>,
    field_names: Vec<String>,
}

/// The types of a table's columns that may contain a reference, by OID.
pub(crate) struct ColumnTypes(HashMap<u32, Type>);

impl ColumnTypes {
    pub async fn load_types(session: &Session, columns: &[Column]) -> Result<Self> {
        let candidates = columns.iter().filter(|column| {
            column.type_oid >= FIRST_USER_OID || column.base_type.starts_with("reg")
        });
        let oids: Vec<u32> = candidates.map(|column| column.type_oid).collect();
        let mut types: Vec<Type> = Vec::new();
        if !oids.is_empty() {
            types = session.query_records(LIST_TYPES, &[&oids]).await?;
        }
        Ok(Self(types.into_iter().map(|it| (it.oid, it)).collect()))
    }

    /// Returns the expression that reads `column` of the row `t`. `new_oids` is an expression of
    /// type `jsonb` that maps some OIDs to their replacements.
    pub fn format_column(&self, column: &Column, new_oids: Option<&str>) -> Result<String> {
        let value = format!("t.{}", column.quoted_name);
        self.format_value(&value, column.type_oid, new_oids)
            .ok_or_else(|| {
                ErrorCode::Irreversible.with_message(format!(
                    "undo cannot restore column {}: its type {} contains a range of regclass or similar values",
                    column.quoted_name, column.type_name
                ))
            })
    }

    fn has_reference(&self, type_oid: u32) -> bool {
        self.0.get(&type_oid).is_some_and(|it| {
            matches!(it.kind, TypeKind::Reference)
                || it.part_oids.iter().any(|oid| self.has_reference(*oid))
        })
    }

    /// Returns `None` if a range contains a reference.
    fn format_value(&self, value: &str, type_oid: u32, new_oids: Option<&str>) -> Option<String> {
        if !self.has_reference(type_oid) {
            return Some(value.to_owned());
        }
        let definition = &self.0[&type_oid];
        let format_part = |value: &str, index: usize| {
            self.format_value(value, definition.part_oids[index], new_oids)
        };
        let text = match definition.kind {
            TypeKind::Scalar | TypeKind::Range => return None,
            TypeKind::Domain => return format_part(value, 0),
            TypeKind::Reference => match new_oids {
                Some(map) => format!("coalesce({map} ->> {value}::oid::text, {value}::oid::text)"),
                None => format!("{value}::oid::text"),
            },
            TypeKind::Composite => {
                let names = definition.field_names.iter().enumerate();
                let fields =
                    names.map(|(index, name)| format_part(&format!("({value}).{name}"), index));
                format!(
                    "ROW({})::text",
                    join_list(fields.collect::<Option<Vec<_>>>()?)
                )
            }
            // The format string is an array of placeholders with the same dimensions and bounds.
            TypeKind::Array => {
                let element = format_part(&format!("elements_{type_oid}.value"), 0)?;
                let [lengths, lower_bounds] = ["array_length", "array_lower"].map(|function| {
                    format!("ARRAY(SELECT {function}({value}, d) FROM generate_series(1, array_ndims({value})) d)")
                });
                format!(
                    r#"format(array_fill('%s'::text, {lengths}, {lower_bounds})::text, VARIADIC ARRAY(
  SELECT coalesce('"' || regexp_replace({element}, '["\\]', '\\\&', 'g') || '"', 'NULL')
  FROM (SELECT unnest({value})) elements_{type_oid} (value)))"#
                )
            }
        };
        Some(format!("CASE WHEN num_nulls({value}) = 0 THEN {text} END"))
    }
}
