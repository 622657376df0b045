//! A command goes by what the cells say now, and not by its plan or its register.

use super::ThreeCells;
use crate::middleman::Middleman;
use crate::support::{Outcome, TIMEOUT, eventually, run};
use rustix::pty::{self, OpenptFlags};
use std::fs::File;
use std::sync::Mutex;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::LocalNode;
use tallyguard_ops::orders;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::{MachineTag, VolumeId};
use tallyguard_protocol::order::{Action, LISTED_ORDERS, PER_ORDER};

/// Runs `command`. A colleague runs `change` just as the cell has taken its first move.
fn with_a_change(cells: &ThreeCells, command: &str, change: &str) -> Outcome {
    cells.0.copy_to("copy");
    let change = Mutex::new(Some(cells.command(&format!("{change} --mesh copy"))));
    let _middleman = Middleman::new(&cells.0, move |_, request, reply| {
        if let (AdminRequest::Order(order), AdminReply::Receipt(_)) = (request, &reply)
            && order.unverified().action.as_move().is_some()
            && let Some(mut change) = change.lock().unwrap().take()
        {
            run(&mut change).ok();
        }
        reply
    });
    cells.run(command)
}

#[test]
fn a_rebalance_stops_once_its_new_cell_is_cordoned_or_full_or_has_a_higher_floor() {
    let cells = ThreeCells::start();
    cells.create("v", 20, "main");
    for (moved, change, why) in [
        (1, "cell cordon", "is cordoned"),
        (2, "order volume-limit 2", "lacks the room"),
        (3, "order program-floor kv 1 --yes", "has other floors"),
    ] {
        let change = format!("{change} --cell cell1");
        with_a_change(&cells, "cell rebalance --among main,cell1", &change).fails(3, why);
        cells.await_live([20 - moved, moved, 0]);
        cells.run("order volume-limit 100 --cell cell1").ok();
    }
}

#[test]
fn a_long_move_by_name_stops_at_a_floor_that_it_did_not_ask_about() {
    let cells = ThreeCells::start();
    cells.create("v", PER_ORDER + 1, "main");
    let floor = "order program-floor kv 1 --yes --cell cell1";
    with_a_change(&cells, "order move --volumes volumes.txt --to cell1", floor)
        .fails(3, "has risen meanwhile");
    cells.await_live([1, PER_ORDER as u64, 0]);
}

#[test]
fn a_drain_fails_if_its_cell_was_opened_meanwhile() {
    let cells = ThreeCells::start();
    cells.create("v", 2, "main");
    with_a_change(&cells, "cell drain --cell main", "cell uncordon --cell main --limit 9")
        .fails(3, "was uncordoned meanwhile");
}

/// To the tools, `main` is just like a compromised cell that lists a volume which has left it.
fn with_a_disputed_volume() -> ThreeCells {
    let cells = ThreeCells::start();
    cells.create("v", 1, "main");
    let mesh = cells.0.local.dir();
    let id = VolumeId::new(cells.0.local.charters()[0].body.rules.lineage(), "v0");
    let tombstone = vec![(mesh.cells().remove(2), Action::Destroy(vec![id]))];
    orders::give(mesh, &mesh.signer(None).unwrap(), tombstone, TIMEOUT).unwrap();
    cells
}

#[test]
fn no_volume_moves_while_the_cell_that_may_know_better_is_silent_or_takes_no_part() {
    let cells = with_a_disputed_volume();
    cells.create("w", 3, "main");
    cells.run("cell drain --cell main --to cell1").fails(2, "another cell's record says otherwise");
    cells.nodes(2).for_each(LocalNode::kill);
    let drain = "drain --cell main";
    for words in
        [drain, &format!("{drain} --to cell1"), "rebalance", "rebalance --among main,cell1"]
    {
        cells.run(&format!("cell {words}")).fails(3, "--unasked");
    }
    for (words, why) in [
        ("drain --cell main --unasked main", "must be asked"),
        ("drain --cell main --to cell2 --unasked cell2", "must be asked"),
        ("rebalance --among main,cell2 --unasked cell2", "must be asked"),
        ("rebalance --unasked cell3", "cell3"),
        ("retire --cell main --yes --unasked cell2", "--unasked"),
    ] {
        cells.run(&format!("cell {words}")).fails(2, why);
    }
    let live = cells.run("volume list --cell cell1 --json").ok().json()["volumes"].take();
    assert_eq!(live, serde_json::json!([]));
}

