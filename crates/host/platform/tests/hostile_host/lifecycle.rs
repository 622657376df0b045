//! What an honest host can count on.

use crate::rig::{Rig, said};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, geteuid, pidfd_open};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use std::fs::DirBuilder;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::process::Stdio;
use tallyguard_platform::{OWN_IMAGE, Server, host_command};

pub fn nothing_starts_unprotected() {
    let mut rig = Rig::new();
    rig.platform.kill().unwrap();
    rig.platform.wait().unwrap();
    let starts = || {
        let host = host_command(Path::new(OWN_IMAGE), None).map(drop);
        [Server::open(&rig.path("secrets")).map(drop), host]
    };
    assert!(starts().iter().all(Result::is_ok), "control");

    // From here on, this process sees a kernel without Landlock.
    let calls = [(libc::SYS_landlock_create_ruleset, Vec::new())].into();
    let (absent, arch) = (SeccompAction::Errno(libc::ENOSYS as u32), std::env::consts::ARCH);
    let filter = SeccompFilter::new(calls, SeccompAction::Allow, absent, arch.try_into().unwrap());
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
    for start in starts() {
        match start {
            Ok(()) => assert!(geteuid().is_root()),
            Err(refusal) => assert!(refusal.to_string().contains("run as root"), "{refusal}"),
        }
    }
}

pub fn the_disk_stays_the_callers() {
    let rig = Rig::new();
    let disk = rig.path("private").join("a long name, ".repeat(12));
    DirBuilder::new().recursive(true).mode(0o700).create(&disk).unwrap();
    assert_eq!(rig.launch(&rig.signed(), &disk).ask("write"), "Ok(())");
    assert_eq!(std::fs::read(disk.join("sealed")).unwrap(), b"hello");
    assert_eq!(disk.join("sealed").metadata().unwrap().uid(), geteuid().as_raw());

    let ask = |question| said(rig.host(&rig.signed()).args(["launch", OWN_IMAGE, question]));
    assert_eq!(ask("write"), "Ok(())");
    let host = rig.path("host").metadata().unwrap().uid();
    assert_eq!(rig.path("host/sealed").metadata().unwrap().uid(), host);
    if geteuid().is_root() {
        let enclave: u32 = ask("user").parse().unwrap();
        assert!(host != 0 && enclave != 0 && host != enclave);
    }
}

pub fn a_host_steers_its_enclave() {
    let rig = Rig::new();
    let mut guest = rig.launch(&rig.signed(), &rig.path("host"));
    assert_eq!(guest.ask("pid"), guest.running.pid().to_string());
    guest.running.pause().unwrap();
    guest.tell("exit");
    std::thread::sleep(std::time::Duration::from_millis(100));
    assert_eq!(guest.running.try_wait().unwrap(), None);
    guest.running.resume().unwrap();
    assert_eq!(guest.running.wait().unwrap().code(), Some(7));
    guest.running.kill().unwrap();
    assert_eq!(guest.running.try_wait().unwrap().unwrap().code(), Some(7));
}

pub fn enclaves_die_with_their_host_alone() {
    let mut rig = Rig::new();
    let mut host = rig.host(&rig.signed());
    let mut host =
        host.args(["launch-and-stay", OWN_IMAGE]).stdout(Stdio::piped()).spawn().unwrap();
    let pid = BufReader::new(host.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let pid = Pid::from_raw(pid.parse().unwrap()).unwrap();
    let enclave = pidfd_open(pid, PidfdFlags::empty()).unwrap();
    // Paused, it cannot exit by noticing that its input has ended.
    rustix::process::pidfd_send_signal(&enclave, Signal::STOP).unwrap();
    let mut guest = rig.launch(&rig.signed(), &rig.path("host"));
    assert_eq!(guest.ask("key"), rig.sealing_key());

    rig.platform.kill().unwrap();
    rig.platform.wait().unwrap();
    host.kill().unwrap();
    host.wait().unwrap();
    let timeout = Timespec { tv_sec: 60, tv_nsec: 0 };
    assert_eq!(poll(&mut [PollFd::new(&enclave, PollFlags::IN)], Some(&timeout)), Ok(1));

    assert_eq!(guest.ask("key"), rig.sealing_key());
    guest.tell("exit");
    assert_eq!(guest.running.wait().unwrap().code(), Some(7));
}

pub fn a_launch_that_its_platform_left_says_so() {
    let mut rig = Rig::new();
    let mut entered = rig.launch(&rig.signed(), &rig.path("host"));
    assert_eq!(entered.ask("key"), rig.sealing_key());
    rig.manifest.args = vec!["play".into(), "latecomer".into()];
    let late = rig.launch(&rig.signed(), &rig.path("host"));
    rig.platform.kill().unwrap();
    rig.platform.wait().unwrap();
    assert!(late.running.was_cut_short().unwrap(), "{:?}", late.running.wait());

    entered.running.kill().unwrap();
    assert!(!entered.running.was_cut_short().unwrap());
    assert_eq!(entered.running.wait().unwrap(), late.running.wait().unwrap());
}

/// The platform's word to the shim races with the enclave's end, so it tries many times.
pub fn so_does_one_that_it_left_at_the_handover() {
    let mut rig = Rig::new();
    rig.manifest.args = vec!["play".into(), "unlucky".into()];
    for _ in 0..20 {
        let left = rig.launch(&rig.signed(), &rig.path("host"));
        assert!(left.running.was_cut_short().unwrap(), "{:?}", left.running.wait());
    }
}

pub fn nothing_of_an_enclave_outlives_its_shim() {
    let mut rig = Rig::new();
    rig.manifest.args = vec!["play".into(), "loiterer".into()];
    let handle = |pid: &str| {
        pidfd_open(Pid::from_raw(pid.parse().unwrap()).unwrap(), PidfdFlags::empty()).unwrap()
    };
    for kills_the_shim in [true, false] {
        let mut guest = rig.launch(&rig.signed(), &rig.path("host"));
        let family = guest.hear();
        let (shim, child) = family.split_once(' ').unwrap();
        let [shim, child, enclave] = [shim, child, &guest.running.pid().to_string()].map(handle);
        let victim = if kills_the_shim { &shim } else { &enclave };
        rustix::process::pidfd_send_signal(victim, Signal::KILL).unwrap();
        let timeout = Timespec { tv_sec: 60, tv_nsec: 0 };
        for process in [enclave, child] {
            assert_eq!(poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&timeout)), Ok(1));
        }
    }
}
