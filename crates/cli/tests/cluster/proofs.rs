//! `proof check`, on proofs that a real vault made, after its mesh has gone.

use crate::support::{BINARY, Dev, Outcome, Program, run, tallyguard};
use serde_json::{Value, json};
use std::fs;
use std::path::Path;
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_sdk::Attestation;

#[test]
fn a_deletion_proof_is_checked_offline_and_any_change_to_it_is_caught() {
    let (mut mesh, mut stranger) = (Dev::start(&["--nodes", "3"]), Dev::start(&["--nodes", "3"]));
    stranger.stop();
    let mut vault = Program::start(&mut mesh.run_command("vault", "keys", &mesh.scratch("disk")));
    let public_key = vault.call(json!({"op": "create", "key": "k"}))["public_key"].clone();
    vault.call(json!({"op": "delete", "key": "k"}));
    let proof = vault.call(json!({"op": "prove_deleted", "key": "k", "nonce": "n"}));
    vault.call(json!({"op": "create", "key": "other"}));
    let later = vault.call(json!({"op": "prove_deleted", "key": "k", "nonce": "m"}));
    let counter = vault.boot["counter"].as_u64().unwrap() + 2;
    let boot = vault.boot.clone();
    drop(vault);
    let machine = mesh.dir.join("machines/host.pub");
    let auditor = mesh.copy_for_a_client("auditor");
    run(&mut mesh.command(&["order", "revoke-machine", "host", "--yes"])).ok();
    mesh.stop();

    let check_with = |dir: &Path, text: String, flags: &str| -> Outcome {
        fs::write(mesh.scratch("proof.json"), text).unwrap();
        let mut command = tallyguard();
        command.args(["proof", "check", "--json"]).arg(mesh.scratch("proof.json"));
        command.arg("--authority").arg(dir.join("authority.json"));
        run(command.args(flags.split_whitespace()))
    };
    let check = |saved: &Value, flags: &str| {
        let names = [("--program", "vault"), ("--volume", "keys")];
        let names = names.iter().filter(|it| !flags.contains(it.0));
        let flags =
            names.fold(flags.to_owned(), |all, (flag, name)| format!("{all} {flag} {name}"));
        check_with(&auditor, saved.to_string(), &flags)
    };

    let all =
        format!("--program vault --volume keys --deleted-key k --nonce n --min-counter {counter}");
    let found = check(&proof, &all).ok().json();
    assert_eq!([&found["counter"], &proof["counter"]], [counter; 2]);
    assert_eq!(found["deleted"], json!({"key": "k", "public_key": public_key, "nonce": "n"}));
    let as_an_editor_saves_it = format!("\u{feff}{boot}\r\n{proof:#}\r\n");
    assert_eq!(check_with(&auditor, as_an_editor_saves_it, &all).ok().json(), found);

    let in_dir = |dir: &Path, flags: &str| check_with(dir, proof.to_string(), flags);
    for unnamed in ["", "--program vault", "--volume keys", "--any-volume"] {
        in_dir(&auditor, unnamed).fails(2, "a decoy would pass");
    }
    in_dir(&auditor, "--any-program --any-volume").ok();
    let current = mesh.copy_for_a_client("current");
    for dir in [&mesh.dir, &current] {
        in_dir(dir, &all).fails(1, "has been revoked");
        in_dir(dir, &format!("{all} --no-floors")).fails(1, "has been revoked");
    }
    fs::remove_dir_all(current.join("floors")).unwrap();
    in_dir(&current, &all).fails(2, "a revoked machine would be believed");
    in_dir(&current, &format!("{all} --mesh {}", stranger.dir.display()))
        .fails(2, "another mesh's");
    in_dir(&current, &format!("{all} --no-floors")).ok();

    // Release 0.1's vault gave the quote and the record alone.
    for old in [json!({"quote": proof["quote"], "record": proof["record"]}), proof["quote"].clone()]
    {
        assert_eq!(check(&old, "--deleted-key k").ok().json()["counter"], Value::Null);
        check(&old, "--min-counter 0").fails(1, "no counter");
    }

    for (flags, complaint) in [
        ("--program kv", "its program"),
        ("--volume other", "its volume"),
        (&format!("--lineage {}", "00".repeat(32)), "its cell"),
        ("--challenge other", "its challenge"),
        ("--deleted-key other", "no deletion of that key"),
        ("--nonce m", "for that nonce"),
        (&format!("--min-counter {}", counter + 1), "no counter"),
        ("--min-security-version 2", "its security version"),
        ("--min-signer-serial 2", "its signing key"),
        (&format!("--revoked-machine {}", machine.display()), "has been revoked"),
        (&format!("--mesh {}", mesh.dir.display()), "has been revoked"),
    ] {
        check(&proof, flags).fails(1, complaint);
    }
    let program = FloorLevels { programs: [("vault".into(), 2)].into(), ..<_>::default() };
    let signer = FloorLevels { signer: 2, ..<_>::default() };
    for (floors, complaint) in [(program, "below the program's floor"), (signer, "is retired")] {
        let dir = mesh.scratch("shut-out/cells/any/floors");
        fs::create_dir_all(&dir).unwrap();
        floors.replace(&dir.join("floor.json")).unwrap();
        check(&proof, &format!("--mesh {}", mesh.scratch("shut-out").display()))
            .fails(1, complaint);
    }
    // Floors that are out of reach, as on a share that is not mounted, are not taken for none.
    for dir in ["mount-point", "linked/cells", "unmounted/cells/main", "inner/cells/main"] {
        fs::create_dir_all(mesh.scratch(dir)).unwrap();
    }
    for link in ["linked/cells/main", "inner/cells/main/floors"] {
        std::os::unix::fs::symlink("/nowhere", mesh.scratch(link)).unwrap();
    }
    for dir in ["absent", "mount-point", "linked", "unmounted", "inner"] {
        check(&proof, &format!("--mesh {}", mesh.scratch(dir).display())).fails(2, dir);
    }
    for file in fs::read_dir(mesh.dir.join("cells/main/floors")).unwrap() {
        FloorLevels::default().replace(&file.unwrap().path()).unwrap();
    }
    check(&proof, &format!("--mesh {}", mesh.dir.display())).fails(2, "has been altered");
    for (place, forged, complaint) in [
        ("/counter", json!(counter + 1), "not the signed one"),
        ("/record", later["record"].clone(), "not the signed one"),
        ("/position/body/counter", json!(counter + 1), "position is not signed"),
        ("/position", later["position"].clone(), "its position"),
        ("/quote/statement/body/challenge/2", json!(b'x'), "attestation is not signed"),
    ] {
        let mut altered = proof.clone();
        *altered.pointer_mut(place).unwrap() = forged;
        check(&altered, "").fails(1, complaint);
    }
    check_with(&stranger.dir, proof.to_string(), "").fails(1, "other root keys");
    check(&boot, "").fails(2, "holds 0 quotes");
    check_with(&auditor, format!("{proof}\n{later}"), "").fails(2, "holds 2 quotes");
    check_with(&auditor, "{\"quote\": ".into(), "").fails(2, "is not JSON");
}

