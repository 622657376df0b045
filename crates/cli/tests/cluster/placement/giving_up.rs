//! Neither silence nor a file shows that a cell can be given up.

use super::ThreeCells;
use crate::middleman::Middleman;
use crate::support::{Local, Process, TIMEOUT, eventually};
use tallyguard_control::admin_client::ask;
use tallyguard_dev::{CellPlan, LocalNode};
use tallyguard_ops::asking::leader::Leader;
use tallyguard_protocol::admin::AdminRequest;

#[test]
fn a_cell_whose_nodes_report_a_majority_is_not_lost() {
    let cells = ThreeCells::start();
    let _middleman = Middleman::intercepting(&cells.0, |_, node, request| match request {
        AdminRequest::Review { .. } => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    cells.run("cell give-up --cell main --lost --yes --timeout 2").fails(3, "may not be lost");
}

#[test]
fn nor_is_one_whose_voters_are_parked() {
    let cells = ThreeCells::start();
    let volumes = cells.create("v", 1, "main");
    let written = cells.load(&volumes).stop_unharmed();
    let await_seats = |field: &str, value: serde_json::Value| {
        eventually(&format!("each seat's {field} is {value}"), || {
            let status = cells.run("status --cell main --json --timeout 2").json();
            status["nodes"].as_array()?.iter().all(|node| node[field] == value).then_some(())
        })
    };
    await_seats("has_keeper", true.into());
    let away = |node: &LocalNode| node.data_dir.with_extension("away");
    cells.nodes(0).for_each(|node| node.stop().unwrap());
    for node in cells.nodes(0) {
        std::fs::rename(&node.data_dir, away(node)).unwrap();
        node.start().unwrap();
    }
    await_seats("state", "parked".into());
    cells.run("cell give-up --cell main --lost --yes").fails(3, "may be parked");

    for node in cells.nodes(0) {
        node.stop().unwrap();
        std::fs::remove_dir_all(&node.data_dir).unwrap();
        std::fs::rename(away(node), &node.data_dir).unwrap();
    }
    cells.nodes(0).for_each(|node| node.start().unwrap());
    cells.assert_kept(&volumes, &written);
}

#[test]
fn a_gone_file_does_not_stand_in_for_the_checks() {
    let cells = ThreeCells::start();
    let lineage = cells.0.local.charters()[0].body.rules.lineage();
    std::fs::write(cells.0.dir.join(format!("gone-{lineage:.16}")), "").unwrap();
    cells.run("cell give-up --cell main --yes").fails(2, "has not been retired");
    cells.run("cell give-up --cell main --lost --yes").fails(2, "serves, so it is not lost");
}

#[test]
fn silent_retired_cells_are_given_up_only_after_a_directory_that_heard_them() {
    let cells = ThreeCells::start();
    cells.create("a", 1, "main");
    cells.create("b", 1, "cell1");
    cells.run("order move --volume a0 --to cell1").ok();
    cells.run("order move --volume b0 --to main").ok();
    let give_up = |cell| format!("cell give-up --cell {cell} --yes");
    for cell in ["main", "cell1"] {
        cells.run(&format!("cell retire --cell {cell} --to cell2 --yes")).ok();
    }
    cells.0.copy_to("copy");
    for (at, cell) in ["main", "cell1"].into_iter().enumerate() {
        cells.run(&give_up(cell)).ok();
        cells.nodes(at).for_each(LocalNode::kill);
    }
    cells.run(&(give_up("main") + " --mesh copy")).fails(3, "nothing shows that it is still empty");
    cells.run("config merge mesh --trust --yes --mesh copy").ok();
    for cell in ["main", "cell1"] {
        cells.run(&(give_up(cell) + " --mesh copy")).ok();
    }
}

fn with_a_move_to_a_lost_cell() -> ThreeCells {
    let cells = ThreeCells::start();
    cells.create("v", 2, "main");
    let middleman = Middleman::intercepting(&cells.0, |_, node, request| match request {
        AdminRequest::Import(_) => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    let stuck = Process::spawn(&mut cells.command("order move --volume v0 --to cell1"));
    cells.await_live([1, 0, 0]);
    drop((stuck, middleman));
    cells.nodes(1).for_each(LocalNode::kill);
    cells.run("cell give-up --cell cell1 --lost --yes").ok();
    cells
}

#[test]
fn a_move_to_a_lost_cell_can_be_ended_and_its_volume_stays_out_of_service() {
    let cells = with_a_move_to_a_lost_cell();
    cells.run("order resend-all --cell main").ok();
    let main = cells.0.local.dir().cells().remove(0);
    assert_eq!(Leader::of(main, TIMEOUT).unwrap().review().unwrap().view.moving, 0);
    cells.await_live([1, 0]);
    cells.sign(&["v0"], "").fails(2, "was lost with a cell");
}

#[test]
fn a_move_to_a_lost_cell_does_not_keep_its_source_from_retiring() {
    let cells = with_a_move_to_a_lost_cell();
    cells.run("cell retire --cell main --yes").ok();
    cells.run("cell give-up --cell main --yes").ok();
    assert_eq!(cells.cell_of("v1"), "cell2");
    cells.sign(&["v0"], "").fails(2, "was lost with a cell");
}

#[test]
fn no_restore_passes_over_a_cell_that_was_given_up() {
    for is_lost in [false, true] {
        let cells = ThreeCells::start();
        cells.create("v", 2, "main");
        cells.run("order move --volumes volumes.txt --to cell1").ok();
        cells.run("order move --volume v0 --to cell2").ok();
        cells.run("order retire --volume v0 --yes").ok();
        let restore = |flags: &str| {
            cells.run(&format!("order resend --delivered --cell main --to cell1 --yes {flags}"))
        };
        if is_lost {
            cells.nodes(2).for_each(LocalNode::kill);
            cells.run("cell give-up --cell cell2 --lost --yes").ok();
            restore("--volume v1").fails(2, "add --never-in-lost-cells");
            restore("--volume v0 --never-in-lost-cells").fails(2, "could roll it back");
            restore("--volume v1 --never-in-lost-cells").ok();
        } else {
            cells.run("cell retire --cell cell2 --yes").ok();
            cells.run("cell give-up --cell cell2 --yes").ok();
            restore("--volume v0").fails(2, "has been in cell cell2 since");
            restore("--volume v1").ok();
        }
    }
}

#[test]
fn a_parked_cell_whose_nodes_are_all_stopped_is_not_lost() {
    let cells = ThreeCells::start();
    eventually("each seat has its keeper", || {
        let status = cells.run("status --cell main --json --timeout 2").json();
        status["nodes"].as_array()?.iter().all(|node| node["has_keeper"] == true).then_some(())
    });
    cells.nodes(0).for_each(|node| node.stop().unwrap());
    let give_up = "cell give-up --cell main --lost --yes";
    cells.run(give_up).fails(3, "seats [0, 1, 2] may be parked");
    cells.nodes(0).for_each(|node| drop(node.take_keeper()));
    cells.run(give_up).ok();
}

/// `main` serves, but not where the config says.
fn with_wrong_addresses(cells: ThreeCells) -> ThreeCells {
    let path = cells.0.dir.join("tallyguard.toml");
    let mut config = std::fs::read_to_string(&path).unwrap();
    for (seat, port) in cells.0.local.dir().cells()[0].seats.iter().zip(1..) {
        config = config.replace(&format!("\"{}\"", seat.client), &format!("\"127.0.0.1:{port}\""));
    }
    std::fs::write(&path, config).unwrap();
    cells
}

#[test]
fn nor_is_one_that_serves_on_seats_which_only_the_gateways_know() {
    let cells = with_wrong_addresses(ThreeCells::start());
    cells.run("cell give-up --cell main --lost --yes").fails(3, "says that cell main serves");
}

#[test]
fn limit_a_cell_that_neither_the_config_nor_a_gateway_leads_to_passes_for_lost() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 3]);
    with_wrong_addresses(ThreeCells(mesh)).run("cell give-up --cell main --lost --yes").ok();
}

#[test]
fn a_machine_may_keep_the_charter_of_a_given_up_cell() {
    let cells = ThreeCells::start();
    let publish = || {
        cells.run("config export published").ok();
        let mut copy = std::process::Command::new("cp");
        crate::support::run(
            copy.args(["-rT", "published", "etc"]).current_dir(cells.0.scratch(".")),
        )
        .ok();
    };
    publish();
    cells.run("cell retire --cell main --yes").ok();
    cells.run("cell give-up --cell main --yes").ok();
    publish();
    for command in ["events", "status --wait"] {
        cells.run(&format!("{command} --mesh etc")).ok();
    }
}
