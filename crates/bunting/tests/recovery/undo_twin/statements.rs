//! Generated statements. Values come from small ranges, so that commits often collide.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use super::schema::{ForeignKey, Schema, Table};

const KEY_COUNT: u32 = 30;
const CODE_COUNT: u32 = 40;

/// Pairs of a column and an expression.
type Assignments = Vec<(String, String)>;

pub struct StatementGenerator<'a> {
    pub schema: &'a Schema,
    pub random: StdRng,
}

impl<'a> StatementGenerator<'a> {
    pub fn choose_table(&mut self) -> &'a Table {
        let tables = &self.schema.tables[..self.schema.generated_table_count];
        tables.choose(&mut self.random).unwrap()
    }

    fn generate_filter(&mut self) -> String {
        let modulus = *[1, 2, 3, 5, 7, 11, 13, 17]
            .choose(&mut self.random)
            .unwrap();
        format!("tag % {modulus} = {}", self.random.random_range(0..modulus))
    }

    fn generate_key(&mut self, table: &Table) -> Assignments {
        let number = if self.random.random_bool(0.8) {
            self.random.random_range(0..KEY_COUNT).to_string()
        } else {
            "nextval('unused_keys')".to_owned()
        };
        let number = if table.has_identity {
            "DEFAULT"
        } else {
            &number
        };
        let values = table
            .key_type
            .iter()
            .map(|(_, template)| template.replace('#', number));
        table.key_columns.iter().cloned().zip(values).collect()
    }

    fn generate_reference(&mut self, foreign_key: &ForeignKey) -> Assignments {
        let parent = &self.schema.tables[foreign_key.parent_index];
        let order = if self.random.random_bool(0.3) {
            "tag DESC".to_owned()
        } else {
            format!("hashint8(tag + {})", self.random.random::<u16>())
        };
        let limit = u8::from(self.random.random_bool(0.7));
        let values = parent.key_columns.iter().map(|column| {
            format!(
                "(SELECT {column} FROM {} ORDER BY {order} LIMIT {limit})",
                parent.name
            )
        });
        foreign_key.columns.iter().cloned().zip(values).collect()
    }

    fn generate_values(&mut self) -> Assignments {
        let random = &mut self.random;
        let number = random.random::<u16>();
        let bodies = [
            "NULL".to_owned(),
            "''".to_owned(),
            format!(r#"E'\\N\t"ü''$$\r\n\\.\n{number}'"#),
            // The first is stored compressed, and the second out of line.
            format!("repeat('text {number}', 600)"),
            format!("(SELECT string_agg(md5(n || '{number}'), '') FROM generate_series(1, 150) n)"),
        ];
        let values = [
            (
                "code",
                format!("nullif({}, 0)", random.random_range(0..CODE_COUNT)),
            ),
            ("low", random.random_range(0..6).to_string()),
            ("high", random.random_range(3..9).to_string()),
            ("body", bodies.choose(random).unwrap().clone()),
            ("document", format!(r#"'{{"b": {number},  "a": null}}'"#)),
            (
                "samples",
                format!("ARRAY[{number} / 7::float8, 'NaN', '-0', NULL]"),
            ),
        ];
        values
            .map(|(column, value)| (column.to_owned(), value))
            .into()
    }

    pub fn generate_insert(&mut self, table: &Table) -> String {
        let mut assignments = [self.generate_key(table), self.generate_values()].concat();
        for foreign_key in &table.foreign_keys {
            assignments.extend(self.generate_reference(foreign_key));
        }
        let (columns, values): (Vec<_>, Vec<_>) = assignments.into_iter().unzip();
        let (columns, values) = (columns.join(", "), values.join(", "));
        format!("INSERT INTO {} ({columns}) VALUES ({values})", table.name)
    }

    fn generate_update(&mut self, table: &Table, assignments: &[(String, String)]) -> String {
        let assignments = assignments
            .iter()
            .map(|(column, value)| format!("{column} = {value}"));
        let assignments = Vec::from_iter(assignments).join(", ");
        format!(
            "UPDATE {} SET {assignments} WHERE {}",
            table.name,
            self.generate_filter()
        )
    }

    /// Returns a statement that can cause conflicts and resolves none, so the result of an undo
    /// does not depend on the step at which the undo waits for it.
    pub fn generate_concurrent_statement(&mut self) -> String {
        let table = self.choose_table();
        if self.random.random_bool(0.7) {
            return self.generate_insert(table);
        }
        self.generate_update(table, &[("body".to_owned(), "'concurrent'".to_owned())])
    }

    pub fn generate_statement(&mut self) -> String {
        let table = self.choose_table();
        let (name, filter) = (&table.name, self.generate_filter());
        match self.random.random_range(0..20) {
            0..4 => format!("DELETE FROM {name} WHERE {filter}"),
            4..9 => self.generate_insert(table),
            9 if table.has_key => format!(
                "{} ON CONFLICT ({}) DO UPDATE SET body = excluded.body",
                self.generate_insert(table),
                table.key_columns.join(", ")
            ),
            10 | 11 => {
                let assignments = self.generate_key(table);
                self.generate_update(table, &assignments)
            }
            12 | 13 if !table.foreign_keys.is_empty() => {
                let foreign_key = table.foreign_keys.choose(&mut self.random).unwrap();
                let assignments = self.generate_reference(foreign_key);
                self.generate_update(table, &assignments)
            }
            // Rows exchange their unique values.
            14 => format!(
                "UPDATE {name} SET code = -code WHERE {filter}; \
                 UPDATE {name} SET code = -coalesce(\
                 (SELECT max(code) FROM {name} other WHERE other.code < {name}.code), \
                 (SELECT max(code) FROM {name} WHERE code < 0)) WHERE code < 0"
            ),
            15 if table.key_type[0].0 == "citext" => {
                format!("UPDATE {name} SET id0 = upper(id0) WHERE {filter}")
            }
            15 => format!("SELECT FROM {name} WHERE {filter} FOR UPDATE"),
            _ => {
                let values = self.generate_values();
                let count = self.random.random_range(1..=2);
                let assignments = values.choose_multiple(&mut self.random, count).cloned();
                self.generate_update(table, &Vec::from_iter(assignments))
            }
        }
    }
}
