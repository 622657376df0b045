//! How many more bytes of a volume's files a real directory would take.

use super::reserve::{ReserveFile, allocated_to, room_found_in};
use crate::DiskReply;
use nix::sys::statfs::{BTRFS_SUPER_MAGIC, fstatfs};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tallyguard_enclave::Dir;

/// Beside this much room, a volume with no segments need not know it exactly.
const AMPLE_BYTES: u64 = 1 << 30;
/// With less room than this, a disk says that it is full.
const LEAST_REPORTED: u64 = 64 << 10;
/// Btrfs frees no part of an extent, so the zeros ahead of two logs keep their room when they are cut off.
const MOST_UNFREED: u64 = 2 << 20;
/// A smaller rise of the free room may be the volume's own doing.
const LEAST_GAIN: u64 = 4 << 20;
const COMMIT_INTERVAL: Duration = Duration::from_secs(2);

/// A removed file's room may come back only with a later commit.
const FREEING_TIME: Duration = Duration::from_secs(40);

#[derive(Default)]
struct BtrfsRoom {
    /// What the volume's files took together with the room, and the commit at which that was true.
    capacity: u64,
    commit: Option<Instant>,
    /// The most that those files have taken of late, and when.
    peak: Option<(u64, Instant)>,
}

#[derive(Default)]
pub(super) struct DirectoryRoom {
    pub reserve: Arc<ReserveFile>,
    /// The data of the logs and checkpoints that the volume needs.
    chain: AtomicU64,
    /// From a boot until the first append. Whatever else those files take is removed before that.
    has_leftovers: AtomicBool,
    /// What the open log has taken ahead of its data.
    slack: AtomicU64,
    /// What the file system reported at the last answer, unless a quota was the limit.
    reported: Mutex<Option<u64>>,
    lacks_roots_blocks: AtomicBool,
    is_ample: AtomicBool,
    committed: Mutex<BtrfsRoom>,
}

impl DirectoryRoom {
    pub fn note_boot(&self, chain: u64) {
        self.chain.store(chain, Relaxed);
        self.has_leftovers.store(chain > 0, Relaxed);
    }

    pub fn note_append(&self, chain: u64, slack: u64) {
        self.has_leftovers.store(false, Relaxed);
        self.chain.store(chain, Relaxed);
        self.slack.store(slack, Relaxed);
    }

    /// Whether the last answer was so large that a few MiB do not matter.
    pub fn is_ample(&self) -> bool {
        self.is_ample.load(Relaxed)
    }

    pub fn note_release(&self) {
        self.slack.store(0, Relaxed);
    }

    pub fn note_removal(&self, dir: &Dir) -> io::Result<()> {
        self.committed.lock().expect("no disk operation panics").commit = None;
        self.reserve.note_removal(dir)
    }

    /// What an append to a log is answered with, if the volume has a reserve.
    pub fn reply_to_a_log(&self, dir: &Dir) -> DiskReply {
        match self.reserve.left_by_a_log(dir) {
            None => DiskReply::Done,
            Some(..0.25) => DiskReply::AllButFull,
            Some(_) => DiskReply::NearlyFull,
        }
    }

    /// Btrfs reports neither new nor removed data until its next commit, which can be 30 s away.
    fn committed_room(&self, dir: &Dir, reported: impl Fn() -> u64) -> io::Result<u64> {
        let mut committed = self.committed.lock().expect("no disk operation panics");
        let own = allocated_to(dir, |_| true)?;
        let peak = committed.peak.filter(|it| it.0 > own && it.1.elapsed() < FREEING_TIME);
        let unfreed = committed.peak.insert(peak.unwrap_or((own, Instant::now()))).0 - own;
        if committed.commit.is_none_or(|it| it.elapsed() >= COMMIT_INTERVAL) {
            rustix::fs::syncfs(dir)?;
            let found = own + reported();
            committed.capacity = committed.capacity.clamp(found, found + unfreed);
            committed.commit = Some(Instant::now());
        }
        Ok(committed
            .capacity
            .saturating_sub(allocated_to(dir, |_| true)?)
            .min(reported() + unfreed))
    }

    /// The room that others have left since the last answer. It opens no file, so no frozen disk holds it up.
    pub fn take_gain(&self, dir: &Dir) -> u64 {
        let mut reported = self.reported.lock().expect("no disk operation panics");
        let gain =
            reported.zip(reported_for(dir)).map_or(0, |(then, now)| now.saturating_sub(then));
        reported.take_if(|_| gain >= LEAST_GAIN).map_or(0, |_| gain - LEAST_GAIN / 2)
    }

    pub fn measure(&self, dir: &Dir, is_small: bool) -> u64 {
        let room = self.measure_now(dir, is_small);
        self.is_ample.store(room >= AMPLE_BYTES, Relaxed);
        let reported = reported_for(dir).filter(|it| *it <= room.saturating_add(LEAST_GAIN));
        *self.reported.lock().expect("no disk operation panics") = reported;
        room
    }

    fn measure_now(&self, dir: &Dir, is_small: bool) -> u64 {
        let free = || free_in(dir, &self.lacks_roots_blocks);
        let chain = self.chain.load(Relaxed);
        let reported = || self.reserve.room(dir, free, is_small.then_some(chain));
        let is_btrfs = || fstatfs(dir).is_ok_and(|it| it.filesystem_type() == BTRFS_SUPER_MAGIC);
        let room = match is_small && free() < AMPLE_BYTES && is_btrfs() {
            true => self.committed_room(dir, reported).unwrap_or_else(|_| reported()),
            false => reported(),
        };
        let spare = match self.has_leftovers.load(Relaxed) && room < AMPLE_BYTES {
            true => allocated_to(dir, |it| !it.is_segment()).unwrap_or(0).saturating_sub(chain),
            false => self.slack.load(Relaxed),
        };
        if is_small && room < AMPLE_BYTES && is_btrfs() {
            let unfreed = self.slack.load(Relaxed) + MOST_UNFREED.min((room + chain) / 8);
            return (room + spare).saturating_sub(unfreed);
        }
        room.saturating_add(spare)
    }
}

fn reported_for(dir: &Dir) -> Option<u64> {
    rustix::fs::fstatvfs(dir).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

fn free_in(dir: &Dir, lacks_roots_blocks: &AtomicBool) -> u64 {
    // A file system that does not count its blocks says that it has none at all.
    let Some(disk) = rustix::fs::fstatvfs(dir).ok().filter(|disk| disk.f_blocks > 0) else {
        return u64::MAX;
    };
    let [for_all, for_root] =
        [disk.f_bavail, disk.f_bfree].map(|it| it.saturating_mul(disk.f_frsize));
    // Only a try can tell whether this process may use the blocks that ext4 keeps for root.
    if for_all >= LEAST_REPORTED || for_root / 2 <= for_all || lacks_roots_blocks.load(Relaxed) {
        return for_all;
    }
    let found = room_found_in(dir, for_root / 2).unwrap_or(0);
    lacks_roots_blocks.store(found < 2 * LEAST_REPORTED, Relaxed);
    for_all.max(found)
}
