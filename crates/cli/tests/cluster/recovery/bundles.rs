//! One ceremony for the recoveries of several cells.

use crate::support::{BINARY, Load, Local, Outcome, Signal, copy_files, run, signal, tallyguard};
use ed25519_dalek::{Signer, SigningKey};
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};
use tallyguard_dev::{CellPlan, LocalNode};
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::order::{Action, OTHER_CELL, Order};
use tallyguard_supervisor::supervisor::FirstLaunch;

fn cells(count: usize) -> Local {
    Local::start(|options| options.cells = vec![CellPlan::new(3, 0); count])
}

fn nodes_of(mesh: &Local, cell: usize) -> impl Iterator<Item = &LocalNode> {
    mesh.local.nodes().iter().filter(move |node| node.cell == cell)
}

fn cut_power(mesh: &Local, cell: usize) {
    nodes_of(mesh, cell).filter_map(|node| node.pid()).for_each(|pid| signal(pid, Signal::STOP));
    nodes_of(mesh, cell).for_each(|node| node.kill());
}

fn read_logs(mesh: &Local, cell: usize, seats: usize) {
    let charter = Box::new(mesh.local.dir().cells()[cell].charter().unwrap());
    for node in nodes_of(mesh, cell).take(seats) {
        node.start_to(FirstLaunch::Recover(charter.clone())).unwrap();
    }
}

fn closed_cells(count: usize) -> Local {
    let mesh = cells(count);
    for cell in 0..count {
        cut_power(&mesh, cell);
        read_logs(&mesh, cell, 3);
    }
    mesh
}

fn volume_in(mesh: &Local, cell: &str) -> String {
    let name = format!("in-{cell}");
    let mut sign =
        mesh.command(&["manifest", "program", "--new", "--cell", cell, "--volume", &name]);
    sign.args(["--name=kv", "--security-version=1", "--out=manifests", "--image", BINARY]);
    run(sign.args(["--", "enclave", "kv"])).ok();
    name
}

fn bundle(mesh: &Local) -> PathBuf {
    mesh.dir.join("bundle")
}

fn column(outcome: &Outcome, field: &str) -> Value {
    outcome.json()["cells"].as_array().unwrap().iter().map(|cell| cell[field].clone()).collect()
}

#[track_caller]
fn recover(mesh: &Local, flags: &str, exit: i32, states: &[&str]) -> Outcome {
    let outcome = mesh.operator(&format!("recover --json {flags}"));
    assert_eq!(
        (outcome.code, column(&outcome, "state")),
        (Some(exit), json!(states)),
        "{outcome:?}"
    );
    outcome
}

#[track_caller]
fn both_sign(mesh: &Local) -> String {
    mesh.sign(1, &bundle(mesh)).ok();
    mesh.sign(3, &bundle(mesh)).ok().stderr
}

fn root(verb: &str, bundle: &Path) -> std::process::Command {
    let mut command = tallyguard();
    command.args(["root", verb]).arg(bundle);
    command
}

#[test]
fn two_rounds_of_one_bundle_recover_three_cells_beside_one_that_serves() {
    let mesh = cells(4);
    let volumes =
        Vec::from_iter(["main", "cell1", "cell2", "cell3"].map(|cell| volume_in(&mesh, cell)));
    let writer = |name: &String| mesh.run_command("kv", name, &mesh.scratch(name));
    let (lost, spared) =
        (Load::start(volumes[..3].iter().map(writer)), Load::start([writer(&volumes[3])]));
    lost.progress(20);
    (0..3).for_each(|cell| cut_power(&mesh, cell));
    let written = lost.kill();
    [3, 3, 2].into_iter().enumerate().for_each(|(cell, seats)| read_logs(&mesh, cell, seats));

    recover(&mesh, "--cells=main,cell1", 6, &["planned", "planned"]);
    let stuck = recover(&mesh, "--all --timeout=5", 3, &["planned", "planned", "stuck", "serving"]);
    assert!(stuck.stderr.contains("cell cell2: the recovery waits for nodes"), "{stuck:?}");
    assert_eq!(mesh.operator("recover --all --without=2").code, Some(2));
    assert_eq!(mesh.operator("recover --cell=cell2 --without=2").code, Some(6));
    recover(&mesh, "--all", 6, &["planned", "planned", "planned", "serving"]);

    mesh.sign(1, &bundle(&mesh)).ok();
    let half = recover(&mesh, "--all", 6, &["planned", "planned", "planned", "serving"]);
    assert_eq!(column(&half, "signatures"), json!([1, 1, 1, null]));
    let shown = mesh.sign(3, &bundle(&mesh)).ok().stderr;
    println!("{shown}");
    assert!(shown.contains("The plan of cell2 is UNUSUAL") && shown.contains("LEFT OUT"));
    assert!(shown.contains("For cell1, main:") && shown.contains("A signer vouches"));
    assert_eq!(shown.matches("The recovery of a cell.").count(), 1);

    recover(&mesh, "--all", 6, &["opened", "opened", "opened", "serving"]);
    assert!(both_sign(&mesh).contains("Seats [2] were left out"));
    recover(&mesh, "--all", 0, &["recovered", "recovered", "recovered", "serving"]);
    assert!(!bundle(&mesh).exists());
    for (name, written) in volumes.iter().zip(&written) {
        written.survives_in(mesh.kv(name, &mesh.scratch(name)));
    }
    spared.stop_unharmed();
}

