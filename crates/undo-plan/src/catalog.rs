//! What the system catalogs say about a table and its constraints. Names and expressions are SQL
//! text as the server quoted it, except where noted.

use crate::sql::format_literal;
use serde::Deserialize;
use std::collections::BTreeSet;
use types::RelationId;
use types::names::TRUSTED_STATEMENT_PREFIX;
use types::sequences::SequenceExtrema;

#[derive(Clone, Deserialize)]
pub struct Sequence {
    pub oid: u32,
    pub name: String,
    pub file: RelationId,
    pub is_ascending: bool,
    /// `None` if it has issued no value, or the session may not read it.
    pub last_value: Option<i64>,
}

#[derive(Clone, Deserialize)]
pub struct Column {
    pub number: i16,
    /// Not quoted.
    pub name: String,
    pub quoted_name: String,
    pub type_oid: u32,
    pub type_modifier: i32,
    /// The transaction that last changed its definition.
    pub version: String,
    pub type_name: String,
    /// The enum labels and composite fields that decide the text of a stored value.
    pub type_parts: BTreeSet<String>,
    /// The type below all domains.
    pub base_type: String,
    pub collation_clause: String,
    pub is_required: bool,
    /// With its alignment. A longer value of variable length can be moved to the TOAST table.
    pub inline_byte_count_max: usize,
    pub is_always_identity: bool,
    pub is_in_primary_key: bool,
    pub generation_expression: Option<String>,
    /// The value for a row that is older than the column.
    pub initial_value: String,
    /// `initial_value` is the constant that the rows got when it was added, and not its default.
    pub has_missing_value: bool,
    /// The expression that `DEFAULT` stands for.
    pub default_value: String,
    /// Conditions on `VALUE`.
    pub domain_checks: Vec<String>,
    /// The sequence of its default or identity.
    pub sequence: Option<Sequence>,
    /// Its default is more than a call of `nextval`.
    pub has_computed_default: bool,
    /// The OID of its generation expression, if that calls a function which is not built in.
    pub generation_oid: Option<u32>,
}

impl Column {
    /// Whether `later` is this column with the same type, in which a label has passed from one enum value to another.
    pub fn has_moved_label(&self, later: &Self) -> bool {
        let [old_labels, new_labels] = [(self, later), (later, self)].map(|(column, other)| {
            let parts = column.type_parts.difference(&other.type_parts);
            BTreeSet::from_iter(parts.filter_map(|part| Some(part.split_once(':')?.1)))
        });
        (self.number, self.type_oid) == (later.number, later.type_oid)
            && !old_labels.is_disjoint(&new_labels)
    }

    pub fn is_integer(&self) -> bool {
        matches!(&*self.base_type, "smallint" | "integer" | "bigint")
    }

    pub fn is_numeric(&self) -> bool {
        let name = &*self.base_type;
        name == "numeric" || name.starts_with("numeric(") && name.ends_with(')')
    }

    /// Whether its default gives it the values of its `sequence` unchanged.
    pub fn has_sequence_values(&self) -> bool {
        self.is_number() && !self.has_computed_default
    }

    pub fn is_number(&self) -> bool {
        self.is_integer()
            || self.is_numeric()
            || matches!(&*self.base_type, "real" | "double precision")
    }
}

#[derive(Deserialize)]
pub struct Check {
    pub description: String,
    pub expression: String,
    /// Its name without quotes, if it is `NOT VALID`.
    pub invalid_name: Option<String>,
}

/// A trigger or a rule that `session_replication_role = replica` does not disable.
#[derive(Deserialize)]
pub struct ReplicaTrigger {
    pub object: String,
    pub mode: String,
}

#[derive(Deserialize)]
pub struct Table {
    pub oid: u32,
    pub filenode: u32,
    /// That column may have been dropped.
    pub last_column_number: i16,
    pub name: String,
    /// The root of its partition tree, or the table itself.
    pub root_name: String,
    pub owner: String,
    pub is_partition: bool,
    pub checks: Vec<Check>,
    pub replica_triggers: Vec<ReplicaTrigger>,
}

#[derive(Deserialize)]
pub struct Operator {
    name: String,
    casts: [String; 2],
}

impl Operator {
    pub fn format_call(&self, left: &str, right: &str, collation_clause: &str) -> String {
        let (name, [left_cast, right_cast]) = (&self.name, &self.casts);
        format!("({left}{left_cast} {name} {right}{right_cast}{collation_clause})")
    }

