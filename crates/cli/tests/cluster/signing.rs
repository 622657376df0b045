//! What the signing tools refuse, and what a cell refuses when they could not know.

use crate::support::rehearsal::{Rehearsal, blocks};
use crate::support::{BINARY, Local, Mesh, Program, run};
use serde_json::json;
use std::fs;
use std::process::Command;
use tallyguard_dev::CellPlan;
use tallyguard_protocol::order::ENTERED_ONLY;

fn one_cell() -> Local {
    Local::start(|options| options.cells = vec![CellPlan::new(3, 0)])
}

fn operator(mesh: &Mesh, words: &str) -> Command {
    mesh.command(&words.split(' ').collect::<Vec<_>>())
}

/// Signs a sample program into a directory of its name.
fn sign(mesh: &Mesh, program: &str, flags: &str) -> Command {
    let mut sign = operator(mesh, &format!("manifest program --name {program} {flags}"));
    sign.args(["--out", program, "--image", BINARY, "--", "enclave", program]);
    sign
}

fn launch(mesh: &Mesh, program: &str, volume: &str) -> Program {
    let words = format!("run {program} --manifest {program}/{volume}.manifest --disk {volume}");
    Program::start(operator(mesh, &words).args(["--timeout", "60"]))
}

/// Leaves the register as release 0.1 would have: these names, and no programs.
fn register_of_release_0_1(mesh: &Local, names: &[&str]) {
    let lineage = mesh.local.charters()[0].body.rules.lineage();
    let groups = json!([{"home": {"born_in": lineage, "kept_by": lineage}, "volumes": names}]);
    let document = json!({"format": "volume register", "version": 1, "body": groups});
    fs::remove_dir_all(mesh.dir.join("volumes")).ok();
    fs::write(mesh.dir.join("volumes.json"), document.to_string()).unwrap();
}

#[test]
fn a_volume_stays_its_programs_if_the_order_that_gives_it_away_is_withdrawn() {
    let (mesh, pins) = (one_cell(), "--volume pins --security-version 1");
    run(&mut sign(&mesh, "kv", pins)).ok();
    launch(&mesh, "kv", "pins").booted();
    let give = "order set-program vault --volume pins --yes --sequence 1 --out order";
    run(&mut operator(&mesh, give)).ok();
    run(&mut sign(&mesh, "vault", pins)).ok();
    run(&mut operator(&mesh, "order withdraw")).ok();
    run(&mut sign(&mesh, "limiter", pins)).fails(5, "belongs to the program");
    run(&mut sign(&mesh, "kv", pins)).ok();
    run(&mut sign(&mesh, "vault", pins)).fails(5, "belongs to the program \"kv\"");
}

#[test]
fn a_verifier_that_is_signed_for_another_binary_condemns_no_disk() {
    let mesh = one_cell();
    mesh.kv("pins", &mesh.scratch("pins")).booted();
    let sign = "manifest program --name verify --volume pins --security-version 1 --out verify";
    let verify_as = |image| {
        run(operator(&mesh, sign).args(["--image", image, "--", "enclave", "verify"])).ok();
        run(&mut operator(&mesh, "volume verify pins --disk pins --manifest verify/pins.manifest"))
    };
    verify_as("/bin/true").fails(2, "sign it again");
    verify_as(BINARY).ok();
}

