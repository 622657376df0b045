//! The `.home` file, which names the one directory that has a member's own log.
//!
//! A copy looks whole, and lacks whatever the member has acked since. So a member resumes only in
//! its home, and a recovery takes only the log in its home for whole.

use crate::data_dir::CHECKPOINT;
use rustix::fs::{AtFlags, Mode, StatxFlags, fchmod, fstatvfs, makedev, statx};
use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use tallyguard_enclave::Dir;

pub const EXTENSION: &str = "home";
/// Only a node that writes this file can store a log of this level.
pub const FIRST_LEVEL: u8 = 7;
/// A description has the device's number before this, and after it what outlasts a reboot.
const LASTING_PART: &str = " filesystem ";
const LONGEST_DESCRIPTION: u64 = 256;

/// What a member's file says of the directory that it is in.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum HomeFile {
    Here,
    /// Only the device's number differs, as after a reboot, or on a clone of the whole device.
    Renumbered,
    Elsewhere,
    /// Release 0.6 wrote none, and a copy may not have reached it yet.
    Missing,
}

pub fn find(dir: &Dir, name: &str) -> io::Result<HomeFile> {
    let Some(file) = dir.open_if_regular(name)? else { return Ok(HomeFile::Missing) };
    let mut stored = Vec::new();
    file.take(LONGEST_DESCRIPTION).read_to_end(&mut stored)?;
    Ok(compare(&String::from_utf8_lossy(&stored), &describe(dir)?))
}

fn compare(stored: &str, here: &str) -> HomeFile {
    match [stored, here].map(|it| it.split_once(LASTING_PART)) {
        [stored, here] if stored == here => HomeFile::Here,
        [Some((_, stored)), Some((_, here))] if stored == here => HomeFile::Renumbered,
        _ => HomeFile::Elsewhere,
    }
}

/// Makes `dir` the member's home, durably. It needs no room if that is so already.
pub fn claim(dir: &Dir, name: &str) -> io::Result<()> {
    if find(dir, name).is_ok_and(|home| home == HomeFile::Here) {
        return Ok(());
    }
    let names = dir.prepare_sync()?;
    // The file may be a hard link to the original's, or another user's.
    dir.remove_if_present(name)?;
    let mut file = dir.create(name)?;
    // The node must read it, whatever the operator's umask. Some file systems have no modes.
    fchmod(&file, Mode::from_raw_mode(0o644)).ok();
    // An empty file would make the directory pass for a copy.
    let written = file.write_all(describe(dir)?.as_bytes()).and_then(|()| file.sync_data());
    written.and_then(|()| names.sync()).inspect_err(|_| _ = dir.remove(name))
}

/// The name of this file for each member that has a log in `dir`.
pub fn names_in(dir: &Dir) -> io::Result<BTreeSet<String>> {
    let beside = |name: &String| {
        let (member, _) = name.strip_suffix(CHECKPOINT)?.strip_suffix('.')?.rsplit_once('-')?;
        Some(format!("{member}-00000000.{EXTENSION}"))
    };
    Ok(dir.list()?.iter().filter_map(beside).collect())
}

/// A disk that takes another's slot has its device number, and a fresh file system hands out the
/// same inode numbers. So the file system's id and the time of birth count too, where there are any.
fn describe(dir: &Dir) -> io::Result<String> {
    let found = statx(dir, "", AtFlags::EMPTY_PATH, StatxFlags::INO | StatxFlags::BTIME)?;
    let has_birth = StatxFlags::from_bits_retain(found.stx_mask).contains(StatxFlags::BTIME);
    let (seconds, nanos) =
        if has_birth { (found.stx_btime.tv_sec, found.stx_btime.tv_nsec) } else { (0, 0) };
    let (major, minor, inode) = (found.stx_dev_major, found.stx_dev_minor, found.stx_ino);
    // XFS gives the device's number for its id, and a reboot can change that.
    let id = Some(fstatvfs(dir)?.f_fsid).filter(|&id| id != makedev(major, minor)).unwrap_or(0);
    Ok(format!(
        "device {major}:{minor}{LASTING_PART}{id:x} inode {inode} born {seconds}.{nanos:09}\n"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_devices_number_may_change_with_a_reboot() {
        let here = "device 8:1 filesystem 5a inode 2 born 7.000000000\n";
        assert_eq!(compare(here, here), HomeFile::Here);
        assert_eq!(compare(&here.replace("8:1", "259:10"), here), HomeFile::Renumbered);
        for (part, other) in [("5a", "5b"), ("inode 2", "inode 3"), ("7.", "8."), ("\n", "")] {
            assert_eq!(compare(&here.replace(part, other), here), HomeFile::Elsewhere);
        }
        assert_eq!(compare("", here), HomeFile::Elsewhere);
    }
}
