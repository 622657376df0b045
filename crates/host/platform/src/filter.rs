//! The system calls that confined code may make.
//!
//! Landlock governs only the opening of files, and its early versions not all of that. So this list
//! leaves out every other way to act on a file, a process, a terminal or a local service. It names
//! what is allowed, so that the calls of a newer kernel, or of another ABI, stay closed.

use libc::*;
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule,
};
use std::collections::BTreeMap;
use std::io;

/// Each acts only on the caller, on a file that it has open, or on a path that Landlock governs.
#[rustfmt::skip]
const ALLOWED: &[c_long] = &[
    // Memory
    SYS_brk, SYS_madvise, SYS_membarrier, SYS_memfd_create, SYS_mincore, SYS_mlock, SYS_mlock2,
    SYS_mlockall, SYS_mmap, SYS_mprotect, SYS_mremap, SYS_msync, SYS_munlock, SYS_munlockall,
    SYS_munmap,
    // Threads and children
    SYS_execve, SYS_execveat, SYS_exit, SYS_exit_group, SYS_futex, SYS_prctl, SYS_rseq,
    SYS_sched_getaffinity, SYS_sched_getparam, SYS_sched_getscheduler, SYS_sched_get_priority_max,
    SYS_sched_get_priority_min, SYS_sched_yield, SYS_set_robust_list,
    SYS_set_tid_address, SYS_wait4, SYS_waitid,
    // Confining itself further
    SYS_landlock_add_rule, SYS_landlock_create_ruleset, SYS_landlock_restrict_self, SYS_seccomp,
    // Who and where it is
    SYS_capget, SYS_getcpu, SYS_getcwd, SYS_getegid, SYS_geteuid, SYS_getgid, SYS_getgroups,
    SYS_getpgid, SYS_getpid, SYS_getppid, SYS_getpriority, SYS_getrandom, SYS_getresgid,
    SYS_getresuid, SYS_getrusage, SYS_getsid, SYS_gettid, SYS_getuid, SYS_sysinfo, SYS_times,
    SYS_umask, SYS_uname,
    // Its own signals, and time
    SYS_clock_getres, SYS_clock_gettime, SYS_clock_nanosleep, SYS_getitimer, SYS_gettimeofday,
    SYS_nanosleep, SYS_restart_syscall, SYS_rt_sigaction, SYS_rt_sigpending, SYS_rt_sigprocmask,
    SYS_rt_sigreturn, SYS_rt_sigsuspend, SYS_rt_sigtimedwait, SYS_setitimer, SYS_sigaltstack,
    SYS_signalfd4, SYS_timer_create, SYS_timer_delete, SYS_timer_getoverrun, SYS_timer_gettime,
    SYS_timer_settime, SYS_timerfd_create, SYS_timerfd_gettime, SYS_timerfd_settime,
    // Open files
    SYS_close, SYS_close_range, SYS_copy_file_range, SYS_dup, SYS_dup3, SYS_epoll_create1,
    SYS_epoll_ctl, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_eventfd2, SYS_fallocate, SYS_fchdir,
    SYS_fdatasync, SYS_flock, SYS_fstat, SYS_fstatfs, SYS_fsync, SYS_ftruncate, SYS_getdents64,
    SYS_lseek, SYS_pipe2, SYS_ppoll, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_pselect6,
    SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_read, SYS_readahead, SYS_readv, SYS_splice,
    SYS_syncfs, SYS_write, SYS_writev,
    // Paths
    SYS_chdir, SYS_faccessat, SYS_faccessat2, SYS_linkat, SYS_mkdirat, SYS_newfstatat,
    SYS_readlinkat, SYS_renameat2, SYS_statfs, SYS_statx, SYS_symlinkat, SYS_unlinkat,
    // Open sockets
    SYS_accept, SYS_accept4, SYS_bind, SYS_connect, SYS_getpeername, SYS_getsockname,
    SYS_getsockopt, SYS_listen, SYS_recvfrom, SYS_recvmmsg, SYS_recvmsg, SYS_sendmmsg, SYS_sendmsg,
    SYS_sendto, SYS_setsockopt, SYS_shutdown,
];

/// Older forms of the same calls.
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const ALSO_ALLOWED: &[c_long] = &[
    SYS_access, SYS_alarm, SYS_arch_prctl, SYS_dup2, SYS_epoll_create, SYS_epoll_wait, SYS_eventfd,
    SYS_fadvise64, SYS_fork, SYS_getdents, SYS_getpgrp, SYS_getrlimit, SYS_link, SYS_lstat,
    SYS_mkdir, SYS_pause, SYS_pipe, SYS_poll, SYS_readlink, SYS_rename, SYS_renameat, SYS_rmdir,
    SYS_select, SYS_sendfile, SYS_setrlimit, SYS_stat, SYS_symlink, SYS_time, SYS_unlink, SYS_vfork,
];
#[cfg(target_arch = "aarch64")]
const ALSO_ALLOWED: &[c_long] = &[SYS_renameat];
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
const ALSO_ALLOWED: &[c_long] = &[];

/// Stands for the confined process's id, which is not known before the fork. No id is this high.
const OWN_ID: c_int = 0x7a11_9a2d;

/// A compiled filter.
pub(crate) struct CallFilter(BpfProgram);

impl CallFilter {
    pub fn new() -> io::Result<Self> {
        compile().map(Self).map_err(io::Error::other)
    }

