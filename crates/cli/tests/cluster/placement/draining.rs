use super::ThreeCells;
use crate::middleman::Middleman;
use crate::support::{Process, Signal, TIMEOUT, eventually, signal};
use serde_json::json;
use std::sync::mpsc;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::{LocalNode, Reserved};
use tallyguard_ops::records::register::Register;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::order::{Action, Order};

#[test]
fn running_volumes_are_spread_and_drained_and_no_write_fails() {
    let cells = ThreeCells::start();
    let volumes = cells.create("v", 1800, "main");
    let load = cells.load(&volumes[..4]);
    assert_eq!(cells.run("cell rebalance --dry-run --json").ok().json()["volumes"], 1200);
    assert_eq!(cells.run("cell drain --cell main --dry-run --json").ok().json()["volumes"], 1800);
    assert_eq!(cells.run("cell rebalance --json").ok().json()["volumes"], 1200);
    cells.await_live([600, 600, 600]);
    load.progress(5);

    assert_eq!(cells.run("cell drain --cell main --json").ok().json()["volumes"], 600);
    assert_eq!(cells.run("cell rebalance --json").ok().json()["volumes"], 0);
    cells.run("order move --volume v9 --to main").fails(2, "is cordoned");
    load.progress(5);

    cells.run("cell uncordon --cell main --limit 1900").ok();
    cells.run("cell rebalance").ok();
    cells.await_live([100, 850, 850]);
    cells.assert_kept(&volumes, &load.stop_unharmed());
}

#[test]
fn a_drain_that_was_killed_is_finished_from_a_directory_that_has_no_names() {
    let cells = ThreeCells::start();
    cells.0.copy_to("copy");
    let volumes = cells.create("v", 1000, "main");
    let load = cells.load(&volumes[..2]);
    let slow = Process::spawn(&mut cells.command("cell drain --cell main --rate 5"));
    eventually("some have moved", || {
        (cells.of_cells("live_volumes")[0].as_u64()? < 998).then_some(())
    });
    drop(slow);
    // Its last order could otherwise arrive after the next plan, and make the shares uneven.
    cells.run("order withdraw --cell main").ok();
    let rest = cells.run("cell drain --cell main --mesh copy --unregistered --json").ok().json()["volumes"].take();
    assert!((1..998).contains(&rest.as_u64().unwrap()), "{rest}");
    cells.await_live([0, 500, 500]);

    assert_eq!(cells.run("cell drain --cell main --json").ok().json()["volumes"], 0);
    let register = Register::read(&cells.0.dir).unwrap();
    assert_eq!(register.count(|it| it.home.kept_by != it.home.born_in).unwrap(), 1000);
    cells.assert_kept(&volumes, &load.stop_unharmed());
}

/// To the copy, `main` is just like a compromised cell that lists the ids of names which it foresees.
#[test]
fn no_order_names_a_volume_that_only_its_cell_knows_of() {
    let cells = ThreeCells::start();
    cells.create("v", 20, "main");
    cells.0.copy_to("copy");
    cells.create("w", 10, "main");
    for words in ["cell drain --cell main --mesh copy", "cell retire --cell main --yes --mesh copy"]
    {
        cells.run(words).fails(2, "lacks 10 of the volumes that cell main lists");
    }
    assert_eq!(cells.run("cell rebalance --mesh copy --json").ok().json()["volumes"], 20);
    cells.run("cell drain --cell main --mesh copy").fails(2, "lacks 10 of the volumes");
    cells.create("x", 3, "main");
    cells.run("cell rebalance --mesh copy").fails(2, "lacks 2 of the volumes");

    cells.run(&format!("config merge --trust {} --mesh copy", cells.0.dir.display())).ok();
    assert_eq!(cells.run("cell drain --cell main --mesh copy --json").ok().json()["volumes"], 13);
}

/// To the tools, `main` is just like a compromised cell that lists a volume which it never had.
#[test]
fn no_order_names_a_volume_on_the_word_of_its_cell_against_anothers() {
    let cells = ThreeCells::start();
    cells.0.copy_to("copy");
    cells.create("v", 1, "cell1");
    cells.create("w", 5, "main");
    cells.run("order move --volume v0 --to cell2").ok();
    cells.run("order move --volume v0 --to main").ok();
    let drain = "cell drain --cell main --to cell1 --mesh copy --unregistered";
    assert_eq!(cells.run(&format!("{drain} --dry-run --json")).ok().json()["volumes"], 6);

    let (mesh, charters) = (cells.0.local.dir(), cells.0.local.charters());
    let volumes =
        (0..5).map(|it| VolumeId::new(charters[0].body.rules.lineage(), &format!("w{it}")));
    let sequence = cells.run("order next --cell cell2").ok().stdout.trim().parse().unwrap();
    let order =
        Order { cell: charters[2].id(), sequence, action: Action::Destroy(volumes.collect()) };
    let request = AdminRequest::Order(Box::new(mesh.signer(None).unwrap().sign(order)));
    let node = cells.nodes(2).next().unwrap().addresses.client.to_string();
    let outcome =
        eventually("cell2 has tombstones", || match ask(&node, &request, TIMEOUT).ok()? {
            AdminReply::Receipt(it) => Some(it.statement.unverified().outcome.clone()),
            _ => None,
        });
    assert_eq!(outcome, Ok(()));
    for words in [drain, "cell rebalance --mesh copy", "cell retire --cell main --yes --mesh copy"]
    {
        cells.run(words).fails(2, "another cell's record says otherwise");
    }
    cells.await_live([6, 0, 0]);
    cells.nodes(2).for_each(LocalNode::kill);
    cells.run(&format!("{drain} --unasked cell2")).fails(3, "every cell must be asked");
}

