//! Keeps a node running. How soon a dead node is back decides how long its cell is one short.
//!
//! Only the first launch may found or recover, or one that replaces a recovery node whose disk has
//! changed. Every other one joins, and waits for a charter rather than fall back to anything else.

use crate::node::{LaunchEnd, NodeJob, NodeProcess};
use crate::restart::RestartCheck;
use anyhow::Result;
use signal_hook::consts::{SIGINT, SIGTERM};
use std::io;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use tallyguard_control::settings::{
    EXIT_HALTED, EXIT_READS_AGAIN, EXIT_REPLACED, STOP_TIMEOUT, StartMode,
};
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::document::exists;
use tallyguard_ops::waiting::retry;
use tallyguard_ops::{invalid, unavailable};
use tallyguard_platform::Running;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::status::NodeStatus;

/// The time from one launch to the next. It doubles while launches fail, up to the longest.
const SHORTEST_GAP: Duration = Duration::from_millis(100);
const LONGEST_GAP: Duration = Duration::from_secs(2);
/// A launch that lasts this long did not fail, however it ended.
const SOUND_RUN: Duration = Duration::from_secs(10);
/// A node that is told to stop is killed after this long.
pub(crate) const STOP_GRACE: Duration = Duration::from_secs(10);

/// What the first launch is for.
#[derive(Debug, Clone)]
pub enum FirstLaunch {
    Join,
    Found,
    /// Recovers this identity.
    Recover(Box<Charter>),
}

#[derive(Debug, Clone, Default)]
pub struct Policy {
    pub restart: bool,
    /// Holds the node's process id while there is one.
    pub pid_file: Option<PathBuf>,
}

/// Dropping it kills the node.
pub struct Supervisor {
    watch: Arc<Watch>,
    thread: Option<JoinHandle<()>>,
}

struct Watch {
    job: NodeJob,
    policy: Policy,
    /// The identity that the first launch was to recover. No later one may join it.
    superseded: Option<Box<Charter>>,
    state: Mutex<SupervisorState>,
    stopped: Condvar,
}

#[derive(Default)]
struct SupervisorState {
    process: Option<Arc<NodeProcess>>,
    /// It runs the seat's other voter, and ends with `process`.
    second: Option<Arc<NodeProcess>>,
    stopping: bool,
    crashes: u32,
}

impl SupervisorState {
    fn signal(&self, signal: fn(&Running) -> io::Result<()>) -> io::Result<()> {
        self.second.iter().chain(&self.process).try_for_each(|it| signal(&it.enclave))
    }
}

struct RestartBackoff {
    launched: Instant,
    /// From then to the next launch.
    gap: Duration,
}

impl Supervisor {
    /// Returns once the node's ports are open.
    pub fn start(job: NodeJob, purpose: FirstLaunch, policy: Policy) -> Result<Self> {
        let mut superseded = None;
        let first = job.launch(|cell| match purpose {
            FirstLaunch::Join => join(cell, None),
            FirstLaunch::Found if exists(&cell.charter_path())? => Err(invalid!(
                "cell {} is already founded; start this node without `--start found`",
                cell.name
            )),
            FirstLaunch::Found => Ok(StartMode::Found),
            FirstLaunch::Recover(old) => {
                superseded = Some(old.clone());
                Ok(StartMode::Recover(old))
            }
        })?;
        let (state, stopped) = Default::default();
        let watch = Arc::new(Watch { job, policy, superseded, state, stopped });
        let first = watch.publish(first);
        let watcher = watch.clone();
        let thread = thread::Builder::new().spawn(move || watcher.run(first))?;
        Ok(Self { watch, thread: Some(thread) })
    }

    pub fn process(&self) -> Option<Arc<NodeProcess>> {
        self.watch.state().process.clone()
    }

    /// How many launches ended without being stopped, replaced or halted.
    pub fn crashes(&self) -> u32 {
        self.watch.state().crashes
    }

    /// Kills the node for good, without waiting for it to be gone.
    pub fn kill(&self) {
        let mut state = self.watch.state();
        state.stopping = true;
        self.watch.stopped.notify_all();
        if let Err(error) = state.signal(Running::kill) {
            tracing::warn!(%error, "cannot kill the node");
        }
    }