#[test]
fn a_volume_is_refused_to_another_program_until_an_order_gives_it_away() {
    let (mesh, pins) = (one_cell(), "--volume pins --security-version 1");
    run(&mut sign(&mesh, "limiter", pins)).ok();
    let mut limiter = launch(&mesh, "limiter", "pins").booted();
    let enrol = json!({"op": "enrol", "account": "a", "pin": "1", "secret": "s", "attempts": 9});
    assert_eq!(limiter.call(enrol)["ok"], true);
    run(&mut sign(&mesh, "kv", pins)).fails(5, "belongs to the program \"limiter\"");
    mesh.kv("pins", &mesh.scratch("pins")).refused("wrong_program", 5);

    // With no program in the register, the cell still knows.
    register_of_release_0_1(&mesh, &["pins"]);
    run(&mut sign(&mesh, "kv", pins)).fails(5, "belongs to the program");
    register_of_release_0_1(&mesh, &[]);
    run(&mut sign(&mesh, "kv", pins)).ok();
    launch(&mesh, "kv", "pins").refused("wrong_program", 5);
    run(&mut operator(&mesh, "volume verify pins --disk pins")).ok();
    let guess = json!({"op": "guess", "account": "a", "pin": "0"});
    assert_eq!(limiter.call(guess.clone())["ok"], true);

    run(&mut operator(&mesh, "order set-program kv --volume pins")).fails(2, "add --yes");
    run(&mut operator(&mesh, "order set-program kv --volume pins --yes")).ok();
    assert_eq!(limiter.call(guess)["error"], "fenced");
    launch(&mesh, "limiter", "pins").refused("wrong_program", 5);
    assert!(launch(&mesh, "kv", "pins").booted().get("absent").is_none());
    let seen = run(&mut operator(&mesh, "volume inspect pins --json")).ok().json();
    assert_eq!(seen["program"], "kv");
}

#[test]
fn a_volume_of_release_0_1_keeps_the_program_of_the_manifest_that_it_replaces() {
    let (mesh, flags) = (one_cell(), "--volume a.b --security-version 1");
    run(&mut sign(&mesh, "kv", flags)).ok();
    launch(&mesh, "kv", "a.b").booted().put("key", "value");
    register_of_release_0_1(&mesh, &["a.b"]);
    fs::rename(mesh.scratch("kv/a.b.manifest"), mesh.scratch("kv/a%2Eb.manifest")).unwrap();

    let mut misnamed = operator(&mesh, &format!("manifest program --name vk {flags} --out kv"));
    run(misnamed.args(["--image", BINARY])).fails(5, "belongs to the program \"kv\"");
    let said = run(&mut sign(&mesh, "kv", flags)).ok().stderr;
    assert!(said.contains("1 of these volumes had no program on record"), "{said}");
    assert!(!mesh.scratch("kv/a%2Eb.manifest").exists(), "it would pin an old identity");
    assert_eq!(launch(&mesh, "kv", "a.b").booted().get("key").as_deref(), Some("value"));
}

#[test]
fn a_volume_of_release_0_1_goes_to_the_first_program_signed_and_not_the_first_launched() {
    let (mesh, pins) = (one_cell(), "--volume pins --security-version 1");
    run(&mut sign(&mesh, "kv", pins)).ok();
    register_of_release_0_1(&mesh, &["pins"]);
    let said = run(&mut sign(&mesh, "limiter", pins)).ok().stderr;
    assert!(said.contains("now belong to \"limiter\""), "{said}");
    launch(&mesh, "kv", "pins").refused("wrong_program", 5);
    launch(&mesh, "limiter", "pins").booted();
}

#[test]
fn only_clear_names_and_whole_executables_are_signed() {
    let mesh = one_cell();
    let from_list = |text: &str| {
        fs::write(mesh.scratch("list"), text).unwrap();
        run(&mut sign(&mesh, "kv", "--volumes list --security-version 1"))
    };
    from_list("a\r\nb,c\r\n").fails(2, "line 2");
    from_list("\u{feff}# east\r\n\"db.eu:1\"\r\nb@c,\r\n").ok();
    let files = fs::read_dir(mesh.scratch("kv")).unwrap().map(|file| file.unwrap().file_name());
    let mut files: Vec<_> = files.collect();
    files.sort();
    assert_eq!(files, ["b@c.manifest", "db.eu:1.manifest"], "the unit reads %i.manifest");

    let binary = fs::read(BINARY).unwrap();
    for content in [&b""[..], b"#!/bin/sh\n", &binary[..binary.len() / 2]] {
        fs::write(mesh.scratch("image"), content).unwrap();
        for verb in ["node", "program --name kv --volume a"] {
            let words = format!("manifest {verb} --image image --security-version 1 --out out");
            run(&mut operator(&mesh, &words)).fails(2, "cannot be an image");
        }
    }
}

