//! Runs a rollout's hook under a watcher.
//!
//! A hook is at work until it succeeds, or else until its output has ended and it has left only
//! daemons. The watcher holds the lock for just that long. It owns that output, the kernel hands it
//! the hook's orphans, and it has its own process group, so no signal to the rollout's ends it.

use super::hook_output::HookOutput;
use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{SigSet, Signal};
use nix::unistd::{self, getpgrp, getsid};
use rustix::io::retry_on_intr;
use rustix::process::{
    Pid, WaitId, WaitIdOptions, WaitOptions, getpid, set_child_subreaper, setpgid, wait, waitid,
};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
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
    let report = BufReader::new(watcher.stdout.take().expect("it is piped")).lines().next();
    let Some(failure) = report.transpose()? else {
        bail!("the hook's watcher failed ({})", watcher.wait()?);
    };
    std::thread::Builder::new().spawn(move || watcher.wait()).ok();
    ensure!(failure.is_empty(), failure);
    Ok(())
}

/// It prints one line, which is empty unless the hook fails.
pub(super) fn watch(program: &OsStr, args: &[OsString]) -> ExitCode {
    let mut output = HookOutput::default();
    let failure = match run_and_reap(program, args, &mut output) {
        Ok(status) if status.success() => None,
        Ok(status) => Some(format!("the hook failed ({status})")),
        Err(why) => Some(format!("cannot run the hook {program:?}: {why}")),
    };
    output.pass_on(Duration::ZERO);
    // The rollout may have gone.
    if failure.is_none() {
        rustix::fs::flock(io::stdin(), rustix::fs::FlockOperation::Unlock).ok();
    }
    writeln!(io::stdout(), "{}", failure.as_deref().unwrap_or_default()).ok();
    while output.is_open() || (failure.is_some() && !only_daemons_are_left().unwrap_or(false)) {
        output.pass_on(CHECK_PERIOD);
        while let Ok(Some(_)) = wait(WaitOptions::NOHANG) {}
    }
    if failure.is_none() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_and_reap(
    program: &OsStr,
    args: &[OsString],
    output: &mut HookOutput,
) -> io::Result<ExitStatus> {
    set_child_subreaper(Some(getpid()))?;
    // The hook stays in that group, which has the terminal for its prompts.
    let rollouts_group = getpgrp().as_raw();
    setpgid(None, None)?;
    let hook = {
        let (mut hook, pipe) = (Command::new(program), output.open()?);
        hook.args(args).process_group(rollouts_group).stdout(pipe.try_clone()?).stderr(pipe);
        Pid::from_child(&hook.spawn()?)
    };
    // Or under `stty tostop`, printing would stop this process.
    SigSet::from(Signal::SIGTTOU).thread_block()?;
    loop {
        let how = if output.is_open() { WaitOptions::NOHANG } else { WaitOptions::empty() };
        match retry_on_intr(|| wait(how))? {
            Some((pid, status)) if pid == hook => return Ok(ExitStatus::from_raw(status.as_raw())),
            Some(_) => {}
            None => output.pass_on(CHECK_PERIOD),
        }
    }
}

/// A daemon has another session, and the same user. `su -c` gives any command a session.
fn only_daemons_are_left() -> io::Result<bool> {
    let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    if waitid(WaitId::All, peek).is_err() {
        return Ok(true);
    }
    let (session, user) = (getsid(None)?, user_of(getpid()));
    let is_daemon = |pid: Pid| {
        getsid(Some(unistd::Pid::from_raw(pid.as_raw_pid()))) != Ok(session) && user_of(pid) == user
    };
    let children = Vec::from_iter(
        fs::read_dir("/proc")?
            .filter_map(|entry| Pid::from_raw(entry.ok()?.file_name().to_str()?.parse().ok()?))
            .filter(|&pid| waitid(WaitId::Pid(pid), peek).is_ok()),
    );
    // `/proc` may hide other users' processes, and a child that has just ended may have left more.
    Ok(!children.is_empty()
        && children.into_iter().all(is_daemon)
        && waitid(WaitId::All, peek)?.is_none())
}

fn user_of(pid: Pid) -> Option<String> {
    let status = fs::read(format!("/proc/{}/status", pid.as_raw_pid())).ok()?;
    String::from_utf8_lossy(&status).lines().find(|it| it.starts_with("Uid:")).map(String::from)
}
