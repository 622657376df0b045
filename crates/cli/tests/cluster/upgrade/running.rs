//! A running mesh of an earlier release's real binaries.

use crate::support::BINARY;
use crate::support::rehearsal::Rehearsal;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use tallyguard_platform::tied_command;

/// That release's `tallyguard`, or None if the repository's history is not there to build it from.
pub fn binary_of(release: &str) -> Option<PathBuf> {
    let variable = format!("TALLYGUARD_RELEASE_{}", release.replace('.', "_"));
    if let Some(path) = std::env::var_os(&variable) {
        return Some(Path::new(&path).canonicalize().unwrap());
    }
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-earlier-release");
    let built = Command::new(script).arg(release).stderr(Stdio::inherit()).output().unwrap();
    if built.status.code() == Some(3) {
        // The test harness would hide `eprintln!`.
        let why = format!("SKIPPED: the upgrade from {release}. Set {variable} to its binary.\n");
        std::io::stderr().write_all(why.as_bytes()).unwrap();
        return None;
    }
    assert!(built.status.success(), "release {release} does not build");
    Some(String::from_utf8(built.stdout).unwrap().trim_end().into())
}

/// Runs `set_up` with the release's binary, and puts today's binaries in the directory `new`.
pub fn rehearse(release: &Path, set_up: &str) -> Rehearsal {
    let mut operator = Rehearsal::with_binary(release);
    operator.shell(set_up);
    std::os::unix::fs::symlink(Path::new(BINARY).parent().unwrap(), operator.path("new")).unwrap();
    operator
}

/// The release's `kv`, launched by that release.
pub fn old_kv(operator: &Rehearsal, release: &Path, volume: &str) -> Command {
    let mut kv = tied_command(release);
    kv.current_dir(operator.path("")).args(["run", "kv", "--mesh=host-1/mesh", "--machine=host-1"]);
    kv.args([format!("--manifest=manifests/{volume}.manifest"), format!("--disk=host-1/{volume}")]);
    kv
}

#[track_caller]
pub fn assert_says(printed: &str, words: &str, times: usize) {
    assert_eq!(printed.matches(words).count(), times, "{words:?} in:\n{printed}");
}

#[test]
fn todays_binary_gives_another_version_than_release_0_3() {
    let Some(release) = binary_of("0.3") else { return };
    let version = |binary: &Path| Command::new(binary).arg("--version").output().unwrap().stdout;
    assert_ne!(version(&release), version(Path::new(BINARY)));
}
