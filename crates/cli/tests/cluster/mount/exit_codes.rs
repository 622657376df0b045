//! Who learns how a mounted program has ended.

use super::{can_mount_with, child_beside, compiled, launch_of, parent_of, shell_on};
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

const EXITS: &str = r#"
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
static sigset_t alarms;
static void note(int signal) {}
static void *fail(void *unused) {
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 50}, {0, 50}}, 0);
    pthread_sigmask(SIG_UNBLOCK, &alarms, 0);
    _exit(3);
}
int main(void) {
    int wrong[2] = {0, 0}, status;
    sigaddset(&alarms, SIGALRM);
    sigprocmask(SIG_BLOCK, &alarms, 0);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = note}, 0);
    for (int turn = 0; turn < 600; turn++) {
        if (!fork()) {
            pthread_t other;
            if (turn % 2 == 0) fail(0);
            pthread_create(&other, 0, fail, 0);
            pthread_join(other, 0);
            _exit(0);
        }
        wait(&status);
        wrong[turn % 2] += status != 3 << 8;
    }
    printf("wrong codes: %d of main threads, %d of others\n", wrong[0], wrong[1]);
}
"#;

const WAYS: &str = r#"
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void handler(void) { printf("handler;"); }
static void quick(void) { fputs("quick;", stderr); }
static void *fail(void *unused) { exit(9); }
int main(int count, char **words) {
    const char *way = words[1];
    if (!strcmp(way, "exec")) execle(words[0], words[0], "return", NULL, (char *[]){NULL});
    atexit(handler);
    at_quick_exit(quick);
    fputs("up\n", stderr);
    while (access("/tmp/go", F_OK)) usleep(1000);
    fputs("end:", stderr);
    pthread_t other;
    if (!strcmp(way, "thread") && !pthread_create(&other, 0, fail, 0)) pause();
    if (!strcmp(way, "quick_exit")) quick_exit(9);
    if (!strcmp(way, "_exit")) _exit(9);
    if (!strcmp(way, "_Exit")) _Exit(9);
    return 9;
}
"#;

/// What a user of the host learns of the process that calls `go`.
fn status_that_the_host_learns(script: &str, is_a_child: bool, told: &str) -> Option<i32> {
    let mesh = Dev::start(&["--nodes=3"]);
    let script = format!("go() {{ echo up; until [ -e /tmp/go ]; do :; done; }}; {script}");
    watch(&mut shell_on(&mesh, &mesh.scratch("disk"), &[], &script), is_a_child, told)
}

/// A client must be `told` the truth.
fn watch(launch: &mut Command, is_a_child: bool, told: &str) -> Option<i32> {
    let mut launch = Program::start(launch).booted();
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
fn the_host_does_not_learn_the_programs_exit_code() {
    if !can_mount_with(&["python3"]) {
        return;
    }
    let learnt = status_that_the_host_learns("go; (exit 7); exit $(($? + 1))", false, "status: 8");
    assert_eq!(learnt.unwrap_or(0), 0, "the host has learnt the code");
}

#[test]
fn every_way_to_exit_through_the_c_library_hides_the_code_and_runs_its_handlers() {
    if !can_mount_with(&["python3", "cc"]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let program = compiled(&mesh, WAYS, &[]);
    let ways = [
        ("return", "handler;"),
        ("thread", "handler;"),
        ("exec", "handler;"),
        ("quick_exit", "quick;"),
        ("_exit", ""),
        ("_Exit", ""),
    ];
    for (way, printed) in ways {
        let told = format!("end:{printed}tallyguard: the program has ended (exit status: 9)");
        let learnt = watch(&mut launch_of(&mesh, &program, way), false, &told);
        assert_eq!(learnt.unwrap_or(0), 0, "the host has learnt the code of {way}");
    }
}

#[test]
fn limit_the_host_learns_the_exit_code_of_a_static_program() {
    if !can_mount_with(&["python3", "cc"]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let program = compiled(&mesh, WAYS, &["-static"]);
    let learnt = watch(&mut launch_of(&mesh, &program, "return"), false, "status: 9");
    assert!(learnt.is_none_or(|status| status == 9 << 8), "{learnt:?}");
}

#[test]
fn limit_the_host_learns_the_exit_code_of_a_programs_child() {
    if !can_mount_with(&["python3"]) {
        return;
    }
    let learnt = status_that_the_host_learns("(go; exit 7); exit $?", true, "status: 7");
    assert!(learnt.is_none_or(|status| status == 7 << 8), "{learnt:?}");
}

/// A signal could interrupt an exit that waited for another process. The C library then ends one thread, or crashes.
#[test]
fn a_failing_exit_keeps_its_code_under_a_storm_of_signals() {
    if !can_mount_with(&["cc"]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let said = run(&mut launch_of(&mesh, &compiled(&mesh, EXITS, &[]), "-")).ok().stderr;
    assert!(said.contains("wrong codes: 0 of main threads, 0 of others"), "{said}");
}
