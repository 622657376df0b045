//! A halt exits 0 only once the cell cannot run, and says to stop no node that could resume.

use super::{load, three_nodes};
use crate::middleman::Middleman;
use crate::support::{Local, TIMEOUT, eventually};
use std::fs;
use std::io::Write;
use std::net::TcpListener;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::CellPlan;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::keys::ForRoots;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::order::RootHalt;
use tallyguard_protocol::status::Condition;
use tallyguard_protocol::wire::{self, Malformed};

impl Local {
    fn sign_a_halt(&self) {
        self.healthy();
        self.operator("recover draft-halt halt.json").ok();
        self.local.keys().sign_file(&self.scratch("halt.json")).unwrap();
    }
}

#[test]
fn a_cell_whose_disks_are_gone_is_left_running_and_resumes() {
    stall_and_resume(&three_nodes(), |mesh| {
        for command in ["recover halt", "recover --yes"] {
            let said = mesh.operator(command).fails(1, "Stop no node").stderr;
            assert!(!said.contains("dead"), "{said}");
        }
    });
}

#[test]
fn dead_spares_do_not_make_a_stalled_cell_look_closed() {
    stall_and_resume(&Local::start(|it| it.cells = vec![CellPlan::new(3, 3)]), |mesh| {
        mesh.operator("recover halt").fails(3, "Leave them running");
        let said = mesh.operator("recover --yes").fails(3, "Stop no node").stderr;
        assert!(!said.contains("with no majority"), "{said}");
        // Their hosts may lie, and be a minority of a larger cell than they say.
        let said = mesh.operator("recover --yes --without 0 --without 1").stderr;
        assert!(said.contains("with no majority"), "{said}");
    });
}

/// Kills any spares, and takes the voters' disks away for as long as `meanwhile` runs.
fn stall_and_resume(mesh: &Local, meanwhile: impl FnOnce(&Local)) {
    mesh.healthy();
    mesh.nodes()[3..].iter().for_each(|node| node.kill());
    let mut program = mesh.kv("a", &mesh.scratch("a")).booted();
    program.put("key", "value");
    let away = |seat| mesh.scratch(&format!("away-{seat}"));
    (0..3).for_each(|seat| fs::rename(mesh.disk(seat), away(seat)).unwrap());
    for node in &mesh.nodes()[..3] {
        let is_stalled =
            || node.status(TIMEOUT).is_ok_and(|it| it.condition == Condition::DisksStalled);
        eventually("the cell waits for its disks", || is_stalled().then_some(()));
    }
    meanwhile(mesh);
    (0..3).for_each(|seat| fs::rename(away(seat), mesh.disk(seat)).unwrap());
    mesh.nodes()[3..].iter().for_each(|node| node.start().unwrap());
    mesh.healthy();
    assert_eq!(mesh.kv("a", &mesh.scratch("a")).booted().get("key").unwrap(), "value");
}

#[test]
fn a_halt_that_reaches_too_few_nodes_fails() {
    let mesh = three_nodes();
    let load = load(&mesh);
    mesh.sign_a_halt();
    let follower = (mesh.leader() + 1) % 3;
    for (reached, words) in [(None, "no node answered"), (Some(follower), "could be a majority")] {
        let _middleman = Middleman::intercepting(&mesh, move |seat, node, request| {
            reached.filter(|&it| it == seat).and_then(|_| ask(node, request, TIMEOUT).ok())
        });
        mesh.operator("recover halt halt.json").fails(3, words);
        load.progress(20);
    }
    load.kill();
}

#[test]
fn a_halt_that_most_nodes_refuse_fails_for_good() {
    let mesh = three_nodes();
    mesh.sign_a_halt();
    for node in &mesh.nodes()[..2] {
        node.kill();
        node.start().unwrap();
        let has_joined = || node.status(TIMEOUT).is_ok_and(|it| it.readiness().is_ok());
        eventually("it is back", || has_joined().then_some(()));
        mesh.healthy();
    }
    mesh.operator("recover halt halt.json").fails(1, "was not halted");
}

