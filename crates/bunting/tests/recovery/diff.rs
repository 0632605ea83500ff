//! `bunting diff` on the cluster. The crate `pg-diff` tests the comparison itself.

use crate::sequences::select_database;
use crate::{create_token, list_fields, run_for_text, run_sql};
use serde_json::{Value, json};
use test_cluster::{TestCluster, query_i64, query_text, wait_until};

#[tokio::test]
async fn a_script_puts_the_rows_back_and_keeps_later_ones() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t SELECT id, E'\"\\n' || id FROM generate_series(1, 20000) id").await;
    let before = cluster.create_branch(&main, "before").await;
    run_sql(&main, "DELETE FROM t WHERE id > 5000; UPDATE t SET note = NULL WHERE id = 1; INSERT INTO t VALUES (0); CREATE INDEX ON t (note)").await;
    cluster.suspend_compute(&main).await;

    let arguments = ["diff", "shop", "before", "main", "--table", "t"];
    let diff = cluster.run_command(&arguments).await;
    assert_eq!(list_fields(&diff["schema"], "name"), ["public.t_note_idx"]);
    assert_eq!(
        list_fields(&diff["rows"], "change")[..3],
        ["added", "changed", "missing"]
    );
    assert_eq!(diff["rows"][15_001]["old"], json!({"note": "\"\n20000"}));
    assert_eq!(diff["summary"]["tables"][0]["missing_row_count"], 15_000);

    let arguments = [&arguments[..], &["--sql"]].concat();
    let script = run_for_text(&cluster, &arguments).await;
    assert!(cluster.run_command(&arguments).await["sql"] == script);
    run_sql(&main, &script).await;
    let summary = &cluster.run_command(&arguments).await["summary"]["tables"][0];
    assert_eq!(
        [&summary["missing_row_count"], &summary["left_row_count"]],
        [0, 1]
    );
    let arguments = [&arguments[..], &["--overwrite"]].concat();
    run_sql(&main, &run_for_text(&cluster, &arguments).await).await;
    let checksum = "SELECT md5(string_agg(t::text, '' ORDER BY id)) FROM t WHERE id > 0";
    let client = main.connect_client().await;
    assert_eq!(
        query_text(&client, checksum).await,
        query_text(&before.connect_client().await, checksum).await
    );
    assert_eq!(query_i64(&client, "SELECT count(*) FROM t").await, 20_001);
}

#[tokio::test]
async fn a_script_restores_the_same_values_after_an_editor_has_saved_it() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let expected = "E'é \na\r\nb\\n\t\x1bf";
    run_sql(&main, "CREATE TABLE t (id int PRIMARY KEY, note text)").await;
    let insertion = "INSERT INTO t VALUES (1, $1)";
    client.execute(insertion, &[&expected]).await.unwrap();
    cluster.create_branch(&main, "before").await;
    run_sql(&main, "DELETE FROM t").await;
    // The script runs on a branch that the comparison has not opened.
    cluster.create_branch(&main, "after").await;
    let arguments = ["diff", "shop", "before", "after", "--table", "t", "--sql"];
    let script = run_for_text(&cluster, &arguments).await;
    let lines: Vec<_> = script.lines().map(str::trim_end).collect();
    for line_ending in ["\n", "\r\n"] {
        run_sql(&main, &lines.join(line_ending)).await;
        assert_eq!(
            query_text(&client, "DELETE FROM t RETURNING note").await,
            expected
        );
    }
}