#[test]
fn a_refusal_holds_up_only_its_cell_and_travels_back_in_the_bundle() {
    let mesh = closed_cells(2);
    // Another workstation has planned for one of the cells, and a holder has signed that.
    assert_eq!(mesh.operator("recover --cell=main --without=2").code, Some(6));
    let rival = mesh.scratch("rival.json");
    fs::rename(mesh.cell().proposal_path(), &rival).unwrap();
    mesh.sign(1, &rival).ok();

    recover(&mesh, "--all", 6, &["planned", "planned"]);
    let refused = mesh.sign(1, &bundle(&mesh));
    assert!(refused.code == Some(2) && refused.stderr.contains("error: cell main"), "{refused:?}");
    mesh.sign(3, &bundle(&mesh)).ok();
    let again = recover(&mesh, "--all", 6, &["planned", "opened"]);
    assert_eq!(column(&again, "signatures"), json!([0, 0]));

    both_sign(&mesh);
    recover(&mesh, "--all", 6, &["opened", "recovered"]);
    both_sign(&mesh);
    mesh.apply().ok();
    recover(&mesh, "--all", 0, &["serving", "serving"]);
}

#[test]
fn an_outside_signer_signs_a_file_for_each_cell() {
    let mesh = closed_cells(2);
    let keys = &mesh.local.keys().dir;
    let file: Value = serde_json::from_slice(&fs::read(keys.join("root-2.key")).unwrap()).unwrap();
    let seed: Secret = serde_json::from_value(file["body"].clone()).unwrap();
    let (signer, public) = (SigningKey::from_bytes(seed.expose()), keys.join("root-2.key.pub"));
    for round in ["planned", "opened"] {
        recover(&mesh, "--all", 6, &[round, round]);
        let (messages, signatures) =
            (mesh.scratch(round), mesh.scratch(&format!("{round}.signed")));
        let request = || {
            let mut request = root("request", &bundle(&mesh));
            request.args(["--yes", "--out"]).arg(&messages);
            request
        };
        assert_eq!(run(&mut request()).code, Some(2), "no record would know of it");
        run(request().arg("--key").arg(&public)).ok();

        fs::create_dir(&signatures).unwrap();
        for (cell, attached) in [("cell1", [true, false]), ("main", [true, true])] {
            let signature = signer.sign(&fs::read(messages.join(cell)).unwrap());
            fs::write(signatures.join(cell), signature.to_bytes()).unwrap();
            let mut attach = root("attach", &bundle(&mesh));
            attach.args(["--json", "--key"]).arg(&public).arg("--signature").arg(&signatures);
            assert_eq!(column(&run(&mut attach), "ok"), json!(attached));
        }
        mesh.sign(1, &bundle(&mesh)).ok();
    }
    recover(&mesh, "--all", 0, &["recovered", "recovered"]);
}

#[test]
fn a_bundle_that_is_damaged_or_mixed_is_not_signed() {
    let (mesh, other) = (closed_cells(2), closed_cells(1));
    recover(&mesh, "--all", 6, &["planned", "planned"]);
    recover(&other, "--all", 6, &["planned"]);
    let records = || fs::read(mesh.local.keys().dir.join("root-1.key.record")).unwrap();
    let (before, extra) = (records(), bundle(&mesh).join("extra"));
    let assert_refused = |path: &Path, why: &str| {
        let refused = mesh.sign(1, path);
        assert!(refused.code == Some(2) && refused.stderr.contains(why), "{refused:?}");
        assert_eq!(records(), before);
    };
    for (source, why) in [(&other, "of different meshes"), (&mesh, "recover the same cell")] {
        fs::create_dir(&extra).unwrap();
        copy_files(&bundle(source).join("main"), &extra);
        assert_refused(&bundle(&mesh), why);
        fs::remove_dir_all(&extra).unwrap();
    }
    assert_refused(&mesh.dir, "is no bundle");

    fs::write(bundle(&mesh).join("cell1/document.json"), "{").unwrap();
    assert_refused(&bundle(&mesh), "in cell cell1");
    recover(&mesh, "--all", 2, &["planned", "stuck"]);
    fs::remove_dir_all(bundle(&mesh).join("cell1")).unwrap();
    recover(&mesh, "--all", 6, &["planned", "planned"]);
}

#[test]
fn the_survivors_of_every_cell_are_halted_on_one_word() {
    let mesh = cells(3);
    (0..2).for_each(|cell| nodes_of(&mesh, cell).skip(1).for_each(|node| node.kill()));
    let running = || mesh.local.nodes().iter().filter(|node| node.pid().is_some()).count();
    crate::support::eventually("both cells ask for a halt", || {
        let asked = mesh.operator("recover --all").stderr;
        (asked.matches("were not halted").count() == 2).then_some(())
    });
    assert_eq!(running(), 5);
    recover(&mesh, "--all --yes", 3, &["stuck", "stuck", "serving"]);
    crate::support::eventually("the survivors have exited", || (running() == 3).then_some(()));
}

#[test]
fn all_cells_are_not_called_recovered_from_a_directory_that_lacks_one() {
    let mesh = super::three_nodes();
    let (cell, program) =
        (mesh.cell().charter().unwrap().id(), OTHER_CELL.to_owned() + &"07".repeat(32));
    let order = Order { cell, sequence: 1, action: Action::ProgramFloor { program, version: 0 } };
    mesh.local.signer().sign(order).create(&mesh.scratch("record")).unwrap();
    mesh.operator("recover --all").ok();
    mesh.operator("order submit record").ok();
    mesh.operator("recover --all").fails(2, "knows of a cell");
    mesh.operator("recover --cells main").ok();
    mesh.operator("rollout next --dry-run").fails(2, "knows of a cell");
    mesh.operator("rollout next --dry-run --among main").ok();
}
