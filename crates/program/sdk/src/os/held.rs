//! Files that a boot holds open, so that a busy owner cannot remove them before the loader has run.
//!
//! A boot may fence an owner only once it has verified what that owner writes. A head's files can come
//! and go within one round trip to the mesh, so a bare boot watches the directory meanwhile.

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
pub(crate) struct HeldFiles {
    files: BTreeMap<String, File>,
    tried: BTreeSet<String>,
}

impl HeldFiles {
    /// Like [`Self::hold`], for every wanted file that appears until `is_over`.
    pub fn watch(
        &mut self,
        dir: &Dir,
        most: usize,
        is_wanted: impl Fn(&str) -> bool,
        is_over: impl Fn() -> bool,
    ) {
        let start = Instant::now();
        loop {
            let listed = dir.list().unwrap_or_default();
            self.hold(dir, most, listed.into_iter().filter(|name| is_wanted(name)));
            if is_over() || start.elapsed() > MAX_WATCH {
                return;
            }
            std::thread::sleep(INTERVAL);
        }
    }

    /// Keeps the oldest and the newest, which owners are likeliest to remove. It takes at most `most`
    /// descriptors, and at most half of those that the program leaves free.
    pub fn hold(&mut self, dir: &Dir, most: usize, names: impl Iterator<Item = String>) {
        let new: BTreeSet<_> = names.filter(|name| !self.tried.contains(name)).collect();
        if new.is_empty() {
            return;
        }
        let free = free_descriptors(dir, SPARE + self.files.len() + 2 * most.min(new.len()));
        let room = most.min((free + self.files.len()).saturating_sub(SPARE) / 2);
        let ends = new.iter().take(room / 2).chain(new.iter().rev().take(room - room / 2));
        for name in BTreeSet::from_iter(ends) {
            if let Ok(Some(file)) = dir.open_if_regular(name) {
                self.files.insert(name.clone(), file);
            }
            while self.files.len() > room {
                self.drop_the_middle();
            }
        }
        self.tried.extend(new);
    }

    fn drop_the_middle(&mut self) {
        let middle = self.files.keys().nth(self.files.len() / 2).cloned();
        middle.and_then(|name| self.files.remove(&name));
    }

    /// Lets go of those that are not wanted. Returns the names of the others that `listed` lacks.
    pub fn keep(&mut self, is_wanted: impl Fn(&str) -> bool, listed: &[String]) -> Vec<String> {
        self.files.retain(|name, _| is_wanted(name));
        let listed = BTreeSet::from_iter(listed);
        self.files.keys().filter(|name| !listed.contains(name)).cloned().collect()
    }

    pub fn get(&self, name: &str) -> Option<&File> {
        self.files.get(name)
    }

    /// Also lets go of others, if the loader's own files have left too few descriptors.
    pub fn take(&mut self, dir: &Dir, name: &str) -> Option<File> {
        let file = self.files.remove(name);
        while !self.files.is_empty() && free_descriptors(dir, SPARE) < SPARE {
            self.drop_the_middle();
        }
        file
    }
}

/// Counts up to `enough`. It takes one at a time, so that no other thread runs out meanwhile.
fn free_descriptors(dir: &Dir, enough: usize) -> usize {
    let free_from = |lowest| Some(fcntl_dupfd_cloexec(dir, lowest).ok()?.as_raw_fd());
    std::iter::successors(free_from(0), |last| free_from(last + 1)).take(enough).count()
}
