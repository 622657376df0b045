//! Real relays under load, whose configs change at random.

use crate::sockets::{Link, gateway, node, packed};
use crate::{FOLLOWS, leads};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use std::io::Write;
use std::thread;
use std::time::Duration;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_relay::{RelayKind, RelayServer, RelaySettings};

fn draw(rng: &mut SmallRng, nodes: &[String], gateways: &[String]) -> RelaySettings {
    let mut settings = RelaySettings {
        kind: RelayKind::Agent,
        listen: "127.0.0.1:0".into(),
        ..Default::default()
    };
    let count = rng.random_range(1..=4);
    if rng.random_ratio(1, 3) {
        settings.cells = vec![nodes[..count].into()];
    } else {
        settings.gateways = gateways.choose_multiple(rng, count).cloned().collect();
    }
    settings
}

fn play(seed: u64, nodes: &[String], gateways: &[String]) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let server = RelayServer::bind(&draw(rng, nodes, gateways)).unwrap();
    let (reloader, agent) = (server.reloader(), server.spawn().unwrap());
    let mut program = Link::to(&agent);
    for round in 1..=10 {
        // Nothing leads to this cell, so the agent tries one gateway after another.
        let mut load = Vec::new();
        Envelope { kind: Kind::Request, route: crate::SOUTH, tag: 0, body: b"lost" }
            .write(&mut load);
        load.extend((100..150).flat_map(|tag| packed(Kind::Request, tag, b"ping")));
        program.socket.write_all(&load).unwrap();
        reloader.reload(&draw(rng, nodes, gateways)).unwrap();
        thread::sleep(Duration::from_millis(rng.random_range(0..400)));

        program.send(Kind::Request, round, b"ping");
        loop {
            match program.response().map(|it| (it.tag == round, it.kind)) {
                None => panic!("the agent of seed {seed} has stopped"),
                Some((true, Kind::Reply)) => break,
                Some((true, _)) => program.send(Kind::Request, round, b"ping"),
                Some((false, _)) => {}
            }
        }
    }
}

#[test]
fn an_agent_serves_on_through_any_changes_to_its_gateways_and_nodes() {
    let nodes = [leads(1), FOLLOWS, FOLLOWS, FOLLOWS].map(node);
    let gateways = [(); 4].map(|()| gateway(&nodes));
    let mut addresses = gateways.each_ref().map(|it| it.local_addr().to_string());
    addresses[0] = addresses[0].replace("127.0.0.1", "localhost");
    thread::scope(|scope| {
        for seed in 0..16 {
            let (nodes, addresses) = (&nodes, &addresses);
            scope.spawn(move || play(seed, nodes, addresses));
        }
    });
}
