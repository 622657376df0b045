//! What a program's host can put in place of its volume's true files.
//!
//! With one copy those are in the program's directory. With three they are in the host's own store.

use super::disks::Disk;
use super::program::Program;
use super::shard::Context;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::io;
use tallyguard_adversary::disk::{Damage, Snapshot};
use tallyguard_protocol::ids::VolumeId;

#[derive(Clone)]
pub enum Forgery {
    Old,
    Empty,
    Damaged(Damage),
    Foreign(TrueDisk),
}

#[derive(Clone)]
pub enum TrueDisk {
    Directory(Disk),
    Copy { host: usize, volume: VolumeId },
}

type DiskReader = Box<dyn FnOnce() -> io::Result<Snapshot> + Send>;

impl TrueDisk {
    /// The work of reading it, as far as another thread can do that.
    pub fn reader(self, cx: &Context) -> DiskReader {
        match self {
            Self::Directory(disk) => Box::new(move || disk.snapshot()),
            Self::Copy { host, volume } => {
                let snapshot = cx.stores.read_copy(host, volume);
                Box::new(|| snapshot)
            }
        }
    }
}

impl Program {
    pub fn true_disk(&self) -> TrueDisk {
        match self.homes.as_ref().and_then(|it| it.volume.as_ref()) {
            Some(volume) => TrueDisk::Copy { host: self.host, volume: volume.id() },
            None => TrueDisk::Directory(self.disk.clone()),
        }
    }

    /// The work that makes a forged disk.
    pub fn forger(&mut self, forgery: Forgery, cx: &mut Context) -> DiskReader {
        let old = std::mem::take(&mut self.kept);
        match forgery {
            Forgery::Old => Box::new(|| Ok(old)),
            Forgery::Empty => Box::new(|| Ok(Snapshot::default())),
            Forgery::Damaged(damage) => {
                let (read, mut rng) =
                    (self.true_disk().reader(cx), SmallRng::from_rng(&mut cx.rng));
                Box::new(move || Ok(read()?.damaged(damage, &old, &mut rng)))
            }
            Forgery::Foreign(disk) => disk.reader(cx),
        }
    }

    /// Spares a volume that has yet to mend, since the promise is for the hosts of one zone.
    pub fn forge_copy(&mut self, forgery: Forgery, cx: &mut Context) -> io::Result<()> {
        let is_whole = self.homes.as_ref().is_some_and(|it| it.damaged_at.is_none());
        let (TrueDisk::Copy { host, volume }, true) = (self.true_disk(), is_whole) else {
            cx.score.results.passed_over.programs += 1;
            return Ok(());
        };
        let forged = self.forger(forgery, cx)()?;
        cx.stores.replace_copy(host, volume, forged)?;
        self.note_damage(host, cx);
        Ok(())
    }
}
