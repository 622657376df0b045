//! `status` says only what was proved, and no command waits for a dark seat that it can do without.

use crate::middleman::Middleman;
use crate::support::{Load, Local, Outcome, Process, Signal, TIMEOUT};
use crate::support::{delay_syncs, eventually, freeze, run, signal};
use serde_json::Value;
use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use tallyguard_control::admin_client::ask;
use tallyguard_dev::CellPlan;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_supervisor::supervisor::FirstLaunch;

fn three_nodes() -> Local {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    mesh.healthy();
    mesh
}

fn command(mesh: &Local, words: &str) -> Outcome {
    run(&mut mesh.command(&Vec::from_iter(words.split(' '))))
}

fn cell_within(mesh: &Local, seconds: u32) -> Value {
    command(mesh, &format!("status --json --timeout {seconds}")).ok().json()["cells"][0].take()
}

#[test]
fn hosts_that_replay_all_that_a_healthy_cell_said_prove_nothing() {
    let mesh = three_nodes();
    let said = |node: &tallyguard_dev::LocalNode| {
        let challenge =
            tallyguard_recovery_rules::Challenge::new(tallyguard_protocol::ids::Hash::random());
        let ask = |request| ask(&node.addresses.client.to_string(), request, TIMEOUT).unwrap();
        let request = challenge.request();
        let is_signed = |reply: &AdminReply| matches!(reply, AdminReply::Inspection(_));
        let answer = eventually("it answers", || Some(ask(&request)).filter(is_signed));
        (ask(&AdminRequest::Status), answer)
    };
    let kept = Vec::from_iter(mesh.local.nodes().iter().map(said));
    mesh.local.nodes().iter().for_each(|node| node.kill());
    let _middleman = Middleman::intercepting(&mesh, move |seat, _, request| match request {
        AdminRequest::Status => Some(kept[seat].0.clone()),
        _ => Some(kept[seat].1.clone()),
    });
    let cell = cell_within(&mesh, 2);
    assert_eq!([&cell["open"], &cell["healthy"]], [false, false], "{cell}");
    assert_eq!(
        (&cell["verdict"], &cell["failures_tolerated"]),
        (&"out_of_reach".into(), &0.into())
    );
    command(&mesh, "status --wait --timeout 2").fails(3, "no majority has signed an answer");
}

#[test]
fn a_paused_majority_is_waited_for_and_never_called_closed() {
    let mesh = three_nodes();
    let paused = [0, 1].map(|seat| mesh.node_pid(seat));
    paused.iter().for_each(|&pid| freeze(pid));
    let said = command(&mesh, "status --timeout 2").ok().stdout;
    assert!(said.contains("NO PROOF") && said.contains("[0, 1] no answer"), "{said}");
    assert!(said.contains("stop no node") && !said.contains("recover"), "{said}");

    let (asked, probes) = std::sync::mpsc::channel();
    let _middleman = Middleman::new(&mesh, move |seat, request, reply| {
        if seat == 2 && *request == AdminRequest::Status {
            asked.send(()).ok();
        }
        reply
    });
    std::thread::scope(|scope| {
        let status = scope.spawn(|| cell_within(&mesh, 120));
        let has_persisted = (0..3).all(|_| probes.recv_timeout(TIMEOUT).is_ok());
        paused.iter().for_each(|&pid| signal(pid, Signal::CONT));
        assert!(has_persisted);
        assert_eq!(status.join().unwrap()["open"], true);
    });
}

#[test]
fn a_cell_with_slow_disks_is_proved_to_serve_while_its_voters_change() {
    let mesh = Local::with_slowable_disks(5);
    mesh.healthy();
    let load = Load::start(["a", "b", "c", "d"].map(|name| {
        let mut kv = mesh.run_command("kv", name, &mesh.scratch(name));
        kv.args(["--timeout", "120"]);
        kv
    }));
    load.progress(5);
    mesh.local.nodes().iter().for_each(|node| delay_syncs(node, 600));
    let assert_open = || {
        let cell = cell_within(&mesh, 120);
        assert!(cell["open"] == true && cell["condition"] == "open", "{cell}");
        cell
    };
    (0..4).for_each(|_| _ = assert_open());
    // A restarted voter comes back through a change of voters.
    let restarted = &mesh.local.nodes()[0];
    restarted.kill();
    restarted.start().unwrap();
    let member = eventually("it answers", || restarted.status(TIMEOUT).ok()).member.to_string();
    eventually("the new launch votes", || {
        let view = assert_open()["view"].take();
        let seat = &view["seats"][0];
        (seat["member"] == member && seat["state"] == "voter").then_some(())
    });
    load.progress(1);
    load.kill();
}

/// Stands for machines that have lost power: it takes connections, and never answers.
struct DarkSeats {
    listeners: Vec<TcpListener>,
    links: Mutex<Vec<TcpStream>>,
}

