//! A file that holds the room which a volume keeps for deletions and rewrites.
//!
//! The free bytes that a file system reports leave out quotas, and others can take them. Room that a file
//! has been given is sure. A write that finds the disk full takes some of it, and the file takes back at once
//! what the write leaves, and what a removal frees. Another program may be waiting for every block.
//!
//! Where the file finds less room than is reported, the volume is under a quota. It then goes by what it found.

use crate::FileName;
use crate::disk::is_full;
use crate::limits::KEPT_FOR_LOGS;
use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tallyguard_enclave::Dir;
use tallyguard_protocol::keys::Secret;

const NAME: &str = "reserve";
/// It grows and shrinks by about this share of its size.
const STEPS: u64 = 48;
const LEAST_STEP: u64 = 64 << 10;
/// Btrfs needs room to cut a block, so every size is a multiple of this.
const BLOCK: u64 = 4 << 10;
/// A file that has filled an honest disk leaves less than this free.
const LEAST_HIDDEN_STEPS: u64 = 4;
/// Nothing tells of a quota, or that one has been raised. So a probe takes this much for a moment.
const PROBE_BYTES: u64 = 256 << 20;
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// It takes no more than this share of a disk that others may need.
const PROBE_SHARE: u64 = 4;
/// A volume with no segments holds no room for its rewrites, so it looks for a quota each time that it has grown by
/// this much. It tries only for a checkpoint and some writes, since others may share that quota.
const PROBED_GROWTH: u64 = 8 << 20;
const PROBED_WRITES: u64 = 24 << 20;
/// Another volume's probe takes a shared quota for less than this many pauses.
const QUOTA_TRIES: u32 = 25;
const QUOTA_PAUSE: Duration = Duration::from_millis(10);
/// What such a volume keeps of a file that it finds.
const MOST_INHERITED: u64 = 2 << 20;

/// A limit that the file system does not report.
#[derive(Clone, Copy)]
struct HiddenQuota {
    /// What the volume's files took when they met it, with the reserve.
    bytes: u64,
    met: Instant,
}

#[derive(Default)]
struct QuotaSearch {
    found: Option<HiddenQuota>,
    /// The size of a small volume's files at which it looks again. Only a look that has ended moves it.
    next_at: u64,
}

#[derive(Default)]
pub(super) struct ReserveFile {
    /// None if the volume has not said.
    wanted: Mutex<Option<u64>>,
    /// Held while the file changes, and while a write takes what it gave up.
    changing: Mutex<QuotaSearch>,
    is_short: AtomicBool,
    /// A log has taken some of it since this was last asked.
    has_paid_a_log: AtomicBool,
}

/// What a write is for, and about how much it takes.
#[derive(Clone, Copy)]
pub(super) enum Spending {
    Log(usize),
    Checkpoint(usize),
    /// A segment may fail and be made again, so it leaves something for the logs.
    Rewrite(usize),
}

impl ReserveFile {
    pub fn want(&self, bytes: u64) {
        *lock(&self.wanted) = Some(bytes);
    }

    fn wanted(&self) -> u64 {
        lock(&self.wanted).unwrap_or(0)
    }

    pub fn is_wanted(&self) -> bool {
        self.wanted() > 0
    }

    /// If a log has just taken from it, the share of the wanted size that is left.
    pub fn left_by_a_log(&self, dir: &Dir) -> Option<f64> {
        let left = || held_in(dir) as f64 / self.wanted().max(1) as f64;
        self.has_paid_a_log.swap(false, Relaxed).then(left)
    }

    /// Takes back what it lacks. The reserve of a volume that is being destroyed goes too.
    pub fn note_removal(&self, dir: &Dir) -> io::Result<()> {
        let wanted = *lock(&self.wanted);
        match wanted {
            Some(0) => {
                let _changing = lock(&self.changing);
                return dir.remove_if_present(NAME);
            }
            Some(wanted) if self.is_short.load(Relaxed) => {
                let _changing = lock(&self.changing);
                // The next question for the room tries again.
                _ = self.resize(dir, wanted, u64::MAX);
            }
            _ => {}
        }
        Ok(())
    }

