//! Checks segments against an inventory, on several threads, and remembers which it has hashed.

use super::inherited::{about, write_in_place};
use super::lost;
use super::stored::{CachedPages, StoredFile};
use crate::disk::{SegmentDepth, SegmentFault, is_shortage};
use crate::signals::with_signals_blocked;
use crate::{DiskReply, DiskResult, FileName, Fingerprint};
use rustix::fs::{Advice, AtFlags, StatxFlags, fadvise, statx};
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tallyguard_enclave::Dir;
use tallyguard_layout::Listed;

/// A core hashes over 2 GB a second. The others keep the disk's queue full.
const THREADS: usize = 8;
/// After this it begins no further file, and answers. A boot that hears nothing from its disk times out.
const LONGEST_TURN: Duration = Duration::from_millis(500);

/// Whoever changes a file or puts another in its place changes this.
#[derive(Clone, Copy, PartialEq, Eq)]
struct SegmentStamp {
    inode: u64,
    length: u64,
    changed: (i64, u32),
}

/// What was found of a file while it had this stamp. It has been synced.
#[derive(Clone, Copy)]
struct SeenSegment {
    stamp: SegmentStamp,
    /// None if it was not hashed.
    matches: Option<bool>,
}

#[derive(Default)]
pub(super) struct SegmentHashes(Mutex<HashMap<FileName, SeenSegment>>);

type SegmentVerdict = io::Result<Option<SegmentFault>>;

impl SegmentHashes {
    pub fn check(
        &self,
        dir: &Dir,
        segments: &[Listed],
        (depth, pages): (SegmentDepth, CachedPages),
    ) -> DiskResult {
        let (mut faults, mut unknown) = (Vec::new(), Vec::new());
        for listed in segments {
            match self.recall(dir, listed, depth) {
                Some(fault) => faults.extend(fault.map(|fault| (listed.file, fault))),
                None => unknown.push(listed),
            }
        }
        let (start, next) = (Instant::now(), AtomicUsize::new(0));
        let work = || {
            let taken = std::iter::from_fn(|| {
                let is_in_time = depth == SegmentDepth::Rehash || start.elapsed() < LONGEST_TURN;
                is_in_time.then(|| unknown.get(next.fetch_add(1, Ordering::Relaxed)))?
            });
            Vec::from_iter(
                taken.map(|listed| (listed.file, self.examine(dir, listed, depth, pages))),
            )
        };
        let verdicts = std::thread::scope(|scope| {
            let spawn =
                |_| with_signals_blocked(|| std::thread::Builder::new().spawn_scoped(scope, work));
            let helpers = Vec::from_iter((1..THREADS.min(unknown.len())).flat_map(spawn));
            let own = work();
            let theirs = helpers.into_iter().flat_map(|it| it.join().expect("no check panics"));
            Vec::from_iter(theirs.chain(own))
        });
        let is_finished = verdicts.len() == unknown.len();
        let mut failure = None;
        for (file, verdict) in verdicts {
            match verdict {
                Ok(fault) => faults.extend(fault.map(|it| (file, it))),
                Err(error) if is_shortage(&error) => failure = Some(about(file)(error)),
                Err(error) => return Err(about(file)(error)),
            }
        }
        if depth == SegmentDepth::Length {
            faults.retain(|it| {
                it.1 == SegmentFault::Damaged || !lost::is_noted(dir, it.0).unwrap_or(false)
            });
        }
        // One file that cannot be opened must not hide that another has gone.
        failure
            .filter(|_| depth != SegmentDepth::Length || faults.is_empty())
            .map_or(Ok(()), Err)?;
        faults.sort_unstable_by_key(|it| it.0);
        Ok(match faults.is_empty() {
            _ if !is_finished => DiskReply::Unfinished,
            true => DiskReply::Done,
            false => DiskReply::Unsound(faults),
        })
    }

    /// Takes a file that this instance has written, synced and found to match.
    pub fn note_made(&self, name: FileName, file: &File) -> io::Result<()> {
        let stamp = SegmentStamp::of(file)?;
        self.seen().insert(name, SeenSegment { stamp, matches: Some(true) });
        Ok(())
    }

    pub fn forget(&self, name: FileName) {
        self.seen().remove(&name);
    }

