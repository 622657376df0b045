//! The hosts' disks: modelled in memory, or real directories.

use super::port::{Event, Port};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::io;
use std::path::PathBuf;
use std::pin::Pin;
use std::time::Duration;
use tallyguard_adversary::disk::{ModelDisk, Snapshot};
use tallyguard_enclave::Dir;
use tallyguard_protocol::token::Credentials;
use tallyguard_sdk::{DiskThreads, Error, Options, Volume};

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

    pub(super) fn holding(&self, name: &str, snapshot: &Snapshot) -> io::Result<Disk> {
        let disk = self.open(name)?;
        match &disk {
            Disk::Modelled(model) => model.restore(snapshot),
            Disk::Real(path, _) => snapshot.restore(path)?,
        }
        Ok(disk)
    }
}

impl Disk {
    pub fn snapshot(&self) -> io::Result<Snapshot> {
        match self {
            Self::Modelled(model) => Ok(model.snapshot()),
            Self::Real(path, _) => Snapshot::of_dir(path),
        }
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
    ) -> io::Result<Opening> {
        Ok(match self {
            Self::Modelled(model) => {
                let link = port.clone();
                let disk = model.mount(move |sync| port.post(Event::Syncing(sync)));
                Box::pin(Volume::open(credentials, disk, link, options))
            }
            Self::Real(path, threads) => {
                Box::pin(Volume::open(credentials, threads.disk(Dir::at(path)?), port, options))
            }
        })
    }
}
