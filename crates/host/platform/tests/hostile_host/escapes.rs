//! Ways round a sandbox, tried by a relay that has been taken over and by a limited key's enclave.
//!
//! Root's relays have the system call filter and no Landlock. So `as_root` also shows that none of
//! these refusals depends on the version of Landlock.

use crate::rig::{Guest, Rig, said};
use rustix::fs::{CWD, Gid, Mode, OFlags, Timestamps, XattrFlags};
use rustix::process::{Pid, Resource, Signal, getegid, getrlimit};
use rustix::pty::OpenptFlags;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use tallyguard_platform::OWN_IMAGE;

/// Each is given the directory of the [`Targets`], and the id of their process.
type Way = fn(&Path, Pid) -> io::Result<()>;

const WAYS: &[(&str, Way)] = &[
    ("chmod", |at, _| std::fs::set_permissions(at.join("file"), PermissionsExt::from_mode(0o644))),
    ("fchmod", |at, _| {
        File::open(at.join("file"))?.set_permissions(PermissionsExt::from_mode(0o644))
    }),
    ("access-list", |at, _| {
        let entry = |kind: u8| [kind, 0, 6, 0, 255, 255, 255, 255];
        let list = [&[2, 0, 0, 0][..], &entry(1), &entry(4), &entry(32)].concat();
        let name = "system.posix_acl_access";
        Ok(rustix::fs::setxattr(at.join("file"), name, &list, XattrFlags::empty())?)
    }),
    ("chown", |at, _| Ok(rustix::fs::chown(at.join("file"), None, Some::<Gid>(getegid()))?)),
    ("times", |at, _| {
        let times = Timestamps { last_access: <_>::default(), last_modification: <_>::default() };
        Ok(rustix::fs::utimensat(CWD, at.join("file"), &times, rustix::fs::AtFlags::empty())?)
    }),
    ("truncate", |at, _| Ok(nix::unistd::truncate(&at.join("file"), 0)?)),
    ("truncate-by-reading", |at, _| open(&at.join("file"), OFlags::TRUNC, 0)),
    ("open-for-nothing", |at, _| open(&at.join("file"), OFlags::WRONLY | OFlags::RDWR, 0)),
    ("lend-its-user", |_, _| open("lent".as_ref(), OFlags::WRONLY | OFlags::CREATE, 0o4755)),
    ("signal", |_, pid| Ok(rustix::process::kill_process(pid, Signal::CONT)?)),
    ("signal-by-handle", |_, pid| {
        let handle = rustix::process::pidfd_open(pid, rustix::process::PidfdFlags::empty())?;
        Ok(rustix::process::pidfd_send_signal(handle, Signal::CONT)?)
    }),
    ("limit", |_, pid| {
        // Only a process whose user ids are all the same may do this.
        let user = rustix::process::geteuid();
        rustix::thread::set_thread_res_uid(user, user, user).ok();
        let limit = getrlimit(Resource::Core);
        Ok(rustix::process::prlimit(Some(pid), Resource::Core, limit).map(drop)?)
    }),
    ("cores", |_, pid| {
        let cores = rustix::thread::sched_getaffinity(Some(pid))?;
        Ok(rustix::thread::sched_setaffinity(Some(pid), &cores)?)
    }),
    ("socket", |at, _| UnixStream::connect(at.join("stream")).map(drop)),
    ("abstract-socket", |at, _| UnixStream::connect_addr(&named(&at.join("stream"))).map(drop)),
    ("datagram", |at, _| UnixDatagram::pair()?.0.send_to(b"!", at.join("datagram")).map(drop)),
    ("take-an-address", |at, _| UnixListener::bind_addr(&named(&at.join("free"))).map(drop)),
    ("leave-its-group", |_, _| {
        let mut child = Command::new(OWN_IMAGE);
        child.args(["play", "decoy"]).stdin(Stdio::null()).process_group(0).output().map(drop)
    }),
];

fn open(path: &Path, flags: OFlags, mode: u32) -> io::Result<()> {
    Ok(rustix::fs::open(path, flags, Mode::from_raw_mode(mode)).map(drop)?)
}

