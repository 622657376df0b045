//! A node's data directory, as its host looks after it.

use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use tallyguard_control::data_dir::lack_of_room;
use tallyguard_enclave::Dir;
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

/// Fails if [`open`] would find no directory, and no place to make one.
pub(crate) fn check_path(path: &Path) -> Result<()> {
    // A slash at the end would have a link followed.
    let name = PathBuf::from_iter(path.components());
    let can_be_made = || !name.is_symlink() && parent(&name).is_dir();
    match Dir::at(path) {
        Err(why) if why.kind() == ErrorKind::NotFound && can_be_made() => Ok(()),
        opened => {
            opened.map(drop).with_context(|| format!("cannot open the data directory {path:?}"))
        }
    }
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