#[test]
fn a_program_floor_is_checked_against_what_was_signed_and_asks_first() {
    let mesh = one_cell();
    run(&mut sign(&mesh, "kv", "--volume a --volume b --security-version 1")).ok();
    let floor = |words: &str| run(&mut operator(&mesh, &format!("order program-floor {words}")));
    floor("vk 1 --yes").fails(2, "it has signed [\"kv\"]");
    floor("kv 2 --yes").fails(2, "would stop every release");
    floor("kv 2 --yes --sequence 1 --out order").fails(2, "would stop every release");
    run(&mut sign(&mesh, "kv", "--volume a --security-version 2")).ok();
    floor("kv 2").fails(2, "1 of the cell's volumes have no manifest").fails(2, "add --yes");
    launch(&mesh, "kv", "b").booted();

    floor("kv 2 --yes").ok();
    launch(&mesh, "kv", "b").refused("version_too_low", 5);
    launch(&mesh, "kv", "a").booted();
}

#[test]
fn a_floors_question_counts_the_volumes_that_only_the_cell_knows() {
    let mesh = one_cell();
    mesh.copy_to("before");
    run(&mut sign(&mesh, "kv", "--volume theirs --volume retired --security-version 1")).ok();
    run(&mut sign(&mesh, "vault", "--volume keys --security-version 1")).ok();
    for (program, volume) in [("kv", "theirs"), ("kv", "retired"), ("vault", "keys")] {
        launch(&mesh, program, volume).booted();
    }
    run(&mut operator(&mesh, "order retire --volume retired --yes")).ok();
    // The register is now that of a directory which signed none of those.
    let forget = "rm -r mesh/volumes*; cp -r before/volumes* mesh";
    run(Command::new("sh").args(["-c", forget]).current_dir(mesh.scratch(""))).ok();
    run(&mut sign(&mesh, "kv", "--volume ours --security-version 1")).ok();
    launch(&mesh, "kv", "ours").booted();
    run(&mut sign(&mesh, "kv", "--volume ours --security-version 2")).ok();

    let asked = |words: &str| run(&mut operator(&mesh, &format!("order {words}")));
    asked("program-floor kv 2")
        .fails(2, " 1 of the cell's volumes have no manifest")
        .fails(2, " 2 last booted below it");
    asked("signer-floor 1").fails(2, " 2 of the cell's volumes have no manifest");
    asked("program-floor kv 2 --sequence 2 --out order").fails(2, "has NOT listed its volumes");
}

#[test]
fn nothing_below_a_floor_is_signed_for_a_node_or_replaces_a_manifest_that_boots() {
    let mesh = one_cell();
    run(&mut sign(&mesh, "kv", "--volume a --security-version 2")).ok();
    for floor in ["program-floor kv 2", "node-floor 1"] {
        run(&mut operator(&mesh, &format!("order {floor} --yes"))).ok();
    }
    run(&mut sign(&mesh, "kv", "--volume a --security-version 1")).fails(2, "below the floors");
    launch(&mesh, "kv", "a").booted();
    let said = run(&mut sign(&mesh, "kv", "--volume b --security-version 1")).ok().stderr;
    assert!(said.contains("will not boot"), "{said}");
    let node = "manifest node --security-version 0 --out low.manifest";
    run(operator(&mesh, node).args(["--image", BINARY])).fails(2, "could not start");
}

#[test]
fn a_signing_key_is_not_retired_while_nodes_run_on_its_manifests() {
    let (mut operator, _) = Rehearsal::set_up();
    let printed = operator.shell(
        "tallyguard signer new signing-2.key --serial 2; roots_sign signing-2.key.delegation
        export TALLYGUARD_SIGNING_KEY=signing-2.key
        tallyguard order signer-floor 2 --yes 2>&1 || true
        tallyguard order signer-floor 2 --yes --sequence $(tallyguard order next) --out floor.order
        tallyguard order submit floor.order 2>&1 || true",
    );
    assert_eq!(
        printed.matches("seats [1, 2, 3] run a manifest from a key").count(),
        2,
        "{printed}"
    );
    assert_eq!(operator.status()["cells"][0]["view"]["signer_floor"], 0);
}