    /// A standby never hears which files its owner has removed.
    pub fn keep_only(&self, present: &[FileName]) {
        let present = std::collections::HashSet::<_>::from_iter(present);
        self.seen().retain(|name, _| present.contains(name));
    }

    /// The verdict, if the file need not be read for it.
    fn recall(
        &self,
        dir: &Dir,
        listed: &Listed,
        depth: SegmentDepth,
    ) -> Option<Option<SegmentFault>> {
        let seen = self.seen().get(&listed.file).copied();
        let seen = seen.filter(|_| depth != SegmentDepth::Rehash)?;
        let matches = seen.matches.or((depth == SegmentDepth::Length).then_some(true));
        // This needs no descriptor, and no right to read the file.
        let is_unchanged =
            SegmentStamp::at(dir, &listed.file.to_string()).is_ok_and(|it| it == seen.stamp);
        matches.filter(|_| is_unchanged).map(|it| (!it).then_some(SegmentFault::Damaged))
    }

    fn examine(
        &self,
        dir: &Dir,
        listed: &Listed,
        depth: SegmentDepth,
        pages: CachedPages,
    ) -> SegmentVerdict {
        let name = listed.file.to_string();
        let Some(file) = dir.open_if_regular(&name)? else {
            return Ok(Some(SegmentFault::Missing));
        };
        let verdict = self.examine_open(dir, (listed, &file), depth, pages);
        // An owner may empty a segment that it has removed.
        let is_removed = || file.metadata().is_ok_and(|it| it.nlink() == 0);
        if !matches!(verdict, Ok(None)) && is_removed() {
            self.forget(listed.file);
            return Ok(Some(SegmentFault::Missing));
        }
        verdict
    }

    fn examine_open(
        &self,
        dir: &Dir,
        (listed, file): (&Listed, &File),
        depth: SegmentDepth,
        pages: CachedPages,
    ) -> SegmentVerdict {
        let mut stamp = SegmentStamp::of(file)?;
        if stamp.length < listed.length {
            return Ok(Some(SegmentFault::CutShort));
        }
        let name = listed.file.to_string();
        let is_stored =
            || is_listed(StoredFile::sync(dir, &name, file, pages)?.hash(listed.length), listed);
        let mut matches = match depth {
            SegmentDepth::Length => pages.sync(file).map(|()| None)?,
            _ => Some(is_stored()?),
        };
        // After a failed sync the cache may have the only sound copy, and shows it to every tool.
        if matches == Some(false) && matches!(pages, CachedPages::Drop) && has_hash(file, listed)? {
            let cached = Fingerprint::of_start(file, listed.length)?;
            match dir.open_to_rewrite(&name) {
                Ok(again) => write_in_place(&again, cached)?,
                // A second copy will then see that it differs.
                Err(_) => fadvise(file, 0, None, Advice::DontNeed)?,
            }
            stamp = SegmentStamp::of(file)?;
            matches = Some(is_stored()?);
        }
        self.seen().insert(listed.file, SeenSegment { stamp, matches });
        Ok((matches == Some(false)).then_some(SegmentFault::Damaged))
    }

    fn seen(&self) -> MutexGuard<'_, HashMap<FileName, SeenSegment>> {
        self.0.lock().expect("no disk operation panics")
    }
}

impl SegmentStamp {
    fn of(file: &File) -> io::Result<Self> {
        Self::at(file, "")
    }

    fn at(dir: impl AsFd, name: &str) -> io::Result<Self> {
        let wanted = StatxFlags::INO | StatxFlags::SIZE | StatxFlags::CTIME;
        let it = statx(dir, name, AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH, wanted)?;
        let changed = (it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec);
        Ok(Self { inode: it.stx_ino, length: it.stx_size, changed })
    }
}

/// The same as [`SegmentHashes::check`], for a file that this instance has just written and synced.
pub(super) fn has_hash(file: &File, listed: &Listed) -> io::Result<bool> {
    is_listed(StoredFile::own(file).hash(listed.length), listed)
}

/// A sector that cannot be read is damage too.
fn is_listed(hash: io::Result<blake3::Hash>, listed: &Listed) -> io::Result<bool> {
    match hash {
        Err(error) if is_shortage(&error) => Err(error),
        hash => Ok(hash.is_ok_and(|it| it == listed.hash.0)),
    }
}
