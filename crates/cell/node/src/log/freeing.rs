//! Deleting files while the log goes on.
//!
//! A file system that is mounted with `discard` tells the disk of every block that it frees. That
//! can take a millisecond for each megabyte, and every sync waits behind it. So the names go at
//! once, and the blocks a few at a time.

use crate::threads::spawn_background;
use std::io;
use std::time::{Duration, Instant};
use tallyguard_enclave::{Dir, RemovedFile};

const LEAST_STEP: u64 = 1 << 20;
/// Gigabytes go in larger steps, to be gone in time.
const MOST_STEPS: u64 = 512;
/// Each step is followed by a pause of this many times its length.
const PAUSE_FACTOR: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_millis(10);
/// The log may need the room, so on a slow disk the steps double after each such time.
const DOUBLING_TIME: Duration = Duration::from_secs(2);
/// Each keeps a descriptor. Further files go at once.
const MOST_FILES: usize = 128;

/// The names are gone when it returns, and their room is free within seconds.
pub fn remove_gently(dir: &Dir, names: impl IntoIterator<Item = impl ToString>) -> io::Result<()> {
    let mut files = Vec::new();
    for name in names {
        files.extend(dir.remove_and_hold(&name.to_string())?.filter(|_| files.len() < MOST_FILES));
    }
    if files.iter().any(|file| file.size() > LEAST_STEP) {
        // After any failure they are closed, which frees the rest.
        spawn_background("log freeing", move || free(files, pause_after)).ok();
    }
    Ok(())
}

/// If the log is `awaited` no sync runs beside this, and the room may be needed now.
pub(super) fn remove_large(
    dir: &Dir,
    names: impl IntoIterator<Item = impl ToString>,
    awaited: bool,
) -> io::Result<()> {
    match awaited {
        true => names.into_iter().try_for_each(|name| dir.remove(&name.to_string())),
        false => remove_gently(dir, names),
    }
}

/// `pause` gets the time of a step, and adds its own.
fn free(
    mut files: Vec<RemovedFile>,
    mut pause: impl FnMut(Duration) -> Duration,
) -> io::Result<()> {
    let mut step = LEAST_STEP.max(files.iter().map(RemovedFile::size).sum::<u64>() / MOST_STEPS);
    let mut spent = Duration::ZERO;
    files.sort_by_key(RemovedFile::size);
    while files.iter().any(|file| file.size() > 0) {
        let (began, mut left) = (Instant::now(), step);
        while left > 0
            && let Some(file) = files.iter_mut().find(|file| file.size() > 0)
        {
            let cut = left.min(file.size());
            file.free(cut)?;
            left -= cut;
        }
        // Blocks are given back when the file system's journal is committed, which the sync of any
        // changed file does. A large one that was just copied here would be written out first.
        files[0].free(0)?;
        files[0].sync()?;
        spent += pause(began.elapsed());
        // Only once, however long the process was frozen.
        if spent >= DOUBLING_TIME {
            (step, spent) = (step.saturating_mul(2), Duration::ZERO);
        }
    }
    Ok(())
}

fn pause_after(step: Duration) -> Duration {
    let pause = LONGEST_PAUSE.min(step * PAUSE_FACTOR);
    std::thread::sleep(pause);
    step + pause
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs::{self, File};

    const SIZE: u64 = 8 * LEAST_STEP;

    fn with_a_large_file() -> (tempfile::TempDir, Dir, File) {
        let scratch = tempfile::tempdir().unwrap();
        fs::write(scratch.path().join("large"), vec![1; SIZE as usize]).unwrap();
        let dir = Dir::at(scratch.path()).unwrap();
        let file = dir.open("large").unwrap();
        (scratch, dir, file)
    }

    /// In least steps, if each takes so long.
    fn steps_that_take(length: Duration) -> Vec<u64> {
        let (_scratch, dir, file) = with_a_large_file();
        let removed = dir.remove_and_hold("large").unwrap().unwrap();
        assert!(dir.list().unwrap().is_empty());
        let mut sizes = vec![SIZE];
        let pause = |_| {
            sizes.push(file.metadata().unwrap().len());
            length
        };
        free(vec![removed], pause).unwrap();
        sizes.windows(2).map(|pair| (pair[0] - pair[1]) / LEAST_STEP).collect()
    }

    #[test]
    fn a_name_goes_at_once_and_its_blocks_a_step_at_a_time() {
        assert_eq!(steps_that_take(Duration::ZERO), [1; 8]);
    }

    #[test]
    fn a_thread_cuts_the_file_that_has_lost_its_name() {
        let (_scratch, dir, file) = with_a_large_file();
        remove_gently(&dir, ["large"]).unwrap();
        let is_cut = |_| {
            std::thread::sleep(LONGEST_PAUSE);
            file.metadata().unwrap().len() == 0
        };
        assert!((0..12_000).any(is_cut));
    }

    #[test]
    fn slow_steps_grow_by_degrees_and_never_free_the_rest_at_once() {
        assert_eq!(steps_that_take(Duration::from_secs(60)), [1, 2, 4, 1]);
    }

    #[test]
    fn a_file_that_has_another_name_is_never_cut() {
        let (scratch, dir, _) = with_a_large_file();
        let path = |name| scratch.path().join(name);
        fs::hard_link(path("large"), path("hard")).unwrap();
        std::os::unix::fs::symlink(path("large"), path("soft")).unwrap();
        assert!(["hard", "soft"].iter().all(|name| dir.remove_and_hold(name).unwrap().is_none()));
        assert_eq!(dir.list().unwrap(), ["large"]);
    }
}