impl DarkSeats {
    fn new(seats: usize) -> Arc<Self> {
        let listeners =
            Vec::from_iter((0..seats).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
        listeners.iter().for_each(|it| it.set_nonblocking(true).unwrap());
        Arc::new(Self { listeners, links: Mutex::default() })
    }

    /// Gives the config's first seats these addresses.
    fn take_seats_of(&self, mesh: &Local) {
        let path = mesh.dir.join("tallyguard.toml");
        let (config, mut listeners) =
            (std::fs::read_to_string(&path).unwrap(), self.listeners.iter());
        let darken = |line: &str| match line.starts_with("client =").then(|| listeners.next()) {
            Some(Some(dark)) => format!("client = \"{}\"\n", dark.local_addr().unwrap()),
            _ => format!("{line}\n"),
        };
        std::fs::write(path, String::from_iter(config.lines().map(darken))).unwrap();
    }

    /// How many requests to these seats have not been given up.
    fn awaited(&self) -> usize {
        let mut links = self.links.lock().unwrap();
        links.extend(self.listeners.iter().flat_map(|it| it.incoming().map_while(Result::ok)));
        links.retain_mut(|link| {
            link.set_nonblocking(true).unwrap();
            link.read_to_end(&mut Vec::new()).is_err()
        });
        links.len()
    }
}

#[test]
fn other_seats_are_asked_before_a_dark_one_has_been_given_up() {
    let (mesh, dark) = (three_nodes(), DarkSeats::new(1));
    let seen = dark.clone();
    let _middleman = Middleman::intercepting(&mesh, move |_, node, request| {
        let is_served = seen.awaited() > 0 || *request == AdminRequest::Status;
        is_served.then(|| ask(node, request, TIMEOUT).ok())?
    });
    dark.take_seats_of(&mesh);
    for words in ["order cancel-permit", "volume list", "events"] {
        command(&mesh, words).ok();
    }
    assert_eq!(cell_within(&mesh, 30)["open"], true);
}

#[test]
fn the_roots_halt_does_not_wait_out_a_dark_seat_while_most_have_the_state() {
    let mesh = three_nodes();
    freeze(mesh.node_pid(0));
    let first_line = |words: &str| {
        let words = Vec::from_iter(words.split(' ').chain(["--json", "--timeout", "86400"]));
        Process::spawn(&mut mesh.command(&words)).read_line().expect("it prints its result")
    };
    first_line("recover draft-halt halt.json");
    mesh.local.keys().sign_file(&mesh.scratch("halt.json")).unwrap();
    first_line("recover halt halt.json");
    for node in &mesh.local.nodes()[1..] {
        eventually("it has halted", || node.status(TIMEOUT).is_err().then_some(()));
    }
}

#[test]
fn a_halt_of_survivors_waits_for_a_dark_zone_only_once() {
    let (mesh, dark) = (three_nodes(), DarkSeats::new(2));
    mesh.local.nodes()[..2].iter().for_each(|node| node.kill());
    let seen = dark.clone();
    let _middleman = Middleman::intercepting(&mesh, move |_, node, request| {
        if matches!(request, AdminRequest::HaltIfClosed(_)) {
            // Each dark seat has been asked for a challenge, and has been sent the order.
            eventually("neither was waited out", || (seen.awaited() >= 4).then_some(()));
        }
        ask(node, request, TIMEOUT).ok()
    });
    dark.take_seats_of(&mesh);
    let said = command(&mesh, "recover halt").fails(3, "seats [0, 1] did not answer").stdout;
    assert!(said.contains("seat 2 says that it has halted"), "{said}");
}

#[test]
fn hosts_that_pass_the_challenge_on_to_another_cell_prove_nothing() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    mesh.healthy();
    let other = mesh.local.nodes()[3].addresses.client.to_string();
    let _middleman = Middleman::intercepting(&mesh, move |_, node, request| {
        let is_challenge = matches!(request, AdminRequest::Inspect { .. });
        ask(if is_challenge { &other } else { node }, request, TIMEOUT).ok()
    });
    let cell = cell_within(&mesh, 2);
    assert_eq!((&cell["open"], &cell["verdict"]), (&false.into(), &"out_of_reach".into()));
}

/// The others report on their logs only while the dark seat's offer is still awaited.
#[test]
fn a_plan_does_not_wait_out_a_dark_seat_that_it_leaves_out() {
    let (mesh, dark) = (three_nodes(), DarkSeats::new(1));
    let charter = Box::new(mesh.local.charters()[0].clone());
    mesh.local.nodes().iter().for_each(|node| node.kill());
    for node in &mesh.local.nodes()[1..] {
        node.start_to(FirstLaunch::Recover(charter.clone())).unwrap();
    }
    let seen = dark.clone();
    let _middleman = Middleman::intercepting(&mesh, move |_, node, request| {
        let is_served = seen.awaited() > 0 || *request != AdminRequest::LogReport;
        is_served.then(|| ask(node, request, TIMEOUT).ok())?
    });
    dark.take_seats_of(&mesh);
    command(&mesh, "recover plan --without 0").ok();
}
