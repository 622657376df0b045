//! One seat of a local mesh, with a host's powers over its node.

use anyhow::{Result, bail};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_control::settings::{Addresses, StartMode};
use tallyguard_platform::Running;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::SeatId;
use tallyguard_protocol::status::NodeStatus;
use tallyguard_supervisor::keeper::{KeeperSupervisor, store_end_file};
use tallyguard_supervisor::node::{NodeJob, NodeProcess, Ports};
use tallyguard_supervisor::supervisor::{FirstLaunch, Policy, Supervisor};

pub(super) const DATA: &str = "data";
pub(super) const PID: &str = "pid";
pub(super) const LOG: &str = "node.log";
/// Holds the keeper's state, or null.
pub(super) const KEEPER: &str = "keeper.json";

pub struct LocalNode {
    /// An index into [`super::LocalMesh::charters`].
    pub cell: usize,
    pub seat: SeatId,
    pub zone: String,
    /// They stay the same through restarts.
    pub addresses: Addresses,
    pub data_dir: PathBuf,
    /// Every launch appends to it.
    pub log: PathBuf,
    pub(super) job: NodeJob,
    pub(super) policy: Policy,
    pub(super) supervisor: Mutex<Option<Supervisor>>,
    pub(super) keeper: Mutex<Option<KeeperSupervisor>>,
}

impl LocalNode {
    /// The current launch.
    pub fn process(&self) -> Option<Arc<NodeProcess>> {
        self.supervisor().as_ref()?.process()
    }

    pub fn pid(&self) -> Option<u32> {
        Some(self.process()?.enclave.pid())
    }

    /// How often the node has died, since [`Self::start`], without being replaced or halted.
    pub fn crashes(&self) -> u32 {
        self.supervisor().as_ref().map_or(0, Supervisor::crashes)
    }

    pub fn status(&self, timeout: Duration) -> Result<NodeStatus> {
        match ask(&self.addresses.client.to_string(), &AdminRequest::Status, timeout)? {
            AdminReply::Status(status) => Ok(*status),
            other => bail!("seat {} answered {other:?}", self.seat),
        }
    }

    /// SIGKILL. It returns once the node is gone, which it stays until [`Self::start`].
    pub fn kill(&self) {
        self.supervisor().take();
    }

    /// SIGTERM, as a service manager sends it. Otherwise like [`Self::kill`].
    pub fn stop(&self) -> Result<()> {
        let Some(supervisor) = self.supervisor().take() else { return Ok(()) };
        Ok(supervisor.stop(Running::terminate)?)
    }

    /// Starts the node as a joiner, on whatever [`Self::data_dir`] now holds.
    pub fn start(&self) -> Result<()> {
        self.start_to(FirstLaunch::Join)
    }

    /// Kills the node if it runs, and starts it for `purpose`.
    pub fn start_to(&self, purpose: FirstLaunch) -> Result<()> {
        let mut supervisor = self.supervisor();
        *supervisor = None;
        self.start_keeper()?;
        *supervisor = Some(Supervisor::start(self.job.clone(), purpose, self.policy.clone())?);
        Ok(())
    }

    /// Starts the seat's keeper, unless it runs. It outlives the node's launches.
    pub fn start_keeper(&self) -> Result<()> {
        let (mut keeper, file) = (self.keeper(), self.log.with_file_name(KEEPER));
        if keeper.is_none() {
            let job = NodeJob { log: Some(self.log.with_file_name("keeper.log")), ..self.job() };
            *keeper = Some(KeeperSupervisor::start(job, store_end_file, move |state| {
                let (text, draft) =
                    (serde_json::json!(state).to_string(), file.with_extension("new"));
                if let Err(error) = fs::write(&draft, text).and_then(|()| fs::rename(&draft, &file))
                {
                    tracing::warn!(%error, ?file, "cannot record the keeper's state");
                }
            })?);
        }
        Ok(())
    }

    /// The seat has no keeper from now until the next start. Dropping the result kills this one.
    pub fn take_keeper(&self) -> Option<KeeperSupervisor> {
        self.keeper().take()
    }

    fn keeper(&self) -> MutexGuard<'_, Option<KeeperSupervisor>> {
        self.keeper.lock().expect("no holder of the lock panics")
    }

    /// Launches one more node on this seat's machine, with ports of its own and no supervisor.
    pub fn start_clone(&self, data_dir: &Path) -> Result<NodeProcess> {
        let job = NodeJob { data_dir: data_dir.into(), ports: Ports::Free, ..self.job() };
        job.launch(|cell| Ok(StartMode::Join(Box::new(cell.charter()?))))
    }

    /// How this node is launched, as a start for launching something else.
    pub fn job(&self) -> NodeJob {
        self.job.clone()
    }

    pub(super) fn signal_kill(&self) {
        self.supervisor().iter().for_each(Supervisor::kill);
    }

    pub(super) fn supervisor(&self) -> MutexGuard<'_, Option<Supervisor>> {
        self.supervisor.lock().expect("no holder of the lock panics")
    }
}
