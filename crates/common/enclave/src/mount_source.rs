//! Where the mount that holds a directory comes from, as its host's `mountinfo` and the machine's say.
//!
//! A path in a container keeps its text when the machine renames what is bound there, or mounts another disk in
//! its place. Only those tables show it.

use crate::Dir;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, StatxFlags, statx};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

/// `STATX_MNT_ID_UNIQUE`, from Linux 6.8. The ids in the tables are used again, and these never are.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);
const MOST_REMEMBERED: usize = 1 << 16;

#[derive(Debug)]
pub(crate) struct MountSource {
    /// The host's and the machine's.
    tables: [File; 2],
    origin: Mutex<MountOrigin>,
}

/// Where a mount came from when it was first seen. It has no open table, which would keep a container's mounts busy.
#[derive(Debug, Clone)]
struct MountOrigin {
    bound: MountLine,
    machines: Option<MachinesPath>,
}

/// The mounts from which containers have launched. A later launch cannot tell by itself that one has moved.
#[derive(Debug, Default)]
pub struct KnownMounts(Mutex<BTreeMap<u64, MountOrigin>>);

impl KnownMounts {
    /// Whether the mount that holds `dir` has moved since the first call for it. `tables` are the host's and the machine's.
    pub fn has_moved(&self, dir: BorrowedFd, tables: &[File; 2]) -> io::Result<bool> {
        let found = statx(dir, "", AtFlags::EMPTY_PATH, UNIQUE_MOUNT_ID)?;
        if Dir::is_reachable(dir)? || found.stx_mask & UNIQUE_MOUNT_ID.bits() == 0 {
            return Ok(false);
        }
        let known = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let first = known().get(&found.stx_mnt_id).cloned();
        if let Some(mut origin) = first {
            return origin.has_moved(tables, true);
        }
        if let Some(origin) = MountOrigin::of(dir, tables)? {
            let mut known = known();
            if known.len() == MOST_REMEMBERED {
                known.pop_first();
            }
            known.entry(found.stx_mnt_id).or_insert(origin);
        }
        Ok(false)
    }
}

/// See proc_pid_mountinfo(5). Its paths stay escaped, since they are only compared.
#[derive(Debug, Clone)]
struct MountLine {
    id: u64,
    device: Vec<u8>,
    root: PathBuf,
    point: PathBuf,
}

/// Where the machine has what is bound.
#[derive(Debug, Clone)]
struct MachinesPath {
    path: PathBuf,
    /// The mounts along that path that lead elsewhere, and lay beneath it from the start.
    beneath: BTreeSet<u64>,
    /// The table has changed since it last showed the path in place.
    is_in_question: bool,
}

impl MountSource {
    /// None if the mount is not in its host's table.
    pub fn of(dir: impl AsFd, tables: [File; 2]) -> io::Result<Option<Self>> {
        Ok(MountOrigin::of(dir, &tables)?.map(|origin| Self { tables, origin: origin.into() }))
    }

    pub fn has_moved(&self) -> io::Result<bool> {
        let mut origin = self.origin.lock().unwrap_or_else(PoisonError::into_inner);
        let mut changes = [PollFd::new(&self.tables[1], PollFlags::PRI)];
        origin.has_moved(&self.tables, poll(&mut changes, Some(&Timespec::default()))? > 0)
    }
}

impl MountOrigin {
    fn of(dir: impl AsFd, [hosts, machines]: &[File; 2]) -> io::Result<Option<Self>> {
        let id = statx(dir, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)?.stx_mnt_id;
        let Some(bound) = MountLine::with_id(hosts, id)? else { return Ok(None) };
        Ok(Some(Self { machines: MachinesPath::of(&bound, machines)?, bound }))
    }

    /// A table that changes while it is read can skip a line, so a missing one proves nothing.
    fn has_moved(&mut self, [hosts, machines]: &[File; 2], has_changed: bool) -> io::Result<bool> {
        let is_renamed = |now: MountLine| now.root != self.bound.root;
        let is_replaced = self.machines.as_mut().map(|path| {
            path.is_in_question |= has_changed;
            path.is_replaced(&self.bound, machines)
        });
        Ok(is_replaced.unwrap_or(Ok(false))?
            || MountLine::with_id(hosts, self.bound.id)?.is_some_and(is_renamed))
    }
}

impl MountLine {
    fn all(mut table: &File) -> io::Result<impl Iterator<Item = io::Result<Self>>> {
        table.rewind()?;
        let parse = |line: Vec<u8>| {
            let mut fields = line.split(|byte| *byte == b' ');
            let id = std::str::from_utf8(fields.next()?).ok()?.parse().ok()?;
            let device = fields.nth(1)?.to_vec();
            let mut path = || fields.next().map(|it| PathBuf::from(OsStr::from_bytes(it)));
            Some(Self { id, device, root: path()?, point: path()? })
        };
        Ok(BufReader::new(table).split(b'\n').filter_map(move |it| it.map(parse).transpose()))
    }

    fn with_id(table: &File, id: u64) -> io::Result<Option<Self>> {
        Self::all(table)?.find(|line| line.as_ref().ok().is_none_or(|it| it.id == id)).transpose()
    }

    /// Where this mount shows what `bound` does, if it has that.
    fn path_to(&self, bound: &Self) -> Option<PathBuf> {
        let within = bound.root.strip_prefix(&self.root).ok()?;
        (self.device == bound.device).then(|| self.point.join(within))
    }
}

impl MachinesPath {
    /// None if only the container has that file system.
    fn of(bound: &MountLine, table: &File) -> io::Result<Option<Self>> {
        let lines = MountLine::all(table)?.collect::<io::Result<Vec<_>>>()?;
        let Some(path) = lines.iter().find_map(|line| line.path_to(bound)) else { return Ok(None) };
        let found = Self { path, beneath: BTreeSet::new(), is_in_question: false };
        Ok(Some(Self { beneath: found.mounts_along(bound, table)?.1, ..found }))
    }

    /// Whether one of them leads to `bound`, and the ids of those that do not.
    fn mounts_along(&self, bound: &MountLine, table: &File) -> io::Result<(bool, BTreeSet<u64>)> {
        let (mut leads_there, mut others) = (false, BTreeSet::new());
        for line in MountLine::all(table)? {
            match line? {
                line if !self.path.starts_with(&line.point) => {}
                line if line.path_to(bound).as_ref() == Some(&self.path) => leads_there = true,
                line => _ = others.insert(line.id),
            }
        }
        Ok((leads_there, others))
    }

    fn is_replaced(&mut self, bound: &MountLine, table: &File) -> io::Result<bool> {
        // The second reading makes up for a line that the first has skipped.
        for _ in 0..2 {
            if self.is_in_question {
                let (leads_there, others) = self.mounts_along(bound, table)?;
                self.is_in_question = !leads_there || !others.is_subset(&self.beneath);
            }
        }
        Ok(self.is_in_question)
    }
}