#[tokio::test]
async fn a_comparison_has_only_the_rights_of_the_tenant() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    cluster.create_tenant("other").await;
    let token = create_token(&cluster, "shop").await;
    for (method, path, expected) in [
        ("POST", "shop/diff", 200),
        ("POST", "other/diff", 403),
        ("GET", "shop/branches/main/history", 200),
        ("GET", "other/branches/main/history", 403),
        ("GET", "other/branches/main/activity", 403),
    ] {
        let (client, request) = cluster
            .build_api_request(method, &format!("/v1/tenants/{path}"))
            .build_split();
        let mut request = request.unwrap();
        request
            .headers_mut()
            .insert("authorization", format!("Bearer {token}").parse().unwrap());
        *request.body_mut() = Some(
            json!({"old_branch": "main", "new_branch": "main"})
                .to_string()
                .into(),
        );
        assert_eq!(
            client.execute(request).await.unwrap().status(),
            expected,
            "{path}"
        );
    }

    for (arguments, code) in [
        (["--table", "pg_authid"], "forbidden"),
        (["--table", "t; SELECT 1"], "not_found"),
        (["--database", "host=other dbname=app"], "not_found"),
    ] {
        let failure = cluster
            .expect_failure(&[&["diff", "shop", "main", "main"], &arguments[..]].concat())
            .await;
        assert_eq!(
            (failure.exit_code, failure.get_code()),
            (Some(1), code),
            "{failure:?}"
        );
    }
}

#[tokio::test]
async fn a_paused_reader_holds_no_lock() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "empty").await;
    run_sql(&main, "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t SELECT id, repeat('x', 100000) FROM generate_series(1, 500) id").await;
    let body = json!({"old_branch": "main", "new_branch": "empty", "tables": ["t"]});
    let open_stream = async || {
        cluster
            .build_api_request("POST", "/v1/tenants/shop/diff")
            .json(&body)
            .send()
            .await
            .unwrap()
    };

    // Nothing reads these responses.
    let mut responses = Vec::new();
    for _ in 0..4 {
        responses.push(open_stream().await.error_for_status().unwrap());
    }
    assert_eq!(open_stream().await.status(), 429);
    run_sql(&main, "SET lock_timeout = '60s'; TRUNCATE t").await;
    responses.truncate(1);
    wait_until("the abandoned comparisons have ended", async || {
        open_stream().await.status() == 200
    })
    .await;
    let text = responses.remove(0).text().await.unwrap();
    let entries = text
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    let ids = entries.filter_map(|entry| entry["row"]["key"]["id"].as_str()?.parse::<u32>().ok());
    assert!(ids.eq(1..=500));
    assert!(text.lines().last().unwrap().starts_with(r#"{"summary""#));
}

#[tokio::test]
async fn a_large_table_is_compared_by_its_changed_blocks() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let setup = "CREATE TYPE size AS ENUM ('s', 'm'); CREATE TABLE t (id text PRIMARY KEY, size size, padding char(500)) WITH (fillfactor = 10);
        INSERT INTO t SELECT generate_series(1, 5000), 's', ''; INSERT INTO t VALUES ('m', 'm', '');
        INSERT INTO t SELECT generate_series(5001, 5010), 's', '';
        ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (id <> 'm')";
    run_sql(&main, setup).await;
    // This transaction changes a block before the branches diverge, and commits afterwards.
    let client = main.connect_client().await;
    client
        .batch_execute("BEGIN; DELETE FROM t WHERE id = '7'")
        .await
        .unwrap();
    run_sql(&main, "DELETE FROM t WHERE id = '1'").await;
    let copy = cluster.create_branch(&main, "copy").await;
    client
        .batch_execute(
            "UPDATE t SET size = NULL WHERE id = '3000'; INSERT INTO t VALUES ('new'); COMMIT",
        )
        .await
        .unwrap();
    run_sql(&copy, "DELETE FROM t WHERE id = '4000'").await;
    let arguments = ["diff", "shop", "copy", "main", "--table", "t"];
    let diff = cluster.run_command(&arguments).await;
    assert_eq!(
        list_fields(&diff["rows"], "change"),
        ["changed", "added", "missing", "added"]
    );
    assert_eq!(diff["summary"]["tables"][0]["equal_row_count"], Value::Null);

    // This changes a row without changing its block.
    run_sql(&main, "ALTER TYPE size RENAME VALUE 'm' TO 'l'").await;
    let summary = &cluster.run_command(&arguments).await["summary"]["tables"][0];
    assert_eq!(
        [&summary["changed_row_count"], &summary["equal_row_count"]],
        [2, 5006]
    );
}