/// The manifests differ only in a further file or an argument, as two scripts of one interpreter do.
#[test]
fn a_proof_shows_and_pins_all_that_its_program_ran() {
    let (mesh, keys) = (Dev::start(&["--nodes", "3"]), Testbed::new(1));
    keys.authority.create(&mesh.scratch("authority.json")).unwrap();
    let command = |words: &str| {
        let mut command = tallyguard();
        command.args(words.split_whitespace()).current_dir(mesh.scratch(""));
        command.env("TALLYGUARD_MESH", &mesh.dir);
        command
    };
    let code = |last| format!("--image {BINARY} --file script -- enclave vault script {last}");
    let prove = |script: &str, code: &str| {
        fs::write(mesh.scratch("script"), script).unwrap();
        let sign =
            "manifest program --json --name vault --security-version 1 --volume keys --out .";
        let signed = run(&mut command(&format!("{sign} {code}"))).ok().json();
        let mut manifest =
            SignedManifest::load(&mesh.scratch("keys.manifest")).unwrap().unverified().clone();
        manifest.origin = keys.rules(3, 0).origin();
        let quote = keys.launch(0, manifest).sign(Attestation { challenge: b"deleted".into() });
        (json!(quote), signed["release"].as_str().unwrap().to_owned())
    };
    let others = [prove("keeps the key", &code("a")), prove("deletes the key", &code("b"))];
    let (honest, release) = prove("deletes the key", &code("a"));
    let check = |proof: &Value, flags: &str| {
        fs::write(mesh.scratch("proof.json"), proof.to_string()).unwrap();
        let trust = "--authority authority.json --no-floors --program vault --volume keys";
        run(command(&format!("proof check proof.json {trust} {flags}"))
            .env_remove("TALLYGUARD_MESH"))
    };

    let (found, text) = (check(&honest, "--json").ok().json(), check(&honest, "").ok().stdout);
    let script = tallyguard_platform::measure(&mesh.scratch("script")).unwrap();
    assert_eq!(found["files"], json!([{"name": "script", "hash": script}]));
    assert_eq!(found["args"], json!(["enclave", "vault", "script", "a"]));
    assert!(text.contains(&script.to_string()) && text.contains(&release), "{text}");
    for pin in [format!("--release {release}"), code("a")] {
        check(&honest, &pin).ok();
        for (other, _) in &others {
            check(other, &pin).fails(1, "another image, file or argument");
        }
    }
    // An interpreter alone pins no script.
    check(&honest, &format!("--image {BINARY}")).fails(1, "another image, file or argument");

    let pack = "--image script -- a";
    let header = format!("#!{BINARY} -IS\n# A Tallyguard pack\n");
    let [other, packed] = ["keeps", "deletes"].map(|it| prove(&format!("{header}{it}"), pack).0);
    check(&packed, pack).ok();
    check(&other, pack).fails(1, "another image, file or argument");
}
