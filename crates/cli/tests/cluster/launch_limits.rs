//! What a program takes over from the `run` that launched it, and what that warns of.

use crate::support::{BINARY, Dev, Mesh, Process, Program, eventually, run};
use crate::upgrade::running::binary_of;
use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use tallyguard_platform::tied_command;

/// Runs `script`, in which `"$@"` launches `program`.
fn launch_from(script: &str, mesh: &Mesh, program: &str) -> Command {
    let (mut shell, launch) =
        (tied_command("sh"), mesh.run_command(program, "v", &mesh.scratch("v")));
    shell.args(["-ec", script, "sh", BINARY]).args(launch.get_args());
    shell
}

fn about(pid: u32, file: &str) -> String {
    fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap()
}

fn row(pid: u32, file: &str, name: &str) -> Vec<String> {
    let table = about(pid, file);
    let row = table.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    row.split_whitespace().take(2).map(String::from).collect()
}

#[test]
fn a_program_has_the_limits_cores_and_priority_of_its_run() {
    let dev = Dev::start(&["--nodes", "3"]);
    let cores = row(std::process::id(), "status", "Cpus_allowed_list:").remove(0);
    let core = cores.split([',', '-']).next().unwrap();
    let nice =
        |pid| about(pid, "stat").rsplit(") ").next().unwrap().split(' ').nth(16).map(String::from);
    for (open_files, expected) in [("200:300", ["200", "300"]), ("1024:2000", ["2000", "2000"])] {
        let limits = format!("prlimit --nofile={open_files} --cpu=900:1000");
        let script = format!("exec nice -n 1 taskset -c {core} {limits} \"$@\"");
        let kv = Program::start(launch_from(&script, &dev, "kv").arg("--timeout=60")).booted();
        assert_eq!(row(kv.pid(), "limits", "Max open files"), expected);
        assert_eq!(row(kv.pid(), "limits", "Max cpu time"), ["900", "1000"]);
        assert_eq!(row(kv.pid(), "status", "Cpus_allowed_list:"), [core]);
        assert_eq!(nice(kv.pid()), nice(kv.process.pid()));
    }
}

/// A new cgroup below this process's own.
struct Cgroup(PathBuf);

impl Cgroup {
    /// One of version 2, and one for `pids` in version 1, as far as they can be made.
    fn all() -> Vec<Self> {
        let own = about(std::process::id(), "cgroup");
        let make = |(mount, marker)| {
            let (_, group) = own.lines().find_map(|line| line.split_once(marker))?;
            let parent = PathBuf::from(format!("/sys/fs/cgroup{mount}{group}"));
            let path = parent.join(format!("tallyguard-test-{}", std::process::id()));
            let is_made = parent.join("cgroup.procs").exists() && fs::create_dir(&path).is_ok();
            is_made.then(|| Self(path))
        };
        [("", "0::"), ("/unified", "0::"), ("/pids", ":pids:")]
            .into_iter()
            .filter_map(make)
            .collect()
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        eventually("the cgroup is empty", || fs::remove_dir(&self.0).ok());
    }
}

#[test]
fn a_program_is_in_the_cgroups_of_its_run() {
    let groups = Cgroup::all();
    if groups.is_empty() {
        return std::io::stderr().write_all(b"SKIPPED a test that makes a cgroup\n").unwrap();
    }
    let dev = Dev::start(&["--nodes", "3"]);
    let join = |group: &Cgroup| format!("echo 0 > {:?}/cgroup.procs; ", group.0);
    let script = groups.iter().map(join).collect::<String>() + "exec \"$@\"";
    let quiet = run(launch_from(&script, &dev, "kv").arg("--timeout=60")).ok();
    assert!(!quiet.stderr.contains("cgroup"), "{quiet:?}");
    let mut kv = Program::start(launch_from(&script, &dev, "kv").arg("--timeout=60")).booted();
    kv.put("a", "1");
    assert_eq!(about(kv.pid(), "cgroup"), about(kv.process.pid(), "cgroup"));
    assert_eq!(about(kv.pid(), "cgroup").matches("tallyguard-test-").count(), groups.len());
}

#[test]
fn run_warns_of_a_program_that_does_not_open_its_volume() {
    let dev = Dev::start(&["--nodes", "3"]);
    let opened = run(dev.run_command("kv", "kv", &dev.scratch("v")).arg("--timeout=60")).ok();
    assert!(!opened.stderr.contains("its volume"), "{opened:?}");

    // The files that `kv` has left there must not pass for a boot.
    let shell = || launch_from("exec \"$@\" 2>&1", &dev, "/bin/sh");
    let ended = run(shell().args(["--timeout=60", "--", "-c", "exit 7"]));
    assert!(ended.code == Some(7) && ended.stdout.contains("never opened its volume"), "{ended:?}");
    let mut staying = Process::spawn(shell().args(["--", "-c", "read line"]));
    let warning = staying.read_line().unwrap();
    assert!(warning.contains("not yet opened its volume, so nothing protects"), "{warning}");
}

#[test]
fn run_warns_of_a_program_that_enters_its_enclave_and_opens_no_volume() {
    let dev = Dev::start(&["--nodes", "3"]);
    let mut limiter = dev.run_command("limiter", "pins", &dev.scratch("pins"));
    // It finds out that it has no callers only after it has read this setting.
    let ended = run(limiter.args(["--timeout=60", "--set=listen=127.0.0.1:0"]));
    assert!(ended.stdout.contains("names nobody"), "{ended:?}");
    assert!(ended.stderr.contains("never opened its volume"), "{ended:?}");
}

#[test]
fn a_program_of_release_0_6_that_opens_its_volume_gets_no_warning() {
    let Some(release) = binary_of("0.6") else { return };
    let dev = Dev::start(&["--nodes", "3"]);
    let mut kv = dev.run_command(release.to_str().unwrap(), "v", &dev.scratch("v"));
    let ended = run(kv.args(["--timeout=60", "--", "enclave", "kv"])).ok();
    assert!(ended.stdout.contains("counter") && !ended.stderr.contains("its volume"), "{ended:?}");
}
