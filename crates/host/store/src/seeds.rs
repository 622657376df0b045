//! Gives back the room of seeds that were killed.

use crate::dir_shelf::subdirectory;
use rustix::fs::AtFlags;
use std::io;
use std::time::Duration;
use tallyguard_enclave::Dir;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::store_settings::SEED_SUFFIX;

const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// Runs until the store ends.
pub(crate) fn keep_sweeping(root: &Dir) {
    loop {
        sweep(root);
        std::thread::sleep(SWEEP_INTERVAL);
    }
}

fn sweep(root: &Dir) {
    let is_a_seed = |name: &String| {
        let volume = name.strip_prefix('.').and_then(|it| it.strip_suffix(SEED_SUFFIX));
        volume.is_some_and(|it| it.parse::<VolumeId>().is_ok())
    };
    for name in root.list().into_iter().flatten().filter(is_a_seed) {
        if remove_unless_locked(root, &name).is_ok() {
            tracing::info!(name, "the store has removed what an unfinished seed left");
        }
    }
}

fn remove_unless_locked(root: &Dir, name: &str) -> io::Result<()> {
    let folder = subdirectory(root, name)?;
    let _lock = folder.lock()?;
    folder.check_in_place()?;
    folder.list()?.iter().try_for_each(|it| folder.remove_if_present(it))?;
    Ok(rustix::fs::unlinkat(root, name, AtFlags::REMOVEDIR)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs::{self, File};

    #[test]
    fn a_seeds_folder_is_removed_only_once_its_lock_is_free() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join(format!(".{}{SEED_SUFFIX}", VolumeId([7; 16])));
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join("draft"), "bytes").unwrap();
        let (root, seed) = (Dir::at(scratch.path()).unwrap(), File::open(&folder).unwrap());
        seed.lock().unwrap();
        sweep(&root);
        assert!(folder.join("draft").exists());
        seed.unlock().unwrap();
        sweep(&root);
        assert!(!folder.exists());
    }
}
