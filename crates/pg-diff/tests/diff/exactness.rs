//! Differences and scripts for uncommon schemas.

use crate::Databases;
use outcomes::DiffEntry;

#[tokio::test]
async fn lists_a_difference_for_each_kind_of_definition() {
    let databases = Databases::create(
        "CREATE TABLE t (id serial PRIMARY KEY, kind int, note text); CREATE INDEX by_kind ON t ((kind + 1));
         CREATE STATISTICS s ON id, kind FROM t; CREATE PUBLICATION feed FOR TABLE t; CREATE COLLATION plain FROM \"C\";
         CREATE TEXT SEARCH CONFIGURATION search (COPY = english); CREATE TEXT SEARCH DICTIONARY words (TEMPLATE = simple);
         CREATE VIEW v AS TABLE t; CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int);
         CREATE TYPE size AS ENUM ('s'); CREATE DOMAIN positive AS int CONSTRAINT above CHECK (VALUE > 0);
         CREATE OPERATOR === (function = int4eq, leftarg = int, rightarg = int); CREATE EXTENSION citext; CREATE SCHEMA other;
         CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parts DEFAULT",
        "",
    );
    let list_names = async |tables: &[&str]| {
        let entries = databases.compare_tables(tables, false).await.unwrap();
        Vec::from_iter(entries.into_iter().filter_map(|entry| match entry {
            DiffEntry::Schema(it) => Some(format!("{} {}", it.object_type, it.name)),
            _ => None,
        }))
    };
    let cases = "\
        ALTER STATISTICS s SET STATISTICS 5 -> statistics object public.s
        DROP STATISTICS s -> statistics object public.s
        ALTER PUBLICATION feed SET TABLE t WHERE (id > 0) -> publication relation public.t in publication feed
        ALTER PUBLICATION feed SET (publish = 'insert') -> publication feed
        DROP COLLATION plain -> collation public.plain
        ALTER TEXT SEARCH CONFIGURATION search DROP MAPPING FOR url -> text search configuration public.search
        ALTER TEXT SEARCH DICTIONARY words (stopwords = english) -> text search dictionary public.words
        ALTER VIEW v ALTER kind SET DEFAULT 1 -> column public.v.kind
        CREATE OR REPLACE AGGREGATE total(int) (sfunc = int4mul, stype = int) -> function public.total(integer)
        CREATE CAST (size AS int) WITH INOUT -> cast (public.size AS integer)
        CREATE CONVERSION latin FOR 'LATIN1' TO 'UTF8' FROM iso8859_1_to_utf8 -> conversion public.latin
        ALTER OPERATOR === (int, int) SET (restrict = eqsel) -> operator public.===(integer,integer)
        REVOKE USAGE ON TYPE size FROM PUBLIC -> privileges type public.size
        ALTER DOMAIN positive RENAME CONSTRAINT above TO over_zero -> type public.positive
        ALTER SEQUENCE t_id_seq CACHE 5 -> sequence public.t_id_seq
        ALTER SEQUENCE t_id_seq OWNED BY NONE -> sequence public.t_id_seq
        ALTER TABLE t REPLICA IDENTITY FULL -> table public.t
        ALTER TABLE t CLUSTER ON t_pkey -> table public.t
        ALTER TABLE t SET (toast.autovacuum_enabled = off) -> table public.t
        ALTER TABLE t ALTER note SET STORAGE EXTERNAL -> column public.t.note
        ALTER TABLE t ALTER note SET COMPRESSION pglz -> column public.t.note
        ALTER TABLE t ALTER note SET STATISTICS 5 -> column public.t.note
        ALTER TABLE t ALTER note SET (n_distinct = 5) -> column public.t.note
        ALTER INDEX by_kind ALTER 1 SET STATISTICS 5 -> index public.by_kind";
    for (statement, expected) in cases.lines().map(|line| line.split_once(" -> ").unwrap()) {
        databases.run_sql("new", statement);
        assert_eq!(list_names(&[]).await, [expected], "{statement}");
        databases.run_sql("old", statement);
    }
    databases.run_sql("new", "CREATE INDEX own ON part (id)");
    assert_eq!(list_names(&["parts"]).await, ["index public.own"]);
}

