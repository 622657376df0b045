//! Files that a boot holds open, so that a busy owner cannot remove them before the loader has run.
//!
//! A boot may fence an owner only once it has verified what that owner writes. A head's files can come
//! and go within one round trip to the mesh, so the boot watches the directory meanwhile.

use crate::format::bare_name::BareName;
use rustix::process::{Resource, getrlimit};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::time::{Duration, Instant};
use tallyguard_enclave::Dir;

/// A file lasts for two of its owner's round trips.
const INTERVAL: Duration = Duration::from_micros(200);
/// A file that is held keeps its room on the disk, which the owner may need.
const MAX_WATCH: Duration = Duration::from_secs(1);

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

    /// Keeps the newest, in half of the process's descriptors.
    fn hold(&mut self, dir: &Dir, listed: &[String]) {
        let room = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize / 2);
        let is_new =
            |name: &&String| BareName::parse(name).is_some() && !self.tried.contains(*name);
        let new: BTreeSet<_> = listed.iter().filter(is_new).cloned().collect();
        for name in new.iter().rev().take(room) {
            if let Ok(Some(file)) = dir.open_if_regular(name) {
                self.files.insert(name.clone(), file);
            }
            if self.files.len() > room {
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

    pub fn take(&mut self, name: &str) -> Option<File> {
        self.files.remove(name)
    }
}
