//! Generated schemas. Every row has a `tag` that never changes. It identifies the row for the test,
//! and no constraint reveals that to the undo.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

pub const GENERATED_COLUMN: &str = "total";
/// Each commit of the mistake deletes one row of this table, so that the history lists its LSN.
pub const MARKER_TABLE: &str = "markers";

/// For each column of a key: its type, and an expression that derives a value from the integer `#`.
type KeyType = &'static [(&'static str, &'static str)];

const KEY_TYPES: &[KeyType] = &[
    &[("bigint", "#")],
    &[("bigint", "#")],
    &[("text", r"E'k''\\\t' || #")],
    &[("uuid", "md5((#)::text)::uuid")],
    &[("citext", "'Key' || #")],
    &[("date", "date '2020-01-01' + (#)::int")],
    &[("int", "# / 3"), ("text", "'part' || # % 3")],
];
const REFERENTIAL_ACTIONS: [&str; 6] = [
    "CASCADE",
    "CASCADE",
    "SET NULL",
    "SET DEFAULT",
    "RESTRICT",
    "NO ACTION",
];
const COMMON_DEFINITIONS: &str = "
    CREATE EXTENSION citext;
    CREATE SEQUENCE tags;
    CREATE SEQUENCE unused_keys START 1000;
    CREATE TABLE markers (tag bigint DEFAULT nextval('tags'));
    INSERT INTO markers SELECT FROM generate_series(1, 10);
    CREATE TABLE audit (tag bigint DEFAULT nextval('tags'), operation text);
    CREATE TABLE counters (
        tag bigint DEFAULT nextval('tags'), id0 bigint NOT NULL, write_count int DEFAULT 0);
    INSERT INTO counters (id0) SELECT generate_series(0, 39);
    CREATE FUNCTION record_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO public.audit (operation) VALUES (TG_OP);
        UPDATE public.counters SET write_count = write_count + 1
            WHERE id0 = coalesce(NEW.tag, OLD.tag) % 40;
        RETURN NULL;
    END $$;";

pub struct ForeignKey {
    pub columns: Vec<String>,
    pub parent_index: usize,
}

#[derive(Default)]
pub struct Table {
    pub name: String,
    pub columns: Vec<String>,
    pub key_type: KeyType,
    /// These columns have no constraint unless `has_key` is true.
    pub key_columns: Vec<String>,
    pub has_key: bool,
    pub has_identity: bool,
    pub is_partitioned: bool,
    /// `UNIQUE (code)`.
    pub has_unique_code: bool,
    /// `CHECK (low <= high)`.
    pub has_check: bool,
    pub foreign_keys: Vec<ForeignKey>,
    /// The definitions of all constraints.
    constraints: Vec<String>,
}

pub struct Schema {
    pub tables: Vec<Table>,
    /// Statements write this many leading tables directly.
    pub generated_table_count: usize,
    /// Creates everything but the constraints.
    pub definitions: String,
}

fn list_column_names(prefix: &str, key_type: KeyType) -> Vec<String> {
    (0..key_type.len())
        .map(|index| format!("{prefix}{index}"))
        .collect()
}

fn choose_deferrability(random: &mut StdRng) -> &'static str {
    ["", "", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"]
        .choose(random)
        .unwrap()
}

impl Schema {
    pub fn generate(random: &mut StdRng) -> Self {
        let generated_table_count = random.random_range(1..=4);
        let tables = (0..generated_table_count).map(|index| {
            let key_type = *KEY_TYPES.choose(random).unwrap();
            Table {
                name: format!("table{index}"),
                key_type,
                key_columns: list_column_names("id", key_type),
                has_key: random.random_bool(0.8),
                has_identity: key_type[0].0 == "bigint" && random.random_bool(0.5),
                has_check: random.random_bool(0.6),
                ..Table::default()
            }
        });
        let mut schema = Self {
            tables: tables.collect(),
            generated_table_count,
            definitions: COMMON_DEFINITIONS.to_owned(),
        };
        for index in 0..generated_table_count {
            schema.define_table(index, random);
        }
        for (name, columns) in [
            (MARKER_TABLE, "tag"),
            ("audit", "tag operation"),
            ("counters", "tag id0 write_count"),
        ] {
            let has_key = columns.contains("id0");
            schema.tables.push(Table {
                name: name.to_owned(),
                columns: columns.split(' ').map(str::to_owned).collect(),
                key_columns: vec!["id0".to_owned()],
                has_key,
                constraints: Vec::from_iter(has_key.then(|| "PRIMARY KEY (id0)".to_owned())),
                ..Table::default()
            });
        }
        schema
    }

