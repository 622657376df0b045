//! The SDK's examples, built as a user would and run as enclaves.

use crate::support::{Dev, Load, Outcome, Process, Signal, copy_files, run, signal};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

const BLOCK: usize = 1 << 20;
/// More than a key-value volume can hold.
const BLOCKS: usize = 260;

/// Builds one of the SDK's examples, and returns its path.
pub fn example(name: &str) -> String {
    messages_of(&mut build(name)).iter().find_map(|it| it["executable"].as_str()).unwrap().into()
}

fn build(name: &str) -> Command {
    let mut cargo = Command::new(env!("CARGO"));
    // `ring` is rebuilt when these change, which would take libraries from under other tests.
    for (variable, _) in std::env::vars() {
        if ["CARGO_PKG_", "CARGO_MANIFEST_", "OUT_DIR"].iter().any(|it| variable.starts_with(it)) {
            cargo.env_remove(variable);
        }
    }
    cargo.args(["build", "--locked", "--message-format=json", "--workspace", "--example", name]);
    cargo
}

fn messages_of(cargo: &mut Command) -> Vec<serde_json::Value> {
    run(cargo).ok().stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn an_examples_build_inherits_none_of_cargos_variables_that_would_rebuild_a_library() {
    let mut cargo = build("visit_counter");
    let mut watched = BTreeSet::new();
    for out_dir in messages_of(&mut cargo).iter().filter_map(|it| it["out_dir"].as_str()) {
        let said = fs::read_to_string(Path::new(out_dir).with_file_name("output")).unwrap();
        let names = said.lines().filter_map(|line| line.split_once(":rerun-if-env-changed="));
        watched.extend(names.map(|(_, name)| name.to_owned()));
    }
    watched.retain(|name| {
        (name.starts_with("CARGO_") || name == "OUT_DIR") && std::env::var_os(name).is_some()
    });
    assert!(!watched.is_empty(), "no build script watches any, so none need be removed");
    watched.retain(|name| !cargo.get_envs().any(|it| it == (name.as_ref(), None)));
    assert!(watched.is_empty(), "{watched:?}");
}

fn files(dir: &Path) -> BTreeSet<PathBuf> {
    fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()).collect()
}

struct SealedFile {
    mesh: Dev,
    image: String,
    disk: PathBuf,
}

impl SealedFile {
    fn new() -> Self {
        let (image, mesh) = (example("sealed_file"), Dev::start(&["--nodes", "3"]));
        Self { disk: mesh.scratch("disk"), mesh, image }
    }

    fn command(&self, disk: &Path) -> Command {
        let mut command = self.mesh.run_command(&self.image, "file", disk);
        command.args(["--timeout", "60"]);
        command
    }

