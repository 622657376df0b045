//! Results go to standard output, as text or as JSON. Everything else goes to standard error.

use serde::Serialize;
use std::fmt::Display;
use std::io::{self, Write};
use tracing::level_filters::LevelFilter;

#[derive(Debug, Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    pub fn new(json: bool) -> Self {
        Self { json }
    }

    /// Prints `value` as one line with `--json`, and `text` without.
    pub fn print(self, value: &impl Serialize, text: impl Display) -> io::Result<()> {
        let mut stdout = io::stdout().lock();
        if self.json {
            serde_json::to_writer(&mut stdout, value)?;
            writeln!(stdout)
        } else {
            writeln!(stdout, "{text}")
        }
    }

    pub fn log_to_stderr(self, level: LevelFilter) {
        let logs = tracing_subscriber::fmt().with_max_level(level).with_writer(io::stderr);
        if self.json {
            logs.json().flatten_event(true).init()
        } else {
            logs.with_target(false).init()
        }
    }
}
