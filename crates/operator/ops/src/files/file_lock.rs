//! A lock that ends when its holder drops it.

use anyhow::{Context, Result};
use std::fs::File;
use std::path::Path;

/// A file to lock. Closing it would not be enough to free it, because another thread's child,
/// between fork and exec, shares the file and its lock.
#[derive(Debug)]
pub struct FileLock(pub File);

impl FileLock {
    /// Locks the file or directory at `path`, which must exist.
    pub(crate) fn wait_for(path: &Path) -> Result<Self> {
        let locked = File::open(path).and_then(|file| file.lock().map(|()| Self(file)));
        locked.with_context(|| format!("cannot lock {path:?}"))
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_freed_though_a_child_still_has_the_file() {
        let dir = tempfile::tempdir().unwrap();
        let [ours, next] = [(); 2].map(|()| FileLock(File::open(&dir).unwrap()));
        ours.0.try_lock().unwrap();
        let _inherited = ours.0.try_clone().unwrap();
        next.0.try_lock().unwrap_err();
        drop(ours);
        next.0.try_lock().unwrap();
    }
}
