//! Runs a rollout's hook under a watcher.
//!
//! A hook that fails may leave a command running, which can have closed any file that it was
//! given. The kernel hands such orphans to the watcher, and that holds the lock until they have gone.

use anyhow::{Context, Result, bail, ensure};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, WaitOptions, getpid, set_child_subreaper, wait, waitpid};
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT};
use signal_hook::iterator::Signals;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::mem::ManuallyDrop;
use std::ops::RangeInclusive;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitCode, ExitStatus, Stdio};

pub(super) const ERRAND: &str = "watch-hook";
/// How a shell exits if a signal has ended its command.
const KILLED: RangeInclusive<i32> = 129..=192;

/// A hook is not ended with the rollout, since what it has begun on another machine would go on
/// unseen. Its standard input is the `lock`, which is empty.
pub fn run(hook: &[OsString], arguments: [&str; 3], lock: &File) -> Result<()> {
    let mut watcher = super::command(ERRAND);
    watcher.args(hook).args(arguments);
    let watcher = watcher.stdin(lock.try_clone()?).stdout(Stdio::piped()).spawn();
    let mut watcher = watcher.context("cannot start the hook's watcher")?;
    if let Some(failure) =
        BufReader::new(watcher.stdout.take().expect("it is piped")).lines().next()
    {
        bail!(failure?);
    }
    let status = watcher.wait()?;
    ensure!(status.success(), "the hook's watcher failed ({status})");
    Ok(())
}

/// It prints a line if the hook fails.
pub(super) fn watch(program: &OsStr, args: &[OsString]) -> ExitCode {
    let (failure, was_killed) = match run_and_reap(program, args) {
        Ok(status) if status.success() => return ExitCode::SUCCESS,
        Ok(status) => (
            format!("the hook failed ({status})"),
            status.code().is_none_or(|it| KILLED.contains(&it)),
        ),
        Err(why) => (format!("cannot run the hook {program:?}: {why}"), false),
    };
    // The rollout may have gone.
    writeln!(io::stdout(), "{failure}").ok();
    while retry_on_intr(|| waitpid(None, WaitOptions::empty())).is_ok() {}
    // What has left our process group may be a daemon, unless the hook was cut short.
    while was_killed && next_exit().is_ok() {}
    ExitCode::FAILURE
}

fn run_and_reap(program: &OsStr, args: &[OsString]) -> io::Result<ExitStatus> {
    set_child_subreaper(Some(getpid()))?;
    // The rollout's standard output is for its own result.
    let hook = Pid::from_child(&Command::new(program).args(args).stdout(io::stderr()).spawn()?);
    // Only now, so that the hook inherits neither change. Its commands may outlive a Ctrl-C, and
    // whoever reads the rollout's errors must not wait for this process.
    let _ignored = ManuallyDrop::new(Signals::new([SIGINT, SIGQUIT, SIGHUP])?);
    rustix::stdio::dup2_stderr(File::options().write(true).open("/dev/null")?)?;
    loop {
        let (pid, status) = next_exit()?;
        if pid == hook {
            return Ok(status);
        }
    }
}

/// Fails once no child is left.
fn next_exit() -> io::Result<(Pid, ExitStatus)> {
    let (pid, status) = retry_on_intr(|| wait(WaitOptions::empty()))?.expect("it waits for one");
    Ok((pid, ExitStatus::from_raw(status.as_raw())))
}
