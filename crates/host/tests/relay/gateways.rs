//! An agent whose first gateways run, and are no way to a cell. The times are the made-up clock's.

use crate::rig::Rig;
use crate::{FOLLOWS, NORTH, SOUTH, leads};
use tallyguard_host::relay::UpstreamRole::Gateway;
use tallyguard_protocol::envelope::Kind::{Reply, Request};
use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::ids::Route;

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
