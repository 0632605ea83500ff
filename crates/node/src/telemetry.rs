//! Logs on stderr, and the HTTP endpoints `/metrics` and `/health`.

use crate::Role;
use axum::{http::StatusCode, routing::get};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

const HISTOGRAM_UPKEEP_INTERVAL: Duration = Duration::from_secs(5);
const DURATION_BUCKET_SECONDS: [f64; 16] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5,
    10.0, 60.0,
];

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Only the first call in a process has an effect.
pub fn init_logging(format: LogFormat) {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("BUNTING_LOG")
        .from_env_lossy()
        // It logs every DNS query at the level info.
        .add_directive("hickory_server=error".parse().expect("a valid directive"))
        // Its debug messages hold whole statements, and one of those sets a password verifier.
        .add_directive("tokio_postgres=warn".parse().expect("a valid directive"));
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(std::io::stderr);
    let _ = match format {
        LogFormat::Text => builder.try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
}

/// An alert on a counter's increase needs the series to exist before the first event.
fn get_alert_counters(role: Role) -> &'static [&'static str] {
    match role {
        Role::LogNode => &["bunting_log_node_upload_errors_total"],
        Role::PageNode => &[
            "bunting_page_layer_damage_total",
            "bunting_page_ingest_errors_total",
        ],
        Role::Controller => &[
            "bunting_controller_maintenance_failures_total",
            "bunting_controller_missing_confirmations_total",
            "bunting_controller_purge_failures_total",
            "bunting_controller_held_cleanups_total",
            "bunting_controller_held_horizons_total",
            "bunting_controller_unkept_records_total",
            "bunting_controller_scrub_repairs_total",
            "bunting_controller_verification_problems_total",
        ],
        Role::ComputeHost => &[
            "bunting_compute_saved_state_losses_total",
            "bunting_compute_log_stalls_total",
            "bunting_compute_start_failures_total",
            "bunting_compute_unenforced_limits_total",
        ],
        Role::Proxy => &[],
        Role::BackupNode => &["bunting_backup_failures_total"],
    }
}

#[derive(Clone)]
pub(crate) struct Telemetry {
    recorder: PrometheusHandle,
    is_healthy: Arc<AtomicBool>,
    pub(crate) transient_metrics: Arc<parking_lot::Mutex<String>>,
}

impl Telemetry {
    /// Without an `address`, only other nodes can read the metrics.
    pub(crate) fn start(role: Role, address: Option<SocketAddr>) -> anyhow::Result<Self> {
        let recorder = PrometheusBuilder::new()
            .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &DURATION_BUCKET_SECONDS)?
            .install_recorder()?;
        for name in get_alert_counters(role) {
            metrics::counter!(*name).increment(0);
        }
        metrics::counter!("bunting_object_store_errors_total").increment(0);
        let upkeep_recorder = recorder.clone();
        tasks::spawn_critical_loop("histogram upkeep", async move {
            loop {
                tokio::time::sleep(HISTOGRAM_UPKEEP_INTERVAL).await;
                // A busy node has recorded enough samples for several milliseconds of work.
                let recorder = upkeep_recorder.clone();
                let _ = tokio::task::spawn_blocking(move || recorder.run_upkeep()).await;
            }
        });
        let telemetry = Self {
            recorder,
            is_healthy: Arc::default(),
            transient_metrics: Arc::default(),
        };
        let Some(address) = address else {
            return Ok(telemetry);
        };
        let listener = crate::bind_listener(address)?;
        let is_healthy = telemetry.is_healthy.clone();
        let get_health = async move || {
            if is_healthy.load(Ordering::Relaxed) {
                (StatusCode::OK, "serving\n")
            } else {
                (StatusCode::SERVICE_UNAVAILABLE, "starting or stopping\n")
            }
        };
        let source = telemetry.clone();
        let get_metrics = async move || source.render_metrics();
        let router = axum::Router::new()
            .route("/metrics", get(get_metrics))
            .route("/health", get(get_health));
        tasks::spawn_critical_loop(
            "the metrics listener",
            axum::serve(listener, router).into_future(),
        );
        Ok(telemetry)
    }

    pub(crate) fn render_metrics(&self) -> String {
        if let Ok(stat) = procfs::process::Process::myself().and_then(|process| process.stat()) {
            let microseconds = (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second();
            metrics::counter!("bunting_cpu_microseconds_total").absolute(microseconds);
        }
        self.recorder.render() + self.transient_metrics.lock().as_str()
    }

    pub(crate) fn set_healthy(&self, is_healthy: bool) {
        self.is_healthy.store(is_healthy, Ordering::Relaxed);
    }
}
