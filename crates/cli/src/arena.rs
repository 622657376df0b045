//! A place for the adversarial host to work in, which leaves nothing behind.

use crate::failure::Exit;
use crate::output::OutputMode;
use anyhow::{Context, Result};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::Serialize;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use tallyguard_platform::{OWN_IMAGE, tied_command};
use tempfile::TempDir;

/// Names the directory to the process that works in it.
const GIVEN_DIR: &str = "TALLYGUARD_GIVEN_ARENA";

/// A directory that goes once the process that works in it has ended, in whatever way.
pub struct Arena {
    dir: PathBuf,
    output: OutputMode,
}

impl Arena {
    /// Starts this command again as a child, which alone does the `work`. A process cannot stop its
    /// own threads, and they would refill the directory, or report its loss as a finding.
    pub fn host(output: OutputMode, work: impl FnOnce(Self) -> Result<()>) -> Result<()> {
        if let Some(dir) = std::env::var_os(GIVEN_DIR) {
            return work(Self { dir: dir.into(), output });
        }
        let signals = Signals::new([SIGHUP, SIGINT, SIGTERM])?;
        let dir =
            TempDir::with_prefix("tallyguard-").context("cannot make a temporary directory")?;
        let code = run_again_in(dir.path(), signals)?;
        remove_while_in_use(dir.path());
        if code == 0 { Ok(()) } else { Err(Exit(code).into()) }
    }

    pub fn mesh_dir(&self) -> PathBuf {
        self.dir.join("mesh")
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

/// Passes `signals` on to the child, and returns its exit code as a shell would. Every process that
/// it has started dies with it.
fn run_again_in(dir: &Path, mut signals: Signals) -> Result<u8> {
    let mut command = tied_command(OWN_IMAGE);
    command.arg0("tallyguard").args(std::env::args_os().skip(1)).env(GIVEN_DIR, dir);
    let child = Pid::from_child(&command.spawn().context("cannot start the hostile host")?);
    std::thread::spawn(move || {
        let signals = signals.forever().filter_map(Signal::from_named_raw);
        signals.for_each(|signal| _ = kill_process(child, signal));
    });
    // It is not reaped, so a late signal cannot reach another process by its id.
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    let ended = retry_on_intr(|| waitid(WaitId::Pid(child), options))?;
    let code = ended.and_then(|it| it.exit_status().or(it.terminating_signal().map(|it| 128 + it)));
    Ok(code.expect("the wait lasts until an exit or a kill").try_into()?)
}

/// A process that has been killed may still finish a system call.
fn remove_while_in_use(dir: &Path) {
    let refilled = |error: io::Error| error.kind() == io::ErrorKind::DirectoryNotEmpty;
    while std::fs::remove_dir_all(dir).is_err_and(refilled) {}
}
