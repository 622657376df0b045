//! A file that holds the room which a volume with segments keeps for deletions and merges.
//!
//! The free bytes that a file system reports leave out quotas, and others can take them. Room that a file
//! has been given is sure. A write that finds the disk full takes some of it.
//!
//! Where the file finds less room than is reported, the volume is under a quota. It then goes by what it found.

use crate::FileName;
use crate::disk::is_full;
use rustix::fs::{FallocateFlags, fallocate};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tallyguard_enclave::Dir;

const NAME: &str = "reserve";
/// It grows and shrinks by about this share of its size.
const STEPS: u64 = 48;
const LEAST_STEP: u64 = 64 << 10;
/// A file that has filled an honest disk leaves less than this free.
const LEAST_HIDDEN_STEPS: u64 = 4;
/// Nothing tells of a quota that has been raised. So the file grows by this much for a moment, at most this often.
const PROBE_BYTES: u64 = 256 << 20;
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// A limit that the file system does not report.
#[derive(Clone, Copy)]
struct HiddenQuota {
    /// What the volume's files took when they met it, with the reserve.
    bytes: u64,
    met: Instant,
}

#[derive(Default)]
pub(super) struct ReserveFile {
    /// One more than the size that the volume wants, or 0 if it has not said.
    wanted: AtomicU64,
    /// Held while the file changes, and while a write takes what it gave up.
    changing: Mutex<Option<HiddenQuota>>,
}

impl ReserveFile {
    pub fn want(&self, bytes: u64) {
        self.wanted.store(bytes.saturating_add(1), Ordering::Relaxed);
    }

    pub fn is_wanted(&self) -> bool {
        self.wanted.load(Ordering::Relaxed) > 1
    }

    /// For a volume that is being destroyed.
    pub fn remove_if_unwanted(&self, dir: &Dir) -> io::Result<()> {
        if self.wanted.load(Ordering::Relaxed) != 1 {
            return Ok(());
        }
        let _changing = self.lock();
        dir.remove_if_present(NAME)
    }

    /// Brings the file to its size, and says how much the disk would take. If the file does not fit, that is
    /// only what it holds, whatever is said to be `free`.
    pub fn room(&self, dir: &Dir, free: impl Fn() -> u64) -> u64 {
        let mut quota = self.lock();
        let wanted @ 1.. = self.wanted.load(Ordering::Relaxed).saturating_sub(1) else {
            return free();
        };
        match hold(dir, wanted, &mut quota, &free) {
            Ok(room) => room,
            Err(error) if is_full(&error) => 0,
            // The volume then has only the file system's word.
            Err(_) => free(),
        }
    }

    /// Repeats `write` with more of the reserve's room, for as long as it finds the disk full.
    pub fn spend_on<T>(
        &self,
        dir: &Dir,
        mut write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let mut changing = None;
        loop {
            match write() {
                Err(error) if is_full(&error) && self.is_wanted() => {
                    changing.get_or_insert_with(|| self.lock());
                    if !shrink(dir).unwrap_or(false) {
                        return Err(error);
                    }
                }
                written => return written,
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Option<HiddenQuota>> {
        self.changing.lock().expect("no disk operation panics")
    }
}

/// Returns the room, which includes what the file holds.
fn hold(
    dir: &Dir,
    wanted: u64,
    quota: &mut Option<HiddenQuota>,
    free: impl Fn() -> u64,
) -> io::Result<u64> {
    let step = step_for(wanted);
    if let Some(HiddenQuota { bytes, .. }) = quota.filter(|it| it.met.elapsed() < PROBE_INTERVAL) {
        let room = bytes.saturating_sub(sealed_bytes(dir)?);
        let aim = wanted.min(room / step * step);
        let held = resize(dir, aim, step)?;
        if held >= aim {
            return Ok(room.min(free().saturating_add(held)).max(held));
        }
    }
    // A probe must not take the last of a disk that others share.
    let aim = wanted + quota.map_or(0, |_| PROBE_BYTES.min(free() / 2));
    let held = resize(dir, aim, step)?;
    let is_hidden = held < aim && free() > LEAST_HIDDEN_STEPS * step;
    let sealed = is_hidden.then(|| sealed_bytes(dir)).transpose()?;
    *quota = sealed.map(|it| HiddenQuota { bytes: it + held, met: Instant::now() });
    let kept = resize(dir, wanted.min(held), step)?;
    Ok(if held < aim { held } else { free().saturating_add(kept) })
}

fn sealed_bytes(dir: &Dir) -> io::Result<u64> {
    let names = dir.list()?.into_iter().filter(|name| FileName::parse(name).is_some());
    let files = names.filter_map(|name| dir.open_if_regular(&name).transpose());
    files.map(|file| Ok(file?.metadata()?.blocks() * 512)).sum()
}

/// Btrfs frees no part of an extent, and needs room to cut a block. So every size is a multiple of a power of two.
fn step_for(size: u64) -> u64 {
    (size / STEPS).next_power_of_two().max(LEAST_STEP)
}

/// Returns how much it then holds.
fn resize(dir: &Dir, wanted: u64, step: u64) -> io::Result<u64> {
    let file = match dir.open_to_rewrite(NAME) {
        Err(error) if error.kind() == ErrorKind::NotFound => dir.create(NAME),
        opened => opened,
    }?;
    let found = file.metadata()?;
    // A copy of it may be a hole.
    let before = if found.blocks() * 512 < found.len() { 0 } else { found.len() };
    if before >= wanted + 2 * step {
        return cut(&file, wanted.next_multiple_of(step));
    }
    let mut held = before;
    while held < wanted {
        let more = step - held % step;
        match fallocate(&file, FallocateFlags::empty(), held, more).map_err(io::Error::from) {
            Ok(()) => held += more,
            // It leaves a step, since a sync needs a little room too.
            Err(error) if is_full(&error) => {
                return cut(&file, held.saturating_sub(step).max(before));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(held)
}

/// Returns whether it had anything to give.
fn shrink(dir: &Dir) -> io::Result<bool> {
    let file = dir.open_to_rewrite(NAME)?;
    let held = file.metadata()?.len();
    let step = step_for(held);
    match cut(&file, held.saturating_sub(step) / step * step) {
        // On a disk that is too full to record a new length, a file can still be removed.
        Err(error) if is_full(&error) => dir.remove(NAME).map(|()| true),
        left => Ok(left? < held),
    }
}

fn cut(file: &File, length: u64) -> io::Result<u64> {
    file.set_len(length).map(|()| length)
}
