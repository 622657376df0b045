//! A pack on a host whose `tallyguard` or Python is not the one that its manifest pins.

use super::can_mount_with;
use crate::support::{BINARY, Dev, Program, run};
use std::fs;
use std::process::Command;
use tallyguard_channel::TlsIdentity;

#[test]
fn a_pack_is_served_by_the_binary_that_is_kept_beside_its_manifest() {
    if !can_mount_with(&[]) {
        return;
    }
    let mesh = Dev::start(&["--nodes=3"]);
    let pin = TlsIdentity::generate(&[]).unwrap().pin();
    let sign = format!(
        r#"{{ cat "$0"; echo 1; }} > earlier; chmod +x earlier
        ./earlier pack sleep --mount=/data --out=a.pack -- 1000
        ./earlier manifest program --mesh "$1" --image=a.pack --name=a --security-version=1 \
            --volume=v --out=manifests -- --caller {pin}"#
    );
    let mut shell = Command::new("sh");
    run(shell.args(["-ec", &sign, BINARY]).arg(&mesh.dir).current_dir(mesh.scratch(""))).ok();
    let launch = || {
        let mut launch = mesh.command(&["run", "./a.pack", "--disk=disk", "--timeout=120"]);
        Program::start(launch.args(["--set=listen=127.0.0.1:0", "--manifest=manifests/v.manifest"]))
    };
    drop(launch().booted());

    let images = mesh.scratch("manifests/images");
    let kept = fs::read_dir(&images).unwrap().next().unwrap().unwrap().path();
    fs::write(kept, "cut short").unwrap();
    launch().refused("not_attested", 5);
    // As for a manifest of release 0.7, whose binary the operator keeps by hand.
    fs::rename(mesh.scratch("earlier"), images.join("tallyguard-0.7")).unwrap();
    launch().booted();
}

#[test]
fn a_python_pack_outlasts_an_update_of_its_interpreter() {
    // The program opens no volume, so an empty file stands for the package.
    const STEPS: &str = r#"mkdir -p app/tallyguard; : > app/tallyguard/libtallyguard.so
        echo 'print("it runs")' > app/__main__.py; cp /usr/bin/python3 .
        "$0" pack app --python "$PWD/python3"
        "$0" manifest program --mesh "$1" --image=app.pyz --name=a --security-version=1 --volume=v --out=.
        echo >> python3
        "$0" run ./app.pyz --mesh "$1" --manifest=v.manifest --disk=disk --timeout=120"#;
    let (mesh, mut shell) = (Dev::start(&["--nodes=3"]), Command::new("sh"));
    shell.args(["-ec", STEPS, BINARY]).arg(&mesh.dir).current_dir(mesh.scratch(""));
    assert!(run(&mut shell).ok().stdout.ends_with("it runs\n"));
}
