//! Which programs and nodes get to start, and to be believed.

use crate::support::{BINARY, Local, Mesh, Program, run, tallyguard};
use std::fs;
use std::path::{Path, PathBuf};
use tallyguard_ops::document::Document;
use tallyguard_ops::local::sample_release;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::keys::{Secret, SigningKey};
use tallyguard_protocol::manifest::{Manifest, Role};

fn kv_manifest(mesh: &Local) -> Manifest {
    let (charter, release) = (&mesh.local.charters()[0], sample_release("kv", Path::new(BINARY)));
    release.unwrap().manifest("notes", charter.terms.rules.origin(), charter.reference())
}

#[track_caller]
fn start(mesh: &Mesh, program: &str, signer: &Signer, manifest: Manifest) -> Program {
    signer.sign(manifest).replace(&mesh.scratch("manifest")).unwrap();
    let flags = ["--manifest", "manifest", "--disk", "disk", "--timeout", "60"];
    Program::start(mesh.command(&["run", program]).args(flags))
}

fn altered_binary(mesh: &Mesh) -> PathBuf {
    let altered = mesh.scratch("altered");
    fs::write(&altered, [fs::read(BINARY).unwrap(), b"!".to_vec()].concat()).unwrap();
    altered
}

/// It shows the owner's delegation, which names another key.
fn impostor(owner: &Signer) -> Signer {
    Signer { key: SigningKey::new(&Secret::random()), ..owner.clone() }
}

#[test]
fn a_program_with_a_wrong_image_signer_or_mesh_is_refused_and_the_owner_goes_on() {
    let mesh = Local::start(|_| {});
    let (signer, manifest) = (mesh.local.signer(), kv_manifest(&mesh));
    let mut owner = start(&mesh, BINARY, signer, manifest.clone()).booted();
    owner.put("a", "1");

    let altered = altered_binary(&mesh);
    start(&mesh, altered.to_str().unwrap(), signer, manifest.clone()).refused("not_attested", 5);
    start(&mesh, "kv", &impostor(signer), manifest.clone()).refused("not_attested", 5);
    let mut elsewhere = manifest.clone();
    let Role::Program(program) = &mut elsewhere.role else { unreachable!() };
    program.cell.id.0[0] ^= 1;
    start(&mesh, "kv", signer, elsewhere).refused("wrong_mesh", 5);
    start(&mesh, "vault", signer, manifest).refused("bad_request", 2);
    assert_eq!(owner.get("a").unwrap(), "1");
}

#[test]
fn an_upgrade_keeps_the_volume_and_shuts_out_the_older_security_version() {
    let mesh = Local::start(|_| {});
    let (signer, first) = (mesh.local.signer(), kv_manifest(&mesh));
    start(&mesh, "kv", signer, first.clone()).booted().put("a", "1");

    let binary = altered_binary(&mesh);
    let image = tallyguard_platform::measure(&binary).unwrap();
    let second = Manifest { image, security_version: 2, ..first.clone() };
    let mut upgraded = start(&mesh, binary.to_str().unwrap(), signer, second).booted();
    start(&mesh, "kv", signer, first).refused("version_too_low", 5);
    assert_eq!(upgraded.get("a").unwrap(), "1");
}

#[test]
fn a_program_without_a_platform_says_so() {
    let by_hand = run(tallyguard().args(["enclave", "kv"]));
    assert_eq!((by_hand.code, &by_hand.json()["error"]), (Some(5), &"not_attested".into()));

    let stopped = Local::start(|_| {}).stop();
    stopped.kv("notes", &stopped.scratch("disk")).refused("unavailable", 3);
}
