//! Runs the `sh` blocks of the operator's pages in one `bash`, as a reader would paste them.

use super::{BINARY, Load, Process, Slot, Written, tallyguard};
use std::collections::VecDeque;
use std::net::UdpSocket;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use tempfile::TempDir;

const DONE: &str = "-- the block has ended --";
pub const LOADED: [&str; 3] = ["account-2", "account-300", "account-999"];

/// What turns the manual's five voters and a spare into three voters.
const TO_THREE_SEATS: [(&str, &str); 4] = [
    ("{1..6}", "{1..3}"),
    ("node-{1..4}", "node-{1..2}"),
    (
        "list_seat 3 north\nlist_seat 4 east; list_seat 5 west; list_seat 6 north",
        "list_seat 3 north",
    ),
    ("cell define --voters 5\n", "cell define --voters 3\n"),
];

/// The headings of a page in `docs/operate` that have commands, each with its blocks.
pub fn sections(page: &str) -> Vec<(String, VecDeque<String>)> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/operate").join(page);
    let section = |text: &str| {
        let blocks = text.split("\n```sh\n").skip(1);
        let blocks = blocks.map(|rest| rest.split_once("\n```").unwrap().0);
        let blocks = blocks.map(|block| block.lines().map(as_rehearsed).collect());
        (text.lines().next().unwrap().to_owned(), blocks.collect::<VecDeque<_>>())
    };
    let page = std::fs::read_to_string(path).unwrap();
    page.split("\n## ").map(section).filter(|(_, blocks)| !blocks.is_empty()).collect()
}

/// Those of the set-up page before its stores, which only the tests of copies need.
pub fn set_up_sections() -> Vec<(String, VecDeque<String>)> {
    sections("operations.md").into_iter().take_while(|it| it.0 != "Set up the stores").collect()
}

/// The blocks under one heading.
#[track_caller]
pub fn blocks(page: &str, heading: &str) -> VecDeque<String> {
    sections(page).into_iter().find(|(name, _)| name == heading).unwrap().1
}

/// Asserts that the source of some tests names every heading of `page` that has commands.
#[track_caller]
pub fn assert_rehearsed(page: &str, tests: &str) {
    for (heading, _) in sections(page) {
        assert!(tests.contains(&format!("{heading:?}")), "{heading}");
    }
}

/// One holder's `root sign` stands for all of theirs, and a comment can give an exit code.
fn as_rehearsed(line: &str) -> String {
    let signed = line.strip_prefix("tallyguard root sign ");
    if let Some(document) = signed.and_then(|rest| rest.strip_suffix(" --key root.key")) {
        format!("roots_sign {document}\n")
    } else if let Some((command, code)) = line.split_once(" # exits ") {
        format!("code=0; {command} 2>&1 || code=$?; test $code = {code}\n")
    } else {
        format!("{line}\n")
    }
}

/// A part of the loopback range that no other test has, in any process, while the socket is open.
fn claim_a_network() -> (String, UdpSocket) {
    // At random, so that one whose last user is still exiting is seldom taken.
    let networks = std::iter::repeat_with(|| {
        format!("127.{}.{}.", rand::random_range(1..128), rand::random::<u8>())
    });
    let claim =
        |network: String| Some((UdpSocket::bind(format!("{network}254:7400")).ok()?, network));
    let (socket, network) = networks.take(100).find_map(claim).expect("no network is free");
    (network, socket)
}

pub struct Rehearsal {
    shell: Process,
    /// Takes the place of `127.0.0.`, so that rehearsals share no address.
    network: String,
    _claim: UdpSocket,
    blocks: VecDeque<String>,
    /// Applied to every command.
    edits: &'static [(&'static str, &'static str)],
    /// Where [`Self::load`] and [`Self::assert_kept`] launch programs.
    pub host: &'static str,
    dir: TempDir,
    _slot: Arc<Slot>,
}

impl Rehearsal {
    /// Runs the set-up page as far as its stores, and returns what its last block printed too.
    pub fn set_up_six_seats() -> (Self, String) {
        Self::set_up_with(&[])
    }

    /// The same with half the processes, for a test that needs no more than three seats.
    pub fn set_up() -> (Self, String) {
        Self::set_up_with(&TO_THREE_SEATS)
    }

    fn set_up_with(edits: &'static [(&str, &str)]) -> (Self, String) {
        let (mut rehearsal, mut printed) = (Self::with_binary(Path::new(BINARY)), String::new());
        rehearsal.edits = edits;
        rehearsal.blocks = set_up_sections().into_iter().flat_map(|(_, blocks)| blocks).collect();
        while !rehearsal.blocks.is_empty() {
            printed = rehearsal.next_block();
        }
        (rehearsal, printed)
    }

    /// An empty directory, with this `tallyguard` on the path. The pages are run for three seats.
    pub fn with_binary(binary: &Path) -> Self {
        let (_slot, dir) = (Slot::take(), tempfile::tempdir().unwrap());
        let (network, _claim) = claim_a_network();

        let path = std::env::var("PATH").unwrap();
        let path = format!("{}:{path}", binary.parent().unwrap().display());
        let mut bash = Command::new("bash");
        let mut shell = Process::spawn(bash.env("PATH", path).current_dir(&dir).process_group(0));
        // Its input ends when this process does, in any way, and it then kills its own group.
        shell.write_line(
            "set -eu -o pipefail; trap 'tail -n 5 */*.log >&2 || true; kill -KILL 0' EXIT",
        );

        let mut rehearsal = Self {
            shell,
            network,
            _claim,
            blocks: VecDeque::new(),
            edits: &TO_THREE_SEATS,
            host: "host-1",
            dir,
            _slot,
        };
        rehearsal.shell(include_str!("../../../../../deploy/rehearsal.sh"));
        rehearsal
    }

