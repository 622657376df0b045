//! Writing many files into one directory. A sync for each would take most of the time.

use crate::files::document::{put_in_place, sync_dir};
use crate::waiting::in_parallel;
use anyhow::{Context, Result};
use std::fs::{File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use tempfile::TempPath;

/// Up to this many get a sync each, since one of the whole filesystem also waits for others' files.
const FEW: usize = 256;
/// The directory's lock admits one at a time, so more would only spin.
const THREADS: usize = 4;
const MODE: u32 = 0o644;

/// Writes the file of each item into `dir`, durably.
///
/// A crash leaves each earlier file whole, with the old content or the new. A new one may be cut short.
pub(crate) fn replace_all<T: Sync>(
    dir: &Path,
    items: &[T],
    file_of: impl Fn(&T) -> Result<(PathBuf, String)> + Sync,
) -> Result<()> {
    // Opened first, since `syncfs` reports only the errors since then.
    let filesystem = File::open(dir).with_context(|| format!("cannot open {dir:?}"))?;
    let write = |item: &T| {
        let (path, content) = file_of(item)?;
        if items.len() <= FEW {
            return put_in_place(&path, content.as_bytes(), false).map(|()| None);
        }
        let staged = write_unsynced(dir, &path, content.as_bytes());
        Ok(staged.with_context(|| format!("cannot write {path:?}"))?.map(|staged| (staged, path)))
    };
    let shares = items.chunks(items.len().div_ceil(THREADS).max(1));
    let staged = in_parallel(shares, |share| share.iter().map(write).collect::<Result<Vec<_>>>());
    let staged = staged.into_iter().collect::<Result<Vec<_>>>()?;
    if items.len() > FEW {
        rustix::fs::syncfs(filesystem)
            .with_context(|| format!("cannot sync the files in {dir:?}"))?;
    }
    for (staged, path) in staged.into_iter().flatten().flatten() {
        staged.persist(&path).with_context(|| format!("cannot write {path:?}"))?;
    }
    sync_dir(dir)
}

/// Returns where it has put the content, if `path` is taken.
fn write_unsynced(dir: &Path, path: &Path, content: &[u8]) -> io::Result<Option<TempPath>> {
    match File::options().write(true).create_new(true).mode(MODE).open(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            let mode = Permissions::from_mode(MODE);
            let mut staged = tempfile::Builder::new().permissions(mode).tempfile_in(dir)?;
            staged.write_all(content).map(|()| Some(staged.into_temp_path()))
        }
        new => {
            new?.write_all(content).map(|()| None).inspect_err(|_| _ = std::fs::remove_file(path))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn few_or_many_files_replace_earlier_ones_and_a_failure_leaves_those_whole() {
        for count in [FEW, 2 * FEW] {
            let (dir, numbers) = (tempfile::tempdir().unwrap(), Vec::from_iter(0..count));
            let path = |number: usize| dir.path().join(number.to_string());
            fs::write(path(0), "old").unwrap();
            let fails_halfway =
                |&it: &usize| (it != 9).then(|| (path(it), "new".into())).context("no");
            replace_all(dir.path(), &numbers, fails_halfway).unwrap_err();
            assert!(["old", "new"].contains(&&*fs::read_to_string(path(0)).unwrap()));

            replace_all(dir.path(), &numbers, |&it| Ok((path(it), format!("last {it}")))).unwrap();
            assert_eq!(fs::read_dir(&dir).unwrap().count(), count);
            assert!(
                numbers
                    .iter()
                    .all(|&it| fs::read_to_string(path(it)).unwrap() == format!("last {it}"))
            );
        }
    }
}
