//! Runs a rollout's hook under a watcher.
//!
//! A hook is at work until it succeeds, or else until all that it started has ended, or has left its
//! session and its output, as a daemon does. The watcher holds the lock for just that long. The kernel
//! hands it the hook's orphans, and it has its own process group, so no signal to the rollout's ends it.

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::{self, getpgrp, getsid};
use rustix::io::retry_on_intr;
use rustix::process::{
    Pid, WaitId, WaitIdOptions, WaitOptions, getpid, set_child_subreaper, setpgid, wait, waitid,
};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Command, ExitCode, ExitStatus, Stdio};
use std::time::Duration;

pub(super) const ERRAND: &str = "watch-hook";
/// Nothing tells a parent that its child has left the session.
const CHECK_PERIOD: Duration = Duration::from_millis(200);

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
    let output = fs::read_link("/proc/self/fd/2").ok().filter(|it| it != Path::new("/dev/null"));
    let failure = match run_and_reap(program, args) {
        Ok(status) if status.success() => return ExitCode::SUCCESS,
        Ok(status) => format!("the hook failed ({status})"),
        Err(why) => format!("cannot run the hook {program:?}: {why}"),
    };
    // The rollout may have gone.
    writeln!(io::stdout(), "{failure}").ok();
    while let Ok(reaped) = wait(WaitOptions::NOHANG) {
        match reaped {
            Some(_) => {}
            None if children_are_daemons(output.as_deref()).unwrap_or(false) => break,
            None => std::thread::sleep(CHECK_PERIOD),
        }
    }
    ExitCode::FAILURE
}

fn run_and_reap(program: &OsStr, args: &[OsString]) -> io::Result<ExitStatus> {
    set_child_subreaper(Some(getpid()))?;
    // The hook stays in that group, which has the terminal for its prompts.
    let rollouts_group = getpgrp().as_raw();
    setpgid(None, None)?;
    let mut hook = Command::new(program);
    // The rollout's standard output is for its own result.
    hook.args(args).process_group(rollouts_group).stdout(io::stderr());
    let hook = Pid::from_child(&hook.spawn()?);
    // Whoever reads the rollout's errors must not wait for this process.
    rustix::stdio::dup2_stderr(File::options().write(true).open("/dev/null")?)?;
    loop {
        if let Some((pid, status)) = retry_on_intr(|| wait(WaitOptions::empty()))?
            && pid == hook
        {
            return Ok(ExitStatus::from_raw(status.as_raw()));
        }
    }
}

/// Not if none is seen, since `/proc` may hide other users' processes.
fn children_are_daemons(output: Option<&Path>) -> io::Result<bool> {
    let session = getsid(None)?;
    let is_in_session =
        |pid: Pid| getsid(Some(unistd::Pid::from_raw(pid.as_raw_pid()))) == Ok(session);
    // `su -c` gives a plain command a session of its own.
    let may_have_output = |pid: Pid| {
        fs::read_link(format!("/proc/{}/fd/1", pid.as_raw_pid()))
            .map_or(true, |it| Some(&*it) == output)
    };
    let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let children = Vec::from_iter(
        fs::read_dir("/proc")?
            .filter_map(|entry| Pid::from_raw(entry.ok()?.file_name().to_str()?.parse().ok()?))
            .filter(|&pid| waitid(WaitId::Pid(pid), peek).is_ok()),
    );
    Ok(!children.is_empty()
        && !children.into_iter().any(|it| is_in_session(it) || may_have_output(it)))
}