    /// Turns to a heading. Every block of the one before must have been run.
    #[track_caller]
    pub fn turn_to(&mut self, page: &str, heading: &str) -> &mut Self {
        assert_eq!(self.blocks, [""; 0], "these were not run");
        self.blocks = blocks(page, heading);
        self
    }

    /// Runs the heading's next block, and returns what it printed.
    #[track_caller]
    pub fn next_block(&mut self) -> String {
        let block = self.blocks.pop_front().expect("the heading has another block");
        self.shell(&block)
    }

    /// Runs the heading's remaining blocks.
    #[track_caller]
    pub fn rest(&mut self) -> String {
        let blocks = Vec::from(std::mem::take(&mut self.blocks));
        self.shell(&blocks.join("\n"))
    }

    /// Leaves the heading's remaining blocks out.
    pub fn skip_rest(&mut self) {
        self.blocks.clear();
    }

    /// Every command must succeed.
    #[track_caller]
    pub fn shell(&mut self, commands: &str) -> String {
        let commands =
            commands.replace("0.0.0.0:", "127.0.0.1:").replace("127.0.0.", &self.network);
        let commands = self.edits.iter().fold(commands, |it, (old, new)| it.replace(old, new));
        std::fs::write(self.path("block.sh"), &commands).unwrap();
        self.shell.write_line(&format!("source ./block.sh < /dev/null; echo '{DONE}'"));
        let mut printed = String::new();
        loop {
            match self.shell.read_line() {
                Some(line) if line == DONE => return printed,
                Some(line) => printed += &(line + "\n"),
                None => panic!("a command failed in:\n{commands}\nafter printing:\n{printed}"),
            }
        }
    }

    /// Runs the first block of a runbook, with other `values` for the variables on its first line.
    #[track_caller]
    fn runbook_with(&mut self, heading: &str, values: &str) {
        let blocks = blocks("runbooks.md", heading);
        // The tools on the path may be an earlier release's.
        let block =
            blocks[0].replace("tallyguard config export", &format!("{BINARY} config export"));
        self.shell(&format!("{values}\n{}", block.split_once('\n').unwrap().1));
    }

    #[track_caller]
    pub fn enrol(&mut self, machine: &str) {
        self.runbook_with("Enrol a machine", &format!("machine={machine}"));
    }

    #[track_caller]
    pub fn add_spare(&mut self, seat: u16, zone: &str) {
        self.enrol(&format!("node-{seat}"));
        self.runbook_with(
            "Add a spare",
            &format!("seat={seat} zone={zone} address=127.0.0.{seat}"),
        );
    }

    /// Enrols and lists the machines that "Add a cell" takes as given.
    #[track_caller]
    pub fn list_second_cell(&mut self) -> &mut Self {
        ["node-11", "node-12", "node-13"].into_iter().for_each(|machine| self.enrol(machine));
        self.shell(
            r#"printf '\n[[cell]]\nname = "second"\n' >> mesh/tallyguard.toml
            list_seat 11 east; list_seat 12 west; list_seat 13 north"#,
        );
        self
    }

    /// Puts binaries with other hashes in the directory `new`.
    #[track_caller]
    pub fn fetch_new_release(&mut self) -> &mut Self {
        self.shell(
            r#"mkdir new
            for name in tallyguard{,-node,-platform}; do
              { cat "$(command -v $name)"; echo 2; } > new/$name; chmod +x new/$name
            done"#,
        );
        self
    }

    /// Has the roots sign the plan in this mesh directory, and sees it through.
    #[track_caller]
    pub fn sign_and_apply(&mut self, mesh: &str) {
        self.shell(&format!(
            "roots_sign {mesh}/cells/main/proposal.json
            tallyguard recover apply --mesh {mesh} || test $? = 6
            roots_sign {mesh}/cells/main/confirmation.json
            tallyguard recover apply --mesh {mesh}"
        ));
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn status(&mut self) -> serde_json::Value {
        serde_json::from_str(&self.shell("tallyguard status --json")).unwrap()
    }

    pub fn kv(&self, volume: &str) -> Command {
        let mut kv = tallyguard();
        kv.current_dir(&self.dir).args(["run", "kv", "--machine", self.host]);
        kv.args([
            format!("--mesh={}/mesh", self.host),
            format!("--manifest=manifests/{volume}.manifest"),
            format!("--disk={}/{volume}", self.host),
        ]);
        kv
    }

    /// Starts writing to a few volumes, with their current manifests and the default timeout.
    pub fn load(&self) -> Load {
        Load::start(LOADED.map(|volume| self.kv(volume)))
    }

    #[track_caller]
    pub fn assert_kept(&self, written: &[Written]) {
        for (volume, written) in LOADED.iter().zip(written) {
            written.survives_in(super::Program::start(&mut self.kv(volume)));
        }
    }
}

impl Drop for Rehearsal {
    fn drop(&mut self) {
        // Its last act is this too, but it may be stuck in a command.
        let group = rustix::process::Pid::from_raw(self.shell.pid() as i32).unwrap();
        let _ = rustix::process::kill_process_group(group, rustix::process::Signal::KILL);
        assert!(self.blocks.is_empty() || std::thread::panicking(), "not run: {:?}", self.blocks);
    }
}
