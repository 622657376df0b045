//! One live mesh for each directory. A second would recover a cell that is still serving.

use anyhow::{Context, Result};
use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::Duration;
use tallyguard_ops::files::document::{create_dir, exists};
use tallyguard_ops::files::file_lock::FileLock;
use tallyguard_ops::records::mesh_dir::{AUTHORITY, CONFIG};
use tallyguard_ops::waiting::retry;
use tallyguard_ops::{invalid, unavailable};

const FILE: &str = "dev.lock";

pub struct Lock {
    _held: FileLock,
}

impl Lock {
    /// Refuses the directory of a real mesh before it creates anything there.
    pub fn take(dir: &Path) -> Result<Self> {
        let has_mesh = exists(&dir.join(CONFIG))? || exists(&dir.join(AUTHORITY))?;
        if has_mesh && !super::Throwaway::is_in(dir) {
            return Err(invalid!("{dir:?} belongs to a mesh with real keys; choose another"));
        }
        create_dir(dir)?;
        let file = File::create(dir.join(FILE)).with_context(|| format!("cannot write {dir:?}"))?;
        // `is_held` takes the lock for a moment, and a killed mesh takes one to let go.
        retry(Duration::from_secs(1), || match file.try_lock() {
            Err(TryLockError::WouldBlock) => Err(unavailable!(
                "a mesh is already running in {dir:?}; use it, or stop it and add --recover"
            )),
            taken => Ok(taken?),
        })?;
        Ok(Self { _held: FileLock(file) })
    }

    pub fn is_held(dir: &Path) -> bool {
        let Ok(file) = File::open(dir.join(FILE)) else { return false };
        matches!(FileLock(file).0.try_lock_shared(), Err(TryLockError::WouldBlock))
    }
}
