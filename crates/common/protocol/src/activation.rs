//! The operator's order that lets a founded or recovered identity begin to act.
//!
//! Until that order commits, an identity answers no program, signs for no other order, exports and
//! imports nothing, and deletes no log, so it is safe to abandon. A successor takes the order only
//! with the root holders' [`RootConfirmation`], and their records let only one line of successors get one.
//!
//! The same order tells programs that the identity they pin has been replaced, and by which.

use crate::authority::{Authority, Delegated};
use crate::cell::RecoveryRule;
use crate::founding::Charter;
use crate::ids::CellId;
use crate::signed::{Signed, Statement, Untrusted};
use crate::wire;
use serde::{Deserialize, Serialize};

/// Asks a node for its identity's activation. It travels as a hello, so relays of any release pass
/// it on, and it is too short to be a real one.
pub const QUERY: &[u8] = b"tallyguard activation";

/// It has no sequence number: it names one identity, on which a repeat has no effect.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Activation {
    pub cell: CellId,
    pub generation: u16,
    /// The identities that it was recovered from, the latest first. Not all were ever activated.
    pub predecessors: Vec<CellId>,
    /// False if the genesis rules demand a new manifest for each identity.
    pub manifests_follow: bool,
}

impl Statement for Activation {
    const KIND: &'static str = "activation";
}

pub type SignedActivation = Delegated<Activation>;

/// The root holders' word that this successor has opened, and is the one that they chose.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RootConfirmation {
    pub cell: CellId,
}

impl Statement for RootConfirmation {
    const KIND: &'static str = "confirmation";
}

impl Charter {
    /// Checks that as many roots as its plan needed have confirmed this identity.
    pub fn verify_confirmation(&self, signed: &Signed<RootConfirmation>) -> Result<(), Untrusted> {
        let authority = &self.body.rules.authority;
        match authority.verify_signed_by(self.signatures_needed(), signed)?.cell == self.id() {
            true => Ok(()),
            false => Err(Untrusted::OtherCell(RootConfirmation::KIND)),
        }
    }
}

/// The identity that a program believes in, and the serial of the key that signed its manifest.
#[derive(Debug, Clone, Copy)]
pub struct Pin {
    pub cell: CellId,
    pub signer_serial: u32,
}

/// Why a program does not go on to an activated identity.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum NotFollowed {
    #[error("it was not recovered from the pinned one")]
    NotASuccessor,
    #[error("the cell's rules demand a new manifest after a recovery")]
    NeedsNewManifest,
    #[error(
        "it was activated by an older key than signed this manifest; have the operator run \
         `tallyguard recover apply` with the newest signing key"
    )]
    OlderKey,
}

impl Activation {
    pub fn of(charter: &Charter) -> Self {
        Self {
            cell: charter.id(),
            generation: charter.generation(),
            predecessors: charter.predecessors(),
            manifests_follow: charter.body.rules.recovery == RecoveryRule::Allowed,
        }
    }

    /// The identity that it was recovered from. None at genesis.
    pub fn succeeds(&self) -> Option<CellId> {
        self.predecessors.first().copied()
    }

    /// Whether the operator, having chosen this identity, must never activate or recover `other`.
    /// Both are of one lineage.
    pub fn rules_out(&self, other: &Self) -> bool {
        self.cell != other.cell
            && (self.generation >= other.generation || self.succeeds() == other.succeeds())
    }

    /// Checks that a program may take this identity for its `pin`, given the serial of the key that
    /// signed this. A stolen older key could activate an identity that the operator had abandoned.
    pub fn check_followed_from(&self, pin: Pin, signer_serial: u32) -> Result<(), NotFollowed> {
        if !self.predecessors.contains(&pin.cell) {
            Err(NotFollowed::NotASuccessor)
        } else if !self.manifests_follow {
            Err(NotFollowed::NeedsNewManifest)
        } else if signer_serial < pin.signer_serial {
            Err(NotFollowed::OlderKey)
        } else {
            Ok(())
        }
    }
}

/// A node's answer to [`QUERY`]. Nothing in it is secret or needs to be fresh.
pub fn encode_answer(activation: Option<&SignedActivation>) -> Vec<u8> {
    let mut answer = QUERY.to_vec();
    wire::HANDSHAKE.encode_into(&activation, &mut answer);
    answer
}

/// The activation in an answer to [`QUERY`], if there is one and `authority` stands behind it.
pub fn verify_answer(answer: &[u8], authority: &Authority) -> Option<SignedActivation> {
    let signed: Option<SignedActivation> =
        wire::HANDSHAKE.decode(answer.strip_prefix(QUERY)?).ok()?;
    signed.filter(|signed| signed.verify(authority).is_ok())
}
