//! What a client believes, through the command and through the library.

use super::{Service, caller_flag, enrol, launch};
use crate::support::{BINARY, Dev, Program, TIMEOUT, freeze, run, tallyguard};
use rustix::net::{
    AddressFamily, SocketFlags, SocketType, bind, getsockname, socket_with, sockopt,
};
use serde_json::json;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use tallyguard_channel::{ChannelError, Trust, attest};
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::MachineTag;
use tallyguard_protocol::order::Action;

const NAMES: [&str; 2] = ["--program=limiter", "--volume=pins"];

#[test]
fn attest_gives_a_pin_only_for_the_expected_program() {
    let mesh = Dev::start(&["--nodes=3"]);
    let limiter = Service::start(&mesh, "limiter", "pins", &[]);
    let unnamed =
        |flags: &[&str]| run(mesh.command(&["attest", &limiter.url, "--pin=pin"]).args(flags));
    let check = |flags: &[&str]| unnamed(&[&NAMES, flags].concat());
    unnamed(&["--program=vault", "--any-volume"]).fails(1, "its program");
    unnamed(&["--any-program", "--volume=other"]).fails(1, "its volume");
    for flags in [&[], &NAMES[..1], &NAMES[1..]] {
        unnamed(flags).fails(2, "a decoy would pass");
    }
    let zeros = "0".repeat(64);
    for (flags, words) in [
        (["--lineage", &zeros], "its cell"),
        (["--release", &zeros], "another image"),
        (["--min-security-version", "2"], "its security version"),
        (["--min-signer-serial", "9"], "its signing key"),
    ] {
        check(&flags).fails(1, words);
    }
    assert!(!mesh.scratch("pin").exists());
    let found = check(&["--json"]).ok().json();
    assert_eq!(found["certificate"], limiter.server.certificate_pem());
    assert_eq!(found["pin"], fs::read_to_string(mesh.scratch("pin")).unwrap().trim());

    // A client has only these files of the mesh directory.
    let (authority, floors) =
        (mesh.scratch("client/authority.json"), mesh.scratch("client/floors"));
    fs::create_dir_all(&floors).unwrap();
    fs::copy(mesh.dir.join("authority.json"), &authority).unwrap();
    let mut foreign = Trust::load(&authority, "limiter", "pins").unwrap();
    foreign.authority.nonce = zeros.parse().ok();
    assert!(matches!(attest(&limiter.url, &foreign, TIMEOUT), Err(ChannelError::Untrusted(_))));
    let machine = MachineTag::new(limiter.server.quote.token.unverified().machine);
    for (order, words) in [
        (Action::ProgramFloor { program: "limiter".into(), version: 2 }, "program's floor"),
        (Action::SignerFloor(9), "retired"),
        (Action::RevokeMachine(machine), "revoked"),
    ] {
        FloorLevels::of(&order).unwrap().replace(&floors.join("floor.json")).unwrap();
        let trust = Trust::load(&authority, "limiter", "pins").unwrap();
        assert!(attest(&limiter.url, &trust, TIMEOUT).unwrap_err().to_string().contains(words));
        check(&["--authority=client/authority.json"]).fails(1, words);
    }

    for url in [limiter.url.replace("https", "http"), format!("{}000", limiter.url)] {
        run(mesh.command(&["attest", &url]).args(NAMES)).fails(2, "https://HOST:PORT");
    }
    (0..3).map(|node| mesh.node_pid(node)).collect::<Vec<_>>().into_iter().for_each(freeze);
    check(&["--timeout=1"]).fails(3, "gave no quote");
}

#[test]
fn a_client_takes_no_mesh_directory_for_one_without_floors() {
    let mesh = Dev::start(&["--nodes=3"]);
    let limiter = Service::start(&mesh, "limiter", "pins", &[]);
    let check = |dir: &Path| {
        run(tallyguard()
            .args(["attest", &limiter.url, "--authority"])
            .arg(dir.join("authority.json"))
            .args(NAMES)
            .current_dir(&mesh.dir))
    };
    run(&mut mesh.command(&["config", "export", "host"])).ok();
    check(&mesh.scratch("host")).fails(2, "a machine's copy");
    fs::create_dir(mesh.scratch("host/floors")).unwrap();
    check(&mesh.scratch("host")).ok();

    let client = mesh.copy_for_a_client("client");
    let floor = FloorLevels::of(&Action::SignerFloor(9)).unwrap();
    fs::create_dir_all(mesh.dir.join("cells/main/floors")).unwrap();
    for file in ["cells/main/floors/pending.json", "cells/main/floors.json"] {
        floor.create(&mesh.dir.join(file)).unwrap();
        check(&mesh.dir).fails(1, "retired");
        fs::remove_file(mesh.dir.join(file)).unwrap();
    }

    check(&client).ok();
    fs::remove_dir_all(client.join("floors")).unwrap();
    check(&client).fails(2, "a revoked machine would be believed");
    assert!(matches!(Trust::load(&client, "limiter", "pins"), Err(ChannelError::NoFloors(_))));
}