#[tokio::test]
async fn sorts_keys_and_names_of_another_encoding() {
    let databases = Databases::create_with_encoding(
        "WIN1252",
        r#"CREATE TABLE t (name text PRIMARY KEY, U&"\0160" int, U&"\00C9" int); INSERT INTO t VALUES (U&'\0160'), (U&'\00C9')"#,
        "DELETE FROM t",
    );
    assert_eq!(
        databases.compare_tables(&["t"], false).await.unwrap().len(),
        3
    );
    databases.run_sql("new", &databases.build_script(&["t"]).await);
    databases.assert_same_results(&["SELECT convert_to(name, 'UTF8') FROM t"]);
}

#[tokio::test]
async fn recreates_columns_beside_renamed_objects() {
    let databases = Databases::create(
        "CREATE TYPE size AS ENUM ('s');
         CREATE TABLE users (id int PRIMARY KEY, name text, size size NOT NULL, CONSTRAINT pair UNIQUE (name, size));
         INSERT INTO users VALUES (1, 'a', 's'), (2, 'b', 's');
         CREATE TABLE tiles (id int PRIMARY KEY, side int, area int GENERATED ALWAYS AS (side * side) STORED);
         INSERT INTO tiles VALUES (1, 3); CREATE TABLE contacts (id int PRIMARY KEY, email text, new_email text)",
        "ALTER TABLE users DROP size; ALTER TABLE users RENAME name TO login; ALTER TABLE users ADD name text;
         ALTER TABLE users RENAME TO accounts; ALTER TYPE size RENAME TO fit;
         ALTER TABLE tiles DROP side CASCADE; ALTER TABLE contacts DROP email; ALTER TABLE contacts RENAME new_email TO email",
    );
    databases.run_sql("new", &databases.build_script(&["users", "tiles"]).await);
    let queries =
        "SELECT id, login, name, size, pg_typeof(size) FROM accounts ORDER BY id; TABLE tiles;
        SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'pair'";
    assert_eq!(
        databases.run_sql("new", queries),
        "1|a||s|fit\n2|b||s|fit\n1|3|9\nUNIQUE (login, size)"
    );
    let error = databases
        .compare_tables(&["contacts"], true)
        .await
        .unwrap_err();
    assert!(
        error.message.contains("column public.contacts.email"),
        "{error:?}"
    );
}

#[tokio::test]
async fn recreates_columns_of_an_unlogged_table() {
    let databases = Databases::create(
        "CREATE UNLOGGED TABLE t (id int PRIMARY KEY, side int, area int GENERATED ALWAYS AS (side * side) STORED);
         INSERT INTO t VALUES (1, 3)",
        "ALTER TABLE t DROP side CASCADE",
    );
    databases.run_sql("new", &databases.build_script(&["t"]).await);
    assert_eq!(databases.run_sql("new", "TABLE t"), "1|3|9");
}

#[tokio::test]
async fn accepts_repeated_keys_in_an_added_child() {
    let databases = Databases::create(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)",
        "DELETE FROM t; CREATE TABLE versions () INHERITS (t); INSERT INTO versions VALUES (5), (5)",
    );
    databases.run_sql("new", &databases.build_script(&["t"]).await);
    assert_eq!(databases.run_sql("new", "TABLE t ORDER BY id"), "1\n5\n5");
    let mut entries = databases.compare_tables(&["t"], false).await.unwrap();
    entries.retain(|entry| matches!(entry, DiffEntry::Row(_)));
    assert_eq!(entries.len(), 2);
}

#[tokio::test]
async fn refuses_to_write_a_value_that_its_text_does_not_represent() {
    let query = "'a & (b & c)'::tsquery";
    for (encoding, type_name, value) in [
        ("UTF8", "tsquery", query),
        ("EUC_JP", "text", r"convert_from('\x8ff3fd', 'EUC_JP')"),
    ] {
        let setup = format!(
            "CREATE TABLE t (id int PRIMARY KEY, note text, value {type_name});
             INSERT INTO t VALUES (1, 'old', {value}), (2, 'old', 'a'), (3, 'old', NULL)"
        );
        let damage = "UPDATE t SET note = 'new'; DELETE FROM t WHERE id > 1";
        let databases = Databases::create_with_encoding(encoding, &setup, damage);
        databases.run_sql("new", &databases.build_script(&["t"]).await);
        databases.assert_same_results(&[&format!("SELECT id, note, value = {value} FROM t")]);
        for damage in [
            "UPDATE t SET value = 'b'",
            "ALTER TABLE t DROP value",
            "DELETE FROM t",
            "DROP TABLE t",
        ] {
            databases.run_sql("new", damage);
            let error = databases
                .compare_tables(&["t"], true)
                .await
                .expect_err(damage);
            assert!(error.message.contains("column public.t.value"), "{error:?}");
        }
    }
}

