//! Tallyguard's only unsafe code: steps between fork and exec, and a few calls that `rustix` lacks.
//!
//! The child of a fork may not allocate or lock. Each step here makes raw system calls on values
//! that were built before the fork, and nothing else.

pub mod namespaces;

use crate::filter::CallFilter;
use rustix::process::{Gid, Pid, Resource, Rlimit, Signal, Uid, getrlimit, setrlimit};
use rustix::thread::{self, CapabilitiesSecureBits, CapabilitySet, CapabilitySets, CpuSet};
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

/// Something that a child does to itself just before exec.
pub enum PreExecStep {
    /// Leaves the terminal, whose signals and job control are meant for the host.
    NewSession,
    /// Enters each cgroup by its `cgroup.procs`, or else writes to `on_failure`.
    Join {
        cgroups: Vec<File>,
        on_failure: io::PipeWriter,
    },
    /// Takes each of these, as far as its rights allow. So it comes before `Become`.
    Share {
        cores: CpuSet,
        nice: i32,
        limits: Vec<(Resource, Rlimit)>,
    },
    /// Gives up root. With `real` and `effective` apart, files are reached as `effective`, yet no
    /// process of either user may trace this one.
    Become {
        real: Uid,
        effective: Uid,
        group: Gid,
        groups: Vec<Gid>,
    },
    /// Keeps no open file past exec but these and the standard streams. What a shell left open in
    /// its parent may be a terminal or a key file.
    KeepOnly(Vec<RawFd>),
    NoNewPrivileges,
    /// Gives up any capabilities and enters a Landlock ruleset, after `NoNewPrivileges`.
    Landlock(OwnedFd),
    /// Of the other steps, only `DieWith` can follow it.
    Filter(CallFilter),
    /// Dies with the thread that spawned it. `Become` undoes this, so it comes later.
    DieWith(Pid),
    /// Has the kernel kill its process group when either socket of this pair is closed. Unlike
    /// `DieWith`, this outlasts a change of user, and covers its children. It comes after
    /// `NewSession`, and before `Become`, since the signal is sent with the rights that it has now.
    DieWhenClosed([RawFd; 2]),
}

/// A command that runs an open file, wherever that file is and whoever may reach its directory.
pub fn command_for(image: Arc<File>) -> Command {
    let mut command = Command::new(format!("/proc/self/fd/{}", image.as_raw_fd()));
    command.arg0("tallyguard");
    // SAFETY: the closure does nothing. It keeps `image` open for as long as the command lives.
    unsafe {
        command.pre_exec(move || {
            let _open = &image;
            Ok(())
        })
    };
    command
}

pub fn before_exec(command: &mut Command, mut step: PreExecStep) {
    // SAFETY: `take` is safe after a fork; see the top of this file.
    unsafe { command.pre_exec(move || step.take()) };
}