#[test]
fn the_folder_that_clients_get_has_a_revocation_that_is_only_pending() {
    let mut mesh = Dev::start(&["--nodes=3"]);
    let floors = |mesh: &Dev, client| {
        Trust::load(&mesh.copy_for_a_client(client), "limiter", "pins").unwrap().floors
    };
    run(&mut mesh.command(&["order", "node-floor", "9", "--yes"])).fails(2, "was not sent");
    assert_eq!(floors(&mesh, "after-a-refusal").node, 0);
    mesh.stop();
    run(&mut mesh.command(&["order", "revoke-machine", "host", "--yes", "--timeout=0.2"]))
        .fails(3, "pending");
    assert_eq!(floors(&mesh, "after-a-timeout").revoked.len(), 1);

    // Release 0.5 made no copies.
    fs::remove_dir_all(mesh.dir.join("floors/cells")).unwrap();
    run(&mut mesh.command(&["status", "--timeout=0.2"]));
    // As in an older copy of the mesh directory that has been given the new `floors`.
    let own = mesh.dir.join("cells/main/floors");
    fs::remove_dir_all(&own).and_then(|()| fs::create_dir(&own)).unwrap();
    fs::remove_file(own.with_file_name("copied-floors.json")).unwrap();
    run(&mut mesh.command(&["status", "--timeout=0.2"]));
    let client = mesh.copy_for_a_client("once-given-everything");
    fs::create_dir_all(client.join("cells/main/floors")).unwrap();
    assert_eq!(Trust::load(&client, "limiter", "pins").unwrap().floors.revoked.len(), 1);
}

#[test]
fn a_manifest_pins_the_channel_and_a_proof() {
    let mesh = Dev::start(&["--nodes=3"]);
    let vault = Service::start(&mesh, "vault", "keys", &[]);
    vault.demand(json!({"op": "create", "key": "k"}));
    vault.demand(json!({"op": "delete", "key": "k"}));
    let proof = vault.demand(json!({"op": "prove_deleted", "key": "k", "nonce": "n"}));
    fs::write(mesh.scratch("proof"), proof.to_string()).unwrap();

    let sign = [
        "manifest",
        "program",
        "--name=vault",
        "--security-version=1",
        "--volume=keys",
        "--image",
        BINARY,
    ];
    for (out, args) in [("same", vec![caller_flag()]), ("open", vec![])] {
        run(mesh.command(&sign).args(["--out", out, "--", "enclave", "vault"]).args(args)).ok();
    }
    for command in [&["attest", &vault.url][..], &["proof", "check", "proof"]] {
        run(mesh.command(command).arg("--manifest=same/keys.manifest")).ok();
        run(mesh.command(command).arg("--manifest=open/keys.manifest"))
            .fails(1, "another image, file or argument");
    }
    let mut again = launch(
        &mesh,
        "vault",
        "keys",
        &["--manifest=same/keys.manifest", "--set=listen=127.0.0.1:0"],
        &[],
    );
    let again = Service::attested(&mesh, &mut again, "vault", "keys");
    assert_eq!(again.demand(json!({"op": "list"}))["keys"], json!(["k"]));
}

#[test]
fn a_successor_takes_over_the_port_under_a_new_pin() {
    let mesh = Dev::start(&["--nodes=3"]);
    // Bound and not listening, as a standby would be. It keeps the port from other tests.
    let reserved =
        socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None).unwrap();
    bind(&reserved, &SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
    sockopt::set_socket_reuseaddr(&reserved, true).unwrap();
    let listen =
        format!("--set=listen={}", SocketAddr::try_from(getsockname(&reserved).unwrap()).unwrap());
    let mut command = launch(&mesh, "limiter", "pins", &[&listen], &[&caller_flag()]);
    let mut old = Service::attested(&mesh, &mut command, "limiter", "pins");
    old.demand(enrol("a", 3));

    let program = Program::start(&mut command).booted();
    assert_eq!(old.program.receive().unwrap()["error"], "fenced");
    assert_eq!(old.program.finish(), Some(4));
    let mismatch = old.connect().post("{}").unwrap_err();
    assert!(mismatch.to_string().contains("attest again"), "{mismatch}");
    let server =
        attest(&old.url, &Trust::load(&mesh.dir, "limiter", "pins").unwrap(), TIMEOUT).unwrap();
    assert_eq!(Service { program, url: old.url, server }.remaining("a"), 3);
}
