//! One launch of a node: the settings that its host gives it, and the process that results.

use crate::data_dir::GivenDir;
use crate::{data_dir, disk_history};
use anyhow::{Context, Result, anyhow};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tallyguard_control::admin_client::ask;
use tallyguard_control::settings::{
    Addresses, Instruction, JOINED, Listening, Settings, StartMode,
};
use tallyguard_enclave::channel;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::config::{Address, Name};
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::image::ImageSource;
use tallyguard_ops::waiting::retry;
use tallyguard_ops::{MeshDir, unavailable};
use tallyguard_platform::{LaunchError, LaunchSpec, Measurer, Running};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::{CellId, SeatId};
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::status::{Condition, NodeStatus, RestartObstacle};

/// A machine that boots starts its platform and its node together.
const PLATFORM_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const DIRECTORY_CHECK_PERIOD: Duration = Duration::from_millis(250);
/// Each attempt at a move that is held back logs why.
const HELD_MOVE_PERIOD: Duration = Duration::from_secs(2);

/// How to launch the node of one seat. The files that it names are read again at each launch.
#[derive(Debug, Clone)]
pub struct NodeJob {
    pub mesh: PathBuf,
    pub cell: Name,
    pub seat: SeatId,
    pub image: ImageSource,
    pub manifest: PathBuf,
    pub data_dir: PathBuf,
    pub ports: Ports,
    /// Peers to dial somewhere else than the config says.
    pub detours: BTreeMap<SeatId, SocketAddr>,
    /// Where the node logs, if not to our standard error.
    pub log: Option<PathBuf>,
}

#[derive(Debug, Clone, Copy)]
pub enum Ports {
    /// The seat's, on this address or else on the one that others dial.
    Configured(Option<IpAddr>),
    /// Any that are free on loopback.
    Free,
}

/// A running node. Dropping it kills the node.
#[derive(Debug)]
pub struct NodeProcess {
    pub enclave: Running,
    pub listening: Addresses,
    stdin: UnixStream,
    voids_old_logs: bool,
    pub(crate) launched: Launched,
    /// The directory that the node was last given. Whoever writes to `stdin` holds this lock.
    given: Mutex<GivenDir>,
}

/// What a node was launched with, which the files may since have changed from.
#[derive(Debug)]
pub(crate) struct Launched {
    pub manifest: SignedManifest,
    /// The identity that the mesh directory named.
    pub current: Option<CellId>,
    /// The identity that it was to join. A founder learns its own later.
    pub joins: Option<CellId>,
}

/// How a launch ended.
#[derive(Debug)]
pub struct LaunchEnd {
    pub exit: io::Result<ExitStatus>,
    /// It held its seat for a time.
    pub joined: bool,
}

impl NodeJob {
    pub fn launch(&self, start: impl FnOnce(&Cell) -> Result<StartMode>) -> Result<NodeProcess> {
        let mesh = MeshDir::open(&self.mesh)?;
        let cell = mesh.cell(Some(&self.cell))?;
        let machine = mesh.machine(&cell.seat(self.seat)?.machine)?;
        let settings = self.settings(&cell, start(&cell)?)?;
        let manifest = SignedManifest::load(&self.manifest)?;
        let opened = data_dir::open(&self.data_dir)?;
        // A recovery needs the logs on a disk that takes no more writes, too.
        if matches!(settings.start, StartMode::Recover(_)) {
            disk_history::check_is_not_left(&self.data_dir, &opened)?;
        } else {
            data_dir::sync_path(&self.data_dir)
                .with_context(|| format!("cannot sync the path {:?}", self.data_dir))?;
            tallyguard_control::data_dir::check_writable(&opened)?;
        }
        let given = Mutex::new(GivenDir::new(&self.data_dir, &opened)?);
        let joins = match &settings.start {
            StartMode::Join(charter) => Some(charter.id()),
            StartMode::Found | StartMode::Recover(_) => None,
        };
        let current = joins.or_else(|| cell.charter().ok().map(|charter| charter.id()));
        let settings = settings.to_json();

        let ((its_stdin, stdin), (stdout, its_stdout)) = (UnixStream::pair()?, io::pipe()?);
        stdin.set_read_timeout(Some(DIRECTORY_CHECK_PERIOD))?;
        let log = self.open_log()?;
        let stdio = [its_stdin.as_fd(), its_stdout.as_fd(), log.as_fd()];
        let image = self.image.find(manifest.unverified().image, &mut Measurer::default());
        let launch = LaunchSpec {
            manifest: &manifest,
            image: &image,
            files: &[],
            dir: &self.data_dir,
            settings: &settings,
            stdio,
            timeout: PLATFORM_TIMEOUT,
        };
        let enclave =
            retry(PLATFORM_TIMEOUT, || match tallyguard_platform::launch(machine, launch) {
                Err(error @ LaunchError::NoPlatform(_)) => {
                    Err(unavailable!("{error}; start `tallyguard platform` there"))
                }
                Err(error @ LaunchError::NoAnswer(_)) => Err(unavailable!("{error}")),
                launched => launched.with_context(|| format!("cannot launch {:?}", self.manifest)),
            })?;
        drop(its_stdout);

        let mut line = String::new();
        BufReader::new(stdout).read_line(&mut line)?;
        let Listening { listening, voids_old_logs } =
            serde_json::from_str(&line).map_err(|_| match &self.log {
                Some(log) => anyhow!("the node stopped before it opened its ports; see {log:?}"),
                None => anyhow!("the node stopped before it opened its ports; its log is above"),
            })?;
        let launched = Launched { manifest, current, joins };
        Ok(NodeProcess { enclave, listening, stdin, voids_old_logs, launched, given })
    }

