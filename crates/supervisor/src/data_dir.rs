//! A node's data directory, as its host looks after it.

use crate::left_dirs::{LeftDir, LeftDirs, Loan};
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use tallyguard_control::data_dir::lack_of_room;
use tallyguard_enclave::{Dir, FileId};
use tallyguard_ops::files::document::parent;

/// Makes the directory if it is missing. Its parent must exist, so that a disk that is not mounted
/// is noticed.
pub(crate) fn open(path: &Path) -> Result<Dir> {
    match fs::create_dir(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => {
            made.with_context(|| format!("cannot create the directory {path:?}"))?;
            tallyguard_ops::files::document::sync_parent(path)?
        }
    }
    Dir::at(path).with_context(|| format!("cannot open the data directory {path:?}"))
}

/// Any other trouble is for a launch to report.
pub fn is_full(path: &Path) -> bool {
    open(path).is_ok_and(|dir| matches!(lack_of_room(&dir), Ok(Some(_))))
}

/// Makes the directory's name durable, and each symbolic link on the way to it, or a power cut could
/// lead `path` back to an earlier directory. Those that this process cannot sync are passed over.
pub(crate) fn sync_path(path: &Path) -> io::Result<()> {
    let sync_parent = |path: &Path| match File::open(parent(path)).and_then(|it| it.sync_all()) {
        // EINVAL is the answer of a file system that has no sync.
        Err(why)
            if matches!(
                why.kind(),
                ErrorKind::PermissionDenied
                    | ErrorKind::InvalidInput
                    | ErrorKind::ReadOnlyFilesystem
            ) =>
        {
            Ok(())
        }
        synced => synced,
    };
    sync_parent(Dir::at(path)?.path())?;
    links_on(path)?.iter().try_for_each(|link| sync_parent(link))
}

/// The symbolic links that opening `path` follows. It must open, so that they make no circle.
fn links_on(path: &Path) -> io::Result<Vec<PathBuf>> {
    // A slash at the end would have the last link followed.
    let (path, mut links) = (PathBuf::from_iter(path.components()), Vec::new());
    for step in path.ancestors().filter(|step| step.file_name().is_some()) {
        if step.symlink_metadata()?.is_symlink() {
            links.push(step.into());
            links.extend(links_on(&parent(step).join(fs::read_link(step)?))?);
        }
    }
    Ok(links)
}

/// The directory that a running node was last given.
#[derive(Debug)]
pub(crate) struct GivenDir {
    path: PathBuf,
    id: FileId,
    /// While it is open, no other directory can get its id.
    dir: Dir,
    /// None once the node has joined. It then deletes each old log by itself, or else does not park.
    pub left: Option<LeftDirs>,
}

impl GivenDir {
    pub fn new(path: &Path, dir: &Dir) -> io::Result<Self> {
        let left = Some(LeftDirs::read(dir)?);
        Ok(Self { path: path.into(), id: FileId::of(dir)?, dir: dir.clone(), left })
    }

    /// If another directory has taken this one's path, `give` gets that, and any loan of
    /// this one. The path then leads there durably.
    pub fn follow(
        &mut self,
        give: impl FnOnce(&Dir, Option<Loan>) -> io::Result<()>,
    ) -> io::Result<()> {
        let dir = Dir::at(&self.path)?;
        let id = FileId::of(&dir)?;
        if id == self.id {
            return Ok(());
        }
        sync_path(&self.path)?;
        let mut loan = None;
        if let Some(list) = &mut self.left
            && let Some(left) = LeftDir::of(&self.dir)?
        {
            // Or a restart would forget it. Meanwhile the node can resume where it is.
            let longer = LeftDirs(list.0.iter().chain([&left]).cloned().collect());
            longer.write(&dir)?;
            (*list, loan) = (longer, Some(left.lend(Some(self.dir.clone()))?));
        }
        give(&dir, loan)?;
        (self.id, self.dir) = (id, dir);
        Ok(())
    }

    pub fn record_left(&mut self, has_joined: bool) -> io::Result<()> {
        match self.left.take_if(|_| has_joined) {
            Some(_) => LeftDirs::forget(&self.dir),
            None => self.left.iter().try_for_each(|list| list.write(&self.dir)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::symlink;

    #[test]
    fn every_link_on_the_way_to_the_directory_is_found() {
        let scratch = tempfile::tempdir().unwrap();
        let at = |name: &str| scratch.path().canonicalize().unwrap().join(name);
        for dir in ["system", "disks/new"] {
            fs::create_dir_all(at(dir)).unwrap();
        }
        symlink("system", at("state")).unwrap();
        symlink(at("disks/current/"), at("system/data")).unwrap();
        symlink("new", at("disks/current")).unwrap();
        let expected = ["state/data", "disks/current", "state"].map(at);
        assert_eq!(links_on(&at("state/data/")).unwrap(), expected);
        sync_path(&at("state/data/")).unwrap();
    }
}