    /// Sends the node a `signal`, and waits for its exit. It is killed if that takes too long.
    pub fn stop(mut self, signal: fn(&Running) -> io::Result<()>) -> io::Result<()> {
        let mut state = self.watch.state();
        state.stopping = true;
        self.watch.stopped.notify_all();
        state.signal(signal)?;
        let runs = |state: &mut SupervisorState| state.process.is_some();
        drop(self.watch.stopped.wait_timeout_while(state, STOP_GRACE, runs));
        self.kill();
        drop(self.watch.stopped.wait_timeout_while(self.watch.state(), STOP_TIMEOUT, runs));
        if self.process().is_some() {
            tracing::warn!("the node is stopped, but its process stays until its disk answers");
            self.thread = None;
        }
        Ok(())
    }

    /// Whether the root keys have halted the node, or it has died and is not to be restarted.
    pub fn has_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.kill();
        if let Some(thread) = self.thread.take() {
            thread.join().expect("the watcher does not panic");
        }
    }
}

fn join(cell: &Cell, superseded: Option<&Charter>) -> Result<StartMode> {
    let charter = cell.charter()?;
    if superseded.is_some_and(|old| old.id() == charter.id()) {
        let path = cell.charter_path();
        return Err(unavailable!("{path:?} is from before the recovery; copy the new one there"));
    }
    Ok(StartMode::Join(Box::new(charter)))
}

/// For a recovery node that has asked to read its disk again. It joins if the recovery is over.
fn recover_again(cell: &Cell, old: &Charter, data_dir: &Path) -> Result<StartMode> {
    // A launch would make an empty directory, where the operator is about to put the true one.
    if !data_dir.is_dir() {
        return Err(unavailable!("{data_dir:?} leads to no directory"));
    }
    match cell.charter()?.predecessors().contains(&old.id()) {
        true => join(cell, None),
        false => Ok(StartMode::Recover(Box::new(old.clone()))),
    }
}

fn is_or_follows(charter: &Charter, id: CellId) -> bool {
    charter.id() == id || charter.predecessors().contains(&id)
}

/// Whether a node that has not joined waits for a first charter, or for an identity that `charter` has replaced.
fn is_left_behind(process: &NodeProcess, charter: &Charter) -> bool {
    let is_new = process.launched.current.is_none_or(|id| charter.predecessors().contains(&id));
    // A recovery node that has been given any charter, or is named in this one, may be needed.
    let is_idle = |node: NodeStatus| {
        node.cell == process.launched.joins
            && charter.body.founders.iter().all(|founder| founder.member != node.member)
    };
    is_new && process.status().is_some_and(is_idle)
}

