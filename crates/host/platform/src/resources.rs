//! Gives a program's enclave the share of the machine that a child of its host would have.
//!
//! The kernel says what that is, and not the host. But this confines no hostile host: if the
//! process that connected has gone, the enclave keeps the share of the platform, as a node does.

use crate::sys::{self, PreExecStep};
use rustix::process::{Resource, Rlimit, getpriority_process};
use rustix::thread::sched_getaffinity;
use std::fs::{self, File};
use std::io::{self, PipeReader};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Component, Path, PathBuf};
use std::process::Command;

/// As `/proc/PID/limits` names them. Core dumps stay off, whatever the host allows.
const LIMITS: [(&str, Resource); 15] = [
    ("Max address space", Resource::As),
    ("Max cpu time", Resource::Cpu),
    ("Max data size", Resource::Data),
    ("Max file locks", Resource::Locks),
    ("Max file size", Resource::Fsize),
    ("Max locked memory", Resource::Memlock),
    ("Max msgqueue size", Resource::Msgqueue),
    ("Max nice priority", Resource::Nice),
    ("Max open files", Resource::Nofile),
    ("Max pending signals", Resource::Sigpending),
    ("Max processes", Resource::Nproc),
    ("Max realtime priority", Resource::Rtprio),
    ("Max realtime timeout", Resource::Rttime),
    ("Max resident set", Resource::Rss),
    ("Max stack size", Resource::Stack),
];
/// The soft limit where nobody has chosen one. It is too low for a server, and is lifted.
const DEFAULT_OPEN_FILES: u64 = 1024;

/// Tells, once the enclave runs, whether it could join its host's cgroups.
pub(crate) struct Inheritance(PipeReader);

impl Inheritance {
    /// Fails if the host's process or cgroups are out of this platform's reach.
    pub fn arrange(enclave: &mut Command, host: &UnixStream) -> io::Result<Self> {
        Self::arrange_with(enclave, host, limits)
    }

    /// Only the cgroups, the cores and the priority.
    pub fn arrange_without_limits(child: &mut Command, host: &UnixStream) -> io::Result<Self> {
        Self::arrange_with(child, host, |_| Vec::new())
    }

    fn arrange_with(
        enclave: &mut Command,
        host: &UnixStream,
        limits: fn(&str) -> Vec<(Resource, Rlimit)>,
    ) -> io::Result<Self> {
        let caller = sys::peer(host)?;
        let pid = caller.pid.ok_or_else(|| io::Error::other("the host is out of sight"))?;
        // The id may have passed to another process. The open folder cannot.
        let process = File::open(format!("/proc/{}", pid.as_raw_pid()))?;
        if process.metadata()?.uid() != caller.uid.as_raw() {
            return Err(io::Error::other("the host has gone"));
        }
        let read = |name| read_text(&format!("/proc/self/fd/{}/{name}", process.as_raw_fd()));
        let share = PreExecStep::Share {
            cores: sched_getaffinity(Some(pid))?,
            nice: getpriority_process(Some(pid))?,
            limits: limits(&read("limits")?),
        };
        let (failures, on_failure) = io::pipe()?;
        // This comes first, since joining a cpuset can reset the cores.
        let joining = cgroups(&read("cgroup")?)
            .map(|cgroups| sys::before_exec(enclave, PreExecStep::Join { cgroups, on_failure }));
        sys::before_exec(enclave, share);
        joining.map(|()| Self(failures))
    }

    pub fn is_whole(&self) -> bool {
        rustix::io::ioctl_fionread(&self.0) == Ok(0)
    }
}

fn read_text(path: &str) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(path)?).into())
}

fn limits(table: &str) -> Vec<(Resource, Rlimit)> {
    let parse = |(name, resource): (&str, Resource)| {
        let mut values = table.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace();
        // Any other word is "unlimited".
        let (soft, maximum) = (values.next()?.parse().ok(), values.next()?.parse().ok());
        let is_default = resource == Resource::Nofile && soft == Some(DEFAULT_OPEN_FILES);
        Some((resource, Rlimit { current: if is_default { maximum } else { soft }, maximum }))
    };
    LIMITS.into_iter().filter_map(parse).collect()
}

/// The `cgroup.procs` of each group that the host is in, and this process is not.
fn cgroups(hosts: &str) -> io::Result<Vec<File>> {
    let own = read_text("/proc/self/cgroup")?;
    let open = |membership| {
        let folder = folder_of(membership, &read_text("/proc/self/mountinfo")?);
        let folder = folder.ok_or_else(|| io::Error::other("the host's cgroup is not mounted"))?;
        File::options().write(true).open(folder.join("cgroup.procs"))
    };
    hosts.lines().filter(|line| !own.lines().any(|ours| ours == *line)).map(open).collect()
}

/// cgroups(7) and proc_pid_mountinfo(5) have the two formats.
fn folder_of(membership: &str, mounts: &str) -> Option<PathBuf> {
    let (controllers, group) = membership.split_once(':')?.1.split_once(':')?;
    let controller = controllers.split(',').next()?;
    mounts.lines().find_map(|mount| {
        let (place, system) = mount.split_once(" - ")?;
        let is_its_hierarchy = match system.split(' ').collect::<Vec<_>>()[..] {
            ["cgroup2", ..] => controller.is_empty(),
            ["cgroup", _, options] => options.split(',').any(|it| it == controller),
            _ => false,
        };
        let mut place = place.split(' ').skip(3);
        let (below, mounted_at) =
            (Path::new(group).strip_prefix(place.next()?).ok()?, place.next()?);
        let stays_inside = below.components().all(|it| matches!(it, Component::Normal(_)));
        (is_its_hierarchy && stays_inside).then(|| Path::new(mounted_at).join(below))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cgroup_is_found_in_its_own_hierarchy_and_never_outside() {
        let mounts = "20 1 8:1 / / rw - ext4 /dev/sda rw,memory\n\
            21 20 0:5 / /v1/cpuset rw - cgroup cgroup rw,cpuset\n\
            22 20 0:6 /box /v1/cpu rw shared:9 - cgroup cgroup rw,cpu,cpuacct\n\
            23 20 0:7 / /v2 rw - cgroup2 cgroup2 rw,nsdelegate\n";
        assert_eq!(folder_of("0::/a.slice/b:c", mounts), Some("/v2/a.slice/b:c".into()));
        assert_eq!(folder_of("2:cpu,cpuacct:/box/a", mounts), Some("/v1/cpu/a".into()));
        for outside in ["2:cpu,cpuacct:/boxes", "3:memory:/a", "0::/../tmp"] {
            assert_eq!(folder_of(outside, mounts), None, "{outside}");
        }
    }
}