    /// Calls the operator with this name for the operands' own types, which a column may have had earlier.
    pub fn format_uncast_call(&self, left: &str, right: &str) -> String {
        format!("({left} {} {right})", self.name)
    }
}

#[derive(Deserialize)]
pub struct IndexPart {
    /// 0 for an expression.
    pub column_number: i16,
    pub expression: String,
    collation_clause: String,
    operator: Operator,
}

impl IndexPart {
    pub fn format_match(&self, left: &str, right: &str) -> String {
        self.operator
            .format_call(left, right, &self.collation_clause)
    }
}

/// A unique index or an exclusion constraint.
#[derive(Deserialize)]
pub struct Index {
    pub name: String,
    pub is_immediate: bool,
    pub is_exclusion: bool,
    pub is_valid: bool,
    pub are_nulls_equal: bool,
    pub predicate: Option<String>,
    /// Its definition from `USING` on.
    pub using_clause: String,
    pub parts: Vec<IndexPart>,
}

impl Index {
    /// Whether PostgreSQL rejects every violating write, although no trigger fires.
    pub fn is_enforced(&self) -> bool {
        self.is_valid && self.is_immediate
    }

    /// Whether it finds every row by equality.
    pub fn is_total(&self) -> bool {
        self.is_valid && !self.is_exclusion && self.predicate.is_none()
    }
}

#[derive(Deserialize)]
pub struct ForeignKeySide {
    pub name: String,
    /// What follows `FROM`.
    pub source: String,
    /// The table and its partitions.
    pub table_oids: Vec<u32>,
    pub columns: Vec<String>,
    pub column_numbers: Vec<i16>,
}

#[derive(Deserialize)]
pub struct ForeignKeyPart {
    /// Compares a parent's value with a child's.
    pub child_operator: Operator,
    /// Compares the values of two parents.
    pub parent_operator: Operator,
    pub collation_clause: String,
}

#[derive(Deserialize)]
pub struct ForeignKey {
    pub name: String,
    pub is_match_full: bool,
    /// The last part is a range, and its operators test for an overlap.
    pub has_period: bool,
    pub child: ForeignKeySide,
    pub parent: ForeignKeySide,
    pub parts: Vec<ForeignKeyPart>,
}

impl ForeignKey {
    pub fn covers_same_tables(&self, other: &Self) -> bool {
        self.name == other.name
            && self.child.table_oids == other.child.table_oids
            && self.parent.table_oids == other.parent.table_oids
    }
}

/// A `NOT VALID` check. `expression_tree` omits the column names, and the binary casts that parsing its text can move.
#[derive(Deserialize, PartialEq)]
pub struct InvalidCheck {
    pub name: String,
    expression_tree: String,
}

impl Sequence {
    /// Orders the states of a sequence by how far it has advanced.
    pub fn get_progress(&self) -> Option<i64> {
        self.last_value
            .map(|value| if self.is_ascending { value } else { !value })
    }

    /// Returns the furthest value from which the sequence went back.
    fn get_bound(&self, extrema: SequenceExtrema) -> Option<i64> {
        if self.is_ascending {
            extrema.maximum
        } else {
            extrema.minimum
        }
    }

    /// Returns this state, or a further one from which `extrema` show `logged` going back.
    pub fn select_furthest(&self, logged: &Self, extrema: SequenceExtrema) -> Self {
        let logged = Self {
            last_value: logged.get_bound(extrema),
            ..logged.clone()
        };
        std::cmp::max_by_key(self.clone(), logged, Self::get_progress)
    }

    /// Returns the statement that advances the sequence `name` to this state, if it was set back since.
    /// A snapshot has the logged value, which is `log_cnt` steps ahead.
    pub fn format_restoration(&self, name: &str) -> Option<String> {
        let (value, literal) = (self.last_value?, format_literal(name));
        let (file_number, sign) = (
            self.file.file_number,
            if self.is_ascending { 1 } else { -1 },
        );
        Some(format!(
            "{TRUSTED_STATEMENT_PREFIX}SELECT setval({literal}, {value}) FROM {name}, pg_sequence
WHERE seqrelid = {literal}::regclass AND NOT seqcycle AND sign(seqincrement) = {sign} AND {value} BETWEEN seqmin AND seqmax
  AND {sign} * ({value} - last_value::numeric) >= is_called::int
    + CASE WHEN pg_relation_filenode(seqrelid) = {file_number} THEN log_cnt * abs(seqincrement::numeric) ELSE 0 END"
        ))
    }
}
