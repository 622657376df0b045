//! Ties a halt order to one launch of a node and to its present situation, so that a kept order is
//! worthless.

use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::keys::Secret;

/// No host can foresee a challenge, so none can get an order signed for a later outage.
pub(super) struct HaltChallenge {
    seed: Secret,
    issued: u64,
    current: Option<Hash>,
}

impl HaltChallenge {
    pub fn new(entropy: &Secret) -> Self {
        Self { seed: entropy.derive("tallyguard halt seed", &[]), issued: 0, current: None }
    }

    /// For the roots. It changes when the cell takes an order, which is how they withdraw theirs.
    pub fn for_roots(&self, next_order: u64) -> Hash {
        Hash(
            *self.seed.derive("tallyguard root halt challenge", &next_order.to_le_bytes()).expose(),
        )
    }

    /// For a signing key. Every caller gets the same challenge until it expires, so none can void another's order.
    pub fn issue(&mut self) -> Hash {
        *self.current.get_or_insert_with(|| {
            self.issued += 1;
            let derived = self.seed.derive("tallyguard halt challenge", &self.issued.to_le_bytes());
            Hash(*derived.expose())
        })
    }

    pub fn current(&self) -> Option<Hash> {
        self.current
    }

    pub fn expire(&mut self) {
        self.current = None;
    }
}
