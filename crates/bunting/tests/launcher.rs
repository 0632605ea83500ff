//! `up`, `down`, `status`, `node start` and `object-store fault`.

use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use local_cluster::{find_postgres_processes, kill_processes};
use serde_json::{Value, json};
use test_cluster::{NodeState, ProcessId, Signal, TestCluster, query_i64, wait_until};
use tokio::io::{AsyncBufReadExt, BufReader};

const NODE_NAMES: [&str; 8] = [
    "proxy-1",
    "controller-1",
    "object-store",
    "log-1",
    "log-2",
    "log-3",
    "page-1",
    "compute-1",
];

async fn read_status_field(cluster: &TestCluster, field: &str) -> Vec<Value> {
    let status = cluster.run_command(&["status"]).await;
    let nodes = status["nodes"].as_array().unwrap();
    nodes.iter().map(|node| node[field].clone()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn down_stops_everything_and_up_resumes_with_the_stored_options() {
    let cluster = TestCluster::start().await;
    assert_eq!(read_status_field(&cluster, "name").await, NODE_NAMES);
    assert_eq!(read_status_field(&cluster, "state").await, ["up"; 8]);
    let addresses = read_status_field(&cluster, "address").await;
    assert_eq!(
        addresses[0],
        format!("127.0.0.1:{}", cluster.get_base_port())
    );
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    client
        .batch_execute("CREATE TABLE items AS SELECT 7 AS id")
        .await
        .unwrap();
    let processes = NODE_NAMES
        .map(|name| cluster.get_process_tree(name))
        .concat();
    assert!(
        processes.len() > NODE_NAMES.len(),
        "PostgreSQL must be among the processes"
    );

    cluster.pause_node("log-2");
    cluster.run_command(&["down"]).await;
    assert!(!processes.iter().any(|process| process.is_alive()));
    assert_eq!(read_status_field(&cluster, "state").await, ["down"; 8]);
    cluster.run_command(&["down"]).await;

    cluster
        .run_command(&["up", "--detach", "--log-nodes=5"])
        .await;
    assert_eq!(read_status_field(&cluster, "address").await, addresses);
    assert_eq!(
        query_i64(&main.connect_client().await, "SELECT id FROM items").await,
        7
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn down_stops_postgres_that_outlived_its_compute_host() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let pid = query_i64(&client, "SELECT pg_backend_pid()").await;
    let backend = ProcessId::find(pid as i32).unwrap();
    backend.send_signal(Signal::STOP).unwrap();
    kill_processes(&[cluster.get_process("compute-1")]).unwrap();
    cluster.run_command(&["down"]).await;
    assert!(!backend.is_alive());
    assert_eq!(find_postgres_processes(&cluster.get_data_directory()), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn up_in_the_foreground_stops_the_cluster_on_interrupt() {
    let cluster = TestCluster::builder().prepare();
    let mut command = cluster.build_command();
    command.args([
        "up",
        "--json",
        &format!("--base-port={}", cluster.get_base_port()),
    ]);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(
        lines
            .next_line()
            .await
            .unwrap()
            .unwrap()
            .contains("proxy-1")
    );
    cluster.create_tenant("shop").await;
    let process = ProcessId::find(child.id().unwrap() as i32).unwrap();
    process.send_signal(Signal::INT).unwrap();
    assert!(child.wait().await.unwrap().success());
    assert_eq!(read_status_field(&cluster, "state").await, ["down"; 8]);
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_up_names_the_cause_and_changes_nothing() {
    let cluster = TestCluster::builder().prepare();
    let port = cluster.get_base_port() + 8;
    let listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
    let failure = cluster.try_start_all_nodes().await.unwrap_err();
    assert_eq!(
        (failure.exit_code, failure.get_code()),
        (Some(1), "port_in_use")
    );
    assert!(
        failure.get_message().contains(&port.to_string()),
        "{failure:?}"
    );
    assert!(!cluster.get_data_directory().exists());
    drop(listener);

    let base_port = format!("--base-port={}", cluster.get_base_port());
    let arguments = [
        "up",
        "--detach",
        &base_port,
        "--pg-config=/missing/pg_config",
    ];
    let failure = cluster.expect_failure(&arguments).await;
    assert!(
        failure.get_message().contains("/missing/pg_config"),
        "{failure:?}"
    );
    assert!(!cluster.get_data_directory().exists());

    for option in [
        "--log-nodes=2",
        "--retention=soon",
        "--retention=0s",
        "--base-port=65530",
    ] {
        let failure = cluster.expect_failure(&["up", "--detach", option]).await;
        assert_eq!(
            (failure.exit_code, failure.get_code()),
            (Some(2), "invalid_value")
        );
        assert!(
            failure
                .get_message()
                .contains(option.split('=').next().unwrap()),
            "{failure:?}"
        );
        assert!(!cluster.get_data_directory().exists());
    }
    assert_eq!(
        cluster.expect_failure(&["status"]).await.get_code(),
        "no_cluster"
    );
    // No process of a failed attempt holds a port.
    cluster.start_all_nodes().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_start_starts_only_dead_nodes() {
    let cluster = TestCluster::start().await;
    let failure = cluster.expect_failure(&["node", "start", "log-1"]).await;
    assert_eq!(failure.get_code(), "already_running");
    let failure = cluster.expect_failure(&["node", "start", "log-9"]).await;
    assert!(failure.get_message().contains("log-9"), "{failure:?}");
    for name in NODE_NAMES {
        cluster.get_process(name).send_signal(Signal::KILL).unwrap();
        cluster.start_node(name).await;
        assert_eq!(cluster.get_node(name).state, NodeState::Up);
    }
    assert_eq!(cluster.add_node("page-node").await, "page-2");
    let main = cluster.create_tenant("shop").await;
    assert_eq!(
        query_i64(&main.wait_for_connection().await, "SELECT 1").await,
        1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn secrets_are_in_no_command_line_log_or_readable_file() {
    let cluster = TestCluster::start().await;
    let local = cluster.open_local_cluster();
    let store_secret = local.get_object_store_options().secret_access_key;
    for name in NODE_NAMES {
        let path = format!("/proc/{}/cmdline", cluster.get_process(name).pid);
        let text = std::fs::read_to_string(path).unwrap() + &cluster.read_log(name);
        for secret in [
            local.get_api_token(),
            local.get_cluster_secret(),
            &store_secret,
        ] {
            assert!(!text.contains(secret), "{name} exposes a secret");
        }
    }
    for name in ["cluster.json", "logs", "object-store", "log-1", "page-1"] {
        let metadata = cluster.get_data_directory().join(name).metadata().unwrap();
        assert_eq!(metadata.permissions().mode() & 0o077, 0, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn faults_reach_every_partition_of_the_object_store() {
    let cluster = TestCluster::builder()
        .with_arguments(["--object-stores=3"])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    main.connect_client()
        .await
        .batch_execute("CREATE TABLE items AS SELECT 7 AS id")
        .await
        .unwrap();
    let copy = cluster.create_branch(&main, "copy").await;
    assert_eq!(
        query_i64(&copy.connect_client().await, "SELECT id FROM items").await,
        7
    );

    let objects = cluster.connect_object_store();
    let short_lived = objects.with_timeout(std::time::Duration::from_millis(200));
    cluster
        .inject_faults(&["--outage", "--method", "put", "--prefix", "test/"])
        .await;
    for index in 0..12 {
        assert!(
            short_lived
                .put_object(&format!("test/{index}"), "x".into())
                .await
                .is_err()
        );
    }
    assert_eq!(objects.list_objects("test").await.unwrap(), []);
    let failure = cluster
        .expect_failure(&["object-store", "fault", "--error-rate=5"])
        .await;
    assert_eq!(failure.exit_code, Some(2));
    assert_eq!(
        cluster
            .run_command(&["object-store", "fault", "--clear"])
            .await,
        json!({"faults": []})
    );
    objects.put_object("test/0", "x".into()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn controller_refuses_a_store_without_conditional_writes() {
    let cluster = TestCluster::start().await;
    cluster.kill_node("controller-1");
    cluster
        .inject_faults(&["--ignore-preconditions", "--prefix=checks/"])
        .await;
    let failure = cluster.try_start_all_nodes().await.unwrap_err();
    assert!(
        failure
            .get_message()
            .contains("does not support conditional writes"),
        "{failure:?}"
    );
    let is_down = async || cluster.get_node("controller-1").state == NodeState::Down;
    wait_until("the controller has exited", is_down).await;
}

#[tokio::test]
async fn bash_completes_a_subcommand() {
    let cluster = TestCluster::builder().prepare();
    let script = cluster
        .build_command()
        .args(["completion", "bash"])
        .output()
        .await
        .unwrap();
    let path = cluster.get_scratch_directory().join("completion.bash");
    std::fs::write(&path, script.stdout).unwrap();
    let test = r#"source "$0"; COMP_WORDS=(bunting object-store fa); COMP_CWORD=2
                  _bunting bunting fa object-store; echo "${COMPREPLY[*]}""#;
    let output = std::process::Command::new("bash")
        .args(["-c", test])
        .arg(path)
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "fault\n");
}
