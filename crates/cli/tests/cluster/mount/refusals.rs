//! Launches with a mounted directory that must not start.

use super::{HeldPort, can_mount_with, shell_on};
use crate::confinement::{by_limited_key, limit_a_key};
use crate::launches::ordinary_user_in;
use crate::support::{BINARY, Dev, Mesh, Process, Program, Slot, run, tallyguard};
use std::fs;
use tallyguard_channel::TlsIdentity;

#[test]
fn a_pack_is_the_same_each_time_and_a_bad_recipe_is_explained() {
    let mesh = Mesh::empty();
    let pack =
        |args: &[&str]| run(tallyguard().arg("pack").args(args).current_dir(mesh.scratch("")));
    let hash = || pack(&["sh", "--mount=/data", "--json"]).ok().json()["hash"].clone();
    assert_eq!(hash(), hash());
    fs::write(mesh.scratch("notes"), "mine").unwrap();
    pack(&["sh", "--mount=/data", "--out=notes"]).fails(2, "exists and is not");
    pack(&["./notes", "--mount=/data"]).fails(2, "is not an executable");
    pack(&["no-such-program", "--mount=/data"]).fails(2, "no program");
    pack(&["sh", "--mount=/data", "--file=missing"]).fails(2, "cannot pack");
    pack(&["sh", "--mount=/usr"]).fails(2, "would hide");
    for directory in ["/", "/proc/data", "/data/../etc"] {
        pack(&["sh", "--mount", directory]).fails(2, "cannot mount on");
    }
    assert_eq!(fs::read(mesh.scratch("notes")).unwrap(), b"mine");
}

#[test]
fn a_changed_pack_and_a_manifest_without_callers_fence_nobody() {
    if !can_mount_with(&[]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let pack = |out: &str, script: &str| {
        let mut pack = tallyguard();
        pack.args(["pack", "sh", "--mount=/data", "--file=/usr/bin/sleep", "--out", out]);
        run(pack.args(["--", "-c", script]).current_dir(mesh.scratch(""))).ok();
    };
    let sign = |out: &str, args: &[&str]| {
        let mut sign = mesh.command(&["manifest", "program", "--image=a.pack", "--name=a"]);
        run(sign.args(["--security-version=1", "--volume=v", "--out", out, "--"]).args(args)).ok();
    };
    let launch = |pack: &str, manifests: &str| {
        let mut launch = mesh.command(&["run", pack, "--disk=disk", "--timeout=120"]);
        launch.args(["--set=listen=127.0.0.1:0", "--manifest", &format!("{manifests}/v.manifest")]);
        Program::start(&mut launch)
    };
    pack("a.pack", "sleep 1000");
    pack("b.pack", "sleep 1001");
    sign("good", &["--caller", &TlsIdentity::generate(&[]).unwrap().pin().to_string()]);
    sign("nobody", &[]);
    let owner = launch("./a.pack", "good").booted();

    launch("./b.pack", "good").refused("not_attested", 5);
    launch("./a.pack", "nobody").refused("bad_request", 1);
    let url = owner.boot["url"].as_str().unwrap();
    run(&mut mesh.command(&["attest", url, "--manifest=good/v.manifest"])).ok();

    fs::write(mesh.scratch("other.pem"), TlsIdentity::generate(&[]).unwrap().expose_pem()).unwrap();
    let mut proxy = mesh.command(&["proxy", url.trim_start_matches("https://"), "--output"]);
    run(proxy.args(["--key=other.pem", "--program=a", "--volume=v"])).fails(2, "names no caller");
}

#[test]
fn two_volumes_cannot_publish_one_port() {
    if !can_mount_with(&[]) {
        return;
    }
    let (mesh, port) = (Dev::start(&["--nodes=3"]), HeldPort::new());
    let launch = |volume| {
        let mut launch = mesh.run_command("sleep", volume, &mesh.scratch(volume));
        launch.args(["--mount=/data", "--timeout=120", "--publish", &port.number(), "--", "1000"]);
        launch
    };
    let _first = Program::start(&mut launch("one")).booted();
    run(&mut launch("two")).fails(1, "in use by another volume");
}

#[test]
fn a_platform_without_fuse_or_the_right_to_mount_refuses_and_says_why() {
    if !can_mount_with(&["setpriv"]) {
        return;
    }
    let without_fuse = r#"mount --bind -o nodev /dev/fuse /dev/fuse && exec "$@""#;
    let without_rights = r#"exec setpriv --bounding-set -sys_admin "$@""#;
    for (script, words) in [(without_fuse, "needs FUSE"), (without_rights, "make namespaces")] {
        let (mesh, mut dev) = (Mesh::empty(), tallyguard_platform::tied_command("unshare"));
        dev.args(["--mount", "sh", "-c", script, "sh", BINARY, "dev", "--nodes=3", "--dir"]);
        let _dev = Process::spawn(dev.arg(&mesh.dir)).expect_ready();
        run(&mut shell_on(&mesh, &mesh.scratch("disk"), &[], "true")).fails(1, words);
    }
}

#[test]
fn an_ordinary_users_platform_refuses_and_says_why() {
    let (_slot, home) = (Slot::take(), tempfile::tempdir().unwrap());
    let as_user = ordinary_user_in(home.path());
    let _dev = Process::spawn(&mut as_user("dev --dir mesh --nodes 3")).expect_ready();
    let launch = "run sh --mount /data --mesh mesh --volume v --disk d --timeout 60 -- -c :";
    run(&mut as_user(launch)).fails(1, "needs a platform that runs as root");
    assert_eq!(fs::read_dir(home.path().join("d")).unwrap().count(), 0);
}

#[test]
fn a_pack_that_a_limited_key_has_signed_is_refused_with_the_reason() {
    if !can_mount_with(&[]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    limit_a_key(&mesh);
    let pack = ["pack", "sh", "--mount=/data", "--out=a.pack", "--", "-c", ":"];
    run(tallyguard().args(pack).current_dir(mesh.scratch(""))).ok();
    let (pin, disk) = (TlsIdentity::generate(&[]).unwrap().pin().to_string(), mesh.scratch("disk"));
    let mut launch = by_limited_key(&mesh, "trial-1", "./a.pack", &["--caller", &pin], &disk);
    run(launch.arg("--set=listen=127.0.0.1:0")).fails(1, "a key with limits cannot sign a mounted");
    assert_eq!(fs::read_dir(disk).unwrap().count(), 0);
}
