//! Renewal of the certificate that proxies and controllers present.

use std::{fs, path::Path};
use test_cluster::{Signal, TestCluster, get_postgres_program, wait_until};

/// Returns whether the controller and the proxy present the certificate in `authority`.
async fn verify_servers(cluster: &TestCluster, url: &str, authority: &Path) -> [bool; 2] {
    let arguments = ["tenant", "list", "--api-ca", authority.to_str().unwrap()];
    let is_api_valid = cluster.try_run(&arguments).await.is_ok();
    let psql = tokio::process::Command::new(get_postgres_program("psql"))
        .args([url.split('?').next().unwrap(), "-Xc", "SELECT 1"])
        .env("PGSSLMODE", "verify-full")
        .env("PGSSLROOTCERT", authority)
        .output();
    [is_api_valid, psql.await.unwrap().status.success()]
}

#[tokio::test(flavor = "multi_thread")]
async fn renewed_certificate_is_loaded_and_sighup_ends_no_node() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name);
    let [old_key, new_key] = ["old.crt", "new.crt"].map(|name| {
        let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        fs::write(get_path(name), generated.cert.pem()).unwrap();
        generated.signing_key.serialize_pem()
    });
    fs::copy(get_path("old.crt"), get_path("server.crt")).unwrap();
    fs::write(get_path("server.key"), old_key).unwrap();
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_TLS_CERTIFICATE", get_path("server.crt").display())
        .with_environment("BUNTING_TLS_KEY", get_path("server.key").display())
        .start()
        .await;
    let old_authority = format!("--api-ca={}", get_path("old.crt").display());
    cluster
        .run_command(&["tenant", "create", "shop", &old_authority])
        .await;
    let branch = cluster
        .run_command(&["branch", "show", "shop", "main", &old_authority])
        .await;
    let url = branch["url"].as_str().unwrap();

    // The key does not match the new certificate yet.
    fs::copy(get_path("new.crt"), get_path("server.crt")).unwrap();
    let local = cluster.open_local_cluster();
    let processes: Vec<_> = local
        .get_nodes()
        .iter()
        .map(|node| cluster.get_process(&node.name))
        .collect();
    for process in &processes {
        process.send_signal(Signal::HUP).unwrap();
    }
    for name in ["proxy-1", "controller-1"] {
        wait_until("the reload has failed", async || {
            cluster
                .read_metric(name, "bunting_tls_reload_failing")
                .await
                == 1.0
        })
        .await;
    }
    assert_eq!(
        verify_servers(&cluster, url, &get_path("old.crt")).await,
        [true; 2]
    );

    fs::write(get_path("server.key"), new_key).unwrap();
    wait_until("both servers present the new certificate", async || {
        verify_servers(&cluster, url, &get_path("new.crt")).await == [true; 2]
    })
    .await;
    assert!(processes.iter().all(|process| process.is_alive()));
}
