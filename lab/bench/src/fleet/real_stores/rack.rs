//! A rack: the stores that one machine runs for one shard, and the few things that a run does to them.

use super::files::{self, Proof};
use super::process::StoreProcess;
use super::slow_shelf;
use crate::fleet::slow_disks::SlowSpells;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::SystemTime;
use tallyguard_dev::Reserved;
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::store_settings::StoreSettings;
use tallyguard_protocol::token::Credentials;

const MAX_MESSAGE: usize = 1 << 20;

/// Tasks are done and answered in order. Hosts have their numbers in the whole fleet.
#[derive(Serialize, Deserialize)]
pub enum RackTask {
    ReservePort,
    Install { host: usize, settings: Box<StoreSettings>, is_slow: bool },
    On(usize, StoreTask),
    FindCopies { hosts: Vec<usize>, volume: VolumeId, head: Digest, proof: Proof },
    Settle,
}

#[derive(Serialize, Deserialize)]
pub enum StoreTask {
    Launch(Box<Credentials>),
    /// It takes effect on arrival, ahead of earlier tasks.
    Freeze,
    KeepDisk(u64),
    RestoreDisk(Option<u64>),
    FlipAByte(VolumeId, [u64; 2]),
    AnnounceSpells(SlowSpells, SystemTime),
    CountDelays,
}

#[derive(Serialize, Deserialize)]
pub enum RackReply {
    Done,
    Port(SocketAddr),
    /// The hosts whose copies are whole.
    Copies(Vec<usize>),
    Delays {
        syncs: u64,
        reads: u64,
    },
    Failed(String),
}

pub fn write_message(to: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(message).map_err(io::Error::other)?;
    to.write_all(&(body.len() as u32).to_le_bytes())?;
    to.write_all(&body)
}

pub fn read_message<T: DeserializeOwned>(from: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    from.read_exact(&mut length)?;
    let length = Some(u32::from_le_bytes(length) as usize).filter(|&it| it <= MAX_MESSAGE);
    let mut body = vec![0; length.ok_or_else(|| io::Error::other("the peer is no benchmark"))?];
    from.read_exact(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}

/// Writes each item as it comes, and flushes whenever no other waits.
pub fn write_each<T, M: Serialize>(
    items: &mpsc::Receiver<T>,
    to: &mut impl Write,
    mut message_of: impl FnMut(T) -> M,
) -> io::Result<()> {
    let mut to = BufWriter::new(to);
    while let Ok(first) = items.recv() {
        let mut waiting = std::iter::once(first).chain(items.try_iter().take(64));
        waiting.try_for_each(|item| write_message(&mut to, &message_of(item)))?;
        to.flush()?;
    }
    Ok(())
}

pub fn home_of(folder: &Path, host: usize) -> PathBuf {
    folder.join(format!("host-{host}"))
}

pub struct Rack {
    image: PathBuf,
    folder: PathBuf,
    /// Where its stores listen.
    ip: IpAddr,
    stores: Mutex<HashMap<usize, Arc<StoreProcess>>>,
}

impl Rack {
    pub fn new(image: &Path, folder: &Path, ip: IpAddr) -> Self {
        Self { image: image.into(), folder: folder.into(), ip, stores: Mutex::default() }
    }

    /// Serves one shard until that sends `None` or hangs up. Its stores then end.
    pub fn serve(self, from: impl Read + Send, to: &mut impl Write) -> io::Result<()> {
        let (mut ports, (arrived, tasks)) = (Reserved::new(0)?, mpsc::channel());
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| self.read_tasks(from, arrived));
            let failed = |error: io::Error| RackReply::Failed(error.to_string());
            write_each(&tasks, to, |task| self.run(task, &mut ports).unwrap_or_else(failed))?;
            reader.join().expect("reading does not panic")
        })
    }

    fn read_tasks(&self, from: impl Read, arrived: mpsc::Sender<RackTask>) -> io::Result<()> {
        let mut from = BufReader::new(from);
        while let Some(task) = read_message(&mut from)? {
            if let RackTask::On(host, StoreTask::Freeze) = task {
                self.store(host)?.freeze();
            }
            _ = arrived.send(task);
        }
        Ok(())
    }

    fn stores(&self) -> MutexGuard<'_, HashMap<usize, Arc<StoreProcess>>> {
        self.stores.lock().expect("no holder of the lock panics")
    }

    fn store(&self, host: usize) -> io::Result<Arc<StoreProcess>> {
        let store = self.stores().get(&host).cloned();
        store.ok_or_else(|| io::Error::other(format!("host {host} has no store here")))
    }

    fn run(&self, task: RackTask, ports: &mut Reserved) -> io::Result<RackReply> {
        match task {
            RackTask::ReservePort => ports.another_on(self.ip).map(RackReply::Port),
            RackTask::Install { host, settings, is_slow } => {
                let home = home_of(&self.folder, host);
                let store = StoreProcess::new(&self.image, home, *settings, is_slow)?;
                self.stores().insert(host, store.into());
                Ok(RackReply::Done)
            }
            RackTask::On(host, task) => run_on(&*self.store(host)?, task),
            RackTask::FindCopies { hosts, volume, head, proof } => {
                let dirs = hosts.into_iter().map(|host| Ok((host, self.store(host)?.dir())));
                let dirs = dirs.collect::<io::Result<Vec<_>>>()?;
                let whole = dirs.iter().filter(|it| files::is_whole(&it.1, volume, head, proof));
                Ok(RackReply::Copies(whole.map(|it| it.0).collect()))
            }
            RackTask::Settle => Ok(RackReply::Done),
        }
    }
}

fn run_on(store: &StoreProcess, task: StoreTask) -> io::Result<RackReply> {
    let kept = |number: u64| store.home.join(format!("kept-{number}"));
    match task {
        StoreTask::Launch(credentials) => store.launch(*credentials)?,
        StoreTask::Freeze => {}
        StoreTask::KeepDisk(number) => files::copy_volumes(&store.dir(), &kept(number))?,
        StoreTask::RestoreDisk(number) => {
            files::replace_volumes(&store.dir(), number.map(kept).as_deref())?
        }
        StoreTask::FlipAByte(volume, random) => files::flip_a_byte(&store.dir(), volume, random)?,
        StoreTask::AnnounceSpells(spells, zero) => {
            slow_shelf::announce(&store.home, &spells, zero)?
        }
        StoreTask::CountDelays => {
            let [syncs, reads] = slow_shelf::count(&store.home);
            return Ok(RackReply::Delays { syncs, reads });
        }
    }
    Ok(RackReply::Done)
}

/// Runs stores in `dir` for each shard that connects. With `keep`, their files outlast the run.
pub fn serve_stores(
    listener: &TcpListener,
    image: &Path,
    dir: &Path,
    keep: bool,
) -> io::Result<std::convert::Infallible> {
    let serve = |mut link: TcpStream| {
        link.set_nodelay(true)?;
        let mut folder = tempfile::Builder::new();
        let folder = folder.prefix("tallyguard-stores-").disable_cleanup(keep).tempdir_in(dir)?;
        Rack::new(image, folder.path(), link.local_addr()?.ip()).serve(link.try_clone()?, &mut link)
    };
    std::thread::scope(|scope| {
        loop {
            let (link, peer) = listener.accept()?;
            scope.spawn(move || {
                serve(link)
                    .inspect_err(|error| tracing::warn!(%peer, %error, "a run has broken off"))
            });
        }
    })
}
