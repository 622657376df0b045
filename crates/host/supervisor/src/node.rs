//! One launch of a node: the settings that its host gives it, and the process that results.

use crate::keeper_socket::KeeperSockets;
use crate::names::SeatNames;
use crate::node_input::NodeInput;
use crate::path_watch::{PathFollower, PathWatch};
use crate::{data_dir, left_under_0_4};
use anyhow::{Context, Result, anyhow};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Mutex;
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_control::settings::{
    Addresses, Instruction, JOINED, Listening, Notice, Settings, StartMode, WANTS_SECOND,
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
use tallyguard_protocol::ids::{CellId, PublicKey, SeatId};
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::status::{NodeStatus, RestartObstacle};

/// A machine that boots starts its platform and its node together.
const PLATFORM_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const TENDING_PERIOD: Duration = Duration::from_millis(250);
const SILENT_KEEPER: &str = "the seat's keeper does not answer, and may hold a parked member that \
    could resume beside the successor. Stop that keeper, and start this node again";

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
    /// The node's notices come back on its standard input.
    notices: UnixStream,
    input: NodeInput,
    pub(crate) launched: Launched,
    _path_watch: PathWatch,
    names: Mutex<SeatNames>,
    pub(crate) keeper: KeeperSockets,
    /// A copy of the link that the node was last given, to see it close.
    keeper_link: Mutex<Option<UnixStream>>,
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
        self.launch_with(|cell| self.settings(cell, start(cell)?, self.ports))
    }

    /// Launches the node that runs the seat's other voter beside `first`.
    pub(crate) fn launch_second(&self, first: &NodeProcess) -> Result<NodeProcess> {
        self.launch_with(|cell| {
            let start = StartMode::Second(Box::new(cell.charter()?));
            let mut settings = self.settings(cell, start, Ports::Free)?;
            settings.peers.push(first.listening.peer.to_string());
            Ok(settings)
        })
    }

    fn launch_with(&self, settings: impl FnOnce(&Cell) -> Result<Settings>) -> Result<NodeProcess> {
        let mesh = MeshDir::open(&self.mesh)?;
        let cell = mesh.cell(Some(&self.cell))?;
        let machine = mesh.machine(&cell.seat(self.seat)?.machine)?;
        let names = SeatNames::look_up(&self.mesh, &self.cell);
        let mut settings = settings(&cell)?;
        let manifest = SignedManifest::load(&self.manifest)?;
        let opened = data_dir::open(&self.data_dir)?;
        let keeper = KeeperSockets::of(&self.data_dir, machine, &self.cell)?;
        // A recovery needs the logs on a disk that takes no more writes, too.
        if let StartMode::Recover(old) = &settings.start {
            // Or a parked majority could resume beside the successor.
            keeper.end(old.id()).context(SILENT_KEEPER)?;
            settings.left_under_0_4 = left_under_0_4::may_be_left(&self.data_dir, &opened);
        } else {
            data_dir::sync_path(&self.data_dir)
                .with_context(|| format!("cannot sync the path {:?}", self.data_dir))?;
            tallyguard_control::data_dir::lack_of_room(&opened)?;
        }
        let (joins, recovers) = match &settings.start {
            StartMode::Join(charter) | StartMode::Second(charter) => (Some(charter.id()), None),
            StartMode::Recover(old) => (None, Some(old.id())),
            StartMode::Found => (None, None),
        };
        let current = joins.or_else(|| cell.charter().ok().map(|charter| charter.id()));
        let settings = settings.to_json();

        let ((its_stdin, stdin), (stdout, its_stdout)) = (UnixStream::pair()?, io::pipe()?);
        stdin.set_read_timeout(Some(TENDING_PERIOD))?;
        let log = self.open_log()?;
        let stdio = [its_stdin.as_fd(), its_stdout.as_fd(), log.as_fd()];
        // The data path may lead elsewhere by now, and its watch must know what the node has.
        let dir = PathBuf::from(format!("/proc/self/fd/{}", opened.as_fd().as_raw_fd()));
        let enclave = self.launch_image(machine, &manifest, &dir, &settings, stdio)?;
        drop(its_stdout);

        let mut line = String::new();
        BufReader::new(stdout).read_line(&mut line)?;
        let Listening { listening, heeds_path, .. } =
            serde_json::from_str(&line).map_err(|_| match &self.log {
                Some(log) => anyhow!("the node stopped before it opened its ports; see {log:?}"),
                None => anyhow!("the node stopped before it opened its ports; its log is above"),
            })?;
        if let Some(old) = recovers {
            // Only now that it has the directory and the ports has the seat's last node surely parked.
            keeper.end(old).context(SILENT_KEEPER)?;
        }
        let launched = Launched { manifest, current, joins };
        let input = NodeInput::new(stdin.try_clone()?);
        let (path, given) = (self.data_dir.clone(), Some(opened));
        let process = NodeProcess {
            enclave,
            listening,
            notices: stdin,
            _path_watch: PathFollower { path, given, node: input.clone(), heeds_path }.start()?,
            input,
            launched,
            names: Mutex::new(names),
            keeper,
            keeper_link: Mutex::default(),
        };
        process.input.send(Instruction::LaunchesSecond)?;
        let linked = process.link_to_keeper();
        if linked.is_err_and(|why| why.kind() == io::ErrorKind::ConnectionRefused)
            && !process.keeper.seat_has_one()
        {
            process.input.send(Instruction::NoKeeper).ok();
        }
        process.tell_addresses();
        Ok(process)
    }

    pub(crate) fn launch_image(
        &self,
        machine: PublicKey,
        manifest: &SignedManifest,
        dir: &Path,
        settings: &[u8],
        stdio: [BorrowedFd; 3],
    ) -> Result<Running> {
        let image = &self.image.find(manifest.unverified().image, &mut Measurer::default());
        let timeout = PLATFORM_TIMEOUT;
        let launch = LaunchSpec { manifest, image, files: &[], dir, settings, stdio, timeout };
        retry(timeout, || match tallyguard_platform::launch(machine, launch) {
            Err(error @ LaunchError::NoPlatform(_)) => {
                Err(unavailable!("{error}; start `tallyguard platform` there"))
            }
            Err(error @ LaunchError::NoAnswer(_)) => Err(unavailable!("{error}")),
            launched => launched.with_context(|| format!("cannot launch {:?}", self.manifest)),
        })
    }

    fn settings(&self, cell: &Cell, start: StartMode, ports: Ports) -> Result<Settings> {
        let seat = cell.seat(self.seat)?;
        let free = SocketAddr::from(([127, 0, 0, 1], 0));
        let listen = match ports {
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
        Ok(Settings { start, listen, peers: peers.collect(), left_under_0_4: false })
    }

    pub(crate) fn open_log(&self) -> io::Result<OwnedFd> {
        open_log(self.log.as_deref())
    }
}

