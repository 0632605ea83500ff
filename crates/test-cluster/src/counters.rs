//! Advances a branch's transaction IDs and OIDs as billions of transactions would, and commits no change of a user's table.

use crate::{Branch, Client, TestCluster, connect_client, query_i64, query_rows, wait_until};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/counters.c");
/// Below the age at which `VACUUM` enters its failsafe mode.
const XID_STEP_MAX: i64 = 1_500_000_000;
/// More than a page of `pg_xact`, and than the age of frozen databases.
const XID_STEP_MIN: i64 = 1_000_000;
/// A segment of the change index has at most 256 KiB of log, and assumes that its IDs are less than 2^31 apart.
const END_SEGMENT: &str =
    "SELECT pg_logical_emit_message(false, 'padding', repeat('x', 256 << 10))";

impl TestCluster {
    fn format_function(&self, name: &str) -> String {
        let library = self.get_scratch_directory().join("counters.so");
        format!(
            "CREATE FUNCTION {name}(int8) RETURNS int8 LANGUAGE c AS '{}'",
            library.display()
        )
    }

    async fn connect_to_maintenance_database(&self, branch: &Branch) -> Client {
        connect_client(&self.get_operator_url(branch, "postgres").await).await
    }

    /// Must precede the other methods of this module on `branch`, which has the tests' major version, and on its copies.
    pub async fn install_counter_functions(&self, branch: &Branch) {
        stock_postgres::compile_library(
            &[SOURCE],
            &self.get_scratch_directory().join("counters.so"),
        );
        let [assign_xid, set_next_oid] =
            ["assign_xid", "set_next_oid"].map(|it| self.format_function(it));
        let sql = format!(
            "{assign_xid}; {set_next_oid}; ALTER DATABASE template0 ALLOW_CONNECTIONS true"
        );
        query_rows(&self.connect_to_maintenance_database(branch).await, &sql).await;
    }

    /// Halves the work of `skip_xids`.
    pub async fn drop_templates(&self, branch: &Branch) {
        let operator = self.connect_to_maintenance_database(branch).await;
        for name in ["template0", "template1"] {
            query_rows(
                &operator,
                &format!("ALTER DATABASE {name} IS_TEMPLATE false"),
            )
            .await;
            query_rows(&operator, &format!("DROP DATABASE {name} WITH (FORCE)")).await;
        }
    }

    /// Freezes every database after each step, as autovacuum would.
    pub async fn skip_xids(&self, branch: &Branch, mut xid_count: i64) {
        let url = self.get_operator_url(branch, "postgres").await;
        let (server, _) = url.rsplit_once('/').unwrap();
        let operator = connect_client(&url).await;
        let mut clients = Vec::new();
        for name in query_rows(&operator, "SELECT datname FROM pg_database")
            .await
            .concat()
        {
            clients.push(connect_client(&format!("{server}/{name}")).await);
        }
        while xid_count > 0 {
            let step = xid_count.clamp(XID_STEP_MIN, XID_STEP_MAX);
            let sql =
                format!("SELECT assign_xid(txid_snapshot_xmax(txid_current_snapshot()) + {step})");
            query_rows(&operator, &sql).await;
            query_rows(&operator, END_SEGMENT).await;
            // A snapshot of a background process may hold the horizon back.
            wait_until("every database is frozen", async || {
                for client in &clients {
                    query_rows(
                        client,
                        "VACUUM (FREEZE, INDEX_CLEANUP false, TRUNCATE false)",
                    )
                    .await;
                }
                query_i64(&operator, "SELECT max(age(datfrozenxid)) FROM pg_database").await
                    < XID_STEP_MIN
            })
            .await;
            xid_count -= step;
        }
    }

    /// Commits `sql` as `owner`, in the next transaction whose ID has the low 32 bits `xid`.
    pub async fn commit_with_xid(&self, branch: &Branch, xid: u32, sql: &str) {
        let query = "SELECT txid_current()";
        let current = query_i64(&branch.connect_client().await, query).await;
        let distance = i64::from(xid.wrapping_sub(current as u32));
        self.skip_xids(branch, distance - 2 * XID_STEP_MIN).await;
        let operator = self.connect_as_operator(branch).await;
        query_rows(&operator, &self.format_function("pg_temp.assign_xid")).await;
        let assign = format!("BEGIN; SELECT pg_temp.assign_xid({})", current + distance);
        assert_eq!(query_i64(&operator, &assign).await, current + distance);
        let sql = format!(
            "SET LOCAL ROLE owner; SET LOCAL search_path = public; {sql}; COMMIT; DROP FUNCTION pg_temp.assign_xid"
        );
        query_rows(&operator, &sql).await;
    }

    pub async fn set_next_oid(&self, branch: &Branch, oid: u32) {
        let operator = self.connect_to_maintenance_database(branch).await;
        // PostgreSQL skips the number of a dropped table's file until a checkpoint removes that.
        query_rows(
            &operator,
            &format!("CHECKPOINT; SELECT set_next_oid({oid})"),
        )
        .await;
    }
}
