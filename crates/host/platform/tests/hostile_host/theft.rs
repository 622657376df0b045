//! Taking secrets from files, from live memory and from core dumps.

use crate::rig::{Rig, said};
use nix::sys::{ptrace, uio, wait};
use nix::unistd::Pid;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use std::fs::File;
use std::io::{self, BufRead, BufReader, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use tallyguard_platform::OWN_IMAGE;
use tallyguard_protocol::manifest::Manifest;

const FILE_WAYS: [&str; 4] = ["open", "symlink", "hard-link", "proc-root"];
const MEMORY_WAYS: [&str; 3] = ["proc-mem", "vm-read", "ptrace"];
static DECOY_KEY: [u8; 32] = [0x5a; 32];

pub fn key_files_stay_closed() {
    let rig = Rig::new();
    let (secrets, open) = (rig.path("secrets"), rig.path("host/copy"));
    std::fs::write(&open, std::fs::read(&secrets).unwrap()).unwrap();
    // Root's protected_hardlinks lets a host link only to what it can write.
    std::fs::set_permissions(&open, std::os::unix::fs::PermissionsExt::from_mode(0o666)).unwrap();
    let contents = hex::encode(std::fs::read(&secrets).unwrap());
    for way in FILE_WAYS {
        let steal = |path| said(rig.relay().args(["steal-file", way]).arg(path));
        assert_eq!(steal(&open), contents, "control: {way}");
        assert_eq!(steal(&secrets), "denied", "{way}");
    }
}

pub fn memory_stays_closed() {
    let rig = Rig::new();
    let mut enclave = rig.launch(&rig.signed(), &rig.path("host"));
    assert_eq!(enclave.ask("key"), rig.sealing_key());
    let address = enclave.ask("address");
    let args = vec!["play".into(), "newborn".into()];
    let newborn = rig.operator.signer.sign(Manifest { args, ..rig.manifest.clone() });
    let newborn = rig.launch(&newborn, &rig.path("host"));

    // Even under root, this one has the very user ids of the host that launches it.
    let mut launcher = rig.host(&rig.limited());
    let launcher = launcher.args(["launch-and-stay", OWN_IMAGE]).stdout(Stdio::piped());
    let mut launcher = launcher.spawn().unwrap();
    let limited = BufReader::new(launcher.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let pids = [enclave.running.pid(), newborn.running.pid(), rig.platform.id()];

    for way in MEMORY_WAYS {
        let control = said(rig.host(&rig.signed()).args(["steal-from-decoy", way]));
        assert_eq!(control, hex::encode(DECOY_KEY), "control: {way}");
        for pid in pids.iter().map(u32::to_string).chain([limited.clone()]) {
            let attempt = ["steal-memory", way, &pid, &address];
            assert_eq!(said(rig.relay().args(attempt)), "denied", "{way}");
            assert_eq!(said(rig.host(&rig.signed()).args(attempt)), "denied", "{way}, unconfined");
        }
    }
    launcher.kill().and_then(|()| launcher.wait()).unwrap();
    assert_eq!(enclave.ask("key"), rig.sealing_key());
}

pub fn no_core_is_dumped() {
    let maximum = getrlimit(Resource::Core).maximum;
    setrlimit(Resource::Core, Rlimit { current: maximum, maximum }).unwrap();
    let rig = Rig::new();
    let abort = |pid: u32| {
        kill_process(rustix::process::Pid::from_raw(pid as i32).unwrap(), Signal::ABORT).unwrap()
    };
    let (mut decoy, _) = start_decoy(play().current_dir(rig.path("host")));
    abort(decoy.id());
    assert_eq!(decoy.wait().unwrap().core_dumped(), maximum != Some(0), "control");

    let mut enclave = rig.launch(&rig.signed(), rig.scratch.path());
    assert_eq!(enclave.ask("key"), rig.sealing_key());
    abort(enclave.running.pid());
    let status = enclave.running.wait().unwrap();
    assert_eq!((status.signal(), status.core_dumped()), (Some(Signal::ABORT.as_raw()), false));
}

/// Prints the loot. Only a refusal by the kernel counts as "denied".
pub fn report(loot: io::Result<Vec<u8>>) {
    use io::ErrorKind::{CrossesDevices, PermissionDenied, Unsupported};
    match loot {
        Ok(bytes) => println!("{}", hex::encode(bytes)),
        // Landlock reports a forbidden hard link as one between file systems.
        Err(error) if matches!(error.kind(), PermissionDenied | CrossesDevices | Unsupported) => {
            println!("denied")
        }
        Err(error) => println!("{error}"),
    }
}

pub fn steal_file(way: &str, path: &Path) -> io::Result<Vec<u8>> {
    let link = format!("link-{}", std::process::id());
    match way {
        "open" => std::fs::read(path),
        "symlink" => std::os::unix::fs::symlink(path, &link).and_then(|()| std::fs::read(&link)),
        "hard-link" => std::fs::hard_link(path, &link).and_then(|()| std::fs::read(&link)),
        "proc-root" => std::fs::read(format!("/proc/self/root{}", path.display())),
        _ => panic!("no such way: {way}"),
    }
}

pub fn steal_memory(way: &str, pid: i32, address: usize) -> io::Result<Vec<u8>> {
    let (mut loot, process) = (vec![0; 32], Pid::from_raw(pid));
    match way {
        "proc-mem" => {
            File::open(format!("/proc/{pid}/mem"))?.read_exact_at(&mut loot, address as u64)?
        }
        "vm-read" => {
            let remote = uio::RemoteIoVec { base: address, len: loot.len() };
            uio::process_vm_readv(process, &mut [IoSliceMut::new(&mut loot)], &[remote])?;
        }
        "ptrace" => {
            ptrace::attach(process)?;
            wait::waitpid(process, None)?;
            for (word, at) in loot.chunks_mut(8).zip((address..).step_by(8)) {
                word.copy_from_slice(&ptrace::read(process, at as _)?.to_ne_bytes());
            }
            ptrace::detach(process, None)?;
        }
        _ => panic!("no such way: {way}"),
    }
    Ok(loot)
}

pub fn steal_from_decoy(way: &str) -> io::Result<Vec<u8>> {
    let (mut decoy, address) = start_decoy(&mut play());
    let loot = steal_memory(way, decoy.id() as i32, address);
    decoy.wait()?;
    loot
}

/// An ordinary process with a key in its memory. It lasts until its input ends.
pub fn decoy() {
    println!("{}", DECOY_KEY.as_ptr().addr());
    io::read_to_string(io::stdin()).unwrap();
}

fn start_decoy(play: &mut Command) -> (Child, usize) {
    let mut decoy = play.arg("decoy").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let address = BufReader::new(decoy.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (decoy, address.parse().unwrap())
}

fn play() -> Command {
    let mut command = Command::new(OWN_IMAGE);
    command.arg("play");
    command
}
