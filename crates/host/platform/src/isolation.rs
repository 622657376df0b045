//! How the operating system keeps hosts, and limited keys' enclaves, from key files and from
//! enclaves' memory.

use crate::filter::CallFilter;
use crate::public_etc::PublicEtc;
use crate::sys::{self, PreExecStep};
use crate::{image, sandbox};
use rustix::process::{Gid, Pid, Uid, geteuid, getpid};
use rustix::thread::{CapabilitySet, capabilities};
use serde::{Deserialize, Serialize};
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

/// `nobody`, user and group.
const HOST_USER: u32 = 65_534;
/// The real user of an unconfined enclave. Debian and systemd give this number to no account.
const ENCLAVE_USER: u32 = 65_533;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Isolation {
    /// Started as root: the platform, the enclaves and the host are three users.
    Users,
    /// Started as anyone else: the host runs in a Landlock sandbox. Every other process of
    /// that user can read the key files, and so is trusted.
    Landlock,
}

impl Isolation {
    /// What this process can use. With neither, nothing may start.
    pub fn detect() -> io::Result<Self> {
        if can_change_users() {
            Ok(Self::Users)
        } else {
            host_ruleset(None).map(|_| Self::Landlock)
        }
    }

    /// Makes `enclave` reach files with the rights of the `host` that asked for it, and no more.
    ///
    /// Whoever holds a limited key chooses the image, and is trusted with no other volume. So if
    /// `is_limited`, the enclave is confined as a relay is, with `dir` as its home. Spawn it from
    /// this thread, and keep the result for as long as it runs.
    pub(crate) fn prepare(
        self,
        enclave: &mut Command,
        host: &UnixStream,
        dir: &OwnedFd,
        is_limited: bool,
    ) -> io::Result<Option<PublicEtc>> {
        self.choose_user(enclave, host, dir, is_limited)?;
        if !is_limited {
            return Ok(None);
        }
        let etc = PublicEtc::enter()?;
        let why = "a limited key's programs need a kernel with Landlock (Linux 5.13 or later)";
        let ruleset = sandbox::ruleset(Some(dir.as_fd()), etc.as_ref().map(AsFd::as_fd))?;
        confine(enclave, PreExecStep::Landlock(ruleset.ok_or_else(|| io::Error::other(why))?))?;
        Ok(etc)
    }

    fn choose_user(
        self,
        enclave: &mut Command,
        host: &UnixStream,
        dir: &OwnedFd,
        is_confined: bool,
    ) -> io::Result<()> {
        let caller = sys::peer(host)?;
        if self == Self::Landlock {
            if caller.uid != geteuid() && !caller.uid.is_root() {
                return Err(io::Error::other("only a platform run by root serves other users"));
            }
            return Ok(());
        }
        let (effective, group, groups) = if caller.uid.is_root() {
            // An enclave has no capabilities, so it writes where root can by being the owner.
            let dir = rustix::fs::fstat(dir)?;
            (Uid::from_raw(dir.st_uid), Gid::from_raw(dir.st_gid), Vec::new())
        } else {
            (caller.uid, caller.gid, sys::peer_groups(host)?)
        };
        // Confinement needs `NoNewPrivileges`, under which older kernels would make the real user
        // the effective one at exec. Its unreadable image still closes such an enclave to tracing.
        let real = if is_confined { effective } else { Uid::from_raw(ENCLAVE_USER) };
        sys::before_exec(enclave, PreExecStep::Become { real, effective, group, groups });
        Ok(())
    }
}

/// A command that runs `program` in the host's role: an agent, a gateway or an adversary.
///
/// It cannot read key files, reach a terminal or a Unix socket, or act on another process, so it
/// launches nothing. It dies with the thread that spawns it, and starts a session of its own, so do
/// not give it a process group. `home`, which must hold no keys, becomes its working directory and
/// its to write; name files there by relative paths, since it may not be able to enter the
/// directories above.
pub fn host_command(program: &Path, home: Option<&Path>) -> io::Result<Command> {
    host_command_under(getpid(), program, home)
}

/// Like [`host_command`], for a process whose parent will be `parent`. A child of that parent can
/// so `exec` the command in its own place.
pub fn host_command_under(parent: Pid, program: &Path, home: Option<&Path>) -> io::Result<Command> {
    // A copy in memory runs even if the host's user may not read the binary or its directory.
    let copy = image::seal(&File::open(program)?, 0o555)?;
    let mut command = sys::command_for(Arc::new(copy));
    command.current_dir(home.unwrap_or(Path::new("/")));
    let from_keys = match Isolation::detect()? {
        Isolation::Landlock => {
            let home = home.map(File::open).transpose()?;
            PreExecStep::Landlock(host_ruleset(home.as_ref().map(AsFd::as_fd))?)
        }
        Isolation::Users => {
            if let Some(home) = home {
                std::os::unix::fs::chown(home, Some(HOST_USER), Some(HOST_USER))?;
            }
            let (user, group) = (Uid::from_raw(HOST_USER), Gid::from_raw(HOST_USER));
            PreExecStep::Become { real: user, effective: user, group, groups: Vec::new() }
        }
    };
    sys::before_exec(&mut command, PreExecStep::NewSession);
    sys::before_exec(&mut command, PreExecStep::KeepOnly(Vec::new()));
    confine(&mut command, from_keys)?;
    sys::before_exec(&mut command, PreExecStep::DieWith(parent));
    Ok(command)
}

/// Has `command` take the step that keeps it `from_keys`, and closes the ways round that step.
fn confine(command: &mut Command, from_keys: PreExecStep) -> io::Result<()> {
    sys::before_exec(command, PreExecStep::NoNewPrivileges);
    sys::before_exec(command, from_keys);
    sys::before_exec(command, PreExecStep::Filter(CallFilter::new()?));
    Ok(())
}

/// A command for trusted code, such as a platform, that dies with the thread that spawns it.
pub fn tied_command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    sys::before_exec(&mut command, PreExecStep::DieWith(getpid()));
    command
}

/// A container's root may lack the capabilities, or any user but itself to change to.
fn can_change_users() -> bool {
    let needed = CapabilitySet::SETUID
        | CapabilitySet::SETGID
        | CapabilitySet::SETPCAP
        | CapabilitySet::CHOWN
        | CapabilitySet::KILL;
    // A kernel without user namespaces has no map, and every user.
    let map = std::fs::read_to_string("/proc/self/uid_map").ok();
    geteuid().is_root()
        && capabilities(None).is_ok_and(|ours| ours.effective.contains(needed))
        && map.is_none_or(|map| maps(&map, HOST_USER) && maps(&map, ENCLAVE_USER))
}

/// Each line of a map is a first user, what that user is outside, and a count.
fn maps(map: &str, user: u32) -> bool {
    let numbers: Vec<u32> = map.split_whitespace().flat_map(str::parse).collect();
    numbers.chunks_exact(3).any(|line| user.checked_sub(line[0]).is_some_and(|at| at < line[2]))
}

fn host_ruleset(home: Option<BorrowedFd>) -> io::Result<OwnedFd> {
    sandbox::ruleset(home, None)?.ok_or_else(|| {
        io::Error::other(
            "nothing would keep the host from the keys: run as root, or on a kernel with \
             Landlock (Linux 5.13 or later)",
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_namespace_with_one_user_has_none_to_change_to() {
        assert!(maps("         0          0 4294967295\n", HOST_USER));
        assert!(maps("0 1000 1\n1 100000 65534\n", HOST_USER));
        assert!(!maps("0 1000 1\n1 100000 65533\n", HOST_USER));
        assert!(!maps("0 1000 1\n", HOST_USER));
    }
}
