//! Starting meshes and programs, and watching them. Each dies when its handle is dropped.

mod load;
mod mesh;
mod process;
mod program;
pub mod rehearsal;
mod secrets;
mod slots;
mod small_disk;

pub use load::{Load, Written};
pub use mesh::{Dev, Local, Mesh, delay_syncs};
pub use process::{Outcome, Process, descendants, freeze, is_alive, run, signal, tallyguard};
pub use program::Program;
pub use rustix::process::Signal;
pub use slots::Slot;
pub use small_disk::SmallDisk;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tallyguard_supervisor::adoption::CopiedLogs;

pub const BINARY: &str = env!("CARGO_BIN_EXE_tallyguard");
pub const NODE_IMAGE: &str = env!("CARGO_BIN_EXE_tallyguard-node");
/// Only a hang should reach this, so it is no claim about speed.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Adds the files of `from` to `to`, which is made if it is missing, and returns `to`.
pub fn copy_files(from: &Path, to: &Path) -> PathBuf {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
    to.to_owned()
}

/// Copies a node's disk as a snapshot of its whole file system would, so that no node can tell.
pub fn clone_node_disk(from: &Path, to: &Path) -> PathBuf {
    CopiedLogs::find(&copy_files(from, to)).unwrap().adopt().unwrap();
    to.to_owned()
}

/// Polls until `check` gives something.
#[track_caller]
pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(started.elapsed() < TIMEOUT, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Polls for ten seconds. It is for a known issue, whose wait is in vain at every run.
pub fn comes_soon(mut check: impl FnMut() -> bool) -> bool {
    let started = Instant::now();
    while started.elapsed() < Duration::from_secs(10) {
        if check() {
            return true;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    false
}

/// As a log's is when its reader hangs.
pub fn full_pipe() -> (std::io::PipeReader, std::io::PipeWriter) {
    let (unread, log) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&log, true).unwrap();
    while rustix::io::write(&log, b"x").is_ok() {}
    rustix::io::ioctl_fionbio(&log, false).unwrap();
    (unread, log)
}
