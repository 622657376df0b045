//! Seats and gateways that have names, in a network whose `/etc/hosts` and name server are the test's.

use super::{has_own_network, start_relay};
use crate::support::rehearsal::Rehearsal;
use crate::support::{Signal, descendants, eventually, freeze, is_alive, signal, tallyguard};
use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::time::Duration;
use tallyguard_adversary::net::{TimeRelay, TimeTrick};
use tallyguard_time::TimeServers;

/// A name server that is silent holds a lookup for longer than a test may wait. A platform that ran
/// as this namespace's root would look for other users in it.
pub(super) const WITH_OWN_NAMES: &str = r#"(cd "$TEST_HAS_OWN_NETWORK" &&
    printf 'nameserver 127.0.0.53\noptions timeout:30 attempts:5\n' > resolv.conf &&
    echo 'hosts: files dns' > nsswitch.conf && : > hosts &&
    for file in *; do mount --bind $file /etc/$file || exit; done) &&
    echo 0 > /proc/sys/net/ipv4/ip_unprivileged_port_start &&
    RESOLV_MULTI=on exec unshare -U --map-user=1000 --map-group=1000"#;

/// Gives the seats names, and restarts what dials them. The operator keeps a copy of `/etc/hosts`.
fn name_the_seats(operator: &mut Rehearsal) {
    operator.shell(
        r#"for n in 1 2 3 11 12 13; do echo "127.0.0.$n node-$n.test"; done | tee hosts > /etc/hosts
        sed -Ei '/^(client|peer|gateways)/ s/127\.[0-9]+\.[0-9]+\.([0-9]+)/node-\1.test/g' mesh/tallyguard.toml
        publish
        tallyguard() {
          unshare -Urm sh -c 'mount --bind hosts /etc/hosts && exec tallyguard "$@"' sh "$@"
        }
        for n in 1 2 3; do ssh node-$n systemctl restart tallyguard-node; done
        for n in 1 2; do ssh node-$n systemctl restart tallyguard-gateway@7403; done
        ssh host-1 systemctl restart tallyguard-agent"#,
    );
}

fn node_of(operator: &Rehearsal, seat: usize) -> Option<u32> {
    let platform = fs::read_to_string(operator.path(&format!("node-{seat}/platform.pid"))).unwrap();
    let is_node = |&pid: &u32| {
        let name = fs::read_to_string(format!("/proc/{pid}/comm"));
        is_alive(pid) && name.is_ok_and(|name| name == "tallyguard-node\n")
    };
    descendants(platform.trim().parse().unwrap()).into_iter().find(is_node)
}

fn await_health(operator: &mut Rehearsal) {
    let status = "tallyguard status --json --timeout 5 || true";
    eventually("the cell is healthy", || {
        let said: serde_json::Value = serde_json::from_str(&operator.shell(status)).ok()?;
        (said["healthy"] == true).then_some(())
    });
}

fn crash(operator: &mut Rehearsal, seat: usize) {
    let old = node_of(operator, seat).unwrap();
    signal(old, Signal::KILL);
    eventually("the node is restarted", || node_of(operator, seat).filter(|&new| new != old));
    await_health(operator);
}

/// How many of this network's open connections were dialled to `address`.
fn links_to(address: &str) -> usize {
    const ESTABLISHED: &str = "01";
    let address: SocketAddrV4 = address.trim().parse().unwrap();
    let far = format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port());
    let table = fs::read_to_string("/proc/net/tcp").unwrap();
    let is_to_it = |row: &&str| row.split_whitespace().skip(2).take(2).eq([&far, ESTABLISHED]);
    table.lines().filter(is_to_it).count()
}

