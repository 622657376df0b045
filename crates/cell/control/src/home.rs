//! The `.home` file, which names the one directory in which a member may resume.
//!
//! A member that resumed on a copy would ack beside its old log, which a recovery takes for whole.
//! The file is never synced, since no baton outlasts a reboot. For the same reason, its numbers
//! need not outlast one, and no recovery reads it.

use crate::data_dir::CHECKPOINT;
use rustix::fs::{AtFlags, Mode, StatxFlags, fchmod, fstatvfs, statx};
use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use tallyguard_enclave::Dir;

pub const EXTENSION: &str = "home";

/// What a member's file says of the directory that it is in.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum HomeFile {
    Here,
    Elsewhere,
    /// Release 0.6 wrote none, and a copy may not have reached it yet.
    Missing,
}

pub fn find(dir: &Dir, name: &str) -> io::Result<HomeFile> {
    let Some(file) = dir.open_if_regular(name)? else { return Ok(HomeFile::Missing) };
    let (here, mut stored) = (describe(dir)?, Vec::new());
    file.take(here.len() as u64 + 1).read_to_end(&mut stored)?;
    Ok(if stored == here.as_bytes() { HomeFile::Here } else { HomeFile::Elsewhere })
}

/// Makes `dir` the member's home. It needs no room if that is so already.
pub fn claim(dir: &Dir, name: &str) -> io::Result<()> {
    if find(dir, name).is_ok_and(|home| home == HomeFile::Here) {
        return Ok(());
    }
    // The file may be a hard link to the original's, or another user's.
    dir.remove_if_present(name)?;
    let mut file = dir.create(name)?;
    // The node must read it, whatever the operator's umask. Some file systems have no modes.
    fchmod(&file, Mode::from_raw_mode(0o644)).ok();
    // An empty file would make the directory pass for a copy.
    file.write_all(describe(dir)?.as_bytes()).inspect_err(|_| _ = dir.remove(name))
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
    Ok(format!(
        "device {}:{} filesystem {:x} inode {} born {seconds}.{nanos:09}\n",
        found.stx_dev_major,
        found.stx_dev_minor,
        fstatvfs(dir)?.f_fsid,
        found.stx_ino
    ))
}
