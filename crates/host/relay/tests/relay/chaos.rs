//! Whatever the upstreams do, each envelope gets exactly one response, its own, and the table
//! drains.

use crate::rig::Rig;
use crate::{FOLLOWS, NORTH, SOUTH, leads, seeded};
use proptest::prelude::*;
use std::collections::BTreeMap;
use tallyguard_protocol::envelope::{Kind, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_relay::relay::{ClientId, LinkId, UpstreamRole};

const LINKS: usize = 4;
const CLIENTS: usize = 3;

#[derive(Debug, Clone)]
enum Step {
    Send(ClientId, Kind, Route),
    Leave(ClientId),
    Serve(LinkId),
    Refuse(LinkId, Kind),
    Lose(LinkId),
    TurnInto(LinkId, RoutingHint),
    Freeze(LinkId, bool),
    Kill(LinkId, bool),
    Wait(u64),
}

fn step() -> impl Strategy<Value = Step> {
    let kind = prop_oneof![3 => Just(Kind::Request), 1 => Just(Kind::Hello)];
    let route = prop_oneof![Just(NORTH), Just(SOUTH)];
    let refusal = prop_oneof![Just(Kind::Busy), Just(Kind::Redirect)];
    let hint = prop_oneof![Just(RoutingHint::default()), Just(FOLLOWS), (0..4u64).prop_map(leads)];
    prop_oneof![
        8 => (0..CLIENTS, kind, route).prop_map(|(id, kind, route)| Step::Send(id, kind, route)),
        1 => (0..CLIENTS).prop_map(Step::Leave),
        3 => (0..LINKS).prop_map(Step::Serve),
        2 => (0..LINKS, refusal).prop_map(|(link, kind)| Step::Refuse(link, kind)),
        1 => (0..LINKS).prop_map(Step::Lose),
        3 => (0..LINKS, hint).prop_map(|(link, hint)| Step::TurnInto(link, hint)),
        1 => (0..LINKS, any::<bool>()).prop_map(|(link, on)| Step::Freeze(link, on)),
        1 => (0..LINKS, any::<bool>()).prop_map(|(link, on)| Step::Kill(link, on)),
        4 => prop_oneof![0..20u64, 0..300u64].prop_map(Step::Wait),
    ]
}

struct Run {
    rig: Rig,
    /// The cells behind each link.
    routes: Vec<Vec<Route>>,
    /// By tag.
    waiting: BTreeMap<u64, (ClientId, Kind, Route)>,
    next_tag: u64,
}

impl Run {
    fn new(through_gateways: bool) -> Self {
        let upstream = |link: usize| match link / 2 {
            _ if through_gateways => (UpstreamRole::Gateway, vec![NORTH, SOUTH]),
            cell => (UpstreamRole::Node { cell }, vec![[NORTH, SOUTH][cell]]),
        };
        let (roles, routes): (Vec<_>, Vec<_>) = (0..LINKS).map(upstream).unzip();
        let rig = Rig::unlinked(&Vec::from_iter(roles.into_iter().map(|role| (role, &[][..]))));
        let mut run = Self { rig, routes, waiting: BTreeMap::new(), next_tag: 0 };
        run.heal(1);
        run
    }

    fn heal(&mut self, term: u64) {
        for link in 0..LINKS {
            self.take(Step::Freeze(link, false));
            self.take(Step::Kill(link, false));
            self.take(Step::TurnInto(link, if link % 2 == 1 { leads(term) } else { FOLLOWS }));
        }
    }

    fn take(&mut self, step: Step) {
        let rig = &mut self.rig;
        match step {
            Step::Send(client, kind, route) => {
                self.next_tag += 1;
                self.waiting.insert(self.next_tag, (client, kind, route));
                rig.send(client, kind, route, self.next_tag);
            }
            Step::Leave(client) => {
                self.waiting.retain(|_, waiting| waiting.0 != client);
                rig.leave(client);
            }
            Step::Serve(link) => self.serve(link),
            Step::Refuse(link, kind) => rig.respond(link, |_| kind),
            Step::Lose(link) => rig.far(link).inbox.clear(),
            Step::TurnInto(link, hint) => {
                self.routes[link].iter().for_each(|&route| rig.turn_into(link, route, hint));
            }
            Step::Freeze(link, on) => rig.far(link).frozen = on,
            Step::Kill(link, on) => rig.far(link).dead = on,
            Step::Wait(milliseconds) => rig.wait(milliseconds),
        }
        self.check();
    }

    fn serve(&mut self, link: LinkId) {
        let hints = self.rig.far(link).hints.clone();
        self.rig.respond(link, |held| {
            let (_, hint) = hints.iter().find(|it| it.0 == held.route).expect("the right cell");
            match held.kind {
                Kind::Hello if hint.answers_hellos => Kind::Welcome,
                Kind::Request if hint.serves => Kind::Reply,
                _ => Kind::Redirect,
            }
        });
    }

    fn check(&mut self) {
        for (client, got) in self.rig.world.delivered.drain(..) {
            let (sender, kind, route) = self.waiting.remove(&got.tag).expect("one response each");
            assert_eq!((client, got.route), (sender, route));
            if got.kind != Kind::Busy {
                assert_eq!(got.kind, if kind == Kind::Hello { Kind::Welcome } else { Kind::Reply });
                assert_eq!(got.body, got.tag.to_le_bytes());
            }
        }
        assert_eq!(self.rig.relay.unanswered(), self.waiting.len());
    }

    fn calm(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 10 {
            self.take(Step::Wait(10));
            (0..LINKS).for_each(|link| self.take(Step::Serve(link)));
        }
    }
}

proptest! {
    #![proptest_config(seeded(1000))]

    #[test]
    fn every_envelope_is_answered_once_and_the_relay_heals(
        through_gateways: bool,
        steps in prop::collection::vec(step(), 0..150),
    ) {
        let mut run = Run::new(through_gateways);
        steps.into_iter().for_each(|step| run.take(step));
        run.heal(9);
        run.calm(5200);
        prop_assert!(run.waiting.is_empty());

        let shed = run.rig.relay.counts().shed;
        run.take(Step::Send(0, Kind::Request, NORTH));
        run.take(Step::Send(1, Kind::Hello, SOUTH));
        run.calm(20);
        prop_assert!(run.waiting.is_empty());
        prop_assert_eq!(run.rig.relay.counts().shed, shed);
    }
}
