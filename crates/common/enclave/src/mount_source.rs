//! Where the mount that holds a directory comes from, as its host's `mountinfo` and the machine's say.
//!
//! A path in a container keeps its text when the machine renames what is bound there, or mounts another disk in
//! its place. Only those tables show it. The rule is that a directory is in place for as long as one of the paths that
//! the machine had for it still leads to it, and none leads to another mount.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, StatxFlags, statx};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

/// `STATX_MNT_ID_UNIQUE`, from Linux 6.8. The ids in the tables are used again, and these never are.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);

#[derive(Debug)]
pub(crate) struct MountSource {
    /// The host's and the machine's.
    tables: [File; 2],
    origin: Mutex<MountOrigin>,
}

/// Where a directory came from when it was first seen. It has no open table, which would keep a container's mounts busy.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MountOrigin {
    bound: MountLine,
    /// The directory's path in that mount.
    #[serde(serialize_with = "put_path", deserialize_with = "take_path")]
    within: PathBuf,
    machines: MachinesPaths,
}

/// See proc_pid_mountinfo(5). Its paths stay escaped, since they are only compared.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct MountLine {
    id: u64,
    device: Vec<u8>,
    #[serde(serialize_with = "put_path", deserialize_with = "take_path")]
    root: PathBuf,
    #[serde(serialize_with = "put_path", deserialize_with = "take_path")]
    point: PathBuf,
}

/// Everywhere that the machine has the directory. Nothing tells which of them a container was given.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct MachinesPaths {
    /// None if only the container has that file system.
    paths: Vec<MachinesPath>,
    /// The table has changed since it last showed the directory in place.
    is_in_question: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct MachinesPath {
    #[serde(serialize_with = "put_path", deserialize_with = "take_path")]
    path: PathBuf,
    /// The mounts along that path that lead elsewhere, and lay beneath it from the start.
    beneath: BTreeSet<MountKey>,
    /// The mounts that there were then on folders inside it.
    inside: BTreeSet<MountKey>,
}

/// A mount's device, root and point, and how many like it came before. Ids are used again, and differ between namespaces.
type MountKey = (Vec<u8>, OsString, OsString, usize);

fn keys_of<'a>(lines: impl IntoIterator<Item = &'a MountLine>) -> BTreeSet<MountKey> {
    let mut keys = BTreeSet::new();
    for line in lines {
        let key = |before| {
            (line.device.clone(), line.root.clone().into(), line.point.clone().into(), before)
        };
        (0..).find(|&before| keys.insert(key(before)));
    }
    keys
}

/// A path need not be text.
fn put_path<S: Serializer>(path: &Path, to: S) -> Result<S::Ok, S::Error> {
    path.as_os_str().serialize(to)
}

fn take_path<'de, D: Deserializer<'de>>(from: D) -> Result<PathBuf, D::Error> {
    OsString::deserialize(from).map(PathBuf::from)
}

/// The kernel follows a directory through renames, and marks the path once it is deleted.
pub(crate) fn path_of(dir: impl AsFd) -> io::Result<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{}", dir.as_fd().as_raw_fd()))
}

/// As the tables write it.
fn escaped(path: &Path) -> PathBuf {
    let bytes = path.as_os_str().as_bytes().iter().flat_map(|&byte| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![byte],
    });
    OsString::from_vec(bytes.collect()).into()
}

impl MountSource {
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
    /// An id that no other mount has until the machine restarts. None if the kernel has no such ids.
    pub fn id_of(dir: BorrowedFd) -> io::Result<Option<u64>> {
        let found = statx(dir, "", AtFlags::EMPTY_PATH, UNIQUE_MOUNT_ID)?;
        let is_unique = found.stx_mask & UNIQUE_MOUNT_ID.bits() != 0;
        Ok(is_unique.then_some(found.stx_mnt_id))
    }

    /// None if the mount is not in its host's table.
    pub fn of(dir: impl AsFd, [hosts, machines]: &[File; 2]) -> io::Result<Option<Self>> {
        let id = statx(&dir, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)?.stx_mnt_id;
        let Some(bound) = MountLine::with_id(hosts, id)? else { return Ok(None) };
        let path = escaped(&path_of(dir)?);
        // The table of a host in a chroot has other paths.
        let within = path.strip_prefix(&bound.point).unwrap_or(Path::new(""));
        Self::at(bound, within.into(), machines).map(Some)
    }