    /// Returns whether the program ran to its end.
    fn write(&self, first_block: usize, bytes: &[u8], crash_after: &str) -> bool {
        fs::write(self.mesh.scratch("input"), bytes).unwrap();
        let mut command = self.command(&self.disk);
        command.arg(format!("--set=crash_after={crash_after}"));
        command.args(["--", "write", &first_block.to_string()]);
        let output =
            command.stdin(File::open(self.mesh.scratch("input")).unwrap()).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() || stderr.contains("SIGABRT"), "{stderr}");
        output.status.success()
    }

    fn read(&self) -> Vec<u8> {
        let output =
            self.command(&self.disk).args(["--", "read"]).stdin(Stdio::null()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    fn try_read(&self, disk: &Path) -> Outcome {
        run(self.command(disk).args(["--", "read"]))
    }
}

/// What a power cut may leave of a file that was not synced: nothing, a part, or noise.
fn lose_power(file: &Path, rng: &mut StdRng) {
    let opened = File::options().write(true).open(file).unwrap();
    let at = rng.random_range(0..=opened.metadata().unwrap().len());
    match rng.random_range(0..3) {
        0 => fs::remove_file(file).unwrap(),
        1 => opened.set_len(at).unwrap(),
        _ => opened.write_all_at(&[0xa5; 512], at).unwrap(),
    }
}

#[test]
fn a_sealed_file_of_260_mib_is_whole_after_a_crash_at_every_step_of_a_write() {
    let (file, mut rng) = (SealedFile::new(), StdRng::seed_from_u64(0));
    let mut content = vec![0; BLOCKS * BLOCK];
    rng.fill(&mut content[..]);
    assert!(!file.write(0, &content, "sync") && file.read().is_empty());
    assert!(file.write(0, &content, "never"));

    let unsynced = ["verify", "claim", "create", "first-block", "blocks", "index"];
    for step in unsynced.into_iter().chain(["sync", "send", "ack"]) {
        // The second crash comes before any launch has tidied up after the first.
        let (mut change, before) = (vec![0; 3 * BLOCK], files(&file.disk));
        rng.fill(&mut change[..]);
        for _ in 0..2 {
            assert!(!file.write(100, &change, step), "{step}");
            if unsynced.contains(&step) {
                files(&file.disk).difference(&before).for_each(|it| lose_power(it, &mut rng));
            }
        }
        let found = file.read();
        let place = 100 * BLOCK..103 * BLOCK;
        if step == "ack" || step == "send" && found[place.clone()] == change {
            content[place].copy_from_slice(&change);
        }
        assert!(found == content, "after {step}");
    }
    assert!(file.write(100, &content[100 * BLOCK..103 * BLOCK], "never"));
    assert_eq!(files(&file.disk).len(), 5, "an index, two files of blocks, the gaps and a proof");
}

#[test]
fn a_short_write_to_a_sealed_file_moves_and_drops_no_other_byte() {
    let (file, mut content) = (SealedFile::new(), vec![b'x'; BLOCK + 9]);
    file.write(0, &content, "never");
    for block in [0, 1] {
        file.write(block, b"short", "never");
        content[block * BLOCK..][..5].copy_from_slice(b"short");
        assert!(file.read() == content, "block {block}");
    }
    run(file.command(&file.disk).args(["--", "write", "2"])).fails(1, "only 1 whole blocks");
}

#[test]
fn a_sealed_file_hides_its_content_and_refuses_an_old_copy_or_an_old_block() {
    let file = SealedFile::new();
    file.write(0, b"old secret", "never");
    let old = copy_files(&file.disk, &file.mesh.scratch("old"));
    file.write(0, b"new secret", "never");
    for path in files(&file.disk) {
        assert!(!String::from_utf8_lossy(&fs::read(path).unwrap()).contains("secret"));
    }

    file.try_read(&old).fails(5, "stale");
    file.try_read(&file.mesh.scratch("empty")).fails(5, "missing");
    let spliced = copy_files(&file.disk, &file.mesh.scratch("spliced"));
    let blocks =
        |dir| files(dir).into_iter().find(|it| it.extension().unwrap() == "blocks").unwrap();
    fs::copy(blocks(&old), blocks(&spliced)).unwrap();
    assert_eq!(file.try_read(&spliced).fails(5, "corrupt").stdout, "");
    assert_eq!(file.read(), b"new secret");
}

#[test]
fn a_damaged_copy_of_a_sealed_file_cannot_take_the_volume_from_the_true_disk() {
    let (file, content) = (SealedFile::new(), vec![b'x'; 3 * BLOCK]);
    file.write(0, &content, "never");
    fs::write(file.mesh.scratch("more"), b"more").unwrap();
    for (name, keeps_its_length) in [("cut", false), ("zeroed", true)] {
        let copy = copy_files(&file.disk, &file.mesh.scratch(name));
        let blocks = files(&copy).into_iter().find(|it| it.extension().unwrap() == "blocks");
        let blocks = File::options().write(true).open(blocks.unwrap()).unwrap();
        let length = blocks.metadata().unwrap().len();
        blocks.set_len(BLOCK as u64).unwrap();
        if keeps_its_length {
            blocks.set_len(length).unwrap();
        }
        let mut write = file.command(&copy);
        write.args(["--", "write", "3"]).stdin(File::open(file.mesh.scratch("more")).unwrap());
        let output = write.output().unwrap();
        assert_eq!(output.status.code(), Some(5), "{name}: {output:?}");
        assert!(file.read() == content, "{name}");
    }
}

#[test]
fn verify_raises_no_alarm_over_the_true_disk_of_a_program_that_keeps_its_own_files() {
    let file = SealedFile::new();
    file.write(0, b"kept", "never");
    let verify = |volume, disk: &Path| {
        run(file.mesh.command(&["volume", "verify", volume]).arg("--disk").arg(disk))
    };
    verify("file", &file.disk).fails(1, "keeps its own files");
    fs::create_dir(file.mesh.scratch("empty")).unwrap();
    verify("file", &file.mesh.scratch("empty")).fails(5, "no sealed files");
    verify("another", &file.disk).fails(5, "neither the mesh nor the disk");
    assert_eq!(file.read(), b"kept");
}

#[test]
fn a_program_that_keeps_its_own_files_judges_its_disk_and_claims_nothing() {
    let file = SealedFile::new();
    file.write(0, b"old", "never");
    let old = copy_files(&file.disk, &file.mesh.scratch("old"));
    file.write(0, b"kept", "never");
    let damaged = copy_files(&file.disk, &file.mesh.scratch("damaged"));
    fs::write(files(&damaged).first().unwrap(), "other").unwrap();
    let counter = || {
        run(&mut file.mesh.command(&["volume", "inspect", "file", "--json"])).ok().json()["counter"]
            .as_u64()
            .unwrap()
    };
    let before = (counter(), files(&file.disk));
    let verify = |disk| run(file.command(disk).args(["--verify", "--", "read"]));
    verify(&file.disk).ok();
    verify(&old).fails(5, "stale");
    verify(&damaged).fails(5, "corrupt");
    assert_eq!((counter(), files(&file.disk)), before);

    let mut owner = file.mesh.kv("notes", &file.mesh.scratch("notes")).booted();
    let mut unaware = file.mesh.run_command("kv", "notes", &file.mesh.scratch("notes"));
    assert_ne!(run(unaware.arg("--verify")).code, Some(0));
    owner.put("key", "value");
}

/// Expected to fail: only the program has the loader.
#[test]
#[should_panic(expected = "no verdict")]
fn known_issue_verify_does_not_judge_the_disk_of_a_program_that_keeps_its_own_files() {
    let file = SealedFile::new();
    file.write(0, b"kept", "never");
    let outcome = run(file.mesh.command(&["volume", "verify", "file", "--disk"]).arg(&file.disk));
    assert_eq!(outcome.code, Some(0), "no verdict");
}

#[test]
fn a_server_takes_its_address_from_its_host_and_frees_it_when_fenced_while_idle() {
    let (image, mesh) = (example("visit_counter"), Dev::start(&["--nodes", "3"]));
    let command = |settings: &[&str]| {
        let mut command = mesh.run_command(&image, "visits", &mesh.scratch("disk"));
        command.args(["--timeout", "60"]).args(settings.iter().map(|it| format!("--set={it}")));
        command
    };
    let start = |address: &str| {
        let mut server = Process::spawn(&mut command(&[&format!("listen={address}")]));
        let address = server.read_line().unwrap().replace("listening on ", "");
        (server, address)
    };
    let visit = |address| std::io::read_to_string(TcpStream::connect(address).unwrap()).unwrap();

    let (mut old, address) = start("127.0.0.1:0");
    assert_eq!(visit(&address), "visit 1\n");
    let _new = start(&address);
    assert_eq!(old.finish(), Some(4));

    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    run(&mut command(&[&format!("listen={}", taken.local_addr().unwrap())])).fails(1, "in use");
    run(&mut command(&["listen=8080"])).fails(1, r#"listen is "8080""#);
    run(&mut command(&["listen"])).fails(2, "NAME=VALUE");
    for settings in [&["agent=127.0.0.1:0"][..], &["a=1", "a=2"]] {
        assert_eq!(run(&mut command(settings)).code, Some(2));
    }
    assert_eq!(visit(&address), "visit 2\n");
}

#[test]
fn a_sealed_file_loses_no_write_while_nodes_die_under_load() {
    let file = SealedFile::new();
    let mesh = &file.mesh;
    let load =
        Load::start(["a", "b"].map(|name| mesh.run_command("kv", name, &mesh.scratch(name))));
    let mut content = Vec::new();
    for block in 0..12 {
        if block % 4 == 1 {
            mesh.healthy();
            signal(mesh.node_pid(block / 4), Signal::KILL);
        }
        content.resize((block + 1) * BLOCK, block as u8);
        assert!(file.write(block, &content[block * BLOCK..], "never"));
    }
    assert!(file.read() == content);
    load.stop_unharmed();
}