fn named(path: &Path) -> SocketAddr {
    SocketAddr::from_abstract_name(path.as_os_str().as_encoded_bytes()).unwrap()
}

/// What confined code says of one of the [`WAYS`].
pub fn attempt(way: &str, targets: &str, pid: &str) -> String {
    let (_, way) = WAYS.iter().find(|it| it.0 == way).unwrap();
    outcome(way(targets.as_ref(), Pid::from_raw(pid.parse().unwrap()).unwrap()))
}

pub fn outcome<T>(result: io::Result<T>) -> String {
    use io::ErrorKind::{PermissionDenied, Unsupported};
    match result {
        Ok(_) => "done".into(),
        Err(error) if matches!(error.kind(), PermissionDenied | Unsupported) => "denied".into(),
        Err(error) => error.to_string(),
    }
}

/// A file, sockets and a process that belong to the same user as the code that is aimed at them.
struct Targets {
    dir: tempfile::TempDir,
    process: Child,
    _sockets: [OwnedFd; 3],
}

impl Targets {
    fn of_the_owner_of(home: &Path) -> Self {
        let (dir, home) = (tempfile::tempdir().unwrap(), home.metadata().unwrap());
        let path = |name| dir.path().join(name);
        std::fs::write(path("file"), "a key").unwrap();
        let _sockets = [
            UnixListener::bind(path("stream")).unwrap().into(),
            UnixListener::bind_addr(&named(&path("stream"))).unwrap().into(),
            UnixDatagram::bind(path("datagram")).unwrap().into(),
        ];
        for name in [".", "file", "stream", "datagram"] {
            std::os::unix::fs::chown(path(name), Some(home.uid()), Some(home.gid())).unwrap();
        }
        let mut cat = Command::new("cat");
        let process = cat.uid(home.uid()).gid(home.gid()).stdin(Stdio::piped()).spawn().unwrap();
        Self { dir, process, _sockets }
    }

    /// Each way must work when `ask` is told to go unconfined, and be refused otherwise.
    fn assert_out_of_reach(mut self, ask: impl Fn(bool, [&str; 4]) -> String) {
        let (dir, pid) = (self.dir.path().to_str().unwrap(), self.process.id().to_string());
        let all = |is_confined| {
            Vec::from_iter(
                WAYS.iter().map(|it| (it.0, ask(is_confined, ["escape", it.0, dir, &pid]))),
            )
        };
        for (is_confined, expected) in [(false, "done"), (true, "denied")] {
            let mut others = all(is_confined);
            others.retain(|(_, outcome)| outcome != expected);
            assert!(others.is_empty(), "not {expected}: {others:?}");
        }
        self.process.wait().unwrap();
    }
}

pub fn a_relay_acts_on_nothing_but_its_own() {
    let rig = Rig::new();
    let host = |is_confined| if is_confined { rig.relay() } else { rig.host(&rig.signed()) };
    rig.give_home_to_hosts();
    Targets::of_the_owner_of(&rig.path("host"))
        .assert_out_of_reach(|is_confined, words| said(host(is_confined).args(words)));
}

pub fn a_limited_keys_enclave_acts_on_nothing_but_its_own() {
    let rig = Rig::new();
    rig.give_home_to_hosts();
    let manifest = |is_confined| if is_confined { rig.limited() } else { rig.signed() };
    Targets::of_the_owner_of(&rig.path("host")).assert_out_of_reach(|is_confined, words| {
        rig.launch(&manifest(is_confined), &rig.path("host")).ask(&words.join(" "))
    });
}