impl PreExecStep {
    fn take(&mut self) -> io::Result<()> {
        match self {
            Self::NewSession => drop(rustix::process::setsid()?),
            Self::Join { cgroups, on_failure } => {
                for cgroup in cgroups {
                    if rustix::io::write(cgroup, b"0").is_err() {
                        rustix::io::write(&*on_failure, b"!")?;
                    }
                }
            }
            Self::Share { cores, nice, limits } => {
                // These two fail only where the host has more than the platform can give.
                thread::sched_setaffinity(None, cores).ok();
                rustix::process::setpriority_process(None, *nice).ok();
                for &(resource, limit) in limits.iter() {
                    let most = getrlimit(resource).maximum;
                    let cap = |wanted: Option<u64>| wanted.into_iter().chain(most).min();
                    let capped =
                        Rlimit { current: cap(limit.current), maximum: cap(limit.maximum) };
                    setrlimit(resource, limit).or_else(|_| setrlimit(resource, capped))?;
                }
            }
            Self::Become { real, effective, group, groups } => {
                // So that exec grants no capabilities, even to an effective user 0.
                thread::set_capabilities_secure_bits(
                    CapabilitiesSecureBits::NO_ROOT | CapabilitiesSecureBits::NO_ROOT_LOCKED,
                )?;
                thread::set_thread_groups(groups)?;
                thread::set_thread_res_gid(*group, *group, *group)?;
                thread::set_thread_res_uid(*real, *effective, *effective)?;
            }
            Self::KeepOnly(kept) => {
                let (first, last, flags) = (3, libc::c_uint::MAX, libc::CLOSE_RANGE_CLOEXEC);
                // SAFETY: the call takes three integers, touches no memory and closes nothing yet.
                if unsafe { libc::syscall(libc::SYS_close_range, first, last, flags) } != 0 {
                    return Err(io::Error::last_os_error());
                }
                for file in kept {
                    // SAFETY: the command takes an integer and touches no memory.
                    if unsafe { libc::fcntl(*file, libc::F_SETFD, 0) } == -1 {
                        return Err(io::Error::last_os_error());
                    }
                }
            }
            Self::Filter(filter) => filter.apply()?,
            Self::NoNewPrivileges => thread::set_no_new_privs(true)?,
            Self::Landlock(ruleset) => {
                let none = CapabilitySet::empty();
                let sets = CapabilitySets { effective: none, permitted: none, inheritable: none };
                thread::set_capabilities(None, sets)?;
                let ruleset = libc::c_long::from(ruleset.as_raw_fd());
                // SAFETY: the call takes two integers and touches no memory.
                if unsafe { libc::syscall(libc::SYS_landlock_restrict_self, ruleset, 0) } != 0 {
                    return Err(io::Error::last_os_error());
                }
            }
            Self::DieWhenClosed(pair) => {
                // The same on every architecture, but `libc` has it only for some.
                const F_SETSIG: libc::c_int = 10;
                let group = -rustix::process::getpid().as_raw_pid();
                let steps = [
                    (libc::F_SETOWN, group),
                    (F_SETSIG, libc::SIGKILL),
                    (libc::F_SETFL, libc::O_ASYNC),
                ];
                for socket in *pair {
                    for (command, value) in steps {
                        // SAFETY: each of these commands takes an integer and touches no memory.
                        if unsafe { libc::fcntl(socket, command, value) } == -1 {
                            return Err(io::Error::last_os_error());
                        }
                    }
                }
            }
            Self::DieWith(parent) => {
                rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
                if rustix::process::getppid() != Some(*parent) {
                    return Err(io::ErrorKind::BrokenPipe.into());
                }
            }
        }
        Ok(())
    }
}

/// Ignores each signal that would end this process without being a request to stop or a sign of a
/// bug: a hang-up, a reload, a timer or a soft limit. The programs that it starts inherit this.
pub fn ignore_stray_signals(except: &[libc::c_int]) -> io::Result<()> {
    use libc::*;
    let named = [
        SIGHUP, SIGUSR1, SIGUSR2, SIGPIPE, SIGALRM, SIGVTALRM, SIGPROF, SIGIO, SIGPWR, SIGSTKFLT,
        SIGXCPU, SIGXFSZ,
    ];
    let strays = named.into_iter().chain(SIGRTMIN()..=SIGRTMAX());
    for number in strays.filter(|number| !except.contains(number)) {
        // SAFETY: an ignored signal runs no handler.
        if unsafe { signal(number, SIG_IGN) } == SIG_ERR {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// Gives this thread a mount namespace of its own.
pub fn unshare_mounts() -> rustix::io::Result<()> {
    // SAFETY: the threads still share their open files.
    unsafe { thread::unshare_unsafe(thread::UnshareFlags::NEWNS) }
}

/// Whoever is at the other end of a socket.
pub struct SocketPeer {
    /// None if it is outside this process's PID namespace.
    pub pid: Option<Pid>,
    pub uid: Uid,
    pub gid: Gid,
}

/// The kernel gives 0 for a process that is out of sight, which the same call in `rustix` cannot hold.
pub fn peer(socket: &UnixStream) -> io::Result<SocketPeer> {
    let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let mut bytes = size_of_val(&peer) as libc::socklen_t;
    let (socket, into) = (socket.as_raw_fd(), (&raw mut peer).cast());
    // SAFETY: the kernel writes at most `bytes` bytes to `into`, which holds that many.
    if unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, into, &mut bytes) }
        != 0
    {
        return Err(io::Error::last_os_error());
    }
    Ok(SocketPeer {
        pid: Pid::from_raw(peer.pid),
        uid: Uid::from_raw(peer.uid),
        gid: Gid::from_raw(peer.gid),
    })
}

/// The supplementary groups of whoever connected.
pub fn peer_groups(socket: &UnixStream) -> io::Result<Vec<Gid>> {
    const MAX_GROUPS: usize = 65_536;
    let mut groups: Vec<libc::gid_t> = vec![0; MAX_GROUPS];
    let mut bytes = size_of_val(groups.as_slice()) as libc::socklen_t;
    let (socket, into) = (socket.as_raw_fd(), groups.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `bytes` bytes to `into`, which holds that many.
    if unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERGROUPS, into, &mut bytes) }
        != 0
    {
        return Err(io::Error::last_os_error());
    }
    groups.truncate(bytes as usize / size_of::<libc::gid_t>());
    Ok(groups.iter().copied().map(Gid::from_raw).collect())
}
