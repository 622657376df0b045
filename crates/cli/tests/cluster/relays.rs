//! Real programs behind a real agent and gateways, while parts of the way fail.

mod names;
mod reload;
mod stalled_disk;
mod store_names;

use crate::support::{
    BINARY, Local, Process, Program, Signal, Slot, eventually, run, signal, tallyguard,
};
use serde_json::json;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::Duration;
use tallyguard_adversary::net::Forger;
use tallyguard_dev::{CellPlan, Reserved};
use tallyguard_platform::tied_command;
use tallyguard_protocol::envelope::{HEADER_LEN, Kind};
use tallyguard_protocol::ids::Route;
use tallyguard_sdk::TcpLink;

fn small_mesh(gateways: usize) -> Local {
    Local::start(|options| {
        options.cells = vec![CellPlan::new(3, 0)];
        options.gateways = gateways;
    })
}

/// Sends writes, lets `fault` strike while they are on their way, and expects an ack for each.
fn write_through(kv: &mut Program, fault: impl FnOnce()) {
    for n in 0..50 {
        kv.send(&json!({"op": "put", "key": "n", "value": n.to_string()}));
    }
    fault();
    for _ in 0..50 {
        let answer = kv.receive().unwrap();
        assert_eq!(answer["ok"], true, "{answer}");
    }
    assert_eq!(kv.get("n").as_deref(), Some("49"));
}

#[test]
fn no_write_fails_when_any_gateway_or_the_leader_does() {
    let mesh = small_mesh(3);
    let mut kv = mesh.kv("orders", &mesh.scratch("disk")).booted();
    let gateways = mesh.local.gateway_pids();
    // The agent's choice is its own, so each gateway in turn is left as the only one.
    for survivor in gateways {
        let others = || gateways.iter().filter(|&pid| pid != survivor);
        write_through(&mut kv, || others().for_each(|&pid| signal(pid, Signal::STOP)));
        others().for_each(|&pid| signal(pid, Signal::CONT));
    }
    write_through(&mut kv, || gateways[1..].iter().for_each(|&pid| signal(pid, Signal::KILL)));

    for failure in [Signal::KILL, Signal::STOP] {
        mesh.healthy();
        let leader = mesh.node_pid(mesh.leader());
        write_through(&mut kv, || signal(leader, failure));
    }
}