impl Watch {
    fn state(&self) -> MutexGuard<'_, SupervisorState> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn run(&self, mut current: Option<Arc<NodeProcess>>) {
        let _span =
            tracing::info_span!("node", cell = %self.job.cell, seat = self.job.seat).entered();
        let mut pace = RestartBackoff { launched: Instant::now(), gap: SHORTEST_GAP };
        let mut check = RestartCheck::default();
        while let Some(ending) = current.take().map(|process| self.attend(&process, &mut check)) {
            // One that joins and then ends itself over an error would do the same again.
            let gave_up = ending
                .exit
                .as_ref()
                .is_ok_and(|exit| exit.code().is_some_and(|code| code != i32::from(EXIT_REPLACED)));
            if (ending.joined && !gave_up) || pace.launched.elapsed() > SOUND_RUN {
                pace.gap = SHORTEST_GAP;
            }
            let reads_again =
                ending.exit.as_ref().is_ok_and(|exit| exit.code() == Some(EXIT_READS_AGAIN.into()));
            if self.record_ending(ending) {
                current = self.relaunch(&mut pace, reads_again);
            }
        }
    }

    fn attend(&self, process: &NodeProcess, check: &mut RestartCheck) -> LaunchEnd {
        let mut identity = process.launched.joins;
        let launch_second = || self.launch_second(process);
        let ending = process.attend(launch_second, |joined| {
            self.running_second().inspect(|second| second.tend());
            if joined && identity.is_none() {
                identity = process.status().and_then(|status| status.cell);
            }
            check.obstacle(&self.job, process, |cell| {
                match join(cell, self.superseded.as_deref()) {
                    // A founder's charter is yet to be made, so nothing is amiss.
                    Err(_) if !joined && identity.is_none() => return Ok(()),
                    start => start?,
                };
                let charter = cell.charter()?;
                if !joined && self.policy.restart && is_left_behind(process, &charter) {
                    tracing::info!(
                        "the cell was founded or recovered without this node, so it starts again"
                    );
                    process.enclave.kill()?;
                }
                match identity.is_none_or(|id| is_or_follows(&charter, id)) {
                    true => Ok(()),
                    false => Err(unavailable!(
                        "{:?} is not the charter that the node runs under",
                        cell.charter_path()
                    )),
                }
            })
        });
        self.stop_second();
        // A halt also stops a member that an earlier launch parked here.
        if ending.exit.as_ref().is_ok_and(|exit| exit.code() == Some(EXIT_HALTED.into()))
            && let Some(Err(why)) = identity.map(|cell| process.keeper.end(cell))
        {
            tracing::warn!(%why, "the keeper does not answer, and may still hold a parked member");
        }
        ending
    }

    /// One that has exited is dropped, since it would keep its disk from being unmounted.
    fn running_second(&self) -> Option<Arc<NodeProcess>> {
        let second = self.state().second.clone();
        let running = second.filter(|it| it.is_running());
        self.state().second = running.clone();
        running
    }

    fn launch_second(&self, first: &NodeProcess) {
        if self.running_second().is_some() || self.state().stopping || !first.is_running() {
            return;
        }
        match self.job.launch_second(first) {
            Ok(second) => self.state().second = Some(Arc::new(second)),
            Err(error) => {
                tracing::error!(problem = format!("{error:#}"), "cannot start the second launch")
            }
        }
    }

    /// It gets time to park, however the first has ended.
    fn stop_second(&self) {
        if let Some(second) = self.running_second() {
            second.enclave.terminate().ok();
            let stopped = || match second.is_running() {
                true => Err(unavailable!("the second launch does not stop")),
                false => Ok(()),
            };
            retry(STOP_GRACE, stopped).unwrap_or_else(|why| tracing::warn!(%why, "killing it"));
        }
        self.state().second = None;
    }

    /// Says whether to launch another.
    fn record_ending(&self, LaunchEnd { exit, .. }: LaunchEnd) -> bool {
        let mut state = self.state();
        state.process = None;
        self.stopped.notify_all();
        self.policy.record_pid(None);
        let signal = exit.as_ref().ok().and_then(ExitStatus::signal);
        match exit.as_ref().ok().and_then(|exit| u8::try_from(exit.code()?).ok()) {
            _ if state.stopping => return false,
            Some(EXIT_HALTED) => {
                tracing::info!("an order halted the node; it stays down for the recovery");
                return false;
            }
            Some(EXIT_REPLACED) => tracing::info!("the cell dropped or replaced the node"),
            Some(EXIT_READS_AGAIN) => tracing::info!("the recovery node must read its disk again"),
            _ if matches!(signal, Some(SIGTERM | SIGINT)) => {
                tracing::info!(restart = self.policy.restart, "a signal stopped the node")
            }
            _ => {
                state.crashes += 1;
                let exit = exit.map_or_else(|error| error.to_string(), |exit| exit.to_string());
                tracing::warn!(exit, restart = self.policy.restart, "the node died");
            }
        }
        self.policy.restart
    }

    /// Waits until the next launch is due. False if the supervisor stops first.
    fn await_turn(&self, pace: &mut RestartBackoff) -> bool {
        let rest = pace.gap.saturating_sub(pace.launched.elapsed());
        let waited = self.stopped.wait_timeout_while(self.state(), rest, |state| !state.stopping);
        *pace = RestartBackoff { launched: Instant::now(), gap: (pace.gap * 2).min(LONGEST_GAP) };
        !waited.expect("no holder of the lock panics").0.stopping
    }

    fn relaunch(&self, pace: &mut RestartBackoff, reads_again: bool) -> Option<Arc<NodeProcess>> {
        let start = |cell: &Cell| match self.superseded.as_deref() {
            Some(old) if reads_again => recover_again(cell, old, &self.job.data_dir),
            superseded => join(cell, superseded),
        };
        let mut last_problem = String::new();
        while self.await_turn(pace) {
            match self.job.launch(start) {
                Ok(process) => return self.publish(process),
                Err(error) => {
                    let problem = format!("{error:#}");
                    if problem != last_problem {
                        tracing::error!(problem, "cannot restart the node; still trying");
                    }
                    last_problem = problem;
                }
            }
        }
        None
    }

    fn publish(&self, process: NodeProcess) -> Option<Arc<NodeProcess>> {
        let mut state = self.state();
        if !state.stopping {
            self.policy.record_pid(Some(process.enclave.pid()));
            state.process = Some(Arc::new(process));
        }
        state.process.clone()
    }
}

impl Policy {
    pub(crate) fn record_pid(&self, pid: Option<u32>) {
        let Some(path) = &self.pid_file else { return };
        let text = pid.map_or_else(String::new, |pid| format!("{pid}\n"));
        if let Err(error) = std::fs::write(path, text) {
            tracing::warn!(%error, ?path, "cannot record the process id");
        }
    }
}
