//! `run` in a container, with its own users, processes, mounts and network.

use crate::support::rehearsal::Rehearsal;
use crate::support::{
    BINARY, Mesh, Process, Program, Signal, copy_files, descendants, eventually, freeze, is_alive,
    run, signal,
};
use serde_json::json;
use std::fs;
use std::path::Path;
use std::process::Command;
use tallyguard_platform::tied_command;

const SOCKETS: &[&str] = &["--platform-dir=sockets"];
const REPLACE: &str = "cp -r disk copy && mv disk old && mv copy disk";

fn container() -> Command {
    let mut unshare = tied_command("unshare");
    unshare.args(["--map-root-user", "--pid", "--net", "--mount-proc", "--kill-child"]);
    unshare
}

/// None where no container can be made.
fn mesh_with_sockets() -> Option<(Process, Mesh)> {
    if run(container().arg("true")).code != Some(0) {
        eprintln!("SKIPPED a test of a container: `unshare` cannot make one here");
        return None;
    }
    let mesh = Mesh::empty();
    fs::create_dir(mesh.scratch("sockets")).unwrap();
    let mut dev = mesh.dev_command(&["--nodes=3"]);
    dev.env("TALLYGUARD_PLATFORM_DIR", mesh.scratch("sockets"));
    Some((Process::spawn(&mut dev).expect_ready(), mesh))
}

/// The container sees the volume's directory under a name that the platform does not.
fn kv_in_a_container(mesh: &Mesh, flags: &[&str]) -> Process {
    kv_after(mesh, "true", flags)
}

/// The container first runs `steps`, in which `"$@"` is the same launch.
fn kv_after(mesh: &Mesh, steps: &str, flags: &[&str]) -> Process {
    kv_at(
        mesh,
        "inside",
        &format!("mkdir -p disk inside && mount --bind disk inside && {steps}"),
        flags,
    )
}