#[tokio::test]
async fn routes_rows_by_the_partitions_of_the_new_branch() {
    let databases = Databases::create(
        "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t SELECT generate_series(1, 50000), E'a\\t\\\\'",
        "DROP TABLE t; CREATE TYPE region AS ENUM ('eu', 'us');
         CREATE TABLE t (region region DEFAULT 'us', id int, note text) PARTITION BY HASH (note, id, region);
         CREATE TABLE t_0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
         CREATE TABLE t_1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
    );
    databases.run_sql(
        "old",
        "CREATE TYPE region AS ENUM ('eu', 'us'); ALTER TABLE t ADD region region DEFAULT 'us'",
    );
    let entries = databases.compare_replaced_tables(&["t"]).await.unwrap();
    databases.run_sql("new", &crate::join_script(&entries));
    databases.assert_same_results(&["SELECT id, note FROM t"]);
}

#[tokio::test]
async fn refuses_a_script_that_writes_two_tables_into_one() {
    let databases = Databases::create(
        "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); INSERT INTO a VALUES (1); INSERT INTO b VALUES (2)",
        "DROP TABLE a; DELETE FROM b; ALTER TABLE b RENAME TO a",
    );
    let error = databases
        .compare_replaced_tables(&["a", "b"])
        .await
        .unwrap_err();
    assert!(
        error.message.contains("both public.a and public.b"),
        "{error:?}"
    );
}

#[tokio::test]
async fn restores_the_large_objects_of_restored_values() {
    let databases = Databases::create(
        "CREATE TABLE uploads (id int PRIMARY KEY, body oid);
         INSERT INTO uploads SELECT id, lo_from_bytea(90000 + id, repeat('data', (id - 1) * 30000)::bytea) FROM generate_series(1, 5) id;
         GRANT SELECT ON LARGE OBJECT 90002 TO PUBLIC",
        "SELECT lo_unlink(body) FROM uploads WHERE id <> 4; DELETE FROM uploads WHERE id <> 3; UPDATE uploads SET body = NULL;
         SELECT lo_from_bytea(90005, 'another object')",
    );
    databases.run_sql("new", &databases.build_skipping_script(&["uploads"]).await);
    databases.assert_same_results(&[
        "SELECT id, md5(lo_get(body)), lomowner, ARRAY(SELECT unnest(lomacl)::text ORDER BY 1)
         FROM uploads JOIN pg_largeobject_metadata ON oid = body WHERE id < 5",
    ]);
    assert_eq!(
        databases.run_sql("new", "SELECT count(*), length(lo_get(90005)) FROM uploads"),
        "4|14"
    );
}

/// These databases have no history that could tell it from an edited object.
#[tokio::test]
async fn skips_a_row_whose_large_object_was_recreated_and_granted() {
    let databases = Databases::create(
        "CREATE TABLE t (id int PRIMARY KEY, body oid); INSERT INTO t VALUES (1, lo_from_bytea(70000, 'abc'))",
        "DELETE FROM t; SELECT lo_unlink(70000), lo_from_bytea(70000, 'other'); GRANT SELECT ON LARGE OBJECT 70000 TO PUBLIC",
    );
    databases.run_sql("new", &databases.build_skipping_script(&["t"]).await);
    assert_eq!(databases.run_sql("new", "TABLE t"), "");
}

const CREATE_INDEXED_TABLE: &str =
    "CREATE TABLE t (id int PRIMARY KEY, email text); CREATE UNIQUE INDEX by_email ON t (email)";

