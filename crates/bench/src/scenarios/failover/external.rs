//! Faults that another program injects, on a cluster that may span many machines.
//!
//! Each line of standard input ends a window of the measurement, and names the next one.

use std::io::Write;
use std::time::Duration;

use anyhow::Context;
use futures::channel::{mpsc, oneshot};
use futures::{FutureExt, StreamExt, TryStreamExt};
use jiff::Timestamp;

use super::{Options, restores::Restores, summary::summarize_commits};
use crate::hosts::replace_hosts;
use crate::ledger::{Depth, Ledger};
use crate::report::Figures;
use crate::scenarios::main_job::get_latency;
use crate::systems::System;

const RATE_PERIOD: Duration = Duration::from_millis(100);
/// A window is reported once its restores have ended, which can be during a later window.
const UNREPORTED_WINDOWS_MAX: usize = 256;

pub(super) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let mut rate_file: Box<dyn Write> = match &options.rate_file {
        Some(path) => Box::new(
            std::fs::File::create(path)
                .with_context(|| format!("cannot create {}", path.display()))?,
        ),
        None => Box::new(std::io::sink()),
    };
    writeln!(rate_file, "window,unix_seconds,tps,latency_max_ms")?;
    let (source, ledger) = &options.ledger.create_ledger(system).await?;
    system.finish_loading().await?;
    let url = replace_hosts(&source.url, &options.proxy_addresses);
    let load_options = options.ledger.get_load_options();
    let rate = options.get_rate()?;
    let load = ledger.start_reconnecting_load(&url, load_options, options.client_timeout);
    let load = load.await?;
    eprintln!("committing; each line of standard input names a new window");
    let restores = &Restores {
        system,
        source,
        ledger,
        options,
    };
    let measure_window = |(name, end): (String, oneshot::Receiver<()>)| async move {
        let (start, end) = (Timestamp::now(), end.map(|_| Timestamp::now()).shared());
        let (restore_results, end) = tokio::join!(restores.measure_until(end.clone()), end);
        let mut results = summarize_commits(ledger, start..end, rate);
        results.extend(restore_results.with_context(|| format!("in window {name}"))?);
        anyhow::Ok((name, start..end, results))
    };
    let windows = read_windows().map(measure_window);
    let mut windows = std::pin::pin!(windows.buffered(UNREPORTED_WINDOWS_MAX));
    let mut figures = Figures::default();
    while !load.has_failed()
        && let Some((name, period, results)) = windows.try_next().await?
    {
        rate_file.write_all(format_rates(ledger, &name, period).as_bytes())?;
        let mut window_figures = Figures::default();
        for (figure_name, value) in results {
            window_figures.add_figure(format!("{name}.{figure_name}"), value);
        }
        eprintln!("{}", serde_json::to_string(&window_figures)?);
        figures.append_figures(window_figures);
    }
    load.stop_writers().await?;
    eprintln!("checking the rows");
    let depth = if ledger.is_large() {
        Depth::Sample
    } else {
        Depth::Full
    };
    let client = crate::connect_client(&url).await?;
    ledger.reconcile_database(&client, depth).await?;
    Ok(figures)
}

/// Yields each window's name when it starts, with a receiver that completes at its end.
fn read_windows() -> mpsc::UnboundedReceiver<(String, oneshot::Receiver<()>)> {
    let (sender, windows) = mpsc::unbounded();
    // A read of `tokio::io::stdin` would block the runtime's shutdown after an error.
    std::thread::spawn(move || {
        let mut end_sender = None;
        for line in std::io::stdin().lines().map_while(Result::ok) {
            let name = line.trim();
            if name.is_empty() {
                continue;
            }
            let (next_end_sender, end) = oneshot::channel();
            end_sender.replace(next_end_sender);
            if sender.unbounded_send((name.to_owned(), end)).is_err() {
                return;
            }
        }
    });
    windows
}

/// Returns a CSV row for each whole `RATE_PERIOD` of the window.
fn format_rates(ledger: &Ledger, name: &str, window: std::ops::Range<Timestamp>) -> String {
    let name = name.replace('"', "\"\"");
    let format_row = |start: Timestamp| {
        let commits = ledger.find_commits(start, start + RATE_PERIOD);
        let latency_max = commits.iter().map(get_latency).max().unwrap_or_default();
        format!(
            "\"{name}\",{:.3},{:.0},{}\n",
            start.as_duration().as_secs_f64(),
            commits.len() as f64 / RATE_PERIOD.as_secs_f64(),
            latency_max.as_millis(),
        )
    };
    std::iter::successors(Some(window.start), |start| Some(*start + RATE_PERIOD))
        .take_while(|start| *start + RATE_PERIOD <= window.end)
        .map(format_row)
        .collect()
}
