//! Keeps a launch with copies told where its stores listen.
//!
//! Such a launch has no use for its directory, so that carries the addresses. It is the one channel that reaches an
//! enclave from any container, and through any platform.

use anyhow::Result;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};
use tallyguard_daemon::logging::say;
use tallyguard_enclave::{Dir, DirLock};
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::replace_file;
use tallyguard_ops::stores::hosts::StoreHosts;
use tallyguard_ops::stores::names::{MeshChanges, StoreNames};
use tallyguard_protocol::group::StoreGroup;
use tallyguard_protocol::store_settings::StoreAddresses;
use tempfile::TempDir;

const PREFIX: &str = "tallyguard-launch-";
const WATCH_PERIOD: Duration = Duration::from_millis(500);
/// A younger directory may not have been locked yet.
const LEFT_AFTER: Duration = Duration::from_secs(10);

/// The launch's directory, which is removed when this is dropped.
pub struct AddressFeed {
    dir: TempDir,
    /// It also keeps `systemd-tmpfiles` away.
    _lock: DirLock,
    /// As they were when the launch began.
    pub first: StoreAddresses,
}

impl AddressFeed {
    pub fn start(mesh: &MeshDir, group: &StoreGroup) -> Result<Self> {
        remove_what_killed_runs_left();
        let dir = tempfile::Builder::new().prefix(PREFIX).tempdir()?;
        let (_lock, mut names) = (Dir::at(dir.path())?.lock()?, StoreNames::default());
        names.follow(&StoreHosts::with_keys_in(mesh).only_in(group));
        let first = names.await_first_lookups().clone();
        let (mesh, group) = (mesh.path.clone(), group.clone());
        let file = dir.path().join(StoreAddresses::FILE);
        let feed = move || keep_feeding(&mesh, &group, names, file);
        thread::Builder::new().name("store-names".into()).spawn(feed)?;
        Ok(Self { dir, _lock, first })
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }
}

fn keep_feeding(mesh: &Path, group: &StoreGroup, mut names: StoreNames, file: PathBuf) {
    let (mut changes, mut told) = (MeshChanges::of(mesh), names.addresses().clone());
    let mut has_warned = false;
    loop {
        thread::sleep(WATCH_PERIOD);
        // A directory that is half copied is no reason to forget anything.
        if changes.is_due()
            && let Ok(mesh) = MeshDir::open(mesh)
        {
            names.follow(&StoreHosts::with_keys_in(&mesh).only_in(group));
        }
        names.refresh();
        if *names.addresses() == told {
            continue;
        }
        match replace_file(&file, names.addresses().to_string().as_bytes(), false) {
            Ok(()) => (told, has_warned) = (names.addresses().clone(), false),
            Err(_) if std::mem::replace(&mut has_warned, true) => {}
            Err(why) => say(format_args!("warning: cannot pass on a store's new address: {why:#}")),
        }
    }
}

fn remove_what_killed_runs_left() {
    let entries = fs::read_dir(std::env::temp_dir()).into_iter().flatten().flatten();
    for entry in entries.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX)) {
        let age =
            entry.metadata().and_then(|it| it.modified()).ok().and_then(|at| at.elapsed().ok());
        if age >= Some(LEFT_AFTER) && Dir::at(entry.path()).and_then(|it| it.lock()).is_ok() {
            fs::remove_dir_all(entry.path()).ok();
        }
    }
}
