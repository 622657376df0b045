//! Platforms, gateways and agents as child processes that cannot outlive us.

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

/// Dropping it kills them.
pub struct Daemons {
    pids: Vec<u32>,
    stop: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

struct Daemon(Child);

impl Daemons {
    /// Returns once each has printed its first line. They all log to `log`. Each should leave our
    /// process group, so that a Ctrl-C reaches only us, and we choose the order of stopping.
    ///
    /// The kernel kills these commands when the thread that spawned them ends, so that thread is
    /// one of our own and not the caller's.
    pub fn start(commands: Vec<Command>, log: PathBuf) -> Result<Self> {
        let (report, started) = mpsc::channel();
        let (stop, stopped) = mpsc::channel::<()>();
        let parent = thread::spawn(move || match spawn_all(commands, &log) {
            Ok(daemons) => {
                let _ = report.send(Ok(daemons.iter().map(|daemon| daemon.0.id()).collect()));
                let _ = stopped.recv();
            }
            Err(error) => drop(report.send(Err(error))),
        });
        Ok(Self { pids: started.recv()??, stop: Some((stop, parent)) })
    }

    pub fn pids(&self) -> &[u32] {
        &self.pids
    }

    /// How many have ended. None is reaped before this is dropped.
    pub fn ended(&self) -> u32 {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let pids = self.pids.iter().filter_map(|&pid| Pid::from_raw(pid as i32));
        pids.filter(|&pid| !matches!(waitid(WaitId::Pid(pid), options), Ok(None))).count() as u32
    }
}

fn spawn_all(commands: Vec<Command>, log: &Path) -> Result<Vec<Daemon>> {
    let log_file = File::options().create(true).append(true).open(log)?;
    let mut daemons = Vec::new();
    for mut command in commands {
        command.arg0("tallyguard").stdin(Stdio::null()).stdout(Stdio::piped());
        let child = command.stderr(log_file.try_clone()?).spawn();
        daemons.push(Daemon(child.with_context(|| format!("cannot start {command:?}"))?));
    }
    for Daemon(child) in &mut daemons {
        let mut line = String::new();
        BufReader::new(child.stdout.as_mut().expect("it was piped")).read_line(&mut line)?;
        if !line.starts_with("ready") {
            bail!("a process did not start: {}", std::fs::read_to_string(log)?.trim());
        }
    }
    Ok(daemons)
}

impl Drop for Daemons {
    fn drop(&mut self) {
        if let Some((stop, parent)) = self.stop.take() {
            drop(stop);
            parent.join().expect("the parent thread does not panic");
        }
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
