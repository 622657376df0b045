//! Manifests that name the further files that a launch runs.

use crate::support::{Dev, run};
use std::fs;
use std::process::Command;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::records::register::Register;
use tallyguard_protocol::manifest::SignedManifest;

/// It tries to change its own text, then prints its argument and its second file.
const SCRIPT: &str =
    "echo 'echo changed' 2> /dev/null >> \"$0\"; read -r line < \"$2\"; echo \"$1 $line\"\n";
const FILES: [&str; 4] = ["--file", "script.sh", "--file", "data"];
const ARGS: [&str; 4] = ["--", "script.sh", "signed", "data"];

fn mesh_with_files() -> Dev {
    let mesh = Dev::start(&["--nodes", "3"]);
    fs::write(mesh.scratch("script.sh"), SCRIPT).unwrap();
    fs::write(mesh.scratch("data"), "bytes\n").unwrap();
    mesh
}

fn sign(mesh: &Dev) -> Command {
    let mut sign = mesh.command(&["manifest", "program", "--image", "/bin/sh", "--name", "sh"]);
    sign.args(["--security-version", "1", "--volume", "v", "--out", "signed", "--signing-key"]);
    sign.arg(mesh.dir.join("throwaway/signing.key"));
    sign
}

fn launch(mesh: &Dev) -> Command {
    mesh.command(&["run", "/bin/sh", "--manifest", "signed/v.manifest", "--disk", "disk"])
}

#[test]
fn only_the_signed_bytes_of_each_file_run() {
    let mesh = mesh_with_files();
    run(sign(&mesh).args(FILES).args(ARGS)).ok();
    let signed = SignedManifest::load(&mesh.scratch("signed/v.manifest")).unwrap();
    let names: Vec<_> = signed.unverified().files().iter().map(|file| &file.name).collect();
    assert_eq!(names, ["script.sh", "data"]);
    for _ in 0..2 {
        assert_eq!(run(&mut launch(&mesh)).ok().stdout, "signed bytes\n");
    }

    fs::rename(mesh.scratch("script.sh"), mesh.scratch("moved.sh")).unwrap();
    fs::write(mesh.scratch("script.sh"), "echo the host's\n").unwrap();
    let refusal = |files: &[&str]| {
        let outcome = run(launch(&mesh).args(files.iter().flat_map(|file| ["--file", file])));
        (outcome.code, outcome.json()["message"].as_str().unwrap().to_owned())
    };
    for files in [&[][..], &["data", "moved.sh"]] {
        let (code, message) = refusal(files);
        assert!(code == Some(5) && message.contains(r#""script.sh" hashes to"#), "{message}");
    }
    assert!(refusal(&["moved.sh"]).1.contains("names 2 further files, and 1 were given"));
    let elsewhere = run(launch(&mesh).args(["--file", "moved.sh", "--file", "data"]));
    assert_eq!(elsewhere.ok().stdout, "signed bytes\n");

    // The hashes are under the signature.
    let path = mesh.scratch("signed/v.manifest");
    let hosts = tallyguard_platform::measure(&mesh.scratch("script.sh")).unwrap().to_string();
    let genuine = signed.unverified().files()[0].hash.to_string();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&genuine, &hosts)).unwrap();
    assert!(refusal(&[]).1.contains("not signed by the expected key"));
}

#[test]
fn a_dev_mesh_signs_files_and_a_file_that_would_go_unmeasured_is_refused() {
    let mesh = mesh_with_files();
    let mut on_dev = mesh.run_command("/bin/sh", "v", &mesh.scratch("disk"));
    assert_eq!(run(on_dev.args(FILES).args(ARGS)).ok().stdout, "signed bytes\n");

    run(sign(&mesh).args(["--file", "script.sh", "--", "./script.sh"])).fails(2, "the same way");
    run(sign(&mesh).args(["--file", "absent", "--", "absent"])).fails(2, "cannot read");
    run(sign(&mesh).args(FILES.repeat(5)).args(ARGS)).fails(2, "at most 8 files");
}

#[test]
fn a_manifest_that_could_not_boot_replaces_none_and_changes_no_record() {
    let mesh = mesh_with_files();
    run(sign(&mesh).args(FILES).args(ARGS)).ok();
    let too_long = ["--volume", "other", "--", "-c", &"x".repeat(9000)];
    run(sign(&mesh).args(too_long)).fails(2, "would not fit the 8192 bytes of a handshake");
    assert_eq!(run(&mut launch(&mesh)).ok().stdout, "signed bytes\n");
    assert!(Register::read(&mesh.dir).unwrap().get("other").unwrap().is_none());
}