    /// Brings the file to its size, and says how much the disk would take. If the file does not fit, that is
    /// only what it holds, whatever is said to be `free`. `small` is the size of a volume that has no segments.
    pub fn room(&self, dir: &Dir, free: impl Fn() -> u64, small: Option<u64>) -> u64 {
        let mut search = lock(&self.changing);
        // A small volume says nothing until it has written, and its first write must know of a quota too.
        let told = *lock(&self.wanted);
        let wanted @ 1.. = told.unwrap_or_else(|| length_in(dir).min(MOST_INHERITED)) else {
            return free();
        };
        let small = small.filter(|_| wanted <= MOST_INHERITED);
        let next_at = small.filter(|it| *it >= search.next_at).map(|it| it + PROBED_GROWTH);
        // A tmpfs would have to find all that memory.
        let looks =
            next_at.is_some() && fstatfs(dir).is_ok_and(|it| it.filesystem_type() != TMPFS_MAGIC);
        let reach = small.map_or(PROBE_BYTES, |chain| chain + chain / 2 + PROBED_WRITES);
        match self.hold(dir, wanted, (&mut search.found, looks, reach), &free) {
            Ok(room) => {
                search.next_at = next_at.unwrap_or(search.next_at);
                room
            }
            Err(error) if is_full(&error) => 0,
            // The volume then has only the file system's word, and what it knew of a quota.
            Err(_) => search.found.map_or_else(&free, |quota| {
                quota.bytes.saturating_sub(sealed_bytes(dir).unwrap_or(small.unwrap_or(u64::MAX)))
            }),
        }
    }

    /// Repeats `write` with more of the reserve's room, for as long as it finds the disk full.
    pub fn spend_on<T>(
        &self,
        dir: &Dir,
        spending: Spending,
        mut write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let mut written = write();
        if !written.as_ref().is_err_and(is_full) {
            return written;
        }
        let _changing = lock(&self.changing);
        let (needed, floor) = match spending {
            Spending::Log(bytes) | Spending::Checkpoint(bytes) => (bytes as u64, 0),
            Spending::Rewrite(bytes) => (bytes as u64, KEPT_FOR_LOGS),
        };
        let before = held_in(dir);
        let (mut held, mut share) = (before, (needed + 2 * BLOCK).next_multiple_of(BLOCK));
        // A probe may have had the room.
        written = write();
        for _ in 0..if self.is_short.load(Relaxed) { 0 } else { QUOTA_TRIES } {
            if written.as_ref().is_err_and(|it| it.kind() == ErrorKind::QuotaExceeded) {
                std::thread::sleep(QUOTA_PAUSE);
                written = write();
            }
        }
        while written.as_ref().is_err_and(is_full) && held > floor {
            let Ok(left) = shrink(dir, held.saturating_sub(share).max(floor)) else { break };
            (held, share, written) = (left, 2 * share, write());
        }
        if held < before {
            _ = open(dir).and_then(|file| grow(&file, held, before));
            self.is_short.store(true, Relaxed);
            self.has_paid_a_log.fetch_or(matches!(spending, Spending::Log(_)), Relaxed);
        }
        written
    }

