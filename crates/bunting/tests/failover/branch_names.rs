//! The DNS names in branch URLs, and routing by the TLS server name.

use std::time::Duration;

use hickory_proto::op::{Message, Query, ResponseCode};
use hickory_proto::rr::{Name, RecordType};
use test_cluster::{Branch, TestCluster, wait_for_value, wait_until};
use tokio::net::UdpSocket;

pub const DOMAIN: &str = "db.bunting.test";

async fn send_query(server: &str, name: &str, record_type: RecordType) -> Message {
    let mut query = Message::query();
    query.add_query(Query::query(Name::from_ascii(name).unwrap(), record_type));
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    socket
        .send_to(&query.to_vec().unwrap(), server)
        .await
        .unwrap();
    let mut buffer = [0; 512];
    let length = socket.recv(&mut buffer).await.unwrap();
    Message::from_vec(&buffer[..length]).unwrap()
}

async fn resolve_name(server: &str, name: &str) -> Vec<String> {
    let answers = send_query(server, name, RecordType::A).await.answers;
    answers
        .iter()
        .map(|record| record.data.to_string())
        .collect()
}

/// Returns the public address of the proxy on the machine of `node`. Nothing connects to it.
fn format_address(node: &str) -> String {
    format!("127.0.1.{}", node.rsplit_once('-').unwrap().1)
}

fn get_host_name(branch: &Branch) -> &str {
    let address = branch.url.split_once('@').unwrap().1;
    address.split_once(':').unwrap().0
}

/// Returns the paths of the certificate and of its key.
pub fn create_wildcard_certificate(cluster: &TestCluster) -> [String; 2] {
    let certified = rcgen::generate_simple_self_signed([format!("*.{DOMAIN}")]).unwrap();
    let directory = cluster.get_scratch_directory().display();
    let [certificate, key] = ["pem", "key"].map(|suffix| format!("{directory}/wildcard.{suffix}"));
    std::fs::write(&certificate, certified.cert.pem()).unwrap();
    std::fs::write(&key, certified.signing_key.serialize_pem()).unwrap();
    [certificate, key]
}