/// Gives the mesh's programs an agent of their own that dials `nodes`, and returns its address.
fn replace_agent(mesh: &Local, nodes: &[String], open_files: u32) -> (Process, String) {
    let mut command = Command::new("sh");
    command.arg("-c").arg(format!(r#"ulimit -n {open_files} && exec "$0" "$@""#)).arg(BINARY);
    command.args(["agent", "--listen", "127.0.0.1:0", "--cell", &nodes.join(",")]);
    let (agent, address) = start_relay(&mut command);
    point_programs_at(mesh, &address);
    (agent, address)
}

pub fn start_relay(command: &mut Command) -> (Process, String) {
    let mut relay = Process::spawn(command);
    let address = relay.read_line().unwrap().strip_prefix("ready ").unwrap().to_owned();
    (relay, address)
}

pub fn point_programs_at(mesh: &Local, agent: &str) {
    let config = mesh.dir.join("tallyguard.toml");
    let text = std::fs::read_to_string(&config).unwrap();
    let quoted = |address: &str| format!("\"{address}\"");
    let text = text.replace(&quoted(&mesh.local.agent().to_string()), &quoted(agent));
    std::fs::write(&config, text).unwrap();
}

fn client_ports(mesh: &Local) -> Vec<String> {
    mesh.local.nodes().iter().map(|node| node.addresses.client.to_string()).collect()
}

#[test]
fn an_agent_with_more_callers_than_files_still_redials_its_nodes() {
    let mesh = small_mesh(0);
    let (_agent, address) = replace_agent(&mesh, &client_ports(&mesh), 128);
    let mut kv = mesh.kv("orders", &mesh.scratch("disk")).booted();
    let callers: Vec<_> = (0..200).map(|_| TcpStream::connect(&address).unwrap()).collect();
    for node in mesh.local.nodes() {
        node.kill();
        node.start().unwrap();
        mesh.healthy();
    }
    write_through(&mut kv, || {});
    assert_eq!(callers.last().unwrap().read(&mut [0]).unwrap(), 0, "it was turned away");
    drop(callers);
    mesh.kv("other", &mesh.scratch("other")).booted();
}

#[test]
fn a_leader_that_only_its_peers_can_reach_stops_no_program_and_makes_way() {
    let mesh = small_mesh(0);
    mesh.healthy();
    let (leader, mut nodes) = (mesh.leader(), client_ports(&mesh));
    let nobody_listens = Reserved::new(0).unwrap();
    let real = std::mem::replace(&mut nodes[leader], nobody_listens.agent.to_string());
    let config = mesh.dir.join("tallyguard.toml");
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(&config, text.replace(&real, &nodes[leader])).unwrap();
    signal(mesh.local.agent_pid(), Signal::KILL);
    let _agent = replace_agent(&mesh, &nodes, 1024);

    write_through(&mut mesh.kv("orders", &mesh.scratch("disk")).booted(), || {});
    eventually("another node leads", || (mesh.leader() != leader).then_some(()));
    let seat = mesh.status()["nodes"][leader]["seat"].to_string();
    run(&mut mesh.command(&["order", "permit", &seat])).ok();
}

/// The cell that a node names when it is dialled.
fn route_of(node: &str) -> Route {
    let mut header = [0; HEADER_LEN];
    TcpStream::connect(node).unwrap().read_exact(&mut header).unwrap();
    Route(header[6..14].try_into().unwrap())
}

#[test]
fn forgers_among_the_nodes_and_gateways_are_soon_sent_next_to_nothing() {
    const WRITES: u64 = 600;
    let mesh = small_mesh(0);
    mesh.healthy();
    let nodes = client_ports(&mesh);
    let config = std::fs::read(mesh.dir.join("tallyguard.toml")).unwrap();
    for response in [Kind::Reply, Kind::Busy, Kind::Redirect] {
        let forgers = [(); 3].map(|()| Forger::open(route_of(&nodes[0]), response).unwrap());
        let [first, second, third] = forgers.each_ref().map(|it| it.address().to_string());
        let relay = |kind, flag, upstreams: &[String]| {
            start_relay(tallyguard().args([
                kind,
                "--listen",
                "127.0.0.1:0",
                flag,
                &upstreams.join(","),
            ]))
        };
        let gateway = relay("gateway", "--cell", &[&[first, second], &nodes[..]].concat());
        let agent = relay("agent", "--gateway", &[third, gateway.1.clone()]);
        std::fs::write(mesh.dir.join("tallyguard.toml"), &config).unwrap();
        point_programs_at(&mesh, &agent.1);

        let volume = format!("volume-{}", response as u8);
        let began = std::time::Instant::now();
        let mut kv = mesh.kv(&volume, &mesh.scratch(&volume)).booted();
        (0..WRITES).for_each(|n| _ = kv.put("n", &n.to_string()));
        let forged: u64 = forgers.iter().map(Forger::forged).sum();
        // A link that refuses is tried again every 2 s, which adds up if the machine is slow.
        // But forgeries that stall their writes must not earn their own allowance.
        let took = began.elapsed().as_secs();
        let most = WRITES / 10 + (took.clamp(10, 130) - 10) / 2 * forgers.len() as u64;
        assert!((1..most).contains(&forged), "{forged} met with {response:?} in {took} s");
    }
}

#[test]
fn a_program_whose_agent_serves_another_mesh_is_told_so() {
    let (home, other) = (small_mesh(0), small_mesh(1));
    let config = home.dir.join("tallyguard.toml");
    let text = std::fs::read_to_string(&config).unwrap();
    let agent = |mesh: &Local| format!("\"{}\"", mesh.local.agent());
    std::fs::write(&config, text.replace(&agent(&home), &agent(&other))).unwrap();
    let mut command = home.run_command("kv", "orders", &home.scratch("disk"));
    let refused = Program::start(command.args(["--timeout", "5"]));
    assert!(refused.boot["message"].as_str().unwrap().contains("wrong mesh"), "{}", refused.boot);
    refused.refused("unavailable", 3);
}

#[test]
fn a_bad_address_is_named() {
    let args = ["gateway", "--listen", "127.0.0.1:0", "--cell", "127.0.0.1:7400,node-2"];
    run(tallyguard().args(args)).fails(2, "\"node-2\" is not an address");
}

/// Names a scratch directory in such a run.
const INSIDE: &str = "TEST_HAS_OWN_NETWORK";

/// Runs the test again, in a network and with mounts of its own. Returns whether this is that run.
///
/// The test's command comes right after the shell's words in `launch`.
fn has_own_network(test: &str, launch: &str) -> bool {
    if std::env::var_os(INSIDE).is_some() {
        return true;
    }
    let (_slot, scratch) = (Slot::take(), tempfile::tempdir().unwrap());
    let isolated = || {
        let mut unshare = tied_command("unshare");
        let script = format!(r#"ip link set lo up && {launch} "$@""#);
        unshare.args(["-Urnm", "sh", "-c", &script, "sh"]).env(INSIDE, scratch.path());
        unshare
    };
    if isolated().arg("true").status().is_ok_and(|it| it.success()) {
        let mut again = isolated();
        let ran = again.arg(std::env::current_exe().unwrap()).args(["--exact", test]).output();
        let said = String::from_utf8(ran.unwrap().stdout).unwrap();
        assert!(said.contains("ok. 1 passed"), "{said}");
    } else {
        let warning =
            "SKIPPED a test of the network: `unshare -Urnm` cannot set up a network here\n";
        std::io::stderr().write_all(warning.as_bytes()).unwrap();
    }
    false
}

/// Those that the kernel gives to outgoing connections.
const PORTS: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// How many TCP connections this network has begun.
fn dials() -> String {
    let counters = std::fs::read_to_string("/proc/net/snmp").unwrap();
    let rows: Vec<_> = counters.lines().filter(|row| row.starts_with("Tcp:")).collect();
    let mut columns = rows[0].split(' ').zip(rows[1].split(' '));
    columns.find(|(name, _)| *name == "ActiveOpens").unwrap().1.into()
}

/// Has `dial` call a closed port from that same port, and then starts a server there.
#[track_caller]
fn assert_leaves_the_port_free<T>(port: u16, dial: impl FnOnce(SocketAddr) -> T) {
    std::fs::write(PORTS, format!("{port} {port}")).unwrap();
    let (address, before) = (SocketAddr::from(([127, 0, 0, 1], port)), dials());
    let _caller = dial(address);
    eventually("it has dialled", || (dials() != before).then_some(()));
    // This is well short of the minute for which a closed connection keeps its port.
    assert!((0..15).any(|_| tallyguard_daemon::bind(address).is_ok()), "port {port} is taken");
}

#[test]
fn no_caller_keeps_a_servers_port_by_connecting_to_itself() {
    let launch = format!("echo 40000 40000 > {PORTS} && exec");
    if !has_own_network("relays::no_caller_keeps_a_servers_port_by_connecting_to_itself", &launch) {
        return;
    }
    assert_leaves_the_port_free(40002, |agent| {
        let link = TcpLink::connect(agent).unwrap();
        tallyguard_sdk::Link::send(&link, tallyguard_protocol::envelope::Envelope::complaint(0));
        link
    });
    assert_leaves_the_port_free(40004, |node| {
        let mut agent = tallyguard();
        start_relay(agent.args([
            "agent",
            "--listen",
            "127.0.0.1:7400",
            "--cell",
            &node.to_string(),
        ]))
    });
    for (port, ip) in [(40006, [127, 0, 0, 1]), (40008, [0; 4])] {
        let dial = |_| tallyguard_daemon::connect(&[(ip, port).into()], Duration::from_secs(60));
        assert_leaves_the_port_free(port, dial);
    }
}
