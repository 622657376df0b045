//! Fills the working directory, which will become the enclosure's root, from the measured pack.

use crate::plan::MountPlan;
use rustix::fs::{Mode, OFlags, ResolveFlags, mkdirat, openat2};
use std::fs::{self, File};
use std::io::{self, BufReader};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use tallyguard_enclave::enclosure::SCRATCH_FOLDERS;

/// Files that were packed from a scratch folder go here, so that they are read-only like the rest.
const SHELF: &str = ".packed";
const STREAMS: [(&str, &str); 4] = [("fd", ""), ("stdin", "0"), ("stdout", "1"), ("stderr", "2")];

pub fn unpack(pack: &OwnedFd) -> io::Result<MountPlan> {
    rustix::process::umask(Mode::WGRP | Mode::WOTH);
    // The offset of the descriptor itself is shared with other launches.
    let pack = File::open(format!("/proc/self/fd/{}", pack.as_raw_fd()))?;
    let mut archive = tar::Archive::new(BufReader::new(pack));
    let mut entries = archive.entries()?;
    let plan = MountPlan::first_of(&mut entries)?;
    SCRATCH_FOLDERS.iter().try_for_each(|it| fs::create_dir_all(Path::new(SHELF).join(it)))?;
    for entry in entries {
        let mut entry = entry?;
        let path = entry.path()?;
        let is_shelved = SCRATCH_FOLDERS.iter().any(|folder| path.starts_with(folder));
        entry.unpack_in(if is_shelved { SHELF } else { "." })?;
    }
    for folder in SCRATCH_FOLDERS {
        for shelved in fs::read_dir(Path::new(SHELF).join(folder))? {
            let shelved = shelved?;
            symlink(
                Path::new("/").join(shelved.path()),
                Path::new(folder).join(shelved.file_name()),
            )?;
        }
    }
    for (name, number) in STREAMS {
        symlink(format!("/proc/self/fd/{number}"), Path::new("dev").join(name))?;
    }
    write_accounts(&plan.directory)?;
    make_folders(&plan.directory)?;
    Ok(plan)
}

/// Programs look their user up, and its number differs from launch to launch.
fn write_accounts(home: &Path) -> io::Result<()> {
    let (id, home) = (rustix::process::getuid().as_raw(), home.display());
    fs::create_dir_all("etc")?;
    fs::write("etc/passwd", format!("tallyguard:x:{id}:{id}::{home}:/bin/sh\n"))?;
    fs::write("etc/group", format!("tallyguard:x:{id}:\n"))?;
    fs::write("etc/hosts", "127.0.0.1 localhost\n")
}

/// Like `create_dir_all`, with links resolved as they will be in the new root.
fn make_folders(path: &Path) -> io::Result<()> {
    let (root, mut made) = (File::open(".")?, PathBuf::from("/"));
    for name in path.iter().skip(1) {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let above = openat2(&root, &made, flags, Mode::empty(), ResolveFlags::IN_ROOT)?;
        match mkdirat(above, name, Mode::from_raw_mode(0o755)) {
            Ok(()) | Err(rustix::io::Errno::EXIST) => made.push(name),
            Err(why) => return Err(why.into()),
        }
    }
    Ok(())
}