    /// Binds this thread, and all that it starts, for good. It does not allocate.
    pub fn apply(&mut self) -> io::Result<()> {
        let placeholders = self.0.iter_mut().filter(|step| step.k == OWN_ID as u32);
        placeholders.for_each(|step| step.k = std::process::id());
        seccompiler::apply_filter(&self.0).map_err(|_| io::Error::last_os_error())
    }
}

fn compile() -> Result<BpfProgram, BackendError> {
    let mut calls: BTreeMap<_, _> =
        ALLOWED.iter().chain(ALSO_ALLOWED).map(|&call| (call, Vec::new())).collect();
    for (call, cases) in allowed_in_some_cases() {
        calls.insert(call, cases.into_iter().map(rule).collect::<Result<_, _>>()?);
    }
    // Libraries take this to mean an old kernel, and fall back, as from `clone3` to `clone`.
    let refusal = SeccompAction::Errno(ENOSYS as u32);
    let arch = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(calls, refusal, SeccompAction::Allow, arch)?.try_into()
}

/// An argument's position, which of its bits count, and what they must be.
type Bits = (u8, c_int, c_int);
/// A call is allowed if its arguments meet every condition of some case.
type Case = Vec<Bits>;

fn allowed_in_some_cases() -> Vec<(c_long, Vec<Case>)> {
    const SOCKET_KIND: c_int = !(SOCK_CLOEXEC | SOCK_NONBLOCK);
    const NAMESPACES: c_int = CLONE_NEWCGROUP
        | CLONE_NEWIPC
        | CLONE_NEWNET
        | CLONE_NEWNS
        | CLONE_NEWPID
        | CLONE_NEWUSER
        | CLONE_NEWUTS;
    let first_is_one_of = |values: &[c_int]| values.iter().map(|&it| vec![(0, !0, it)]).collect();
    let second_is_one_of = |values: &[c_int]| values.iter().map(|&it| vec![(1, !0, it)]).collect();
    let socket = |family, kind| vec![(0, !0, family), (1, SOCKET_KIND, kind)];
    let internet = |family| [socket(family, SOCK_STREAM), socket(family, SOCK_DGRAM)];
    // None of these types into a terminal, or changes one or a file's attributes.
    let requests = [FIOCLEX, FIONBIO, FIONCLEX, FIONREAD, TCGETS, TCGETS2, TIOCGWINSZ, TIOCOUTQ];
    // None of these has the kernel signal another process.
    #[rustfmt::skip]
    let commands = [
        F_ADD_SEALS, F_DUPFD, F_DUPFD_CLOEXEC, F_GET_SEALS, F_GETFD, F_GETFL, F_GETLK, F_GETPIPE_SZ,
        F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_SETFD, F_SETFL, F_SETLK, F_SETLKW, F_SETPIPE_SZ,
    ];
    vec![
        (SYS_clone, vec![vec![(0, NAMESPACES, 0)]]),
        (SYS_fcntl, second_is_one_of(&commands)),
        (SYS_ioctl, second_is_one_of(&requests.map(|request| request as c_int))),
        // 0 is its own process group, which it cannot leave.
        (SYS_kill, first_is_one_of(&[0, OWN_ID])),
        (SYS_tgkill, first_is_one_of(&[OWN_ID])),
        (SYS_prlimit64, first_is_one_of(&[0])),
        // A filter cannot tell the ids of its later threads from those of other processes.
        (SYS_sched_setaffinity, first_is_one_of(&[0, OWN_ID])),
        (SYS_socket, [internet(AF_INET), internet(AF_INET6)].concat()),
        // One of a pair of datagram sockets could still send to any address.
        (SYS_socketpair, vec![socket(AF_UNIX, SOCK_STREAM), socket(AF_UNIX, SOCK_SEQPACKET)]),
        (SYS_openat, safe_opens(2, 3)),
        #[cfg(target_arch = "x86_64")]
        (SYS_open, safe_opens(1, 2)),
    ]
}

/// Before its third version, Landlock lets a file be truncated by an open that does not write. And
/// a new file that sets its user would lend that user's rights to whoever runs it.
fn safe_opens(flags: u8, mode: u8) -> Vec<Case> {
    let accesses = [
        (flags, O_ACCMODE | O_TRUNC, O_RDONLY),
        (flags, O_ACCMODE, O_WRONLY),
        (flags, O_ACCMODE, O_RDWR),
    ];
    let creates_nothing = (flags, O_CREAT | (O_TMPFILE & !O_DIRECTORY), 0);
    let sets_no_id = (mode, (S_ISUID | S_ISGID) as c_int, 0);
    accesses.into_iter().flat_map(|it| [vec![it, creates_nothing], vec![it, sets_no_id]]).collect()
}

fn rule(case: Case) -> Result<SeccompRule, BackendError> {
    SeccompRule::new(case.into_iter().map(condition).collect::<Result<_, _>>()?)
}

/// The kernel ignores the upper half of each of these arguments, so the filter must too.
fn condition((at, mask, value): Bits) -> Result<SeccompCondition, BackendError> {
    let wide = |bits: c_int| u64::from(bits as u32);
    let masked = SeccompCmpOp::MaskedEq(wide(mask));
    SeccompCondition::new(at, SeccompCmpArgLen::Dword, masked, wide(value))
}
