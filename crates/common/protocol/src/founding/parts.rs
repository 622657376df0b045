//! What a recovery node has read, in parts that the operator's tool can carry to another.
//!
//! A plan may leave out an honest seat, since nobody can tell which end of a dead link is at fault.
//! It must not leave out that seat's logs, and must not need its host again once it is signed. So
//! the proposal holds them. They show no more than a serving cell tells anyone who asks.

use super::{Charter, Offer};
use crate::ids::MemberId;
use crate::planted::Size;
use crate::signed::Statement;
use crate::token::EnclaveSigned;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Leaves room in an admin message for the rest of a signed part.
pub const PART_BYTES: Size = Size { usual: 192 << 10, shrunk: 200 };

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cargo {
    /// The tips of each log that the node has read.
    Tips,
    /// The state at the end of the most advanced of them.
    State,
}

/// Each is signed with the reader's launch key, so that anyone may deliver it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogPart {
    pub reader: MemberId,
    pub cargo: Cargo,
    /// From zero.
    pub number: u32,
    /// How many parts the cargo has.
    pub count: u32,
    #[serde(serialize_with = "write_bytes", deserialize_with = "read_bytes")]
    pub bytes: Vec<u8>,
}

impl Statement for LogPart {
    const KIND: &'static str = "part of logs";
}

impl Charter {
    /// What the bootstrap node must be brought from the nodes that the plan leaves out.
    pub fn cargoes<'a>(
        &self,
        offers: &'a [EnclaveSigned<Offer>],
    ) -> Vec<(&'a EnclaveSigned<Offer>, Cargo)> {
        let Some(plan) = &self.body.recovery else { return Vec::new() };
        let logs = |offer: &'a EnclaveSigned<Offer>| offer.statement.unverified().logs.iter();
        let has_tips =
            |offer: &&'a _| logs(offer).flat_map(|it| &it.detail).any(|it| it.tips.is_some());
        let has_chosen = |offer: &&'a _| logs(offer).any(|log| log.position == plan.chosen);
        let left_out = || offers.iter().filter(|offer| self.leaves_out(offer));
        let starts = |it: &&EnclaveSigned<Offer>| {
            it.token.unverified().key.member_id() == self.body.bootstrap_node
        };
        let is_at_hand = offers.iter().filter(starts).any(|offer| has_chosen(&offer));
        let tips = left_out().filter(has_tips).map(|offer| (offer, Cargo::Tips));
        let state = left_out().find(has_chosen).filter(|_| !is_at_hand);
        tips.chain(state.map(|offer| (offer, Cargo::State))).collect()
    }
}

fn write_bytes<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() {
        to.serialize_str(&hex::encode(bytes))
    } else {
        to.serialize_bytes(bytes)
    }
}

fn read_bytes<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
    if from.is_human_readable() {
        hex::decode(String::deserialize(from)?).map_err(D::Error::custom)
    } else {
        <&[u8]>::deserialize(from).map(<[u8]>::to_vec)
    }
}
