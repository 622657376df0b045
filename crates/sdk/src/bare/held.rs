//! Files that a boot holds open, so that a busy owner cannot remove them before the loader has run.
//!
//! A boot may fence an owner only once it has verified what that owner writes. A head's files can come
//! and go within one round trip to the mesh, so the boot watches the directory meanwhile.

use crate::format::bare_name::BareName;
use rustix::io::fcntl_dupfd_cloexec;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};
use tallyguard_enclave::Dir;

/// A file lasts for two of its owner's round trips.
const INTERVAL: Duration = Duration::from_micros(200);
/// A file that is held keeps its room on the disk, which the owner may need.
const MAX_WATCH: Duration = Duration::from_secs(1);
/// Descriptors that stay free for the boot's own calls, and for the loader's next file.
const SPARE: usize = 16;

/// By name, and so oldest first. A file that cannot be held only makes the round more likely to fail.
#[derive(Default)]
pub(super) struct HeldFiles {
    files: BTreeMap<String, File>,
    tried: BTreeSet<String>,
}

impl HeldFiles {
    /// Holds every file that appears until `is_over`.
    pub fn watch(&mut self, dir: &Dir, is_over: impl Fn() -> bool) {
        let start = Instant::now();
        loop {
            self.hold(dir, &dir.list().unwrap_or_default());
            if is_over() || start.elapsed() > MAX_WATCH {
                return;
            }
            std::thread::sleep(INTERVAL);
        }
    }

    /// Keeps the newest, in half of the descriptors that the program leaves free.
    fn hold(&mut self, dir: &Dir, listed: &[String]) {
        let is_new =
            |name: &&String| BareName::parse(name).is_some() && !self.tried.contains(*name);
        let new: BTreeSet<_> = listed.iter().filter(is_new).cloned().collect();
        if new.is_empty() {
            return;
        }
        let free = free_descriptors(dir, SPARE + self.files.len() + 2 * new.len());
        let room = (free + self.files.len()).saturating_sub(SPARE) / 2;
        for name in new.iter().rev().take(room) {
            if let Ok(Some(file)) = dir.open_if_regular(name) {
                self.files.insert(name.clone(), file);
            }
            while self.files.len() > room {
                self.files.pop_first();
            }
        }
        self.tried.extend(new);
    }

    /// Lets go of those past `head`. Returns the names of the others that `listed` lacks.
    pub fn keep_through(&mut self, head: u64, listed: &[String]) -> Vec<String> {
        self.files.retain(|name, _| BareName::parse(name).is_some_and(|it| it.counter <= head));
        let listed = BTreeSet::from_iter(listed);
        self.files.keys().filter(|name| !listed.contains(name)).cloned().collect()
    }

    /// Also lets go of the oldest, if the loader's own files have left too few descriptors.
    pub fn take(&mut self, dir: &Dir, name: &str) -> Option<File> {
        let file = self.files.remove(name);
        while !self.files.is_empty() && free_descriptors(dir, SPARE) < SPARE {
            self.files.pop_first();
        }
        file
    }
}

/// Counts up to `enough`. It takes one at a time, so that no other thread runs out meanwhile.
fn free_descriptors(dir: &Dir, enough: usize) -> usize {
    let free_from = |lowest| Some(fcntl_dupfd_cloexec(dir, lowest).ok()?.as_raw_fd());
    std::iter::successors(free_from(0), |last| free_from(last + 1)).take(enough).count()
}
