//! Reports the progress of an import on stderr.

use std::cell::Cell;
use std::io::{IsTerminal, Write};
use std::time::{Duration, Instant};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

/// Without a terminal, progress is one line in this interval.
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(5);

pub struct Progress {
    pub bar: ProgressBar,
    /// `None` on a terminal, where the bar is drawn.
    last_line_at: Cell<Option<Instant>>,
}

impl Progress {
    pub fn new(estimated_row_count: u64) -> Self {
        let template =
            "Copying rows {wide_bar} {percent:>3}%  {human_pos} of about {human_len}, {eta} left";
        let bar = ProgressBar::new(estimated_row_count)
            .with_style(ProgressStyle::with_template(template).expect("a valid template"));
        bar.enable_steady_tick(Duration::from_millis(200));
        let progress = Self {
            bar,
            last_line_at: (!std::io::stderr().is_terminal()).then(Instant::now).into(),
        };
        progress.print_line(&format!(
            "Copying about {} rows",
            HumanCount(estimated_row_count)
        ));
        progress
    }

    fn print_line(&self, line: &str) {
        if self.last_line_at.get().is_some() {
            // A panic on a closed pipe would skip the cleanup.
            let _ = writeln!(std::io::stderr(), "{line}");
        }
    }

    pub fn print_message(&self, message: &str) {
        self.bar.println(message);
        self.print_line(message);
    }

    pub fn add_rows(&self, row_count: u64) {
        let position = self.bar.position() + row_count;
        let length = self.bar.length().unwrap_or(0).max(position);
        self.bar.set_length(length);
        self.bar.set_position(position);
        if self
            .last_line_at
            .get()
            .is_some_and(|time| time.elapsed() >= PROGRESS_LINE_INTERVAL)
        {
            self.last_line_at.set(Some(Instant::now()));
            self.print_line(&format!(
                "Copied {} of about {} rows",
                HumanCount(position),
                HumanCount(length)
            ));
        }
    }

    pub fn start_step(&self, step: &'static str) {
        self.bar.set_style(
            ProgressStyle::with_template("{spinner} {msg} ({elapsed})").expect("a valid template"),
        );
        self.bar.set_message(step);
        self.print_line(step);
    }
}
