//! Upstreams that invent cells and generations. The times are the made-up clock's.

use crate::hedging::NODE;
use crate::rig::Rig;
use crate::{FOLLOWS, NORTH, SOUTH, leads};
use tallyguard_protocol::envelope::Kind::{Reply, Request};
use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::ids::Route;
use tallyguard_relay::relay::UpstreamRole::Gateway;

#[test]
fn a_cell_that_one_link_invents_gets_no_generation_and_few_announcements() {
    for role in [NODE, Gateway] {
        let mut rig = Rig::new(&[(role, &[(NORTH, leads(0))][..]); 3]);
        rig.world.announced.clear();
        for turn in 1..=2000 {
            let hint = if turn % 3 == 0 { FOLLOWS } else { leads(RoutingHint::term_of(turn)) };
            rig.turn_into(0, SOUTH, hint);
            rig.wait(5);
        }
        let announced = &rig.world.announced;
        assert!(announced.len() < 15 && announced.iter().all(|it| it.1.generation() == 0));
    }
}

#[test]
fn a_hint_that_was_held_back_is_announced_in_the_end() {
    let mut rig = Rig::new(&[(NODE, &[(NORTH, leads(0))])]);
    for term in 1..=100 {
        rig.turn_into(0, NORTH, leads(term));
        rig.wait(1);
    }
    rig.wait(60);
    assert!(rig.world.announced.len() < 50);
    assert_eq!(rig.world.announced.last(), Some(&(NORTH, leads(100))));
}

#[test]
fn a_gateway_that_invents_cells_keeps_out_neither_anothers_nor_its_successors() {
    let invented = Vec::from_iter((1..=300_u64).map(|n| (Route(n.to_le_bytes()), leads(0))));
    for honest in [1, 0] {
        let mut rig = Rig::new(&[(Gateway, &invented), (Gateway, &[])]);
        rig.far(0).hints.clear();
        rig.reset(0);
        rig.wait(2000);
        rig.turn_into(honest, NORTH, leads(0));
        rig.send(0, Request, NORTH, 1);
        rig.wait(0);
        rig.respond(honest, |_| Reply);
        assert_eq!(rig.delivered(), [(0, Reply, 1)]);
        assert!(rig.relay.hints().count() <= 257);
    }
}
