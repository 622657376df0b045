//! Operator commands, with a hostile network between them and the nodes.

mod moves;
mod verdicts;

use crate::support::{Local, Outcome, TIMEOUT, eventually, run};
use serde_json::json;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use tallyguard_control::admin_client::{ask, ask_for_activation};
use tallyguard_dev::CellPlan;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::records::floor_records::highest_in_any_cell;
use tallyguard_ops::records::register::Register;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::{OrderRefused, SignedOrder};
use tallyguard_protocol::wire;
use tallyguard_supervisor::supervisor::FirstLaunch;

/// Turns a seat's index, its node's address and a request into what the operator hears.
type Lie = dyn Fn(usize, &str, &AdminRequest) -> Option<AdminReply> + Send + Sync;

/// Points the config's client addresses at relays that tell `lie`, until it is dropped.
pub struct Middleman<'a> {
    mesh: &'a Local,
    true_config: String,
}

impl<'a> Middleman<'a> {
    /// Passes each request on. `lie` also gets the node's true reply.
    pub fn new(
        mesh: &'a Local,
        lie: impl Fn(usize, &AdminRequest, AdminReply) -> AdminReply + Send + Sync + 'static,
    ) -> Self {
        Self::intercepting(mesh, move |seat, node, request| {
            Some(lie(seat, request, ask(node, request, TIMEOUT).ok()?))
        })
    }

    pub fn intercepting(
        mesh: &'a Local,
        lie: impl Fn(usize, &str, &AdminRequest) -> Option<AdminReply> + Send + Sync + 'static,
    ) -> Self {
        let path = mesh.dir.join("tallyguard.toml");
        let (true_config, lie) = (std::fs::read_to_string(&path).unwrap(), Arc::new(lie));
        let mut config = true_config.clone();
        for (seat, node) in mesh.local.nodes().iter().enumerate() {
            let (listener, lie) = (TcpListener::bind("127.0.0.1:0").unwrap(), lie.clone());
            let (node, relay) = (node.addresses.client.to_string(), listener.local_addr().unwrap());
            config = config.replace(&format!("\"{node}\""), &format!("\"{relay}\""));
            std::thread::spawn(move || {
                listener.incoming().flatten().for_each(|link| _ = pass(link, &node, seat, &*lie));
            });
        }
        std::fs::write(path, config).unwrap();
        Self { mesh, true_config }
    }
}

impl Drop for Middleman<'_> {
    fn drop(&mut self) {
        std::fs::write(self.mesh.dir.join("tallyguard.toml"), &self.true_config).unwrap();
    }
}

fn pass(mut link: TcpStream, node: &str, seat: usize, lie: &Lie) -> Option<()> {
    let (mut received, mut chunk) = (Vec::new(), [0; 4096]);
    while Envelope::read(&mut &received[..]).ok()?.is_none() {
        let length = link.read(&mut chunk).ok().filter(|&length| length > 0)?;
        received.extend_from_slice(&chunk[..length]);
    }
    let envelope = Envelope::read(&mut &received[..]).ok()??;
    let (kind, reply) = if envelope.kind == Kind::Hello {
        (Kind::Welcome, ask_for_activation(node, TIMEOUT).ok()?)
    } else {
        let request = wire::ADMIN.decode(envelope.body).ok()?;
        (Kind::AdminReply, wire::ADMIN.encode(&lie(seat, node, &request)?))
    };
    let mut bytes = Vec::new();
    Envelope { kind, body: &reply, ..envelope }.write(&mut bytes);
    link.write_all(&bytes).ok()
}

fn three_nodes() -> Local {
    Local::start(|options| options.cells = vec![CellPlan::new(3, 0)])
}

fn command(mesh: &Local, words: &str) -> Outcome {
    run(&mut mesh.command(&words.split(' ').collect::<Vec<_>>()))
}

/// Returns the numbers of the orders that it gets to see.
fn misstate_next_order(mesh: &Local, next_order: u64) -> (Middleman<'_>, Arc<Mutex<Vec<u64>>>) {
    let seen = Arc::<Mutex<Vec<u64>>>::default();
    let noted = seen.clone();
    let middleman = Middleman::new(mesh, move |_, request, mut reply| {
        if let AdminRequest::Order(order) = request {
            noted.lock().unwrap().push(order.unverified().sequence);
        }
        if let AdminReply::Status(status) = &mut reply {
            status.view.iter_mut().for_each(|view| view.next_order = next_order);
        }
        reply
    });
    (middleman, seen)
}

