//! What the service role can do, and what a tenant cannot obtain from it.

use crate::{run_mistake, run_undo};
use test_cluster::{TestCluster, query_rows, query_text, try_connect};

/// `try_commands` records whether each command succeeds in a service session.
const SCHEMA: &str = "
CREATE ROLE migrator;
CREATE ROLE web;
GRANT migrator, web TO owner;
GRANT CREATE ON SCHEMA public TO migrator;
CREATE TABLE verifier_access (is_allowed boolean);
CREATE TABLE commands (command text, outcome text);
INSERT INTO commands VALUES ('GRANT migrator TO web'), ('GRANT ALL ON public.documents TO web'),
  ('CREATE FUNCTION public.read_all() RETURNS bigint SECURITY DEFINER RETURN 1'),
  ('EXPLAIN ANALYZE CREATE MATERIALIZED VIEW public.copy AS TABLE public.documents');
CREATE FUNCTION try_commands() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE next_command text;
BEGIN
  IF session_user = 'owner' THEN RETURN true; END IF;
  RESET ROLE;
  INSERT INTO public.verifier_access SELECT has_table_privilege('pg_authid', 'SELECT');
  FOR next_command IN SELECT command FROM public.commands WHERE outcome IS NULL LOOP
    BEGIN
      EXECUTE next_command;
      UPDATE public.commands SET outcome = 'succeeded' WHERE command = next_command;
    EXCEPTION WHEN insufficient_privilege THEN
      UPDATE public.commands SET outcome = SQLERRM WHERE command = next_command;
    END;
  END LOOP;
  RETURN NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user);
END $$;
SET ROLE migrator;
CREATE TABLE documents (id int PRIMARY KEY CHECK (try_commands()));
INSERT INTO documents SELECT generate_series(1, 10);
ALTER TABLE documents ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY only_owner ON documents USING (session_user = 'owner');
GRANT SELECT, DELETE ON documents TO web;
REVOKE INSERT ON documents FROM migrator;
RESET ROLE;
REVOKE migrator FROM owner";

const DATABASE_SETTINGS: &str = "
ALTER DATABASE app SET role = web;
ALTER DATABASE app SET statement_timeout = 1;
ALTER DATABASE app SET idle_session_timeout = 1;
ALTER DATABASE app SET default_transaction_read_only = on;
ALTER DATABASE app SET transform_null_equals = on";

#[tokio::test]
async fn service_role_reaches_every_table_and_leaks_no_privilege() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    query_rows(&client, SCHEMA).await;
    let undo = run_mistake(&main, "DELETE FROM documents WHERE id > 4").await;
    query_rows(&client, DATABASE_SETTINGS).await;

    let preview = run_undo(&cluster, &undo, &[]).await.unwrap();
    assert_eq!(preview["tables"][0]["inserted"], 6);
    assert_eq!(
        query_text(&client, "SELECT to_regrole('pg_bunting_service')").await,
        "NULL"
    );
    run_undo(&cluster, &undo, &["--apply"]).await.unwrap();
    assert_eq!(
        query_text(&client, "SELECT count(*) FROM documents").await,
        "10"
    );
    assert_eq!(
        query_text(&client, "SELECT bool_or(is_allowed) FROM verifier_access").await,
        "f"
    );
    let outcome = query_text(&client, "SELECT DISTINCT outcome FROM commands").await;
    assert!(
        outcome.starts_with("a function cannot run this utility command"),
        "{outcome}"
    );

    query_rows(
        &client,
        "ALTER DATABASE app RESET ALL; CREATE ROLE newcomer",
    )
    .await;
    for (command, expected) in [
        (
            "GRANT pg_bunting_service TO newcomer",
            "cannot have members",
        ),
        (
            "CREATE ROLE other IN ROLE pg_bunting_service",
            "cannot have members",
        ),
        (
            "ALTER GROUP pg_bunting_service ADD USER newcomer",
            "is reserved",
        ),
        ("ALTER ROLE pg_bunting_service PASSWORD 'x'", "is reserved"),
        (
            "ALTER ROLE pg_bunting_service SET role = web",
            "is reserved",
        ),
        (
            "ALTER ROLE pg_bunting_service RENAME TO other",
            "is reserved",
        ),
        ("DROP ROLE pg_bunting_service", "cannot be dropped"),
        (
            "ALTER FUNCTION try_commands OWNER TO pg_bunting_service",
            "must be member",
        ),
        ("SET ROLE pg_bunting_service", "permission denied"),
    ] {
        let error = client.batch_execute(command).await.expect_err(command);
        assert!(
            format!("{error:?}").contains(expected),
            "{command}: {error:?}"
        );
    }
    let error = try_connect(&main.format_role_url("pg_bunting_service", "x"))
        .await
        .unwrap_err();
    assert!(
        format!("{error:?}").contains("authentication failed"),
        "{error:?}"
    );
}
