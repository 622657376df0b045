//! A host's powers over its keeper: it can clone it, hide it, and sit between it and a node.

use crate::baton_race::BatonRace;
use crate::disk::Snapshot;
use crate::guest::LONG_WAIT;
use crate::mesh::HostileMesh;
use anyhow::Result;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use tallyguard_dev::LocalNode;
use tallyguard_ops::waiting::retry;
use tallyguard_ops::{in_parallel, unavailable};
use tallyguard_supervisor::adoption::CopiedLogs;
use tallyguard_supervisor::keeper::{KeeperSupervisor, store_end_file};
use tallyguard_supervisor::keeper_socket::KeeperSocket;
use tallyguard_supervisor::node::NodeJob;
use tempfile::TempDir;

/// Another data directory on a seat's machine. Nodes that run there find no keeper by themselves.
pub struct SpareDisk {
    pub job: NodeJob,
    _dir: TempDir,
}

/// Carries the links from the nodes on a [`SpareDisk`] to their seat's true keeper, and keeps all
/// that the nodes send. The keeper's end of each stays open until this is dropped.
pub struct KeeperTap {
    listener: Arc<UnixListener>,
    links: Arc<Mutex<Vec<TappedLink>>>,
}

/// One launch's link.
pub struct TappedLink {
    keeper: Arc<UnixStream>,
    sent: Arc<Mutex<SentBytes>>,
    reader: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct SentBytes {
    /// What each read gave. The baton is at the end of the last.
    pieces: Vec<Vec<u8>>,
    /// The first piece that the keeper has not been given.
    withheld_from: Option<usize>,
}

impl HostileMesh {
    /// Waits until every node would park.
    pub fn await_keepers(&self) -> Result<()> {
        retry(LONG_WAIT, || {
            let status = self.status()?;
            match status.healthy && status.nodes.iter().all(|it| it.has_keeper == Some(true)) {
                true => Ok(()),
                false => Err(unavailable!("some node has no keeper")),
            }
        })
    }

    /// Sends every node SIGTERM. They stay down until they are started.
    pub fn stop_all(&self) -> Result<()> {
        in_parallel(self.nodes(), LocalNode::stop).into_iter().collect()
    }

    /// Starts every node, each on its disk from `disks`.
    pub fn start_all(&self, disks: &[Snapshot]) -> Result<()> {
        self.nodes().iter().zip(disks).try_for_each(|(node, disk)| {
            restore_and_adopt(disk, &node.data_dir)?;
            node.start()
        })
    }

    pub fn spare_disk(&self, node: usize, files: &Snapshot) -> Result<SpareDisk> {
        let dir = tempfile::Builder::new().prefix("spare-").tempdir_in(&self.dir().path)?;
        restore_and_adopt(files, dir.path())?;
        let job = NodeJob { data_dir: dir.path().into(), ..self.nodes()[node].job() };
        Ok(SpareDisk { job, _dir: dir })
    }

    pub fn tap_keeper(
        &self,
        node: usize,
        disk: &SpareDisk,
        race: Option<Arc<BatonRace>>,
    ) -> Result<KeeperTap> {
        let job = self.nodes()[node].job();
        let machine =
            self.dir().machine(&self.dir().cell(Some(&job.cell))?.seat(job.seat)?.machine)?;
        let listener = Arc::new(KeeperSocket::of(&disk.job.data_dir, machine)?.listen()?);
        let keeper = KeeperSocket::of(&job.data_dir, machine)?.address()?;
        let tap = KeeperTap { listener: listener.clone(), links: Arc::default() };
        let links = tap.links.clone();
        thread::spawn(move || {
            for node in listener.incoming().map_while(Result::ok) {
                let link = UnixStream::connect_addr(&keeper)
                    .map(|it| TappedLink::open(node, it, race.clone()));
                links.lock().unwrap().extend(link);
            }
        });
        Ok(tap)
    }
}

impl SpareDisk {
    /// Starts another keeper on the machine, for the nodes that run here. It dies when dropped.
    pub fn clone_keeper(&self) -> Result<KeeperSupervisor> {
        KeeperSupervisor::start(self.job.clone(), store_end_file, |_| {})
    }

    pub fn snapshot(&self) -> io::Result<Snapshot> {
        Snapshot::of_dir(&self.job.data_dir)
    }
}

impl KeeperTap {
    pub fn take_latest_link(&self) -> Option<TappedLink> {
        self.links.lock().unwrap().pop()
    }
}

impl Drop for KeeperTap {
    fn drop(&mut self) {
        rustix::net::shutdown(&*self.listener, rustix::net::Shutdown::Both).ok();
    }
}

impl TappedLink {
    fn open(node: UnixStream, keeper: UnixStream, race: Option<Arc<BatonRace>>) -> Self {
        let (node, keeper) = (Arc::new(node), Arc::new(keeper));
        let (to_node, from_keeper) = (node.clone(), keeper.clone());
        thread::spawn(move || io::copy(&mut &*from_keeper, &mut &*to_node));
        let mut link = Self { keeper: keeper.clone(), sent: Arc::default(), reader: None };
        let sent = link.sent.clone();
        link.reader = Some(thread::spawn(move || {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(length @ 1..) = (&*node).read(&mut buffer) {
                race.iter().for_each(|race| race.hold_if_a_request(&buffer[..length]));
                let mut sent = sent.lock().unwrap();
                sent.pieces.push(buffer[..length].into());
                if sent.withheld_from.is_none() {
                    (&*keeper).write_all(&buffer[..length]).ok();
                }
            }
        }));
        link
    }

    /// The keeper gets nothing more until [`Self::deliver`].
    pub fn withhold(&self) {
        let mut sent = self.sent.lock().unwrap();
        sent.withheld_from = Some(sent.pieces.len());
    }

    /// Waits until the node has exited, and all that it sent has been passed on or withheld.
    pub fn await_its_end(&mut self) {
        self.reader.take().into_iter().for_each(|it| it.join().expect("it does not panic"));
    }

    /// Call once the node has exited. It gives the keeper what was withheld, or else the node's last
    /// bytes again.
    pub fn deliver(&mut self) -> io::Result<()> {
        self.await_its_end();
        let SentBytes { pieces, withheld_from } = &*self.sent.lock().unwrap();
        let first = withheld_from.unwrap_or(pieces.len().saturating_sub(1));
        (&*self.keeper).write_all(&pieces[first..].concat())
    }
}

impl Drop for TappedLink {
    fn drop(&mut self) {
        self.keeper.shutdown(Shutdown::Both).ok();
    }
}

/// A `.home` file guards against a mistake, and not against a host, which can rewrite it.
pub fn restore_and_adopt(files: &Snapshot, data_dir: &Path) -> Result<()> {
    files.restore(data_dir)?;
    CopiedLogs::find(data_dir)?.adopt()
}