#[test]
fn a_false_status_gets_no_order_signed_for_a_past_or_a_future_number() {
    let mesh = three_nodes();
    command(&mesh, "order cancel-permit").ok();
    for (stated, next) in [(1, 2), (50, 3)] {
        let (_middleman, seen) = misstate_next_order(&mesh, stated);
        assert_eq!(command(&mesh, "order next --json").ok().json()["sequence"], next);
        command(&mesh, "order cancel-permit").ok();
        let seen = seen.lock().unwrap();
        assert!(!seen.is_empty() && seen.iter().all(|&number| number == next), "{seen:?}");
    }
}

#[test]
fn an_order_that_was_signed_offline_gets_the_same_checks() {
    let mesh = three_nodes();
    let (_middleman, seen) = misstate_next_order(&mesh, 9);
    command(&mesh, "order cancel-permit --sequence 9 --out early").ok();
    command(&mesh, "order submit early").fails(1, "next is number 1");
    command(&mesh, "order node-floor 20 --yes --sequence 1 --out floor").ok();
    command(&mesh, "order submit floor").fails(2, "run a version below 20");
    assert!(seen.lock().unwrap().is_empty());
}

/// Runs a command whose order no node gets, and returns that order.
fn withhold(mesh: &Local, words: &str) -> AdminRequest {
    let kept = Arc::<Mutex<Option<AdminRequest>>>::default();
    let keeper = kept.clone();
    let _middleman = Middleman::intercepting(mesh, move |_, node, request| match request {
        AdminRequest::Order(_) => {
            *keeper.lock().unwrap() = Some(request.clone());
            None
        }
        _ => ask(node, request, TIMEOUT).ok(),
    });
    command(mesh, &format!("{words} --timeout 2")).fails(3, "may yet take effect");
    kept.lock().unwrap().take().unwrap()
}

fn deliver(mesh: &Local, order: &AdminRequest) -> Result<(), OrderRefused> {
    let nodes = mesh.local.dir().cell(None).unwrap().client_addresses();
    eventually("the leader decides", || {
        nodes.iter().find_map(|node| match ask(node, order, TIMEOUT).ok()? {
            AdminReply::Receipt(receipt) => Some(receipt.statement.unverified().outcome.clone()),
            _ => None,
        })
    })
}

#[test]
fn an_order_that_timed_out_stays_in_sight_until_it_is_withdrawn_or_has_landed() {
    let mesh = three_nodes();
    mesh.kv("ledger", &mesh.scratch("disk")).booted();
    let unanswered = || mesh.status()["cells"][0]["unanswered_orders"].clone();

    let retire = withhold(&mesh, "order retire --volume ledger --yes");
    assert!(command(&mesh, "status").ok().stdout.contains("orders [1] got no receipt"));
    assert!(command(&mesh, "order list").ok().stderr.contains("may yet take effect"));
    assert!(command(&mesh, "order withdraw").ok().stderr.contains("never took effect"));
    assert_eq!(deliver(&mesh, &retire), Err(OrderRefused::Sequence { next: 2 }));
    assert_eq!(unanswered(), json!([]));

    let handover = withhold(&mesh, "order set-program heir --volume ledger --yes");
    assert_eq!((unanswered(), deliver(&mesh, &handover)), (json!([2]), Ok(())));
    let said = command(&mesh, "order cancel-permit").ok().stderr;
    assert!(said.contains("order 2 (set-program), which got no receipt, WAS CARRIED"), "{said}");
    let entry = Register::read(&mesh.dir).unwrap().get("ledger").unwrap().unwrap();
    assert_eq!((unanswered(), entry.program.as_deref()), (json!([]), Some("heir")));

    let listed = command(&mesh, "order list --json").ok().json();
    let kinds = listed["orders"].as_array().unwrap().iter().map(|order| &order["kind"]);
    assert_eq!(Vec::from_iter(kinds), ["withdraw", "set-program", "permit"]);
}

#[test]
fn a_withdrawn_revocation_is_not_called_void_while_a_recovery_would_carry_it() {
    let mesh = three_nodes();
    withhold(&mesh, "order revoke-machine host --yes");
    let said = command(&mesh, "order withdraw").ok().stderr;
    let file = said.split('"').nth(1).expect(&said);
    assert!(said.contains("still pending in this directory"), "{said}");
    std::fs::remove_file(file).unwrap();
    assert!(highest_in_any_cell(&mesh.dir).unwrap().revoked.is_empty());
}