fn kv_at(mesh: &Mesh, disk: &str, steps: &str, flags: &[&str]) -> Process {
    let script = &format!(r#"{steps} && exec "$@""#);
    let mut command = container();
    command.current_dir(mesh.scratch("")).args(["sh", "-c", script, "sh", BINARY]);
    command.args(["run", "kv", "--volume=a", "--disk", disk, "--timeout=60", "--mesh"]);
    Process::spawn(command.arg(&mesh.dir).args(flags))
}

#[test]
fn a_program_in_a_container_keeps_its_volume_through_the_platforms_socket() {
    let Some((_dev, mesh)) = mesh_with_sockets() else { return };
    Program::of(kv_in_a_container(&mesh, &[])).refused("unavailable", 3);
    let mut kv = Program::of(kv_in_a_container(&mesh, SOCKETS)).booted();
    kv.put("key", "inside");
    assert_eq!(kv.finish(), Some(0));
    assert_eq!(mesh.kv("a", &mesh.scratch("disk")).booted().get("key").unwrap(), "inside");
}

#[test]
fn it_acks_nothing_more_once_the_machine_has_replaced_what_is_bound_there() {
    let Some((_dev, mesh)) = mesh_with_sockets() else { return };
    let (disk, copy) = (mesh.scratch("disk"), mesh.scratch("copy"));
    let launch = || Program::of(kv_in_a_container(&mesh, SOCKETS)).booted();
    let mut kv = launch();
    kv.put("key", "acked");
    copy_files(&disk, &copy);
    fs::rename(&disk, mesh.scratch("old")).and_then(|()| fs::rename(copy, disk)).unwrap();
    assert_eq!(kv.call(json!({"op": "put", "key": "key", "value": "lost"}))["error"], "io");
    assert_eq!(launch().get("key").unwrap(), "acked");
}

#[test]
fn nor_once_the_machine_has_mounted_another_disk_there() {
    mount_another_disk_at("");
}

#[test]
fn nor_if_the_container_has_bound_a_folder_above_it() {
    mount_another_disk_at("volume a");
}

/// The machine is itself a namespace.
fn machine_that_may_mount() -> Option<(Process, Mesh)> {
    if run(container().arg("true")).code != Some(0) {
        eprintln!("SKIPPED a test of a container: `unshare` cannot make one here");
        return None;
    }
    let mesh = Mesh::empty();
    fs::create_dir(mesh.scratch("sockets")).unwrap();
    let mut dev = tied_command("unshare");
    dev.args([
        "--user",
        "--map-current-user",
        "--keep-caps",
        "--mount",
        BINARY,
        "dev",
        "--nodes=3",
    ]);
    dev.arg("--dir").arg(&mesh.dir).env("TALLYGUARD_PLATFORM_DIR", mesh.scratch("sockets"));
    Some((Process::spawn(&mut dev).expect_ready(), mesh))
}

fn mount_on(machine: &Process, words: &[&str], at: &Path) {
    let mut mount = Command::new("nsenter");
    mount.args(["--preserve-credentials", "--user", "--mount", "--target"]);
    run(mount.arg(machine.pid().to_string()).arg("mount").args(words).arg(at)).ok();
}

#[test]
fn a_second_launch_watches_the_paths_that_the_first_had() {
    let Some((machine, mesh)) = machine_that_may_mount() else { return };
    if kernel_is_before_6_8() {
        return eprintln!("SKIPPED a test of a second launch: mounts have no unique ids here");
    }
    let [disk, second, empty] = ["disk", "second", "empty"].map(|name| mesh.scratch(name));
    [&disk, &second, &empty].into_iter().for_each(|it| fs::create_dir(it).unwrap());
    mount_on(&machine, &["--bind", disk.to_str().unwrap()], &second);
    let steps = r#""$@" < /dev/null > /dev/null && touch ended && until [ -e covered ]; do sleep 0.1; done"#;
    let launch = kv_after(&mesh, steps, SOCKETS);
    eventually("the first launch has ended", || mesh.scratch("ended").exists().then_some(()));
    mount_on(&machine, &["--bind", empty.to_str().unwrap()], &second);
    fs::write(mesh.scratch("covered"), "").unwrap();
    let mut kv = Program::of(launch).booted();
    kv.put("key", "acked");
    copy_files(&disk, &empty);
    assert_eq!(kv.call(json!({"op": "put", "key": "key", "value": "lost"}))["error"], "io");
}

/// The volume is at that path in what the container has bound.
fn mount_another_disk_at(within: &str) {
    let Some((machine, mesh)) = machine_that_may_mount() else { return };
    let bind = "mkdir -p disk/other inside && mount --bind disk inside";
    let mut kv = Program::of(kv_at(&mesh, &format!("inside/{within}"), bind, SOCKETS)).booted();
    let mount = |words: &[&str], at: &str| mount_on(&machine, words, &mesh.scratch(at));
    mount(&["-t", "tmpfs", "none"], "inside");
    mount(&["-t", "tmpfs", "none"], "disk/other");
    mount(&["--bind", mesh.scratch("disk").to_str().unwrap()], "disk");
    kv.put("key", "acked");
    mount(&["-t", "tmpfs", "none"], &format!("disk/{within}"));
    assert_eq!(kv.call(json!({"op": "put", "key": "key", "value": "lost"}))["error"], "io");
}

#[test]
fn a_second_launch_in_one_container_notices_a_replaced_directory() {
    let Some((_dev, mesh)) = mesh_with_sockets() else { return };
    if kernel_is_before_6_8() {
        return eprintln!("SKIPPED a test of a second launch: mounts have no unique ids here");
    }
    let launch = r#""$@" < /dev/null > /dev/null"#;
    let third = kv_after(&mesh, &format!("{launch} && {launch} && {REPLACE}"), SOCKETS);
    let third = Program::of(third);
    assert!(third.boot.to_string().contains("restart the container"), "{}", third.boot);
    Program::of(kv_in_a_container(&mesh, SOCKETS)).booted().put("a", "acked");
}

#[test]
fn so_it_does_if_the_container_has_the_machines_own_path() {
    let Some((_dev, mesh)) = mesh_with_sockets() else { return };
    if kernel_is_before_6_8() {
        return eprintln!("SKIPPED a test of a second launch: mounts have no unique ids here");
    }
    let bind = "mkdir -p srv/disk machines && mount --bind srv machines && mount -t tmpfs none srv \
                && mkdir srv/disk && mount --bind machines/disk srv/disk";
    let launch = r#""$@" < /dev/null > /dev/null"#;
    let steps = format!("{bind} && {launch} && {launch}");
    let third =
        kv_at(&mesh, "srv/disk", &format!("{steps} && (cd machines && {REPLACE})"), SOCKETS);
    let third = Program::of(third);
    assert!(third.boot.to_string().contains("restart the container"), "{}", third.boot);
    Program::of(kv_at(&mesh, "srv/disk", &steps, SOCKETS)).booted().put("a", "acked");
}

#[test]
fn so_it_does_after_the_platform_has_restarted() {
    if run(container().arg("true")).code != Some(0) || kernel_is_before_6_8() {
        return eprintln!("SKIPPED a test of a second launch: it needs a container and Linux 6.8");
    }
    let (mut operator, _) = Rehearsal::set_up();
    let restart = "stop host-1 platform; start host-1 platform --platform-dir sockets";
    let printed = operator.shell(&format!(
        r#"kv host-1 account-1 < /dev/null > /dev/null; mv host-1/account-1 disk
        mkdir sockets inside; mkfifo ended replaced; {restart}
        unshare --map-root-user --mount sh -c 'mount --bind disk inside
          "$@" < /dev/null; echo > ended; read _ < replaced; "$@" < /dev/null' sh \
          tallyguard run kv --machine host-1 --mesh host-1/mesh --disk inside \
          --manifest manifests/account-1.manifest 2>&1 &
        boxed=$!; read _ < ended
        cp -r disk copy; mv disk old; mv copy disk; {restart}
        echo > replaced; wait $boxed || true"#
    ));
    assert!(printed.contains(r#""ok":true"#), "{printed}");
    assert!(printed.contains("restart the container"), "{printed}");
}

#[test]
fn limit_a_containers_first_launch_takes_a_replaced_directory_for_its_own() {
    let Some((_dev, mesh)) = mesh_with_sockets() else { return };
    Program::of(kv_after(&mesh, REPLACE, SOCKETS)).booted().put("key", "acked");
    assert_eq!(mesh.kv("a", &mesh.scratch("old")).booted().get("key").unwrap(), "acked");
}

fn kernel_is_before_6_8() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    release.split(['.', '-']).take(2).map(|it| it.parse::<u32>().unwrap()).lt([6, 8])
}

#[test]
fn its_stop_reaches_the_enclave_and_so_does_the_end_of_the_container() {
    let Some((_dev, mesh)) = mesh_with_sockets() else { return };
    let launch = |flags: &[&str]| {
        let container = kv_in_a_container(&mesh, &[&["--platform-dir=sockets"], flags].concat());
        let (unshare, kv) = (container.pid(), Program::of(container).booted());
        (descendants(unshare)[0], kv.pid(), kv)
    };
    let await_end = |pid| eventually("it ends", || (!is_alive(pid)).then_some(()));

    // Only a stop that is passed on can end it in time.
    let (host, enclave, _kv) = launch(&["--stop-timeout=3600"]);
    signal(host, Signal::TERM);
    [enclave, host].into_iter().for_each(await_end);

    let (host, enclave, _kv) = launch(&["--stop-timeout=0.1"]);
    freeze(enclave);
    signal(host, Signal::TERM);
    [enclave, host].into_iter().for_each(await_end);

    let (host, enclave, _kv) = launch(&[]);
    signal(host, Signal::KILL);
    await_end(enclave);
}
