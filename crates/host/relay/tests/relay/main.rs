//! The relay from outside: its rules on a made-up clock, under seeded chaos, and over real sockets.

mod chaos;
mod coordinators;
mod datagrams;
mod forgeries;
mod gateways;
mod half_working;
mod hedging;
mod hellos;
mod hints;
mod network;
mod overload;
mod reloads;
mod rig;
mod rules;
mod sockets;

use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::ids::Route;

const NORTH: Route = Route([1; 8]);
const SOUTH: Route = Route([2; 8]);
const FOLLOWS: RoutingHint = RoutingHint { answers_hellos: true, serves: false, term: 1 };

const fn leads(term: u64) -> RoutingHint {
    RoutingHint { answers_hellos: true, serves: true, term }
}

fn seeded(cases: u32) -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        cases,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    }
}