    fn define_table(&mut self, index: usize, random: &mut StdRng) {
        let mut columns = Vec::from(
            [
                ("tag", "bigint DEFAULT nextval('tags')"),
                ("code", "int"),
                ("low", "int"),
                ("high", "int"),
                (
                    GENERATED_COLUMN,
                    "int GENERATED ALWAYS AS (low + high) STORED",
                ),
                ("body", "text"),
                ("document", "json"),
                ("samples", "float8[]"),
            ]
            .map(|(name, definition)| (name.to_owned(), definition.to_owned())),
        );
        for reference_index in 0..random.random_range(0..=2) {
            let parent_index = random.random_range(0..self.generated_table_count);
            let parent = &self.tables[parent_index];
            if !parent.has_key {
                continue;
            }
            let names = list_column_names(&format!("parent{reference_index}_id"), parent.key_type);
            let types = parent.key_type.iter().map(|(name, _)| name.to_string());
            columns.extend(names.iter().cloned().zip(types));
            let constraint = format!(
                "FOREIGN KEY ({}) REFERENCES {} ({}) ON DELETE {} ON UPDATE {} {}",
                names.join(", "),
                parent.name,
                parent.key_columns.join(", "),
                REFERENTIAL_ACTIONS.choose(random).unwrap(),
                REFERENTIAL_ACTIONS.choose(random).unwrap(),
                choose_deferrability(random),
            );
            let table = &mut self.tables[index];
            table.constraints.push(constraint);
            table.foreign_keys.push(ForeignKey {
                columns: names,
                parent_index,
            });
        }

        let table = &mut self.tables[index];
        let (name, key) = (&table.name, table.key_columns.join(", "));
        let types = table
            .key_type
            .iter()
            .map(|(name, _)| format!("{name} NOT NULL"));
        columns.extend(table.key_columns.iter().cloned().zip(types));
        table.is_partitioned = random.random_bool(0.3);
        table.has_unique_code = !table.is_partitioned && random.random_bool(0.7);
        if table.has_key {
            let kind = ["PRIMARY KEY", "PRIMARY KEY", "UNIQUE"]
                .choose(random)
                .unwrap();
            table.constraints.push(format!("{kind} ({key})"));
        }
        if table.has_unique_code {
            table
                .constraints
                .push(format!("UNIQUE (code) {}", choose_deferrability(random)));
        }
        if table.has_check {
            table.constraints.push("CHECK (low <= high)".to_owned());
        }
        let definitions = columns
            .iter()
            .map(|(name, definition)| format!("{name} {definition}"));
        let mut sql = format!(
            "\nCREATE TABLE {name} ({})",
            Vec::from_iter(definitions).join(", ")
        );
        if table.is_partitioned {
            // The attribute numbers of the second partition differ from those of its parent.
            sql += &format!(
                " PARTITION BY HASH ({key});
                CREATE TABLE {name}_0 PARTITION OF {name} FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE {name}_1 (dropped int, LIKE {name} INCLUDING GENERATED);
                ALTER TABLE {name}_1 DROP dropped;
                ALTER TABLE {name} ATTACH PARTITION {name}_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1)"
            );
        }
        if table.has_identity {
            sql += &format!(
                "; ALTER TABLE {name} ALTER id0 ADD GENERATED ALWAYS AS IDENTITY (START 100000)"
            );
        }
        if random.random_bool(0.3) {
            sql += &format!(
                "; CREATE TRIGGER record_write AFTER INSERT OR UPDATE OR DELETE ON {name}
                    FOR EACH ROW EXECUTE FUNCTION record_write();
                ALTER TABLE {name} ENABLE {} TRIGGER record_write",
                ["", "", "ALWAYS"].choose(random).unwrap()
            );
        }
        table.columns = columns.into_iter().map(|(name, _)| name).collect();
        self.definitions += &(sql + ";");
    }

    /// Returns each constraint's table, name and definition, with the foreign keys last.
    fn list_constraints(&self) -> Vec<(&str, String, &str)> {
        let mut constraints = Vec::new();
        for table in &self.tables {
            for (index, definition) in table.constraints.iter().enumerate() {
                let name = format!("{}_constraint{index}", table.name);
                constraints.push((table.name.as_str(), name, definition.as_str()));
            }
        }
        constraints.sort_by_key(|(_, _, definition)| definition.starts_with("FOREIGN"));
        constraints
    }

    pub fn format_add_constraints(&self) -> String {
        let constraints = self.list_constraints().into_iter();
        constraints
            .map(|(table, name, definition)| {
                format!("\nALTER TABLE {table} ADD CONSTRAINT {name} {definition};")
            })
            .collect()
    }

    pub fn format_drop_constraints(&self) -> String {
        let constraints = self.list_constraints().into_iter().rev();
        constraints
            .map(|(table, name, _)| format!("ALTER TABLE {table} DROP CONSTRAINT {name};"))
            .collect()
    }
}
