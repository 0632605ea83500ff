//! Stores each run's compute time and log volume by the hour.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};
use tokio_util::sync::CancellationToken;
use types::{
    BranchKey, Timestamp,
    reports::{HourlyUsage, USAGE_FORMAT, format_time_key, format_usage_prefix, truncate_to_hour},
};

/// Bounds the usage that a host's crash loses.
const UPLOAD_INTERVAL: Duration = Duration::from_secs(300);
/// A sample counts as at most two intervals, so a paused host does not count the pause.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(5);
const HOUR: Duration = Duration::from_secs(3600);

/// Meters a run until `ended`. `count_log_bytes` returns the log that it has made durable so far.
pub async fn meter_run(
    node: node::Node,
    key: BranchKey,
    count_log_bytes: impl Fn() -> u64,
    ended: CancellationToken,
) {
    // Sampling does not wait for uploads, so an outage of the store adds no compute time.
    let (sender, mut receiver) =
        tokio::sync::watch::channel(BTreeMap::<Timestamp, HourlyUsage>::new());
    let sample = async move {
        let (mut sampled_at, mut counted_bytes, mut is_ended) = (Timestamp::now(), 0, false);
        let mut uploaded_at = Instant::now();
        while !is_ended {
            let hour = truncate_to_hour(sampled_at);
            let delay = SAMPLE_INTERVAL.min((hour + HOUR).duration_since(sampled_at));
            is_ended = ended
                .run_until_cancelled(tokio::time::sleep(delay))
                .await
                .is_none();
            let (now, log_bytes) = (Timestamp::now(), count_log_bytes().max(counted_bytes));
            let is_due = is_ended || now >= hour + HOUR || uploaded_at.elapsed() >= UPLOAD_INTERVAL;
            if is_due {
                uploaded_at = Instant::now();
            }
            sender.send_if_modified(|hours| {
                let usage = hours.entry(hour).or_insert_with(|| HourlyUsage {
                    branch: key.branch,
                    intervals: Vec::new(),
                    log_bytes: 0,
                });
                let end = now.min(sampled_at + SAMPLE_INTERVAL * 2).min(hour + HOUR);
                usage.add_interval(sampled_at..end);
                usage.log_bytes += log_bytes - counted_bytes;
                is_due
            });
            (sampled_at, counted_bytes) = (now, log_bytes);
        }
    };
    let (prefix, run_id) = (format_usage_prefix(key.tenant), rand::random::<u64>());
    let format_key = |hour| {
        format!(
            "{}-{}-{run_id:016x}",
            format_time_key(&prefix, hour),
            key.branch
        )
    };
    let (samples, stored_hour) = (receiver.clone(), parking_lot::Mutex::new(Timestamp::ZERO));
    let upload = async {
        let mut has_failed = false;
        while std::mem::take(&mut has_failed) || receiver.changed().await.is_ok() {
            let hours = Vec::from_iter(
                receiver
                    .borrow_and_update()
                    .range(*stored_hour.lock()..)
                    .map(|(hour, usage)| (*hour, usage.clone())),
            );
            for (hour, usage) in hours {
                let name = format_key(hour);
                if let Err(error) = node
                    .objects
                    .put_object(&name, USAGE_FORMAT.encode(&usage).into())
                    .await
                {
                    tracing::info!(name, %error, "cannot store the usage yet");
                    tokio::time::sleep(RETRY_DELAY).await;
                    has_failed = true;
                    break;
                }
                *stored_hour.lock() = hour;
            }
        }
    };
    // The host may exit before the last upload succeeds.
    let sample_and_save = async {
        sample.await;
        let hours = samples.borrow().clone().split_off(&stored_hour.lock());
        for (hour, usage) in &hours {
            let (name, bytes) = (format_key(*hour), USAGE_FORMAT.encode(usage));
            if let Err(error) = node.save_pending_upload(&name, &bytes).await {
                tracing::warn!(name, %error, "cannot save the usage on this disk");
            }
        }
        hours
    };
    let (saved_hours, ()) = tokio::join!(sample_and_save, upload);
    for hour in saved_hours.into_keys() {
        node.remove_pending_upload(&format_key(hour)).await;
    }
}
