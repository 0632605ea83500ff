//! Constraints and columns that PostgreSQL 15 lacks.

use super::{Case, check_cases_on};
use test_cluster::{MajorVersion::V18, TestCluster};

#[tokio::test]
async fn respects_temporal_and_unenforced_constraints_and_virtual_columns() {
    let temporal = Case {
        name: "temporal",
        setup: "CREATE EXTENSION btree_gist;
            CREATE TABLE prices (id int, during int4range, PRIMARY KEY (id, during WITHOUT OVERLAPS));
            CREATE TABLE sales (id int, during int4range, FOREIGN KEY (id, PERIOD during) REFERENCES prices);
            INSERT INTO prices VALUES (1, '[0,5)'), (1, '[5,9)'); INSERT INTO sales VALUES (1, '[1,2)'), (1, '[3,7)')",
        mistake: "DELETE FROM sales; DELETE FROM prices WHERE during @> 5",
        query: "TABLE prices; SELECT during FROM sales",
        expected_result: "prices+1~0-0 sales+2~0-0",
        ..Case::default()
    };
    let cases = [
        temporal,
        Case {
            name: "partly-covered",
            mistake: "DELETE FROM sales",
            later: "DELETE FROM prices WHERE during @> 5",
            expected: Some("1|[0,5) [1,2)"),
            expected_result: "sales+1~0-0 conflict_count=1",
            ..temporal
        },
        Case {
            name: "replaced-periods",
            mistake: "DELETE FROM sales",
            later: "DELETE FROM prices; INSERT INTO prices VALUES (1, '[0,20)')",
            expected: Some("1|[0,20)"),
            expected_result: "conflict_count=2",
            ..temporal
        },
        Case {
            name: "split-period",
            mistake: "DELETE FROM sales",
            later: "DELETE FROM prices WHERE during @> 5; UPDATE prices SET during = '[0,1)'; INSERT INTO prices VALUES (1, '[1,9)')",
            expected: Some("1|[0,1) 1|[1,9) [1,2) [3,7)"),
            expected_result: "sales+2~0-0",
            ..temporal
        },
        Case {
            name: "overlapping-parent",
            later: "INSERT INTO prices VALUES (1, '[8,20)')",
            expected: Some("1|[0,5) 1|[8,20) [1,2)"),
            expected_result: "sales+1~0-0 conflict_count=1 dependent_row_count=1",
            ..temporal
        },
        Case {
            name: "needed-extension",
            mistake: "UPDATE prices SET during = '[5,13)' WHERE during @> 5",
            later: "INSERT INTO sales VALUES (1, '[8,11)')",
            expected: Some("1|[0,5) 1|[5,13) [1,2) [3,7) [8,11)"),
            expected_result: "conflict_count=1",
            ..temporal
        },
        Case {
            name: "inserted-together",
            mistake: "INSERT INTO prices VALUES (1, '[9,20)'); INSERT INTO sales VALUES (1, '[8,11)')",
            expected_result: "prices+0~0-1 sales+0~0-1",
            ..temporal
        },
        Case {
            name: "not-enforced",
            setup: "CREATE TABLE t (id int PRIMARY KEY CHECK (id > 5) NOT ENFORCED, parent int REFERENCES t NOT ENFORCED, note text);
                INSERT INTO t VALUES (1, 9, 'a'), (2, 9, NULL)",
            mistake: "DELETE FROM t",
            later: "ALTER TABLE t ADD NOT NULL note NOT VALID",
            query: "TABLE t",
            expected: Some("1|9|a"),
            expected_result: "t+1~0-0 conflict_count=1",
            ..Case::default()
        },
        Case {
            name: "virtual",
            setup: "CREATE TABLE t (id int PRIMARY KEY, a int, total int GENERATED ALWAYS AS (a + b) NOT NULL CHECK (total < 12), b int);
                INSERT INTO t (id, a, b) VALUES (1, 1, 1), (2, 6, 1), (3, 2, 2)",
            mistake: "UPDATE t SET a = 0; DELETE FROM t WHERE id = 3",
            later: "UPDATE t SET b = 8",
            arguments: &["--merge-columns"],
            query: "TABLE t",
            expected: Some("1|1|9|8 2|0|8|8 3|2|4|2"),
            expected_result: "t+1~1-0 conflict_count=1",
        },
    ];
    let builder = TestCluster::builder().with_postgres_versions(&[V18]);
    check_cases_on(&builder.start().await, &cases).await;
}