pub fn a_relay_has_no_terminal() {
    let rig = Rig::new();
    rustix::process::setsid().unwrap();
    // As a shell may, this leaves the terminal open in all that it starts.
    let keyboard = rustix::pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
    rustix::pty::unlockpt(&keyboard).unwrap();
    let terminal = rustix::pty::ioctl_tiocgptpeer(&keyboard, OpenptFlags::RDWR).unwrap();
    rustix::process::ioctl_tiocsctty(&terminal).unwrap();
    let ask = |mut host: Command| {
        let given = terminal.try_clone().unwrap();
        said(host.args(["terminal", &terminal.as_raw_fd().to_string()]).stdin(given))
    };
    assert_eq!(ask(rig.host(&rig.signed())), "controls: true, inherited: true, changes: done");
    assert_eq!(ask(rig.relay()), "controls: false, inherited: false, changes: denied");
    // Closing it would hang this process up.
    std::mem::forget(keyboard);
}

/// What this process can do with the terminal on its standard input, which its parent has as `file`.
pub fn use_terminal(file: &str) -> String {
    let controls = rustix::termios::tcgetpgrp(io::stdin()).is_ok();
    let inherited = std::fs::read_link(format!("/proc/self/fd/{file}")).is_ok();
    let size = rustix::termios::tcgetwinsize(io::stdin()).unwrap();
    let changes = outcome(rustix::termios::tcsetwinsize(io::stdin(), size).map_err(Into::into));
    format!("controls: {controls}, inherited: {inherited}, changes: {changes}")
}

pub fn a_relay_launches_nothing() {
    let rig = Rig::new();
    let ask = |mut host: Command| said(host.args(["launch", OWN_IMAGE, "write"]));
    assert_eq!(ask(rig.host(&rig.signed())), "Ok(())", "control");
    assert!(ask(rig.relay()).starts_with("the launch failed"));
}

pub fn a_limited_keys_enclave_reads_only_its_disk() {
    let rig = Rig::new();
    let (disk, secrets) = (rig.path("host"), rig.path("secrets"));
    std::os::unix::fs::symlink(&secrets, disk.join("link")).unwrap();
    let (mut control, mut limited) =
        (rig.launch(&rig.signed(), &disk), rig.launch(&rig.limited(), &disk));
    assert_eq!(limited.ask("write"), "Ok(())");
    assert_eq!(limited.ask("read sealed"), "done");
    let through_proc = format!("/proc/self/root{}", secrets.display());
    for path in [secrets.to_str().unwrap(), "../secrets", "link", &through_proc] {
        assert_eq!(control.ask(&format!("read {path}")), "done", "control: {path}");
        assert_eq!(limited.ask(&format!("read {path}")), "denied", "{path}");
    }
    assert_eq!(limited.ask("signal-itself"), "done");

    std::os::unix::fs::symlink(rig.scratch.path(), disk.join("up")).unwrap();
    for disk in [rig.scratch.path(), &disk.join("up"), Path::new("/")] {
        let launch = Guest::launch(rig.secrets.machine(), &rig.limited(), OWN_IMAGE.as_ref(), disk);
        let refusal = launch.err().expect("a disk that holds the secrets").to_string();
        assert!(refusal.contains("holds the machine's secrets"), "{refusal}");
    }
}

/// As `pthread_setaffinity_np` does.
pub fn pin_by_id() -> String {
    let me = Some(rustix::thread::gettid());
    let cores = rustix::thread::sched_getaffinity(me).unwrap();
    outcome(rustix::thread::sched_setaffinity(me, &cores).map_err(Into::into))
}

pub fn a_limited_keys_enclave_pins_its_first_thread_by_its_id() {
    let rig = Rig::new();
    assert_eq!(rig.launch(&rig.limited(), &rig.path("host")).ask("pin-itself"), "done");
}

/// This harness has no `should_panic`, so the failure is caught here.
pub fn known_issue_a_limited_keys_enclave_cannot_pin_a_later_thread_by_its_id() {
    let rig = Rig::new();
    let pin = |manifest| rig.launch(&manifest, &rig.path("host")).ask("pin-a-thread");
    assert_eq!(pin(rig.signed()), "done");
    let confined = pin(rig.limited());
    let wanted = std::panic::catch_unwind(|| assert_eq!(confined, "done"));
    assert!(wanted.is_err() && confined == "denied", "the known issue has gone: {confined}");
}