#[tokio::test]
async fn rows_that_change_without_a_write_to_their_blocks_are_listed() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, padding char(500), price int) PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF t DEFAULT WITH (fillfactor = 10); INSERT INTO t SELECT generate_series(1, 4200), '', 1;
        CREATE TABLE links (id int PRIMARY KEY, padding char(500), targets regclass[]) WITH (fillfactor = 10);
        CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO links SELECT id, '', '{leaf}' FROM t";
    run_sql(&main, setup).await;
    let copy = cluster.create_branch(&main, "copy").await;
    for (table, copy_sql, main_sql, field, expected) in [
        (
            "t",
            "ALTER TABLE t ADD flag bool DEFAULT true",
            "ALTER TABLE t ADD flag bool DEFAULT false",
            "changed_row_count",
            4200,
        ),
        (
            "t",
            "ALTER TABLE t DROP flag",
            "ALTER TABLE t DETACH PARTITION leaf; ALTER TABLE leaf DROP price, ADD price int; ALTER TABLE t ATTACH PARTITION leaf DEFAULT",
            "changed_row_count",
            4200,
        ),
        (
            "links",
            "",
            "ALTER TABLE leaf RENAME TO renamed",
            "changed_row_count",
            4200,
        ),
        (
            "parent",
            "",
            "CREATE TABLE child () INHERITS (parent); INSERT INTO child VALUES (1), (2)",
            "added_row_count",
            2,
        ),
    ] {
        run_sql(&copy, copy_sql).await;
        run_sql(&main, main_sql).await;
        let diff = cluster
            .run_command(&["diff", "shop", "copy", "main", "--table", table])
            .await;
        let counts = list_fields(&diff["summary"]["tables"], field);
        assert_eq!(counts.last(), Some(&expected.to_string()), "{main_sql}");
    }
}

#[tokio::test]
async fn a_rename_is_followed_in_a_database_that_had_another_name_at_the_branch_point() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, "CREATE DATABASE live").await;
    run_sql(&main, "CREATE DATABASE next").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, name text); INSERT INTO t VALUES (1, 'a')";
    run_sql(&select_database(&main, "next"), setup).await;
    let copy = cluster.create_branch(&main, "copy").await;
    for branch in [&main, &copy] {
        run_sql(
            branch,
            "ALTER DATABASE live RENAME TO previous; ALTER DATABASE next RENAME TO live",
        )
        .await;
    }
    run_sql(
        &select_database(&main, "live"),
        "ALTER TABLE t RENAME name TO login",
    )
    .await;
    let diff = cluster
        .run_command(&[
            "diff",
            "shop",
            "copy",
            "main",
            "--table=t",
            "--database=live",
        ])
        .await;
    assert_eq!(diff["summary"]["tables"][0]["equal_row_count"], 1);
}

#[tokio::test]
async fn a_script_recognizes_an_edited_large_object_after_vacuum_full() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, body oid);
        INSERT INTO t SELECT id, lo_from_bytea(70000 + id, 'abc') FROM generate_series(1, 5) id";
    run_sql(&main, setup).await;
    let before = cluster.create_branch(&main, "before").await;
    let (rewrite, grant) = (
        "VACUUM FULL pg_largeobject_metadata",
        "GRANT SELECT ON LARGE OBJECT 70005 TO PUBLIC",
    );
    run_sql(&before, rewrite).await;
    run_sql(&before, grant).await;
    let recreate = |oid| format!("SELECT lo_unlink({oid}), lo_from_bytea({oid}, 'other')");
    for sql in [
        &recreate(70002),
        rewrite,
        &recreate(70003),
        grant,
        rewrite,
        &recreate(70004),
        "SELECT lo_put(body, 0, 'z') FROM t; DELETE FROM t;
         GRANT UPDATE ON LARGE OBJECT 70001, 70002, 70003, 70004 TO PUBLIC",
    ] {
        run_sql(&main, sql).await;
    }
    let arguments = [
        "diff",
        "shop",
        "before",
        "main",
        "--table=t",
        "--sql",
        "--skip-conflicts",
    ];
    run_sql(&main, &run_for_text(&cluster, &arguments).await).await;
    let query = "SELECT ARRAY(SELECT id FROM t ORDER BY 1)";
    assert_eq!(
        query_text(&main.connect_client().await, query).await,
        "{1,5}"
    );
}