#[tokio::test]
async fn writes_a_script_for_a_table_whose_index_name_is_taken() {
    let databases = Databases::create(
        &format!(
            "{CREATE_INDEXED_TABLE}; INSERT INTO t VALUES (1, 'a'); COMMENT ON INDEX by_email IS 'login';
             ALTER TABLE t CLUSTER ON t_pkey; CREATE TABLE notes (id int REFERENCES t)"
        ),
        "DROP TABLE t CASCADE; CREATE TABLE other (id int CONSTRAINT t_pkey PRIMARY KEY);
         CREATE TABLE by_email (); CREATE INDEX by_email1 ON other (id)",
    );
    databases.run_sql("new", &databases.build_script(&["t"]).await);
    databases.assert_same_results(&[
        "TABLE t",
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE 't'::regclass IN (conrelid, confrelid) ORDER BY 1",
    ]);
    let query = "TABLE by_email; SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY indexname";
    assert_eq!(
        databases.run_sql("new", query),
        "CREATE INDEX by_email1 ON public.other USING btree (id)\n\
         CREATE UNIQUE INDEX by_email2 ON public.t USING btree (email)\n\
         CREATE UNIQUE INDEX t_pkey ON public.other USING btree (id)\n\
         CREATE UNIQUE INDEX t_pkey1 ON public.t USING btree (id)"
    );
}

#[tokio::test]
async fn does_not_recreate_a_column_without_its_index() {
    let create_index = |definition| format!("CREATE UNIQUE INDEX by_email ON t {definition}");
    let add_constraint =
        |column| format!("ALTER TABLE t ADD CONSTRAINT by_email UNIQUE ({column})");
    for (old_index, new_index) in [
        (create_index("(email)"), create_index("(id)")),
        (create_index("(lower(email))"), create_index("(id)")),
        (create_index("(id) WHERE email > ''"), create_index("(id)")),
        (add_constraint("email"), add_constraint("id")),
    ] {
        let databases = Databases::create(
            &format!(
                "CREATE TABLE t (id int PRIMARY KEY, email text); INSERT INTO t VALUES (1, 'a'); {old_index}"
            ),
            &format!("ALTER TABLE t DROP email; {new_index}"),
        );
        let query = "SELECT pg_get_indexdef('by_email'::regclass)";
        let expected = databases.run_sql("new", query);
        databases.run_sql("new", &databases.build_script(&["t"]).await);
        assert_eq!(databases.run_sql("new", query), expected);
        databases.run_sql("old", "ALTER INDEX by_email RENAME TO by_email1");
        databases
            .assert_same_results(&["TABLE t", "SELECT pg_get_indexdef('by_email1'::regclass)"]);
    }
}

#[tokio::test]
async fn a_script_matches_keys_that_refer_to_renamed_objects() {
    for (key_type, keys) in [("regclass", ["a", "b"]), ("regclass[]", ["{a}", "{b}"])] {
        let [first_key, second_key] = keys;
        for exchange in [
            "",
            "ALTER TABLE b RENAME TO a; ALTER TABLE \"x'\" RENAME TO b",
        ] {
            let databases = Databases::create(
                &format!(
                    "CREATE TABLE a (); CREATE TABLE b (); CREATE TABLE t (target {key_type} PRIMARY KEY, days int);
                     INSERT INTO t VALUES ('{first_key}', 1), ('{second_key}', 365)"
                ),
                &format!("ALTER TABLE t DROP days; ALTER TABLE a RENAME TO \"x'\"; {exchange}"),
            );
            databases.run_sql("new", &databases.build_script(&["t"]).await);
            databases.assert_same_results(&["SELECT array_agg(days ORDER BY target) FROM t"]);
        }
    }
}

#[tokio::test]
async fn a_script_writes_a_renamed_object_in_the_syntax_of_each_type() {
    let databases = Databases::create(
        "CREATE FUNCTION f(int) RETURNS int RETURN 1; CREATE TYPE handler AS (name regproc, signature regprocedure);
         CREATE TABLE t (id int PRIMARY KEY, name regproc, signature regprocedure, handler handler);
         INSERT INTO t VALUES (1, 'f', 'f(int)', ROW('f', 'f(int)'))",
        "DELETE FROM t; ALTER FUNCTION f RENAME TO g",
    );
    databases.run_sql("new", &databases.build_script(&["t"]).await);
    let query = "SELECT name, signature, (handler).* FROM t";
    assert_eq!(databases.run_sql("new", query), "g|g(integer)|g|g(integer)");
}