    fn at(bound: MountLine, within: PathBuf, machines: &File) -> io::Result<Self> {
        let machines = MachinesPaths::of(&bound.narrowed_to(&within), machines)?;
        Ok(Self { bound, within, machines })
    }

    /// That of the top directory of its mount.
    pub fn of_its_mount(&self, [_, machines]: &[File; 2]) -> io::Result<Self> {
        Self::at(self.bound.clone(), PathBuf::new(), machines)
    }

    /// For the top of a mount, that which a directory in it would have had at the time.
    pub fn of_a_directory_in_it(&self, within: &Path) -> Self {
        let mut origin = Self { within: within.into(), ..self.clone() };
        for it in &mut origin.machines.paths {
            it.path.push(within);
            it.beneath.append(&mut it.inside);
        }
        origin
    }

    /// The directory's path in its mount.
    pub fn within(&self) -> &Path {
        &self.within
    }

    /// It reads the machine's table only if that `has_changed`.
    /// A table that changes while it is read can skip a line, so a missing one proves nothing.
    pub fn has_moved(
        &mut self,
        [hosts, machines]: &[File; 2],
        has_changed: bool,
    ) -> io::Result<bool> {
        let is_renamed = |now: MountLine| now.root != self.bound.root;
        self.machines.is_in_question |= has_changed;
        Ok(self.machines.is_replaced(&self.bound.narrowed_to(&self.within), machines)?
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

    /// The line that a bind of just that directory would have.
    fn narrowed_to(&self, within: &Path) -> Self {
        Self { root: self.root.join(within), point: self.point.join(within), ..self.clone() }
    }

    /// Where this mount shows what `bound` does, if it has that.
    fn path_to(&self, bound: &Self) -> Option<PathBuf> {
        let within = bound.root.strip_prefix(&self.root).ok()?;
        (self.device == bound.device).then(|| self.point.join(within))
    }
}

impl MachinesPaths {
    fn of(bound: &MountLine, table: &File) -> io::Result<Self> {
        let lines = MountLine::all(table)?.collect::<io::Result<Vec<_>>>()?;
        let mut paths = BTreeSet::from_iter(lines.iter().filter_map(|line| line.path_to(bound)));
        // One that the host uses too is surely meant.
        if paths.contains(&bound.point) {
            paths.retain(|it| *it == bound.point);
        }
        // A second reading has any line that the first has skipped.
        let again = MountLine::all(table)?.collect::<io::Result<Vec<_>>>()?;
        let note = |path: PathBuf| {
            let beneath =
                [&lines, &again].into_iter().flat_map(|it| mounts_along(&path, bound, it).1);
            let within = |lines: &Vec<MountLine>| {
                keys_of(lines.iter().filter(|it| it.point.starts_with(&path)))
            };
            let inside = &within(&lines) | &within(&again);
            MachinesPath { beneath: beneath.collect(), inside, path }
        };
        Ok(Self { paths: paths.into_iter().map(note).collect(), is_in_question: false })
    }

    fn is_replaced(&mut self, bound: &MountLine, table: &File) -> io::Result<bool> {
        self.is_in_question &= !self.paths.is_empty();
        // The second reading makes up for a line that the first has skipped.
        for _ in 0..2 {
            if self.is_in_question {
                let lines = MountLine::all(table)?.collect::<io::Result<Vec<_>>>()?;
                let (mut is_reached, mut is_covered) = (false, false);
                for MachinesPath { path, beneath, .. } in &self.paths {
                    let (leads_there, others) = mounts_along(path, bound, &lines);
                    is_reached |= leads_there;
                    is_covered |= !others.is_subset(beneath);
                }
                self.is_in_question = is_covered || !is_reached;
            }
        }
        Ok(self.is_in_question)
    }
}

/// Whether one of them leads to `bound`, and those that do not.
fn mounts_along(path: &Path, bound: &MountLine, lines: &[MountLine]) -> (bool, BTreeSet<MountKey>) {
    let along = lines.iter().filter(|line| path.starts_with(&line.point));
    let (leading, others): (Vec<_>, Vec<_>) =
        along.partition(|line| line.path_to(bound).as_deref() == Some(path));
    (!leading.is_empty(), keys_of(others))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    const ROOT: &str = "1 0 8:1 / /\n";
    const POOL: &str = "2 1 8:2 / /pool\n";
    const BIND: &str = "3 1 8:2 /v /srv/v\n";

    fn table(lines: &[&str]) -> File {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(lines.concat().as_bytes()).unwrap();
        file
    }

    /// The machine had the directory at `/pool/v` and `/srv/v`, and now has these mounts.
    fn is_replaced_beside(lines: &[&str]) -> bool {
        let bound = MountLine::with_id(&table(&["9 8 8:2 /v /data\n"]), 9).unwrap().unwrap();
        let mut paths = MachinesPaths::of(&bound, &table(&[ROOT, POOL, BIND])).unwrap();
        paths.is_in_question = true;
        paths.is_replaced(&bound, &table(lines)).unwrap()
    }

    #[test]
    fn another_disk_at_any_of_a_directorys_paths_replaces_it() {
        assert!(is_replaced_beside(&[ROOT, POOL, BIND, "4 3 8:3 / /srv/v\n"]));
        assert!(is_replaced_beside(&[ROOT, POOL, "4 1 8:3 / /srv/v\n"]));
        assert!(is_replaced_beside(&[ROOT, POOL, BIND, "4 2 8:3 / /pool/v\n"]));
    }

    #[test]
    fn a_folder_is_replaced_by_a_disk_that_has_come_since_its_mount_was_first_seen() {
        let (host, disk) = ("9 8 8:2 /v /data\n", "4 2 8:3 / /pool/v/second\n");
        let has_moved = |at_first: &[&str], folder: &str| {
            let bound = MountLine::with_id(&table(&[host]), 9).unwrap().unwrap();
            let top = MountOrigin::at(bound, PathBuf::new(), &table(at_first)).unwrap();
            let tables = [table(&[host]), table(&[ROOT, POOL, disk])];
            top.of_a_directory_in_it(folder.as_ref()).has_moved(&tables, true).unwrap()
        };
        assert!(has_moved(&[ROOT, POOL], "second"));
        assert!(has_moved(&[ROOT, POOL, "4 2 8:4 / /pool/v/old\n"], "second"));
        assert!(!has_moved(&[ROOT, POOL], "first"));
        assert!(!has_moved(&[ROOT, POOL, disk], "second"));
    }

    #[test]
    fn other_ids_for_the_same_mounts_replace_nothing() {
        let renumbered = ["11 10 8:1 / /\n", "12 11 8:2 / /pool\n", "13 11 8:2 /v /srv/v\n"];
        assert!(!is_replaced_beside(&renumbered));
        assert!(is_replaced_beside(&[ROOT, POOL, BIND, "4 3 8:1 / /\n"]));
    }

    /// A file, like the kernel's table after a rename, changes with no event.
    #[test]
    #[should_panic(expected = "the rename went unseen")]
    fn known_issue_renaming_a_folder_above_a_mount_point_moves_the_directory() {
        let host = "9 8 8:2 / /data\n";
        let bound = MountLine::with_id(&table(&[host]), 9).unwrap().unwrap();
        let before = table(&[ROOT, "2 1 8:2 / /srv/app/data\n"]);
        let origin = MountOrigin::at(bound, PathBuf::new(), &before).unwrap().into();
        let tables = [table(&[host]), table(&[ROOT, "2 1 8:2 / /srv/old/data\n"])];
        assert!(MountSource { tables, origin }.has_moved().unwrap(), "the rename went unseen");
    }

    #[test]
    #[should_panic(expected = "an old mount looks new")]
    fn known_issue_renaming_the_source_of_a_mount_above_the_directory_replaces_nothing() {
        let bound = MountLine::with_id(&table(&["9 8 8:2 / /data\n"]), 9).unwrap().unwrap();
        let with = |above| table(&[ROOT, above, "3 2 8:2 / /srv/v\n"]);
        let mut paths = MachinesPaths::of(&bound, &with("2 1 8:1 /a /srv\n")).unwrap();
        paths.is_in_question = true;
        let is_replaced = paths.is_replaced(&bound, &with("2 1 8:1 /b /srv\n")).unwrap();
        assert!(!is_replaced, "an old mount looks new");
    }

    #[test]
    fn it_stays_in_place_while_one_of_them_is_mounted() {
        assert!(!is_replaced_beside(&[ROOT, BIND, "4 1 8:3 / /mnt\n"]));
        assert!(!is_replaced_beside(&[ROOT, POOL]));
        assert!(is_replaced_beside(&[ROOT]));
    }
}