#[tokio::test]
async fn a_script_tells_an_edited_large_object_from_a_recreated_one() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, body oid);
        INSERT INTO t SELECT id, lo_from_bytea(70000 + id, 'abc') FROM generate_series(1, 5) id";
    run_sql(&main, setup).await;
    let before = cluster.create_branch(&main, "before").await;
    let grant = "GRANT SELECT ON LARGE OBJECT 70001, 70002, 70003, 70004 TO PUBLIC";
    let nested_grant = format!("BEGIN; {grant}; SAVEPOINT a; {grant}; COMMIT");
    for (branch, sql) in [
        (
            &main,
            "DELETE FROM t; SELECT lo_put(70001, 0, 'z'), lo_put(70005, 0, 'y')",
        ),
        (
            &main,
            "SELECT lo_unlink(70002), lo_from_bytea(70002, 'other')",
        ),
        (&main, grant),
        (&main, "SELECT lo_unlink(70003)"),
        (&main, "VACUUM pg_largeobject_metadata"),
        (&main, "SELECT lo_from_bytea(70003, 'other')"),
        (&main, &nested_grant),
        (
            &before,
            "SELECT lo_unlink(70004), lo_from_bytea(70004, 'other')",
        ),
        (&before, grant),
    ] {
        run_sql(branch, sql).await;
    }
    let arguments = [
        "diff",
        "shop",
        "before",
        "main",
        "--table=t",
        "--sql",
        "--skip-conflicts",
    ];
    run_sql(&main, &run_for_text(&cluster, &arguments).await).await;
    let query = "SELECT string_agg(id || encode(lo_get(body), 'escape'), ' ' ORDER BY id) FROM t";
    assert_eq!(
        query_text(&main.connect_client().await, query).await,
        "1zbc 5ybc"
    );
}

#[tokio::test]
async fn a_script_is_refused_until_both_branches_have_had_a_conversion() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let cases = [
        (
            "ALTER total TYPE numeric(9, 2), ALTER id TYPE bigint",
            "id is integer",
        ),
        (
            "ALTER total TYPE bigint USING abs(total)",
            "total is integer",
        ),
        (
            "ALTER total TYPE int USING abs(total)",
            "may have converted",
        ),
        (
            "ALTER total SET DEFAULT 0; SET TimeZone = 'Asia/Tokyo'; ALTER TABLE $t ALTER total TYPE int USING extract(hour FROM to_timestamp(total))",
            "lacks: SET TimeZone",
        ),
        ("ALTER id TYPE int USING id + 10", "may have converted"),
        (
            "ADD days int DEFAULT 30; ALTER TABLE $t ALTER days SET DEFAULT 7",
            "columns: days",
        ),
    ];
    for (index, (change, cause)) in cases.into_iter().enumerate() {
        let name = format!("t{index}");
        let setup = "CREATE TABLE $t (id int PRIMARY KEY, total int); INSERT INTO $t VALUES (1, -12), (2, 12)";
        run_sql(&main, &setup.replace("$t", &name)).await;
        let old = cluster.create_branch(&main, &name).await;
        let change = format!("ALTER TABLE $t {change}").replace("$t", &name);
        run_sql(&main, &format!("DELETE FROM {name} WHERE id = 1; {change}")).await;
        let arguments = ["diff", "shop", &name, "main", "--table", &name, "--sql"];
        let failure = cluster.expect_failure(&arguments).await;
        assert!(failure.get_message().contains(cause), "{failure:?}");

        let (_, statements) = failure.get_message().split_once(" lacks: ").expect(&change);
        run_sql(&old, statements).await;
        run_sql(&main, &run_for_text(&cluster, &arguments).await).await;
        let query = format!("SELECT array_agg(t ORDER BY id) FROM {name} t");
        assert_eq!(
            query_text(&main.connect_client().await, &query).await,
            query_text(&old.connect_client().await, &query).await,
            "{change}"
        );
    }

    let alter = |expression| format!("ALTER TABLE t2 ALTER total TYPE int USING {expression}");
    let reload = "ALTER TABLE t2 ALTER total SET DEFAULT 1; TRUNCATE t2".to_owned();
    for (name, old_change, new_change, is_refused) in [
        ("different", alter("total * 2"), alter("total * 3"), true),
        // The log has no string constant of a USING.
        ("redacted", alter("total + '1'"), alter("total + '2'"), true),
        ("only-old", alter("total * 2"), String::new(), true),
        ("reloaded", String::new(), reload, false),
        ("empty", String::new(), alter("total * 2"), true),
    ] {
        run_sql(&cluster.create_branch(&main, name).await, &old_change).await;
        run_sql(&main, &new_change).await;
        let mut arguments = vec!["diff", "shop", name, "main", "--table=t2", "--sql"];
        if is_refused {
            let failure = cluster.expect_failure(&arguments).await;
            assert!(
                failure.get_message().contains("diverged: total."),
                "{failure:?}"
            );
            arguments.push("--without-conversion");
        }
        cluster.run_command(&arguments).await;
    }
}

