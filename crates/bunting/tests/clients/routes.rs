//! The ways in which a connection names its branch and its role.

use test_cluster::{TestCluster, connect_client, query_text, try_connect};
use tokio_postgres::error::SqlState;

use crate::{programs::build_psql_command, run_command};

const IDENTITY_QUERY: &str = "SELECT current_user || ' ' || name FROM label";

#[tokio::test]
async fn user_name_or_options_select_the_branch() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant(&"t".repeat(63)).await;
    let long_role = "r".repeat(63);
    let sql = format!(
        r#"CREATE TABLE label AS SELECT 'main' AS name; GRANT SELECT ON label TO PUBLIC;
           CREATE USER "ann.b.lee" PASSWORD 'secret'; CREATE USER {long_role} PASSWORD 'secret';
           SET password_encryption = md5; CREATE USER legacy PASSWORD 'secret'"#
    );
    main.connect_client()
        .await
        .batch_execute(&sql)
        .await
        .unwrap();
    let copy = cluster.create_branch(&main, &"b".repeat(63)).await;
    run_command(&mut build_psql_command(
        &copy,
        &["UPDATE label SET name = 'copy'"],
    ))
    .await;

    let (_, address) = copy.url.split_once('@').unwrap();
    assert!(!address.contains('?'), "{address}");
    let options = format!("options=-cbunting.route%3D{}.{}", copy.tenant, copy.name);
    for (role, password) in [
        ("owner", &*copy.get_password()),
        ("ann.b.lee", "secret"),
        (&long_role, "secret"),
    ] {
        let url = copy.format_role_url(role, password);
        for url in [
            format!("postgresql://{role}:{password}@{address}?{options}"),
            format!("{url}?{options}"),
            url,
        ] {
            let identity = query_text(&connect_client(&url).await, IDENTITY_QUERY).await;
            assert_eq!(identity, format!("{role} copy"), "{url}");
        }
    }
    let error = try_connect(&format!("{}?{options}", main.url))
        .await
        .unwrap_err();
    let message = error.as_db_error().unwrap().message();
    assert!(message.contains("names two branches"), "{message}");
    let error = try_connect(&main.format_role_url("legacy", "secret"))
        .await
        .unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD));

    let mut psql = build_psql_command(&main, &[IDENTITY_QUERY, "SHOW transaction_read_only"]);
    psql.env("PGOPTIONS", "-c default_transaction_read_only=on");
    assert_eq!(run_command(&mut psql).await, "owner main\non");
}
