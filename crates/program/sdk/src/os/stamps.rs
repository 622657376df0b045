//! Tells whether anything wrote to a boot's files between their sync and the end of their check.
//!
//! They may be a copy that is still being made. Bytes that came after the sync are neither durable nor
//! in a fingerprint, and the cache can lose them without a trace, so no second read can vouch for them.

use super::inherited::about;
use super::maker::is_held_by_its_maker;
use rustix::fs::{AtFlags, SeekFrom, StatxFlags, seek, statx};
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tallyguard_enclave::Dir;

/// Writes that are closer than this can leave the same time: it is two of Linux's longest ticks.
const GRAIN: Duration = Duration::from_millis(20);
/// The same, on a file system that keeps no fractions of a second.
const COARSE_GRAIN: Duration = Duration::from_secs(2);

/// What a write to a file changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct FileStamp {
    inode: u64,
    length: u64,
    /// No copy can set this back, as it can the time of modification.
    changed: Duration,
}

impl FileStamp {
    fn at(dir: &Dir, name: &str) -> io::Result<Option<Self>> {
        let wanted = StatxFlags::INO | StatxFlags::SIZE | StatxFlags::CTIME;
        let found = match statx(dir, name, AtFlags::SYMLINK_NOFOLLOW, wanted) {
            Err(Errno::NOENT) => return Ok(None),
            found => found.map_err(|error| about(name)(error.into()))?,
        };
        let changed = Duration::new(found.stx_ctime.tv_sec.max(0) as u64, found.stx_ctime.tv_nsec);
        Ok(Some(Self { inode: found.stx_ino, length: found.stx_size, changed }))
    }

    /// For how long after `now` a write may leave the stamp as it is.
    fn blur(&self, now: Duration) -> Duration {
        let grain = if self.changed.subsec_nanos() == 0 { COARSE_GRAIN } else { GRAIN };
        (self.changed + grain).saturating_sub(now).min(grain)
    }
}

/// The stamps of a boot's files, from before their sync.
pub(crate) struct BootStamps(Vec<(String, Option<FileStamp>)>);

impl BootStamps {
    /// Every write that a later sync does not cover will show.
    pub fn take(dir: &Dir, names: &[String]) -> io::Result<Self> {
        let stamps: Vec<_> =
            names.iter().map(|name| FileStamp::at(dir, name)).collect::<io::Result<_>>()?;
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        std::thread::sleep(
            stamps.iter().flatten().map(|it| it.blur(now)).max().unwrap_or_default(),
        );
        let mut taken = Vec::new();
        for (name, stamp) in names.iter().zip(stamps) {
            if let Some(file) = dir.open_if_regular(name).map_err(about(name))? {
                // Such a log is no copy, and its maker has synced all of it that any head names.
                if is_held_by_its_maker(&file) {
                    continue;
                }
                wait_for_writes(&file).map_err(about(name))?;
            }
            taken.push((name.clone(), stamp));
        }
        Ok(Self(taken))
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.0.iter().map(|it| &it.0)
    }

    /// The files whose change time alone has moved. None if any has changed in another way.
    ///
    /// A file that has gone does not count, since an older instance may remove what it has retired.
    pub fn touched(self, dir: &Dir) -> io::Result<Option<Vec<String>>> {
        let mut touched = Vec::new();
        for (name, before) in self.0 {
            let Some(now) = FileStamp::at(dir, &name)?.filter(|&now| Some(now) != before) else {
                continue;
            };
            if before.is_none_or(|it| (it.inode, it.length) != (now.inode, now.length)) {
                return Ok(None);
            }
            touched.push(name);
        }
        Ok(Some(touched))
    }
}

/// A write sets the time as it starts, and holds the file's lock until it ends. This seek waits for
/// that lock on ext4 and Btrfs, and the read does on XFS.
fn wait_for_writes(file: &File) -> io::Result<()> {
    match seek(file, SeekFrom::Data(0)) {
        Ok(_) | Err(Errno::NXIO) => file.read_at(&mut [0], 0).map(drop),
        Err(error) => Err(error.into()),
    }
}