#[tokio::test]
async fn a_refusal_prints_no_runnable_statement_with_a_redacted_constant() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, code text); INSERT INTO t VALUES (1, 'a')";
    run_sql(&main, setup).await;
    let old = cluster.create_branch(&main, "old").await;
    let change = "DELETE FROM t; ALTER TABLE t ALTER code TYPE varchar(9) USING 'x-' || code";
    run_sql(&main, change).await;
    let mut arguments = vec!["diff", "shop", "old", "main", "--table=t", "--sql"];
    let failure = cluster.expect_failure(&arguments).await;
    let (advice, statements) = failure.get_message().split_once(" lacks: ").unwrap();
    let client = old.connect_client().await;
    client.batch_execute(statements).await.unwrap_err();
    assert!(advice.contains("replace each {constant}"), "{advice}");

    run_sql(&old, &statements.replace("{constant}", "'x-'")).await;
    arguments.push("--without-conversion");
    run_sql(&main, &run_for_text(&cluster, &arguments).await).await;
    let client = main.connect_client().await;
    assert_eq!(query_text(&client, "SELECT code FROM t").await, "x-a");
}

#[tokio::test]
async fn a_script_is_refused_until_both_branches_have_replaced_a_column() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let setup =
        "CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (1, 1), (2, 2)";
    run_sql(&main, setup).await;
    let old = cluster.create_branch(&main, "old").await;
    let migration = "ALTER TABLE t ADD cents int; UPDATE t SET cents = total * 100;
        ALTER TABLE t DROP total; ALTER TABLE t RENAME cents TO total";
    run_sql(&main, &format!("DELETE FROM t WHERE id = 1; {migration}")).await;
    let arguments = ["diff", "shop", "old", "main", "--table=t", "--sql"];
    let failure = cluster.expect_failure(&arguments).await;
    assert!(
        failure.get_message().contains("converted: total."),
        "{failure:?}"
    );
    let stated_arguments = [&arguments[..], &["--without-conversion"]].concat();
    cluster.run_command(&stated_arguments).await;

    run_sql(&old, migration).await;
    run_sql(&main, &run_for_text(&cluster, &arguments).await).await;
    let query = "SELECT array_agg(total ORDER BY id) FROM t";
    let client = main.connect_client().await;
    assert_eq!(query_text(&client, query).await, "{100,200}");
}

#[tokio::test]
async fn a_script_is_refused_after_a_conversion_of_a_table_without_partitions() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let create_partition = "CREATE TABLE part PARTITION OF t DEFAULT";
    let setup = format!(
        "CREATE TABLE t (id int PRIMARY KEY, total int) PARTITION BY LIST (id); {create_partition}; INSERT INTO t VALUES (1, 12)"
    );
    run_sql(&main, &setup).await;
    cluster.create_branch(&main, "old").await;
    for change in [
        "DROP TABLE part; ALTER TABLE t ALTER total TYPE int USING total * 100",
        create_partition,
    ] {
        run_sql(&main, change).await;
        let failure = cluster
            .expect_failure(&["diff", "shop", "old", "main", "--table=t", "--sql"])
            .await;
        assert!(
            failure.get_message().contains("diverged: total."),
            "{failure:?}"
        );
    }
}

