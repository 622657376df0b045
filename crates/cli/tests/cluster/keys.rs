//! The page on protecting keys, run command for command, and what a limited key's thief can do.

use crate::runbooks::{BALANCE, BOOT, assert_says, under_load};
use crate::support::BINARY;
use crate::support::rehearsal::{Rehearsal, assert_rehearsed, blocks, set_up_sections};
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::order::{Action, MovingVolume, Order};

const PAGE: &str = "keys.md";

#[test]
fn every_heading_with_commands_is_rehearsed_here() {
    assert_rehearsed(PAGE, include_str!("keys.rs"));
}

#[test]
fn a_limited_key_provisions_its_own_volumes_and_platforms_and_cells_refuse_it_the_rest() {
    under_load(|operator| {
        let printed = operator.turn_to(PAGE, "Limit a signing key").rest();
        assert_says(&printed, &[r#""counter":16386"#, "exit code 2", "has carried out order 1"]);
        let retired = operator.shell("tallyguard volume inspect trial-1");
        assert_says(&retired, &["is destroyed"]);

        // A thief need not use the tools, so these are signed without their checks.
        let mesh = MeshDir::open(&operator.path("mesh")).unwrap();
        let stolen = mesh.signer(Some(operator.path("provisioning.key"))).unwrap();
        let path = operator.path("manifests/account-1.manifest");
        let manifest = SignedManifest::load(&path).unwrap().unverified().clone();
        stolen.sign(manifest).replace(&path).unwrap();
        let launch = operator.shell("kv host-1 account-1 2>&1 || echo \"exit $?\"");
        assert_says(&launch, &["the platform refused", "outside the limits", "exit 5"]);

        let cell = mesh.cell(None).unwrap();
        let born_in = cell.rules().unwrap().lineage();
        let victim = MovingVolume { born_in, name: "account-2".into() };
        let by_id = Action::Destroy(vec![victim.id()]);
        for action in [by_id, Action::DestroyNamed(vec![victim]), Action::SetVoters(3)] {
            let order =
                stolen.sign(Order { cell: cell.charter().unwrap().id(), sequence: 2, action });
            let request = AdminRequest::Order(Box::new(order));
            let replies = cell
                .client_addresses()
                .into_iter()
                .map(|node| ask(&node, &request, Duration::from_secs(60)).unwrap());
            let refusals = replies.filter(|reply| *reply != AdminReply::NotLeader);
            let why = "the order is outside the limits of the key that signed it";
            let mut refusals = Vec::from_iter(refusals);
            refusals.dedup();
            assert_eq!(refusals, [AdminReply::Refused(why.into())]);
        }
    });
}

#[test]
fn the_tools_say_why_a_limited_key_will_not_do() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell(
        "tallyguard signer new rollout.key --serial 1 --order permit,seats
        roots_sign rollout.key.delegation
        export TALLYGUARD_SIGNING_KEY=rollout.key
        tallyguard order permit 1; tallyguard order cancel-permit",
    );
    let long = format!("signer new long.key --serial 1 --volume-prefix {}", "x".repeat(2000));
    for (command, why) in [
        ("order retire --volume account-1 --yes", "cannot sign this retire order"),
        ("order node-floor 1 --yes --sequence 3 --out order", "cannot sign this node-floor order"),
        (
            "manifest node --image host-1/tallyguard --security-version 1 --out m",
            "a node's manifest",
        ),
        ("recover halt", "cannot sign a halt order"),
        ("cell install", "cannot sign a cell's activation"),
        ("signer new any.key --serial 1 --program kv", "add --volume-prefix"),
        ("signer new any.key --serial 1 --order move", "add --volume-prefix"),
        ("signer new any.key --serial 1 --order everything", "possible values"),
        (&long, "1024 is the most"),
    ] {
        let printed = operator.shell(&format!("tallyguard {command} 2>&1 || echo \"exit $?\""));
        assert_says(&printed, &[why, "exit 2"]);
    }
}

#[test]
fn a_host_is_revoked_under_load_and_stays_so_in_a_new_cell_and_after_a_move() {
    let (mut operator, _) = Rehearsal::set_up();
    let load = operator.load();
    load.progress(50);
    let unasked = "tallyguard order revoke-machine host-1 2>&1 || echo \"exit $?\"
        tallyguard order revoke-machine host-9 --yes 2>&1 || true";
    assert_says(&operator.shell(unasked), &["add --yes", "exit 2", "host-9 is not known here"]);

    // Its one write is surely sent after the receipt, and no earlier refusal has stopped it.
    let mut idle = crate::support::Program::start(&mut operator.kv("account-3")).booted();
    operator.turn_to(PAGE, "If a host's secrets leak").next_block();
    let answer = idle.call(serde_json::json!({"op": "put", "key": "key", "value": "late"}));
    assert_eq!(answer["error"], "revoked", "{answer}");
    // Four acks may be from before the receipt. A fifth write is sent after it, and must fail.
    let acked = load.acked();
    load.progress(5);
    let written = load.stop();
    let is_in_time = written.iter().zip(&acked).all(|(it, before)| it.acked < before + 5);
    assert!(is_in_time, "{acked:?} at the receipt, and then {written:?}");
    let printed = operator.shell(BOOT);
    assert_says(&printed, &[r#""error":"revoked""#, "refused with exit code 5"]);
    let errors: Vec<_> =
        written.iter().map(|it| it.failure.as_ref().unwrap()["error"].clone()).collect();
    assert_eq!(errors, ["revoked"; 3]);
    let printed = operator.next_block();
    assert_eq!(printed.matches("revoked").count(), 5, "{printed}");
    operator.enrol("host-2");
    operator.turn_to("volumes.md", "Move a program to another host").rest();
    assert_says(&operator.shell(&BALANCE.replace("host-1", "host-2")), &[r#""value":"100""#]);

    operator.list_second_cell().turn_to("cells.md", "Add a cell").rest();
    operator.shell("tallyguard order move --to second --volumes volumes.txt; sign_kv 1");
    assert_says(&operator.shell("kv host-1 account-2 || true"), &[r#""error":"revoked""#]);
    operator.shell("cp -r host-1/account-* host-2");
    operator.host = "host-2";
    operator.assert_kept(&written);
}

#[test]
fn a_leaked_signing_key_is_retired_by_a_recovery_that_leaves_the_thiefs_node_out() {
    let (mut operator, _) = Rehearsal::set_up();
    let written = operator.load().stop_unharmed();
    // This spare stands for the thief's. It keeps its manifest of the old key.
    operator.add_spare(4, "east");
    let before = operator.status();
    let mut leak = blocks(PAGE, "If the signing key leaks");
    assert_says(&operator.shell(&leak.pop_front().unwrap()), &["seats", "done"]);
    operator.turn_to("recovery.md", "Halt a cell that still serves").rest();
    operator.shell(&leak.pop_front().unwrap());
    let plan = operator.shell(
        "for n in 1 2 3 4; do stop node-$n node; start node-$n node --start recover; done
        tallyguard recover plan --timeout 1 2>&1 || echo \"exit $?\"
        tallyguard recover plan --without 4",
    );
    assert_says(&plan, &["below the", "exit 1", "LEFT OUT"]);
    operator.sign_and_apply("mesh");
    let old = operator.shell("publish; kv host-1 account-1 < /dev/null || echo \"exit $?\"");
    assert_says(&old, &["not_attested", "exit 5"]);
    operator.shell(&String::from_iter(leak));
    operator.assert_kept(&written);

    let status = operator.status();
    assert_ne!(status["mesh_id"], before["mesh_id"]);
    assert_eq!(status["cells"][0]["view"]["signer_floor"], 2);
}

#[test]
fn a_nodes_machine_is_revoked_with_no_failed_write_and_the_cell_gets_a_new_secret() {
    let (mut operator, _) = Rehearsal::set_up();
    let (load, before) = (operator.load(), operator.status());
    let mut leak = blocks(PAGE, "If a node's secrets leak");
    operator.shell(&leak.pop_front().unwrap());
    operator.add_spare(4, "east");
    operator.turn_to("runbooks.md", "Replace a seat").rest();
    let status = operator.status();
    assert_eq!(status["failures_tolerated"], 1);
    assert_eq!(status["nodes"][0]["state"], "down");
    let written = load.stop_unharmed();

    // Its offer is set aside, so it cannot be the node that makes the new secret.
    operator.turn_to("recovery.md", "Halt a cell that still serves").rest();
    let plan = operator.shell(
        "for n in 1 2 3 4; do stop node-$n node; start node-$n node --start recover; done
        tallyguard recover plan --without 1",
    );
    assert_says(&plan, &["seat 1: its machine is revoked"]);
    operator.sign_and_apply("mesh");
    operator.shell(&format!("publish\n{}", String::from_iter(leak)));
    assert_says(&operator.shell(BALANCE), &[r#""value":"100""#]);
    assert_ne!(operator.status()["mesh_id"], before["mesh_id"]);
    operator.assert_kept(&written);
}

#[test]
fn a_revocation_that_a_closed_cell_missed_holds_from_its_recovery_on() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.turn_to("recovery.md", "Rehearse the loss").rest();
    let printed = operator.shell(
        "for machine in host-1 node-3; do
          tallyguard order revoke-machine $machine --yes --timeout 0.5 2>&1 || echo \"exit $?\"
        done
        for machine in node-1 node-2 node-3; do stop $machine node; start $machine node --start recover; done
        tallyguard recover plan 2>&1 || true",
    );
    assert_says(&printed, &["cell main MAY STILL SERVE", "exit 3", "its machine is revoked"]);
    assert_says(&printed, &["only pending in this directory"]);
    let plan = operator.shell("tallyguard recover plan --without 3");
    assert_eq!(plan.matches("the revoked machine").count(), 2, "{plan}");
    operator.sign_and_apply("mesh");
    let printed = operator.shell(
        "publish; sign_kv 1
        kv host-1 account-1 || true; tallyguard status",
    );
    assert_says(&printed, &[r#""error":"revoked""#, "revoked machines 2", "on a revoked machine"]);
}

/// Founds a cell, recovers it and serves a program, with no root key in any file of Tallyguard's.
fn rehearse_with_outside_roots(heading: &str) -> Rehearsal {
    let mut operator = Rehearsal::with_binary(Path::new(BINARY));
    operator.turn_to(PAGE, heading).rest();
    operator.turn_to(PAGE, "Sign with the outside roots").rest();
    for (heading, _) in set_up_sections().iter().skip(1) {
        operator.turn_to("operations.md", heading).rest();
    }
    let written = operator.load().stop_unharmed();
    for heading in ["Halt a cell that still serves", "Read the logs", "Sign and apply the plan"] {
        operator.turn_to("recovery.md", heading).rest();
    }
    assert_eq!(operator.status()["cells"][0]["view"]["generation"], 1);
    operator.assert_kept(&written);
    operator
}

#[test]
fn roots_in_an_hsm_found_halt_and_recover_a_cell() {
    let is_installed = |tool| Command::new(tool).arg("--help").output().is_ok();
    if !["softhsm2-util", "pkcs11-tool"].into_iter().all(is_installed) {
        // The test harness would hide `eprintln!`.
        let why = b"SKIPPED: roots in an HSM. Install the Debian packages softhsm2 and opensc.\n";
        return std::io::stderr().write_all(why).unwrap();
    }
    rehearse_with_outside_roots("An HSM, through PKCS #11");
}

#[test]
fn roots_in_openssl_do_too_and_a_wrong_key_or_signature_changes_nothing() {
    let mut operator = rehearse_with_outside_roots("OpenSSL, with an encrypted key");
    operator.shell(
        "for key in a b; do tallyguard signer new $key.key --serial 2; done; cp a.key.delegation unsigned
        tallyguard root request a.key.delegation --out a.message --yes
        tallyguard root request b.key.delegation --out b.message --yes
        outside_sign 1 b.message for-another
        outside_key 4 stranger.pem; outside_sign 4 a.message by-a-stranger
        outside_sign 1 a.message good; base64 good > encoded
        openssl genpkey -algorithm x25519 | openssl pkey -pubout -out exchange.pem
        { printf '\\xef\\xbb\\xbf'; sed 's/$/\\r/' offline/root-1.pem; echo; } > edited.pem
        tallyguard root import edited.pem --out edited.pub; cmp edited.pub offline/root-1.key.pub",
    );
    for (command, why) in [
        ("attach a.key.delegation --signature for-another", "no root's signature"),
        ("attach a.key.delegation --signature by-a-stranger", "no root's signature"),
        ("attach a.key.delegation --signature encoded", "64 bytes"),
        ("request a.key.delegation --out unread", "add --yes"),
        ("import exchange.pem --out exchange.pub", "not an Ed25519 public key"),
        ("import root-1.pem --out private.pub", "not an Ed25519 public key"),
    ] {
        let printed =
            operator.shell(&format!("tallyguard root {command} 2>&1 || echo \"exit $?\""));
        assert_says(&printed, &[why, "exit 2"]);
    }
    let twice = "cmp unsigned a.key.delegation; test ! -e unread
        for _ in 1 2; do tallyguard root attach a.key.delegation --signature good --json; done";
    assert_eq!(operator.shell(twice).matches(r#""signatures":1"#).count(), 2);
}

#[test]
fn an_outside_holder_adds_no_signature_that_its_record_refuses_or_lacks() {
    let mut operator = rehearse_with_outside_roots("OpenSSL, with an encrypted key");
    let refused = |operator: &mut Rehearsal, command: &str, why: &str| {
        assert_says(&operator.shell(&format!("{command} 2>&1 || echo exit $?")), &[why, "exit 2"]);
    };
    operator.shell("cp -r mesh laptop; rival=laptop/cells/main/proposal.json");
    operator.turn_to("recovery.md", "Read the logs").rest();
    operator.shell(
        "tallyguard recover plan
        tallyguard root request mesh/cells/main/proposal.json --key offline/root-1.key.pub --out first --yes",
    );
    operator.turn_to("recovery.md", "Read the logs").rest();
    // Holder 2's request leaves its bytes, and all three sign them.
    operator.shell(
        "tallyguard recover plan --mesh laptop
        tallyguard root request $rival --key offline/root-2.key.pub --out message --yes
        for holder in 1 2 3; do outside_sign $holder message by-$holder; done; cp $rival unsigned",
    );
    for (flags, why) in [
        ("by-1", "only with the holder's record"),
        ("by-1 --key offline/root-1.key.pub", "has reached generation"),
        ("by-1 --key offline/root-2.key.pub", "is a signature by"),
        ("by-3 --key offline/root-3.key.pub", "does not show this document"),
    ] {
        refused(&mut operator, &format!("tallyguard root attach $rival --signature {flags}"), why);
    }
    refused(&mut operator, "roots_sign $rival", "has reached generation");
    operator.shell("cmp $rival unsigned");

    // Nor does it found the cell again, from a directory that is older than the cell.
    operator.shell(
        "mkdir kept; mv laptop/cells/main/rules.json kept; rm -r laptop/cells/main/*
        mv kept/rules.json laptop/cells/main
        for n in 1 2 3; do
          stop node-$n node; rm node-$n/mesh/cells/main/charter.json; start node-$n node --start found
        done
        tallyguard cell propose --mesh laptop",
    );
    let request = "tallyguard root request $rival --out second --yes";
    refused(&mut operator, request, "only with the holder's record");
    refused(&mut operator, &format!("{request} --key offline/root-1.key.pub"), "has been founded");
}
