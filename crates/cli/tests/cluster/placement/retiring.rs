use super::ThreeCells;
use crate::middleman::Middleman;
use crate::node::metric;
use crate::support::{Process, Program, TIMEOUT, eventually};
use serde_json::json;
use std::fs;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::LocalNode;
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::order::OrderRefused;

#[test]
fn a_cell_is_given_up_only_once_no_manifest_or_idle_program_needs_it() {
    let cells = ThreeCells::start();
    let volumes = cells.create("v", 4, "main");
    let (busy, mut idle) =
        (cells.load(&volumes[..2]), Program::start(&mut cells.kv("v2")).booted());
    idle.put("key", "value");
    let give_up = "cell give-up --cell main --manifests manifests --yes --json";
    cells.run(give_up).fails(2, "has not been retired");
    cells.run("cell give-up --cell main --lost --yes").fails(2, "serves, so it is not lost");
    cells.run("cell retire --cell main").fails(2, "nothing was done");
    assert_eq!(cells.run("cell retire --cell main --dry-run --json").ok().json()["volumes"], 4);
    assert_eq!(cells.run("cell retire --cell main --yes --json").ok().json()["volumes"], 4);
    cells.run("cell uncordon --cell main").fails(1, "is being retired");
    busy.progress(20);

    let left = cells.run(give_up).fails(3, "4 manifests").json();
    assert_eq!((&left["idle"][0]["volume"], &left["idle"][1]), (&json!("v2"), &json!(null)));
    cells.sign(&volumes, "").ok();
    cells.run(give_up).fails(3, "0 manifests still lead through the cell, and 1 volumes");
    cells.run(&format!("{give_up} --idle-are-stopped --dry-run")).ok();
    idle.finish();
    let mut idle = Program::start(&mut cells.kv("v2")).booted();
    cells.run(give_up).ok();

    cells.nodes(0).for_each(LocalNode::kill);
    assert_eq!(idle.get("key").unwrap(), "value");
    cells.assert_kept(&volumes, &busy.stop_unharmed());
    cells.await_live([2, 2]);
    cells.run("volume list").ok();
    cells.run("cell retire --cell cell1 --yes").ok();
    cells.run("cell retire --cell cell2 --yes").fails(2, "the mesh's last");
}