#[tokio::test]
async fn lists_a_changed_large_object_of_another_role() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, body oid); INSERT INTO t VALUES (1, 70000);
        CREATE ROLE web; GRANT web TO owner; SET ROLE web; SELECT lo_from_bytea(70000, 'abc')";
    run_sql(&main, setup).await;
    cluster.create_branch(&main, "before").await;
    run_sql(&main, "SET ROLE web; SELECT lo_put(70000, 0, 'z')").await;
    let arguments = ["diff", "shop", "before", "main", "--table=t"];
    for arguments in [&arguments[..4], &arguments] {
        let diff = cluster.run_command(arguments).await;
        assert_eq!(list_fields(&diff["schema"], "name"), ["70000"]);
    }
}

#[tokio::test]
async fn filters_select_columns_and_rows() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, "CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t SELECT id, id, id FROM generate_series(1, 4) id").await;
    cluster.create_branch(&main, "old").await;
    run_sql(&main, "UPDATE t SET a = 0 WHERE id < 3; UPDATE t SET b = 0 WHERE id > 1; DELETE FROM t WHERE id = 4").await;
    let build_arguments = |filters: &[&'static str]| {
        [&["diff", "shop", "old", "main", "--table=t"], filters].concat()
    };
    for (filters, expected) in [
        (&["--column=a"][..], json!([{"a": "1"}, {"a": "2"}])),
        (
            &["--ignore-column=a"],
            json!([{"b": "2"}, {"b": "3"}, {"a": "4", "b": "4"}]),
        ),
        (&["--column=a", "--where=t.b = 0"], json!([{"a": "2"}])),
        (&["--where=b = 4"], json!([{"a": "4", "b": "4"}])),
    ] {
        let diff = cluster.run_command(&build_arguments(filters)).await;
        let actual = Value::from_iter(
            diff["rows"]
                .as_array()
                .unwrap()
                .iter()
                .map(|it| it["old"].clone()),
        );
        assert_eq!(actual, expected, "{filters:?}");
    }
    for (filter, message) in [
        ("--column=c", "has a column"),
        ("--where=c = 1", "does not exist"),
        ("--where=EXISTS (TABLE pg_authid)", "permission denied"),
        (
            "--where=set_config('role', 'none', true) = ''",
            "cannot call",
        ),
    ] {
        let failure = cluster.expect_failure(&build_arguments(&[filter])).await;
        assert!(failure.get_message().contains(message), "{failure:?}");
    }
    let arguments = build_arguments(&["--column=a", "--where=id > 1", "--sql", "--overwrite"]);
    run_sql(&main, &run_for_text(&cluster, &arguments).await).await;
    let query = "SELECT string_agg(t::text, '' ORDER BY id) FROM t";
    assert_eq!(
        query_text(&main.connect_client().await, query).await,
        "(1,0,1)(2,2,0)(3,3,0)"
    );
}

#[tokio::test]
async fn a_condition_means_what_it_does_in_a_session_of_owner() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let setup = "CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions; CREATE TYPE priority AS ENUM ('low', 'high');
        CREATE TABLE t (id int PRIMARY KEY, email extensions.citext, p priority, at timestamptz, n int);
        INSERT INTO t VALUES (1, 'Ann', 'low', '2027-01-01 08:00+09', 0), (2, 'Bob', 'high', '2026-12-31 08:00+09', 0);
        CREATE TABLE vips AS SELECT 1 AS id; CREATE SCHEMA owner; CREATE TABLE owner.vips AS SELECT 2 AS id;
        ALTER DATABASE app SET search_path = public; ALTER DATABASE app SET TimeZone = 'Asia/Tokyo';
        ALTER ROLE owner IN DATABASE app SET search_path = '$user', public, extensions";
    run_sql(&main, setup).await;
    cluster.create_branch(&main, "old").await;
    let client = main.connect_client().await;
    let since = query_text(&client, "SELECT clock_timestamp()::text").await;
    run_sql(&main, "UPDATE t SET n = 1").await;
    for (condition, expected_id) in [
        ("email = 'ann'", "1"),
        ("p > 'low'", "2"),
        ("at >= '2027-01-01'", "1"),
        ("id IN (TABLE vips)", "2"),
    ] {
        for command in [
            ["undo", "shop", "--since", &since],
            ["diff", "shop", "old", "main"],
        ] {
            let arguments = [&command[..], &["--table=t", "--where", condition]].concat();
            let result = cluster.run_command(&arguments).await;
            let rows = result["rows"].as_array().into_iter().flatten();
            let ids = Vec::from_iter(rows.map(|row| &row["key"]["id"]));
            assert_eq!(ids, [expected_id], "{arguments:?}");
        }
    }
}