#[test]
fn limit_a_drain_believes_its_cell_against_one_that_is_unasked() {
    let cells = with_a_disputed_volume();
    cells.nodes(2).for_each(LocalNode::kill);
    cells.run("cell drain --cell main --unasked cell2").ok();
    assert_eq!(cells.cell_of("v0"), "cell1");
}

/// To the copy, `main` is just like a compromised cell that lists the id of a name which it foresees.
#[test]
fn limit_a_drain_of_unregistered_volumes_believes_its_cell() {
    let cells = ThreeCells::start();
    cells.0.copy_to("copy");
    cells.create("v", 1, "main");
    let drain = "cell drain --cell main --to cell1 --mesh copy";
    cells.run(drain).fails(2, "add --unregistered");
    cells.run(&format!("{drain} --unregistered")).ok();
    cells.await_live([0, 1, 0]);
}

#[test]
fn the_register_does_not_vouch_for_a_cell_against_another() {
    let cells = with_a_disputed_volume();
    cells.run("cell drain --cell main").fails(2, "another cell's record says otherwise");
    cells.await_live([1, 0, 0]);
}

#[test]
fn a_drain_replaces_no_redirect_that_leads_to_a_silent_cell() {
    let cells = ThreeCells::start();
    cells.create("v", 1, "cell1");
    cells.create("w", 1, "main");
    for to in ["cell2", "main"] {
        cells.run(&format!("order move --volume v0 --to {to}")).ok();
    }
    // For all that the others can show, v0 has gone back there.
    cells.nodes(2).for_each(LocalNode::kill);
    for drain in ["cell drain --cell main", "cell drain --cell main --to cell1"] {
        cells
            .run(&format!("{drain} --unasked cell2"))
            .fails(3, "leads to cell cell2, which is not");
    }
    cells.run("order move --volume v0 --to cell1").ok();
    cells.run("cell drain --cell main --unasked cell2").ok();
    assert_eq!(cells.cell_of("w0"), "cell1");
}

#[test]
fn no_volume_is_moved_by_name_onto_another_record_of_it() {
    let cells = with_a_disputed_volume();
    cells.run("order move --volume v0 --to cell2").fails(2, "has a record of its own");
    assert_eq!(cells.cell_of("v0"), "main");
}

/// The hosts let through all but the cells' word on which floors they have closed.
#[test]
fn a_view_alone_does_not_show_that_a_revocation_holds() {
    let cells = ThreeCells::start();
    for cell in ["cell1", "cell2"] {
        cells.run(&format!("order revoke-machine host --yes --cell {cell}")).ok();
    }
    cells.run("order revoke-machine host --yes --cell main --sequence 1 --out revocation").ok();
    let middleman = Middleman::intercepting(&cells.0, move |_, node, request| match request {
        AdminRequest::Status
        | AdminRequest::Parking
        | AdminRequest::Review { .. }
        | AdminRequest::Inspect { .. }
        | AdminRequest::Census { .. }
        | AdminRequest::Orders { .. }
        | AdminRequest::Order(_) => ask(node, request, TIMEOUT).ok(),
        _ => None,
    });
    cells.run("order submit revocation --timeout 10").fails(3, "MAY STILL SERVE");
    assert!(cells.of_cells("lacks")[1].to_string().contains("has yet to sign"));
    drop(middleman);
    cells.run("order submit revocation").ok();
    assert_eq!(cells.of_cells("lacks").to_string(), "[[],[],[]]");
}

