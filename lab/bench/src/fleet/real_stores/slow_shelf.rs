//! The fault `host-slow-disk` for a real store: each sync and read holds its thread for that much longer.

use crate::fleet::slow_disks::SlowSpells;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;
use std::sync::OnceLock;
use std::time::SystemTime;
use tallyguard_enclave::DefaultPlatform;
use tallyguard_store::DirShelf;
use tallyguard_store_core::{Shelf, ShelfOp, ShelfReply, VolumeOp};

/// The start of the measured time and the spells. It is written once the fleet has booted.
const SPELLS: &str = "spells";
/// A byte for each use of the disk that was delayed.
const DELAYS: &str = "delays";
const SYNC: u8 = b's';
const READ: u8 = b'r';

struct SlowShelf {
    shelf: DirShelf,
    spells: OnceLock<(SystemTime, SlowSpells)>,
}

/// Turns this process, a child of the benchmark, into the store of the host whose folder it runs in.
pub fn become_slow_store() -> ExitCode {
    let slowed = |shelf| SlowShelf { shelf, spells: OnceLock::new() };
    tallyguard_store::main_with(DefaultPlatform::default(), slowed)
}

pub fn announce(home: &Path, spells: &SlowSpells, zero: SystemTime) -> io::Result<()> {
    fs::write(home.join(SPELLS), serde_json::to_vec(&(zero, spells))?)
}

/// The syncs and the reads that were delayed.
pub fn count(home: &Path) -> [u64; 2] {
    let delays = fs::read(home.join(DELAYS)).unwrap_or_default();
    [SYNC, READ].map(|kind| delays.iter().filter(|&&it| it == kind).count() as u64)
}

impl SlowShelf {
    fn delay(&self, kind: u8) -> io::Result<()> {
        let announced = || serde_json::from_slice(&fs::read(SPELLS).ok()?).ok();
        let known =
            || self.spells.get().or_else(|| announced().map(|it| self.spells.get_or_init(|| it)));
        let delay = known().and_then(|(zero, spells)| {
            Some(spells.draw(zero.elapsed().ok()?, &mut rand::rng())).filter(|it| !it.is_zero())
        });
        let Some(delay) = delay else { return Ok(()) };
        File::options().create(true).append(true).open(DELAYS)?.write_all(&[kind])?;
        std::thread::sleep(delay);
        Ok(())
    }
}

impl Shelf for SlowShelf {
    fn run(&self, op: &ShelfOp) -> io::Result<ShelfReply> {
        (0..op.syncs()).try_for_each(|_| self.delay(SYNC))?;
        if let ShelfOp::On(_, VolumeOp::Read { .. }) = op {
            self.delay(READ)?;
        }
        self.shelf.run(op)
    }
}
