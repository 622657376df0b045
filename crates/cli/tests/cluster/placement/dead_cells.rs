use super::ThreeCells;
use crate::middleman::Middleman;
use crate::support::{Process, Program, TIMEOUT, eventually, freeze};
use serde_json::{Value, json};
use std::net::TcpListener;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::LocalNode;
use tallyguard_ops::records::register::Register;
use tallyguard_protocol::admin::AdminRequest;

fn with_a_volume_in_each() -> ThreeCells {
    let cells = ThreeCells::start();
    for (stem, cell) in [("a", "main"), ("b", "cell1"), ("c", "cell2")] {
        Program::start(&mut cells.kv(&cells.create(stem, 1, cell)[0])).booted();
    }
    cells
}

#[test]
fn a_list_has_what_the_other_cells_hold_and_names_the_one_that_is_missing() {
    let cells = with_a_volume_in_each();
    let strikes: [fn(&LocalNode); 2] = [|node| freeze(node.pid().unwrap()), LocalNode::kill];
    for strike in strikes {
        cells.nodes(0).for_each(strike);
        let partial = |words: &str| {
            let report = cells.run(words).fails(3, r#"["main"] are missing"#).json();
            assert_eq!(
                (&report["missing"], &report["error"]),
                (&json!(["main"]), &json!("unavailable"))
            );
            report
        };
        let [events, list, versions] = std::thread::scope(|scope| {
            let asked =
                ["events --kind claimed --json", "volume list --json", "volume versions --json"];
            asked.map(|words| scope.spawn(|| partial(words))).map(|it| it.join().unwrap())
        });
        for rows in [&events["events"], &list["volumes"]] {
            let names =
                Value::from_iter(rows.as_array().unwrap().iter().map(|it| it["volume"].clone()));
            assert_eq!(names, json!(["b0", "c0"]));
        }
        assert_eq!(versions["versions"][0]["cells"], json!({"cell1": 1, "cell2": 1}));
    }
}

#[test]
fn no_command_for_other_cells_opens_a_connection_to_a_dead_one() {
    let cells = with_a_volume_in_each();
    cells.run("order move --volume a0 --to cell1").ok();
    let (dark, config) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), cells.0.dir.join("tallyguard.toml"));
    let seat = cells.nodes(0).next().unwrap().addresses.client;
    let text = std::fs::read_to_string(&config).unwrap();
    let darkened =
        text.replace(&format!("\"{seat}\""), &format!("\"{}\"", dark.local_addr().unwrap()));
    std::fs::write(&config, darkened).unwrap();
    cells.nodes(0).for_each(LocalNode::kill);
    dark.set_nonblocking(true).unwrap();

    cells.sign(&["a0", "b0"], "--security-version 2").ok();
    assert!(dark.accept().is_err(), "a security fix asked the dead cell");
    Program::start(&mut cells.kv("a0")).booted();
    for words in [
        "status --cell cell1 --wait",
        "events --cell cell1",
        "events --volume b0",
        "volume list --cell cell1",
        "volume versions --cell cell1",
        "volume inspect a0",
        "volume verify a0 --disk a0",
        "order list --cell cell1",
        "order move --volume b0 --to cell2",
        "order move --volume b0 --to cell2",
        "events --volume b0",
        "cell drain --cell cell2 --unasked main",
        "cell uncordon --cell cell2",
        "cell rebalance --unasked main",
        "order program-floor kv 2 --cell cell1 --yes",
        "order set-program other --volume b0 --yes",
        "order retire --volume c0 --yes",
        "order permit 1 --cell cell1",
        "recover --cell cell1",
    ] {
        cells.run(words).ok();
        assert!(dark.accept().is_err(), "`{words}` asked the dead cell");
    }
    cells.run("status").ok();
    dark.accept().expect("a command for every cell does ask it");
}

#[test]
fn volumes_are_counted_by_the_version_that_last_booted() {
    let cells = with_a_volume_in_each();
    cells.create("unborn", 2, "main");
    cells.sign(&["b0"], "--security-version 2").ok();
    Program::start(&mut cells.kv("b0")).booted();
    cells.run("order move --volume b0 --to main").ok();
    cells.run("order retire --volume c0 --yes").ok();
    let line = |version: Option<u32>, count: u64| json!({"program": "kv", "security_version": version, "volumes": count, "cells": {"main": count}});
    let counted = cells.run("volume versions --json").ok().json();
    assert_eq!(counted["versions"], json!([line(None, 2), line(Some(1), 1), line(Some(2), 1)]));
    cells.await_live([4, 0, 0]);
    assert!(cells.run("status").ok().stdout.contains("LIVE VOLUMES"));
    let of_one = cells.run("status --cell cell1 --json").ok().json();
    assert_eq!((&of_one["cells"][0]["name"], &of_one["cells"][1]), (&json!("cell1"), &Value::Null));
}

#[test]
fn a_stuck_move_is_finished_while_an_unrelated_cell_is_down() {
    let cells = ThreeCells::start();
    cells.create("v", 1, "cell1");
    let middleman = Middleman::intercepting(&cells.0, |_, node, request| match request {
        AdminRequest::Import(_) => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    cells.run("order move --volume v0 --to cell2 --timeout 10").fails(3, "not yet confirmed");
    drop(middleman);
    cells.nodes(0).for_each(LocalNode::kill);
    cells.run("order move --volume v0 --to cell2").ok();
    assert_eq!(cells.cell_of("v0"), "cell2");
}

#[test]
fn the_register_has_a_move_whose_command_still_waits() {
    let cells = ThreeCells::start();
    cells.create("v", 1, "cell1");
    let _middleman = Middleman::intercepting(&cells.0, |_, node, request| match request {
        AdminRequest::Import(_) => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    let _stuck =
        Process::spawn(&mut cells.command("order move --volume v0 --to cell2 --timeout 3600"));
    let new = cells.0.local.charters()[2].body.rules.lineage();
    eventually("the register has the move", || {
        let entry = Register::read(&cells.0.dir).unwrap().get("v0").unwrap()?;
        (entry.home.kept_by == new).then_some(())
    });
}

#[test]
fn no_cell_is_called_empty_while_a_volume_is_on_its_way_in() {
    let cells = ThreeCells::start();
    cells.create("v", 1, "cell1");
    let _middleman = Middleman::intercepting(&cells.0, |_, node, request| match request {
        AdminRequest::Import(_) => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    cells.run("order move --volume v0 --to cell2 --timeout 10").fails(3, "not yet confirmed");
    cells.run("volume versions").fails(3, "in transit");
    cells.run("cell drain --cell cell2 --timeout 10").fails(3, "cell1 is still sending it volumes");
    cells.nodes(1).for_each(LocalNode::kill);
    cells
        .run("cell drain --cell cell2 --unasked cell1")
        .fails(3, "\"v0\" is on its way into cell cell2");
    cells.run("cell drain --cell main --unasked cell1").ok();
}
