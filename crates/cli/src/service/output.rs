//! Results go to standard output, as text or as JSON. Everything else goes to standard error.

use serde::Serialize;
use serde_json::Value;
use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::mpsc;
use std::time::Duration;
use tallyguard_daemon::logging::{self, Style};
use tracing::level_filters::LevelFilter;

const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct OutputFlags {
    /// Print only JSON on standard output, and log JSON lines to standard error.
    #[arg(long, global = true)]
    json: bool,
    /// The least severe level to log: off, error, warn, info, debug or trace.
    #[arg(long, global = true, value_name = "LEVEL", env = "TALLYGUARD_LOG")]
    #[arg(default_value = "info")]
    log: LevelFilter,
}

impl OutputFlags {
    /// Logs to standard error while `command` runs, and exits with the code that it returns.
    pub fn run(self, command: impl FnOnce(OutputMode) -> u8) -> ExitCode {
        if let Err(error) =
            logging::start(if self.json { Style::Json } else { Style::Text }, self.log)
        {
            eprintln!("error: cannot start a thread for the log: {error}");
            return ExitCode::FAILURE;
        }
        let exit = command(OutputMode::new(self.json));
        logging::flush();
        exit.into()
    }
}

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
        Self::tell_systemd();
        self.print_or_skip(value, text)
    }

    /// Ends the wait of `systemctl start`, if there is one.
    pub fn tell_systemd() {
        if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
            tracing::warn!(%error, "cannot tell systemd that the service is ready");
        }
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
}

/// Ends the process before its log has started. Under `--json` it first calls `print_json`.
pub fn exit_on_bad_arguments(error: &clap::Error, print_json: impl FnOnce()) -> ! {
    if !error.use_stderr() || std::env::args_os().all(|argument| argument != "--json") {
        error.exit()
    }
    print_json();
    let line = format!("{}\n", serde_json::json!({"message": error.to_string().trim_end()}));
    io::stderr().write_all(line.as_bytes()).ok();
    std::process::exit(error.exit_code())
}