    fn settings(&self, cell: &Cell, start: StartMode) -> Result<Settings> {
        let seat = cell.seat(self.seat)?;
        let free = SocketAddr::from(([127, 0, 0, 1], 0));
        let listen = match self.ports {
            Ports::Free => Addresses { client: free, peer: free, metrics: free },
            Ports::Configured(bind) => Addresses {
                client: listen_address(&seat.client, bind)?,
                peer: listen_address(&seat.peer, bind)?,
                metrics: seat.metrics.unwrap_or(free),
            },
        };
        let others = cell.seats.iter().filter(|other| other.id != self.seat);
        let peers = others.map(|other| match self.detours.get(&other.id) {
            Some(detour) => detour.to_string(),
            None => other.peer.to_string(),
        });
        Ok(Settings { start, listen, peers: peers.collect() })
    }

    fn open_log(&self) -> io::Result<OwnedFd> {
        match &self.log {
            Some(path) => Ok(File::options().create(true).append(true).open(path)?.into()),
            None => io::stderr().as_fd().try_clone_to_owned(),
        }
    }
}

/// With `bind`, the name that others dial need not resolve on this machine.
fn listen_address(dialled: &Address, bind: Option<IpAddr>) -> Result<SocketAddr> {
    match bind {
        Some(ip) => Ok(SocketAddr::new(ip, dialled.port())),
        None => Ok(tallyguard_serve::resolve(dialled)?),
    }
}

impl NodeProcess {
    /// What its `/readyz` would say.
    pub fn readiness(&self) -> Result<(), String> {
        self.status().ok_or("the node does not answer")?.readiness()
    }

    pub(crate) fn status(&self) -> Option<NodeStatus> {
        match ask(&self.listening.client.to_string(), &AdminRequest::Status, STATUS_TIMEOUT) {
            Ok(AdminReply::Status(status)) => Some(*status),
            _ => None,
        }
    }

    fn is_halted(&self) -> bool {
        self.status().is_some_and(|status| status.condition == Condition::Halted)
    }

    fn send(&self, instruction: Instruction) -> io::Result<()> {
        let _sending = self.given();
        channel::send(&self.stdin, &instruction, &[])
    }

    /// Waits for the node's exit. Until then, if another directory takes the data directory's path,
    /// the node is given that one: a restart would cost it its memory. It is also told of each
    /// change in what `find_obstacle` finds, which is given whether the node has joined.
    pub fn attend(
        &self,
        mut find_obstacle: impl FnMut(bool) -> Option<RestartObstacle>,
    ) -> LaunchEnd {
        let mut joined = false;
        let mut reported = None;
        let mut next_move = Instant::now();
        loop {
            match (&self.stdin).read(&mut [0; JOINED.len()]) {
                Ok(1..) => {
                    joined = true;
                    self.given().record_any_use();
                }
                Err(_) if matches!(self.enclave.try_wait(), Ok(None)) => {
                    // It is tried again, and meanwhile the node says what it lacks.
                    self.follow_data_dir(joined, &mut next_move).ok();
                    let obstacle = find_obstacle(joined);
                    if obstacle != reported && self.send(Instruction::Report(obstacle)).is_ok() {
                        reported = obstacle;
                    }
                }
                _ => return LaunchEnd { exit: self.enclave.wait(), joined },
            }
        }
    }

    fn follow_data_dir(&self, joined: bool, next_move: &mut Instant) -> io::Result<()> {
        let mut given = self.given();
        if joined {
            given.record_any_use();
        }
        if Instant::now() < *next_move {
            return Ok(());
        }
        let Some((dir, next)) = given.successor()? else { return Ok(()) };
        // A halted node acks nothing more, and must be able to save its memory.
        let needs_record =
            !self.voids_old_logs && given.would_leave_a_stale_log(&next) && !self.is_halted();
        let may_record = if needs_record {
            // If the node is held back, a record on the old disk alone would refuse its only log.
            given.record_move(&next, &next)
        } else {
            // Until the node has its seat, a recovery may need its predecessor's log in the old
            // directory, which a record would refuse. So the node deletes its own, if its release can.
            joined || !self.voids_old_logs
        };
        let instruction = match given.leave_for(&next, may_record)? {
            false if self.voids_old_logs => Instruction::ChangeDirectoryIfOldLogGoes,
            false if needs_record => {
                tracing::error!(
                    "the node is not given its new data directory, since the move cannot be \
                     recorded and its release cannot delete its old log; mend the record, or \
                     restart the node once the other voters are healthy"
                );
                *next_move = Instant::now() + HELD_MOVE_PERIOD;
                return Ok(());
            }
            _ => Instruction::ChangeDirectory,
        };
        channel::send(&self.stdin, &instruction, &[])?;
        channel::send(&self.stdin, &(), &[dir.as_fd()])?;
        *given = next;
        Ok(())
    }

    fn given(&self) -> MutexGuard<'_, GivenDir> {
        self.given.lock().expect("no holder of the lock panics")
    }
}
