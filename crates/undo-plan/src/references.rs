//! Reads `regclass` and similar values as OIDs, so that they refer to the same object after a rename,
//! and marks the values that their text does not represent exactly.

use crate::Result;
use crate::catalog::Column;
use crate::sql::{format_is_identical, join_list, join_with};
use outcomes::ErrorCode;
use serde::Deserialize;
use std::collections::HashMap;

pub const FIRST_USER_OID: u32 = 16384;
/// Starts the text that is read in place of a value which would be restored as another value.
pub const LOSSY_VALUE_PREFIX: &str = "bunting-lossy-value-5f0c1d7e:";

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum TypeKind {
    Scalar,
    Enum,
    Reference,
    Domain,
    Array,
    Composite,
    Range,
}

#[derive(Deserialize)]
pub struct Type {
    pub oid: u32,
    name: String,
    has_binary_form: bool,
    kind: TypeKind,
    /// The types of its fields, or else its base type, element type or subtype.
    part_oids: Vec<u32>,
    field_names: Vec<String>,
}

impl Type {
    fn may_have_lossy_text(&self) -> bool {
        matches!(self.kind, TypeKind::Scalar)
            && (self.oid >= FIRST_USER_OID || matches!(&*self.name, "xml" | "tsquery"))
    }
}

/// Takes a type name such as `regclass`, and returns a `jsonb` expression that maps its OIDs to their replacements.
type MapLookup<'a> = &'a dyn Fn(&str) -> Option<String>;

/// The types of a table's columns that may contain a reference or have a lossy text, by OID.
pub struct ColumnTypes(pub HashMap<u32, Type>);

impl ColumnTypes {
    /// Returns the expression that reads `column` of the row `t`.
    pub fn format_column(&self, column: &Column) -> Result<String> {
        self.format_mapped_column(column, &|_| None)
    }

    /// As `format_column`, with a map of OIDs for each type.
    pub fn format_mapped_column(&self, column: &Column, get_map: MapLookup) -> Result<String> {
        let value = format!("t.{}", column.quoted_name);
        self.format_value(&value, column.type_oid, get_map)
            .ok_or_else(|| {
                ErrorCode::Irreversible.with_message(format!(
                    "undo cannot restore column {}: its type {} contains a range of regclass or similar values",
                    column.quoted_name, column.type_name
                ))
            })
    }

    /// As `format_column`. A value that changes on its way through text is read as `LOSSY_VALUE_PREFIX`
    /// and a digest, so that it only matters if the undo must write or compare it.
    pub fn format_checked_column(
        &self,
        column: &Column,
        converts_encoding: bool,
    ) -> Result<String> {
        let (mut value, oid) = (self.format_column(column)?, column.type_oid);
        let (mut checks, mut digest) = (Vec::new(), None);
        if column.base_type == "xml" {
            // Unlike the output function, the cast keeps the XML declaration.
            value += "::text";
        } else if self.has_part(oid, &Type::may_have_lossy_text) {
            let original = format!("t.{}::{}", column.quoted_name, column.base_type);
            let restored = format!("concat({value})::{}", column.base_type);
            let mut check = format_is_identical(&original, &restored);
            digest = Some("gen_random_uuid()".to_owned());
            if let [Some(original), Some(restored)] =
                [original, restored].map(|it| self.format_binary_form(&it, column))
            {
                check = format!("({check} OR {original} = {restored})");
                digest = Some(format!("md5({original})"));
            }
            checks.push(check);
        }
        let text = format!("concat({value}) COLLATE \"C\"");
        if converts_encoding && !column.is_number() {
            checks.push(format!(
                "convert_from(convert_to({text}, 'UTF8'), 'UTF8') = {text}"
            ));
        }
        if checks.is_empty() {
            return Ok(value);
        }
        Ok(format!(
            "CASE WHEN num_nulls({value}) = 1 THEN NULL WHEN {} THEN {text} ELSE '{LOSSY_VALUE_PREFIX}' || {} END",
            join_with(" AND ", checks),
            digest.unwrap_or(format!("md5({text})"))
        ))
    }

    /// Returns an expression with all the information in `value`, without the padding of its stored bytes.
    fn format_binary_form(&self, value: &str, column: &Column) -> Option<String> {
        if let Some((schema, "box2d" | "box3d")) = column.base_type.rsplit_once('.') {
            return Some(format!("record_send(ROW({value}::{schema}.geometry))"));
        }
        let is_incomplete = |part: &Type| !part.has_binary_form || part.name == "xml";
        (!self.has_part(column.type_oid, &is_incomplete))
            .then(|| format!("record_send(ROW({value}))"))
    }

    /// Whether the type, or one that its values contain, satisfies `is_match`.
    fn has_part(&self, type_oid: u32, is_match: &impl Fn(&Type) -> bool) -> bool {
        self.0.get(&type_oid).is_some_and(|it| {
            is_match(it) || it.part_oids.iter().any(|oid| self.has_part(*oid, is_match))
        })
    }

    fn has_reference(&self, type_oid: u32) -> bool {
        self.has_part(type_oid, &|it| matches!(it.kind, TypeKind::Reference))
    }

    /// Returns `None` if a range contains a reference.
    fn format_value(&self, value: &str, type_oid: u32, get_map: MapLookup) -> Option<String> {
        if !self.has_reference(type_oid) {
            return Some(value.to_owned());
        }
        let definition = &self.0[&type_oid];
        let format_part = |value: &str, index: usize| {
            self.format_value(value, definition.part_oids[index], get_map)
        };
        let text = match definition.kind {
            TypeKind::Scalar | TypeKind::Enum | TypeKind::Range => return None,
            TypeKind::Domain => return format_part(value, 0),
            TypeKind::Reference => match get_map(&definition.name) {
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
