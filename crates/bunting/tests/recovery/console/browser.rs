//! Headless Chromium, driven through ChromeDriver. Both are found on `PATH`.

use fantoccini::actions::{InputSource, MOUSE_BUTTON_LEFT, MouseActions, PointerAction};
use fantoccini::{Client, ClientBuilder, Locator, elements::Element, key::Key};
use hyper_util::client::legacy::connect::HttpConnector;
use serde_json::{Value, json};
use std::os::unix::{fs::MetadataExt, process::CommandExt};
use std::process::{Child, Command, Stdio};
use test_cluster::{TestCluster, WAIT_TIMEOUT, wait_for_value, wait_until};

const DRIVER_PORT_OFFSET: u16 = 80;

/// The driver and the browser share a process group, which ends when this shell's input closes.
const RUN_DRIVER: &str = r#"
command -v chromedriver >/dev/null || { echo "chromedriver is missing; run: make chromium" >&2; exit 1; }
chromedriver --port="$1" >/dev/null & read -r _; kill -KILL 0"#;

pub struct Browser {
    pub client: Client,
    driver: Child,
    port: u16,
}

impl Browser {
    /// Starts a browser in the time zone Europe/Berlin, whose viewport is `width` pixels wide.
    pub async fn start(cluster: &TestCluster, width: u32) -> Self {
        let (port, directory) = (
            cluster.get_base_port() + DRIVER_PORT_OFFSET,
            cluster.get_scratch_directory(),
        );
        let is_listening = async || {
            tokio::net::TcpStream::connect(("127.0.0.1", port))
                .await
                .is_ok()
        };
        // A dropped browser's driver has been killed, but may not have closed its socket yet.
        wait_until("the driver's port is free", async || !is_listening().await).await;
        let mut command = Command::new("sh");
        command
            .args(["-c", RUN_DRIVER, "sh", &port.to_string()])
            .env("TZ", "Europe/Berlin")
            .env("HOME", directory)
            .env("TMPDIR", directory);
        let driver = command
            .stdin(Stdio::piped())
            .process_group(0)
            .spawn()
            .unwrap();
        let mut arguments = vec![
            "--headless",
            "--window-size=1280,900",
            "--hide-scrollbars",
            "--disable-gpu",
            "--disable-quic",
            "--disable-dev-shm-usage",
            "--disable-background-networking",
            "--disable-component-update",
            "--no-proxy-server",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        ];
        // Chromium refuses to start its sandbox as root.
        if std::fs::metadata("/proc/self").unwrap().uid() == 0 {
            arguments.push("--no-sandbox");
        }
        let mut options = json!({
            "args": arguments,
            "mobileEmulation": {"deviceMetrics": {"width": width, "height": 844, "touch": false, "mobile": false}},
        });
        if let Some(path) = std::env::split_paths(&std::env::var_os("PATH").unwrap())
            .map(|directory| directory.join("chromium"))
            .find(|path| path.exists())
        {
            options["binary"] = json!(path);
        }
        wait_until("ChromeDriver listens", is_listening).await;
        let mut builder = ClientBuilder::new(HttpConnector::new());
        builder.capabilities(
            [
                ("goog:chromeOptions".to_owned(), options),
                // A test cluster's certificate is self-signed.
                ("acceptInsecureCerts".to_owned(), json!(true)),
            ]
            .into_iter()
            .collect(),
        );
        let client = builder
            .connect(&format!("http://127.0.0.1:{port}"))
            .await
            .unwrap();
        Self {
            client,
            driver,
            port,
        }
    }

    /// Waits for a visible element that matches the CSS `selector`.
    pub async fn find_element(&self, selector: &str) -> Element {
        wait_for_value(
            &format!("{selector} is visible"),
            WAIT_TIMEOUT,
            async || {
                let element = self.client.find(Locator::Css(selector)).await.ok()?;
                element.is_displayed().await.ok()?.then_some(element)
            },
        )
        .await
    }

    /// Clicks the element once it is enabled. A refresh of the page may replace it meanwhile.
    pub async fn click_element(&self, selector: &str) {
        wait_until(&format!("{selector} accepts a click"), async || {
            let element = self
                .find_element(&format!("{selector}:not(:disabled)"))
                .await;
            match element.click().await {
                Err(error) if error.is_stale_element_reference() => false,
                result => result.map(|()| true).unwrap(),
            }
        })
        .await;
    }

    /// Sends keys to the element that has the focus.
    pub async fn press_keys(&self, keys: &str) {
        let element = self.client.active_element().await.unwrap();
        element.send_keys(keys).await.unwrap();
    }

    pub async fn replace_text(&self, selector: &str, text: &str) {
        let keys = [&*Key::Control, "a", &Key::Null, &Key::Backspace, text].concat();
        self.find_element(selector)
            .await
            .send_keys(&keys)
            .await
            .unwrap();
    }

    /// Replaces the text of an input, and presses Enter.
    pub async fn submit_text(&self, selector: &str, text: &str) {
        self.replace_text(selector, &format!("{text}\n")).await;
    }

    pub async fn get_input_value(&self, selector: &str) -> String {
        self.find_element(selector)
            .await
            .prop("value")
            .await
            .unwrap()
            .unwrap()
    }

    pub async fn run_script(&self, script: &str, argument: impl Into<Value>) -> Value {
        self.client
            .execute(script, vec![argument.into()])
            .await
            .unwrap()
    }

    /// Waits until the visible elements that match `selector` contain the texts `expected`, in order.
    pub async fn wait_for_texts(&self, selector: &str, expected: &[&str]) {
        let script = "return [...document.querySelectorAll(arguments[0])].filter(it => it.checkVisibility()).map(it => it.textContent)";
        wait_until(&format!("{selector} shows {expected:?}"), async || {
            let texts: Vec<String> =
                serde_json::from_value(self.run_script(script, selector).await).unwrap();
            texts.len() == expected.len()
                && texts
                    .iter()
                    .zip(expected)
                    .all(|(text, expected)| text.contains(expected))
        })
        .await;
    }

    /// Calls a method of the DevTools protocol.
    pub async fn call_devtools(&self, method: &str, parameters: Value) {
        let session = self.client.session_id().await.unwrap().unwrap();
        let url = format!(
            "http://127.0.0.1:{}/session/{session}/goog/cdp/execute",
            self.port
        );
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = client
            .post(url)
            .json(&json!({"cmd": method, "params": parameters}));
        request.send().await.unwrap().error_for_status().unwrap();
    }

    pub async fn move_mouse(&self, (x, y): (f64, f64)) {
        let action = PointerAction::MoveTo {
            duration: None,
            x,
            y,
        };
        self.client
            .perform_actions(MouseActions::new("mouse".to_owned()).then(action))
            .await
            .unwrap();
    }

    /// Presses the mouse button at `start`, and releases it at `end`.
    pub async fn drag_mouse(&self, start: (f64, f64), end: (f64, f64)) {
        let move_to = |(x, y)| PointerAction::MoveTo {
            duration: None,
            x,
            y,
        };
        let actions = MouseActions::new("mouse".to_owned())
            .then(move_to(start))
            .then(PointerAction::Down {
                button: MOUSE_BUTTON_LEFT,
            })
            .then(move_to(end))
            .then(PointerAction::Up {
                button: MOUSE_BUTTON_LEFT,
            });
        self.client.perform_actions(actions).await.unwrap();
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // Waiting closes the shell's input.
        self.driver.wait().unwrap();
    }
}