#[test]
fn the_refusal_of_one_host_is_not_final() {
    let mesh = three_nodes();
    mesh.sign_a_halt();
    let _middleman = Middleman::intercepting(&mesh, |seat, node, request| match request {
        AdminRequest::RootHalt(_) if seat == 0 => Some(AdminReply::Refused("no".into())),
        AdminRequest::RootHalt(_) => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    mesh.operator("recover halt halt.json").fails(3, "seats [0] still run");
}

#[test]
fn one_host_does_not_keep_a_halt_order_from_the_others() {
    let mesh = three_nodes();
    for (refusing, challenges) in [(2, 1), (1, 2)] {
        let _middleman = Middleman::new(&mesh, move |seat, request, reply| match request {
            AdminRequest::RootHaltChallenge if seat < refusing => {
                AdminReply::Refused(Malformed::Encoding.to_string())
            }
            _ => reply,
        });
        let file = format!("halt-{refusing}.json");
        mesh.operator(&format!("recover draft-halt {file}")).ok();
        let order = ForRoots::<RootHalt>::load(&mesh.scratch(&file)).unwrap();
        assert_eq!(order.statement.unverified().challenges.len(), challenges);
    }
}

/// Halts do not land at once, so a silent spare may have taken the vote of one that came early.
#[test]
fn a_halt_is_not_called_done_while_silent_spares_could_be_a_majority() {
    let mesh = Local::start(|it| it.cells = vec![CellPlan::new(3, 2)]);
    mesh.sign_a_halt();
    mesh.nodes()[3..].iter().for_each(|node| node.kill());
    mesh.operator("recover halt halt.json").fails(3, "could be a majority");
}

#[test]
fn a_survivor_that_doubts_its_outage_for_a_moment_is_halted_by_the_same_command() {
    let mesh = three_nodes();
    mesh.healthy();
    mesh.nodes()[..2].iter().for_each(|node| node.kill());
    let has_doubted = std::sync::atomic::AtomicBool::new(false);
    let _middleman = Middleman::new(&mesh, move |_, request, reply| match request {
        AdminRequest::HaltChallenge
            if !has_doubted.swap(true, std::sync::atomic::Ordering::SeqCst) =>
        {
            AdminReply::Refused("the node has not lost its majority".into())
        }
        _ => reply,
    });
    let said = mesh.operator("recover halt").stdout;
    assert!(said.contains("seat 2 says that it has halted"), "{said}");
}

#[test]
fn seats_that_the_config_lacks_count_as_silent() {
    let mesh = Local::start(|it| it.cells = vec![CellPlan::new(3, 2)]);
    mesh.healthy();
    // The nodes' hosts read this config too, and restart no node for it.
    let path = mesh.dir.join("tallyguard.toml");
    let config = fs::read_to_string(&path).unwrap();
    let (first_spare, _) = config.match_indices("[[cell.seat]]").nth(3).unwrap();
    fs::write(&path, &config[..first_spare]).unwrap();

    let drafted = mesh.operator("recover draft-halt halt.json").ok().stderr;
    mesh.local.keys().sign_file(&mesh.scratch("halt.json")).unwrap();
    mesh.operator("recover halt halt.json").fails(3, "seats [3, 4] did not answer");
    assert!(drafted.contains("will not halt seat 4: the config lacks it"), "{drafted}");
}

#[test]
fn nodes_with_no_state_that_hear_of_a_leader_do_not_show_that_the_cell_has_stopped() {
    let mesh = three_nodes();
    mesh.sign_a_halt();
    // So nodes answer whose seats have all been replaced.
    let _middleman = Middleman::intercepting(&mesh, |_, node, request| {
        let Ok(AdminReply::Status(mut status)) = ask(node, &AdminRequest::Status, TIMEOUT) else {
            return None;
        };
        (status.view, status.condition) = (None, Condition::Open);
        Some(match request {
            AdminRequest::Status => AdminReply::Status(status),
            _ => AdminReply::Refused("the node has not joined".into()),
        })
    });
    for command in ["recover halt halt.json", "recover halt"] {
        mesh.operator(command).fails(3, "hear of a leader");
    }
}

/// Their nodes reach no member, so they answer just as after a power cut. Also returns the true config.
fn with_only_removed_seats_listed(gateways: usize) -> (Local, String) {
    let mesh = Local::start(|it| {
        it.cells = vec![CellPlan::new(3, 3)];
        it.gateways = gateways;
        // The new seats do not dial the old ones, as once those have left their configs.
        it.detour = Some(std::sync::Arc::new(|from, to, peer| match from >= 3 && to < 3 {
            true => ([127, 0, 0, 1], 1).into(),
            false => peer,
        }));
    });
    mesh.healthy();
    for seat in 0..3 {
        mesh.operator(&format!("order remove-seat {seat} --timeout 120")).ok();
        mesh.nodes()[seat].kill();
    }
    let path = mesh.dir.join("tallyguard.toml");
    let config = fs::read_to_string(&path).unwrap();
    let (first_new, _) = config.match_indices("[[cell.seat]]").nth(3).unwrap();
    fs::write(&path, &config[..first_new]).unwrap();
    mesh.local.nodes()[..3].iter().for_each(|node| node.start().unwrap());
    eventually("the removed nodes hear each other", || {
        let has_restarted = |node: &tallyguard_dev::LocalNode| {
            node.status(TIMEOUT).is_ok_and(|it| it.condition == Condition::MajorityRestarted)
        };
        mesh.local.nodes()[..3].iter().all(has_restarted).then_some(())
    });
    eventually("the cell serves", || {
        mesh.local.nodes()[3].status(TIMEOUT).ok().filter(|it| it.condition == Condition::Open)
    });
    (mesh, config)
}

#[test]
fn seats_that_only_a_gateway_knows_of_keep_the_cell_from_being_called_closed() {
    let (mesh, _) = with_only_removed_seats_listed(1);
    let says = "says that cell main serves";
    let status = mesh.status_when("the gateway is heard", |it| {
        it["cells"][0]["reason"].to_string().contains(says)
    });
    assert_eq!(status["cells"][0]["verdict"], "out_of_reach");
}

/// The gateway is played, and says just what one that reaches unlisted seats would.
#[test]
fn no_halt_succeeds_and_no_plan_is_made_while_a_gateway_reaches_the_cell() {
    let mesh = three_nodes();
    mesh.sign_a_halt();
    let (mut hint, route) = (Vec::new(), mesh.cell().rules().unwrap().lineage().route());
    let body = &wire::ENVELOPE.encode(&RoutingHint { answers_hellos: true, serves: true, term: 0 });
    Envelope { kind: Kind::RoutingHint, route, tag: 0, body }.write(&mut hint);
    let gateway = TcpListener::bind("127.0.0.1:0").unwrap();
    let listed = format!("gateways = [\"{}\"", gateway.local_addr().unwrap());
    std::thread::spawn(move || {
        gateway.incoming().flatten().for_each(|mut it| _ = it.write_all(&hint))
    });
    let path = mesh.dir.join("tallyguard.toml");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(&path, config.replace("gateways = [", &listed)).unwrap();

    mesh.operator("recover halt halt.json").fails(3, "says that cell main serves");
    mesh.plan().fails(3, "says that cell main serves");
    fs::write(&path, config).unwrap();
    mesh.plan().ok();
}

#[test]
fn limit_seats_that_no_node_in_reach_has_heard_of_are_overlooked() {
    let (mesh, _) = with_only_removed_seats_listed(0);
    let status = mesh.status_when("the nodes answer", |it| {
        it["cells"][0]["reason"].to_string().contains("[0, 1, 2] started anew, with no state")
    });
    assert_eq!(status["cells"][0]["verdict"], "closed");
    eventually("the cell serves all the same", || {
        mesh.local.nodes()[3].status(TIMEOUT).ok().filter(|it| it.condition == Condition::Open)
    });
}

#[test]
fn a_cell_is_called_closed_only_on_the_condition_that_the_config_lists_every_seat() {
    let (mesh, config) = with_only_removed_seats_listed(0);
    let path = mesh.dir.join("tallyguard.toml");
    let status = mesh.status_when("the nodes answer", |it| it["cells"][0]["verdict"] == "closed");
    let cell = &status["cells"][0];
    assert_eq!(cell["covers"], serde_json::json!([0, 1, 2]));
    let reason = cell["reason"].as_str().unwrap();
    let proviso = "if the config's seats [0, 1, 2] are all that the cell has, a majority of";
    assert!(reason.starts_with(proviso) && reason.contains("recovery"), "{reason}");

    // One of the cell's present seats is enough.
    let (second_new, _) = config.match_indices("[[cell.seat]]").nth(4).unwrap();
    fs::write(&path, &config[..second_new]).unwrap();
    assert_eq!(mesh.status()["cells"][0]["open"], true);
}

/// Seats 3 and 4 could be a majority, and only the nodes know of them.
fn with_unlisted_spares() -> Local {
    let mesh = Local::start(|it| it.cells = vec![CellPlan::new(3, 2)]);
    mesh.sign_a_halt();
    let path = mesh.dir.join("tallyguard.toml");
    let config = fs::read_to_string(&path).unwrap();
    let (first_spare, _) = config.match_indices("[[cell.seat]]").nth(3).unwrap();
    fs::write(&path, &config[..first_spare]).unwrap();
    mesh
}

#[test]
fn late_answers_do_not_hide_the_seats_that_the_config_lacks() {
    let mesh = with_unlisted_spares();
    let _middleman = Middleman::new(&mesh, |_, request, reply| {
        if matches!(request, AdminRequest::Status) {
            std::thread::sleep(std::time::Duration::from_millis(2500));
        }
        reply
    });
    let drafted = mesh.operator("recover draft-halt late.json").ok().stderr;
    mesh.operator("recover halt halt.json").fails(3, "seats [3, 4] did not answer");
    assert!(drafted.contains("will not halt seat 4: the config lacks it"), "{drafted}");
}

#[test]
fn a_seat_that_answers_just_after_a_slow_majority_is_not_taken_for_dark() {
    let mesh = three_nodes();
    mesh.sign_a_halt();
    let _middleman = Middleman::new(&mesh, |seat, request, reply| {
        let slow = if matches!(request, AdminRequest::Status) { 2000 } else { 0 };
        let slower = if seat == 0 { 600 } else { 0 };
        std::thread::sleep(std::time::Duration::from_millis(slow + slower));
        reply
    });
    let said = mesh.operator("recover halt halt.json").ok().stdout;
    assert!(said.contains("seat 0 says that it has halted"), "{said}");
}

#[test]
fn a_halt_is_not_called_done_if_a_node_that_halted_kept_its_seats_to_itself() {
    let mesh = three_nodes();
    mesh.sign_a_halt();
    let _middleman = Middleman::intercepting(&mesh, |seat, node, request| match request {
        AdminRequest::Status if seat == 0 => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    mesh.operator("recover halt halt.json").fails(3, "seats [0] halted without showing");
}

#[test]
fn a_repeated_halt_does_not_succeed_for_want_of_the_nodes_that_it_has_halted() {
    let mesh = with_unlisted_spares();
    mesh.operator("recover halt halt.json").fails(3, "seats [3, 4] did not answer");
    mesh.local.nodes().iter().for_each(|node| node.kill());
    let restarted = &mesh.nodes()[0];
    restarted.start().unwrap();
    eventually("it answers", || restarted.status(TIMEOUT).ok());
    for command in ["recover halt halt.json", "recover halt"] {
        mesh.operator(command).fails(3, "no node showed which seats");
    }
}

/// Seat 0 answers as if it had been cut off before seats 3 and 4 were added, and the other two as
/// removed nodes that run again. Nothing else reaches a node, since the real ones know all five.
#[test]
fn a_halt_says_that_it_covers_only_the_seats_that_the_nodes_have_heard_of() {
    let mesh = with_unlisted_spares();
    let _middleman = Middleman::intercepting(&mesh, |seat, node, request| match request {
        AdminRequest::Status => {
            let AdminReply::Status(mut status) = ask(node, request, TIMEOUT).ok()? else {
                return None;
            };
            (status.condition, status.leader) = (Condition::NoMajority, None);
            status.view.take_if(|_| seat != 0);
            status.view.iter_mut().for_each(|view| view.seats.truncate(3));
            Some(AdminReply::Status(status))
        }
        AdminRequest::RootHalt(_) if seat == 0 => Some(AdminReply::Done),
        AdminRequest::Keeper | AdminRequest::Parking => ask(node, request, TIMEOUT).ok(),
        _ => Some(AdminReply::Refused("the node has no majority".into())),
    });
    // On a busy machine, one run may fail for want of an answer.
    let said = eventually("the halt is called done", || {
        Some(mesh.operator("recover halt halt.json --timeout 60")).filter(|it| it.code == Some(0))
    });
    let proviso = "covers seats [0, 1, 2]. The cell has stopped only if it has no others";
    assert!(said.stdout.contains(proviso), "{}", said.stdout);
}

/// The survivor could have missed an order that left three voters.
#[test]
fn one_survivors_count_of_five_voters_does_not_make_two_silent_seats_a_minority() {
    let mesh = Local::start(|it| it.cells = vec![CellPlan::new(5, 0)]);
    mesh.sign_a_halt();
    (0..4).for_each(|seat| crate::support::freeze(mesh.nodes()[seat].pid().unwrap()));
    for node in &mesh.nodes()[2..4] {
        node.kill();
        node.start().unwrap();
    }
    mesh.operator("recover halt halt.json --timeout 10").fails(3, "could be a majority");
}

#[test]
fn a_node_that_joins_between_its_status_and_the_order_is_not_called_empty() {
    let mesh = three_nodes();
    mesh.sign_a_halt();
    let has_joined = std::sync::OnceLock::new();
    let _middleman = Middleman::intercepting(&mesh, move |seat, node, request| match request {
        AdminRequest::RootHalt(_) if seat == 2 => {
            has_joined.get_or_init(|| ());
            Some(AdminReply::Refused("it has restarted".into()))
        }
        _ => match ask(node, request, TIMEOUT).ok()? {
            AdminReply::Status(mut status) if seat == 2 && has_joined.get().is_none() => {
                status.view = None;
                Some(AdminReply::Status(status))
            }
            reply => Some(reply),
        },
    });
    mesh.operator("recover halt halt.json").fails(3, "seats [2] still run");
}