#[test]
fn an_order_whose_receipt_is_lost_behind_another_order_is_not_given_twice() {
    let mesh = three_nodes();
    command(&mesh, "order cancel-permit --sequence 2 --out rival").ok();
    let rival = SignedOrder::load(&mesh.scratch("rival")).unwrap();
    let _middleman = Middleman::intercepting(&mesh, move |_, node, request| {
        let reply = ask(node, request, TIMEOUT).ok()?;
        if matches!(&reply, AdminReply::Receipt(it) if it.statement.unverified().outcome.is_ok()) {
            ask(node, &AdminRequest::Order(Box::new(rival.clone())), TIMEOUT).ok()?;
            return None;
        }
        Some(reply)
    });
    let done = command(&mesh, "order volume-limit 100 --json").ok().json();
    assert_eq!(done["orders"][0]["sequence"], 1);
    assert_eq!(command(&mesh, "order next --json").ok().json()["sequence"], 3);
}

#[test]
fn a_leader_whose_every_receipt_is_slow_is_heard_in_the_end() {
    let mesh = three_nodes();
    let _middleman = Middleman::new(&mesh, |_, _, reply| {
        if matches!(reply, AdminReply::Receipt(_)) {
            std::thread::sleep(std::time::Duration::from_millis(2100));
        }
        reply
    });
    command(&mesh, "order cancel-permit --timeout 120").ok();
}

#[test]
fn the_receipt_for_a_permit_that_has_ended_lets_no_node_stop() {
    let mesh = three_nodes();
    mesh.healthy();
    command(&mesh, "order permit 0 --sequence 1 --out permit").ok();
    command(&mesh, "order submit permit").ok();
    let node = &mesh.local.nodes()[0];
    node.kill();
    node.start().unwrap();
    mesh.status_when("the permit ends", |status| {
        status["healthy"] == true && status["cells"][0]["view"]["permit"].is_null()
    });
    command(&mesh, "order submit permit").fails(1, "has already ended");
}

#[test]
fn a_replayed_offer_counts_as_absent_and_the_plan_says_what_is_unproven() {
    let mesh = three_nodes();
    let (nodes, cell) = (mesh.local.nodes(), mesh.local.dir().cell(None).unwrap());
    nodes.iter().for_each(|node| node.kill());
    let recover = FirstLaunch::Recover(Box::new(cell.charter().unwrap()));
    nodes.iter().for_each(|node| node.start_to(recover.clone()).unwrap());
    let request = AdminRequest::Offer { nonce: Hash::random() };
    let recorded = ask(&cell.client_addresses()[2], &request, TIMEOUT).unwrap();

    let _middleman = Middleman::new(&mesh, move |seat, _, reply| {
        if seat == 2 && matches!(reply, AdminReply::Offer(_)) { recorded.clone() } else { reply }
    });
    command(&mesh, "recover plan --dry-run --timeout 0.1").fails(1, "seats [2] made no offer");
    let plan = command(&mesh, "recover plan --dry-run --timeout 0.1 --without 2").ok().stdout;
    for expected in ["an old offer was replayed", "MISSING", "LEFT OUT", "On seats [0, 1, 2]"] {
        assert!(plan.contains(expected), "{plan}");
    }
}

#[test]
fn a_replayed_page_cannot_hide_an_event_or_a_volume() {
    let mesh = three_nodes();
    let node = &mesh.local.dir().cell(None).unwrap().client_addresses()[0];
    let nonce = Hash::random();
    let [no_events, no_volumes] = [
        AdminRequest::DetailedEvents { nonce, after: 0 },
        AdminRequest::Volumes { nonce, after: None },
    ]
    .map(|request| ask(node, &request, TIMEOUT).unwrap());
    mesh.kv("ledger", &mesh.scratch("disk")).booted();

    let _middleman = Middleman::new(&mesh, move |_, _, reply| match reply {
        AdminReply::DetailedEvents(_) => no_events.clone(),
        AdminReply::Volumes(_) => no_volumes.clone(),
        reply => reply,
    });
    for line in ["events --timeout 1", "volume list --timeout 1"] {
        command(&mesh, line).fails(3, "gave no answer");
    }
}