#[test]
fn a_cell_follows_a_name_that_moves_and_outlives_its_name_server() {
    let test = "relays::names::a_cell_follows_a_name_that_moves_and_outlives_its_name_server";
    if !has_own_network(test, WITH_OWN_NAMES) {
        return;
    }
    let (mut operator, _) = Rehearsal::set_up();
    operator.list_second_cell().turn_to("cells.md", "Add a cell").rest();
    name_the_seats(&mut operator);
    let load = operator.load();

    let moved = operator.shell(
        r"sed -i 's/^127.0.0.3 /127.0.0.33 /' hosts; cat hosts > /etc/hosts; echo 127.0.0.33",
    );
    crash(&mut operator, 3);
    for (port, callers) in [(7401, "gateways"), (7402, "peers")] {
        let has_followed = || links_to(&format!("{}:{port}", moved.trim())) >= 2;
        eventually(&format!("the {callers} follow"), || has_followed().then_some(()));
    }
    // So that every supervisor has seen the move.
    operator.shell("for n in 1 2; do ssh node-$n systemctl restart tallyguard-node; done");

    // Lookups fail at once. Each node is away for so long that its links are given up.
    fs::write("/etc/hosts", "").unwrap();
    for seat in 1..=3 {
        let node = node_of(&operator, seat).unwrap();
        freeze(node);
        std::thread::sleep(Duration::from_millis(1500));
        signal(node, Signal::CONT);
        await_health(&mut operator);
    }
    crash(&mut operator, 1);

    // Lookups hang. In the end no node has ever had an answer of its own.
    let _silent = UdpSocket::bind((Ipv4Addr::new(127, 0, 0, 53), 53)).unwrap();
    for seat in [2, 3, 1] {
        crash(&mut operator, seat);
        load.progress(10);
    }
    operator.shell("tallyguard order move --to second --volume account-300");
    operator.assert_kept(&load.stop_unharmed());
}

#[test]
fn nodes_and_relays_start_during_an_outage_of_the_name_server() {
    let test = "relays::names::nodes_and_relays_start_during_an_outage_of_the_name_server";
    if !has_own_network(test, WITH_OWN_NAMES) {
        return;
    }
    let (mut operator, _) = Rehearsal::set_up();
    name_the_seats(&mut operator);
    let written = operator.load().stop_unharmed();
    let count = "ls {node-1,node-2,host-1}/mesh/known-addresses/node-?.test | wc -l || true";
    eventually("the addresses are on file", || (operator.shell(count).trim() == "8").then_some(()));
    let mut restart = |node| {
        operator.shell(&format!(
            "ssh {node} systemctl restart tallyguard-node
            for n in 1 2; do ssh node-$n systemctl restart tallyguard-gateway@7403; done
            ssh host-1 systemctl restart tallyguard-agent"
        ));
        await_health(&mut operator);
        operator.assert_kept(&written);
    };
    // Lookups fail at once, and then they hang.
    fs::write("/etc/hosts", "").unwrap();
    restart("node-1");
    let _silent = UdpSocket::bind((Ipv4Addr::new(127, 0, 0, 53), 53)).unwrap();
    restart("node-2");
}

#[test]
fn an_address_on_file_displaces_no_link() {
    if !has_own_network("relays::names::an_address_on_file_displaces_no_link", WITH_OWN_NAMES) {
        return;
    }
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell(
        r#"mkdir host-1/mesh/known-addresses; echo 127.0.0.99 > host-1/mesh/known-addresses/gone.test
        ssh host-1 systemctl restart tallyguard-agent
        sed -i 's/^gateways.*/gateways = ["gone.test:7403"]/' host-1/mesh/tallyguard.toml"#,
    );
    let said = eventually("the agent has read it", || {
        fs::read_to_string(operator.path("host-1/agent.log"))
            .ok()
            .filter(|it| it.contains("reloaded"))
    });
    assert!(said.contains("old links stay"), "{said}");
    operator.load().stop_unharmed();
}

#[test]
fn an_agent_links_to_each_gateway_of_a_name() {
    if !has_own_network("relays::names::an_agent_links_to_each_gateway_of_a_name", WITH_OWN_NAMES) {
        return;
    }
    let ips = ["127.0.0.1", "127.0.0.2", "127.0.0.3"];
    fs::write("/etc/hosts", ips.map(|ip| format!("{ip} gateways.test\n")).concat()).unwrap();
    let relay = |kind, listen: &str, upstreams: [&str; 2]| {
        start_relay(tallyguard().args([kind, "--listen", listen]).args(upstreams))
    };
    let gateways =
        ips.map(|ip| relay("gateway", &format!("{ip}:7403"), ["--cell", "127.0.0.1:7401"]));
    let _agent = relay("agent", "127.0.0.1:7400", ["--gateway", "gateways.test:7403"]);
    let is_linked_to_all = || gateways.iter().all(|(_, address)| links_to(address) == 1);
    eventually("each gateway has a link", || is_linked_to_all().then_some(()));
}

