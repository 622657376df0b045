//! A place for the adversarial host to work in, which leaves nothing behind.

use crate::failure::Exit;
use crate::output::OutputMode;
use anyhow::{Context, Result};
use serde::Serialize;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// A directory that goes when this is dropped, or when a signal ends the process.
pub struct Arena {
    dir: TempDir,
    output: OutputMode,
}

impl Arena {
    pub fn new(output: OutputMode) -> Result<Self> {
        let mut signals = Signals::new([SIGHUP, SIGINT, SIGTERM])?;
        let dir =
            TempDir::with_prefix("tallyguard-").context("cannot make a temporary directory")?;
        let path = dir.path().to_owned();
        std::thread::spawn(move || {
            if let Some(signal) = signals.forever().next() {
                remove_while_in_use(&path);
                // Every process that we started dies with us.
                std::process::exit(128 + signal);
            }
        });
        Ok(Self { dir, output })
    }

    pub fn mesh_dir(&self) -> PathBuf {
        self.dir.path().join("mesh")
    }

    /// Shows progress: as the result for people, and beside the result with `--json`.
    pub fn narrate(&self, line: &str) {
        // A reader that has gone is no reason to stop before cleaning up.
        let _ = if self.output.json {
            writeln!(io::stderr(), "{line}")
        } else {
            writeln!(io::stdout(), "{line}")
        };
    }

    pub fn conclude(self, report: &impl Serialize, ok: bool) -> Result<()> {
        if self.output.json {
            self.output.print(report, "")?;
        }
        if ok { Ok(()) } else { Err(Exit(1).into()) }
    }
}

fn remove_while_in_use(dir: &Path) {
    let refilled = |error: io::Error| error.kind() == io::ErrorKind::DirectoryNotEmpty;
    while std::fs::remove_dir_all(dir).is_err_and(refilled) {}
}
