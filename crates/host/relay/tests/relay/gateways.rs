//! An agent whose first gateways run, and are no way to a cell. The times are the made-up clock's.

use crate::rig::Rig;
use crate::{FOLLOWS, NORTH, SOUTH, leads};
use tallyguard_protocol::envelope::Kind::{Reply, Request};
use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::ids::Route;
use tallyguard_relay::relay::UpstreamRole::Gateway;

#[test]
fn an_agent_finds_and_keeps_the_one_gateway_that_works() {
    let nothing = [(Route([0; 8]), RoutingHint::default())];
    for useless in [&nothing, &[(NORTH, FOLLOWS)], &[(SOUTH, leads(0))]] {
        let mut upstreams = vec![(Gateway, &useless[..]); 7];
        let working = [(NORTH, leads(0))];
        upstreams.push((Gateway, &working));
        let mut rig = Rig::new(&upstreams);
        rig.send(0, Request, NORTH, 1);
        let is_answered = |_| {
            rig.wait(1);
            assert!(rig.world.far.iter().filter(|far| far.linked).count() <= 6);
            rig.respond(7, |_| Reply);
            rig.delivered() == [(0, Reply, 1)]
        };
        assert!((0..4000).any(is_answered), "{useless:?}");
        rig.wait(20_000);
        rig.send(0, Request, NORTH, 2);
        assert_eq!(rig.held()[7], 1);
    }
}

/// How many links an agent with 80 gateways opens in a minute, and how many it then holds.
fn links_beside_a_dead_cell(needs_it: bool) -> (u32, usize) {
    let mut rig = Rig::new(&[(Gateway, &[(NORTH, leads(0)), (SOUTH, leads(0))][..]); 80]);
    // The surveys of distances have grown rare by then.
    rig.wait(200_000);
    let dials = |rig: &Rig| rig.world.far.iter().map(|far| far.dials).sum::<u32>();
    let before = dials(&rig);
    (0..80).for_each(|link| rig.turn_into(link, SOUTH, FOLLOWS));
    for tag in 0..60 {
        if needs_it {
            rig.send(0, Request, SOUTH, tag);
        }
        rig.wait(1000);
    }
    (dials(&rig) - before, rig.world.far.iter().filter(|far| far.linked).count())
}

#[test]
fn an_agent_backs_off_from_a_dead_cell_and_ignores_one_that_it_does_not_need() {
    assert_eq!(links_beside_a_dead_cell(false), (0, 3));
    let (opened, held) = links_beside_a_dead_cell(true);
    assert!(opened <= 14 && held <= 4, "{opened} opened, {held} held");
}
