//! The calls that `rustix` and `seccompiler` lack.

use libc::{c_int, c_long, c_void, pid_t, seccomp_data, sock_filter};
use std::io;
use std::mem::offset_of;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

/// The kernel's `ERESTARTNOINTR`, which has it make a call again.
const RESTART: c_int = 513;
/// `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`.
const WAKE_ON_THE_SAME_CORE: c_long = 1;

fn checked(result: impl Into<c_long>) -> io::Result<c_long> {
    Some(result.into()).filter(|&it| it >= 0).ok_or_else(io::Error::last_os_error)
}

/// It does nothing unless this is the first process of its namespace.
pub fn kill_all_others() {
    if rustix::process::getpid().is_init() {
        // SAFETY: it takes no pointer.
        unsafe { libc::kill(-1, libc::SIGKILL) };
    }
}

/// Holds each thread that exits with a code other than 0, until it is answered.
pub struct ExitListener(OwnedFd);

pub struct HeldExit {
    id: u64,
    pub thread: u32,
    pub code: u8,
    pub ends_its_process: bool,
}

impl ExitListener {
    /// Binds this thread, and all that it starts, for good. It fails with `InvalidInput` before Linux 5.19.
    pub fn install() -> io::Result<Self> {
        let step = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
        let load = |at: usize| step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, at as u32, 0, 0);
        let skip_if =
            |it: c_long, then, or| step(libc::BPF_JMP | libc::BPF_JEQ, it as u32, then, or);
        let low_word = if cfg!(target_endian = "big") { 4 } else { 0 };
        let mut steps = [
            load(offset_of!(seccomp_data, nr)),
            skip_if(libc::SYS_exit_group, 1, 0),
            skip_if(libc::SYS_exit, 0, 3),
            load(offset_of!(seccomp_data, args) + low_word),
            skip_if(0, 1, 0),
            step(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0, 0),
            step(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
        ];
        let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        let flags =
            libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
        let mode = libc::SECCOMP_SET_MODE_FILTER;
        // SAFETY: the call only reads the filter, and returns a descriptor that nothing else owns.
        unsafe {
            let made = checked(libc::syscall(libc::SYS_seccomp, mode, flags, &raw const filter))?;
            // From Linux 6.6 this leaves a signal less time to come first. It takes no pointer.
            libc::ioctl(made as c_int, libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, WAKE_ON_THE_SAME_CORE);
            Ok(Self(OwnedFd::from_raw_fd(made as c_int)))
        }
    }

    /// From its return on, no signal but a fatal one moves that thread.
    pub fn next_exit(&self) -> io::Result<HeldExit> {
        // SAFETY: zeros are a valid notice, which is all that the call writes.
        let libc::seccomp_notif { id, pid, data, .. } = unsafe {
            let mut notice: libc::seccomp_notif = std::mem::zeroed();
            let request = libc::SECCOMP_IOCTL_NOTIF_RECV;
            checked(libc::ioctl(self.0.as_raw_fd(), request, &raw mut notice))?;
            notice
        };
        let ends_its_process = c_long::from(data.nr) == libc::SYS_exit_group;
        Ok(HeldExit { id, thread: pid, code: data.args[0] as u8, ends_its_process })
    }

    pub fn allow(&self, exit: &HeldExit) -> io::Result<()> {
        self.answer(exit, 0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32)
    }

    pub fn have_repeated(&self, exit: &HeldExit) -> io::Result<()> {
        self.answer(exit, -RESTART, 0)
    }

    fn answer(&self, exit: &HeldExit, error: c_int, flags: u32) -> io::Result<()> {
        let mut answer = libc::seccomp_notif_resp { id: exit.id, val: 0, error, flags };
        let request = libc::SECCOMP_IOCTL_NOTIF_SEND;
        // SAFETY: the call reads one answer.
        checked(unsafe { libc::ioctl(self.0.as_raw_fd(), request, &raw mut answer) }).map(drop)
    }
}

/// Only the thread that made it can use it.
pub struct TracedThread(pid_t);

impl TracedThread {
    /// The thread stops when it next leaves the kernel.
    pub fn stop(thread: u32) -> io::Result<Self> {
        let traced = Self(thread as pid_t);
        // SAFETY: neither takes a pointer.
        unsafe {
            traced.request(libc::PTRACE_SEIZE as _, 0, std::ptr::null_mut())?;
            traced.request(libc::PTRACE_INTERRUPT as _, 0, std::ptr::null_mut())?;
        }
        Ok(traced)
    }

    /// Lets it go with 0 as its call's first argument, and with every signal blocked. It fails until the thread has
    /// stopped.
    pub fn resume_with_zero(&self) -> io::Result<()> {
        let (general, mut all_signals) = (libc::NT_PRSTATUS as usize, u64::MAX);
        // SAFETY: zeros are valid registers, and each call is told the size of what it is given.
        unsafe {
            let mut registers: libc::user_regs_struct = std::mem::zeroed();
            let (iov_base, iov_len) = ((&raw mut registers).cast(), size_of_val(&registers));
            let mut place = libc::iovec { iov_base, iov_len };
            self.request(libc::PTRACE_GETREGSET as _, general, (&raw mut place).cast())?;
            *first_argument(&mut *iov_base.cast()) = 0;
            self.request(libc::PTRACE_SETREGSET as _, general, (&raw mut place).cast())?;
            let mask = (&raw mut all_signals).cast();
            self.request(libc::PTRACE_SETSIGMASK as _, size_of::<u64>(), mask)?;
            self.request(libc::PTRACE_DETACH as _, 0, std::ptr::null_mut())
        }
    }

    /// # Safety
    /// `data` must be what ptrace(2) asks of this request.
    unsafe fn request(&self, request: c_long, address: usize, data: *mut c_void) -> io::Result<()> {
        // SAFETY: the caller has seen to it.
        checked(unsafe { libc::syscall(libc::SYS_ptrace, request, self.0, address, data) })
            .map(drop)
    }
}

fn first_argument(registers: &mut libc::user_regs_struct) -> &mut u64 {
    #[cfg(target_arch = "x86_64")]
    return &mut registers.rdi;
    #[cfg(target_arch = "aarch64")]
    return &mut registers.regs[0];
    #[cfg(target_arch = "riscv64")]
    return &mut registers.a0;
}
