//! Which programs and nodes get to start, and to be believed.

use crate::support::{
    BINARY, Local, Mesh, NODE_IMAGE, Process, Program, Slot, eventually, run, tallyguard,
};
use std::fs;
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use tallyguard_control::settings::StartMode;
use tallyguard_dev::{LocalMesh, sample_release};
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::image::ImageSource;
use tallyguard_platform::LaunchError;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::keys::{Secret, SigningKey};
use tallyguard_protocol::manifest::{Manifest, Role, SignedManifest};
use tallyguard_supervisor::node::NodeJob;

fn kv_manifest(mesh: &Local) -> Manifest {
    let (charter, release) = (&mesh.local.charters()[0], sample_release("kv", Path::new(BINARY)));
    release.unwrap().manifest("notes", charter.body.rules.origin(), charter.reference())
}

#[track_caller]
fn start(mesh: &Mesh, program: &str, signer: &Signer, manifest: Manifest) -> Program {
    start_for("60", mesh, program, signer, manifest)
}

#[track_caller]
fn start_for(
    timeout: &str,
    mesh: &Mesh,
    program: &str,
    signer: &Signer,
    manifest: Manifest,
) -> Program {
    signer.sign(manifest).replace(&mesh.scratch("manifest")).unwrap();
    let flags = ["--manifest", "manifest", "--disk", "disk", "--timeout", timeout];
    Program::start(mesh.command(&["run", program]).args(flags))
}

fn altered_binary(mesh: &Mesh) -> PathBuf {
    let altered = mesh.scratch("altered");
    fs::write(&altered, [fs::read(BINARY).unwrap(), b"!".to_vec()].concat()).unwrap();
    altered
}

/// It shows the operator's delegation, which names another key.
fn impostor(operator: &Signer) -> Signer {
    Signer { key: SigningKey::new(&Secret::random()), ..operator.clone() }
}

#[test]
fn a_program_with_a_wrong_image_signer_or_mesh_is_refused_and_the_owner_goes_on() {
    let mesh = Local::start(|_| {});
    let (signer, manifest) = (mesh.local.signer(), kv_manifest(&mesh));
    let mut operator = start(&mesh, BINARY, signer, manifest.clone()).booted();
    operator.put("a", "1");

    let altered = altered_binary(&mesh);
    start(&mesh, altered.to_str().unwrap(), signer, manifest.clone()).refused("not_attested", 5);
    start(&mesh, "kv", &impostor(signer), manifest.clone()).refused("not_attested", 5);
    let mut elsewhere = manifest.clone();
    let Role::Program(program) = &mut elsewhere.role else { unreachable!() };
    program.cell.id.0[0] ^= 1;
    let refused = start_for("5", &mesh, "kv", signer, elsewhere);
    assert!(refused.boot["message"].as_str().unwrap().contains("wrong mesh"), "{}", refused.boot);
    refused.refused("unavailable", 3);
    start(&mesh, "vault", signer, manifest).refused("bad_request", 2);
    assert_eq!(operator.get("a").unwrap(), "1");
}

#[test]
fn a_node_with_a_wrong_image_signer_or_mesh_never_takes_an_empty_seat() {
    let mesh = Local::start(|_| {});
    let twin = mesh.local.found_twin(&mesh.scratch("twin")).unwrap();
    let seat = &mesh.local.nodes()[0];
    seat.kill();
    let join = |job: NodeJob, cell: &LocalMesh| {
        job.launch(|_| Ok(StartMode::Join(Box::new(cell.charters()[0].clone()))))
    };
    let refusal = |job| join(job, &mesh.local).unwrap_err().downcast::<LaunchError>().unwrap();

    let altered = NodeJob { image: ImageSource::File(altered_binary(&mesh)), ..seat.job() };
    assert!(matches!(refusal(altered), LaunchError::WrongImage { .. }));
    let genuine = SignedManifest::load(&seat.job().manifest).unwrap().unverified().clone();
    impostor(mesh.local.signer()).sign(genuine).replace(&mesh.scratch("forged")).unwrap();
    let forged = NodeJob { manifest: mesh.scratch("forged"), ..seat.job() };
    assert!(matches!(refusal(forged), LaunchError::Untrusted(_)));

    // The right image, machine and addresses, with the identity of a second founding.
    let log = mesh.scratch("stranger.log");
    let stranger = join(NodeJob { log: Some(log.clone()), ..seat.job() }, &twin).unwrap();
    eventually("all four peers turn the stranger away", || {
        let log = fs::read_to_string(&log).unwrap();
        assert!(!log.contains("linked to a peer"), "{log}");
        (log.matches("cannot link to a peer").count() >= 4).then_some(())
    });
    assert_eq!(mesh.status()["healthy"], false);
    drop(stranger);

    let _genuine = join(seat.job(), &mesh.local).unwrap();
    mesh.healthy();
}