    /// Returns the room, which includes what the file holds.
    fn hold(
        &self,
        dir: &Dir,
        wanted: u64,
        (quota, looks_for_one, reach): (&mut Option<HiddenQuota>, bool, u64),
        free: impl Fn() -> u64,
    ) -> io::Result<u64> {
        let step = step_for(wanted);
        if let Some(HiddenQuota { bytes, .. }) =
            quota.filter(|it| it.met.elapsed() < PROBE_INTERVAL)
        {
            let room = bytes.saturating_sub(sealed_bytes(dir)?);
            let aim = wanted.min(room / step * step);
            let held = self.resize(dir, aim, free())?;
            if held >= aim {
                return Ok(room.min(free().saturating_add(held)).max(held));
            }
        }
        let (held_first, free_first) = (held_in(dir), free());
        let kept = self.resize(dir, wanted, free_first)?;
        let room = free().saturating_add(kept);
        let probes = kept >= wanted && (quota.is_some() || looks_for_one);
        let aim =
            if probes { kept + reach.min(free() / PROBE_SHARE) / step * step } else { wanted };
        // What is written after the probe is part of the room that it found.
        let before = if probes { sealed_bytes(dir)? } else { u64::MAX };
        let (held, free_beside) = match probes {
            true => match probe(dir, kept, aim, &free)? {
                // News needs a second try. It may have met another's probe, or a quota that is counted late.
                (held, _) if (held < aim) != quota.is_some() => {
                    std::thread::sleep(
                        QUOTA_PAUSE * u32::from(Secret::random().expose()[0] % 8 + 2),
                    );
                    probe(dir, kept, aim, &free)?
                }
                found => found,
            },
            // A removal may have freed room since the try, which then met a full disk and no quota.
            false => (kept, free().min(free_first.saturating_add(held_first).saturating_sub(kept))),
        };
        let is_hidden = held < aim && free_beside > LEAST_HIDDEN_STEPS * step_for(aim);
        let sealed = is_hidden.then(|| sealed_bytes(dir)).transpose()?;
        let met =
            sealed.map(|it| HiddenQuota { bytes: it.min(before) + held, met: Instant::now() });
        // Only room that the file has held past a quota shows that the quota has gone.
        let known = quota.filter(|it| !probes || before + held <= it.bytes);
        *quota = met.or(known.map(|it| HiddenQuota { met: Instant::now(), ..it }));
        Ok(match *quota {
            // A few blocks are too few to try for, and are all that such a volume has.
            None if held == 0 && room < 2 * LEAST_STEP => room,
            _ if held < aim => held,
            Some(it) => room.min(it.bytes.saturating_sub(before)).max(held),
            None => room,
        })
    }

    /// Returns how much it then holds. A try for more than is `free` would take long to fail.
    fn resize(&self, dir: &Dir, wanted: u64, free: u64) -> io::Result<u64> {
        let (file, step) = (open(dir)?, step_for(wanted));
        let (before, aim) = (held_by(&file)?, wanted.next_multiple_of(step));
        let held = match before {
            _ if before >= wanted + 2 * step => shrink(dir, aim)?,
            _ if before >= wanted || free < 2 * LEAST_STEP => before,
            _ if free < aim - before => {
                grow(&file, before, before + (free - LEAST_STEP) / BLOCK * BLOCK)?
            }
            _ => match grow(&file, before, aim)? {
                // It leaves a little, since a sync needs room too.
                held if held < aim => cut(&file, held.saturating_sub(LEAST_STEP).max(before))?,
                held => held,
            },
        };
        self.is_short.store(held < wanted, Relaxed);
        Ok(held)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no disk operation panics")
}

fn sealed_bytes(dir: &Dir) -> io::Result<u64> {
    allocated_to(dir, |_| true)
}

/// The blocks of those of the volume's files that are `chosen`.
pub(super) fn allocated_to(dir: &Dir, chosen: impl Fn(FileName) -> bool) -> io::Result<u64> {
    let names = dir.list()?.into_iter().filter(|name| FileName::parse(name).is_some_and(&chosen));
    let files = names.filter_map(|name| dir.open_if_regular(&name).transpose());
    files.map(|file| Ok(file?.metadata()?.blocks() * 512)).sum()
}

/// How much of `aim` a file with no name can take, for a moment.
pub(super) fn room_found_in(dir: &Dir, aim: u64) -> io::Result<u64> {
    borrow(dir, aim.min(PROBE_BYTES), || ()).map(|it| it.0)
}

/// Takes what it can of `aim`, and calls `meanwhile`. The file has no name and is never cut, since Btrfs needs room
/// for that. Its close needs none, and a crash closes it too.
fn borrow<T>(dir: &Dir, aim: u64, meanwhile: impl FnOnce() -> T) -> io::Result<(u64, T)> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let file = match rustix::fs::openat(dir, ".", flags, Mode::RUSR).map_err(io::Error::from) {
        Err(error) if is_full(&error) => return Ok((0, meanwhile())),
        opened => File::from(opened?),
    };
    let held = grow_with(allocate, |_, held| Ok(held), &file, 0, aim)?;
    Ok((held, meanwhile()))
}

