//! A table of mounts, and where a path leads in it. See proc_pid_mountinfo(5).

use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

/// Its paths need not be text.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct MountLine {
    pub id: u64,
    parent: u64,
    pub device: Vec<u8>,
    pub root: OsString,
    pub point: OsString,
}

pub(crate) struct MountTable(Vec<MountLine>);

impl MountLine {
    fn all(mut table: &File) -> io::Result<impl Iterator<Item = io::Result<Self>>> {
        table.rewind()?;
        let parse = |line: Vec<u8>| {
            let mut fields = line.split(|byte| *byte == b' ');
            let mut number = || std::str::from_utf8(fields.next()?).ok()?.parse().ok();
            let (id, parent, device) = (number()?, number()?, fields.next()?.to_vec());
            let mut path = || fields.next().map(unescaped);
            Some(Self { id, parent, device, root: path()?, point: path()? })
        };
        Ok(BufReader::new(table).split(b'\n').filter_map(move |it| it.map(parse).transpose()))
    }

    pub fn with_id(table: &File, id: u64) -> io::Result<Option<Self>> {
        Self::all(table)?.find(|line| line.as_ref().ok().is_none_or(|it| it.id == id)).transpose()
    }

    /// Where this mount shows the directory that is `within` the mount `other`, if it has that.
    pub fn path_to(&self, other: &Self, within: &Path) -> Option<PathBuf> {
        let from_root = Path::new(&other.root).join(within);
        let below = from_root.strip_prefix(&self.root).ok()?;
        (self.device == other.device).then(|| Path::new(&self.point).join(below))
    }
}

/// The kernel writes white space and backslashes in octal.
fn unescaped(field: &[u8]) -> OsString {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for part in parts {
        let (digits, rest) = part.split_at(part.len().min(3));
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes)
}

impl MountTable {
    /// The kernel spends time only on the lines that are read.
    pub fn read(table: &File, most_lines: usize) -> io::Result<Self> {
        MountLine::all(table)?.take(most_lines).collect::<io::Result<_>>().map(Self)
    }

    pub fn lines(&self) -> &[MountLine] {
        &self.0
    }

    /// The mount in which `path` ends, and how many lines from the table's start it takes to tell.
    pub fn follow(&self, path: &Path) -> Option<(&MountLine, usize)> {
        let lines = self.0.iter().zip(1..);
        let along: Vec<_> = lines.filter(|(it, _)| path.starts_with(&it.point)).collect();
        let ids = HashSet::<u64>::from_iter(along.iter().map(|(it, _)| it.id));
        let mut reached: Option<(&MountLine, usize)> = None;
        // The bound is for a table that changed while it was read, whose parents may form a circle.
        for _ in &along {
            let is_next = |it: &MountLine| match reached {
                Some((last, _)) => it.parent == last.id && it.id != last.id,
                None => it.parent == it.id || !ids.contains(&it.parent),
            };
            let next = along.iter().filter(|(it, _)| is_next(it));
            let Some(&(line, count)) = next.min_by_key(|(it, _)| it.point.len()) else { break };
            reached = Some((line, reached.map_or(count, |(_, before)| before.max(count))));
        }
        reached
    }
}
