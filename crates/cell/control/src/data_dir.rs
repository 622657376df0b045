//! What both a node and its host do to a data directory.

use rustix::fs::{Access, AtFlags, Mode, accessat, fstat, fstatvfs, linkat};
use rustix::io::Errno;
use rustix::process::geteuid;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use tallyguard_enclave::Dir;

pub const SEGMENT_SIZE: u64 = 8 << 20;
/// The extension of the file that a launch makes before its first checkpoint, and then deletes.
pub const STARTING: &str = "starting";
/// The extension of the file without which a log is nothing.
pub const CHECKPOINT: &str = "checkpoint";
/// The extension of the marker that shows who wrote a log. It also keeps room for the end file.
pub const OWNER: &str = "owner";
/// A log has a segment and its successor before its first vote.
const FIRST_SEGMENTS: u64 = 2;
/// Those, a launch's two markers, its `.home` file and its checkpoint.
const FIRST_FILES: u64 = FIRST_SEGMENTS + 4;

/// Fails unless a node could start a log in `dir`. It writes nothing.
pub fn check_writable(dir: &Dir) -> io::Result<()> {
    let explain = |why: io::Error| {
        let message = format!("cannot write to the data directory {:?}: {why}", dir.path());
        io::Error::new(why.kind(), message)
    };
    accessat(dir, ".", Access::WRITE_OK | Access::EXEC_OK, AtFlags::EACCESS)
        .map_err(|why| explain(why.into()))?;
    // Root may write anywhere, but the enclaves that it launches have only the owner's rights.
    if geteuid().is_root() && !Mode::from_raw_mode(fstat(dir)?.st_mode).contains(Mode::WUSR) {
        return Err(explain(Errno::ACCESS.into()));
    }
    let disk = fstatvfs(dir)?;
    // A file system that sets no limit reports a total of zero.
    let lacks_bytes = disk.f_blocks > 0 && free(dir)? <= FIRST_SEGMENTS * SEGMENT_SIZE;
    let lacks_files = disk.f_files > 0 && disk.f_favail < FIRST_FILES;
    if (lacks_bytes || lacks_files) && !has_abandoned_files(dir)? {
        return Err(explain(io::Error::new(ErrorKind::StorageFull, "its disk is full")));
    }
    Ok(())
}

/// The same, but a full disk's error is only returned. A node that joins can wait for room.
pub fn lack_of_room(dir: &Dir) -> io::Result<Option<io::Error>> {
    match check_writable(dir) {
        Err(why) if why.kind() == ErrorKind::StorageFull => Ok(Some(why)),
        checked => checked.map(|()| None),
    }
}

/// Whether several launches have left a first checkpoint unfinished. Only the next can make room.
fn has_abandoned_files(dir: &Dir) -> io::Result<bool> {
    Ok(dir.list()?.iter().filter(|name| name.ends_with(STARTING)).count() > 1)
}

/// The bytes that are left on the disk that holds `dir`.
pub fn free(dir: &Dir) -> io::Result<u64> {
    let disk = fstatvfs(dir)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// Makes a member's end file durable. It allocates only if the disk is full, or it fails.
pub fn store_end(dir: &Dir, name: &str, sealed: &[u8]) -> io::Result<()> {
    let names = dir.prepare_sync()?;
    let fill = |mut file: File, bytes: &[u8]| file.write_all(bytes).and_then(|()| file.sync_data());
    match dir.create(name).and_then(|file| fill(file, sealed)) {
        Err(why) if matches!(why.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            let member = name.rsplit_once('-').map_or(name, |(member, _)| member);
            let is_marker = |it: &String| it.starts_with(member) && it.ends_with(OWNER);
            let marker = dir.list()?.into_iter().find(is_marker).ok_or(why)?;
            dir.remove_if_present(name)?;
            // The directory may have no room for the name, so the marker holds that too.
            fill(dir.open_to_rewrite(&marker)?, &[sealed, name.as_bytes()].concat())?;
            // Release 0.5 finds the file only by its name.
            linkat(dir, marker, dir, name, AtFlags::empty()).ok();
        }
        stored => stored?,
    }
    names.sync()
}
