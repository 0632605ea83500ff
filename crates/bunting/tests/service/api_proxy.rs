//! A proxy between the command line and a controller, which delays requests as a pause does.

use std::sync::{Arc, Mutex};

use serde_json::Value;
use test_cluster::TestCluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{RwLock, oneshot};

pub struct ApiProxy {
    pub url: String,
    controller_address: String,
    /// Receives the next request that is not a GET, in place of the controller.
    interceptor: Mutex<Option<oneshot::Sender<Vec<u8>>>>,
    /// No request is forwarded while this is locked for writing.
    pub forwarding_lock: RwLock<()>,
    pub request_arrived: tokio::sync::Notify,
    /// Like `forwarding_lock`, for the methods PUT and DELETE.
    pub change_lock: RwLock<()>,
    pub deletion_arrived: tokio::sync::Notify,
    /// From the next request that is not a GET, nothing is forwarded for this long.
    pub stall_duration: Mutex<Option<std::time::Duration>>,
}

impl ApiProxy {
    pub async fn start(cluster: &TestCluster) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let controller_url = cluster.open_local_cluster().get_api_urls().remove(0);
        let proxy = Arc::new(Self {
            url: format!("http://{}", listener.local_addr().unwrap()),
            controller_address: controller_url.replace("http://", ""),
            interceptor: Mutex::default(),
            forwarding_lock: RwLock::default(),
            request_arrived: Default::default(),
            change_lock: RwLock::default(),
            deletion_arrived: Default::default(),
            stall_duration: Mutex::default(),
        });
        let server = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(server.clone().forward_requests(client));
            }
        });
        proxy
    }

    async fn forward_requests(self: Arc<Self>, mut client: TcpStream) -> std::io::Result<u64> {
        let mut server = TcpStream::connect(&self.controller_address).await?;
        let (mut client_reader, mut client_writer) = client.split();
        let (mut server_reader, mut server_writer) = server.split();
        let forward = async {
            loop {
                let request = read_message(&mut client_reader).await?;
                self.request_arrived.notify_one();
                let is_change = !request.starts_with(b"GET");
                let interceptor = self.interceptor.lock().unwrap().take_if(|_| is_change);
                if let Some(interceptor) = interceptor {
                    interceptor.send(request).unwrap();
                    return Ok(0);
                }
                if request.starts_with(b"DELETE") {
                    self.deletion_arrived.notify_one();
                }
                if is_change && !request.starts_with(b"POST") {
                    drop(self.change_lock.read().await);
                }
                let stall_duration = self.stall_duration.lock().unwrap().take_if(|_| is_change);
                if let Some(duration) = stall_duration {
                    let _guard = self.forwarding_lock.write().await;
                    tokio::time::sleep(duration).await;
                }
                drop(self.forwarding_lock.read().await);
                server_writer.write_all(&request).await?;
            }
        };
        tokio::select! {
            result = forward => result,
            result = tokio::io::copy(&mut server_reader, &mut client_writer) => result,
        }
    }

    /// Returns the command's JSON output, which may be an error.
    pub async fn run_command(&self, cluster: &TestCluster, command_line: &str) -> Value {
        let mut command = cluster.build_command();
        command.arg("--json").args(command_line.split(' ')).envs([
            ("BUNTING_API_URL", self.url.as_str()),
            (
                "BUNTING_API_TOKEN",
                cluster.open_local_cluster().get_api_token(),
            ),
        ]);
        serde_json::from_slice(&command.output().await.unwrap().stdout).unwrap()
    }

    /// Runs a command whose first attempt reaches the controller only after its repetition and
    /// after `later_step`. Returns the command's error code and the result of `later_step`.
    pub async fn run_with_late_attempt<T>(
        &self,
        cluster: &TestCluster,
        command_line: &str,
        later_step: impl Future<Output = T>,
    ) -> (Value, T) {
        let mut receiver = self.intercept_next_change();
        let output = self.run_command(cluster, command_line).await;
        let result = later_step.await;
        self.deliver_request(&receiver.try_recv().unwrap()).await;
        (output["error"]["code"].clone(), result)
    }

    /// The sender of the intercepted request gets no response.
    pub fn intercept_next_change(&self) -> oneshot::Receiver<Vec<u8>> {
        let (sender, receiver) = oneshot::channel();
        *self.interceptor.lock().unwrap() = Some(sender);
        receiver
    }

    pub async fn deliver_request(&self, request: &[u8]) {
        let mut server = TcpStream::connect(&self.controller_address).await.unwrap();
        server.write_all(request).await.unwrap();
        read_message(&mut server).await.unwrap();
    }
}

async fn read_message(stream: &mut (impl AsyncReadExt + Unpin)) -> std::io::Result<Vec<u8>> {
    let mut message = Vec::new();
    while !message.ends_with(b"\r\n\r\n") {
        message.push(stream.read_u8().await?);
    }
    let body_length = String::from_utf8_lossy(&message)
        .lines()
        .find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    stream
        .take(body_length.unwrap_or(0))
        .read_to_end(&mut message)
        .await?;
    Ok(message)
}
