//! A thread that is denied fanotify, as a program in a container is.

use nix::libc::{EPERM, SYS_fanotify_init, SYS_fanotify_mark};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

pub fn without_fanotify(test: impl FnOnce() + Send) {
    let calls = [SYS_fanotify_init, SYS_fanotify_mark].map(|call| (call, Vec::new()));
    let (refusal, arch) = (SeccompAction::Errno(EPERM as u32), std::env::consts::ARCH.try_into());
    let filter = SeccompFilter::new(calls.into(), SeccompAction::Allow, refusal, arch.unwrap());
    let filter = BpfProgram::try_from(filter.unwrap()).unwrap();
    let confined = || seccompiler::apply_filter(&filter).map(|()| test()).unwrap();
    std::thread::scope(|it| it.spawn(confined).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

pub fn with_and_without_fanotify(test: impl Fn() + Send) {
    test();
    without_fanotify(test);
}
