//! The calls that an enclosure needs and `rustix` lacks.

use rustix::mount::{MountFlags, mount};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};
use rustix::process::{Gid, Resource, Rlimit, Uid, setrlimit};
use rustix::thread::{self, UnshareFlags};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

/// This thread gets new namespaces, and its next child is the first process in them.
pub fn unshare_all() -> io::Result<()> {
    let all = UnshareFlags::NEWNS
        | UnshareFlags::NEWPID
        | UnshareFlags::NEWIPC
        | UnshareFlags::NEWNET
        | UnshareFlags::NEWUTS;
    // SAFETY: the threads still share their open files.
    Ok(unsafe { thread::unshare_unsafe(all) }?)
}

pub fn raise_loopback() -> io::Result<()> {
    let socket = socket_with(AddressFamily::INET, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
    let mut request = libc::ifreq {
        ifr_name: std::array::from_fn(|at| *b"lo".get(at).unwrap_or(&0) as libc::c_char),
        ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: libc::IFF_UP as libc::c_short },
    };
    // SAFETY: the call reads one `ifreq`, of which it uses only the name and the flags.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS, &raw mut request) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Has `command`, the first process of a new namespace, mount that namespace's `proc` in its working
/// directory, and then become the user and group `first_user` plus its process id outside.
pub fn enter_as_own_user(command: &mut Command, first_user: u32) {
    let enter = move || {
        let mut link = [0; 16];
        let length = rustix::fs::readlinkat_raw(rustix::fs::CWD, c"/proc/self", &mut link[..])?;
        let outside = str::from_utf8(&link[..length]).ok().and_then(|it| it.parse::<u32>().ok());
        let id = first_user + outside.ok_or(io::ErrorKind::InvalidData)?;
        let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
        mount(c"proc", c"proc", c"proc", flags, None)?;
        // An ignored signal would outlast exec. The few numbers that refuse this cannot be ignored.
        for signal in 1..=libc::SIGRTMAX() {
            // SAFETY: the default action runs no handler.
            unsafe { libc::signal(signal, libc::SIG_DFL) };
        }
        // A limit of 0 does not stop a dump to a pipe, and this one does; see core(5). Without the
        // right to raise the limit it stays 0, and only the helper that root has set up gets one.
        setrlimit(Resource::Core, Rlimit { current: Some(1), maximum: Some(1) }).ok();
        let (user, group) = (Uid::from_raw(id), Gid::from_raw(id));
        thread::set_thread_groups(&[])?;
        thread::set_thread_res_gid(group, group, group)?;
        thread::set_thread_res_uid(user, user, user)?;
        Ok(thread::set_no_new_privs(true)?)
    };
    // SAFETY: it neither allocates nor locks; see the top of the parent module.
    unsafe { command.pre_exec(enter) };
}
