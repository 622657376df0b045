//! Where the mount that holds a directory comes from, as its host's `mountinfo` says.
//!
//! A path in a container keeps its text when the machine renames what is bound there. Only that table shows it.

use rustix::fs::{AtFlags, StatxFlags, statx};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::os::fd::AsFd;
use std::sync::{Mutex, PoisonError};

#[derive(Debug)]
pub(crate) struct MountSource {
    table: Mutex<File>,
    /// How the mount's line starts.
    id: String,
    /// Its path within its file system, when the directory was handed over.
    root: Vec<u8>,
}

impl MountSource {
    /// None if the mount is a whole file system, which no rename can move, or is not in the `table`.
    pub fn of(dir: impl AsFd, table: File) -> io::Result<Option<Self>> {
        let id = statx(dir, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)?.stx_mnt_id;
        let source = Self { table: table.into(), id: format!("{id} "), root: Vec::new() };
        Ok(source.root_now()?.filter(|root| root != b"/").map(|root| Self { root, ..source }))
    }

    /// A table that changes while it is read can skip a line, so a missing one proves nothing.
    pub fn has_moved(&self) -> io::Result<bool> {
        Ok(self.root_now()?.is_some_and(|root| root != self.root))
    }

    /// See proc_pid_mountinfo(5).
    fn root_now(&self) -> io::Result<Option<Vec<u8>>> {
        let mut table = self.table.lock().unwrap_or_else(PoisonError::into_inner);
        table.rewind()?;
        for line in BufReader::new(&*table).split(b'\n') {
            let line = line?;
            if line.starts_with(self.id.as_bytes()) {
                return Ok(line.split(|byte| *byte == b' ').nth(3).map(Vec::from));
            }
        }
        Ok(None)
    }
}
