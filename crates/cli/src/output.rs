//! Results go to standard output, as text or as JSON. Everything else goes to standard error.

use serde::Serialize;
use serde_json::Value;
use std::fmt::Display;
use std::io::{self, Write};
use std::sync::mpsc;
use std::time::Duration;
use tallyguard_serve::logging::{self, Style};
use tracing::level_filters::LevelFilter;

const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy)]
pub struct OutputMode {
    pub json: bool,
}

impl OutputMode {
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

    /// Prints a server's `ready` line, and tells systemd if that started it.
    pub fn announce(self, value: &Value, text: impl Display) -> io::Result<()> {
        if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
            tracing::warn!(%error, "cannot tell systemd that the service is ready");
        }
        self.print_or_skip(value, text)
    }

    /// A server's output may have the log's reader, so it goes on without a line that cannot be
    /// written soon.
    pub fn print_or_skip(self, value: &Value, text: impl Display) -> io::Result<()> {
        let (value, text) = (value.clone(), text.to_string());
        let (finish, finished) = mpsc::channel();
        std::thread::Builder::new().spawn(move || finish.send(self.print(&value, text)))?;
        if let Ok(Err(error)) = finished.recv_timeout(ANNOUNCE_TIMEOUT) {
            tracing::warn!(%error, "cannot write to standard output");
        }
        Ok(())
    }

    pub fn log_to_stderr(self, level: LevelFilter) -> io::Result<()> {
        logging::start(if self.json { Style::Json } else { Style::Text }, level)
    }
}