#[test]
fn a_new_cell_starts_with_the_floors_of_the_others_even_of_one_that_is_down() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell(
        "for floor in 'node-floor 1' 'signer-floor 1' 'program-floor kv 1'; do
          tallyguard order $floor --yes
        done
        for number in 1 2 3; do stop node-$number node; done",
    );
    operator.list_second_cell().turn_to("cells.md", "Add a cell").rest();
    let status = operator.shell("tallyguard status --json || true");
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    let floors = ["node_floor", "signer_floor", "program_floors"];
    let mut floors = floors.map(|floor| status["cells"][1]["view"][floor].clone());
    let main = tallyguard_ops::MeshDir::open(&operator.path("mesh")).unwrap().cell(Some("main"));
    let record = format!("tallyguard cell {}", main.unwrap().rules().unwrap().lineage());
    floors[2].as_array_mut().unwrap().sort_by_key(|floor| floor.to_string());
    assert_eq!(floors, [json!(1), json!(1), json!([["kv", 1], [record, 0], [ENTERED_ONLY, 0]])]);
}

#[test]
fn nodes_below_the_other_cells_floor_cannot_found_a_cell() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.fetch_new_release().turn_to("runbooks.md", "Upgrade the nodes").rest();
    operator.list_second_cell();
    // The page signs the new cell's nodes at version 1.
    let blocks = blocks("cells.md", "Add a cell");
    let (up_to_the_proposal, _) = blocks[0].split_once("tallyguard cell propose").unwrap();
    operator.shell(up_to_the_proposal);
    let printed = operator.shell("tallyguard cell propose --cell second 2>&1 || true");
    assert!(printed.contains("need nodes of security version 2 or later"), "{printed}");
}

#[test]
fn a_machine_that_is_enrolled_after_a_keys_retirement_launches_none_of_its_manifests() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell("cp manifests/account-1.manifest retired.manifest");
    operator.turn_to("runbooks.md", "Replace the signing key").rest();
    operator.enrol("host-2");
    let said = operator.shell(
        "tallyguard run kv --machine host-2 --manifest retired.manifest --disk host-1/account-1 \
          2>&1 || true",
    );
    assert!(said.contains("this platform's floor is 2"), "{said}");
}

#[test]
fn under_json_the_questions_and_errors_on_standard_error_are_json_too() {
    let mesh = one_cell();
    run(&mut sign(&mesh, "kv", "--volume pins --security-version 1")).ok();
    let refused = run(&mut operator(&mesh, "order retire --volume pins --json")).fails(2, "--yes");
    let lines = refused.stderr.lines().map(|line| serde_json::from_str(line).expect(line));
    let [question, error]: [serde_json::Value; 2] = Vec::from_iter(lines).try_into().unwrap();
    assert!(question["message"].is_string());
    assert!(error["message"].as_str().unwrap().starts_with("error: nothing was done"));
}

#[test]
fn under_json_bad_arguments_are_logged_as_json() {
    let mut command = crate::support::tallyguard();
    let refused = run(command.args(["--json", "status", "--timeout", "soon"])).fails(2, "soon");
    let logged: serde_json::Value = serde_json::from_str(&refused.stderr).expect(&refused.stderr);
    assert!(logged["message"].as_str().unwrap().starts_with("error: invalid value"));
    assert_eq!(refused.json()["ok"], false);
    let mut platform = std::process::Command::new(env!("CARGO_BIN_EXE_tallyguard-platform"));
    let logged = run(platform.args(["--json", "--soon"])).fails(2, "soon").stderr;
    serde_json::from_str::<serde_json::Value>(&logged).expect(&logged);
}
