//! A trial: the relay sends each advance to several voters itself, and counts their votes.
//!
//! It is NOT safe, since the program sees only the last vote. So it costs less than a real one would.

use crate::relay::LinkId;
use foldhash::HashMap;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::frame::unverified_command;
use tallyguard_protocol::knob;
use tallyguard_protocol::record::Command;

const VOTERS: usize = 5;
const MAJORITY: usize = 3;

fn width() -> usize {
    knob!("direct", 0) as usize
}

#[derive(Default)]
pub(super) struct FanOut {
    /// The advances in each link's next packet.
    copies: [Vec<u8>; VOTERS],
    /// By tag, the link that the relay chose, and the votes so far.
    votes: HashMap<u64, (LinkId, usize)>,
}

impl FanOut {
    pub fn note(&mut self, link: LinkId, envelope: Envelope) {
        if width() > 0
            && envelope.kind == Kind::Request
            && matches!(unverified_command(envelope.body), Some(Command::Advance { .. }))
        {
            envelope.write(&mut self.copies[link]);
            self.votes.entry(envelope.tag).or_insert((link, 0));
        }
    }

    /// What the other voters must get of the packet that leaves on `link`, and which they are.
    pub fn take_copies(&mut self, link: LinkId) -> Option<(Vec<u8>, impl Iterator<Item = LinkId> + use<>)> {
        let copies = self.copies.get_mut(link).filter(|it| !it.is_empty())?.drain(..).collect();
        Some((copies, (1..width()).map(move |step| (link + step) % VOTERS)))
    }

    /// The link that the relay should take `envelope` from, unless it is a vote that decides nothing.
    pub fn count(&mut self, from: LinkId, envelope: Envelope) -> Option<LinkId> {
        let is_vote = matches!(envelope.kind, Kind::Reply | Kind::ShortReply) && width() > 0;
        let Some((chosen, votes)) = self.votes.get_mut(&envelope.tag).filter(|_| is_vote) else {
            return Some(from);
        };
        *votes += 1;
        let decided = (*votes == MAJORITY).then_some(*chosen);
        if *votes == width() {
            self.votes.remove(&envelope.tag);
        }
        decided
    }
}
