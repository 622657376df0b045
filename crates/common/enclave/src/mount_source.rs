//! Where the mount that holds a directory comes from, as its host's `mountinfo` and the machine's say.
//!
//! A path in a container keeps its text when the machine renames what is bound there, or mounts another disk in
//! its place. Only those tables show it.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, StatxFlags, statx};
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

#[derive(Debug)]
pub(crate) struct MountSource {
    /// As it was when the directory was handed over.
    bound: MountLine,
    tables: Mutex<(File, Option<MachinesPath>)>,
}

/// See proc_pid_mountinfo(5). Its paths stay escaped, since they are only compared.
#[derive(Debug)]
struct MountLine {
    id: u64,
    device: Vec<u8>,
    root: PathBuf,
    point: PathBuf,
}

/// Where the machine has what is bound.
#[derive(Debug)]
struct MachinesPath {
    table: File,
    path: PathBuf,
    /// The mounts along that path that lead elsewhere, and lay beneath it from the start.
    beneath: BTreeSet<u64>,
    /// The table has changed since it last showed the path in place.
    is_in_question: bool,
}

impl MountSource {
    /// None if the mount is not in its host's table.
    pub fn of(dir: impl AsFd, [hosts, machines]: [File; 2]) -> io::Result<Option<Self>> {
        let id = statx(dir, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)?.stx_mnt_id;
        let Some(bound) = MountLine::with_id(&hosts, id)? else { return Ok(None) };
        let machines = MachinesPath::of(&bound, machines)?;
        Ok(Some(Self { bound, tables: (hosts, machines).into() }))
    }

    /// A table that changes while it is read can skip a line, so a missing one proves nothing.
    pub fn has_moved(&self) -> io::Result<bool> {
        let (hosts, machines) = &mut *self.tables.lock().unwrap_or_else(PoisonError::into_inner);
        let is_renamed = |now: MountLine| now.root != self.bound.root;
        Ok(MountLine::with_id(hosts, self.bound.id)?.is_some_and(is_renamed)
            || machines.as_mut().map_or(Ok(false), |it| it.is_replaced(&self.bound))?)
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
    fn of(bound: &MountLine, table: File) -> io::Result<Option<Self>> {
        let lines = MountLine::all(&table)?.collect::<io::Result<Vec<_>>>()?;
        let Some(path) = lines.iter().find_map(|line| line.path_to(bound)) else { return Ok(None) };
        let found = Self { table, path, beneath: BTreeSet::new(), is_in_question: false };
        Ok(Some(Self { beneath: found.mounts_along(bound)?.1, ..found }))
    }

    /// Whether one of them leads to `bound`, and the ids of those that do not.
    fn mounts_along(&self, bound: &MountLine) -> io::Result<(bool, BTreeSet<u64>)> {
        let (mut leads_there, mut others) = (false, BTreeSet::new());
        for line in MountLine::all(&self.table)? {
            match line? {
                line if !self.path.starts_with(&line.point) => {}
                line if line.path_to(bound).as_ref() == Some(&self.path) => leads_there = true,
                line => _ = others.insert(line.id),
            }
        }
        Ok((leads_there, others))
    }

    fn is_replaced(&mut self, bound: &MountLine) -> io::Result<bool> {
        let mut changes = [PollFd::new(&self.table, PollFlags::PRI)];
        self.is_in_question |= poll(&mut changes, Some(&Timespec::default()))? > 0;
        // The second reading makes up for a line that the first has skipped.
        for _ in 0..2 {
            if self.is_in_question {
                let (leads_there, others) = self.mounts_along(bound)?;
                self.is_in_question = !leads_there || !others.is_subset(&self.beneath);
            }
        }
        Ok(self.is_in_question)
    }
}
