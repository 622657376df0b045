//! The gateways of the benchmark's own mesh: processes that can be killed, frozen and restarted.

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use std::convert::Infallible;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tallyguard_dev::{Daemons, Reserved};
use tallyguard_platform::host_command_under;

const HEDGES: &str = "tallyguard_relay_hedged_total ";
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Gateway {
    /// It stays the same through restarts.
    pub address: SocketAddr,
    metrics: SocketAddr,
    /// The nodes' addresses as seen from the gateway's zone, by cell.
    cells: Vec<Vec<String>>,
    image: PathBuf,
    log: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    process: Option<Daemons>,
    /// Those of earlier launches, and this launch's when it was last asked.
    past_hedges: u64,
    hedges: u64,
    past_crashes: u32,
}

impl Gateway {
    pub fn new(
        cells: Vec<Vec<String>>,
        image: &Path,
        dir: &Path,
        ports: &mut Reserved,
    ) -> Result<Self> {
        let (address, metrics) = (ports.another()?, ports.another()?);
        let (image, log) = (image.to_owned(), dir.join("gateways.log"));
        let gateway = Self { address, metrics, cells, image, log, state: Mutex::default() };
        gateway.start()?;
        Ok(gateway)
    }

    /// Does nothing if it runs. It inherits this thread's cores.
    pub fn start(&self) -> Result<()> {
        let mut state = self.state();
        if state.process.is_none() {
            let mut command = Command::new(&self.image);
            command.args(["bench", "gateway", &std::process::id().to_string(), "--"]);
            command.arg(format!("--listen={}", self.address));
            command.arg(format!("--metrics={}", self.metrics));
            command.args(self.cells.iter().map(|nodes| format!("--cell={}", nodes.join(","))));
            state.process = Some(Daemons::start(vec![command], self.log.clone())?);
        }
        Ok(())
    }

    /// SIGKILL.
    pub fn kill(&self) {
        let (past_hedges, past_crashes) = (self.hedges(), self.crashes());
        *self.state() = State { past_hedges, past_crashes, ..State::default() };
    }

    /// How many of its launches ended before they were killed.
    pub fn crashes(&self) -> u32 {
        let state = self.state();
        state.past_crashes + state.process.as_ref().map_or(0, Daemons::ended)
    }

    /// Does nothing if it is down.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        // The lock keeps the process from being reaped, and its id from going to a stranger.
        let state = self.state();
        let Some(process) = &state.process else { return Ok(()) };
        let pid = Pid::from_raw(process.pids()[0] as i32).context("a child has an id")?;
        Ok(kill_process(pid, signal)?)
    }

    pub fn pid(&self) -> Option<u32> {
        Some(self.state().process.as_ref()?.pids()[0])
    }

    /// Over all its launches. One that does not answer keeps its last count.
    pub fn hedges(&self) -> u64 {
        let scraped = self.scrape_hedges();
        let mut state = self.state();
        state.hedges = scraped.unwrap_or(state.hedges);
        state.past_hedges + state.hedges
    }

    fn scrape_hedges(&self) -> Option<u64> {
        let mut socket = TcpStream::connect_timeout(&self.metrics, SCRAPE_TIMEOUT).ok()?;
        socket.set_read_timeout(Some(SCRAPE_TIMEOUT)).ok()?;
        socket.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").ok()?;
        let page = std::io::read_to_string(socket).ok()?;
        page.lines().find_map(|line| line.strip_prefix(HEDGES))?.parse().ok()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

/// Turns this process, a child of the benchmark, into a gateway in the host's role.
///
/// The benchmark cannot confine the child itself. That needs a fork, which would stop the whole
/// fleet while its memory is marked for copying.
pub fn become_gateway(benchmark: i32, args: &[String]) -> Result<Infallible> {
    let parent = Pid::from_raw(benchmark).context("no process has that id")?;
    let mut command = host_command_under(parent, &std::env::current_exe()?, None)?;
    Err(command.env_clear().arg("gateway").args(args).exec()).context("cannot start a gateway")
}