/// Connects to the first proxy with the branch's host name, and returns psql's output or error.
pub async fn run_psql(cluster: &TestCluster, branch: &Branch, user: &str) -> String {
    let parameters = format!(
        "host={} hostaddr=127.0.0.1 port={} user={user} password={} dbname=app sslmode=verify-full sslrootcert={}",
        get_host_name(branch),
        cluster.get_base_port(),
        branch.get_password(),
        cluster
            .get_scratch_directory()
            .join("wildcard.pem")
            .display(),
    );
    let mut command = tokio::process::Command::new(test_cluster::get_postgres_program("psql"));
    let output = command
        .args(["-XAtc", "SELECT current_user", &parameters])
        .output()
        .await
        .unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_name_resolves_to_the_proxy_beside_its_compute() {
    let ports = local_cluster::PortBlock::reserve().unwrap();
    let server = &format!("127.0.0.1:{}", ports.base_port);
    let cluster = TestCluster::builder()
        .with_arguments("--compute-hosts 3 --proxies 3 --controllers 2".split(' '))
        .with_environment("BUNTING_BRANCH_DOMAIN", "DB.bunting.test.:5432")
        .with_environment("BUNTING_SUCCESSOR_CPU_MILLICORES", 0)
        .start()
        .await;
    let [certificate, key] = create_wildcard_certificate(&cluster);
    for node in
        (1..=3).flat_map(|number| ["compute", "proxy"].map(|role| format!("{role}-{number}")))
    {
        let address = &format_address(&node)[..];
        let environment = [
            ("BUNTING_MACHINE", address),
            ("BUNTING_PUBLIC_ADDRESS", address),
            ("BUNTING_TLS_CERTIFICATE", &certificate),
            ("BUNTING_TLS_KEY", &key),
        ];
        cluster.stop_node(&node).await;
        cluster
            .start_node_with_environment(&node, &environment)
            .await;
    }
    let [tenant_name, branch_name] = ["Te_", "Br-"].map(|text| text.repeat(21));
    let main = cluster.create_tenant(&tenant_name).await;
    let branch = &cluster.create_branch(&main, &branch_name).await;
    let name = get_host_name(branch);
    cluster.suspend_compute(branch).await;

    // No running controller has issued the URL.
    cluster.restart_node("controller-1").await;
    cluster.stop_node("controller-2").await;
    let environment = [
        ("BUNTING_DNS_LISTEN", &server[..]),
        ("BUNTING_NAME_SERVER", "ns.bunting.test"),
    ];
    cluster
        .start_node_with_environment("controller-2", &environment)
        .await;
    wait_until("the answer lists every proxy", async || {
        resolve_name(server, name).await.len() == 3
    })
    .await;
    assert!(cluster.show_branch(branch).await["compute"].is_null());

    let count_requests = async || {
        cluster
            .get_object_store_statistics()
            .await
            .count_requests(None, None)
    };
    let request_count = count_requests().await;
    for index in 0..2000 {
        assert_eq!(
            resolve_name(server, &format!("{index:032}.{DOMAIN}"))
                .await
                .len(),
            3
        );
        assert_eq!(resolve_name(server, name).await.len(), 3);
    }
    assert!(count_requests().await - request_count < 1000);
    for (name, record_type, expected) in [
        (DOMAIN, RecordType::SOA, (ResponseCode::NoError, 1, 0)),
        (DOMAIN, RecordType::NS, (ResponseCode::NoError, 1, 0)),
        (name, RecordType::AAAA, (ResponseCode::NoError, 0, 1)),
        (DOMAIN, RecordType::AXFR, (ResponseCode::Refused, 0, 0)),
        ("other.test", RecordType::A, (ResponseCode::Refused, 0, 0)),
    ] {
        let response = send_query(server, name, record_type).await;
        assert_eq!(
            (
                response.metadata.response_code,
                response.answers.len(),
                response.authorities.len()
            ),
            expected
        );
    }

    // Each branch has its own password, so a login proves the route.
    for user in [
        "owner".to_owned(),
        format!("owner.{tenant_name}.{branch_name}"),
    ] {
        assert_eq!(run_psql(&cluster, branch, &user).await, "owner\n");
    }
    let error = run_psql(&cluster, branch, &format!("owner.{tenant_name}.main")).await;
    assert!(error.contains("two branches"), "{error}");

    let local_address = format!("127.0.0.1:{}", cluster.get_base_port());
    let url = branch.url.replace(&format!("{name}:5432"), &local_address);
    let _client = test_cluster::connect_client(url.trim_end_matches("?sslmode=require")).await;
    let hosts = wait_for_value(
        "the compute has a successor",
        Duration::from_secs(60),
        async || {
            let compute = cluster.show_branch(branch).await["compute"].take();
            Some(
                [
                    compute["host"].as_str()?,
                    compute["successor_host"].as_str()?,
                ]
                .map(str::to_owned),
            )
        },
    )
    .await;
    let expected = hosts.each_ref().map(|host| format_address(host));
    wait_until("the writer's proxy precedes the successor's", async || {
        resolve_name(server, &name.to_uppercase())
            .await
            .starts_with(&expected)
    })
    .await;

    cluster.inject_faults(&["--outage"]).await;
    cluster.kill_node(&hosts[0]);
    wait_until("the successor's proxy is first", async || {
        resolve_name(server, name).await.starts_with(&expected[1..])
    })
    .await;
    assert_eq!(run_psql(&cluster, branch, "owner").await, "owner\n");
    cluster.kill_node(&hosts[1].replace("compute", "proxy"));
    wait_until("the answer omits the killed proxy", async || {
        let addresses = resolve_name(server, name).await;
        addresses.len() == 2 && !addresses.contains(&expected[1])
    })
    .await;
    cluster.clear_faults().await;
}
