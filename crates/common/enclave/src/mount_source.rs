//! Whether the machine still has a container's directory where it had it.
//!
//! A path in a container keeps its text when the machine renames what is bound there, or mounts another disk in its
//! place. The rule is that a directory is in place while one of the paths that the machine had for its mount leads
//! to it, and none leads to a rival. Paths are followed in the table of mounts, since an enclave may lack the right to.

use crate::file_id::{FileId, look_up, path_of};
use crate::mount_table::{MountLine, MountTable};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

#[cfg(test)]
mod tests;

/// `STATX_MNT_ID_UNIQUE`, from Linux 6.8. The ids in the tables are used again, and these never are.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);
const EVERY_LINE: usize = usize::MAX;

/// A directory, and the mount in which its host has it.
#[derive(Debug)]
pub struct BoundDirectory {
    id: FileId,
    mount: MountLine,
    within: PathBuf,
}

/// Where a mount came from when it was first seen. It has no open table, which would keep a container's mounts busy.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MountOrigin {
    mount: MountLine,
    /// Nothing tells which of them the container was given. There are none if only it has that file system.
    paths: Vec<MachinesPath>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct MachinesPath {
    top: OsString,
    /// The devices and points of the other mounts that there were above it and inside it.
    old_mounts: BTreeSet<(Vec<u8>, OsString)>,
}

/// Applies the rule again and again, for an enclave.
#[derive(Debug)]
pub(crate) struct MountSource {
    /// The host's and the machine's.
    tables: [File; 2],
    dir: BoundDirectory,
    origin: MountOrigin,
    /// How much of the machine's table decides, until the next mount or unmount.
    lines: Mutex<usize>,
}

impl MountSource {
    pub fn of(dir: impl AsFd, origin: MountOrigin, tables: [File; 2]) -> io::Result<Option<Self>> {
        let Some(dir) = BoundDirectory::of(dir, &tables)? else { return Ok(None) };
        Ok(Some(Self { tables, dir, origin, lines: EVERY_LINE.into() }))
    }

    /// It reads the table every time, since renaming a folder above a mount point raises no event.
    pub fn has_moved(&self) -> io::Result<bool> {
        let mut lines = self.lines.lock().unwrap_or_else(PoisonError::into_inner);
        let mut changes = [PollFd::new(&self.tables[1], PollFlags::PRI)];
        if poll(&mut changes, Some(&Timespec::default()))? > 0 {
            *lines = EVERY_LINE;
        }
        let in_place = self.dir.in_place_by(&self.origin, &self.tables, *lines)?;
        *lines = in_place.unwrap_or(EVERY_LINE);
        Ok(in_place.is_none())
    }
}

impl MountOrigin {
    /// An id that no other mount has until the machine restarts. None if the kernel has no such ids.
    pub fn id_of(dir: BorrowedFd) -> io::Result<Option<u64>> {
        let found = statx(dir, "", AtFlags::EMPTY_PATH, UNIQUE_MOUNT_ID)?;
        let is_unique = found.stx_mask & UNIQUE_MOUNT_ID.bits() != 0;
        Ok(is_unique.then_some(found.stx_mnt_id))
    }
}

impl BoundDirectory {
    /// None if the mount is not in its host's table. `tables` are the host's and the machine's.
    pub fn of(dir: impl AsFd, [hosts, _]: &[File; 2]) -> io::Result<Option<Self>> {
        let id = statx(&dir, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)?.stx_mnt_id;
        let Some(mount) = MountLine::with_id(hosts, id)? else { return Ok(None) };
        let path = path_of(&dir)?;
        // The table of a host in a chroot has other paths.
        let within = path.strip_prefix(&mount.point).unwrap_or(Path::new("")).into();
        Ok(Some(Self { id: FileId::of(dir)?, mount, within }))
    }

    /// Where the machine has its mount now.
    pub fn origin(&self, [_, machines]: &[File; 2]) -> io::Result<MountOrigin> {
        let (table, mount) = (MountTable::read(machines, EVERY_LINE)?, self.mount.clone());
        let path_to_top = |line: &MountLine| line.path_to(&mount, Path::new(""));
        let mut tops = BTreeSet::from_iter(table.lines().iter().filter_map(path_to_top));
        tops.retain(|top| table.follow(top).and_then(|it| path_to_top(it.0)).as_ref() == Some(top));
        // One that the host uses too is surely meant.
        if tops.contains(Path::new(&mount.point)) {
            tops = [mount.point.clone().into()].into();
        }
        let note = |top: PathBuf| {
            let is_near = |it: &&MountLine| {
                top.starts_with(&it.point) || Path::new(&it.point).starts_with(&top)
            };
            let leads_elsewhere = |it: &&MountLine| path_to_top(it).as_ref() != Some(&top);
            let near = table.lines().iter().filter(is_near).filter(leads_elsewhere);
            MachinesPath {
                old_mounts: near.map(|it| (it.device.clone(), it.point.clone())).collect(),
                top: top.into(),
            }
        };
        Ok(MountOrigin { paths: tops.into_iter().map(note).collect(), mount })
    }

    /// Leaves out the mounts that cannot matter to it, of which a machine may have thousands.
    pub fn narrow(&self, mut origin: MountOrigin) -> MountOrigin {
        for it in &mut origin.paths {
            let path = Path::new(&it.top).join(&self.within);
            it.old_mounts.retain(|(_, point)| path.starts_with(point));
        }
        origin
    }

    /// Whether it has left the place that it had when its mount had that `origin`.
    pub fn has_left(&self, origin: &MountOrigin, tables: &[File; 2]) -> io::Result<bool> {
        Ok(self.in_place_by(origin, tables, EVERY_LINE)?.is_none())
    }

    /// If it is in place by so many `lines` of the machine's table, how many of them it took to tell.
    fn in_place_by(
        &self,
        MountOrigin { mount, paths }: &MountOrigin,
        [hosts, machines]: &[File; 2],
        lines: usize,
    ) -> io::Result<Option<usize>> {
        // Only its mount's root shows a rename within one file system.
        if MountLine::with_id(hosts, mount.id)?.is_some_and(|now| now.root != mount.root) {
            return Ok(None);
        }
        let table = MountTable::read(machines, lines)?;
        let (mut is_reached, mut needed) = (paths.is_empty(), 0);
        for it in paths {
            let path = Path::new(&it.top).join(&self.within);
            let Some((end, count)) = table.follow(&path) else { continue };
            needed = needed.max(count);
            let is_old = it.old_mounts.contains(&(end.device.clone(), end.point.clone()));
            // The machine never showed it there, and a next container would get the same.
            let was_hidden = is_old && !Path::new(&it.top).starts_with(&end.point);
            if was_hidden || end.path_to(mount, &self.within).as_ref() == Some(&path) {
                is_reached = true;
            } else if self.finds_rival(&table, &path).unwrap_or(!is_old) {
                return Ok(None);
            }
        }
        Ok(is_reached.then_some(needed))
    }

    /// Whether another directory is there, with anything in it. None if this process cannot tell.
    fn finds_rival(&self, table: &MountTable, path: &Path) -> Option<bool> {
        // An enclave may have been given other mounts than the machine's. No two namespaces share an id.
        let own_root = statx(CWD, "/", AtFlags::empty(), StatxFlags::MNT_ID).ok()?.stx_mnt_id;
        table.follow("/".as_ref()).filter(|(root, _)| root.id == own_root)?;
        match look_up(CWD, path) {
            Err(Errno::NOENT) => Some(false),
            Ok((found, _)) if found != self.id => Some(path.read_dir().ok()?.next().is_some()),
            _ => None,
        }
    }
}
