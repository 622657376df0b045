//! How the operating system keeps host-role code from key files and from enclaves' memory.

use crate::image;
use crate::sys::{self, PreExecStep};
use landlock::{
    ABI, Access, AccessFs, PathBeneath, PathFd, Ruleset, RulesetAttr, RulesetCreated,
    RulesetCreatedAttr, path_beneath_rules,
};
use rustix::net::sockopt::socket_peercred;
use rustix::process::{Gid, Pid, Uid, geteuid, getpid};
use rustix::thread::{CapabilitySet, capabilities};
use serde::{Deserialize, Serialize};
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

/// `nobody`, user and group.
const HOST_USER: u32 = 65_534;
/// The real user of every enclave. Debian and systemd give this number to no account.
const ENCLAVE_USER: u32 = 65_533;

/// What a sandboxed host may read: enough to load libraries, resolve names and count cores.
const READABLE: &[&str] = &[
    "/dev/urandom",
    "/etc/gai.conf",
    "/etc/host.conf",
    "/etc/hosts",
    "/etc/ld.so.cache",
    "/etc/nsswitch.conf",
    "/etc/resolv.conf",
    "/lib",
    "/lib64",
    "/nix/store",
    "/proc",
    "/sys",
    "/usr/lib",
    "/usr/lib64",
    "/usr/local/lib",
];
/// Older kernels enforce what they know of it. The first version already covers reads and tracing.
const LANDLOCK: ABI = ABI::V9;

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
        if can_change_users() { Ok(Self::Users) } else { sandbox(None).map(|_| Self::Landlock) }
    }

    /// Refuses a place for secrets that the sandbox leaves readable.
    pub(crate) fn check_hides(self, secrets: &Path) -> io::Result<()> {
        let secrets = secrets.canonicalize()?;
        match READABLE.iter().find(|open| self == Self::Landlock && secrets.starts_with(open)) {
            Some(open) => Err(io::Error::other(format!("hosts can read {open}; move the file"))),
            None => Ok(()),
        }
    }

    /// Makes `enclave` reach files with the rights of the `host` that asked for it, and no more.
    pub(crate) fn prepare(
        self,
        enclave: &mut Command,
        host: &UnixStream,
        dir: &OwnedFd,
    ) -> io::Result<()> {
        let caller = socket_peercred(host)?;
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
        // No `NoNewPrivileges` here: under it, older kernels merge the two users at exec.
        let real = Uid::from_raw(ENCLAVE_USER);
        sys::before_exec(enclave, PreExecStep::Become { real, effective, group, groups });
        Ok(())
    }
}

/// A command that runs `program` in the host's role: an agent, a gateway or an adversary.
///
/// It cannot read key files or trace the platform and enclaves, and it dies with the thread that
/// spawns it. `home`, which must hold no keys, becomes its working directory and its to write; name
/// files there by relative paths, since it may not be able to enter the directories above.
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
    let confine = match Isolation::detect()? {
        Isolation::Landlock => PreExecStep::Landlock(sandbox(home)?),
        Isolation::Users => {
            if let Some(home) = home {
                std::os::unix::fs::chown(home, Some(HOST_USER), Some(HOST_USER))?;
            }
            let (user, group) = (Uid::from_raw(HOST_USER), Gid::from_raw(HOST_USER));
            PreExecStep::Become { real: user, effective: user, group, groups: Vec::new() }
        }
    };
    sys::before_exec(&mut command, PreExecStep::NoNewPrivileges);
    sys::before_exec(&mut command, confine);
    sys::before_exec(&mut command, PreExecStep::DieWith(parent));
    Ok(command)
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

fn sandbox(home: Option<&Path>) -> io::Result<OwnedFd> {
    let ruleset: Option<OwnedFd> = rules(home).map_err(io::Error::other)?.into();
    ruleset.ok_or_else(|| {
        io::Error::other(
            "nothing would keep the host from the keys: run as root, or on a kernel with \
             Landlock (Linux 5.13 or later)",
        )
    })
}

fn rules(home: Option<&Path>) -> Result<RulesetCreated, Box<dyn std::error::Error + Send + Sync>> {
    let everything = AccessFs::from_all(LANDLOCK);
    let rules = Ruleset::default()
        .handle_access(everything)?
        .create()?
        .add_rules(path_beneath_rules(READABLE, AccessFs::from_read(LANDLOCK)))?
        .add_rules(path_beneath_rules(["/dev/null"], everything))?;
    Ok(match home {
        Some(home) => rules.add_rule(PathBeneath::new(PathFd::new(home)?, everything))?,
        None => rules,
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
