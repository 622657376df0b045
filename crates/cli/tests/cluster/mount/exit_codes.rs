//! Who learns how a mounted program has ended.

use super::{can_mount_with, child_beside, parent_of, shell_on};
use crate::support::{Dev, Program, run};
use std::io::Write;
use std::process::Command;

/// Lets a process go on, and prints the status that the kernel then gives the user `nobody`. Linux 6.15 added that.
const WATCH: &str = r#"
import fcntl, os, struct, sys, time
scratch = os.open(sys.argv[2], os.O_PATH)
os.setuid(65534)
handle, info = os.pidfd_open(int(sys.argv[1])), bytearray(64)
os.open("go", os.O_CREAT, dir_fd=scratch)
try:
    while not info[0] & 8:
        time.sleep(0.02)
        info[0] = 8
        fcntl.ioctl(handle, 0xC040FF0B, info)
    print(struct.unpack_from("i", info, 60)[0])
except OSError:
    pass
"#;

const THREADS: &str = r#"
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static void *outlive(void *first) { pthread_join(*(pthread_t *)first, 0); sleep(20); puts("it lives"); fflush(0); _exit(0); }
int main(void) {
    static pthread_t first, second;
    first = pthread_self();
    pthread_create(&second, 0, outlive, &first);
    syscall(SYS_exit, 3);
}
"#;

/// What a user of the host learns of the process that calls `go`. A client must be `told` the truth.
fn status_that_the_host_learns(script: &str, is_a_child: bool, told: &str) -> Option<i32> {
    let mesh = Dev::start(&["--nodes=3"]);
    let script = format!("go() {{ echo up; until [ -e /tmp/go ]; do :; done; }}; {script}");
    let mut launch =
        Program::start(&mut shell_on(&mesh, &mesh.scratch("disk"), &[], &script)).booted();
    launch.process.await_error_line("up");
    let first = child_beside(parent_of(launch.pid()), launch.pid());
    let program = child_beside(first, 0);
    let watched = if is_a_child { child_beside(program, 0) } else { program };
    let args = ["-c", WATCH, &watched.to_string(), &format!("/proc/{first}/root/tmp")];
    let learnt = run(Command::new("python3").args(args)).ok().stdout.trim().parse().ok();
    launch.process.await_error_line(told);
    assert_eq!(launch.finish(), Some(0));
    if learnt.is_none() {
        let note = b"SKIPPED a check of exit codes: this kernel's pidfds have no status\n";
        std::io::stderr().write_all(note).unwrap();
    }
    learnt
}

#[test]
fn the_host_sees_the_program_exit_with_0_and_its_childs_code_still_reaches_it() {
    if !can_mount_with(&["python3"]) {
        return;
    }
    let learnt = status_that_the_host_learns("go; (exit 7); exit $(($? + 1))", false, "status: 8");
    assert_eq!(learnt.unwrap_or(0), 0);
}

#[test]
fn limit_the_host_learns_the_exit_code_of_a_programs_child() {
    if !can_mount_with(&["python3"]) {
        return;
    }
    let learnt = status_that_the_host_learns("(go; exit 7); exit $?", true, "status: 7");
    assert!(learnt.is_none_or(|status| status == 7 << 8), "{learnt:?}");
}

/// That is what glibc 2.36 does when a signal has interrupted its `exit_group`.
#[test]
fn a_program_whose_main_thread_fails_alone_does_not_live_on() {
    if !can_mount_with(&["cc"]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let source = mesh.scratch("threads.c");
    std::fs::write(&source, THREADS).unwrap();
    let program = mesh.scratch("threads");
    run(Command::new("cc").arg("-pthread").arg(&source).arg("-o").arg(&program)).ok();
    let mut command = mesh.run_command(program.to_str().unwrap(), "files", &mesh.scratch("disk"));
    let said = run(command.args(["--mount=/data", "--show-output", "--timeout=120"])).ok().stderr;
    assert!(said.contains("ended (exit status: 3)") && !said.contains("lives"), "{said}");
}
