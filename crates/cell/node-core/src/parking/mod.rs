//! A node that must exit leaves a baton with its machine's keeper, and the next launch there can
//! resume as the same member.
//!
//! At most one launch speaks for a member, and it has forgotten nothing that the member promised.
//! So a parked member is a paused one, which the cell survives already.
//!
//! | What a member promised | Where the next launch finds it |
//! |---|---|
//! | Entries and tips | In the log, every byte of which the baton names |
//! | Raft's term and vote | In the baton |
//! | To honour the freezes and floors that it applied | It sits out rounds until it has applied an entry of its own, which comes after them all |
//! | To use each number once | Its numbers start with its hop |

mod adoption;
mod keeper;
mod known_rules;
mod outbox;
mod resumer;
mod speakers;

pub(crate) use adoption::Adoption;
pub use keeper::{Keeper, LinkMemory};
pub(crate) use known_rules::KnownRules;
pub(crate) use outbox::KeeperOutbox;
pub(crate) use resumer::{Resumer, ResumerStep, Standing};
pub(crate) use speakers::{Speakers, SpeaksFor};

use crate::state::Peer;
use serde::{Deserialize, Serialize};
use tallyguard_protocol::ids::{MachineTag, MemberId};
use tallyguard_protocol::parking::{Baton, BatonRefused, CellRules};
use tallyguard_protocol::wire::Format;

/// The low bits of a launch's numbers for rounds, submissions and marks. Its hop is above them.
const NUMBER_BITS: u32 = 44;
/// A host can force hops, so a member ends before they could wrap.
pub(crate) const MAX_HOP: u32 = (1 << 18) - 1;
pub(crate) const BATON_MEMORY: Format = Format::new("baton's memory", 1);

/// Every number that the launch with this hop uses is above this, and below the next hop's.
pub(crate) fn first_number(hop: u32) -> u64 {
    u64::from(hop) << NUMBER_BITS
}

/// The part of a baton that only nodes read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BatonMemory {
    pub term: u64,
    pub vote: Option<MemberId>,
    pub admitted: u64,
}

/// What to do if the process must stop before the next note.
#[derive(Debug, Clone, Default)]
pub enum Note {
    /// Seal the log's end, if there is a log.
    #[default]
    End,
    /// A baton may be on its way to this launch.
    AwaitsBaton,
    /// Send this to that launch of a keeper, and to no other.
    Park { keeper: MemberId, baton: Box<Baton> },
}

fn check_launch(rules: &CellRules, launch: &Peer) -> Result<(), BatonRefused> {
    let Peer { machine, security_version, signer_serial, .. } = *launch;
    rules.check_launch(MachineTag::new(machine), security_version, signer_serial)
}
