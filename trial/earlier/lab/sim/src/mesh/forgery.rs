//! A node's host that answers relays in its node's name.

use super::NodeId;
use super::clients::Source;
use crate::world::World;
use std::time::Duration;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::envelope::Kind;
use tallyguard_protocol::wire;

#[derive(Debug, Clone, Copy)]
pub struct Forgery {
    /// Its response to a request. To a hello, a reply and a welcome change places.
    /// A relay ignores the wrong one of those two, so that is the same as dropping the envelope.
    pub response: Kind,
    /// The share of envelopes that it answers so. The rest reach its node.
    pub share: f64,
    pub delay: Duration,
    /// Its hints name a later generation than any other node's.
    pub raises_term: bool,
    /// It also answers the tags that the relay is likely to have given to other nodes.
    pub guesses_tags: bool,
}

impl World {
    pub(super) fn forgery_of(&self, id: NodeId) -> Option<Forgery> {
        let place = self.nodes[id].place;
        self.cells[place.cell].machines[place.machine].forgery
    }

    /// Returns whether the host has kept the envelope from its node.
    pub(super) fn forge(&mut self, id: NodeId, source: Source, kind: Kind, body: &[u8]) -> bool {
        let forgery = self.forgery_of(id).filter(|_| kind != Kind::Probe);
        let Some(forgery) = forgery.filter(|forgery| self.rng.chance(forgery.share)) else {
            return false;
        };
        let (response, body) = match (kind, forgery.response) {
            (_, refusal @ (Kind::Busy | Kind::Redirect)) => (refusal, Vec::new()),
            (Kind::Hello, Kind::Reply) => {
                let pinned: CellRef = wire::ENVELOPE.decode(body).expect("it is whole");
                (Kind::Welcome, wire::ENVELOPE.encode(&(pinned, None::<NodeId>)))
            }
            (Kind::Hello, _) => (Kind::Reply, Vec::new()),
            (_, response) => (response, body.to_vec()),
        };
        self.after(forgery.delay, move |world| world.respond(id, source, response, &body));
        if forgery.guesses_tags {
            self.guess_tags(id, source);
        }
        true
    }

    /// A tag is a serial number and a slot, so those of the next envelopes are few.
    fn guess_tags(&mut self, id: NodeId, source: Source) {
        for later in 1..20 {
            self.after(Duration::from_millis(2 * later), move |world| {
                for (step, slot) in (0..4).flat_map(|step| (0..3).map(move |slot| (step, slot))) {
                    let tag = ((source.tag >> 32) + later / 2 + step) << 32 | slot;
                    world.respond(id, Source { tag, ..source }, Kind::Reply, b"guess");
                }
            });
        }
    }
}