#[test]
fn an_upgrade_keeps_the_volume_and_shuts_out_the_older_security_version() {
    let mesh = Local::start(|_| {});
    let (signer, first) = (mesh.local.signer(), kv_manifest(&mesh));
    start(&mesh, "kv", signer, first.clone()).booted().put("a", "1");

    let binary = altered_binary(&mesh);
    let image = tallyguard_platform::measure(&binary).unwrap();
    let second = Manifest { image, security_version: 2, ..first.clone() };
    let mut upgraded = start(&mesh, binary.to_str().unwrap(), signer, second).booted();
    start(&mesh, "kv", signer, first).refused("version_too_low", 5);
    assert_eq!(upgraded.get("a").unwrap(), "1");
}

#[test]
fn a_launch_that_is_cut_off_dies_with_no_alarm() {
    for hears_first in [false, true] {
        let (mut platform, enclave_end) = UnixStream::pair().unwrap();
        let mut command = tallyguard();
        command.args(["enclave", "kv"]).stdin(OwnedFd::from(enclave_end)).stdout(Stdio::piped());
        let enclave = command.spawn().unwrap();
        if hears_first {
            platform.read_exact(&mut [0]).unwrap();
        }
        drop(platform);
        let output = enclave.wait_with_output().unwrap();
        assert_eq!((output.status.signal(), &output.stdout[..]), (Some(9), &b""[..]));
    }
}

#[test]
fn a_program_without_a_platform_says_so() {
    let by_hand = run(tallyguard().args(["enclave", "kv"]));
    assert_eq!((by_hand.code, &by_hand.json()["error"]), (Some(5), &"not_attested".into()));

    let stopped = Local::start(|_| {}).stop();
    stopped.kv("notes", &stopped.scratch("disk")).refused("unavailable", 3);
}

#[test]
fn the_agent_of_a_dev_mesh_is_confined() {
    let mesh = Local::start(|_| {});
    let status = fs::read_to_string(format!("/proc/{}/status", mesh.local.agent_pid())).unwrap();
    assert!(status.contains("NoNewPrivs:\t1") && !status.contains("Uid:\t0"), "{status}");
}

/// Gives commands of `tallyguard` that an ordinary user runs in `home`, which only that user may enter.
pub fn ordinary_user_in(home: &Path) -> impl Fn(&str) -> Command {
    const ORDINARY_USER: u32 = 61_234;
    let user = rustix::process::geteuid().is_root().then_some(ORDINARY_USER);
    let [binary, node] = ["tallyguard", "tallyguard-node"].map(|name| home.join(name));
    // A copy written by this process could still be open in another thread's fork, and so not run.
    run(Command::new("cp").args([BINARY, NODE_IMAGE]).arg(home)).ok();
    for path in [home, &binary, &node] {
        fs::set_permissions(path, PermissionsExt::from_mode(0o700)).unwrap();
        chown(path, user, user).unwrap();
    }
    move |line| {
        let mut command = tallyguard_platform::tied_command(&binary);
        command.args(line.split(' ')).current_dir(home);
        if let Some(user) = user {
            command.uid(user).gid(user);
        }
        command
    }
}

#[test]
fn an_ordinary_user_runs_a_mesh_from_a_private_directory() {
    let (_slot, home) = (Slot::take(), tempfile::tempdir().unwrap());
    let as_user = ordinary_user_in(home.path());
    let _dev = Process::spawn(&mut as_user("dev --dir mesh --nodes 3")).expect_ready();
    let kv = || Program::start(&mut as_user("run kv --mesh mesh --volume v --disk d --timeout 60"));
    kv().booted().put("a", "1");
    assert_eq!(kv().booted().get("a").unwrap(), "1");
}

#[test]
fn node_loads_a_measured_script() {
    let Some(node) =
        ["/usr/bin/node", "/usr/local/bin/node"].into_iter().find(|it| Path::new(it).exists())
    else {
        return std::io::stderr().write_all(b"SKIPPED a test of Node.js: it needs node\n").unwrap();
    };
    let mesh = Local::start(|_| {});
    fs::write(mesh.scratch("s.js"), "console.log(require('path').join('a', 'b'))").unwrap();
    let mut launch = mesh.run_command(node, "v", &mesh.scratch("disk"));
    assert_eq!(run(launch.args(["--file=s.js", "--", "s.js"])).ok().stdout, "a/b\n");
}

#[test]
fn a_read_error_that_may_pass_gives_an_exit_code_that_is_restarted() {
    // Nothing is mapped at this file's start, so a read gives EIO.
    const FAILING: &str = "/proc/self/mem";
    let mesh = Local::start(|_| {});
    let launch = |manifest: &str| {
        Program::start(&mut mesh.command(&["run", "kv", "--disk=disk", "--manifest", manifest]))
    };
    launch(FAILING).refused("io", 1);
    launch("absent").refused("bad_request", 2);
    let config = mesh.dir.join("tallyguard.toml");
    fs::remove_file(&config).unwrap();
    std::os::unix::fs::symlink(FAILING, config).unwrap();
    launch("absent").refused("io", 1);
}