#[test]
fn a_query_of_the_time_needs_no_name_server_that_it_can_do_without() {
    let test = "relays::names::a_query_of_the_time_needs_no_name_server_that_it_can_do_without";
    if !has_own_network(test, WITH_OWN_NAMES) {
        return;
    }
    let relay = TimeRelay::open().unwrap();
    fs::write("/etc/hosts", "127.0.0.1 time.test\n").unwrap();
    let addresses = format!("unknown.test:1,time.test:{}", relay.address().port());
    let servers = TimeServers::new(&relay.keys(), None, &addresses).unwrap();
    let is_answered = || (0..20).any(|_| servers.query().is_ok());
    assert!(is_answered());
    // Lookups fail at once, and then they hang.
    fs::write("/etc/hosts", "").unwrap();
    assert!(is_answered());
    let _silent = UdpSocket::bind((Ipv4Addr::new(127, 0, 0, 53), 53)).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    assert!(is_answered());
}

#[test]
fn a_query_of_the_time_waits_for_a_first_lookup_that_it_needs() {
    let test = "relays::names::a_query_of_the_time_waits_for_a_first_lookup_that_it_needs";
    if !has_own_network(test, WITH_OWN_NAMES) {
        return;
    }
    let relay = TimeRelay::open().unwrap();
    let _silent = UdpSocket::bind((Ipv4Addr::new(127, 0, 0, 53), 53)).unwrap();
    // A crowded machine may miss a server's second, so there are several names to try.
    assert!((0..10).any(|number| {
        let address = format!("time-{number}.test:{}", relay.address().port());
        let servers =
            TimeServers::new(&relay.keys(), None, &format!("{address},127.0.0.1:1,127.0.0.1:2"))
                .unwrap();
        let query = std::thread::spawn(move || servers.query());
        std::thread::sleep(Duration::from_millis(1500));
        tallyguard_daemon::Endpoint::new(&address).unwrap().learn(vec![relay.address()]);
        query.join().unwrap().is_ok()
    }));
}

#[test]
fn a_query_of_the_time_waits_for_no_other_lookup() {
    if !has_own_network(
        "relays::names::a_query_of_the_time_waits_for_no_other_lookup",
        WITH_OWN_NAMES,
    ) {
        return;
    }
    let relay = TimeRelay::open().unwrap();
    let endpoint = |name| tallyguard_daemon::Endpoint::new(name).unwrap();
    endpoint("failed.test:1").addresses().unwrap_err();
    let _silent = UdpSocket::bind((Ipv4Addr::new(127, 0, 0, 53), 53)).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let servers = |addresses: &str| TimeServers::new(&relay.keys(), None, addresses).unwrap();
    servers("failed.test:1").query().unwrap_err();
    assert!(endpoint("failed.test:1").is_awaited());

    // The first answers are lost.
    relay.play(TimeTrick::Hold);
    let servers = servers(&format!("spare.test:1,{}", relay.address()));
    let query = std::thread::spawn(move || servers.query());
    eventually("it has asked", || (relay.queries() > 0).then_some(()));
    relay.play(TimeTrick::None);
    query.join().unwrap().unwrap();
    assert!(endpoint("spare.test:1").is_awaited());
}

#[test]
fn a_name_whose_last_lookup_failed_is_not_ready_to_replace_a_link() {
    let test = "relays::names::a_name_whose_last_lookup_failed_is_not_ready_to_replace_a_link";
    if !has_own_network(test, WITH_OWN_NAMES) {
        return;
    }
    fs::write("/etc/hosts", "127.0.0.1 blue.test\n").unwrap();
    let name = tallyguard_daemon::Endpoint::new("blue.test:1").unwrap();
    eventually("it has an address", || name.refresh().is_resolved().then_some(()));
    fs::write("/etc/hosts", "").unwrap();
    eventually("a lookup has failed", || (!name.refresh().is_resolved()).then_some(()));
    assert!(!name.known().is_empty());
}

#[test]
fn nor_is_one_whose_lookup_hangs() {
    if !has_own_network("relays::names::nor_is_one_whose_lookup_hangs", WITH_OWN_NAMES) {
        return;
    }
    fs::write("/etc/hosts", "127.0.0.1 blue.test\n").unwrap();
    let name = tallyguard_daemon::Endpoint::new("blue.test:1").unwrap();
    name.addresses().unwrap();
    fs::write("/etc/hosts", "").unwrap();
    let _silent = UdpSocket::bind((Ipv4Addr::new(127, 0, 0, 53), 53)).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    assert!(!name.refresh().is_resolved());
}