#[test]
fn a_drain_goes_on_while_both_cells_leaders_die() {
    let cells = ThreeCells::start();
    let volumes = cells.create("v", 600, "main");
    let load = cells.load(&volumes[..4]);
    let mut drain = Process::spawn(
        &mut cells.command("cell drain --cell main --to cell1 --rate 100 --timeout 100"),
    );
    let leaders = eventually("some have moved", || {
        let status = cells.0.status();
        let leaders = status["nodes"].as_array()?[..6].iter().filter(|it| it["leader"] == true);
        let leaders = Vec::from_iter(leaders.filter_map(|it| it["pid"].as_u64()));
        (status["cells"][1]["live_volumes"].as_u64()? > 1 && leaders.len() == 2).then_some(leaders)
    });
    leaders.into_iter().for_each(|pid| signal(pid as u32, Signal::KILL));
    assert_eq!(drain.finish(), Some(0));
    cells.await_live([0, 600, 0]);
    cells.assert_kept(&volumes, &load.stop_unharmed());
}

#[test]
fn groups_stay_together() {
    let cells = ThreeCells::start();
    let groups =
        [("x.", 5), ("y.", 4), ("z.", 3)].map(|(stem, size)| cells.create(stem, size, "main"));
    let is_together =
        |group: &[String]| group.iter().all(|it| cells.cell_of(it) == cells.cell_of(&group[0]));
    cells.run("cell rebalance --group-until .").ok();
    cells.await_live([5, 4, 3]);
    assert!(groups.iter().all(|group| is_together(group)));

    cells.load(&groups[0][..4]).stop_unharmed();
    cells.run("cell drain --cell main --group-by-machine").ok();
    cells.await_live([0, 5, 7]);
    assert!(is_together(&groups[0][..4]));
}

#[test]
fn a_drain_passes_over_a_cell_with_other_floors_or_no_room_or_no_answer() {
    let cells = ThreeCells::start();
    cells.create("v", 6, "main");
    cells.run("order program-floor kv 1 --cell cell1 --yes").ok();
    cells.run("cell drain --cell main --to cell1").fails(2, "has other floors");
    cells.run("cell drain --cell main --to main").fails(2, "into itself");
    cells.run("order volume-limit 5 --cell cell2").ok();
    cells.run("cell drain --cell main").fails(2, "lack the room");
    cells.run("cell cordon --cell cell2").ok();
    cells.run("cell retire --cell main --yes").fails(2, "is cordoned");
    cells.create("still-open", 1, "main");

    cells.run("cell uncordon --cell cell2 --limit 100").ok();
    cells.nodes(1).for_each(LocalNode::kill);
    cells.run("cell drain --cell main --to cell1,cell2").fails(3, "are missing");
    cells.run("cell retire --cell main --yes").fails(3, "every cell must learn");
    cells.run("cell drain --cell main --unasked cell1").ok();
    assert_eq!(cells.cell_of("v0"), "cell2");
}

#[test]
fn wrong_addresses_hold_up_one_volume_and_a_repeat_frees_it() {
    let cells = ThreeCells::start();
    cells.create("v", 50, "cell1");
    let middleman = Middleman::intercepting(&cells.0, |_, node, request| match request {
        AdminRequest::Import(_) => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    cells
        .run("cell drain --cell cell1 --to main --timeout 10")
        .fails(3, "not yet confirmed 1 volumes");
    drop(middleman);
    cells.await_live([0, 49, 0]);
    cells.run("cell drain --cell cell1 --to main").ok();
    cells.await_live([50, 0, 0]);
}

#[test]
fn no_volume_moves_to_a_cell_that_a_gateway_does_not_reach() {
    let cells = ThreeCells::start();
    cells.create("v", 4, "main");
    let ports = Reserved::new(1).unwrap();
    let (config, listen) = (cells.0.dir.join("tallyguard.toml"), ports.gateways[0]);
    let [first, second] =
        [0, 1].map(|it| cells.0.local.dir().cells()[it].client_addresses().join(","));
    let words = format!("gateway --listen {listen} --cell {first} --cell {second}");
    let _gateway =
        Process::spawn(cells.command(&words).env_remove("TALLYGUARD_MESH")).expect_ready();
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(&config, text.replace("gateways = [", &format!("gateways = [\"{listen}\", ")))
        .unwrap();
    cells.run("cell rebalance --timeout 10").fails(3, r#"does not reach the cells ["cell2"]"#);
    let moves = cells.run("cell rebalance --among main,cell1 --json").ok().json()["moves"].take();
    assert_eq!(moves, json!([{"from": "main", "to": "cell1", "volumes": 2}]));
}

/// Through a follower it would get only four orders a second.
#[test]
fn a_drain_takes_its_orders_to_the_leader() {
    let cells = ThreeCells::start();
    cells.create("v", 12, "main");
    let nodes = || cells.run("status --cell main --json").json()["nodes"].take();
    cells.run(&format!("order permit {} --cell main", nodes()[0]["seat"])).ok();
    eventually("another seat leads", || {
        let nodes = nodes();
        (nodes[1]["leader"] == true || nodes[2]["leader"] == true).then_some(())
    });
    let (sender, asked_seats) = mpsc::channel();
    let _middleman = Middleman::new(&cells.0, move |seat, request, reply| {
        if let AdminRequest::Order(order) = request
            && matches!(order.unverified().action, Action::MoveById { .. })
        {
            _ = sender.send(seat);
        }
        reply
    });
    cells.run("cell drain --cell main --to cell1 --rate 10").ok();
    assert!(asked_seats.try_iter().any(|seat| seat != 0));
}