#[test]
fn a_retirement_ends_an_open_move_to_the_cell_and_voids_one_that_was_held_back() {
    let cells = ThreeCells::start();
    let volumes = cells.create("v", 2, "cell1");
    let written = cells.load(&volumes).stop_unharmed();
    let middleman = Middleman::intercepting(&cells.0, |_, node, request| match request {
        AdminRequest::Import(_) => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    let stuck = Process::spawn(&mut cells.command("order move --volume v0 --to main"));
    cells.await_live([0, 1, 0]);
    drop((stuck, middleman));
    cells.run("cell retire --cell main --to cell2 --yes").ok();
    assert_eq!(cells.cell_of("v0"), "cell2");

    let next = cells.run("order next --cell cell1").ok().stdout;
    cells.run(&format!("order move --volume v1 --to main --sequence {next} --out held")).ok();
    let held = Document::load(&cells.0.scratch("held")).unwrap();
    let (request, node) = (AdminRequest::Order(Box::new(held)), cells.nodes(1).next().unwrap());
    let outcome = eventually("the cell decides it", || {
        match ask(&node.addresses.client.to_string(), &request, TIMEOUT).ok()? {
            AdminReply::Receipt(it) => Some(it.statement.unverified().outcome.clone()),
            _ => None,
        }
    });
    assert_eq!(outcome, Err(OrderRefused::CellIsLeaving));
    cells.assert_kept(&volumes, &written);
}

#[test]
fn an_old_directory_follows_the_saved_redirects_and_never_polls_without_them() {
    let cells = ThreeCells::start();
    let volumes = cells.create("v", 2, "main");
    let written = cells.load(&volumes[..1]).stop_unharmed();
    cells.0.copy_to("copy");
    cells.run("order retire --volume v1 --yes").ok();
    cells.run("cell retire --cell main --to cell1 --yes").ok();
    cells.run("order move --volume v0 --to cell2").ok();
    cells.run("cell give-up --cell main --idle-are-stopped --yes").ok();
    cells.nodes(0).for_each(LocalNode::kill);

    // The copy's owner takes the cell out by hand.
    let lineage = cells.0.local.charters()[0].body.rules.lineage();
    let in_copy = |name: &str| cells.0.scratch("copy").join(name);
    fs::write(in_copy(&format!("gone-{lineage:.16}")), "").unwrap();
    fs::remove_file(in_copy("cells/main/charter.json")).unwrap();
    fs::copy(cells.0.dir.join("tallyguard.toml"), in_copy("tallyguard.toml")).unwrap();
    cells.sign(&volumes, "--mesh copy").fails(2, "lacks the redirects");

    let mut saved = fs::read(cells.0.dir.join("cells/main/redirects")).unwrap();
    *saved.last_mut().unwrap() ^= 1;
    fs::write(in_copy("cells/main/redirects"), saved).unwrap();
    cells.sign(&volumes, "--mesh copy").fails(2, "is not what cell main signed");
    fs::remove_file(in_copy("cells/main/redirects")).unwrap();

    cells.run("config merge mesh --trust --yes --mesh copy").ok();
    let said = |volume| cells.run(&format!("volume inspect {volume} --mesh copy")).ok().stdout;
    assert!(said("v0").contains("is live in cell cell2") && said("v1").contains("is destroyed"));
    assert_eq!(cells.sign(&volumes, "--mesh copy --json").ok().json()["signed"], 1);
    cells.assert_kept(&volumes, &written);
    cells.run("order move --volumes volumes.txt --to cell1 --mesh copy").ok();
}

#[test]
fn a_cell_that_is_lost_in_its_retirement_is_given_up_and_what_had_left_is_found() {
    let cells = ThreeCells::start();
    let volumes = cells.create("v", 300, "main");
    let written = cells.load(&volumes[..1]).stop_unharmed();
    cells.0.copy_to("copy");
    cells.run("order move --volume v0 --to cell1 --mesh copy").ok();
    let slow =
        Process::spawn(&mut cells.command("cell retire --cell main --to cell1 --rate 1 --yes"));
    let has_begun = || (cells.of_cells("live_volumes")[0].as_u64()? < 299).then_some(());
    eventually("the drain has begun", has_begun);
    drop(slow);
    cells.nodes(0).for_each(LocalNode::kill);
    cells.run("cell give-up --cell main --yes").fails(2, "add --lost");
    cells.run("cell give-up --cell main --lost --yes").ok();
    cells.sign(&volumes[..1], "--cell cell1").ok();
    cells.assert_kept(&volumes, &written);
    cells.sign(&volumes[..150], "--cell cell1").fails(2, "was lost with a cell");
}

#[test]
fn an_idle_program_follows_its_volume_out_of_a_drained_cell() {
    let cells = ThreeCells::start();
    cells.create("v", 1, "main");
    let mut idle = Program::start(&mut cells.kv("v0")).booted();
    idle.put("key", "value");
    cells.run("cell drain --cell main --to cell1").ok();
    let handshakes = r#"served_total{kind="handshake"}"#;
    eventually("the program has greeted its new cell", || {
        cells.nodes(1).any(|node| metric(node.addresses.metrics, handshakes) > 0).then_some(())
    });
    cells.nodes(0).for_each(LocalNode::kill);
    assert_eq!(idle.get("key").unwrap(), "value");
}

#[test]
#[should_panic = "the idle program is stranded"]
fn known_issue_an_idle_program_follows_its_volume_though_the_old_cell_has_stopped() {
    let cells = ThreeCells::start();
    let volumes = cells.create("v", 1, "main");
    let words = "run kv --manifest manifests/v0.manifest --disk v0 --timeout 30";
    let mut idle = Program::start(&mut cells.command(words)).booted();
    idle.put("key", "value");
    cells.run("order move --volume v0 --to cell1").ok();
    cells.nodes(0).for_each(LocalNode::kill);
    let answer = idle.call(json!({"op": "get", "key": "key"}));

    idle.finish();
    cells.sign(&volumes, "").ok();
    assert_eq!(Program::start(&mut cells.kv("v0")).booted().get("key").unwrap(), "value");
    assert_ne!(answer["error"], "unavailable", "the idle program is stranded");
    assert_eq!(answer["value"], "value");
}
