//! A whole mesh on one machine, with throwaway keys: what `dev`, `demo`, `bench` and the tests run.
//!
//! It takes the operator's own steps, with real processes on free loopback ports. Beside the usual
//! mesh directory it keeps `throwaway/` (every secret), and the data, log and pid of each node and
//! store in `nodes/CELL-SEAT/` and `hosts/MACHINE/`.
//! Every process dies when the [`LocalMesh`] is dropped or this process is killed. They all inherit
//! the CPU affinity of the thread that starts the mesh.
#![forbid(unsafe_code)]

mod daemons;
mod hosts;
mod launch;
mod lock;
mod opening;
mod options;
mod ports;
mod program;
mod seat;
mod throwaway;

pub use daemons::Daemons;
pub use hosts::{DEV_SPACE, LocalHost, local_store};
pub use options::{CellPlan, Detour, LocalOptions};
pub use ports::Reserved;
pub use program::{ProgramHost, sample_release};
pub use seat::LocalNode;
pub use throwaway::Throwaway;

use anyhow::Result;
use lock::Lock;
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_ops::asking::status::{self, MeshStatus, NodeReport};
use tallyguard_ops::cell::Cell;
use tallyguard_ops::{MeshDir, invalid, unavailable};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::status::SeatState;
use tallyguard_protocol::token::Machine;
use tallyguard_supervisor::keeper::KeeperState;

/// Generous, since a test machine may be starting many meshes on two cores.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);

pub struct LocalMesh {
    // Fields drop in this order, so the lock outlives every process.
    nodes: Vec<LocalNode>,
    hosts: Vec<LocalHost>,
    relays: Daemons,
    platforms: Arc<Daemons>,
    ports: Reserved,
    _lock: Lock,
    _node_image: File,
    dir: MeshDir,
    options: LocalOptions,
    keys: Throwaway,
    charters: Vec<Charter>,
}

impl LocalMesh {
    /// Founds a new mesh in `options.dir`, and returns once it is healthy.
    pub fn found(options: LocalOptions) -> Result<Self> {
        let lock = Lock::take(&options.dir)?;
        if is_used(&options.dir) {
            return Err(unavailable!(
                "{:?} holds a mesh that has been stopped. That restarted a majority of its nodes, \
                 so it stays closed: add --recover to reopen it from its logs",
                options.dir
            ));
        }
        Self::launch(options, lock, None)
    }

    /// Recovers the stopped mesh in `options.dir`, whose own seats replace `options.cells`.
    pub fn recover(options: LocalOptions) -> Result<Self> {
        if !Throwaway::is_in(&options.dir) {
            return Err(invalid!("{:?} holds no development mesh to recover", options.dir));
        }
        let lock = Lock::take(&options.dir)?;
        Self::launch(options, lock, None)
    }

    /// Founds the mesh a second time in `dir`, with the same keys, rules and machines.
    pub fn found_twin(&self, dir: &Path) -> Result<Self> {
        let lock = Lock::take(dir)?;
        self.keys.copy_with_rules(&self.dir, dir)?;
        let options = LocalOptions { dir: dir.into(), detour: None, ..self.options.clone() };
        Self::launch(options, lock, Some(self.platforms.clone()))
    }

    pub fn dir(&self) -> &MeshDir {
        &self.dir
    }

    /// The first cell's seats in order, then the next cell's.
    pub fn nodes(&self) -> &[LocalNode] {
        &self.nodes
    }

    pub fn hosts(&self) -> &[LocalHost] {
        &self.hosts
    }

    /// One for each cell, in the order of [`LocalOptions::cells`].
    pub fn charters(&self) -> &[Charter] {
        &self.charters
    }

    pub fn agent(&self) -> SocketAddr {
        self.ports.agent
    }

    pub fn gateway_pids(&self) -> &[u32] {
        &self.relays.pids()[..self.ports.gateways.len()]
    }

    pub fn agent_pid(&self) -> u32 {
        self.relays.pids()[self.ports.gateways.len()]
    }

    /// How many of its relays and platforms have ended. Nothing restarts those.
    pub fn ended_daemons(&self) -> u32 {
        self.relays.ended() + self.platforms.ended()
    }

    pub fn keys(&self) -> &Throwaway {
        &self.keys
    }

    pub fn signer(&self) -> &Signer {
        &self.keys.signer
    }

    /// A new machine with no platform process, for a fleet that lives in this process.
    pub fn enrol(&self) -> Machine {
        self.keys.platform_root.enrol(&self.dir.authority).into_machine()
    }

    pub fn status(&self) -> Result<MeshStatus> {
        Ok(with_local_details(&self.dir, status::of_mesh(&self.dir, None, None)?))
    }

    pub fn wait_healthy(&self, timeout: Duration) -> Result<MeshStatus> {
        Ok(with_local_details(&self.dir, status::when_healthy(&self.dir, None, timeout)?))
    }
}

impl Drop for LocalMesh {
    /// Like a power cut: every node is killed before any is waited for.
    fn drop(&mut self) {
        self.nodes.iter().for_each(LocalNode::signal_kill);
    }
}

/// Whether some cell in `dir` has been founded, so that volumes may depend on it.
fn is_used(dir: &Path) -> bool {
    let cells = std::fs::read_dir(dir.join("cells")).into_iter().flatten().flatten();
    Throwaway::is_in(dir) && cells.into_iter().any(|cell| Cell::is_founded_in(&cell.path()))
}

fn node_home(mesh: &Path, cell: &str, seat: u16) -> PathBuf {
    mesh.join("nodes").join(format!("{cell}-{seat}"))
}

/// Adds what only a local mesh knows of its nodes: their processes and data directories.
pub fn with_local_details(mesh: &MeshDir, mut status: MeshStatus) -> MeshStatus {
    let by_cell = status.cells.iter_mut().flat_map(|cell| &mut cell.nodes);
    by_cell.chain(&mut status.nodes).for_each(|node| describe(mesh, node));
    status
}

fn describe(mesh: &MeshDir, node: &mut NodeReport) {
    let home = node_home(&mesh.path, &node.cell, node.seat);
    if !home.exists() {
        return;
    }
    node.data_dir = Some(home.join(seat::DATA));
    // A killed mesh leaves its pid files, and those ids may by now be strangers'.
    if Lock::is_held(&mesh.path) {
        let text = std::fs::read_to_string(home.join(seat::PID)).unwrap_or_default();
        node.pid = text.strip_suffix('\n').and_then(|pid| pid.parse().ok());
        let text = std::fs::read(home.join(seat::KEEPER)).unwrap_or_default();
        if let Ok(Some(KeeperState { pid, parked })) = serde_json::from_slice(&text) {
            node.keeper_pid = Some(pid);
            if node.pid.is_none() && !parked.is_empty() {
                (node.state, node.member) = (SeatState::Parked, parked.last().copied());
            }
        }
    }
}