#[tokio::test]
async fn a_script_is_refused_after_a_conversion_with_the_xmin_of_its_column() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.install_counter_functions(&main).await;
    cluster.drop_templates(&main).await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (1, 12)";
    run_sql(&main, setup).await;
    cluster.create_branch(&main, "old").await;
    let xid = query_i64(&main.connect_client().await, "SELECT xmin FROM t").await;
    let conversion = "ALTER TABLE t ALTER total TYPE int USING total * 100";
    cluster.commit_with_xid(&main, xid as u32, conversion).await;
    let failure = cluster
        .expect_failure(&["diff", "shop", "old", "main", "--table=t", "--sql"])
        .await;
    assert!(
        failure.get_message().contains("diverged: total."),
        "{failure:?}"
    );
}

#[tokio::test]
async fn a_script_tells_objects_apart_that_share_their_oid_and_xmin() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.install_counter_functions(&main).await;
    cluster.drop_templates(&main).await;
    cluster.set_next_oid(&main, 200_000).await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (1, 12);
        CREATE TABLE files (id int PRIMARY KEY, body oid); INSERT INTO files VALUES (1, lo_from_bytea(101, 'a'));
        CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (1)";
    run_sql(&main, setup).await;
    cluster.create_branch(&main, "old").await;
    let xid = query_i64(&main.connect_client().await, "SELECT xmin FROM t").await;
    let removal = "DROP TABLE t; DELETE FROM files; DELETE FROM kept; SELECT lo_unlink(101)";
    run_sql(&main, removal).await;
    cluster.skip_xids(&main, 1).await;
    cluster.set_next_oid(&main, 199_900).await;
    let replacement = "DO $$ BEGIN WHILE lo_creat(-1) < 199999 LOOP END LOOP; END $$;
        CREATE TABLE t (id int PRIMARY KEY, total int); SELECT lo_from_bytea(101, 'other')";
    cluster
        .commit_with_xid(&main, xid as u32, replacement)
        .await;
    let oid = query_i64(&main.connect_client().await, "SELECT 't'::regclass::oid").await;
    assert_eq!(oid, 200_000);
    let list_arguments = |table| ["diff", "shop", "old", "main", "--sql", "--table", table];
    for (table, expected) in [("t", "is not the relation"), ("files", "conflict")] {
        let failure = cluster.expect_failure(&list_arguments(table)).await;
        assert!(failure.get_message().contains(expected), "{failure:?}");
    }
    run_for_text(&cluster, &list_arguments("kept")).await;
}

#[tokio::test]
async fn a_script_is_refused_after_a_conversion_with_the_xmin_of_a_new_table() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.install_counter_functions(&main).await;
    cluster.drop_templates(&main).await;
    let old = cluster.create_branch(&main, "old").await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (1, 12)";
    tokio::join!(run_sql(&main, setup), run_sql(&old, setup));
    let xid = query_i64(&main.connect_client().await, "SELECT xmin FROM t").await;
    let conversion = "ALTER TABLE t ALTER total TYPE int USING total * 100";
    cluster.commit_with_xid(&main, xid as u32, conversion).await;
    let arguments = ["diff", "shop", "old", "main", "--table=t", "--sql"];
    let failure = cluster.expect_failure(&arguments).await;
    assert!(failure.get_message().contains("total."), "{failure:?}");
}
