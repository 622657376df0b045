//! The `.home` file, which names the one directory that has a member's own log.
//!
//! A copy looks whole, and lacks whatever the member has acked since. So a member resumes only in
//! its home, and a recovery takes only the log in its home for whole.

use crate::btrfs;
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
const LONGEST_DESCRIPTION: u64 = 4096;
/// No directory is found to have this device, so such a home needs an adoption for each resume.
const UNKNOWN_DEVICE: &str = "unknown";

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
    let Some(stored) = read(dir, name)? else { return Ok(HomeFile::Missing) };
    Ok(HomeFacts::of(dir)?.compare(&stored))
}

/// Makes `dir` the member's home, durably. It needs no room if the file says just that already.
pub fn claim(dir: &Dir, name: &str) -> io::Result<()> {
    store(dir, name, HomeFacts::as_claimed)
}

/// Like [`claim`], on an operator's word. The member can resume even if the device has no name.
pub fn adopt(dir: &Dir, name: &str) -> io::Result<()> {
    store(dir, name, HomeFacts::as_adopted)
}

fn read(dir: &Dir, name: &str) -> io::Result<Option<String>> {
    let Some(file) = dir.open_if_regular(name)? else { return Ok(None) };
    let mut stored = Vec::new();
    file.take(LONGEST_DESCRIPTION).read_to_end(&mut stored)?;
    Ok(Some(String::from_utf8_lossy(&stored).into_owned()))
}

fn store(dir: &Dir, name: &str, describe: fn(&HomeFacts) -> String) -> io::Result<()> {
    let facts = HomeFacts::of(dir)?;
    let (stored, wanted) = (read(dir, name).ok().flatten().unwrap_or_default(), describe(&facts));
    if stored == wanted {
        return Ok(());
    }
    if facts.compare(&stored) == HomeFile::Elsewhere {
        return write(dir, name, &wanted);
    }
    // A recovery would take the stored file, so no power cut or full disk may leave it missing.
    let (next, names) = (format!("{name}.next"), dir.prepare_sync()?);
    write(dir, &next, &wanted)?;
    dir.rename(&next, name)?;
    names.sync()
}

fn write(dir: &Dir, name: &str, description: &str) -> io::Result<()> {
    let names = dir.prepare_sync()?;
    // The file may be a hard link to the original's, or another user's.
    dir.remove_if_present(name)?;
    let mut file = dir.create(name)?;
    // The node must read it, whatever the operator's umask. Some file systems have no modes.
    fchmod(&file, Mode::from_raw_mode(0o644)).ok();
    // An empty file would make the directory pass for a copy.
    let written = file.write_all(description.as_bytes()).and_then(|()| file.sync_data());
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

struct HomeFacts {
    /// The number that its files have. On Btrfs a clone's mount may well get the same.
    mount: String,
    /// The same, but on Btrfs the numbers of the block devices, if the kernel shows them.
    device: Option<String>,
    lasting: String,
}

impl HomeFacts {
    /// A disk that takes another's slot has its device number, and a fresh file system hands out the
    /// same inode numbers. So the file system's id and the time of birth count too, where there are any.
    fn of(dir: &Dir) -> io::Result<Self> {
        let found = statx(dir, "", AtFlags::EMPTY_PATH, StatxFlags::INO | StatxFlags::BTIME)?;
        let has_birth = StatxFlags::from_bits_retain(found.stx_mask).contains(StatxFlags::BTIME);
        let (seconds, nanos) =
            if has_birth { (found.stx_btime.tv_sec, found.stx_btime.tv_nsec) } else { (0, 0) };
        let (major, minor, inode) = (found.stx_dev_major, found.stx_dev_minor, found.stx_ino);
        // XFS gives the device's number for its id, and a reboot can change that.
        let id = Some(fstatvfs(dir)?.f_fsid).filter(|&id| id != makedev(major, minor)).unwrap_or(0);
        let mount = format!("{major}:{minor}");
        let device =
            if btrfs::holds(dir)? { btrfs::devices_under(dir).ok() } else { Some(mount.clone()) };
        let lasting = format!("{id:x} inode {inode} born {seconds}.{nanos:09}\n");
        Ok(Self { mount, device, lasting })
    }

    fn on(&self, device: &str) -> String {
        format!("device {device}{LASTING_PART}{}", self.lasting)
    }

    fn as_claimed(&self) -> String {
        self.on(self.device.as_deref().unwrap_or(UNKNOWN_DEVICE))
    }

    fn as_adopted(&self) -> String {
        self.on(self.device.as_ref().unwrap_or(&self.mount))
    }

    /// The mount's number is from release 0.7 or an adoption, and the launch's claim replaces it.
    fn compare(&self, stored: &str) -> HomeFile {
        if self.device.iter().chain([&self.mount]).any(|it| self.on(it) == stored) {
            return HomeFile::Here;
        }
        match stored.split_once(LASTING_PART) {
            Some((_, lasting)) if lasting == self.lasting => HomeFile::Renumbered,
            _ => HomeFile::Elsewhere,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn facts(mount: &str, device: Option<&str>) -> HomeFacts {
        let lasting = "5a inode 2 born 7.000000000\n".into();
        HomeFacts { mount: mount.into(), device: device.map(Into::into), lasting }
    }

    #[test]
    fn only_the_devices_number_may_change_with_a_reboot() {
        let (here, facts) =
            ("device 8:1 filesystem 5a inode 2 born 7.000000000\n", facts("8:1", Some("8:1")));
        assert_eq!(facts.compare(here), HomeFile::Here);
        assert_eq!(facts.compare(&here.replace("8:1", "259:10")), HomeFile::Renumbered);
        for (part, other) in [("5a", "5b"), ("inode 2", "inode 3"), ("7.", "8."), ("\n", "")] {
            assert_eq!(facts.compare(&here.replace(part, other)), HomeFile::Elsewhere);
        }
        assert_eq!(facts.compare(""), HomeFile::Elsewhere);
    }

    #[test]
    fn a_device_with_no_name_serves_a_recovery_and_resumes_only_once_adopted() {
        let (hidden, shown) = (facts("0:40", None), facts("0:40", Some("8:1")));
        assert_eq!(hidden.compare(&hidden.as_claimed()), HomeFile::Renumbered);
        assert_eq!(hidden.compare(&shown.as_claimed()), HomeFile::Renumbered);
        assert_eq!(shown.compare(&hidden.as_claimed()), HomeFile::Renumbered);
        assert_eq!(hidden.compare(&hidden.as_adopted()), HomeFile::Here);
    }
}
