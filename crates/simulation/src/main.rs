//! Runs a range of simulation seeds.

use clap::Parser;
use parking_lot::Mutex;
use simulation::{
    Violation,
    seeded::{Report, run_seed},
};
use std::{
    collections::BTreeMap,
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering},
};

/// Runs the deterministic simulation, and prints how often each kind of event occurred
#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    #[arg(long, default_value_t = 8)]
    thread_count: usize,
    /// Print each event
    #[arg(long)]
    trace: bool,
    /// Run each seed twice, and fail if the two runs differ
    #[arg(long)]
    check_replay: bool,
    /// Run the remaining seeds after a failure
    #[arg(long)]
    keep_going: bool,
}

fn check_seed(seed: u64, options: &Options) -> Result<Report, Violation> {
    let report = run_seed(seed, options.trace)?;
    if options.check_replay && run_seed(seed, false)? != report {
        return Err(format!("seed {seed} differs between two runs"));
    }
    Ok(report)
}

fn main() -> ExitCode {
    let options = Options::parse();
    let next_index = AtomicU64::new(0);
    let totals = Mutex::new(BTreeMap::<&str, u64>::new());
    let run_seeds = || {
        while let index = next_index.fetch_add(1, Ordering::Relaxed)
            && index < options.seed_count
            && (options.keep_going || !totals.lock().contains_key("failed seeds"))
        {
            let counters = match check_seed(options.first_seed + index, &options) {
                Ok(report) => report
                    .counters
                    .into_iter()
                    .chain([("passed seeds", 1)])
                    .collect(),
                Err(violation) => {
                    println!("{violation}");
                    vec![("failed seeds", 1)]
                }
            };
            for (name, count) in counters {
                *totals.lock().entry(name).or_default() += count;
            }
        }
    };
    std::thread::scope(|scope| {
        (0..options.thread_count).for_each(|_| drop(scope.spawn(run_seeds)))
    });
    let totals = totals.into_inner();
    totals
        .iter()
        .for_each(|(name, count)| println!("{count:>12} {name}"));
    ExitCode::from(u8::from(totals.contains_key("failed seeds")))
}