pub(crate) fn open_log(path: Option<&Path>) -> io::Result<OwnedFd> {
    match path {
        Some(path) => Ok(File::options().create(true).append(true).open(path)?.into()),
        None => io::stderr().as_fd().try_clone_to_owned(),
    }
}

/// With `bind`, the name that others dial need not resolve on this machine.
pub(crate) fn listen_address(dialled: &Address, bind: Option<IpAddr>) -> Result<SocketAddr> {
    match bind {
        Some(ip) => Ok(SocketAddr::new(ip, dialled.port())),
        None => Ok(tallyguard_daemon::resolve(dialled)?),
    }
}

impl NodeProcess {
    /// What its `/readyz` would say.
    pub fn readiness(&self) -> Result<(), String> {
        self.status().ok_or("the node does not answer")?.readiness()
    }

    pub fn status(&self) -> Option<NodeStatus> {
        match ask(&self.listening.client.to_string(), &AdminRequest::Status, STATUS_TIMEOUT) {
            Ok(AdminReply::Status(status)) => Some(*status),
            _ => None,
        }
    }

    /// Waits for the node's exit, and tends it until then. It is told of each change in what
    /// `find_obstacle` finds, which is given whether the node has joined.
    pub(crate) fn attend(
        &self,
        mut launch_second: impl FnMut(),
        mut find_obstacle: impl FnMut(bool) -> Option<RestartObstacle>,
    ) -> LaunchEnd {
        let (mut joined, mut notice) = (false, Notice::default());
        let mut reported = None;
        loop {
            match (&self.notices).read(&mut notice) {
                Ok(1..) if notice == WANTS_SECOND => launch_second(),
                Ok(1..) => joined |= notice == JOINED,
                Err(_) if self.is_running() => {
                    self.tend();
                    let obstacle = find_obstacle(joined);
                    if obstacle != reported
                        && self.input.send(Instruction::Report(obstacle)).is_ok()
                    {
                        reported = obstacle;
                    }
                }
                _ => return LaunchEnd { exit: self.enclave.wait(), joined },
            }
        }
    }

    pub(crate) fn is_running(&self) -> bool {
        matches!(self.enclave.try_wait(), Ok(None))
    }

    /// What fails is tried again, and the node says what it lacks.
    pub(crate) fn tend(&self) {
        self.link_to_keeper().ok();
        self.tell_addresses();
    }

    /// A node that cannot be told has exited.
    fn tell_addresses(&self) {
        let news = self.names.lock().expect("no holder of the lock panics").news();
        news.into_iter().try_for_each(|it| self.input.send(it)).ok();
    }

    fn link_to_keeper(&self) -> io::Result<()> {
        let mut link = self.keeper_link.lock().expect("no holder of the lock panics");
        if link.as_ref().is_none_or(channel::has_hung_up) {
            let socket = link.insert(self.keeper.link()?);
            self.input.hand_over(Instruction::LinkToKeeper, &*socket)?;
        }
        Ok(())
    }
}