#[tokio::test]
async fn writes_a_script_for_a_reference_to_a_renamed_object() {
    for damage in [
        "DELETE FROM t",
        "DROP TABLE t; CREATE SEQUENCE ids",
        "CREATE SEQUENCE ids",
    ] {
        let databases = Databases::create(
            "CREATE SEQUENCE ids; CREATE DOMAIN relation AS regclass; CREATE TYPE link AS (weight int8, target relation);
             CREATE TABLE t (id int PRIMARY KEY, source relation, sources regclass[], link link);
             INSERT INTO t VALUES (1, 'ids', '{t,NULL,ids}', '(999999999999,ids)'), (2, NULL, '{}', '(,)'), (3, '-', NULL, NULL)",
            &format!("ALTER SEQUENCE ids RENAME TO numbers; {damage}"),
        );
        databases.run_sql("new", &databases.build_script(&["t"]).await);
        assert_eq!(
            databases.run_sql("new", "TABLE t ORDER BY id"),
            "1|numbers|{t,NULL,numbers}|(999999999999,numbers)\n2||{}|(,)\n3|-||",
            "{damage}"
        );
    }
}

#[tokio::test]
async fn writes_a_script_for_a_dropped_child_whose_parent_has_changed() {
    let columns = "id int PRIMARY KEY, total int DEFAULT 0 CHECK (total > 0), note varchar(9)";
    let exchange = "ALTER TABLE t RENAME total TO x; ALTER TABLE t RENAME note TO total; ALTER TABLE t RENAME x TO note";
    for child in [
        "; CREATE TABLE child () INHERITS (t)",
        "; CREATE TABLE middle () INHERITS (t); CREATE TABLE child () INHERITS (middle)",
        "PARTITION BY LIST (id); CREATE TABLE child PARTITION OF t FOR VALUES IN (1); CREATE TABLE rest PARTITION OF t FOR VALUES IN (2)",
    ] {
        for (change, query, expected) in [
            (exchange, "total, note", "a|2"),
            ("ALTER TABLE t RENAME note TO label", "label", "a"),
            ("ALTER TABLE t DROP note", "*", "1|2|a"),
        ] {
            let databases = Databases::create(
                &format!(
                    "CREATE TABLE t ({columns}) {child}; INSERT INTO child VALUES (1, 2, 'a')"
                ),
                &format!("DROP TABLE IF EXISTS child, middle; {change}"),
            );
            databases.run_sql("new", &databases.build_script(&["t"]).await);
            let query = format!("SELECT {query} FROM t WHERE tableoid = 'child'::regclass");
            assert_eq!(
                databases.run_sql("new", &query),
                expected,
                "{child}; {change}"
            );
        }
    }
}

#[tokio::test]
async fn writes_a_script_for_a_detached_partition_whose_parent_has_changed() {
    let (detach, rename) = (
        "ALTER TABLE t DETACH PARTITION part",
        "ALTER TABLE t RENAME total TO subtotal",
    );
    for changes in [[detach, rename], [rename, detach]] {
        let databases = Databases::create(
            "CREATE TABLE t (id int PRIMARY KEY, total int) PARTITION BY LIST (id);
             CREATE TABLE part PARTITION OF t FOR VALUES IN (1, 3); CREATE TABLE rest PARTITION OF t DEFAULT;
             INSERT INTO t VALUES (1, 2), (3, 4)",
            &format!("DELETE FROM t WHERE id = 3; {}", changes.join(";")),
        );
        databases.run_sql("new", &databases.build_script(&["t"]).await);
        assert_eq!(
            databases.run_sql("new", "SELECT id, subtotal FROM t ORDER BY 1"),
            "1|2\n3|4"
        );
    }
}

#[tokio::test]
async fn writes_a_script_for_a_table_with_1600_columns() {
    let columns: String = (1..1600).map(|index| format!(", c{index} bool")).collect();
    let setup = format!("CREATE TABLE t (id int PRIMARY KEY{columns}); INSERT INTO t VALUES (1)");
    let databases = Databases::create(&setup, "DELETE FROM t");
    assert_eq!(
        databases.compare_tables(&["t"], false).await.unwrap().len(),
        2
    );
    let error = databases.compare_tables(&["t"], true).await.err();
    assert_eq!(error, None);
}
