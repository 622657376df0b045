//! Unmodified programs on a mounted directory.

mod aborts;
mod exit_codes;
mod full_disks;
mod history;
mod manual;
mod privacy;
mod redis;
mod refusals;
mod torn_writes;
mod upgraded_hosts;

use crate::support::{Mesh, descendants, run};
use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;

/// Says aloud if this machine cannot mount, or lacks one of these programs.
pub fn can_mount_with(programs: &[&str]) -> bool {
    let succeeds = |script: &str| {
        Command::new("sh").args(["-c", script]).output().is_ok_and(|it| it.status.success())
    };
    let lacks = match succeeds("[ $(id -u) = 0 ] && : <> /dev/fuse && unshare -mnpif true") {
        true => programs.iter().copied().find(|it| !succeeds(&format!("command -v {it}"))),
        false => Some("root, /dev/fuse and namespaces"),
    };
    if let Some(what) = lacks {
        let note = format!("SKIPPED a test of a mounted directory: it needs {what}\n");
        std::io::stderr().write_all(note.as_bytes()).unwrap();
    }
    lacks.is_none()
}

/// A port that `run` can publish, and that nobody else is given while this lasts.
struct HeldPort {
    address: SocketAddr,
    _socket: TcpListener,
}

impl HeldPort {
    fn new() -> Self {
        use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};
        let socket =
            socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None);
        let socket = TcpListener::from(socket.unwrap());
        bind(&socket, &SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        sockopt::set_socket_reuseport(&socket, true).unwrap();
        Self { address: socket.local_addr().unwrap(), _socket: socket }
    }

    fn number(&self) -> String {
        self.address.port().to_string()
    }
}

/// Its output is on standard error.
fn shell_on(mesh: &Mesh, disk: &Path, tools: &[&str], script: &str) -> Command {
    let mut command = mesh.run_command("bash", "files", disk);
    command.args(["--mount", "/data", "--show-output", "--timeout", "120"]);
    command.args(tools.iter().map(|tool| format!("--file=/usr/bin/{tool}")));
    command.args(["--", "-c", script]);
    command
}

/// Of this source in C.
fn compiled(mesh: &Mesh, text: &str, flags: &[&str]) -> PathBuf {
    let (source, program) = (mesh.scratch("program.c"), mesh.scratch("program"));
    std::fs::write(&source, text).unwrap();
    run(Command::new("cc").arg("-pthread").args(flags).arg(&source).arg("-o").arg(&program)).ok();
    program
}

fn launch_of(mesh: &Mesh, program: &Path, argument: &str) -> Command {
    let mut command = mesh.run_command(program.to_str().unwrap(), "files", &mesh.scratch("disk"));
    command.args(["--mount=/data", "--show-output", "--timeout=120", "--", argument]);
    command
}

/// 0 if the process has gone.
fn parent_of(pid: u32) -> u32 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok()).unwrap_or(0)
}

fn child_beside(parent: u32, other: u32) -> u32 {
    descendants(parent).into_iter().find(|&it| it != other && parent_of(it) == parent).unwrap()
}