/// Btrfs frees no part of an extent. So the file is made of small ones, which end at multiples of a power of two.
fn step_for(size: u64) -> u64 {
    (size / STEPS).next_power_of_two().max(LEAST_STEP)
}

fn open(dir: &Dir) -> io::Result<File> {
    match dir.open_to_rewrite(NAME) {
        Err(error) if error.kind() == ErrorKind::NotFound => dir.create(NAME),
        opened => opened,
    }
}

fn held_by(file: &File) -> io::Result<u64> {
    let found = file.metadata()?;
    // A copy of it may be a hole.
    Ok(if found.blocks() * 512 < found.len() { 0 } else { found.len() / BLOCK * BLOCK })
}

/// Its holes count too.
fn length_in(dir: &Dir) -> u64 {
    dir.open_to_rewrite(NAME)
        .and_then(|file| file.metadata())
        .map_or(0, |it| it.len() / BLOCK * BLOCK)
}

fn held_in(dir: &Dir) -> u64 {
    dir.open_to_rewrite(NAME).and_then(|file| held_by(&file)).unwrap_or(0)
}

/// Tries for `aim`, of which the reserve has `kept`. Returns how far it got, and what was `free` then.
fn probe(dir: &Dir, kept: u64, aim: u64, free: impl Fn() -> u64) -> io::Result<(u64, u64)> {
    match borrow(dir, aim - kept, &free) {
        // Without `fallocate` and files with no name, no quota can be found.
        Err(error) if Errno::from_io_error(&error) == Some(Errno::OPNOTSUPP) => Ok((aim, free())),
        found => found.map(|(held, free_beside)| (kept + held, free_beside)),
    }
}

/// Grows the file from `held` towards `aim`, as far as the disk has room. Returns how much it then holds.
fn grow(file: &File, held: u64, aim: u64) -> io::Result<u64> {
    match grow_with(allocate, cut, file, held, aim) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::OPNOTSUPP) => {
            grow_with(write_noise, cut, file, held, aim)
        }
        held => held,
    }
}

fn grow_with(
    take: fn(&File, u64, u64) -> io::Result<()>,
    undo: fn(&File, u64) -> io::Result<u64>,
    file: &File,
    mut held: u64,
    aim: u64,
) -> io::Result<u64> {
    let mut step = step_for(aim);
    while held < aim && step >= BLOCK {
        let more = (step - held % step).min(aim - held);
        match take(file, held, more) {
            Ok(()) => held += more,
            Err(error) if is_full(&error) => {
                (held, step) = (undo(file, held)?, more.next_power_of_two() / 2)
            }
            Err(error) => return Err(error),
        }
    }
    Ok(held)
}

fn allocate(file: &File, offset: u64, bytes: u64) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::empty(), offset, bytes)?)
}

/// For a file system with no `fallocate`. It might store zeros in no room at all.
fn write_noise(file: &File, offset: u64, bytes: u64) -> io::Result<()> {
    let mut noise = vec![0; bytes as usize];
    blake3::Hasher::new_keyed(Secret::random().expose()).finalize_xof().fill(&mut noise);
    file.write_all_at(&noise, offset).and_then(|()| file.sync_data())
}

/// Returns how much it then holds.
fn shrink(dir: &Dir, length: u64) -> io::Result<u64> {
    match cut(&dir.open_to_rewrite(NAME)?, length) {
        // On a disk that is too full to record a new length, a file can still be removed.
        Err(error) if is_full(&error) => dir.remove(NAME).map(|()| 0),
        left => left,
    }
}

fn cut(file: &File, length: u64) -> io::Result<u64> {
    file.set_len(length).map(|()| length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_that_is_freed_during_a_question_is_no_sign_of_a_quota() {
        let scratch = tempfile::tempdir().unwrap();
        let (dir, reserve) = (Dir::at(scratch.path()).unwrap(), ReserveFile::default());
        reserve.want(2 << 20);
        let freed = std::cell::Cell::new(0);
        let free = || freed.replace(19 << 20);
        reserve.room(&dir, free, None);
        assert!(reserve.room(&dir, free, None) >= 19 << 20);
    }
}
