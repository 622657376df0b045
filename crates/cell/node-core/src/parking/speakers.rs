//! Which linked launch speaks for which member. Links know only launches, and the cell only members.

use crate::state::Peer;
use serde::{Deserialize, Serialize};
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::keys::CellSecret;

const SPEAKS_FOR: &str = "tallyguard resumed launch";

/// A resumed launch sends this before each heartbeat.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SpeaksFor {
    pub member: MemberId,
    hop: u32,
    proof: Hash,
}

impl SpeaksFor {
    pub fn new(secret: &CellSecret, launch: &Peer, member: MemberId, hop: u32) -> Self {
        Self { member, hop, proof: secret.prove(SPEAKS_FOR, &(launch, member, hop)) }
    }
}

/// Holds only resumed launches. Any other speaks for the member that has its id.
#[derive(Default)]
pub(crate) struct Speakers(Vec<(MemberId, SpeaksFor)>);

impl Speakers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// None if a later launch speaks for its member.
    pub fn member_of(&self, launch: MemberId) -> Option<MemberId> {
        match self.concerning(launch) {
            Some(&(speaker, claim)) => (speaker == launch).then_some(claim.member),
            None => Some(launch),
        }
    }

    /// None for a launch that the cell admitted while it was resuming as another member.
    pub fn launch_of(&self, member: MemberId) -> Option<MemberId> {
        match self.concerning(member) {
            Some(&(speaker, claim)) => (claim.member == member).then_some(speaker),
            None => Some(member),
        }
    }

    fn concerning(&self, id: MemberId) -> Option<&(MemberId, SpeaksFor)> {
        self.0.iter().find(|(launch, claim)| *launch == id || claim.member == id)
    }

    /// Returns whether `launch` has now taken the place of the member's earlier launches.
    pub fn hear(&mut self, launch: &Peer, claim: SpeaksFor, secret: &CellSecret) -> bool {
        let SpeaksFor { member, hop, proof } = claim;
        let is_news = self.concerning(member).is_none_or(|(_, known)| known.hop < hop)
            && secret.has_proved(SPEAKS_FOR, &(launch, member, hop), proof);
        if is_news {
            self.0.retain(|(_, known)| known.member != member);
            self.0.push((launch.member, claim));
        }
        is_news
    }

    pub fn link_down(&mut self, launch: MemberId) {
        self.0.retain(|&(speaker, _)| speaker != launch);
    }
}
