//! The hosts' disks: modelled in memory, or real directories.

use super::port::{Event, Port};
use super::slow_disks::Slowed;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::io;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_adversary::disk::{ModelDisk, Snapshot};
use tallyguard_enclave::Dir;
use tallyguard_protocol::token::Credentials;
use tallyguard_sdk::copies::CopiesDisk;
use tallyguard_sdk::{DiskThreads, Error, Options, Standby, StandbyControl, Volume};

pub type Opening = Pin<Box<dyn Future<Output = Result<Volume, Error>>>>;

pub struct Disks {
    /// Measured on this machine.
    pub syncs: Vec<Duration>,
    /// Where real disks are, and the threads that sync them.
    pub real: Option<(PathBuf, DiskThreads)>,
}

/// One copy of one volume. Clones of this value share it.
#[derive(Clone)]
pub enum Disk {
    Modelled(ModelDisk),
    Real(PathBuf, DiskThreads),
}

impl Disks {
    pub(super) fn draw_sync(&self, rng: &mut impl Rng) -> Duration {
        *self.syncs.choose(rng).expect("the floor has samples")
    }

    /// A real disk keeps whatever it holds already.
    pub(super) fn open(&self, name: &str) -> io::Result<Disk> {
        let Some((folder, threads)) = &self.real else {
            return Ok(Disk::Modelled(ModelDisk::default()));
        };
        std::fs::create_dir_all(folder.join(name))?;
        Ok(Disk::Real(folder.join(name), threads.clone()))
    }
}

impl Disk {
    pub fn snapshot(&self) -> io::Result<Snapshot> {
        match self {
            Self::Modelled(model) => Ok(model.snapshot()),
            Self::Real(path, _) => Snapshot::of_dir(path),
        }
    }

    pub fn restore(&self, snapshot: &Snapshot) -> io::Result<()> {
        match self {
            Self::Modelled(model) => model.restore(snapshot),
            Self::Real(path, _) => snapshot.restore(path)?,
        }
        Ok(())
    }

    /// Only a modelled disk can lose its power. A real one finishes the sync that it has begun.
    pub fn crash(&self, rng: &mut impl Rng) {
        if let Self::Modelled(model) = self {
            model.crash(rng);
        }
    }

    pub fn boot(
        &self,
        credentials: Credentials,
        port: Port,
        options: Options,
        has_slow_spells: bool,
    ) -> io::Result<Opening> {
        let boot = Boot { credentials, port: port.clone(), options, has_slow_spells };
        Ok(match self {
            Self::Modelled(model) => {
                boot.on(model.mount(move |sync| port.post(Event::Syncing(sync))))
            }
            Self::Real(path, threads) => boot.on(threads.disk(Dir::at(path)?)),
        })
    }
}

/// Opens a volume with copies, or stands by for it.
pub fn boot_on_stores(
    credentials: Credentials,
    port: &Port,
    options: Options,
    is_standby: bool,
) -> Result<(Opening, Option<StandbyControl>), Error> {
    let disk = CopiesDisk::new(&credentials, port.clone(), options)?;
    if !is_standby {
        return Ok((Box::pin(Volume::open(credentials, disk, port.clone(), options)), None));
    }
    let standby = Standby::start(credentials, disk, port.clone(), options)?;
    let control = standby.control();
    Ok((Box::pin(standby.open()), Some(control)))
}

struct Boot {
    credentials: Credentials,
    port: Port,
    options: Options,
    has_slow_spells: bool,
}

impl Boot {
    fn on(self, disk: impl tallyguard_sdk::Disk) -> Opening {
        let Self { credentials, port, options, has_slow_spells } = self;
        if has_slow_spells {
            let disk = Slowed { disk: Arc::new(disk), port: port.clone() };
            return Box::pin(Volume::open(credentials, disk, port, options));
        }
        Box::pin(Volume::open(credentials, disk, port, options))
    }
}
