//! Results go to standard output, as text or as JSON. Everything else goes to standard error.

use serde::Serialize;
use serde_json::Value;
use std::fmt::Display;
use std::io::{self, Write};
use std::sync::mpsc;
use std::time::Duration;
use tallyguard_serve::logging::{self, Style};
use tracing::level_filters::LevelFilter;

const ANNOUNCE_PATIENCE: Duration = Duration::from_secs(1);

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

    /// Prints a server's `ready` line. Its reader may be the log's, so the server goes on without
    /// the line if it cannot be written soon.
    pub fn announce(self, value: &Value, text: impl Display) -> io::Result<()> {
        let (value, text) = (value.clone(), text.to_string());
        let (finish, finished) = mpsc::channel();
        std::thread::Builder::new().spawn(move || finish.send(self.print(&value, text)))?;
        if let Ok(Err(error)) = finished.recv_timeout(ANNOUNCE_PATIENCE) {
            tracing::warn!(%error, "cannot print the ready line");
        }
        Ok(())
    }

    pub fn log_to_stderr(self, level: LevelFilter) -> io::Result<()> {
        logging::start(if self.json { Style::Json } else { Style::Text }, level)
    }
}