#[test]
fn on_a_machines_copy_an_order_succeeds_or_is_not_sent() {
    let cells = ThreeCells::start();
    cells.create("v", 1, "main");
    cells.run("config export published").ok();
    let next = || cells.run("order next --cell main").ok().stdout;
    let submit = |order: &str, file: &str| {
        cells
            .run(&format!("order {order} --volume v0 --yes --sequence {} --out {file}", next()))
            .ok();
        cells.run(&format!("order submit {file} --mesh published"))
    };
    assert!(submit("set-program other", "give").ok().stdout.contains("has carried out"));
    let before = next();
    submit("move --to cell1", "move").fails(2, "is a machine's copy");
    let revoke = "order revoke-machine host --yes --cell main";
    cells.run(&format!("{revoke} --sequence {before} --out revocation")).ok();
    cells.run("order submit revocation --cell main --mesh published").fails(2, "was not sent");
    assert_eq!(next(), before);
}

#[test]
fn the_end_of_a_cordon_lifts_no_limit() {
    let cells = ThreeCells::start();
    cells.0.copy_to("copy");
    cells.run("order volume-limit 10 --cell main").ok();
    for cordon in ["cell cordon", "cell drain"] {
        for _once_and_again in 0..2 {
            cells.run(&format!("{cordon} --cell main")).ok();
        }
        cells.run("cell uncordon --cell main --mesh copy").fails(2, "--limit");
        for _once_and_again in 0..2 {
            assert_eq!(cells.run("cell uncordon --cell main --json").ok().json()["limit"], 10);
        }
    }
    // The cell no longer lists the order that outdated the note.
    cells.run("order volume-limit 5 --cell main").ok();
    let mesh = cells.0.local.dir();
    let idle = vec![(mesh.cells().remove(0), Action::CancelPermit); LISTED_ORDERS];
    orders::give(mesh, &mesh.signer(None).unwrap(), idle, TIMEOUT).unwrap();
    cells.run("cell cordon --cell main --mesh copy").ok();
    cells.run("cell uncordon --cell main").fails(2, "--limit");
}

#[test]
fn a_submitted_move_stops_at_a_floor_that_rose_during_its_question() {
    let cells = ThreeCells::start();
    cells.load(&cells.create("v", 1, "main")).stop_unharmed();
    cells.sign(&["v0"], "--security-version 2").ok();
    cells.run("order program-floor kv 2 --cell cell1 --yes").ok();
    let next = cells.run("order next --cell main").ok().stdout;
    cells.run(&format!("order move --volume v0 --to cell1 --sequence {next} --out move")).ok();

    let keyboard =
        pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
    pty::unlockpt(&keyboard).unwrap();
    let terminal = pty::ioctl_tiocgptpeer(
        &keyboard,
        OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC,
    )
    .unwrap();
    let (mut submit, log) = (cells.command("order submit move"), cells.0.scratch("said"));
    let mut submit = submit.stdin(terminal).stderr(File::create(&log).unwrap()).spawn().unwrap();
    let says = |words| std::fs::read_to_string(&log).unwrap().contains(words);
    eventually("it asks", || says("to go ahead").then_some(()));
    cells.run("order revoke-machine host --cell cell1 --yes").ok();
    rustix::io::write(&keyboard, b"move\n").unwrap();
    assert_eq!(submit.wait().unwrap().code(), Some(3));
    assert!(says("has changed meanwhile"));
    assert_eq!(cells.cell_of("v0"), "main");
}

#[test]
fn no_host_hides_that_a_revocation_is_only_pending() {
    let cells = ThreeCells::start();
    cells.run("order revoke-machine host --yes --cell main --sequence 1 --out revocation").ok();
    let machine = MachineTag::new(cells.0.local.dir().machine("host").unwrap());
    let _middleman = Middleman::intercepting(&cells.0, move |_, node, request| {
        if matches!(request, AdminRequest::Order(_)) {
            return None;
        }
        let mut reply = ask(node, request, TIMEOUT).ok()?;
        if let AdminReply::Status(status) = &mut reply
            && let Some(view) = &mut status.view
        {
            view.revoked_machines.insert(machine);
            view.level = 5;
        }
        Some(reply)
    });
    cells.run("order submit revocation --timeout 2").fails(3, "for-all-cells");
    assert!(cells.of_cells("lacks")[0].to_string().contains("lacks a revocation"));
}
