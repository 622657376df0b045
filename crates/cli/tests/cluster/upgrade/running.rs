//! A running mesh of an earlier release's real binaries.

use crate::runbooks::RUNBOOKS;
use crate::support::rehearsal::{LOADED, Rehearsal, blocks};
use crate::support::{BINARY, Load, Program, Written, eventually};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use tallyguard_platform::tied_command;

pub const PAGE: &str = "upgrading.md";
pub const SET_UP: &str = include_str!("release-0.4/set-up.sh");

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

/// Today's `run` cannot use a platform of release 0.4.
pub fn upgrade_the_hosts_platform(operator: &mut Rehearsal) {
    operator.shell(&blocks(RUNBOOKS, "Upgrade the platforms")[0]);
}

/// The release's `kv`, launched by that release.
pub fn old_kv(operator: &Rehearsal, release: &Path, volume: &str) -> Command {
    let mut kv = tied_command(release);
    kv.current_dir(operator.path("")).args(["run", "kv", "--mesh=host-1/mesh", "--machine=host-1"]);
    kv.args([format!("--manifest=manifests/{volume}.manifest"), format!("--disk=host-1/{volume}")]);
    kv
}

pub fn old_load(operator: &Rehearsal, release: &Path) -> Load {
    Load::start(LOADED.map(|volume| old_kv(operator, release, volume)))
}

#[track_caller]
pub fn assert_old_programs_kept(operator: &Rehearsal, release: &Path, written: &[Written]) {
    for (volume, written) in LOADED.iter().zip(written) {
        written.survives_in(Program::start(&mut old_kv(operator, release, volume)));
    }
}

/// Changes to today's tools. The directories `earlier` and `today` each get a release's binaries and
/// its node's manifest.
pub fn keep_both_releases(operator: &mut Rehearsal) {
    operator.turn_to(PAGE, "Upgrade the nodes").rest();
    operator.shell(
        "mkdir earlier today
        cp node-1/{tallyguard,tallyguard-node,node.manifest} earlier
        cp new/{tallyguard,tallyguard-node} today
        tallyguard manifest node --image today/tallyguard-node --security-version 2 --out today/node.manifest",
    );
}

/// Gives a stopped seat one of the directories of [`keep_both_releases`].
pub fn install(operator: &mut Rehearsal, seat: u8, binaries: &str) {
    operator.shell(&format!("install {binaries}/* node-{seat}"));
}

pub fn replace_node(operator: &mut Rehearsal, seat: u8, binaries: &str) {
    operator.shell(&format!(
        r#"said=$(tallyguard order permit {seat} 2>&1) || [[ $said == *"without a permit"* ]]
        stop node-{seat} node"#
    ));
    install(operator, seat, binaries);
    operator.shell(&format!("start node-{seat} node; tallyguard status --wait"));
}

/// Recovers a cell whose nodes have all stopped.
pub fn recover(operator: &mut Rehearsal, cell: &str, seats: &[u8]) {
    recover_with(operator, cell, seats, &format!("tallyguard recover plan --cell {cell}"));
}

/// The commands in `plan` make the proposal.
pub fn recover_with(operator: &mut Rehearsal, cell: &str, seats: &[u8], plan: &str) {
    for seat in seats {
        operator.shell(&format!("start node-{seat} node --start recover"));
    }
    operator.shell(&format!(
        "{plan}
        roots_sign mesh/cells/{cell}/proposal.json
        tallyguard recover apply --cell {cell} || test $? = 6
        roots_sign mesh/cells/{cell}/confirmation.json
        tallyguard recover apply --cell {cell}; publish"
    ));
}

/// Of the cell at that place in the config, if it answers.
pub fn level(operator: &mut Rehearsal, cell: usize) -> Option<u8> {
    serde_json::from_value(operator.status()["cells"][cell]["view"]["level"].take()).unwrap()
}

pub fn await_level(operator: &mut Rehearsal, cell: usize, wanted: u8) {
    eventually("the cell reaches its level", || {
        (level(operator, cell) == Some(wanted)).then_some(())
    });
}

#[track_caller]
pub fn assert_says(printed: &str, words: &str, times: usize) {
    assert_eq!(printed.matches(words).count(), times, "{words:?} in:\n{printed}");
}

#[test]
fn todays_binary_gives_another_version_than_release_0_6() {
    let Some(release) = binary_of("0.6") else { return };
    let version = |binary: &Path| Command::new(binary).arg("--version").output().unwrap().stdout;
    assert_ne!(version(&release), version(Path::new(BINARY)));
}
